package columnar

import (
	"errors"
	"fmt"
	"slices"

	"github.com/parquet-go/parquet-go/format"

	"lockstep/internal/data/columnar/mem"
)

// Form says how a Type is made up.
type Form uint8

// The forms.
const (
	Value  Form = iota // has a Leaf
	Struct             // has a child for each member
	List               // has one child, the element
	Map                // has two children, the key and the value
)

// Type is a column, or a part of one, as a program that reads it sees it:
// without the groups that Parquet needs to write lists and maps down.
type Type struct {
	Name     string
	Nullable bool
	Form     Form
	Leaf     *Leaf
	Children []Type
	// Annotation is one of package format's logical types, or nil.
	Annotation fmt.Stringer

	element *format.SchemaElement
}

// Types returns the type of each field.
func (s *Schema) Types() []Type {
	if len(s.Fields) == 0 { // The root would be taken for a leaf.
		return nil
	}
	return s.tree().logical(s).Children
}

// node is an element of a schema with everything below it.
type node struct {
	format.SchemaElement
	children []*node
	// wrapper marks the repeated group that only holds a list's element, or a
	// map's key and value.
	wrapper bool
	// null marks a node that has no values, and so fits any type.
	null bool
	// empty marks a leaf below a column that has no values either. Its type counts where it does no harm.
	empty bool
	// guess unites the empty leaves of other files, until the types of all values are known.
	guess *node
	// conflict says why a column has no type. It is then null.
	conflict error

	leaf     int   // the first at or below it
	def, rep uint8 // its levels
}

// tree returns the root of the schema.
func (s *Schema) tree() *node {
	rest, leaves := s.Elements(), 0
	var take func(parent *node) *node
	take = func(parent *node) *node {
		n := &node{SchemaElement: rest[0], leaf: leaves, def: parent.def, rep: parent.rep}
		rest = rest[1:]
		n.def += uint8(mem.Bit(!n.is(format.Required)))
		n.rep += uint8(mem.Bit(n.is(format.Repeated)))
		// The format's rules for lists that were written before it had wrappers.
		olderList := n.NumChildren.V != 1 || n.Name == "array" || n.Name == parent.Name+"_tuple"
		n.wrapper = n.is(format.Repeated) && (parent.form() == List && !olderList || parent.form() == Map && n.NumChildren.V == 2)
		for range n.NumChildren.V {
			n.children = append(n.children, take(n))
		}
		if n.form() == Value && len(s.Leaves) > 0 {
			n.null = s.Leaves[leaves].Kind == Null && n.is(format.Optional)
			leaves++
		}
		return n
	}
	return take(&node{})
}

func (n *node) is(r format.FieldRepetitionType) bool { return n.RepetitionType.V == r }

func (n *node) form() Form {
	if n.NumChildren.V <= 0 {
		return Value
	}
	switch annotation(&n.SchemaElement).(type) {
	case *format.ListType:
		return List
	case *format.MapType:
		return Map
	default:
		return Struct
	}
}

// flatten appends the elements of n in Parquet's own form.
func (n *node) flatten(elements []format.SchemaElement) []format.SchemaElement {
	elements = append(elements, n.SchemaElement)
	if len(n.children) > 0 {
		elements[len(elements)-1].NumChildren.Set(int32(len(n.children)))
	}
	for _, child := range n.children {
		elements = child.flatten(elements)
	}
	return elements
}

// logical returns the type of n, which is a list if n is repeated.
func (n *node) logical(s *Schema) Type {
	if n.is(format.Repeated) {
		return Type{Name: n.Name, Form: List, Children: []Type{n.single(s)}, element: &n.SchemaElement}
	}
	return n.single(s)
}

// single returns the type of one occurrence of n.
func (n *node) single(s *Schema) Type {
	t, members := Type{Name: n.Name, Nullable: n.is(format.Optional), Form: n.form(), Annotation: annotation(&n.SchemaElement), element: &n.SchemaElement}, n.children
	switch {
	case t.Form == Value:
		t.Leaf = &s.Leaves[n.leaf]
	case t.Form == Struct, len(members) > 1, !members[0].is(format.Repeated):
		t.Form = Struct
	case members[0].wrapper:
		members = members[0].children
	default:
		t.Form, t.Children, members = List, []Type{members[0].single(s)}, nil
	}
	for _, member := range members {
		t.Children = append(t.Children, member.logical(s))
	}
	return t
}

// match returns, for each child of b, the place of the same child in a, or -1.
// Names are compared as by SameName. The parts of lists and
// maps go by position, since writers disagree on what to call them.
func match(a, b *node) ([]int, error) {
	places := make([]int, len(b.children))
	if a.wrapper || a.form() != Struct {
		if len(a.children) != len(b.children) {
			return nil, errors.New("its lists or maps are laid out differently")
		}
		for i := range places {
			places[i] = i
		}
		return places, nil
	}
	inA, inB := a.byName(), b.byName()
	for i, child := range b.children {
		name := LowerName(child.Name)
		theirs, ours := inA[name], inB[name]
		sameSpelling := func(i, j int) bool { return a.children[i].Name == b.children[j].Name }
		switch {
		case len(theirs) == 0:
			places[i] = -1
		case len(theirs) == 1 && len(ours) == 1, slices.EqualFunc(theirs, ours, sameSpelling):
			places[i] = theirs[slices.Index(ours, i)]
		default:
			return nil, fmt.Errorf("it is not clear which of the columns named like %q belong together", child.Name)
		}
	}
	return places, nil
}

// byName returns the places of n's children by their names in lower case.
func (n *node) byName() map[string][]int {
	places := make(map[string][]int, len(n.children))
	for i, child := range n.children {
		name := LowerName(child.Name)
		places[name] = append(places[name], i)
	}
	return places
}
