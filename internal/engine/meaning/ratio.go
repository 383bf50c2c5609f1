package meaning

import (
	"lockstep/internal/data/table"
	"lockstep/internal/engine/expr"
)

func isDivision(op expr.Op) bool { return op == expr.OpDivide || op == expr.OpQuotient }

// ratioOf returns the meaning of a ratio of durations in different units, or of such a ratio's product or quotient, as in ms / s / 1000.
// For any other call it returns nil.
func ratioOf(op expr.Op, args []*expr.Expr) *table.Column {
	if len(args) != 2 || !isDivision(op) && op != expr.OpMultiply {
		return nil
	}
	a, b := Of(args[0]), Of(args[1])
	switch first, second := a.CheckConverted() != nil, b.CheckConverted() != nil; {
	case isDivision(op) && a.Unit() > 0 && b.Unit() > 0 && a.Unit() != b.Unit():
		return table.Ratio(a, b)
	case isDivision(op) && first:
		return a.Times(1 / factor(args[1]))
	case isDivision(op) && second:
		return b.Inverse().Times(factor(args[0]))
	case first:
		return a.Times(factor(args[1]))
	case second:
		return b.Times(factor(args[0]))
	}
	return nil
}
