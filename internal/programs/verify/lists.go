package verify

import (
	"github.com/parquet-go/parquet-go/format"
)

// groupType returns the type of a group with an annotation.
func groupType(annotation format.LogicalTypeValue) valueType {
	e := format.SchemaElement{}
	e.LogicalType.Value = annotation
	e.NumChildren.Set(1)
	return typeOf(&e)
}

// inThreeLevels returns n with each list as a group, a repeated group and an element, by the format's rules for
// older files. Writers disagree on what to call the inner parts of a list or map, and no reader shows the names, so they get none.
func (n node) inThreeLevels() node {
	asEntry := func(element node) node {
		element.Name, element.Repeated = "", false
		return node{Repeated: true, valueType: groupType(nil), Children: []node{element}}
	}
	if (n.Logical == "LIST" || n.Logical == "MAP") && len(n.Children) == 1 {
		inner := n.Children[0]
		isElement := len(inner.Children) != 1 || inner.Name == "array" || inner.Name == n.Name+"_tuple" || inner.Logical == "LIST" || inner.Logical == "MAP"
		if n.Logical == "LIST" && inner.Repeated && isElement {
			inner = asEntry(inner.inThreeLevels())
		} else {
			for i, part := range inner.Children {
				if part = part.inThreeLevels(); part.Repeated && n.Logical == "MAP" {
					part = node{valueType: groupType(&format.ListType{}), Children: []node{asEntry(part)}}
				}
				part.Name = ""
				inner.Children[i] = part
			}
		}
		inner.Name = ""
		n.Children[0] = inner
		return n
	}
	for i, child := range n.Children {
		if n.Children[i] = child.inThreeLevels(); child.Repeated {
			n.Children[i] = node{Name: child.Name, id: child.id, valueType: groupType(&format.ListType{}), Children: []node{asEntry(n.Children[i])}}
		}
	}
	return n
}
