package sql

import (
	"slices"

	"lockstep/internal/engine/expr"
)

// isSubquery reports whether t is EXISTS or IN (SELECT ...), after any number of NOTs.
func isSubquery(t *term) bool {
	return t.kind == subqueryTerm || t.is(expr.OpNot) && isSubquery(t.args[0])
}

// joinSubquery returns the rows of the block's input of which such a term is true.
func (k *block) joinSubquery(t *term, env environment) Node {
	kind, other := Semi, Anti
	for ; t.kind != subqueryTerm; t = t.args[0] {
		kind, other = other, kind
	}
	if kind == Anti && t.args != nil {
		refuse(t.at, "NOT IN (SELECT ...) is not supported, and one NULL in it would leave no rows: use NOT EXISTS or an ANTI JOIN")
	}
	var right Node
	q := t.query
	if q.single == nil {
		right = k.query(q, env).node
	} else if inner := k.block(q, env.inside(q), k.scope); inner.correlation != nil {
		return k.joinCorrelated(kind, t, inner)
	} else {
		right = inner.finish(q).node
	}
	return keyed(t.at, newJoin(kind, k.input, right, nil), k.membership(t, right.Columns()))
}

// membership returns the equality that IN stands for, given the subquery's values. EXISTS has none.
func (k *block) membership(t *term, values []*expr.Expr) []*expr.Expr {
	if t.args == nil {
		return nil
	}
	if len(values) != 1 {
		refuse(t.query.at, "the subquery after IN must have one column, and has %d", len(values))
	}
	value := k.typed(k.resolve(t.args[0]), nil)
	_, err := expr.Unify(value, expr.Column(0, values[0].Type)) // Unlike =, IN casts no string to a number.
	check(t.at, err)
	selected, err := expr.Cast(values[0], values[0].Type) // A literal that is selected keeps its type.
	check(t.at, err)
	return []*expr.Expr{call(t.at, expr.OpEqual, value, selected)}
}

func (k *block) joinCorrelated(kind JoinKind, t *term, inner *block) Node {
	if q := t.query; q.order != nil || q.limit != nil && (*q.limit == 0 || q.offset > 0 || t.args != nil) {
		refuse(q.at, "ORDER BY, LIMIT and OFFSET are not supported in a subquery that uses the query around it")
	}
	join, member := newJoin(kind, k.input, inner.input, inner.correlation), k.membership(t, inner.values)
	g := inner.grouping
	if g == nil {
		return keyed(t.at, join, member)
	}
	// Each outer row has the groups of the rows with its keys. So those of all outer rows are found at once, with the keys as further groups.
	if join.Condition != nil {
		refuse(t.query.at, "a subquery with groups or aggregates can use the query around it only in equalities between the two")
	}
	oneRow := g.groups == nil
	for i, key := range join.RightKeys {
		join.RightKeys[i] = k.addGroup(g, key)
	}
	if join.Right = g.over(inner.input); !oneRow {
		join.Right = filtered(join.Right, inner.filters)
		return keyed(t.at, join, member)
	}
	// With no GROUP BY, an outer row that matches nothing has a row too, of NULLs and counts of zero.
	join.Kind = Left
	zero, _ := expr.Number("0")
	counts := map[int]*expr.Expr{}
	for i, c := range g.callsOut {
		if g.calls[i].Counts() {
			counts[c.Index] = call(t.at, "coalesce", c, zero)
		}
	}
	exists := expr.And(slices.Concat(inner.filters, member, []*expr.Expr{expr.Bool(true)})...).Rewrite(func(e *expr.Expr) *expr.Expr {
		if e.Op == expr.OpColumn {
			return counts[e.Index]
		}
		return nil
	})
	if kind == Anti {
		exists = call(t.at, expr.OpNot, call(t.at, "coalesce", exists, expr.Bool(false)))
	}
	return &Filter{join, exists}
}

// keyed adds the equality of an IN, if there is one, to the keys of a subquery's join.
func keyed(at int, join *Join, member []*expr.Expr) *Join {
	for _, equality := range member {
		if join.LeftKeys != nil && equality.Args[1].MayFail() { // A key would be computed also for the rows that no outer row asks for.
			join.Condition = expr.And(append(join.Condition.Conjuncts(), equality)...)
			continue
		}
		join.LeftKeys, join.RightKeys = append(join.LeftKeys, equality.Args[0]), append(join.RightKeys, equality.Args[1])
	}
	if join.LeftKeys == nil {
		refuse(at, "the WHERE of this subquery needs an equality between its tables and those of the query around it")
	}
	return join
}
