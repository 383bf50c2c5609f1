package sql

import (
	"slices"
	"strconv"

	"lockstep/internal/engine/expr"
)

// maxSets bounds the grouping sets of one SELECT, since each row is grouped once for each. It is a CUBE of 12 columns.
const maxSets = 1 << 12

// A groupingSet has places in the groups of a selection.
type groupingSet []int

// groupBy parses a list of groups. Each item stands for some sets, and the list for every way to choose one of each item's.
func (p *parser) groupBy(s *selection) {
	at := p.peek().at
	sets := []groupingSet{{}}
	for _, choices := range list(p, func() []groupingSet { return p.groupingSets(s) }) {
		sets = product(at, sets, choices)
	}
	if len(sets) > 1 && s.groups == nil {
		refuse(at, "GROUPING SETS needs a set that is not empty")
	}
	if len(sets) > 1 || s.groups == nil {
		s.sets = sets
	}
}

func product(at int, sets, choices []groupingSet) (all []groupingSet) {
	checkSets(at, len(sets)*len(choices))
	for _, set := range sets {
		checkTerms(at, len(set)*len(sets))
		for _, choice := range choices {
			if len(choices) > 1 {
				set = slices.Clip(set)
			}
			all = append(all, append(set, choice...))
		}
	}
	return all
}

func checkSets(at, sets int) {
	if sets > maxSets {
		refuse(at, "there are too many grouping sets: the limit is %d", maxSets)
	}
}

func (p *parser) groupingSets(s *selection) (sets []groupingSet) {
	p.descend()
	defer p.ascend()
	at, first, second := p.peek().at, p.peek().key, p.peekAt(1).key
	switch {
	case first == "grouping" && second == "sets":
		p.expect("grouping sets")
		for _, some := range parenthesized(p, func() [][]groupingSet { return list(p, func() []groupingSet { return p.groupingSets(s) }) }) {
			sets = append(sets, some...)
			checkSets(at, len(sets))
		}
	case (first == "rollup" || first == "cube") && second == "(":
		p.next()
		sets = []groupingSet{{}}
		for _, item := range parenthesized(p, func() []groupingSet { return list(p, func() groupingSet { return p.groupingSet(s) }) }) {
			if first == "cube" {
				sets = product(at, sets, []groupingSet{{}, item})
			} else {
				sets = append(sets, product(at, sets[len(sets)-1:], []groupingSet{item})...)
				checkSets(at, len(sets))
			}
		}
		sets = mapped(sets, slices.Clip)
	default:
		sets = append(sets, p.groupingSet(s))
	}
	return sets
}

// groupingSet parses an expression, or any number of them in parentheses.
func (p *parser) groupingSet(s *selection) (set groupingSet) {
	var groups []*term
	if p.atRow() {
		groups = parenthesized(p, p.arguments)
	} else {
		groups = append(groups, p.expression())
	}
	for _, t := range groups {
		set, s.groups = append(set, len(s.groups)), append(s.groups, t)
	}
	return set
}

// atRow reports whether parentheses come next that are empty or have a comma of their own.
func (p *parser) atRow() bool {
	if p.peek().key != "(" || p.startsQuery(1) {
		return false
	}
	for n, open := 1, 1; open > 0 && n < MaxDepth && p.peekAt(n).kind != endToken; n++ {
		switch key := p.peekAt(n).key; {
		case key == "," && open == 1, key == ")" && n == 1:
			return true
		case key == "(":
			open++
		case key == ")":
			open--
		}
	}
	return false
}

// sets says which groups each of several grouping sets has.
type sets struct {
	has    [][]bool   // by group, and then by set
	number *expr.Expr // the column that says which set a row of the result is of
}

// bindSets takes the place in g.groups of each group of the text.
func (b *binder) bindSets(at int, g *grouping, written []groupingSet, places []int) {
	b.spend(at, len(written)*len(g.groups))
	g.sets = &sets{number: b.newColumn(expr.Type{Kind: expr.Integer})}
	for range g.groups {
		g.sets.has = append(g.sets.has, make([]bool, len(written)))
	}
	for n, set := range written {
		for _, group := range set {
			g.sets.has[places[group]][n] = true
		}
	}
}

// groupingBits returns the value of GROUPING: a bit for each argument, which is set if the row's set lacks that group.
func (b *binder) groupingBits(t *term, g *grouping) *expr.Expr {
	if g == nil || len(t.args) >= 64 {
		refuse(t.at, "GROUPING takes up to 63 groups, and can be only in the SELECT, HAVING and ORDER BY of a query with GROUP BY")
	}
	bits, err := expr.Cast(number(0), expr.Type{Kind: expr.BigInt})
	check(t.at, err)
	for i, arg := range t.args {
		place, ok := g.places[arg.shape]
		if !ok {
			refuse(arg.at, "an argument of GROUPING must be in GROUP BY")
		}
		in := []*expr.Expr{nil}
		for n := 0; g.sets != nil && n < len(g.sets.has[place]); n++ {
			if in[0] = g.sets.number; !g.sets.has[place][n] {
				in = append(in, number(n))
			}
		}
		if b.spend(t.at, len(in)); len(in) > 1 {
			bits = call(t.at, expr.OpAdd, bits, choice(t.at, call(t.at, expr.OpIn, in...), number(1<<(len(t.args)-1-i)), number(0)))
		}
	}
	return bits
}

