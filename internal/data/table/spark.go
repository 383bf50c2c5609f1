package table

import (
	"cmp"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/parquet-go/parquet-go/format"

	"lockstep/internal/data/columnar"
)

const (
	sparkSchemaKey = "org.apache.spark.sql.parquet.row.metadata"
	sparkTopic     = "the Spark type"

	// newSpark is known to have variants and geometries. A Spark that finds
	// a type in the schema that it does not know drops all of the schema, intervals included.
	newSpark = "4.3"
)

var (
	// These match in a type as JSON. Of the second kind, Parquet shows a finer type or none.
	newSparkType    = regexp.MustCompile(`ype":"(time\(|timestamp_[ln]tz\(|geometry\(|geography\(|void")`)
	narrowSparkType = regexp.MustCompile(`ype":"((time|timestamp_[ln]tz)\([0-578]\)|void")`)
	// newSpark knows these coordinate systems in all its languages. One that it does not know costs the whole file.
	sparkSystems = []string{format.GeometryDefaultCRS, "EPSG:3857", "SRID:0"}
)

// A sparkHint is a newSparkType that all files of a column state. It does not change what the values mean.
type sparkHint struct {
	stated string // as {"type": ...}
	stored string // it holds only while the column has this storedForm
}

// and returns the hint that is true of both. Of two flat types that are stored alike, that is the one with more digits.
func (h sparkHint) and(other sparkHint) sparkHint {
	if h == other || h.stored == other.stored && strings.Count(h.stated, "{") == 1 {
		return sparkHint{max(h.stated, other.stated), h.stored}
	}
	return sparkHint{}
}

func storedForm(t columnar.Type) string {
	form := fmt.Sprint(t.Form, typeInNewSpark(t))
	if t.Leaf != nil {
		form += fmt.Sprint(sparkType(t, true), t.Leaf.Kind, t.Leaf.Unit, t.Leaf.UTC)
	}
	for i, child := range t.Children {
		form += fmt.Sprintf("(%q %s)", childPath("", t, i), storedForm(child))
	}
	return form
}

// sparkField is a column in the schema that Spark keeps in a footer.
type sparkField struct {
	Name     string         `json:"name"`
	Type     any            `json:"type"`
	Nullable bool           `json:"nullable"`
	Metadata map[string]any `json:"metadata"`
}

// needsSpark reports whether a type, as JSON, has a part that Parquet does not
// show: an interval is stored as an integer, and a variant or a user-defined
// type as a struct. The keys for types are type, elementType and the like.
func needsSpark(text string) bool {
	marks := []string{`ype":"interval `, `ype":"variant"`, `ype":"udt"`, `"__COLLATIONS"`}
	return slices.ContainsFunc(marks, func(mark string) bool { return strings.Contains(text, mark) })
}

func (c *Column) readSpark(w *parsedFooter, t columnar.Type) error {
	meaning, hint := "", sparkHint{}
	if i := slices.IndexFunc(w.spark.Fields, func(f sparkField) bool { return f.Name == t.Name }); i >= 0 {
		stated := w.spark.Fields[i]
		essence := map[string]any{"type": stated.Type}
		if collations, ok := stated.Metadata["__COLLATIONS"]; ok {
			essence["__COLLATIONS"] = collations
		}
		text, _ := json.Marshal(essence) // it was read from JSON
		if needsSpark(string(text)) {
			c.spark, meaning = &stated, string(text)
		} else if newSparkType.Match(text) {
			hint = sparkHint{string(text), storedForm(t)}
		}
	}
	if c.files > 1 {
		hint = hint.and(c.sparkHint)
	}
	c.sparkHint, c.byNewSpark = hint, c.byNewSpark || w.Metadata[sparkVersionKey] >= newSpark
	return c.assert(w, sparkTopic, meaning)
}

// checkSparkKey refuses a key that Spark compares by a collation, and adds the
// kind of an interval to what both keys must agree on.
func (c *Column) checkSparkKey(both assertions) error {
	if c.spark == nil {
		return nil
	}
	if collations, ok := c.spark.Metadata["__COLLATIONS"]; ok {
		return fmt.Errorf("key %q has the collation %v, but keys are compared byte by byte: write it with the collation UTF8_BINARY", c.name, collations)
	}
	return both.add(sparkTopic, c.assertions[sparkTopic])
}

