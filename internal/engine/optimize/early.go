package optimize

import (
	"slices"

	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/sql"
)

// An input of a join is grouped first if it has earlyRows, which pay for another step, and enough rows for each key to pay for grouping
// twice. Fewer do if the join keeps all of its other input, since that is then not broadcast. See journal/cpu-of-queries.md.
const earlyRows, rowsToAKey, rowsToAKeptKey = 2 << 20, 32, 8

// Both are wideGain times less if the other input adds wide columns, which would be copied and compared for each row.
const wideGain = 8

// groupEarly takes a grouping whose input is in order. If that is a join, and the calls read only one side of it,
// then it may group that side first, by its keys and by its columns that the groups read.
func (o *optimizer) groupEarly(n *node) {
	j := n.inputs[0]
	if j.op != joining || len(j.conditions) > 0 || j.kind != sql.Inner && j.kind != sql.Left {
		return
	}
	calls := slices.DeleteFunc(slices.Clone(o.columns), func(c column) bool { return c.maker != n || c.call == nil })
	for side := range j.inputs {
		if o.mayGroupEarly(n, side, calls) && o.paysToGroupEarly(n, side) {
			o.groupTwice(n, side, calls)
			return
		}
	}
}

// isCountable reports whether a type is an exact number whose sums cannot overflow.
func isCountable(t expr.Type) bool {
	return expr.TinyInt <= t.Kind && t.Kind <= expr.Decimal && t.FitsWord()
}

// mayGroupEarly reports whether the result would be the same. Rows without a partner are then grouped too, so nothing may fail on them.
func (o *optimizer) mayGroupEarly(n *node, side int, calls []column) bool {
	j := n.inputs[0]
	in, keys := j.inputs[side], j.keys[side]
	isSafe := func(e *expr.Expr) bool { return e == nil || o.within(in, e) && !e.MayFail() }
	isPlainKey := func(k *expr.Expr) bool { return isSafe(k) && (isCountable(k.Type) || k.Type.Kind == expr.Varchar) }
	divides := func(c column) bool {
		switch call := c.call; {
		case !call.RollsUp() || !all(call.Inputs(), isSafe):
			return false
		case len(call.Args) == 0: // A padded row must be known to count.
			return call.Filter == nil || !j.pads(side)
		case j.pads(side) && !all(call.Args, isColumn): // Here it must be known not to.
			return false
		case call.StateSize() == expr.FixedState && !call.Counts(): // It computes, and floats would be rounded twice.
			return all(call.Args, func(arg *expr.Expr) bool { return isCountable(arg.Type) })
		default:
			return all(call.Args, func(arg *expr.Expr) bool { return arg.Type.FitsWord() || arg.Type.Kind == expr.Varchar })
		}
	}
	return !j.keeps(side) && len(keys) > 0 && all(o.earlyGroups(n, side), isPlainKey) && all(calls, divides)
}

// earlyGroups begin with the keys.
func (o *optimizer) earlyGroups(n *node, side int) []*expr.Expr {
	j := n.inputs[0]
	groups := slices.Clone(j.keys[side])
	for _, c := range columnsOf(mapped(n.made, func(g *expr.Expr) *expr.Expr { return o.inline(n, g) })...) {
		if o.has(j.inputs[side], c) && !slices.ContainsFunc(groups, o.self(c).Equal) {
			groups = append(groups, o.self(c))
		}
	}
	return groups
}

// paysToGroupEarly also requires that most rows would reach the grouping anyway, and make about as many groups there.
func (o *optimizer) paysToGroupEarly(n *node, side int) bool {
	j := n.inputs[0]
	rows, keys := j.inputs[side].rows, o.distinct(o.earlyGroups(n, side))
	weighed := rows
	if carriedBytes(j.inputs[1-side]) > narrowRow {
		weighed *= wideGain
	}
	shrinks := weighed >= rowsToAKey*keys || j.keeps(1-side) && rows >= rowsToAKeptKey*keys
	return weighed >= earlyRows && shrinks && j.matched[side] >= rows/2 && n.rows >= keys/2 && j.inputs[1-side].rows >= o.distinct(j.keys[side])/2
}

// groupTwice leaves n as the maker of its columns, which it computes from those of the second grouping.
func (o *optimizer) groupTwice(n *node, side int, calls []column) {
	old, groups := n.inputs[0], o.earlyGroups(n, side)
	first, inputs := o.group(old.inputs[side], groups), slices.Clone(old.inputs)
	inputs[side] = o.estimated(first)
	j := over(joining, inputs...)
	j.kind, j.keys = old.kind, old.keys
	j.keys[side] = first.made[:len(old.keys[side])]

	second := o.group(o.estimated(j), mapped(n.made, func(g *expr.Expr) *expr.Expr {
		return replaceColumns(o.inline(n, g), func(c *expr.Expr) *expr.Expr {
			if key := slices.IndexFunc(groups, c.Equal); key >= 0 {
				return first.made[key]
			}
			return c
		})
	}))
	for i, g := range n.made {
		o.columns[g.Index].value = second.made[i]
	}
	for _, c := range calls {
		value := o.call(first, c.call)
		if len(c.call.Args) == 0 && j.pads(side) {
			value = must(expr.Call("coalesce", value, must(expr.Number("1"))))
		}
		value = o.total(second, c.call, value)
		o.columns[c.self.Index].call, o.columns[c.self.Index].value = nil, value
	}
	n.op, n.inputs[0], n.made, second.rows = extending, second, nil, n.rows
	n.below.Or(&n.below, &second.below)
}
