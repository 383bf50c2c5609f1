package columnar

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/parquet-go/parquet-go/deprecated"
	"github.com/parquet-go/parquet-go/format"
)

// TablePart is what has to be known of a file to read it as a part of a table.
type TablePart struct {
	Name   string // for errors
	Schema *Schema
	// AllNull reports whether a field is known to be NULL in every row.
	AllNull func(field int) bool
	// NoValues, if not nil, reports whether a leaf of a nested field is known to have none.
	NoValues func(leaf int) bool
}

// valued returns the part's schema, with the fields that have no values marked.
func (f TablePart) valued() *node {
	root := f.Schema.tree()
	for field, n := range root.children {
		n.null = n.null || f.AllNull(field)
		if !n.null && f.NoValues != nil {
			n.markEmpty(f.NoValues)
		}
	}
	return root
}

func (n *node) markEmpty(noValues func(leaf int) bool) {
	for _, child := range n.children {
		child.empty = child.form() == Value && !child.is(format.Repeated) && noValues(child.leaf)
		child.markEmpty(noValues)
	}
}

// Unite returns the schema of files that are read as one table. It has all
// their columns, and all members of their structs, in order of first appearance.
// What a file lacks may be NULL, and a number or a time is wide and fine enough for
// every file. A column or a member that a file shows to hold only NULLs fits any type, since writers
// have to guess the type of such a column. After any other difference the column cannot
// be read: it gets the null type, and conflicts has, by field, an error that names two files.
func Unite(files []TablePart) (_ *Schema, conflicts []error, err error) {
	table := files[0].valued()
	for i, f := range files[1:] {
		table, err = unite(table, f.valued(), "")
		if err != nil {
			return nil, nil, blame(files[:i+1], f, "", err)
		}
		conflicts = append(conflicts, make([]error, len(table.children)-len(conflicts))...)
		for field, n := range table.children {
			if n.conflict != nil && conflicts[field] == nil {
				conflicts[field] = blame(files[:i+1], f, n.Name, n.conflict)
			}
		}
	}
	table.settle()
	// The types of columns without values count too, wherever they can, but never against the type of some
	// file's values: a finer unit may not hold those. A file with no rows may still add members to a struct.
	valued := slices.Clone(table.children)
	for _, f := range files {
		own := f.Schema.tree()
		places, err := match(table, own)
		if err != nil {
			return nil, nil, err
		}
		for field, place := range places {
			if !f.AllNull(field) || !valued[place].null && valued[place].form() == Value {
				continue
			}
			if wider, err := unite(table.children[place], own.children[field], pathOf("", own.children[field])); err == nil {
				table.children[place] = wider.withTypesOf(valued[place])
			}
		}
	}
	s, err := NewSchema(table.flatten(nil))
	return s, conflicts, err
}

// withTypesOf returns n, which unite has made of valued, with valued's types for the leaves that both have.
func (n *node) withTypesOf(valued *node) *node {
	if valued.null {
		return n
	}
	kept := *n
	if valued.form() == Value {
		kept.setType(valued.SchemaElement)
	}
	kept.children = slices.Clone(n.children)
	for i, child := range valued.children {
		kept.children[i] = n.children[i].withTypesOf(child)
	}
	return &kept
}

// PlacesIn returns, for each field of s, its place in a schema that Unite made of s and others.
func (s *Schema) PlacesIn(union *Schema) ([]int, error) { return match(union.tree(), s.tree()) }

// blame names the first of the earlier files that does not go with f, as a whole or in a column.
func blame(earlier []TablePart, f TablePart, column string, withAll error) error {
	own := f.valued()
	for _, other := range earlier {
		both, err := unite(other.valued(), own, "")
		for i := 0; err == nil && i < len(both.children); i++ {
			if SameName(both.children[i].Name, column) {
				err = both.children[i].conflict
			}
		}
		if err != nil {
			return fmt.Errorf("the schemas of %s and %s differ: %w", other.Name, f.Name, err)
		}
	}
	return fmt.Errorf("the schemas of %s and the files before it differ: %w", f.Name, withAll)
}

// pathOf is never empty, since that is the path of the root, whose children alone may be left in conflict.
func pathOf(prefix string, n *node) string { return cmp.Or(prefix+n.Name, "(no name)") }

