package columnar

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/parquet-go/parquet-go/deprecated"
	"github.com/parquet-go/parquet-go/format"
)

// Declared is a schema that a table keeps apart from its files, as Delta and Iceberg do, or a field of one.
// It decides the table's columns, where Unite would otherwise. docs/tables.md has the format.
//
// A file is never rewritten for it. Rename gives the file's fields their declared names, and a Conversion does the rest.
type Declared struct {
	Name string
	// Type is empty for one that only the files can give, such as a variant with its shredding.
	Type     string
	Required bool
	// ID finds the field in a file that has field ids. Stored has the names that find it otherwise. With neither, its Name does.
	ID     *int32
	Stored []string
	// Default is its value in a file that lacks it.
	Default *string
	// Fields are the members of a struct, the element of a list, or the key and the value of a map.
	Fields []Declared
}

// ParseDeclared reads a JSON array of columns.
func ParseDeclared(text string) (*Declared, error) {
	d, decoder := &Declared{Type: "struct"}, json.NewDecoder(strings.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&d.Fields); err != nil {
		return nil, err
	}
	_, err := d.node()
	return d, err
}

func (d *Declared) storedNames() []string {
	if d.ID == nil && d.Stored == nil {
		return []string{d.Name}
	}
	return d.Stored
}

var declaredForms = map[string]Form{"struct": Struct, "list": List, "map": Map}

func (d *Declared) form() Form { return declaredForms[d.Type] }

// node returns the field as a table with no files has it.
func (d *Declared) node() (_ *node, err error) {
	if want := map[Form]int{Struct: max(len(d.Fields), 1), List: 1, Map: 2}[d.form()]; len(d.Fields) != want {
		return nil, fmt.Errorf("%q has %d fields, where its type %q needs %d", d.Name, len(d.Fields), d.Type, want)
	}
	var e format.SchemaElement
	if d.form() == Value {
		if e, err = declaredLeaf(d.Type); err != nil {
			return nil, fmt.Errorf("%q has %w", d.Name, err)
		}
	}
	if e.Name = d.Name; d.ID != nil {
		e.FieldID = *d.ID
	}
	children, taken := make([]*node, len(d.Fields)), map[string]bool{}
	for i, field := range d.Fields {
		if taken[field.Name] && d.form() == Struct {
			return nil, fmt.Errorf("%q comes twice", field.Name)
		}
		taken[field.Name] = true
		if children[i], err = field.node(); err != nil {
			return nil, err
		}
	}
	n := standardNode(e, !d.Required || d.Type == "", d.form(), children)
	n.null = d.Type == ""
	return n, nil
}

// NamedTypes are the flat types that a list of files can declare by a plain name.
var NamedTypes = map[string]Spec{
	"boolean": {Kind: Bool}, "string": {Kind: String}, "binary": {Kind: Binary},
	"int8": {Kind: Int, Width: 1}, "int16": {Kind: Int, Width: 2}, "int32": {Kind: Int, Width: 4}, "int64": {Kind: Int, Width: 8},
	"float": {Kind: Float, Width: 4}, "double": {Kind: Float, Width: 8}, "date": {Kind: Date}, "timestamp": {Kind: Timestamp},
}

