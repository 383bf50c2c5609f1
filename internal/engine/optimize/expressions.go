package optimize

import (
	"slices"

	"lockstep/internal/engine/expr"
)

func contains(e *expr.Expr, test func(*expr.Expr) bool) (found bool) {
	e.Walk(func(e *expr.Expr) bool {
		found = found || test(e)
		return !found
	})
	return found
}

func terms(e *expr.Expr) (n int) {
	e.Walk(func(*expr.Expr) bool { n++; return true })
	return n
}

// columnsOf returns the columns that some expressions read, in order, each once.
func columnsOf(all ...*expr.Expr) []int { return (&expr.Expr{Args: all}).Columns() }

func union(lists ...[]int) []int {
	all := slices.Concat(lists...)
	slices.Sort(all)
	return slices.Compact(all)
}

func replaceColumns(e *expr.Expr, replace func(column *expr.Expr) *expr.Expr) *expr.Expr {
	return e.Rewrite(func(e *expr.Expr) *expr.Expr {
		if e.Op == expr.OpColumn {
			return replace(e)
		}
		return nil
	})
}

func test(op expr.Op, args ...*expr.Expr) *expr.Expr {
	return &expr.Expr{Op: op, Type: expr.Type{Kind: expr.Boolean}, Args: args}
}

func all[T any](list []T, test func(T) bool) bool {
	return !slices.ContainsFunc(list, func(v T) bool { return !test(v) })
}

// safeFirst puts the conditions that may fail after the others, which can only spare them rows.
func safeFirst(conditions []*expr.Expr) (safe []*expr.Expr) {
	var others []*expr.Expr
	for _, c := range conditions {
		if c.MayFail() {
			others = append(others, c)
		} else {
			safe = append(safe, c)
		}
	}
	return append(safe, others...)
}

// rejects reports whether a condition is never true if all of n's columns are NULL.
func (o *optimizer) rejects(n *node, e *expr.Expr) bool {
	rejects := func(e *expr.Expr) bool { return o.rejects(n, e) }
	switch {
	case e.Op == expr.OpAnd, e.Op == expr.OpTrueIfFails: // The latter is a copy of one that is tested later.
		return slices.ContainsFunc(e.Args, rejects)
	case e.Op == expr.OpOr:
		return all(e.Args, rejects)
	case e.Op == expr.OpNot && e.Args[0].Op == expr.OpIsNull:
		return o.isNullWith(n, e.Args[0].Args[0])
	}
	return o.isNullWith(n, e)
}

// isNullWith reports whether e is NULL if all of n's columns are.
func (o *optimizer) isNullWith(n *node, e *expr.Expr) bool {
	isNull := func(e *expr.Expr) bool { return o.isNullWith(n, e) }
	if e.Op == expr.OpColumn {
		return o.has(n, e.Index)
	}
	switch e.Nulls() {
	case expr.FirstOperand:
		return isNull(e.Args[0])
	case expr.AllOperands:
		return all(e.Args, isNull)
	case expr.AnyOperand:
		return slices.ContainsFunc(e.Args, isNull)
	}
	return false
}

// implied returns a condition on n's columns that cannot fail, and is true wherever e is. It is nil if none is found.
func (o *optimizer) implied(n *node, e *expr.Expr) *expr.Expr {
	if e.Op != expr.OpAnd && e.Op != expr.OpOr {
		if o.within(n, e) {
			return expr.Lenient(e)
		}
		return nil
	}
	parts := mapped(e.Args, func(e *expr.Expr) *expr.Expr { return o.implied(n, e) })
	if e.Op == expr.OpAnd {
		return expr.And(slices.DeleteFunc(parts, func(e *expr.Expr) bool { return e == nil })...)
	}
	if slices.Contains(parts, nil) {
		return nil
	}
	return test(expr.OpOr, parts...)
}
