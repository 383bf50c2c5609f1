package sql

import (
	"slices"

	"lockstep/internal/engine/expr"
)

// A subquery is a query within an expression. It is bound once for all rows of the query around it, and then joined to those.
// See journal/subqueries-are-joins.md.
type subquery struct {
	at     int
	syntax *query
	// inWhere says that it was written there, and has no other use. One that an alias has brought there may have many.
	inWhere bool
	host    *stage // where it is joined, unless it is used after a grouping
	rows    Node
	// selects are the values of its SELECT. They and keys read the columns of rows.
	selects []*expr.Expr

	// An outer row has those of the rows whose keys equal its outerKeys, if both lists of conditions are true too.
	keys, outerKeys []*expr.Expr
	onOuter, onBoth []*expr.Expr
	borrowed        []*term // the columns of the outer query that those read

	domain *Aggregate // see equate

	// standIns, if it reads only lists, are the columns that it has in place of the borrowed values.
	standIns []*expr.Expr

	// total, if not nil, says that it has aggregates and no GROUP BY. An outer row that matches none of the rows then has a row too.
	total *total
	// first says that an outer row has only the first of its rows, in this order.
	first bool
	order []expr.SortKey
}

// A total is what follows the aggregates of a correlated subquery that has no GROUP BY.
type total struct {
	counts map[int]bool // the columns that are 0 for no rows
	joins  []*Join      // of its own subqueries
	having []*expr.Expr
}

// The texts of a subqueryTerm.
const scalarSubquery, existsSubquery, inSubquery, arraySubquery = "scalar", "exists", "in", "array"

// resolveSubquery binds one. The arguments of the result are the operand of an IN, and then the columns that it borrows.
func (r resolver) resolveSubquery(t *term) *term {
	if r.stage == nil {
		refuse(t.at, "a subquery is not supported in VALUES or in a key: use a SELECT")
	}
	if r.parameters != nil {
		refuse(t.at, "a lambda cannot have a subquery")
	}
	var args []*term
	q, env, bound := t.query, r.stage.env, *t
	env.outer, env.lateral = append(slices.Clip(env.outer), r.scope), nil
	s := &subquery{at: t.at, syntax: q, inWhere: r.inWhere, host: r.stage}
	if q.readsLists() {
		env.lateral = &lateral{around: r}
		if s.rows = r.query(q, env).node; len(env.lateral.borrowed) > 0 || r.lateral != nil || !t.isJoinable() {
			bound.kind, s.borrowed, s.standIns = listedTerm, env.lateral.borrowed, env.lateral.standIns
		}
	} else if !t.isJoinable() {
		refuse(t.at, "ARRAY(...), and ANY or ALL other than = ANY and <> ALL, are supported only over a row's own list: for a table, use an aggregate such as list or max")
	} else if q.single == nil {
		s.rows = r.query(q, env).node
	} else if inner := r.block(q, env.inside(q), r.scope); inner.correlation == nil {
		s.rows = inner.finish(q).node
	} else {
		inner.decorrelate(s, t)
	}
	if s.selects == nil {
		s.selects = s.rows.Columns()
	}
	if t.text != existsSubquery {
		checkReadable(q.at, s.selects...)
	}
	if t.text == inSubquery && t.args[0].kind == rowTerm {
		if len(s.selects) != len(t.args[0].args) {
			refuse(q.at, "this subquery must have %d columns, and has %d", len(t.args[0].args), len(s.selects))
		}
	} else if t.text != existsSubquery && len(s.selects) != 1 {
		refuse(q.at, "this subquery must have one column, and has %d", len(s.selects))
	}
	if bound.kind != listedTerm {
		r.correlated = nil
	}
	if bound.subquery = s; t.text == inSubquery {
		args = append(args, r.resolve(t.args[0]))
	}
	if bound.kind != listedTerm && args != nil {
		checkOfRow(args[0], "the operand of a subquery")
	}
	return r.resolved(bound, append(args, s.borrowed...)...)
}

// isJoinable reports whether a subquery is of a kind that can be joined to the rows around it.
func (t term) isJoinable() bool { return t.text != arraySubquery && t.comparison() == expr.OpEqual }

// borrow notes the columns of the outer query in a resolved name.
func (c *correlated) borrow(t *term) {
	if t.kind == columnTerm && !slices.ContainsFunc(c.borrowed, func(known *term) bool { return known.shape == t.shape }) {
		c.borrowed = append(c.borrowed, t)
	}
	for _, arg := range t.args {
		c.borrow(arg)
	}
}