// overSets is g.over for grouping sets. Each row is joined with each set, and has NULL for the groups which that lacks.
// If the calls can be rolled up, the rows are first grouped by all groups, so that far fewer are repeated. So they are if some
// take one value with DISTINCT, and then by that value too.
func (b *binder) overSets(at int, g *grouping, input Node) Node {
	groups, calls := g.groups, aligned(g.calls)
	var distinct []*expr.Expr
	rollsUp := !slices.ContainsFunc(calls, func(c Call) bool {
		if !c.Distinct {
			return !c.RollsUp() && !isPlainMean(c)
		}
		if distinct == nil {
			distinct = c.Distinguished()
		}
		return c.Filter != nil || !slices.EqualFunc(distinct, c.Distinguished(), (*expr.Expr).Equal) || c.StateSize() != expr.FixedState
	})
	each := &grouping{}
	var results []*expr.Expr
	if rollsUp {
		finest := &grouping{}
		groups = b.addGroups(finest, groups)
		values := b.addGroups(finest, distinct)
		results = mapped(calls, func(c Call) *expr.Expr {
			if !c.Distinct {
				return b.rolledUp(at, c, finest, each)
			}
			c.Aggregate = c.Rewrite(func(e *expr.Expr) *expr.Expr { return InTermsOf(e, distinct, values) })
			return b.add(each, c)
		})
		input = &Aggregate{input, finest.groups, finest.calls, slices.Concat(finest.groupsOut, finest.callsOut)}
	} else {
		results = mapped(calls, func(c Call) *expr.Expr { return b.add(each, c) })
	}
	rows, columns, isReal := b.repeated(at, input, g.sets)
	moved := func(e *expr.Expr) *expr.Expr { return e.MapColumns(func(c int) int { return columns[c] }) }
	has := rows.Out[len(rows.Out)-len(groups)-1:]
	for i, group := range groups {
		value, err := expr.Case(has[i], moved(group))
		check(at, err)
		b.addGroup(each, value)
	}
	b.addGroup(each, has[len(groups)])
	for i, c := range each.calls {
		if each.calls[i].Aggregate = c.Rewrite(moved); !rollsUp { // A rollup ignores NULLs anyway, as do the calls with a FixedState.
			each.calls[i].Filter = expr.And(append([]*expr.Expr{isReal}, each.calls[i].Filter.Conjuncts()...)...)
		}
	}
	grouped := &Aggregate{rows, each.groups, each.calls, slices.Concat(each.groupsOut, each.callsOut)}
	return &Project{grouped, slices.Concat(each.groupsOut, results), slices.Concat(g.groupsOut, []*expr.Expr{g.sets.number}, g.callsOut)}
}

// isPlainMean reports whether a call is an avg whose sum cannot overflow.
func isPlainMean(c Call) bool { return c.Op == "avg" && c.Args[0].Type.FitsWord() }

// rolledUp returns a call's result for the groups of whole, whose input is the groups of parts.
func (b *binder) rolledUp(at int, c Call, parts, whole *grouping) *expr.Expr {
	if c.RollsUp() {
		return c.RollUp(b.add(parts, c), func(a *expr.Aggregate) *expr.Expr { return b.add(whole, Call{Aggregate: a}) })
	}
	total := func(op expr.Op) *expr.Expr {
		a, err := expr.NewAggregate(op, c.Args[0], c.Filter)
		check(at, err)
		return b.rolledUp(at, Call{Aggregate: a}, parts, whole)
	}
	return expr.Mean(total("sum"), total("count"))
}

// repeated returns each row once for each set, and the new numbers of its columns. They are followed by isReal, by whether the set
// has each group, and by its number. A set of no groups has a result even for no rows, so it also gets a row of NULLs that is not real.
func (b *binder) repeated(at int, input Node, s *sets) (rows *UnionAll, columns map[int]int, isReal *expr.Expr) {
	var numbers, empty []*expr.Expr
	all, boolean := &Values{}, expr.Type{Kind: expr.Boolean}
	for n := range s.has[0] {
		if numbers = append(numbers, number(n)); !slices.ContainsFunc(s.has, func(has []bool) bool { return has[n] }) {
			empty = append(empty, number(n))
		}
	}
	for _, has := range s.has {
		all.Lists, all.Out = append(all.Lists, mapped(has, expr.Bool)), append(all.Out, b.newColumn(boolean))
	}
	all.Lists, all.Out = append(all.Lists, numbers), append(all.Out, b.newColumn(s.number.Type))
	paired := b.project(&Join{Kind: Inner, Left: input, Right: all}, slices.Concat(input.Columns(), []*expr.Expr{expr.Bool(true)}, all.Out))
	rows, columns = &UnionAll{Inputs: []Node{paired}}, map[int]int{}
	var filler []*expr.Expr
	for i, value := range paired.Values {
		rows.Out = append(rows.Out, b.newColumn(value.Type))
		if i >= len(paired.Values)-len(all.Out)-1 {
			filler = append(filler, expr.Bool(false))
			continue
		}
		null, err := expr.Cast(expr.NullValue(), value.Type)
		check(at, err)
		filler, columns[value.Index] = append(filler, null), rows.Out[i].Index
	}
	if empty != nil {
		filler[len(filler)-1] = b.newColumn(s.number.Type)
		rows.Inputs = append(rows.Inputs, b.project(&Values{[][]*expr.Expr{empty}, filler[len(filler)-1:]}, filler))
	}
	return rows, columns, rows.Out[len(rows.Out)-len(all.Out)-1]
}

func number(n int) *expr.Expr {
	e, _ := expr.Number(strconv.Itoa(n)) // It takes any integer.
	return e
}
