package sql

import (
	"slices"

	"lockstep/internal/engine/expr"
)

// mostFactored is how many conditions of an OR's first arm are looked for in the others, which takes a pass for each.
const mostFactored = 64

// conjuncts returns the conditions that AND joins in e. One that is in every arm of an OR
// becomes a condition of its own, so that it is tested once, and can be the key of a join.
func conjuncts(e *expr.Expr) (all []*expr.Expr) {
	for _, c := range e.Conjuncts() {
		if c.Op == expr.OpOr {
			all = append(all, factored(c)...)
		} else {
			all = append(all, c)
		}
	}
	return all
}

func factored(or *expr.Expr) (common []*expr.Expr) {
	arms := mapped(or.Args, conjuncts)
	for i, c := range slices.Clone(arms[0][:min(len(arms[0]), mostFactored)]) {
		isKey := c.Op == expr.OpEqual && len(c.Args[0].Columns()) > 0 && len(c.Args[1].Columns()) > 0
		if (!isKey || i > len(common)) && c.MayFail() {
			continue // One that may fail stays behind any that might guard it.
		}
		same := func(e *expr.Expr) bool {
			return e.Equal(c) || isKey && e.Op == c.Op && e.Args[0].Equal(c.Args[1]) && e.Args[1].Equal(c.Args[0])
		}
		if !slices.ContainsFunc(arms, func(arm []*expr.Expr) bool { return !slices.ContainsFunc(arm, same) }) {
			common, arms = append(common, c), mapped(arms, func(arm []*expr.Expr) []*expr.Expr { return slices.DeleteFunc(arm, same) })
		}
	}
	if common == nil {
		return []*expr.Expr{or}
	}
	if slices.ContainsFunc(arms, func(arm []*expr.Expr) bool { return len(arm) == 0 }) {
		return common
	}
	rest := *or
	rest.Args = mapped(arms, func(arm []*expr.Expr) *expr.Expr { return expr.And(arm...) })
	return append(common, &rest)
}