// unite returns a node that can hold the values of both. It changes neither.
func unite(a, b *node, path string) (*node, error) {
	n := *a
	if a.conflict != nil {
		return a, nil
	}
	if !b.null && (a.null || a.empty && !b.empty) {
		n, n.Name = *b, a.Name
	}
	if a.is(format.Optional) || b.is(format.Optional) {
		n.RepetitionType.Set(format.Optional)
	}
	ok := a.is(format.Repeated) == b.is(format.Repeated)
	switch {
	case !ok, a.null, b.null:
	case a.empty && b.empty:
		n.allowFor(b)
	case a.empty:
		n.guess = a
	case b.empty:
		guess := *cmp.Or(a.guess, b)
		guess.allowFor(b)
		n.guess = &guess
	case a.form() == Value && b.form() == Value:
		ok = n.widen(b)
	case a.shredding() != b.shredding():
		return nil, fmt.Errorf("the variant %q is shredded as %.200s in one and as %.200s in the other: leave that column out, "+
			"or write the table again as one file or without shredding (in Spark, with spark.sql.variant.writeShredding.enabled=false)",
			path, cmp.Or(a.shredding(), "nothing"), cmp.Or(b.shredding(), "nothing"))
	case a.wrapper == b.wrapper && a.groupType() == b.groupType():
		return &n, n.uniteChildren(b, path)
	default:
		ok = false
	}
	if !ok {
		return nil, fmt.Errorf("column %q is %v in one and %v in the other", path, a, b)
	}
	return &n, nil
}

// settle lets the guesses count, and makes the empty leaves like any other. Any sooner,
// a signed guess could make the unsigned values of two files conflict.
func (n *node) settle() {
	if n.guess != nil {
		n.allowFor(n.guess)
	}
	n.empty, n.guess = false, nil
	for _, child := range n.children {
		child.settle()
	}
}

// allowFor widens n for a leaf with no values, where that can do no harm. A finer unit might not hold n's timestamps.
func (n *node) allowFor(empty *node) {
	_, isTimestamp := annotation(&n.SchemaElement).(*format.TimestampType)
	if wider := *n; n.form() == Value && (n.empty || !isTimestamp) && wider.widen(empty) {
		*n = wider
	}
}

// shredding spells the part of a variant that is stored in typed columns, if n has one.
// Two that differ cannot be united as structs are: their names are data, in which
// case matters, and a file keeps among its untyped bytes what it did not shred.
// Variants are known by their members, since Spark 4.0 does not annotate them.
func (n *node) shredding() string {
	typed := slices.IndexFunc(n.children, func(c *node) bool { return c.Name == "typed_value" })
	if typed < 0 || !slices.ContainsFunc(n.children, func(c *node) bool { return c.Name == "metadata" }) {
		return ""
	}
	return n.children[typed].spell()
}

// spell is String with all that is below n, in any order.
func (n *node) spell() string {
	if n.form() == Value {
		return n.String()
	}
	var members []string
	for _, child := range n.children {
		members = append(members, fmt.Sprintf("%q: %s", child.Name, child.spell()))
	}
	slices.Sort(members)
	return n.String() + "{" + strings.Join(members, ", ") + "}"
}

// uniteChildren replaces n's children with their union with b's.
func (n *node) uniteChildren(b *node, path string) error {
	places, err := match(n, b)
	if err != nil && path != "" {
		return fmt.Errorf("in column %q, %w", path, err)
	} else if err != nil {
		return err
	}
	if path != "" {
		path += "."
	}
	if err := checkFieldIDs(n, b, places, path); err != nil {
		return err
	}
	n.children = slices.Clone(n.children)
	shared := map[int]bool{}
	for i, child := range b.children {
		place := places[i]
		if place < 0 {
			n.children = append(n.children, child)
			continue
		}
		shared[place] = true
		united, err := unite(n.children[place], child, pathOf(path, child))
		if err != nil {
			united = n.children[place].conflicted(err)
		}
		n.children[place] = united
	}
	for i, child := range n.children {
		switch {
		case shared[i]:
		case child.is(format.Repeated):
			n.children[i] = child.conflicted(fmt.Errorf("column %q is in only one, and is a list of a form that cannot be NULL", path+child.Name))
		default:
			optional := *child
			optional.RepetitionType.Set(format.Optional)
			n.children[i] = &optional
		}
		if err := n.children[i].conflict; err != nil && path != "" { // A member's conflict is the whole column's.
			return err
		}
	}
	return nil
}

