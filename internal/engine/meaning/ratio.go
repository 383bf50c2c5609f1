package meaning

import (
	"cmp"
	"slices"

	"lockstep/internal/data/annotation"
	"lockstep/internal/engine/expr"
)

func isDivision(op expr.Op) bool {
	f, _ := expr.Function(op)
	return f.Meaning == expr.Divides
}

func isTrueRatio(e *expr.Expr) bool { return Of(e).IsTrueRatio() }

// Ratios says, for one query, what a ratio of durations in different units is. That of the stored numbers
// is right for a query that converts it, as ms / s / 1000 does. One that gives no ratio a factor wants the true one.
type Ratios struct {
	// True says that durations are given one unit before they are divided.
	True bool
	// MetFactor says that Call has refused to multiply or divide a true ratio. The query must be built again without True.
	MetFactor bool
}

// Call is the package's Call, with such ratios.
func (r *Ratios) Call(op expr.Op, args ...*expr.Expr) (*expr.Expr, error) {
	if (isDivision(op) || op == expr.OpMultiply) && slices.ContainsFunc(args, isTrueRatio) {
		r.MetFactor = true
		return nil, annotation.ErrUnconverted
	}
	if !r.True || ratioOf(op, args) == nil || slices.ContainsFunc(args, func(v *expr.Expr) bool { return !isSpan(v) || Of(v).IsScaled() }) {
		return Call(op, args...)
	}
	f, _ := expr.Function(op)
	e, err := ofSpans(f, args)
	if err != nil {
		return nil, err
	}
	return with(e, annotation.TrueRatio), nil
}

// CheckConverted refuses values that come from a ratio of stored numbers, if no factor has made up for their units.
func CheckConverted(values []*expr.Expr) error {
	return cmp.Or(mapped(values, func(v *expr.Expr) error { return Of(v).CheckConverted() })...)
}

// checkRatios lets a ratio meet only NULL, 0 and its like. Any other number could be meant to convert it, as in ms / s = 1000.
func checkRatios(values []*expr.Expr) error {
	ratios := slices.DeleteFunc(slices.Clone(values), func(v *expr.Expr) bool { return Of(v).Missing() == 0 })
	if len(ratios) > 0 && slices.ContainsFunc(values, func(v *expr.Expr) bool {
		return Of(v).Missing() != Of(ratios[0]).Missing() && !Of(v).IsNull() && factor(v) != 0
	}) {
		return annotation.ErrUnconverted
	}
	return nil
}

// ratioOf returns the meaning of a ratio of durations in different units, or of such a ratio's product or quotient, as in ms / s / 1000.
// For any other call it returns nil.
func ratioOf(op expr.Op, args []*expr.Expr) *annotation.Column {
	if len(args) != 2 || !isDivision(op) && op != expr.OpMultiply {
		return nil
	}
	a, b := Of(args[0]), Of(args[1])
	switch first, second := a.CheckConverted() != nil, b.CheckConverted() != nil; {
	case isDivision(op) && a.Unit() > 0 && b.Unit() > 0 && a.Unit() != b.Unit():
		return annotation.Ratio(a, b)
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
