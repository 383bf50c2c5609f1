package optimize

import (
	"fmt"
	"slices"

	"lockstep/internal/engine/expr"
)

// check panics if a pass has left a node a column to read that its inputs do not give. The values of columns are checked
// when they are lowered, since only those that are needed must hold.
func (o *optimizer) check(n *node, pass string) {
	reads := func(values []*expr.Expr, inputs ...*node) {
		for _, column := range columnsOf(values...) {
			if !slices.ContainsFunc(inputs, func(in *node) bool { return o.gives(in, column) }) {
				panic(fmt.Sprintf("optimize: after %s, a node reads %s, which its input lacks", pass, o.columns[column].name))
			}
		}
	}
	switch n.op {
	case scanning:
		reads(n.conditions, n)
	case filtering, joining:
		reads(n.conditions, n.inputs...)
	case unnesting:
		reads(n.unnest.lists, n.inputs...)
	case windowing:
		reads(n.window.Inputs(), n.inputs...)
	case sorting:
		reads(mapped(n.order.Keys, func(key expr.SortKey) *expr.Expr { return key.Value }), n.inputs...)
	}
	for i, in := range n.inputs {
		switch o.check(in, pass); n.op {
		case joining:
			reads(n.keys[i], in)
		case uniting:
			reads(n.branches[i], in)
		}
	}
}

// gives reports whether n's rows have a column. Unlike has, it knows the nodes that hide those below them.
func (o *optimizer) gives(n *node, column int) bool {
	for n != o.columns[column].maker {
		side := slices.IndexFunc(n.inputs, func(in *node) bool { return o.has(in, column) })
		if side < 0 || n.traits().summarizes || n.op == uniting || n.op == joining && side == right && !n.pairs() {
			return false
		}
		n = n.inputs[side]
	}
	return true
}
