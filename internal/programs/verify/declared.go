package verify

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/parquet-go/parquet-go/deprecated"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
)

// cutDeclaration separates a list's line of columns, if it has one, from the lines that name files.
func cutDeclaration(list []string) (columns, files []string) {
	for _, line := range list {
		if rest, found := strings.CutPrefix(line, "#columns\t"); found {
			columns = strings.Split(rest, "\t")
		} else {
			files = append(files, line)
		}
	}
	return columns, files
}

func declaredType(name string) (valueType, bool) {
	timestamp := format.SchemaElement{Type: thrift.New(format.Int64), ConvertedType: thrift.New(deprecated.TimestampMicros)}
	t, known := map[string]valueType{
		"int8": integerType(8, false), "int16": integerType(16, false), "int32": integerType(32, false), "int64": integerType(64, false),
		"boolean": bareType(format.Boolean, 0), "float": bareType(format.Float, 0), "double": bareType(format.Double, 0),
		"string": stringType(), "binary": bareType(format.ByteArray, 0), "date": dateType(), "timestamp": typeOf(&timestamp),
	}[name]
	return t, known
}

// declare gives the table the order and the types of a list's line of columns.
func (t *table) declare(columns []string) error {
	if len(columns) == 0 {
		return nil
	}
	found, fromPath := t.Columns, map[int]bool{}
	for _, at := range t.FromPath {
		fromPath[at] = true
	}
	t.Columns, t.FromPath = nil, nil
	for i, text := range columns {
		name, typeName, _ := strings.Cut(text, ":")
		typeName, reason, _ := strings.Cut(typeName, ":")
		c := node{Name: unescape(name), valueType: valueType{Family: familyNull}}
		at := findColumn(found, c.Name)
		if at >= 0 {
			c = found[at]
		}
		if fromPath[at] {
			t.FromPath = append(t.FromPath, i)
		}
		declared, hasType := declaredType(typeName)
		switch {
		case typeName == "" && at >= 0:
		case !hasType:
			return fmt.Errorf("the column %q of %s needs a known type, not %q", c.Name, t.Name, typeName)
		case !t.holds(declared, c, fromPath[at]):
			return fmt.Errorf("the column %q of %s has values that are not %s", c.Name, t.Name, typeName)
		default:
			if c.AllNull && c.valueType != declared {
				c.Meaning = ""
			}
			c = node{Name: c.Name, Conflict: c.Conflict, valueType: declared, annotations: c.annotations, AllNull: c.AllNull}
			t.guessed = slices.DeleteFunc(t.guessed, func(name string) bool { return name == c.Name })
		}
		c.Conflict = cmp.Or(unescape(reason), c.Conflict)
		t.Columns = append(t.Columns, c)
	}
	for _, c := range found {
		if findColumn(t.Columns, c.Name) < 0 {
			return fmt.Errorf("the files of %s have a column %q that its list does not declare", t.Name, c.Name)
		}
	}
	return nil
}

// holds reports whether a declared type holds every value of a column.
func (t *table) holds(declared valueType, c node, isFromPath bool) bool {
	if !isFromPath {
		united, ok := unite(node{valueType: declared}, c)
		return c.AllNull || ok && united.String() == declared.String()
	}
	for _, f := range t.files {
		for _, p := range f.Partition {
			if sameName(p.Name, c.Name) && !p.isOf(declared) {
				return false
			}
		}
	}
	return true
}