// conflicted returns what takes the place of a node that cannot be united.
func (n *node) conflicted(err error) *node {
	c := &node{SchemaElement: format.SchemaElement{Name: n.Name, FieldID: n.FieldID}, null: true, conflict: err}
	c.Type.Set(format.Int32)
	c.RepetitionType.Set(format.Optional)
	c.LogicalType.Value = &format.NullType{}
	return c
}

// checkFieldIDs refuses files whose columns pair off differently by number than
// by name. Iceberg and Delta go by number, so a column was renamed or replaced.
func checkFieldIDs(a, b *node, places []int, path string) error {
	byID := map[int32]int{}
	for i, child := range a.children {
		byID[child.FieldID] = i
	}
	for i, child := range b.children {
		place := places[i]
		if child.FieldID == 0 || place >= 0 && a.children[place].FieldID == child.FieldID {
			continue
		}
		if other, taken := byID[child.FieldID]; taken {
			return fmt.Errorf("field id %d is column %q in one and %q in the other, as after a column was renamed",
				child.FieldID, path+a.children[other].Name, path+child.Name)
		}
		if place >= 0 && a.children[place].FieldID != 0 {
			return fmt.Errorf("column %q has a different field id in each, as after it was dropped and added again", path+child.Name)
		}
	}
	return nil
}

// widen makes the leaf n hold b's values too, if a type can.
func (n *node) widen(b *node) bool {
	if leafType(&n.SchemaElement) == leafType(&b.SchemaElement) {
		return true
	}
	var ours, theirs Leaf
	switch {
	case ours.describe(&n.SchemaElement) != nil || theirs.describe(&b.SchemaElement) != nil:
		return false
	case ours.Bits > 0 && theirs.Bits > 0:
		return n.widenInteger(ours, theirs)
	case ours.Kind != theirs.Kind || ours.UTC != theirs.UTC:
		return false
	case ours.Kind == Decimal:
		e, ok := commonDecimal(&ours, &theirs)
		n.setType(e)
		return ok
	case theirs.Unit < ours.Unit, ours.Kind == Float && theirs.Width > ours.Width:
		n.setType(b.SchemaElement)
	}
	return ours.Unit > 0 || ours.Kind == Float
}

// setType gives n the type of e, and keeps its name and place.
func (n *node) setType(e format.SchemaElement) {
	e.Name, e.FieldID, e.RepetitionType = n.Name, n.FieldID, n.RepetitionType
	n.SchemaElement = e
}

// holds reports whether the leaf n is what uniting it with b would give, or wider.
func (n *node) holds(b *node) bool {
	wider := *n
	return wider.widen(b) && leafType(&wider.SchemaElement) == leafType(&n.SchemaElement)
}

// Holds reports whether a table whose flat column is f can have a file in which it is other.
func (f Field) Holds(other Field) bool {
	return !other.Nested && (&node{SchemaElement: f.elements[0]}).holds(&node{SchemaElement: other.elements[0]})
}

func (n *node) widenInteger(ours, theirs Leaf) bool {
	signed, bits := ours.Kind == Int || theirs.Kind == Int, 8
	for _, leaf := range []Leaf{ours, theirs} {
		if signed && leaf.Kind == Uint {
			leaf.Bits *= 2
		}
		for bits < leaf.Bits {
			bits *= 2
		}
	}
	older, ok := map[int]deprecated.ConvertedType{8: deprecated.Uint8, 16: deprecated.Uint16, 32: deprecated.Uint32, 64: deprecated.Uint64}[bits]
	if signed {
		older += deprecated.Int8 - deprecated.Uint8
	}
	if bits == 64 {
		n.Type.Set(format.Int64)
	}
	n.ConvertedType.Set(older)
	n.LogicalType.Value = &format.IntType{BitWidth: int8(bits), IsSigned: signed}
	return ok && (n.Type.V == format.Int64) == (bits == 64) && (bits == 64 || theirs.Physical == format.Int32)
}

// groupType names the kind of a group, and is empty for a leaf.
func (n *node) groupType() string {
	if n.form() == Value {
		return ""
	}
	if a := annotation(&n.SchemaElement); a != nil && !n.wrapper {
		return a.String()
	}
	return "STRUCT"
}

func (n *node) String() string {
	text := n.groupType()
	if n.form() == Value {
		text = leafType(&n.SchemaElement)
	}
	if n.is(format.Repeated) {
		return "repeated " + text
	}
	return text
}
