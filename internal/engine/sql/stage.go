package sql

import (
	"slices"

	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/meaning"
)

// A stage collects the joins that give the values of subqueries to some rows. Each gives exactly one row for each of those.
type stage struct {
	env    environment
	joins  []*Join // without their left inputs
	values map[*subquery]*expr.Expr
	// unequal has the subqueries of those joins that have a domain.
	unequal []*subquery
}

// joinWaiting makes the joins that are waiting at a stage.
func (b *binder) joinWaiting(s *stage, rows Node) Node {
	for _, u := range s.unequal {
		if !isRepeatable(rows) {
			rows = b.shared(rows, b.origin(u.syntax, ofDomain))
		}
		u.domain.Input = rows
	}
	for _, j := range s.joins {
		j.Left, rows = rows, j
	}
	s.joins, s.unequal = nil, nil
	return rows
}

// awaitDomain takes a join with a subquery's rows, which the next joinWaiting or its result is the left input of.
func (s *stage) awaitDomain(u *subquery, j *Join) {
	if j.RepeatsLeft = u.domain != nil; j.RepeatsLeft {
		s.unequal = append(s.unequal, u)
	}
}

// ontoEither is joinWaiting for the subqueries of an ON. Each is joined to the side that it reads.
func (s *stage) ontoEither(at int, left, right Node) (_, _ Node) {
	if s.unequal != nil {
		refuseUnequal(s.unequal[0].at, "in ON")
	}
	sides := [2]Node{left, right}
	for _, j := range s.joins {
		read := &expr.Expr{Args: append(j.Condition.Conjuncts(), j.LeftKeys...)}
		side := 1
		if owners := ownersOf(sides[:]...).known(read); len(owners) > 1 {
			refuse(at, "a subquery in ON can use only one side of the join: move it to WHERE")
		} else if len(owners) == 1 {
			side = owners[0]
		}
		j.Left, sides[side] = sides[side], j
	}
	return sides[0], sides[1]
}

// A use is a subquery at the stage where its value is needed.
type use struct {
	*binder
	*subquery
	stage *stage
}

// subqueryValue returns that of a resolved subqueryTerm. It reads the columns of g, unless that is nil.
func (b *binder) subqueryValue(t *term, g *grouping) *expr.Expr {
	operand := b.operandOf(t, g)
	u := use{b, t.subquery, t.subquery.host}
	if b.equate(u.subquery); g != nil && u.domain != nil {
		refuseUnequal(u.at, "after GROUP BY")
	}
	if b.peeking {
		u.stage = &stage{}
	} else if g != nil {
		u.subquery, u.stage = t.subquery.after(g), &g.after
	}
	value, known := u.stage.values[t.subquery]
	switch {
	case known:
		return value
	case u.total != nil:
		value = u.ofTotal(t.text, operand)
	case t.text == scalarSubquery:
		value = u.scalar()
	case t.text == existsSubquery:
		value = u.exists()
	default:
		value = u.in(u.membership(expr.OpEqual, operand))
	}
	if u.stage.values == nil {
		u.stage.values = map[*subquery]*expr.Expr{}
	}
	u.stage.values[t.subquery] = value
	return value
}

// operandOf returns that of an IN, or nil for another subquery.
func (b *binder) operandOf(t *term, g *grouping) *expr.Expr {
	if t.text != inSubquery {
		return nil
	}
	return b.typeOf(t.args[0], g)
}

// after returns a copy that reads the columns of a grouping, in place of those that it borrows.
func (s subquery) after(g *grouping) *subquery {
	for _, list := range []*[]*expr.Expr{&s.outerKeys, &s.onOuter} {
		*list = mapped(*list, func(e *expr.Expr) *expr.Expr { return g.inTermsOfGroups(e, s.borrowed) })
	}
	return &s
}

// join gives each outer row the one of some rows that has its keys, and for which any further equalities hold.
func (u use) join(rows Node, keys []*expr.Expr, further ...*expr.Expr) {
	j := &Join{Kind: Left, Right: rows, LeftKeys: slices.Concat(u.outerKeys, further), RightKeys: keys, Condition: expr.And(u.onOuter...)}
	if keys == nil && u.onOuter == nil {
		j.Kind = Inner // Without groups, there is exactly one row.
	}
	u.stage.awaitDomain(u.subquery, j)
	u.stage.joins = append(u.stage.joins, j)
}

// summarize gives each outer row some aggregates of its rows. Even a count may be NULL if it has none.
func (u use) summarize(rows Node, calls ...expr.Aggregate) (results []*expr.Expr) {
	g := &grouping{}
	keys := u.addGroups(g, u.keys)
	for _, written := range calls {
		a, result, err := meaning.Aggregate(written)
		check(u.at, err)
		results = append(results, meaning.Padded(result(u.add(g, Call{Aggregate: a}))))
	}
	u.join(g.over(rows), keys)
	return results
}

var countRows = expr.Aggregate{Op: "count"}