// decorrelate puts a block together without the conditions that read the outer query. Its keys become further groups,
// so the groups of all outer rows are found at once.
func (k *block) decorrelate(s *subquery, t *term) {
	q, g := t.query.withoutAll(len(k.values)), k.grouping
	s.first, s.selects, s.borrowed = q.limit != nil && t.text == scalarSubquery, k.values, k.borrowed
	if q.limit != nil && (*q.limit == 0 || q.offset > 0 || t.text == inSubquery || s.first && *q.limit > 1) {
		refuse(q.limitAt, "a subquery that uses the query around it can have only LIMIT 1, and none after IN")
	}
	all := k.project(nil, k.values)
	for i, key := range k.sortKeys(q.order, all) {
		item := q.order[i]
		checkOrdered(item.value.at, key)
		s.order = append(s.order, expr.SortKey{Value: InTermsOf(key, all.Out, all.Values), Descending: item.descending, NullsFirst: item.nullsFirst})
	}
	if g != nil && g.unnesting.Lists != nil || !k.windowing.isEmpty() || k.selection.qualify != nil || k.selection.distinctOn != nil {
		refuse(s.at, "a subquery that uses the query around it cannot have a window or DISTINCT ON, or unnest its groups: do that in a WITH table, and select from that")
	}
	if s.rows = k.unnesting.onto(k.joinWaiting(k.stage, k.input)); g != nil {
		k.follow(g.calls, s.rows)
	} else if s.first && s.order == nil {
		s.order = k.orderOf(s.rows, toDecide)
	}
	own := ownersOf(s.rows)
	for _, c := range k.correlation {
		if first, second, ok := own.equated(c); ok {
			s.keys, s.outerKeys = append(s.keys, c.Args[-first]), append(s.outerKeys, c.Args[-second]) // The outer query is owner -1.
		} else if slices.Contains(own.of(c), 0) {
			s.onBoth = append(s.onBoth, c)
		} else {
			s.onOuter = append(s.onOuter, c)
		}
	}
	if g != nil {
		k.groupByKeys(s)
	}
	if k.selection.distinct && t.text == scalarSubquery && s.total == nil && !s.first {
		k.equate(s)
		g := &grouping{}
		s.keys, s.selects = k.addGroups(g, s.keys), slices.Concat([]*expr.Expr{k.groupBy(s.at, g, s.selects[0])}, s.selects[1:])
		s.rows = g.over(s.rows)
	}
}

func (k *block) groupByKeys(s *subquery) {
	g, isTotal := k.grouping, k.grouping.groups == nil
	if k.equate(s); g.sets != nil {
		refuse(s.at, "a subquery that uses the query around it cannot have ROLLUP, CUBE or GROUPING SETS: group in a WITH table, and select from that")
	}
	s.keys = k.addGroups(g, s.keys)
	if s.rows = g.over(s.rows); !isTotal {
		s.rows = filtered(k.joinWaiting(&g.after, s.rows), k.filters)
		return
	}
	s.total = &total{counts: map[int]bool{}, joins: g.after.joins, having: k.filters}
	for i, c := range g.callsOut {
		s.total.counts[c.Index] = g.calls[i].Counts()
	}
}

func (b *binder) addGroups(g *grouping, values []*expr.Expr) (columns []*expr.Expr) {
	for _, value := range values {
		columns = append(columns, b.addGroup(g, value))
	}
	return columns
}

// membership returns the comparison that IN or ANY stands for.
func (s *subquery) membership(op expr.Op, value *expr.Expr) *expr.Expr {
	_, err := expr.Unify(value, expr.Column(0, s.selects[0].Type)) // Unlike =, IN casts no string to a number.
	check(s.at, err)
	return call(s.at, op, value, s.selected())
}

// selected returns its one value. A literal that is selected keeps its type.
func (s *subquery) selected() *expr.Expr {
	value, err := expr.Cast(s.selects[0], s.selects[0].Type)
	check(s.at, err)
	return value
}

// isFilter reports whether a resolved term is EXISTS or IN, after any number of NOTs.
func isFilter(t *term) bool {
	return t.kind == subqueryTerm && t.text != scalarSubquery || t.is(expr.OpNot) && isFilter(t.args[0])
}

// semiJoin filters the block's input by a term for which isFilter is true. It reports false if that takes more than a semi or an anti join.
func (k *block) semiJoin(t *term) bool {
	kind, other := Semi, Anti
	for ; t.kind != subqueryTerm; t = t.args[0] {
		kind, other = other, kind
	}
	s := t.subquery
	join := &Join{Kind: kind, Right: s.rows, LeftKeys: slices.Clip(s.outerKeys), RightKeys: slices.Clip(s.keys)}
	conditions, filters := slices.Concat(s.onOuter, s.onBoth), []*expr.Expr(nil)
	switch {
	case !s.inWhere, s.total != nil, t.text == existsSubquery && s.keys == nil && s.onBoth == nil:
		return false
	case t.text == inSubquery && t.args[0].kind == rowTerm && kind == Semi:
		for i, value := range t.args[0].args {
			equality := (&subquery{at: s.at, selects: s.selects[i:]}).membership(expr.OpEqual, k.typed(value, nil))
			if s.keys != nil && equality.Args[1].MayFail() {
				conditions = append(conditions, equality)
			} else {
				join.LeftKeys, join.RightKeys = append(join.LeftKeys, equality.Args[0]), append(join.RightKeys, equality.Args[1])
			}
		}
	case t.text == inSubquery:
		value := k.typed(t.args[0], nil)
		switch equality := s.membership(expr.OpEqual, value); {
		case kind == Anti && s.onBoth != nil:
			conditions = append(conditions, call(t.at, "coalesce", equality, expr.Bool(true)))
		case s.keys != nil && equality.Args[1].MayFail(): // A key would be computed also for the rows that no outer row asks for.
			if kind == Anti {
				equality = call(t.at, "coalesce", equality, expr.Bool(true))
			}
			conditions = append(conditions, equality)
		default:
			join.LeftKeys, join.RightKeys = append(join.LeftKeys, equality.Args[0]), append(join.RightKeys, equality.Args[1])
			if kind == Anti {
				filters = append(filters, call(t.at, expr.OpNot, use{k.binder, s, k.stage}.unknown(equality)))
			}
		}
	}
	k.stage.awaitDomain(s, join)
	join.Left, join.Condition = k.joinWaiting(k.stage, k.input), expr.And(conditions...)
	k.input = filtered(join, filters)
	return true
}
