package optimize

import (
	"fmt"
	"slices"

	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/flow"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/sql"
)

// unnested is what an unnesting node has. Its columns have no value, so no condition on them goes below it.
type unnested struct {
	lists []*expr.Expr
	outer bool
	// parts says what each of its columns is, in terms of the element of each list and then the position.
	parts  map[int]*expr.Expr
	byName map[string]*expr.Expr // the columns that are members
}

func (o *optimizer) adoptUnnest(b *sql.Unnest, in *node) *node {
	n := o.maker(unnesting, in)
	n.unnest = &unnested{lists: o.translateAll(b.Lists), outer: b.Outer, parts: map[int]*expr.Expr{}, byName: map[string]*expr.Expr{}}
	for i, c := range b.Columns()[len(b.Input.Columns()):] {
		o.bound[c.Index] = o.addPart(n, expr.Column(i, c.Type))
	}
	return n
}

func (o *optimizer) addPart(n *node, part *expr.Expr) *expr.Expr {
	c := o.add(column{maker: n}, part.Type)
	n.unnest.parts[c.Index] = part
	return c
}

// memberOfElement returns a column for a member of one that an unnest makes, so that the rest of the element is never copied.
func (o *optimizer) memberOfElement(member *expr.Expr) *expr.Expr {
	whole := member.Args[0].Index
	n, name := o.columns[whole].maker, fmt.Sprint(whole, "#", member.Index)
	if n.unnest.byName[name] == nil {
		n.unnest.byName[name] = o.addPart(n, replaceColumns(member, func(*expr.Expr) *expr.Expr { return n.unnest.parts[whole] }))
	}
	return n.unnest.byName[name]
}

// pushUnnest keeps a condition that may fail from the rows that have no elements.
func (o *optimizer) pushUnnest(n *node, conditions []condition) *node {
	var below []condition
	conditions = o.sink(conditions, n.inputs[0], n.unnest.outer, &below)
	n.inputs[0] = o.push(n.inputs[0], below)
	return filtered(n, tested(conditions))
}

// usualElements is the guess at the length of a list that no footer tells of, and leafBytes at the size of a value in a list.
const usualElements, leafBytes = 4, 8

// elements estimates how many rows an unnest gives for each.
func (o *optimizer) elements(n *node) float64 {
	list := n.unnest.lists[0]
	if length, err := expr.Call("length", list); err == nil {
		if known, ok := length.Count(); ok {
			return float64(max(known, 1))
		}
	}
	if !isColumn(list) || o.columns[list.Index].maker.op != scanning || !isColumn(o.columns[list.Index].value) {
		return usualElements
	}
	s, field := o.columns[list.Index].maker.scan, o.columns[list.Index].value.Index
	return max(s.FieldBytes(field)/float64(leafBytes*(s.Schema.Fields[field].End-s.Schema.Fields[field].First)), 1)
}

// distinctElements estimates how many values some expressions of an unnest's columns have together. It goes by the sample, if the list is of one table.
func (o *optimizer) distinctElements(n *node, values []*expr.Expr) float64 {
	list, from := n.unnest.lists[0], o.sources(n.unnest.lists[:1])
	if len(n.unnest.lists) > 1 || len(from) != 1 || from[0].maker.op != scanning || !from[0].values[0].Equal(list) {
		return n.rows
	}
	element, position := expr.Column(0, list.Type.Children[0]), expr.Column(1, expr.Type{Kind: expr.BigInt})
	parts := replaceColumns(expr.Pack(values...), func(c *expr.Expr) *expr.Expr { return n.unnest.parts[c.Index] })
	all := must(expr.Call(expr.OpTransform, o.inline(from[0].maker, list), expr.Lambda(expr.Whole(parts), element, position)))
	return from[0].maker.scan.distinctElements(all, n.rows)
}

func (o *optimizer) lowerUnnest(n *node, needed []int, padded bool) relation {
	u := n.unnest
	kept := slices.DeleteFunc(slices.Clone(needed), func(c int) bool { return u.parts[c] != nil })
	made := slices.DeleteFunc(slices.Clone(needed), func(c int) bool { return u.parts[c] == nil })
	in := o.lower(n.inputs[0], union(kept, columnsOf(u.lists...)), padded)
	spec := &plan.Unnest{Lists: mapped(u.lists, in.bind), Outer: u.outer, Kept: mapped(kept, in.place)}
	values := mapped(slices.Concat(kept, made), o.self)
	spec.Values = mapped(made, func(c int) *expr.Expr { return u.parts[c] })
	if len(needed) == 0 {
		spec.Values = []*expr.Expr{expr.Column(len(u.lists), expr.Type{Kind: expr.BigInt})}
		values = []*expr.Expr{o.addPart(n, spec.Values[0])}
	}
	bytes := mapped(values[:len(kept)], in.bytesOf)
	for _, v := range spec.Values {
		size := float64(leafBytes)
		if path := v.Path(); path[0] < len(u.lists) && !v.Type.FitsWord() {
			size = max(size, in.bytesOf(u.lists[path[0]])/o.elements(n))
		}
		bytes = append(bytes, size)
	}
	fields := slices.Concat(o.fieldsFor(in, values[:len(kept)]), o.computedFields(values[len(kept):]))
	return finish(&flow.Node{Inputs: []*flow.Node{in.Node}, Map: &plan.Operator{Unnest: spec}}, n.rows, values, fields, bytes)
}
