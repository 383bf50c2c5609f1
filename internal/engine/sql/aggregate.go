package sql

import (
	"slices"

	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/meaning"
)

// aggregateOf binds a call whose arguments read the columns of g, unless that is nil. Without DISTINCT, it takes the rows in some order, as far as its own leaves that open.
// Its value is what result makes of its column.
func (b *binder) aggregateOf(t *term, g *grouping, order []expr.SortKey) (_ Call, result func(*expr.Expr) *expr.Expr) {
	values, keys, filter := t.parts()
	written := expr.Aggregate{Op: expr.Op(t.text)}
	if len(values) == 1 && values[0].kind == rowTerm && t.text == "count" {
		written.Args = make([]*expr.Expr, 1)
		b.packRows(written.Args, values, g)
	} else {
		written.Args = mapped(values, func(value *term) *expr.Expr { return b.typed(value, g) })
	}
	for i, key := range keys {
		value, item := b.typed(key, g), t.call.order[i]
		if checkOrdered(key.at, value); key.isLiteral() {
			refuse(key.at, "ORDER BY a literal has no effect in an aggregate: name the column")
		}
		written.Order = append(written.Order, expr.SortKey{Value: value, Descending: item.descending, NullsFirst: item.nullsFirst})
	}
	follows := (t.text == "first" || t.text == "last") && len(keys) == 0 && t.kind == aggregateTerm && !t.call.distinct
	if follows {
		written.Order = b.orderOfFirst(t)
	}
	if filter != nil {
		written.Filter = b.typed(filter, g)
	}
	f, _ := expr.AggregateFunction(written.Op)
	for i := 0; t.call.distinct && i < len(values); i++ {
		key := groupKey(t.at, written.Args[i])
		if f.Meaning == expr.Ignores {
			written.Args[i] = key
		} else if !key.Equal(written.Args[i]) {
			refuse(t.at, "DISTINCT would have to choose among spellings of one value: cast it to VARCHAR, or use lower")
		}
	}
	a, result, err := meaning.Aggregate(written)
	check(t.at, err)
	c := Call{Aggregate: a, Distinct: t.call.distinct}
	if follows { // It gets its order together with the other calls.
		a.Order, c.reversed = nil, t.text == "last"
	}
	if c.Distinct {
		checkDistinctOrder(t.at, a)
		if value := a.Distinguished()[0]; a.Sorts() && value != a.Args[0] {
			c = c.withTies([]SortKey{{Value: value}})
		}
	} else if a.Sorts() {
		c = c.withTies(order)
	}
	return c, result
}

// addCall returns the value of an aggregate.
func (b *binder) addCall(g *grouping, t *term) *expr.Expr {
	checkOfRow(t, "an aggregate")
	c, result := b.aggregateOf(t, nil, nil)
	value := result(b.add(g, c))
	if c.Filter != nil || g.groups == nil || g.sets != nil { // It may be of no rows.
		value = meaning.Padded(value)
	}
	g.columns[t.shape] = value
	return value
}

// checkDistinctOrder refuses a key that does not follow from a call's arguments.
func checkDistinctOrder(at int, a *expr.Aggregate) {
	for _, key := range a.Order {
		if len(InTermsOf(key.Value, a.Distinguished(), slices.Repeat([]*expr.Expr{expr.NullValue()}, len(a.Args))).Columns()) > 0 {
			refuse(at, "with DISTINCT, an aggregate can be ordered only by its argument")
		}
	}
}