func (u use) scalar() *expr.Expr {
	if u.borrowed == nil && hasOneRow(u.rows) {
		u.join(u.rows, nil)
		return u.ofAllRows(meaning.Padded(u.selects[0]))
	}
	selected := []*expr.Expr{u.selected()}
	if u.first && u.order != nil {
		return u.summarize(u.rows, expr.Aggregate{Op: "first", Args: selected, Order: u.order})[0]
	}
	if u.first {
		return u.summarize(u.rows, expr.Aggregate{Op: "any_value", Args: selected})[0]
	}
	results := u.summarize(u.rows, countRows, expr.Aggregate{Op: "any_value", Args: selected})
	value := choice(u.at, expr.AtMostOne(results[0]), results[1], expr.NullValue())
	if u.borrowed != nil { // Only the rows that an outer row asks for must be single.
		return value
	}
	return u.ofAllRows(value)
}

// ofAllRows computes a value before the last join, which gives one row to all. The outer query
// then gets a plain column, which cannot fail, so that it can be a key and its conditions can move.
func (u use) ofAllRows(value *expr.Expr) *expr.Expr {
	before := func(e *expr.Expr) *expr.Expr {
		j := u.stage.joins[len(u.stage.joins)-1]
		rows := u.project(j.Right, []*expr.Expr{e})
		j.Right = rows
		return rows.Out[0]
	}
	switch {
	case value.Type.Kind == expr.List && meaning.IsPlain(value):
		return expr.Unfolded(before(expr.Whole(value)), value.Type)
	case value.Op == expr.OpColumn:
		return value
	}
	return before(value)
}

// hasOneRow reports whether a node gives exactly one, whatever the tables hold.
func hasOneRow(node Node) bool {
	switch n := node.(type) {
	case *Project:
		return hasOneRow(n.Input)
	case *Values:
		return len(n.Lists[0]) == 1
	case *Aggregate:
		return n.Groups == nil
	case *Join:
		return n.isCross() && hasOneRow(n.Left) && hasOneRow(n.Right)
	}
	return false
}

func (u use) exists() *expr.Expr {
	rows := u.rows
	if u.keys == nil {
		rows = &Limit{Input: rows, Rows: 1, Origin: u.origin(u.syntax, ofExists)}
	}
	return u.isPositive(u.summarize(rows, countRows)[0])
}

func (u use) isPositive(count *expr.Expr) *expr.Expr {
	return call(u.at, "coalesce", call(u.at, expr.OpGreater, count, number(0)), expr.Bool(false))
}

// in returns the value of IN, given the equality that it stands for.
func (u use) in(equality *expr.Expr) *expr.Expr {
	unknown, g := u.unknown(equality), &grouping{}
	keys := u.addGroups(g, append(slices.Clip(u.keys), equality.Args[1]))
	u.join(g.over(u.rows), keys, equality.Args[0])
	found := call(u.at, expr.OpNot, call(u.at, expr.OpIsNull, keys[len(keys)-1]))
	return choice(u.at, found, expr.Bool(true), unknown, expr.NullValue(), expr.Bool(false))
}

// unknown returns whether the equality of an IN is NULL for any of an outer row's rows. It is never NULL itself.
func (u use) unknown(equality *expr.Expr) *expr.Expr {
	counts := u.summarize(u.rows, countRows, expr.Aggregate{Op: "count", Filter: call(u.at, expr.OpIsNull, equality.Args[1])})
	lacksValue := call(u.at, expr.OpAnd, u.isPositive(counts[0]), call(u.at, expr.OpIsNull, equality.Args[0]))
	return call(u.at, expr.OpOr, u.isPositive(counts[1]), lacksValue)
}

// ofTotal computes the subquery's HAVING and its value after the join, so that it does so for the outer rows without a partner too.
func (u use) ofTotal(kind string, operand *expr.Expr) *expr.Expr {
	withZeros := func(e *expr.Expr) *expr.Expr {
		return e.Rewrite(func(e *expr.Expr) *expr.Expr {
			if e.Op == expr.OpColumn && u.total.counts[e.Index] {
				return call(u.at, "coalesce", e, number(0))
			}
			return nil
		})
	}
	u.join(u.rows, u.keys)
	for _, j := range u.total.joins {
		u.stage.joins = append(u.stage.joins, &Join{Kind: j.Kind, Right: j.Right, LeftKeys: mapped(j.LeftKeys, withZeros), RightKeys: j.RightKeys, Condition: withZeros(j.Condition)})
	}
	value, otherwise := expr.Bool(true), expr.Bool(false)
	switch kind {
	case scalarSubquery:
		value, otherwise = meaning.Padded(u.selected()), expr.NullValue()
	case inSubquery:
		value = u.membership(expr.OpEqual, operand)
	}
	if u.total.having != nil {
		value = choice(u.at, expr.And(u.total.having...), value, otherwise)
	}
	return withZeros(value)
}

// choice is CASE.
func choice(at int, args ...*expr.Expr) *expr.Expr {
	e, err := meaning.Case(args...)
	check(at, err)
	return e
}
