// Package hive writes rows as Parquet files in Hive's layout: a directory name=value for each
// partition column, and files without those columns. With no such column it writes one file.
package hive

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"lockstep/internal/data/columnar"
)

// Null is how Hive, and nearly everyone since, spells NULL in a path.
const Null = "__HIVE_DEFAULT_PARTITION__"

// longestName is the bytes that a file system allows in the name of a directory, and
// longestPath what leaves room for a file's name and a prefix within a key of S3.
const longestName, longestPath = 255, 700

// A Layout divides the fields of a schema between the paths and the files.
type Layout struct {
	// InPath and InFiles are places in the schema. Stored is the schema of the files.
	InPath, InFiles []int
	Stored          *columnar.Schema

	schema *columnar.Schema
}

// NewLayout refuses columns that readers would not all find again in a path.
func NewLayout(s *columnar.Schema, partitionBy []string) (*Layout, error) {
	l := &Layout{schema: s}
	for _, name := range partitionBy {
		name = strings.TrimSpace(name)
		i := s.LookUp(name)
		if i < 0 {
			return nil, fmt.Errorf("the output has no column %q to partition by", name)
		}
		switch f := s.Fields[i]; {
		case !columnar.SameName(f.Name, name) && s.Find(name+"_1") >= 0:
			return nil, fmt.Errorf("the output has no column %q to partition by: say %q or %q", name, f.Name, name+"_1")
		case slices.Contains(l.InPath, i):
			return nil, fmt.Errorf("the partition column %q is named twice", f.Name)
		case f.Nested || TypeName(&s.Leaves[f.First]) == "":
			return nil, fmt.Errorf("column %q is %s, and only strings, integers, dates and booleans can be partition columns", f.Name, f.Type)
		case escape(f.Name) != f.Name || !utf8.ValidString(f.Name) || strings.IndexAny(f.Name+"_", "_.") == 0:
			return nil, fmt.Errorf("column %q cannot be a partition column, since some readers would skip or misread a directory of that name", f.Name)
		}
		l.InPath = append(l.InPath, i)
	}
	for i := range s.Fields {
		if !slices.Contains(l.InPath, i) {
			l.InFiles = append(l.InFiles, i)
		}
	}
	if len(l.InFiles) == 0 {
		return nil, errors.New("every column of the output is a partition column, and a Parquet file needs one of its own")
	}
	l.Stored = s.Select(l.InFiles...)
	return l, nil
}

// TypeName returns what Arrow calls the type of a partition column, or "" if a leaf cannot be one.
func TypeName(leaf *columnar.Leaf) string {
	return map[columnar.Kind]string{
		columnar.String: "string", columnar.Null: "string", columnar.Bool: "bool", columnar.Date: "date32",
		columnar.Int: fmt.Sprint("int", leaf.Bits), columnar.Uint: fmt.Sprint("uint", leaf.Bits),
	}[leaf.Kind]
}

// A Column is a partition column, for a reader that should not guess its type from the paths.
type Column struct {
	Name string `json:"name"`
	Type string `json:"type"`
}

// Columns returns the partition columns.
func (l *Layout) Columns() []Column {
	columns := []Column{}
	for _, i := range l.InPath {
		f := l.schema.Fields[i]
		columns = append(columns, Column{f.Name, TypeName(&l.schema.Leaves[f.First])})
	}
	return columns
}

// directory returns the one for a row, or with no batch the one in which all values are NULL.
func (l *Layout) directory(b *columnar.Batch, row int) (string, error) {
	var names []string
	for _, i := range l.InPath {
		f, text, ok := l.schema.Fields[i], Null, true
		if b != nil && !b.Columns[f.First].Null(row) {
			text, ok = spell(&l.schema.Leaves[f.First], b.Columns[f.First].Bytes(row))
		}
		name := f.Name + "=" + escapeValue(text)
		if names = append(names, name); !ok || len(name) > longestName || len(strings.Join(names, "/")) > longestPath {
			return "", fmt.Errorf("column %q has the value %.300q, which a directory's name cannot hold: filter such rows out, or partition by another column", f.Name, text)
		}
	}
	return strings.Join(names, "/"), nil
}

// spell is not ok if the text would not be read back as the value.
func spell(leaf *columnar.Leaf, value []byte) (text string, ok bool) {
	switch leaf.Kind {
	case columnar.String:
		// Spark refuses a table that has "a=". S3 lists and deletes keys in XML, which lacks two characters.
		text = string(value)
		return text, utf8.Valid(value) && text != Null && text != "" && !strings.ContainsAny(text, "\uFFFE\uFFFF")
	case columnar.Bool:
		return strconv.FormatBool(value[0] != 0), true
	}
	var word [8]byte
	copy(word[:], value)
	unsigned, unused := binary.LittleEndian.Uint64(word[:]), 64-8*len(value)
	signed := int64(unsigned) << unused >> unused
	switch leaf.Kind {
	case columnar.Uint:
		return strconv.FormatUint(unsigned, 10), true
	case columnar.Date:
		day := time.Unix(signed*24*60*60, 0).UTC()
		return day.Format(time.DateOnly), day.Year() >= 1 && day.Year() <= 9999
	}
	return strconv.FormatInt(signed, 10), true
}

// escapeValue also escapes one character of a value that readers would take for something else:
// DuckDB reads the word NULL, in any case, as NULL, and Spark skips what looks like a copy in progress.
func escapeValue(text string) string {
	switch escaped := escape(text); {
	case strings.EqualFold(text, "NULL"):
		return fmt.Sprintf("%%%02X%s", text[0], text[1:])
	case strings.HasSuffix(escaped, "._COPYING_"):
		return strings.TrimSuffix(escaped, "_") + "%5F"
	default:
		return escaped
	}
}

// escape writes %XX for the characters that Hive does. Spark would misread that in place of one beyond ASCII.
func escape(text string) string {
	var escaped []byte
	for _, c := range []byte(text) {
		if c < ' ' || strings.IndexByte("\"#%'*/:=?\\\x7f{[]^", c) >= 0 {
			escaped = fmt.Appendf(escaped, "%%%02X", c)
		} else {
			escaped = append(escaped, c)
		}
	}
	return string(escaped)
}