func declaredLeaf(name string) (e format.SchemaElement, _ error) {
	if spec, known := NamedTypes[name]; known {
		return Flat(spec).Fields[0].elements[0], nil
	}
	nanos := format.TimeUnit{Value: &format.NanoSeconds{}}
	e.Type.Set(format.Int64)
	e.LogicalType.Value = map[string]format.LogicalTypeValue{
		"": &format.NullType{}, "uuid": &format.UUIDType{}, "json": &format.JsonType{}, "time": &format.TimeType{Unit: micros},
		"timestamp_ntz":    &format.TimestampType{Unit: micros},
		"timestamp_ns":     &format.TimestampType{Unit: nanos, IsAdjustedToUTC: true},
		"timestamp_ntz_ns": &format.TimestampType{Unit: nanos},
	}[name]
	has := func(layout string, numbers ...any) bool {
		_, err := fmt.Sscanf(name+"\n", layout+"\n", numbers...)
		return err == nil
	}
	l, ok := Leaf{Kind: Decimal, Width: 16}, e.LogicalType.Value != nil
	switch {
	case name == "":
		e.Type.Set(format.Int32)
	case name == "json":
		e.Type.Set(format.ByteArray)
		e.ConvertedType.Set(deprecated.Json)
	case name == "uuid", has("fixed(%d)", &l.Width):
		e.Type.Set(format.FixedLenByteArray)
		e.TypeLength.Set(int32(l.Width))
		ok = l.Width > 0 && l.Width <= maxWidth
	case has("decimal(%d,%d)", &l.Precision, &l.Scale) && l.Scale >= 0 && l.Precision >= max(l.Scale, 1):
		e, ok = commonDecimal(&l, &l)
	}
	if !ok {
		return e, fmt.Errorf("the unknown type %q", name)
	}
	return e, nil
}

// standardNode lays a list or a map out as the format advises, whichever way e did. That changes no level of a leaf.
func standardNode(e format.SchemaElement, nullable bool, form Form, children []*node) *node {
	n := &node{SchemaElement: e, children: children}
	if form == List || form == Map {
		wrapper := &node{children: children, wrapper: true}
		wrapper.RepetitionType.Set(format.Repeated)
		wrapper.NumChildren.Set(int32(len(children)))
		n = &node{SchemaElement: format.SchemaElement{Name: e.Name, FieldID: e.FieldID}, children: []*node{wrapper}}
		if form == List {
			wrapper.Name, children[0].Name, n.LogicalType.Value = "list", "element", &format.ListType{}
			n.ConvertedType.Set(deprecated.List)
		} else {
			wrapper.Name, children[0].Name, children[1].Name, n.LogicalType.Value = "key_value", "key", "value", &format.MapType{}
			n.ConvertedType.Set(deprecated.Map)
		}
	}
	if n.RepetitionType.Set(format.Required); nullable {
		n.RepetitionType.Set(format.Optional)
	}
	if form != Value {
		n.NumChildren.Set(int32(len(n.children)))
	}
	return n
}

// Rename returns a file's schema with the declared names. Its leaves are the same, and keep their
// order and levels. What is not declared gets a name that no declared field has.
func (d *Declared) Rename(file *Schema) (*Schema, error) {
	root := file.tree().logical(file)
	if !slices.ContainsFunc(root.Children, hasID) && !slices.ContainsFunc(d.Fields, func(f Declared) bool { return f.ID == nil || f.Stored != nil }) {
		return nil, errors.New("has no field ids, and its table has no name mapping to find its columns by")
	}
	// As in pyiceberg, a name mapping counts unless all fields have ids. Those that a few have may be another table's.
	byName := d.numbersAll() && slices.ContainsFunc(d.Fields, func(f Declared) bool { return f.Stored != nil }) && lacksAnID(root)
	return NewSchema(d.rename(root, byName).flatten(nil))
}

func hasID(t Type) bool { return t.element.FieldID != 0 }

// numbersAll reports whether every field below d has an id, as in Iceberg. Delta has none for the parts of lists and maps.
func (d *Declared) numbersAll() bool {
	return !slices.ContainsFunc(d.Fields, func(f Declared) bool { return f.ID == nil || !f.numbersAll() })
}

func lacksAnID(t Type) bool {
	return slices.ContainsFunc(t.Children, func(part Type) bool { return !hasID(part) || lacksAnID(part) })
}

func (d *Declared) rename(t Type, ignoreIDs bool) *node {
	owners := make([]Declared, len(t.Children))
	switch {
	case t.Form != d.form(): // It has no declared type, or fit will refuse it.
		for i, child := range t.Children {
			owners[i].Name = child.Name
		}
	case t.Form == Struct:
		owners = d.owners(t.Children, ignoreIDs)
	default:
		owners = d.Fields
	}
	children := make([]*node, len(owners))
	for i, child := range t.Children {
		children[i] = owners[i].rename(child, ignoreIDs)
	}
	e := *t.element
	e.Name = d.Name
	return standardNode(e, t.Nullable, t.Form, children)
}

