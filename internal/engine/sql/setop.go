package sql

import (
	"slices"

	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/meaning"
)

// The operators between the parts of a query.
const unionAll, union, intersect, except = "UNION ALL", "UNION", "INTERSECT", "EXCEPT"

// combine binds a query that has parts. All but UNION ALL group the rows of that, so NULL equals NULL in them.
func (b *binder) combine(q *query, env environment) relation {
	var parts []relation
	for _, part := range q.parts {
		r := b.query(part, env)
		if parts = append(parts, r); len(r.names) != len(parts[0].names) {
			refuse(part.at, "the parts of %s need the same number of columns: this has %d, and the first has %d", q.operator, len(r.names), len(parts[0].names))
		}
	}
	values, all := make([][]*expr.Expr, len(parts)), &UnionAll{}
	for n, r := range parts {
		values[n] = slices.Clone(r.node.Columns())
	}
	names := parts[0].names
	q = q.withoutAll(len(names))
	for i := range names {
		all.Out = append(all.Out, b.newColumn(uniteColumn(q, values, i)))
	}
	if q.operator == intersect || q.operator == except { // A further column says whether a row is of the first part.
		values[0], values[1] = append(values[0], expr.Bool(true)), append(values[1], expr.Bool(false))
		all.Out = append(all.Out, b.newColumn(expr.Type{Kind: expr.Boolean}))
	}
	for n, r := range parts {
		all.Inputs = append(all.Inputs, b.project(r.node, values[n]))
	}
	var node Node = all
	if q.operator != unionAll {
		node = b.asSet(q, all, len(names))
	}
	keys, places := make([]*expr.Expr, len(q.order)), placesOf(names)
	for i, item := range q.order {
		if n, ok := ordinal(item.value, len(names)); ok {
			keys[i] = node.Columns()[n]
		} else if found := places[bareName(item.value)]; len(found) == 1 {
			keys[i] = node.Columns()[found[0]]
		} else {
			refuse(item.value.at, "after %s, ORDER BY takes only the number of a column, or a name that one column has in the first part", q.operator)
		}
	}
	return relation{sorted(node, q, keys), names}
}

// asSet returns one of each set of equal rows that the operator keeps.
func (b *binder) asSet(q *query, all *UnionAll, width int) Node {
	g := &grouping{}
	values := mapped(all.Out[:width], func(c *expr.Expr) *expr.Expr { return b.groupBy(q.at, g, c) })
	ofOrigins := func(op expr.Op) *expr.Expr {
		a, err := expr.NewAggregate(op, all.Out[width], nil)
		check(q.at, err)
		return b.add(g, Call{Aggregate: a})
	}
	var conditions []*expr.Expr
	switch q.operator {
	case intersect:
		conditions = append(conditions, ofOrigins("bool_or"), call(q.at, expr.OpNot, ofOrigins("bool_and")))
	case except:
		conditions = append(conditions, ofOrigins("bool_and"))
	}
	return b.project(filtered(g.over(all), conditions), values)
}

// uniteColumn gives the ith value of each part of a query one type, and returns that.
func uniteColumn(q *query, parts [][]*expr.Expr, i int) (t expr.Type) {
	checkPart := func(n int, err error) {
		if err != nil {
			refuse(q.parts[n].at, "in column %d of the %s, %v", i+1, q.operator, err)
		}
	}
	var values []*expr.Expr
	for _, part := range parts {
		values = append(values, part[i])
	}
	values, err := meaning.Aligned(values...)
	checkPart(len(parts)-1, err)
	for n, v := range values {
		t, err = expr.Common(t, v.Type)
		checkPart(n, err)
	}
	united, err := meaning.United(t, values...)
	checkPart(len(parts)-1, err)
	for n, v := range values {
		parts[n][i], err = expr.Cast(v, t)
		check(q.parts[n].at, err)
	}
	return t.WithMeaning(united)
}
