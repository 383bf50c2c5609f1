package sql

import (
	"slices"

	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/meaning"
)

// A listing is the rows of a query that reads no table, as a list that each row of the query around it computes for itself.
// So such a subquery takes no join and no grouping. See journal/nested-data.md.
type listing struct {
	at   int
	list *expr.Expr // nil if it has exactly one row
	// The values of the query's columns read these two, which stand for an element and its position.
	element, position *expr.Expr
	columns, values   []*expr.Expr
}

func (l listing) valueOf(e *expr.Expr) *expr.Expr {
	value, terms := substituted(e, l.columns, l.values), 0
	value.Walk(func(*expr.Expr) bool { terms++; return terms <= MaxTerms })
	checkTerms(l.at, terms)
	return value
}

func (l listing) valuesOf(all []*expr.Expr) []*expr.Expr { return mapped(all, l.valueOf) }

// isPart reports whether e is the element, a member of that, or the position.
func (l listing) isPart(e *expr.Expr) bool {
	path := e.Path()
	return l.list != nil && path != nil && (path[0] == l.element.Index || path[0] == l.position.Index)
}

func (l listing) readsPosition(values []*expr.Expr) bool {
	return slices.Contains((&expr.Expr{Args: values}).Columns(), l.position.Index)
}

// each applies list_transform or list_filter, with a value of the query's columns.
func (l listing) each(op expr.Op, e *expr.Expr) *expr.Expr {
	return stored(l.at, op, l.list, expr.Lambda(l.valueOf(e), l.element, l.position))
}

// stored is call for values whose meanings have been dealt with.
func stored(at int, op expr.Op, args ...*expr.Expr) *expr.Expr {
	e, err := expr.Call(op, args...)
	check(at, err)
	return e
}

// over returns the listing of a list's elements, which has no columns yet.
func (b *binder) over(at int, list *expr.Expr) listing {
	return listing{at: at, list: list, element: b.newColumn(list.Type.Children[0]), position: b.newColumn(positionType)}
}

// tupleOf returns what an element must be for unpacked to find some columns in it.
func tupleOf(columns []*expr.Expr) *expr.Expr {
	return expr.Pack(append(slices.Clip(columns), expr.Bool(true))[:max(len(columns), 1)]...)
}

func (b *binder) unpacked(at int, tuples *expr.Expr, columns []*expr.Expr) listing {
	l := b.over(at, tuples)
	for i, c := range columns {
		l.columns, l.values = append(l.columns, c), append(l.values, &expr.Expr{Op: expr.OpMember, Type: c.Type, Args: []*expr.Expr{l.element}, Index: i})
	}
	return l
}

// packed returns the same rows with only some columns, whose values are members of the element.
func (b *binder) packed(l listing, columns []*expr.Expr) listing {
	return b.unpacked(l.at, l.each(expr.OpTransform, tupleOf(columns)), columns)
}

// plural returns the same rows as a list, even if there is exactly one.
func (b *binder) plural(l listing) listing {
	if l.list != nil {
		return l
	}
	one := b.over(l.at, stored(l.at, "list_value", expr.Bool(true)))
	one.columns, one.values = l.columns, l.values
	return one
}

// movable is plural for elements that are about to get other positions.
func (b *binder) movable(l listing, needed []*expr.Expr) listing {
	if l = b.plural(l); l.readsPosition(l.valuesOf(needed)) {
		return b.packed(l, needed)
	}
	return l
}

// readBy returns those of a node's columns that some values read.
func readBy(node Node, values ...*expr.Expr) []*expr.Expr {
	read := (&expr.Expr{Args: values}).Columns()
	return slices.DeleteFunc(slices.Clone(node.Columns()), func(c *expr.Expr) bool { return !slices.Contains(read, c.Index) })
}