// sparkSchema returns nil unless a column needs Spark's schema. Spark then goes by that alone, so it has to
// describe every column. A column for which no type is sure to be right is refused: see journal/bugs/spark-schema-loses-types.md.
func sparkSchema(types []columnar.Type, columns []*Column) (map[string]any, error) {
	needy := slices.IndexFunc(columns, func(c *Column) bool { return c.spark != nil || narrowSparkType.MatchString(c.sparkHint.stated) })
	if needy < 0 {
		return nil, nil
	}
	isNew := slices.ContainsFunc(columns, func(c *Column) bool { return c.byNewSpark })
	fields := sparkFields(types, isNew)
	for i, c := range columns {
		switch {
		case c.spark != nil:
			fields[i].Type, fields[i].Metadata = c.spark.Type, sparkMetadata(c.spark, fields[i].Name)
		case c.sparkHint.stored == storedForm(types[i]):
			_ = json.Unmarshal([]byte(c.sparkHint.stated), &fields[i]) // it was written as JSON
		case !hasSparkType(types[i], isNew):
			return nil, fmt.Errorf("column %q needs Spark's schema in the output, and no type there is sure to be right for column %q: "+
				"leave one of them out (--left-columns, --right-columns, or the columns that a program reads), or rewrite %[2]q with Spark",
				columns[needy].name, c.name)
		}
	}
	return map[string]any{"type": "struct", "fields": fields}, nil
}

// hasSparkType reports whether sparkType is right for all parts of a Parquet type. Times and nanoseconds have
// a type only with a setting, and a Spark that lacks it refuses the whole file.
func hasSparkType(t columnar.Type, isNew bool) bool {
	switch t.Annotation.(type) {
	case *format.VariantType, *format.GeometryType, *format.GeographyType:
		return isNew && typeInNewSpark(t) != ""
	}
	if leaf := t.Leaf; leaf != nil {
		return leaf.Physical == format.Int96 || leaf.Kind != columnar.Other && leaf.Kind != columnar.Time && (leaf.Kind != columnar.Timestamp || leaf.Unit > 1)
	}
	return !slices.ContainsFunc(t.Children, func(t columnar.Type) bool { return !hasSparkType(t, isNew) })
}

// sparkMetadata returns a field's metadata for a new name, by which its collations go.
func sparkMetadata(f *sparkField, name string) map[string]any {
	collations, ok := f.Metadata["__COLLATIONS"].(map[string]any)
	if !ok {
		return map[string]any{}
	}
	renamed := map[string]any{}
	for path, collation := range collations {
		renamed[name+path[min(len(f.Name), len(path)):]] = collation
	}
	return map[string]any{"__COLLATIONS": renamed}
}

func sparkFields(types []columnar.Type, isNew bool) (fields []sparkField) {
	for _, t := range types {
		fields = append(fields, sparkField{t.Name, sparkType(t, isNew), true, map[string]any{}})
	}
	return fields
}

// sparkType returns the type that Spark gives to a Parquet type, or that of its
// stored form if Spark has none.
func sparkType(t columnar.Type, isNew bool) any {
	if name := typeInNewSpark(t); isNew && name != "" {
		return name
	}
	switch t.Form {
	case columnar.Struct:
		return map[string]any{"type": "struct", "fields": sparkFields(t.Children, isNew)}
	case columnar.List:
		return map[string]any{"type": "array", "elementType": sparkType(t.Children[0], isNew), "containsNull": true}
	case columnar.Map:
		return map[string]any{"type": "map", "keyType": sparkType(t.Children[0], isNew),
			"valueType": sparkType(t.Children[1], isNew), "valueContainsNull": true}
	}
	integers := map[int]string{8: "byte", 16: "short", 32: "integer", 64: "long", 128: "decimal(20,0)"}
	switch leaf := t.Leaf; {
	case leaf.Kind == columnar.Int:
		return integers[leaf.Bits]
	case leaf.Kind == columnar.Uint:
		return integers[2*leaf.Bits]
	case leaf.Kind == columnar.Decimal:
		return fmt.Sprintf("decimal(%d,%d)", leaf.Precision, leaf.Scale)
	case leaf.Kind == columnar.String:
		return "string"
	case leaf.Kind == columnar.Date:
		return "date"
	case leaf.Kind == columnar.Timestamp && leaf.Unit > 1 && leaf.UTC:
		return "timestamp"
	case leaf.Kind == columnar.Timestamp && leaf.Unit > 1:
		return "timestamp_ntz"
	default:
		return [...]string{
			format.Boolean: "boolean", format.Int32: "integer", format.Int64: "long", format.Int96: "timestamp",
			format.Float: "float", format.Double: "double", format.ByteArray: "binary", format.FixedLenByteArray: "binary",
		}[leaf.Physical]
	}
}

// typeInNewSpark returns the type that newSpark gives to a Parquet type, if earlier versions may lack it.
func typeInNewSpark(t columnar.Type) string {
	switch a := t.Annotation.(type) {
	case *format.VariantType:
		return "variant"
	case *format.GeometryType:
		if system := cmp.Or(a.CRS, format.GeometryDefaultCRS); slices.Contains(sparkSystems, system) {
			return "geometry(" + system + ")"
		}
	case *format.GeographyType:
		if system := cmp.Or(a.CRS, format.GeographyDefaultCRS); system == format.GeographyDefaultCRS && a.Algorithm == format.Spherical {
			return "geography(" + system + ", SPHERICAL)"
		}
	}
	return ""
}
