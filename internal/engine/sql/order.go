package sql

import (
	"slices"

	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/meaning"
)

// Rows have the order that a subquery's ORDER BY gave them, though few nodes can be run in an order. So whatever depends on it
// asks orderOf for its keys, and sorts by those itself. The optimizer drops each Sort that nothing needs.
// See journal/order-of-a-subquery.md.

// A need says which orders count for something that depends on one.
type need struct {
	// decides is set if the order picks rows or values. Otherwise it only arranges the output.
	decides bool
	// limits counts an ORDER BY that has a LIMIT, or that a derived Sort may have come from. lists counts the order of the elements of a single list.
	limits, lists bool
}

var (
	toDecide = need{decides: true, limits: true, lists: true}
	toShow   = need{limits: true}
	toDerive = need{decides: true, limits: true} // for a derived Sort, which anything may ask later
)

// orderOf returns the order of a node's rows as keys that read its columns, or nil. It may add columns to the node for that.
// Once it has been asked toDecide, it adds no more.
func (b *binder) orderOf(node Node, want need) []SortKey {
	switch n := node.(type) {
	case *Sort:
		if want.decides || !n.unshown && (want.limits || !n.derived) {
			return slices.Clip(n.Keys)
		}
	case *Filter:
		return b.orderOf(n.Input, want)
	case *Window:
		keys := b.orderOf(n.Input, want)
		if keys != nil && n.follows { // It has decided their ties.
			keys = append(keys, SortKey{Value: b.rowNumberOf(n)})
		}
		return keys
	case *Shared:
		return b.orderOf(n.Input, want)
	case *Limit:
		if want.limits {
			return b.orderOf(n.Input, want)
		}
	case *Project:
		return mapped(b.orderOf(n.Input, want), func(key SortKey) SortKey {
			key.Value = b.passOn(n, key.Value)
			return key
		})
	case *Unnest:
		keys := b.orderOf(n.Input, want)
		if keys == nil && !(want.lists && hasOneRow(n.Input)) {
			return nil
		}
		if n.Position == nil {
			n.Position = b.newColumn(positionType)
		}
		if !n.asked && !b.inList && !hasOneRow(sourceOf(n)) { // The elements of lists have positions of their own.
			b.tellApart(n, keys)
		}
		if n.asked = true; n.row != nil {
			keys = append(keys, SortKey{Value: n.row})
		}
		return append(keys, SortKey{Value: n.Position})
	case *Join:
		return b.orderOfJoin(n, want)
	}
	return nil
}

// rowNumberOf returns the column of a window's row_number, and adds one if there is none.
func (b *binder) rowNumberOf(w *Window) *expr.Expr {
	i := slices.IndexFunc(w.Calls, func(c *expr.WindowCall) bool { return c.Op == expr.RowNumber })
	if i < 0 {
		i, w.Calls, w.Out = len(w.Calls), append(w.Calls, rowNumber()), append(w.Out, b.newColumn(positionType))
	}
	return w.Out[i]
}

// tellApart numbers those rows of an Unnest's input that tie in their order, so that the elements of each stay together.
func (b *binder) tellApart(n *Unnest, order []SortKey) {
	n.row = b.newColumn(positionType)
	ties := expr.Window{Partition: mapped(order, func(key SortKey) *expr.Expr { return key.Value }), Calls: []*expr.WindowCall{rowNumber()}}
	n.Input = &Window{Input: n.Input, Window: ties, Out: []*expr.Expr{n.row}, TellsApart: true}
}

// orderOfJoin goes by the side that is written first, or whose rows are all kept. DuckDB goes by the larger side, so no order is
// wrong if that is the other. A large join is not sorted just to show the order of a range, or of the few rows that a LIMIT has picked.
func (b *binder) orderOfJoin(j *Join, want need) []SortKey {
	if j.Kind.filters() || j.Kind == Inner && hasOneRow(j.Right) {
		return b.orderOf(j.Left, want)
	}
	first, second := j.Left, j.Right
	switch j.Kind {
	case Right:
		first, second = second, first
	case Inner, Full:
		want.lists, want.limits = false, want.decides
	}
	keys := b.orderOf(first, want)
	if want.lists = false; want.decides {
		return slices.Concat(keys, b.orderOf(second, want))
	}
	return keys
}

