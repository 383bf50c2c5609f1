package sql

import (
	"slices"

	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/meaning"
)

// aggregateOf binds a call whose arguments read the columns of g, unless that is nil. It takes the rows in some order, unless it has its own.
// Its value is what result makes of its column.
func (b *binder) aggregateOf(t *term, g *grouping, order []expr.SortKey) (_ *expr.Aggregate, result func(*expr.Expr) *expr.Expr) {
	values, keys, filter := t.parts()
	written := expr.Aggregate{Op: expr.Op(t.text)}
	for _, value := range values {
		if value.kind == rowTerm && t.text == "count" {
			written.Args = append(written.Args, b.row(value, g))
		} else {
			written.Args = append(written.Args, b.typed(value, g))
		}
	}
	for i, key := range keys {
		value, item := b.typed(key, g), t.call.order[i]
		if checkOrdered(key.at, value); key.isLiteral() {
			refuse(key.at, "ORDER BY a literal has no effect in an aggregate: name the column")
		}
		written.Order = append(written.Order, expr.SortKey{Value: value, Descending: item.descending, NullsFirst: item.nullsFirst})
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
	if t.call.distinct {
		checkDistinctOrder(t.at, a)
		if value := a.Distinguished()[0]; a.Sorts() && value != a.Args[0] {
			a.Order = append(a.Order, expr.SortKey{Value: value})
		}
	} else if a.Sorts() && a.Order == nil {
		a.Order = order
	}
	return a, result
}

// addCall returns the value of an aggregate.
func (b *binder) addCall(g *grouping, t *term) *expr.Expr {
	checkOfRow(t, "an aggregate")
	a, result := b.aggregateOf(t, nil, nil)
	if !t.call.distinct && a.Sorts() && a.Order == nil && a.StateSize() == expr.AllRowsState {
		g.unordered = t.at
	}
	value := result(b.add(g, Call{Aggregate: a, Distinct: t.call.distinct}))
	if a.Filter != nil || g.groups == nil || g.sets != nil { // It may be of no rows.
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

// aligned returns the calls, with further keys for those whose ties should be decided alike. The elements of list(a) and list(b)
// are then of the same rows, as are arg_max(a, t) and arg_max(b, t). In DuckDB they are, since it takes the rows as they come.
func (g *grouping) aligned(input Node) []Call {
	if g.unordered > 0 && isSorted(input) {
		refuse(g.unordered, "this aggregate does not follow the ORDER BY of a subquery: put one within its parentheses, as in list(x ORDER BY y)")
	}
	takesOrder := func(c Call) bool {
		return c.Sorts() && !c.Distinct && (c.Order != nil || c.StateSize() == expr.AllRowsState)
	}
	calls, sorting := slices.Clone(g.calls), slices.DeleteFunc(slices.Clone(g.calls), func(c Call) bool { return !takesOrder(c) })
	checkTerms(0, len(sorting)*len(sorting))
	for i, c := range calls {
		var ties []expr.SortKey
		for j := 0; takesOrder(c) && j < len(sorting); j++ {
			value := sorting[j].Distinguished()[0]
			if c.SameRows(sorting[j].Aggregate) && !slices.ContainsFunc(ties, func(k expr.SortKey) bool { return k.Value.Equal(value) }) {
				ties = append(ties, expr.SortKey{Value: value})
			}
		}
		// A value decides its own ties anyway.
		if n := len(ties); n > 0 && ties[n-1].Value.Equal(c.Args[0]) {
			ties = ties[:n-1]
		}
		if len(ties) > 0 {
			calls[i].Aggregate = new(*c.Aggregate)
			calls[i].Order, calls[i].ties = slices.Concat(c.Order, ties), len(ties)
		}
	}
	return calls
}

// isSorted reports whether the text gives a node's rows an order.
func isSorted(node Node) bool {
	switch n := node.(type) {
	case *Filter:
		return isSorted(n.Input)
	case *Project:
		return isSorted(n.Input)
	case *Shared:
		return isSorted(n.Input)
	case *Limit:
		return isSorted(n.Input)
	}
	_, sorts := node.(*Sort)
	return sorts
}
