package meaning

import (
	"errors"
	"slices"

	"lockstep/internal/engine/expr"
)

var errConvertedTwice = errors.New("a ratio of durations already has them in one unit, and it is not clear whether this factor is meant to convert them: " +
	"convert before dividing, as in ms / 1000 / s, or cast both to BIGINT")

// convertedOnce gives a ratio of durations their own units again if the query goes on to convert them, as in ms / s / 1000.
func convertedOnce(op expr.Op, args []*expr.Expr) (_ []*expr.Expr, err error) {
	divides := op == expr.OpDivide || op == expr.OpQuotient
	if len(args) != 2 || !divides && op != expr.OpMultiply {
		return args, nil
	}
	args = slices.Clone(args)
	for i, ratio := range args {
		by := factor(args[1-i])
		if divides { // 1000 / ratio is the inverse of ratio / 1000.
			by = 1 / by
		}
		if !Of(ratio).IsConvertedAgainBy(by) {
			continue
		}
		own := mapped(ratio.Args, inOwnUnit)
		if ratio.Op != expr.OpDivide && ratio.Op != expr.OpQuotient || slices.Contains(own, nil) {
			return nil, errConvertedTwice
		}
		if args[i], err = expr.Call(ratio.Op, own...); err != nil {
			return nil, err
		}
		args[i] = with(args[i], nil)
	}
	return args, nil
}

// inOwnUnit returns the duration that inOneUnit was given for an operand of a ratio, or nil if the operand is none.
func inOwnUnit(e *expr.Expr) *expr.Expr {
	switch {
	case e.Op == expr.OpCast && !isSpan(e), e.Op == expr.OpMultiply && isSpan(e): // A table.Ratio has no product of the query's own.
		return inOwnUnit(e.Args[0])
	case isSpan(e):
		return e
	}
	return nil
}