// listed returns the rows of a node, with at least some of its columns.
func (b *binder) listed(at int, node Node, needed []*expr.Expr) listing {
	input := func(in Node, more ...*expr.Expr) listing {
		return b.listed(at, in, readBy(in, slices.Concat(needed, more)...))
	}
	switch n := node.(type) {
	case *Values:
		return listing{at: at, columns: n.Out, values: mapped(n.Lists, func(list []*expr.Expr) *expr.Expr { return list[0] })}
	case *Project:
		values := mapped(needed, func(c *expr.Expr) *expr.Expr { return substituted(c, n.Out, n.Values) })
		l := input(n.Input, values...)
		l.columns, l.values = needed, l.valuesOf(values)
		return l
	case *Filter:
		l := b.plural(input(n.Input, n.Condition))
		if l.readsPosition(l.valuesOf(needed)) {
			l = b.packed(l, readBy(n, append(slices.Clip(needed), n.Condition)...))
		}
		l.list = l.each(expr.OpFilter, n.Condition)
		return l
	case *Unnest:
		return b.listedElements(input(n.Input, n.Lists...), n, needed)
	case *Distinct:
		l := b.packed(b.plural(input(n.Input, n.Columns()...)), n.Columns())
		l.list = expr.WithoutRepeats(l.list)
		return l
	case *Sort:
		keys := mapped(n.Keys, func(k SortKey) *expr.Expr { return k.Value })
		sorted := b.listedCall(b.plural(input(n.Input, keys...)), Call{Aggregate: collecting(at, tupleOf(needed), n.Keys)})
		return b.unpacked(at, sorted, needed)
	case *Limit:
		l := b.movable(input(n.Input), needed)
		l.list = stored(at, "list_slice", l.list, number(int(n.Offset+1)), number(int(n.Offset+n.Rows)))
		return l
	case *Aggregate:
		if n.Groups != nil {
			break
		}
		results := listing{at: at, columns: needed}
		for _, c := range needed {
			call := n.Calls[slices.IndexFunc(n.Out, func(out *expr.Expr) bool { return out.Index == c.Index })]
			call.Aggregate = new(*call.Aggregate)
			call.Order = slices.Clip(call.Order[:len(call.Order)-call.ties]) // The list's order decides its ties.
			results.values = append(results.values, b.listedCall(b.plural(input(n.Input, call.Inputs()...)), call))
		}
		return results
	}
	refuse(at, "a subquery over a row's own list cannot have GROUP BY, a window, DISTINCT ON, or a subquery that reads a table: unnest the list in the outer query's FROM instead")
	return listing{}
}

func collecting(at int, value *expr.Expr, order []SortKey) *expr.Aggregate {
	a, err := expr.Aggregate{Op: "list", Args: []*expr.Expr{value}, Order: order}.Bind()
	check(at, err)
	return a
}

// listedElements is listed for an Unnest, given its input.
func (b *binder) listedElements(in listing, n *Unnest, needed []*expr.Expr) listing {
	at, lists := in.at, in.valuesOf(n.Lists)
	l := b.over(at, lists[0])
	elements, position := []*expr.Expr{l.element}, l.position
	if len(lists) > 1 || n.Outer {
		lengths := []*expr.Expr{number(0)}
		if n.Outer {
			lengths[0] = number(1)
		}
		lengths = append(lengths, mapped(lists, func(list *expr.Expr) *expr.Expr { return stored(at, "length", list) })...)
		l = b.over(at, stored(at, "generate_series", number(1), stored(at, "greatest", lengths...)))
		elements = mapped(lists, func(list *expr.Expr) *expr.Expr { return stored(at, expr.OpElement, list, l.element) })
		position = choice(at, stored(at, expr.OpLessEqual, l.element, lengths[1]), l.element)
	}
	if l.columns, l.values = slices.Concat(in.columns, n.Out), slices.Concat(in.values, elements); n.Position != nil {
		l.columns, l.values = append(l.columns, n.Position), append(l.values, position)
	}
	if in.list == nil {
		return l
	}
	in.columns = nil // They are in l's values already.
	return b.unpacked(at, stored(at, "flatten", in.each(expr.OpTransform, l.each(expr.OpTransform, tupleOf(needed)))), needed)
}