// passOn returns the column in which a Project has a value of its input, and adds one if there is none.
func (b *binder) passOn(p *Project, value *expr.Expr) *expr.Expr {
	if i := slices.IndexFunc(p.Values, value.Equal); i >= 0 {
		return p.Out[i]
	}
	column := b.newColumn(meaning.TypeOf(value))
	p.Values, p.Out = append(slices.Clip(p.Values), value), append(slices.Clip(p.Out), column)
	return column
}

// OrderedInput returns the input in whose order a node gives its rows when it is run, or nil.
func OrderedInput(node Node) Node {
	switch n := node.(type) {
	case *Filter:
		return n.Input
	case *Project:
		return n.Input
	case *Limit:
		return n.Input
	case *Unnest:
		return n.Input
	}
	return nil
}

// sourceOf returns the node in whose order another gives its rows when it is run.
func sourceOf(node Node) Node {
	for OrderedInput(node) != nil {
		node = OrderedInput(node)
	}
	return node
}

func comesInOrder(rows Node) bool {
	_, sorts := sourceOf(rows).(*Sort)
	return sorts || hasOneRow(sourceOf(rows))
}

// inOrder returns a node that gives some rows in their order when it is run. It may have further columns.
// The input of a limit gets those in any case, as shared rows do.
func (b *binder) inOrder(rows Node, want need) Node {
	if !want.decides && comesInOrder(rows) {
		return rows
	}
	if keys := b.orderOf(rows, want); keys != nil && !comesInOrder(rows) {
		return &Sort{Input: rows, Keys: keys}
	}
	return rows
}

// trimmed returns a node's first columns, without those that are there for its order.
func (b *binder) trimmed(node Node, width int) Node {
	if columns := node.Columns(); len(columns) > width {
		return b.project(node, columns[:width:width])
	}
	return node
}

// sorted applies a query's ORDER BY, given its keys, and its LIMIT.
func (b *binder) sorted(node Node, q *query, keys []*expr.Expr) Node {
	if q.order != nil {
		node = &Sort{Input: node, Keys: sortKeys(q.order, keys)}
	}
	if q.limit != nil {
		node = &Limit{Input: b.inOrder(node, toDecide), Rows: *q.limit, Offset: q.offset, Origin: b.origin(q.limit, ofLimit)}
	}
	return node
}

// shared returns rows that are computed once. All their copies need the same columns, whichever of them is later asked for its order.
func (b *binder) shared(rows Node, origin Origin) Node {
	b.orderOf(rows, toDecide)
	return &Shared{rows, origin}
}

// orderOfParts returns the Sort, without its input, that a UNION ALL needs if a part has an order: part by part, and each in its own.
// It adds the keys to the union's columns, and to the values that each part gives for those. Otherwise it returns nil.
func (b *binder) orderOfParts(all *UnionAll, parts []relation, values [][]*expr.Expr) *Sort {
	sort, width := &Sort{derived: true, unshown: true}, len(all.Out)
	add := func(key SortKey, of func(part int) *expr.Expr) {
		b.spend(0, len(parts))
		for n := range values {
			values[n] = append(values[n], of(n))
		}
		key.Value = b.newColumn(key.Value.Type.WithMeaning(nil))
		all.Out, sort.Keys = append(all.Out, key.Value), append(sort.Keys, key)
	}
	for own, part := range parts {
		sort.unshown = sort.unshown && b.orderOf(part.node, toShow) == nil
		place := 0 // in sort.Keys. Parts share the keys that are alike, since the part's number comes first.
		for _, key := range b.orderOf(part.node, toDerive) {
			if sort.Keys == nil {
				add(SortKey{Value: number(0)}, number)
			}
			isAlike := func(k SortKey) bool {
				return k.Value.Type.Equal(key.Value.Type) && k.Descending == key.Descending && k.NullsFirst == key.NullsFirst
			}
			for place++; place < len(sort.Keys) && !isAlike(sort.Keys[place]); {
				place++
			}
			if place == len(sort.Keys) {
				add(key, func(int) *expr.Expr { return cast(0, expr.NullValue(), key.Value.Type) })
			}
			values[own][width+place] = key.Value
		}
	}
	if sort.Keys == nil {
		return nil
	}
	return sort
}

