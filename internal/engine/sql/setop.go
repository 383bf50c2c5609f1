package sql

import (
	"slices"
	"strings"

	"lockstep/internal/data/columnar"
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
		if parts = append(parts, r); len(r.names) != len(parts[0].names) && !q.byName {
			refuse(part.at, "the parts of %s need the same number of columns: this has %d, and the first has %d", q.operator, len(r.names), len(parts[0].names))
		}
	}
	values, all := make([][]*expr.Expr, len(parts)), &UnionAll{}
	for n, r := range parts {
		values[n] = slices.Clone(r.node.Columns())
	}
	names := parts[0].names
	if q.byName {
		names = byName(q, parts, values)
	}
	q = q.withoutAll(len(names))
	for i := range names {
		all.Out = append(all.Out, b.newColumn(uniteColumn(q, values, i)))
	}
	operator, keepsCopies := strings.CutSuffix(q.operator, " ALL")
	if operator != union { // A further column says whether a row is of the first part.
		values[0], values[1] = append(values[0], expr.Bool(true)), append(values[1], expr.Bool(false))
		all.Out = append(all.Out, b.newColumn(expr.Type{Kind: expr.Boolean}))
	}
	var sort *Sort
	if q.operator == unionAll && q.order == nil {
		sort = b.orderOfParts(all, parts, values)
	}
	for n, r := range parts {
		all.Inputs = append(all.Inputs, b.project(r.node, values[n]))
	}
	var node Node = all
	if q.operator != unionAll {
		node = b.asSet(q.at, operator, keepsCopies, all, len(names))
	} else if sort != nil {
		sort.Input, node = all, sort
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
	return relation{b.trimmed(b.sorted(node, q, keys), len(names)), names}
}

// byName puts the values of each part in the order of the names that it returns, with NULL for those that the part lacks.
func byName(q *query, parts []relation, values [][]*expr.Expr) (names []string) {
	for n, r := range parts {
		known := placesOf(names)
		if len(placesOf(r.names)) < len(r.names) {
			refuse(q.parts[n].at, "with BY NAME, the columns of each part need different names")
		}
		names = append(names, slices.DeleteFunc(slices.Clone(r.names), func(name string) bool { return known[columnar.LowerName(name)] != nil })...)
	}
	for n, r := range parts {
		own, places := values[n], placesOf(r.names)
		values[n] = mapped(names, func(name string) *expr.Expr {
			if found := places[columnar.LowerName(name)]; found != nil {
				return own[found[0]]
			}
			return expr.NullValue()
		})
	}
	return names
}

// asSet returns one of each set of equal rows that the operator keeps, or as many copies of it as it keeps.
func (b *binder) asSet(at int, operator string, keepsCopies bool, all *UnionAll, width int) Node {
	g := &grouping{}
	values := mapped(all.Out[:width], func(c *expr.Expr) *expr.Expr { return b.groupBy(at, g, c) })
	if operator == union {
		return b.project(g.over(all), values)
	}
	counts := mapped([]*expr.Expr{all.Out[width], call(at, expr.OpNot, all.Out[width])}, func(isOfPart *expr.Expr) *expr.Expr {
		a, err := expr.NewAggregate("count", nil, isOfPart)
		check(at, err)
		return b.add(g, Call{Aggregate: a})
	})
	copies := call(at, map[string]expr.Op{intersect: "least", except: expr.OpSubtract}[operator], counts...)
	rows := g.over(all)
	switch {
	case keepsCopies: // in two levels, so that no list is long
		const most = 1 << 12
		first := b.newColumn(positionType)
		rows = &Unnest{Input: rows, Lists: []*expr.Expr{call(at, "range", number(0), copies, number(most))}, Out: []*expr.Expr{first}}
		rest := call(at, "least", call(at, expr.OpSubtract, copies, first), number(most))
		rows = &Unnest{Input: rows, Lists: []*expr.Expr{call(at, "range", rest)}, Out: []*expr.Expr{b.newColumn(positionType)}}
	case operator == except:
		rows = &Filter{rows, call(at, expr.OpEqual, counts[1], number(0))}
	default:
		rows = &Filter{rows, call(at, expr.OpGreater, copies, number(0))}
	}
	return b.project(rows, values)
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
	if n := slices.IndexFunc(values, func(v *expr.Expr) bool { return v.Type.Unreadable() != nil }); n >= 0 { // Then nothing will read it.
		for _, part := range parts {
			part[i] = expr.NullValue()
		}
		return expr.UnreadableType(values[n].Type.Unreadable())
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
