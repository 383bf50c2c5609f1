package columnar

import (
	"slices"

	"github.com/parquet-go/parquet-go/deprecated"
	"github.com/parquet-go/parquet-go/format"
)

// standardize rewrites the lists and maps below n that have one of Parquet's older forms, and reports whether there were any.
// The standard form has the same levels, so the same pages fit it. See journal/forms-of-inputs.md.
func (n *node) standardize() (changed bool) {
	holdsEntries := len(n.children) == 1 && n.children[0].is(format.Repeated)
	if c, ok := n.ConvertedType.Get(); ok && c == deprecated.MapKeyValue && holdsEntries {
		n.ConvertedType.Set(deprecated.Map)
		n.LogicalType.Value, changed = &format.MapType{}, true
	}
	for i, child := range n.children {
		if child.wrapper && child.form() == Struct && len(child.children) == 1 && child.children[0].is(format.Repeated) {
			child = child.children[0] // Readers disagree on whether this is a list of lists or of structs, so it stays as it is.
			changed = child.standardize() || changed
			continue
		}
		changed = child.standardize() || changed
		switch {
		case !child.is(format.Repeated):
		case n.form() == Struct:
			list := group(child.Name, format.Required, wrapped(child))
			list.ConvertedType.Set(deprecated.List)
			list.LogicalType.Value, list.FieldID, list.children[0].children[0].FieldID = &format.ListType{}, child.FieldID, 0
			n.children[i], changed = list, true
		case n.form() == List && holdsEntries && (!child.wrapper || child.form() != Struct):
			n.children[i], changed = wrapped(child), true
		}
	}
	return changed
}

// wrapped returns the repeated group of a list whose elements are the occurrences of a node.
func wrapped(repeated *node) *node {
	element := *repeated
	element.Name = "element"
	element.RepetitionType.Set(format.Required)
	return group("list", format.Repeated, &element)
}

func group(name string, r format.FieldRepetitionType, child *node) *node {
	n := &node{SchemaElement: format.SchemaElement{Name: name}, children: []*node{child}}
	n.RepetitionType.Set(r)
	return n
}

func (s *Schema) repeats() bool {
	return slices.ContainsFunc(s.Leaves, func(l Leaf) bool { return l.MaxRep > 0 })
}