// orderOfGroups returns the order of a grouping's rows in which each stands where its first row did. It adds a call for that row's keys.
func (b *binder) orderOfGroups(at int, g *grouping, order []SortKey) []SortKey {
	values := expr.Pack(mapped(order, func(key SortKey) *expr.Expr { return key.Value })...)
	first, err := expr.Aggregate{Op: "first", Args: []*expr.Expr{values}, Order: order}.Bind()
	check(at, err)
	firsts, keys := b.add(g, Call{Aggregate: first}), slices.Clone(order)
	for i := range keys {
		keys[i].Value = expr.MemberAt(firsts, i)
	}
	return keys
}

// orderOfFirst returns that of a first or a last which has none of its own, or nil. Unlike the other aggregates, they are refused without one.
func (b *binder) orderOfFirst(t *term) []SortKey {
	if b.peeking { // Only its type matters, and its rows may not be bound yet.
		return []SortKey{{Value: number(0)}}
	}
	return b.orderOf(t.block.input, toDecide)
}

// follow has those calls that depend on the order of some rows take them in it, as far as their own keys leave that open.
func (b *binder) follow(calls []Call, rows Node) {
	if !slices.ContainsFunc(calls, Call.followsRows) {
		return
	}
	order := b.orderOf(rows, toDecide)
	b.spend(0, len(calls)*len(order))
	for i, c := range calls {
		if c.followsRows() {
			calls[i] = c.withTies(order)
		}
	}
}

func (c Call) followsRows() bool { return c.Sorts() && !c.Distinct }

// withTies returns the call with further keys.
func (c Call) withTies(keys []SortKey) Call {
	if len(keys) > 0 {
		c.Aggregate = new(*c.Aggregate)
		c.Order, c.ties = slices.Concat(c.Order, keys), c.ties+len(keys)
	}
	return c
}

// inReverse returns the call with all of its keys reversed.
func (c Call) inReverse() Call {
	c.Aggregate = new(*c.Aggregate)
	c.Order = mapped(c.Order, func(key SortKey) SortKey {
		return SortKey{Value: key.Value, Descending: !key.Descending, NullsFirst: !key.NullsFirst}
	})
	return c
}

// aligned returns the calls, with further keys for those whose ties should be decided alike. The elements of list(a) and list(b)
// are then of the same rows, as are arg_max(a, t) and arg_max(b, t). In DuckDB they are, since it takes the rows as they come.
func aligned(calls []Call) []Call {
	takesOrder := func(c Call) bool { return c.followsRows() && (c.Order != nil || c.StateSize() == expr.AllRowsState) }
	sorting, _ := partition(calls, takesOrder)
	checkTerms(0, len(sorting)*len(sorting))
	return mapped(calls, func(c Call) Call {
		var ties []SortKey
		for j := 0; takesOrder(c) && j < len(sorting); j++ {
			value := sorting[j].Distinguished()[0]
			if c.SameRows(sorting[j].Aggregate) && !slices.ContainsFunc(ties, func(k SortKey) bool { return k.Value.Equal(value) }) {
				ties = append(ties, SortKey{Value: value})
			}
		}
		if c.reversed {
			return c.withTies(ties).inReverse()
		}
		// A value decides its own ties anyway.
		if n := len(ties); n > 0 && ties[n-1].Value.Equal(c.Args[0]) {
			ties = ties[:n-1]
		}
		return c.withTies(ties)
	})
}
