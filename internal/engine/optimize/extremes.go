package optimize

import (
	"slices"

	"lockstep/internal/engine/expr"
)

// rowsToAnExtreme is how many rows a key must have for a grouping to cost less than testing its pairs.
const rowsToAnExtreme = 16

// extremes says which values of a comparison's first operand decide whether any value passes it.
var extremes = map[expr.Op][]expr.Op{
	expr.OpLess: {"min"}, expr.OpLessEqual: {"min"}, expr.OpGreater: {"max"}, expr.OpGreaterEqual: {"max"}, expr.OpNotEqual: {"min", "max"},
}

// keepExtremes takes a semi or an anti join and its right input, which is in order. If only one comparison reads that, then the least or
// the greatest value of each key answers for all its rows. It may rewrite the join for those, and returns the input that it then needs.
func (o *optimizer) keepExtremes(n, in *node) *node {
	reads := func(e *expr.Expr) bool {
		return slices.ContainsFunc(e.Columns(), func(c int) bool { return o.has(in, c) })
	}
	at := slices.IndexFunc(n.conditions, reads)
	if n.pairs() || at < 0 || slices.ContainsFunc(n.conditions[at+1:], reads) || slices.ContainsFunc(n.keys[right], (*expr.Expr).MayFail) {
		return in
	}
	c := n.conditions[at]
	if extremes[c.Op] == nil || in.rows < rowsToAnExtreme*o.distinct(n.keys[right]) {
		return in
	}
	own := slices.IndexFunc(c.Args, reads)
	value := c.Args[own]
	if reads(c.Args[1-own]) || !o.within(in, value) || value.MayFail() || !value.Type.FitsWord() && value.Type.Kind != expr.Varchar {
		return in
	}
	keys := n.keys[right]
	if len(keys) == 0 { // With no groups it would have a row even if its input has none.
		keys = o.values(nil)
	}
	groups, either := o.group(in, keys), []*expr.Expr(nil)
	for _, op := range extremes[c.Op] {
		if own == 1 {
			op = map[expr.Op]expr.Op{"min": "max", "max": "min"}[op]
		}
		operands := slices.Clone(c.Args)
		operands[own] = o.callOn(groups, op, value)
		either = append(either, test(c.Op, operands...))
	}
	if n.keys[right], n.conditions[at] = groups.made[:len(n.keys[right])], either[0]; len(either) > 1 {
		n.conditions[at] = test(expr.OpOr, either...)
	}
	return o.estimated(groups)
}
