package sql

import (
	"cmp"
	"slices"

	"lockstep/internal/engine/expr"
)

// A lateral is what a query that reads no table sees of the row around it. It can use that anywhere, since it
// becomes an expression of the row: see listed. Each value that it borrows has a column that stands in for it until then.
type lateral struct {
	around   resolver // of the clause in which it stands
	borrowed []*term  // as around resolves them
	standIns []*expr.Expr
}

// find returns the outerTerm for a name, or nil.
func (l *lateral) find(t *term) *term {
	if l == nil {
		return nil
	}
	if value := l.around.find(t); value != nil {
		return l.borrow(t.at, value)
	}
	return nil
}

// borrow returns the outerTerm for a value of the query around.
func (l *lateral) borrow(at int, value *term) *term {
	b := l.around.binder
	i := slices.IndexFunc(l.borrowed, func(known *term) bool { return known.shape == value.shape })
	if i < 0 {
		i, l.borrowed, l.standIns = len(l.borrowed), append(l.borrowed, value), append(l.standIns, b.newColumn(b.peek(value)))
	}
	return b.resolved(term{kind: outerTerm, at: at, value: l.standIns[i]})
}

// mark returns a function that gives back all that is borrowed from now on.
func (l *lateral) mark() (giveBack func()) {
	if l == nil {
		return func() {}
	}
	n, further := len(l.borrowed), l.around.lateral.mark()
	return func() {
		l.borrowed, l.standIns = l.borrowed[:n], l.standIns[:n]
		further()
	}
}

// readsLists reports whether a query has an unnest, and no table but those of unnest and the like.
func (q *query) readsLists() bool {
	s := q.single
	if s == nil || q.with != nil {
		return false
	}
	if len(s.from) == 1 && s.from[0].isNone() {
		return slices.ContainsFunc(s.items, func(item selectItem) bool { return item.value.hasUnnest })
	}
	return !slices.ContainsFunc(s.from, func(from *source) bool { return !from.readsLists() })
}

func (s *source) readsLists() bool {
	if s.kind != "" {
		return s.left.readsLists() && s.right.readsLists()
	}
	return s.list != nil || s.query != nil && s.query.readsLists()
}

// mayBeLateral reports whether a part of a FROM can use those before it.
func (s *source) mayBeLateral() bool {
	return s.kind == "" && (s.readsLists() || s.query != nil && s.query.single != nil && s.query.single.from[0].isNone())
}

// withoutCommas returns the parts of a FROM, with a CROSS JOIN in place of the commas before each that may be lateral.
func withoutCommas(from []*source) (parts []*source) {
	for _, part := range from {
		first := &part
		for (*first).kind != "" && (*first).kind != Right && (*first).kind != Full {
			*first = new(**first)
			first = &(*first).left
		}
		if (*first).mayBeLateral() && parts != nil {
			all := parts[0]
			for _, next := range append(parts[1:], *first) {
				all = &source{at: next.at, kind: Inner, left: all, right: next, isComma: true}
			}
			*first, parts = all, nil
		}
		parts = append(parts, part)
	}
	return parts
}

// elements binds an unnest or the like in FROM.
func (b *binder) elements(s *source, env environment) relation {
	on := &stage{env: env}
	list := b.typed(resolver{binder: b, scope: &scope{}, stage: on, unseen: env.outer, lateral: env.lateral}.resolve(s.list), nil)
	if list.Type.Kind == expr.Null {
		list = call(s.at, "list_value")
	}
	u := &Unnest{Input: b.joinWaiting(on, b.oneRow()), Lists: []*expr.Expr{list}, Out: []*expr.Expr{b.elementOf(s.at, list)}}
	names := []string{cmp.Or(s.alias, s.table)}
	if s.ordinality {
		u.Position, names = b.newColumn(positionType), append(names, "ordinality")
	}
	return relation{b.project(u, u.Columns()[len(u.Input.Columns()):]), names}
}

// joinLateral returns each left row with the rows that right gives for it.
func (b *binder) joinLateral(s *source, left, right Node, l *lateral) Node {
	if s.kind != Inner && s.kind != Left {
		refuse(s.at, "the rows of a table's own lists can be joined to it only by a comma, or by a CROSS, INNER or LEFT JOIN")
	}
	values := mapped(l.borrowed, func(t *term) *expr.Expr { return b.typeOf(t, nil) })
	rows := b.listed(s.at, right, right.Columns())
	own := rows.valuesOf(right.Columns())
	if s.kind == Left && slices.ContainsFunc(own, func(e *expr.Expr) bool { return !rows.isPart(e) }) { // All must be NULL if it has no row.
		rows = b.packed(b.plural(rows), right.Columns())
		own = rows.valuesOf(right.Columns())
	}
	own = mapped(own, func(e *expr.Expr) *expr.Expr { return substituted(e, l.standIns, values) })
	list := substituted(rows.list, l.standIns, values)
	return ontoSide(left, &expr.Expr{Args: append(slices.Clip(own), list)}, func(side Node) Node {
		passed := side.Columns()
		if list != nil {
			side = &Unnest{Input: side, Lists: []*expr.Expr{list}, Out: []*expr.Expr{rows.element}, Position: rows.position, Outer: s.kind == Left}
		}
		return &Project{side, slices.Concat(passed, own), slices.Concat(passed, right.Columns())}
	})
}

// ontoSide adds columns to some rows. Of a cross join it adds them only to the side that a value reads, so that they can be a key of that join.
func ontoSide(rows Node, value *expr.Expr, add func(Node) Node) Node {
	if j, ok := rows.(*Join); ok && j.isCross() {
		if owners := ownersOf(j.Left, j.Right).known(value); len(owners) == 1 {
			side := []*Node{&j.Left, &j.Right}[owners[0]]
			*side = ontoSide(*side, value, add)
			return j
		}
	}
	return add(rows)
}

// substituted returns e with values in place of some columns.
func substituted(e *expr.Expr, columns, values []*expr.Expr) *expr.Expr {
	return e.Rewrite(func(e *expr.Expr) *expr.Expr {
		if i := slices.IndexFunc(columns, func(c *expr.Expr) bool { return e.Op == expr.OpColumn && c.Index == e.Index }); i >= 0 {
			return values[i]
		}
		return nil
	})
}
