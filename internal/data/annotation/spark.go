package annotation

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/parquet-go/parquet-go/format"

	"lockstep/internal/data/columnar"
	"lockstep/internal/lazy"
)

const (
	sparkSchemaKey = "org.apache.spark.sql.parquet.row.metadata"
	sparkTopic     = "the Spark type"
	collationsKey  = "__COLLATIONS"

	// newSpark is known to have variants and geometries. A Spark that finds
	// a type in the schema that it does not know drops all of the schema, intervals included.
	newSpark = "4.3"
)

var (
	// These match in a type as JSON. Of the second kind, Parquet shows a finer type or none.
	newSparkType    = lazy.Compile(`ype":"(time\(|timestamp_[ln]tz\(|geometry\(|geography\(|void")`)
	narrowSparkType = lazy.Compile(`ype":"((time|timestamp_[ln]tz)\([0-578]\)|void")`)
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

// A sparkMark is what only Spark's schema says of a part of a column.
type sparkMark struct {
	Type      any    `json:"type,omitempty"`
	Collation string `json:"collation,omitempty"`
}

func (m sparkMark) String() string {
	if m.Type == nil {
		return ""
	}
	text, _ := json.Marshal(m) // it was read from JSON
	return string(text)
}

// Spark's intervals count months or microseconds, whichever of these fields they show.
const sparkMonths, sparkMicroseconds = "interval year to month", "interval day to second"

// interval returns the widest of Spark's intervals that is stored as the part is, if that is one.
func (m sparkMark) interval() string {
	switch name, _ := m.Type.(string); {
	case !strings.HasPrefix(name, "interval "):
		return ""
	case strings.HasSuffix(name, "year"), strings.HasSuffix(name, "month"):
		return sparkMonths
	}
	return sparkMicroseconds
}

// readSpark is given a field as its file has it, and with the table's names.
func (c *Column) readSpark(w *parsedFooter, stored, renamed columnar.Type) error {
	var marked sparkField
	var hint sparkHint
	if i := slices.IndexFunc(w.spark.Fields, func(f sparkField) bool { return f.Name == stored.Name }); i >= 0 {
		stated := w.spark.Fields[i]
		text, _ := json.Marshal(map[string]any{"type": stated.Type}) // it was read from JSON
		if needsSpark(string(text)) || stated.Metadata[collationsKey] != nil {
			marked = stated
		} else if newSparkType().Match(text) {
			hint = sparkHint{string(text), storedForm(stored)}
		}
	}
	if c.files > 1 {
		hint = hint.and(c.sparkHint)
	}
	c.sparkHint, c.byNewSpark = hint, c.byNewSpark || w.Metadata[sparkVersionKey] >= newSpark
	return c.readMarks(w, partOf(marked), stored, renamed, "")
}

// A sparkPart is a part of a column in Spark's schema. Its collation is among those of the nearest field, under a key.
type sparkPart struct {
	stated     any
	collations map[string]any
	key        string
}

func partOf(f sparkField) sparkPart {
	collations, _ := f.Metadata[collationsKey].(map[string]any)
	return sparkPart{f.Type, collations, f.Name}
}

// sparkChildren has Spark's words for the children of lists and maps.
var sparkChildren = map[columnar.Form][]string{columnar.List: {"element"}, columnar.Map: {"key", "value"}}

// child returns the part for a child of p's Parquet type.
func (p sparkPart) child(t columnar.Type, i int) sparkPart {
	stated, _ := p.stated.(map[string]any)
	if words := sparkChildren[t.Form]; i < len(words) {
		return sparkPart{stated[words[i]+"Type"], p.collations, p.key + "." + words[i]}
	}
	fields, _ := stated["fields"].([]any)
	for _, field := range fields {
		if f, _ := field.(map[string]any); f["name"] == t.Children[i].Name {
			metadata, _ := f["metadata"].(map[string]any)
			return partOf(sparkField{Name: t.Children[i].Name, Type: f["type"], Metadata: metadata})
		}
	}
	return sparkPart{}
}

func (p sparkPart) mark() sparkMark {
	name, _ := p.stated.(string)
	if nested, ok := p.stated.(map[string]any); ok {
		name, _ = nested["type"].(string)
	}
	collation, _ := p.collations[p.key].(string)
	if text := `"type":"` + name + `"`; name != "" && (collation != "" || needsSpark(text) || newSparkType.MatchString(text)) {
		return sparkMark{p.stated, collation}
	}
	return sparkMark{}
}

func (c *Column) readMarks(w *parsedFooter, p sparkPart, stored, renamed columnar.Type, path string) error {
	if renamed.IsUndeclared() {
		return nil
	}
	mark := p.mark()
	if mark.Type != nil {
		c.spark[path] = mark
	}
	err := c.assert(w, aboutPart(sparkTopic, path), mark.String())
	for i, child := range stored.Children {
		err = cmp.Or(err, c.readMarks(w, p.child(stored, i), child, renamed.Children[i], childPath(path, renamed, i)))
	}
	return err
}

// sparkSchema returns nil unless a column needs Spark's schema. Spark then goes by that alone, so it has to
// describe every column. A column for which no type is sure to be right is refused: see journal/bugs/spark-schema-loses-types.md.
func sparkSchema(types []columnar.Type, columns []*Column) (map[string]any, error) {
	needy := slices.IndexFunc(columns, func(c *Column) bool { return len(c.spark) > 0 || narrowSparkType.MatchString(c.sparkHint.stated) })
	if needy < 0 {
		return nil, nil
	}
	isNew := slices.ContainsFunc(columns, func(c *Column) bool { return c.byNewSpark })
	fields := make([]sparkField, len(columns))
	for i, c := range columns {
		switch fields[i] = c.sparkField(types[i], "", isNew); {
		case len(c.spark) > 0: // Spark wrote it, and each part that Parquet's type does not settle has a mark.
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

// sparkField returns a column, or a member of a struct in it, as Spark's schema has it.
func (c *Column) sparkField(t columnar.Type, path string, isNew bool) sparkField {
	collations := map[string]any{}
	var typeOf func(t columnar.Type, path, key string) any
	typeOf = func(t columnar.Type, path, key string) any {
		if mark := c.spark[path]; mark.suits(t) {
			if mark.Collation != "" {
				collations[key] = mark.Collation
			}
			return mark.Type
		}
		if t.Form == columnar.Value || isNew && typeInNewSpark(t) != "" {
			return sparkType(t, isNew)
		}
		if t.Form == columnar.Struct {
			fields := make([]sparkField, len(t.Children))
			for i, member := range t.Children {
				fields[i] = c.sparkField(member, childPath(path, t, i), isNew)
			}
			return map[string]any{"type": "struct", "fields": fields}
		}
		nested := map[string]any{"type": "array", "containsNull": true}
		if t.Form == columnar.Map {
			nested = map[string]any{"type": "map", "valueContainsNull": true}
		}
		for i, word := range sparkChildren[t.Form] {
			nested[word+"Type"] = typeOf(t.Children[i], childPath(path, t, i), key+"."+word)
		}
		return nested
	}
	f := sparkField{t.Name, typeOf(t, path, t.Name), true, map[string]any{}}
	if len(collations) > 0 {
		f.Metadata[collationsKey] = collations
	}
	return f
}

// suits reports whether Spark can read a Parquet type as the marked one. An average of intervals is a double.
func (m sparkMark) suits(t columnar.Type) bool {
	if bits := map[string]int{sparkMonths: 32, sparkMicroseconds: 64}[m.interval()]; bits > 0 {
		return t.Leaf != nil && t.Leaf.Bits == bits
	}
	return m.Type != nil
}

// sparkType returns the type that Spark gives to a flat Parquet type or a variant, or that of its
// stored form if Spark has none.
func sparkType(t columnar.Type, isNew bool) string {
	if name := typeInNewSpark(t); isNew && name != "" {
		return name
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
