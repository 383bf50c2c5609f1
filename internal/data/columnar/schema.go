package columnar

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/parquet-go/parquet-go/deprecated"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"lockstep/internal/data/columnar/safethrift"
)

// Schema is a Parquet schema. It is never changed.
type Schema struct {
	Fields []Field
	Leaves []Leaf
}

// Field is a top-level column: Schema.Leaves[First:End].
type Field struct {
	Name       string
	First, End int
	Nested     bool   // a list, struct or map
	Type       string // for people

	elements []format.SchemaElement
}

// SameType reports whether two fields have one type, whether or not both may be NULL.
func (f Field) SameType(other Field) bool {
	return strings.TrimPrefix(f.Type, "required ") == strings.TrimPrefix(other.Type, "required ")
}

// Levels are kept in bytes.
const maxNesting = 250

// NewSchema checks a schema in Parquet's own form, root first. Its lists and maps get the standard form.
func NewSchema(elements []format.SchemaElement) (*Schema, error) {
	if len(elements) < 2 {
		return nil, errors.New("the schema has no columns")
	}
	rest := slices.Clone(elements[1:])
	fields := min(max(int(elements[0].NumChildren.V), 0), len(rest))
	s := &Schema{Fields: make([]Field, 0, fields), Leaves: make([]Leaf, 0, fields)}
	for range elements[0].NumChildren.V {
		first, all := len(s.Leaves), rest
		text, err := s.walk(&rest, Leaf{})
		if err != nil {
			return nil, err
		}
		own := all[:len(all)-len(rest)]
		s.Fields = append(s.Fields, Field{
			Name: own[0].Name, First: first, End: len(s.Leaves), Type: text, elements: own,
			Nested: len(own) > 1 || s.Leaves[first].MaxRep > 0,
		})
	}
	if len(rest) > 0 {
		return nil, errors.New("the schema has columns outside its root")
	}
	if s.repeats() {
		if root := s.tree(); root.standardize() {
			return NewSchema(root.flatten(nil))
		}
	}
	return s, nil
}

// walk takes one element and all below it from rest, adds their leaves, and spells their type.
func (s *Schema) walk(rest *[]format.SchemaElement, at Leaf) (string, error) {
	if len(*rest) == 0 || len(at.Path) > maxNesting {
		return "", errors.New("the schema is cut short or nested too deeply")
	}
	e := &(*rest)[0]
	*rest = (*rest)[1:]
	e.Name = strings.Clone(e.Name) // or it keeps a whole footer alive
	at.Path = append(slices.Clip(at.Path), e.Name)
	prefix := ""
	switch e.RepetitionType.V {
	case format.Required:
		prefix = "required "
	case format.Optional:
		at.MaxDef++
	case format.Repeated:
		at.MaxDef, at.MaxRep, prefix = at.MaxDef+1, at.MaxRep+1, "repeated "
	default:
		return "", fmt.Errorf("column %q has no known repetition", at.Name())
	}
	at.steps = append(slices.Clip(at.steps), pathStep{len(*rest), at.MaxDef, at.MaxRep})
	if e.NumChildren.V <= 0 {
		if err := at.describe(e); err != nil {
			return "", err
		}
		s.Leaves = append(s.Leaves, at)
		return prefix + leafType(e), nil
	}
	if a := annotation(e); a != nil {
		prefix += a.String()
	}
	var children []string
	for range e.NumChildren.V {
		child := *rest
		text, err := s.walk(rest, at)
		if err != nil {
			return "", err
		}
		children = append(children, child[0].Name+": "+text)
	}
	return prefix + "{" + strings.Join(children, ", ") + "}", nil
}

// fromFields joins fields that are known to be valid.
func fromFields(fields []Field) *Schema {
	if len(fields) == 0 {
		return &Schema{}
	}
	s, err := NewSchema((&Schema{Fields: fields}).Elements())
	if err != nil {
		panic("columnar: " + err.Error())
	}
	return s
}

// Elements returns the schema in Parquet's own form, root first.
func (s *Schema) Elements() []format.SchemaElement {
	all := []format.SchemaElement{{Name: "schema", NumChildren: thrift.New(int32(len(s.Fields)))}}
	for _, f := range s.Fields {
		all = append(all, f.elements...)
		all[len(all)-len(f.elements)].Name = f.Name
	}
	return all
}

type marshalled struct {
	Elements []format.SchemaElement `thrift:"1,required"`
}

// Marshal returns the schema as bytes, for a plan.
func (s *Schema) Marshal() []byte { return safethrift.Append(nil, &marshalled{s.Elements()}) }

// ParseSchema reads what Marshal wrote.
func ParseSchema(data []byte) (*Schema, error) {
	var m marshalled
	if _, err := safethrift.Decode(bytes.Clone(data), &m); err != nil {
		return nil, err
	}
	return NewSchema(m.Elements)
}

// Find returns the index of the field with that name, or else of the only one
// that differs by case, or -1.
func (s *Schema) Find(name string) int { return s.find(name, SameName) }

// LookUp is Find for a name that a user gave, which as a last resort may be a SimilarName.
func (s *Schema) LookUp(name string) int {
	if i := s.Find(name); i >= 0 {
		return i
	}
	return s.find(name, SimilarName)
}

func (s *Schema) find(name string, alike func(a, b string) bool) int {
	found, similar := -1, 0
	for i, f := range s.Fields {
		if f.Name == name {
			return i
		}
		if alike(f.Name, name) {
			found, similar = i, similar+1
		}
	}
	if similar > 1 {
		return -1
	}
	return found
}