// listedCall returns an aggregate of the rows. Where their order matters and no key decides, it is that of the list.
func (b *binder) listedCall(l listing, c Call) *expr.Expr {
	a := c.Rewrite(l.valueOf)
	l.columns = nil
	if a.Filter != nil {
		values := a.Inputs()
		columns := mapped(values, func(e *expr.Expr) *expr.Expr { return b.newColumn(e.Type) })
		if l.readsPosition(values) {
			l = b.unpacked(l.at, l.each(expr.OpTransform, tupleOf(values)), columns)
			a = a.Rewrite(func(e *expr.Expr) *expr.Expr { return InTermsOf(e, values, l.values) })
		}
		l.list, a.Filter = l.each(expr.OpFilter, a.Filter), nil
	}
	if c.Distinct {
		values := a.Distinguished()
		l = b.unpacked(l.at, expr.WithoutRepeats(l.each(expr.OpTransform, tupleOf(values))), values)
		a = a.Rewrite(func(e *expr.Expr) *expr.Expr { return InTermsOf(e, values, l.values) })
	}
	if a.Sorts() {
		a.Order = append(a.Order, expr.SortKey{Value: l.position, Descending: c.reversed})
	}
	e, err := expr.OfElements(a, l.list, l.element, l.position)
	if check(l.at, err); a.Counts() {
		return stored(l.at, "coalesce", e, number(0))
	}
	return e
}

// listedValue returns the value of a subquery that reads no table. It reads the columns of g, unless that is nil.
func (b *binder) listedValue(t *term, g *grouping) *expr.Expr {
	s, at, operand := t.subquery, t.at, b.operandOf(t, g)
	needed := s.selects
	if t.text == existsSubquery {
		needed = nil
	}
	l := b.listed(at, s.rows, needed)
	var value *expr.Expr
	switch {
	case t.text == existsSubquery:
		value = call(at, "coalesce", stored(at, expr.OpGreater, stored(at, "length", b.plural(l).list), number(0)), expr.Bool(false))
	case t.text == inSubquery: // The greatest of 1 for false, 2 for NULL and 3 for true.
		outcome := call(at, "coalesce", call(at, expr.OpMultiply, cast(at, s.membership(t.comparison(), operand), expr.Type{Kind: expr.Integer}), number(2)), number(1))
		best := stored(at, "coalesce", stored(at, "list_max", b.plural(l).each(expr.OpTransform, outcome)), number(0))
		value = stored(at, expr.OpElement, stored(at, "list_value", expr.Bool(false), expr.NullValue(), expr.Bool(true)), stored(at, expr.OpAdd, best, number(1)))
	case t.text == arraySubquery:
		l = b.plural(l)
		all, err := meaning.Map(expr.OpTransform, l.list, meaning.As(l.valueOf(needed[0]), needed[0]), l.element, l.position)
		check(at, err)
		value = call(at, "coalesce", all, call(at, "list_value"))
	case l.list == nil:
		value = meaning.Padded(meaning.As(cast(at, l.valueOf(needed[0]), needed[0].Type), needed[0]))
	default:
		value = stored(at, expr.OpElement, l.each(expr.OpTransform, needed[0]), number(1))
		if !isLimitedToOne(s.rows) {
			value = choice(at, expr.AtMostOne(stored(at, "length", l.list)), value)
		}
		value = meaning.Padded(meaning.As(value, needed[0]))
	}
	return meaning.As(b.withBorrowed(value, s, g), value)
}

// withBorrowed puts the values that a subquery borrows in place of their stand-ins.
func (b *binder) withBorrowed(value *expr.Expr, s *subquery, g *grouping) *expr.Expr {
	var ungrouped []*term // These may still be parts of groups.
	value = substituted(value, s.standIns, mapped(s.borrowed, func(t *term) *expr.Expr {
		if g == nil || t.wholeColumn() == nil || g.covers(t) {
			return b.typeOf(t, g)
		}
		ungrouped = append(ungrouped, t)
		return b.typeOf(t, nil)
	}))
	if ungrouped == nil {
		return value
	}
	return g.inTermsOfGroups(value, ungrouped)
}

func isLimitedToOne(node Node) bool {
	if p, ok := node.(*Project); ok {
		return isLimitedToOne(p.Input)
	}
	limit, ok := node.(*Limit)
	return ok && limit.Rows <= 1
}

func cast(at int, e *expr.Expr, to expr.Type) *expr.Expr {
	e, err := expr.Cast(e, to)
	check(at, err)
	return e
}
