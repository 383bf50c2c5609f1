package sql

import (
	"slices"

	"lockstep/internal/engine/expr"
)

// equate leaves a subquery no comparison with the outer query but one equality. Its rows are joined with its domain: the distinct
// values that it borrows. Those values, as one string that is never NULL, are then its key. The domain gets its input in joinWaiting.
func (b *binder) equate(s *subquery) {
	if s.onBoth == nil {
		return
	}
	values := mapped(s.borrowed, func(t *term) *expr.Expr { return t.value })
	if slices.ContainsFunc(values, func(v *expr.Expr) bool { return !v.Type.Ordered() || v.Type.Kind == expr.Null }) {
		refuseUnequal(s.at, "with a value that cannot be grouped")
	}
	g, key := &grouping{}, expr.Whole(values...)
	columns := b.addGroups(g, append(values, key))
	s.domain = &Aggregate{Groups: g.groups, Out: g.groupsOut}
	inDomain := func(e *expr.Expr) *expr.Expr { return InTermsOf(e, values, columns) }
	s.rows = &Join{
		Kind: Inner, Left: s.rows, Right: s.domain, LeftKeys: s.keys, RightKeys: mapped(s.outerKeys, inDomain),
		Condition: expr.And(mapped(slices.Concat(s.onOuter, s.onBoth), inDomain)...),
	}
	s.keys, s.outerKeys, s.onBoth = columns[len(values):], []*expr.Expr{key}, nil
}

func refuseUnequal(at int, where string) {
	refuse(at, "%s, a subquery can be compared with the query around it only in equalities: compute its value in a WITH table first", where)
}

// isRepeatable reports whether two copies of a node give the same values, whichever columns are read of them.
func isRepeatable(node Node) bool {
	switch n := node.(type) {
	case *Scan, *Values, *Shared:
		return true
	case *Filter:
		return isRepeatable(n.Input)
	case *Project:
		return isRepeatable(n.Input)
	case *Unnest:
		return isRepeatable(n.Input)
	case *Join:
		return isRepeatable(n.Left) && isRepeatable(n.Right)
	case *UnionAll:
		return !slices.ContainsFunc(n.Inputs, func(in Node) bool { return !isRepeatable(in) })
	}
	return false
}