// Differs returns nil if rows of the two schemas are interchangeable, and else
// names the first difference.
func (s *Schema) Differs(other *Schema) error {
	for i := range min(len(s.Fields), len(other.Fields)) {
		a, b := s.Fields[i], other.Fields[i]
		if a.Name != b.Name {
			return fmt.Errorf("column %d is %q in one and %q in the other", i+1, a.Name, b.Name)
		}
		// Writers disagree on what to call a list's element, and no reader shows the name.
		listed := strings.NewReplacer("{list: repeated {item: ", "{list: repeated {element: ")
		if a.Type != b.Type &&
			listed.Replace(a.Type) != listed.Replace(b.Type) {
			return fmt.Errorf("column %q is %s in one and %s in the other", a.Name, a.Type, b.Type)
		}
	}
	if len(s.Fields) != len(other.Fields) {
		return fmt.Errorf("one has %d columns and the other %d", len(s.Fields), len(other.Fields))
	}
	return nil
}

// Select returns the schema of the given fields, in that order.
func (s *Schema) Select(fields ...int) *Schema {
	var chosen []Field
	isAll := len(fields) == len(s.Fields)
	for at, i := range fields {
		chosen, isAll = append(chosen, s.Fields[i]), isAll && i == at
	}
	if isAll {
		return s // A copy of thousands of columns takes megabytes.
	}
	return fromFields(chosen)
}

// With returns s with the fields of other. One whose name s has takes the place
// of that field, and the rest come at the end.
func (s *Schema) With(other *Schema) *Schema {
	fields := slices.Clone(s.Fields)
	for _, f := range other.Fields {
		if i := s.Find(f.Name); i >= 0 {
			f.Name = fields[i].Name
			fields[i] = f
		} else {
			fields = append(fields, f)
		}
	}
	return fromFields(fields)
}

// Concat returns s's fields followed by other's. A name that is taken, in any
// case, gets a suffix: _1, _2... Unlike DuckDB, that holds outside ASCII too,
// since Spark cannot read a file that has both Δ and δ.
func (s *Schema) Concat(other *Schema) *Schema {
	fields := slices.Concat(s.Fields, other.Fields)
	taken, ids := map[string]bool{}, map[int32]bool{}
	for i, f := range fields {
		for n := 1; i >= len(s.Fields) && taken[lowerUnicode(fields[i].Name)]; n++ {
			fields[i].Name = fmt.Sprintf("%s_%d", f.Name, n)
		}
		taken[lowerUnicode(fields[i].Name)] = true
		// Two tables number their fields independently, and a reader that goes by number would confuse them.
		fields[i].elements = slices.Clone(f.elements)
		for j, e := range f.elements {
			if ids[e.FieldID] {
				fields[i].elements[j].FieldID = 0
			}
			ids[e.FieldID] = true
		}
	}
	return fromFields(fields)
}

// Spec describes a flat column to Flat. Width is needed by Int, Uint and Float.
type Spec struct {
	Name     string
	Kind     Kind // Bool, Int, Uint, Float, String, Binary, Date or Timestamp (microseconds, UTC)
	Width    int
	Nullable bool
}

// Flat returns a schema without nesting. It panics on a Spec that makes no sense.
func Flat(columns ...Spec) *Schema {
	type shape struct {
		Kind
		width int
	}
	const none = -1
	types := map[shape]struct {
		physical  format.Type
		converted deprecated.ConvertedType
	}{
		{Bool, 0}: {format.Boolean, none},
		{Int, 1}:  {format.Int32, deprecated.Int8}, {Int, 2}: {format.Int32, deprecated.Int16},
		{Int, 4}: {format.Int32, none}, {Int, 8}: {format.Int64, none},
		{Uint, 1}: {format.Int32, deprecated.Uint8}, {Uint, 2}: {format.Int32, deprecated.Uint16},
		{Uint, 4}: {format.Int32, deprecated.Uint32}, {Uint, 8}: {format.Int64, deprecated.Uint64},
		{Float, 4}: {format.Float, none}, {Float, 8}: {format.Double, none},
		{String, 0}: {format.ByteArray, deprecated.UTF8}, {Binary, 0}: {format.ByteArray, none},
		{Date, 0}: {format.Int32, deprecated.Date}, {Timestamp, 0}: {format.Int64, deprecated.TimestampMicros},
	}
	var fields []Field
	for _, c := range columns {
		t, ok := types[shape{c.Kind, c.Width}]
		if !ok {
			t, ok = types[shape{c.Kind, 0}]
		}
		if !ok {
			panic(fmt.Sprintf("columnar: no flat type for %+v", c))
		}
		e := format.SchemaElement{Type: thrift.New(t.physical), RepetitionType: thrift.New(format.Required)}
		if c.Nullable {
			e.RepetitionType.Set(format.Optional)
		}
		if t.converted != none {
			e.ConvertedType.Set(t.converted)
			e.LogicalType.Value = annotation(&e).(format.LogicalTypeValue)
		}
		fields = append(fields, Field{Name: c.Name, elements: []format.SchemaElement{e}})
	}
	return fromFields(fields)
}

// LeavesOf returns the leaves of the given fields, or of all if there are none.
func (s *Schema) LeavesOf(fields []int) (leaves []int) {
	if len(fields) == 0 {
		for i := range s.Leaves {
			leaves = append(leaves, i)
		}
	}
	for _, field := range fields {
		for i := s.Fields[field].First; i < s.Fields[field].End; i++ {
			leaves = append(leaves, i)
		}
	}
	return leaves
}