// undeclared begins the name of a file's field that its table does not have.
const undeclared = "\x00"

// IsUndeclared reports whether t is a part of what Rename returned that the table does not have.
func (t Type) IsUndeclared() bool { return strings.HasPrefix(t.Name, undeclared) }

// owners returns the field of d that each member of a file's struct holds. Each field takes the first that
// has its id, or else one of its names, or else, unless it has an id, one of its names in another case.
func (d *Declared) owners(members []Type, ignoreIDs bool) []Declared {
	byID, byName, byLowerName := map[int32]int{}, map[string]int{}, map[string]int{}
	owners, numbered := make([]Declared, len(members)), !ignoreIDs && slices.ContainsFunc(members, hasID)
	for i, m := range slices.Backward(members) {
		owners[i].Name = fmt.Sprint(undeclared, i)
		byID[m.element.FieldID], byName[m.Name], byLowerName[LowerName(m.Name)] = i+1, i+1, i+1
	}
	var unplaced []Declared
	for _, f := range d.Fields {
		place := 0
		for _, name := range f.storedNames() {
			place = cmp.Or(place, byName[name])
		}
		if f.ID != nil && numbered {
			place = byID[*f.ID]
		}
		if place > 0 {
			owners[place-1] = f
		} else if f.ID == nil {
			unplaced = append(unplaced, f)
		}
	}
	for _, f := range unplaced {
		for _, name := range f.storedNames() {
			if place := byLowerName[LowerName(name)]; place > 0 && strings.HasPrefix(owners[place-1].Name, undeclared) {
				owners[place-1] = f
				break
			}
		}
	}
	return owners
}

// Fit is Unite for the renamed files of a declared table, of which there may be none. The schema
// is the declared one, except that a field may be NULL if a file allows that or lacks it.
func (d *Declared) Fit(files []TablePart) (_ *Schema, conflicts []error, err error) {
	table, err := d.node()
	if err != nil {
		return nil, nil, err
	}
	conflicts = make([]error, len(d.Fields))
	for _, f := range files {
		for i, own := range d.among(f.valued()) {
			if conflicts[i] != nil {
				continue
			}
			if err := d.Fields[i].fit(table.children[i], own, pathOf("", table.children[i])); err != nil {
				conflicts[i] = fmt.Errorf("%s does not fit its table's schema: %w", f.Name, err)
				table.children[i] = table.children[i].conflicted(err)
			}
		}
	}
	s, err := NewSchema(table.flatten(nil))
	return s, conflicts, err
}

// among returns the node below n for each of d's fields, or nil. N has d's form and names.
func (d *Declared) among(n *node) []*node {
	if d.form() != Struct {
		return n.children[0].children
	}
	byName, found := make(map[string]*node, len(n.children)), make([]*node, len(d.Fields))
	for _, child := range n.children {
		byName[child.Name] = child
	}
	for i, f := range d.Fields {
		found[i] = byName[f.Name]
	}
	return found
}

// fit changes the table's node t to allow for a file's, which is nil if the file lacks the field.
func (d *Declared) fit(t, own *node, path string) error {
	if own == nil || own.null || !own.is(format.Required) {
		t.RepetitionType.Set(format.Optional)
	}
	switch {
	case own == nil:
		return nil
	case d.Type == "":
		united, err := unite(t, own, path)
		if err == nil {
			*t = *united
		}
		return err
	case own.null, own.empty, casts(t, own):
		return nil
	case d.form() == Value || d.form() != own.form() || d.form() != Struct && !own.children[0].wrapper:
		return fmt.Errorf("column %q is %v, which cannot be read as %v", path, own, t)
	}
	ours := d.among(t)
	for i, member := range d.among(own) {
		f, path := &d.Fields[i], path+"."+ours[i].Name
		if member == nil && f.Default != nil {
			return fmt.Errorf("it lacks %q, and only a whole column can be given a default or a partition value: rewrite the table's files", path)
		}
		if err := f.fit(ours[i], member, path); err != nil {
			return err
		}
	}
	return nil
}
