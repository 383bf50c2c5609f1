package sql

import (
	"slices"

	"lockstep/internal/data/columnar"
	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/meaning"
)

// A binder holds what all parts of one statement share.
type binder struct {
	tables map[string]Table
	shapes map[string]int // numbers the resolved terms
	padded map[int]bool   // the columns that the joins so far may leave NULL
	ratios meaning.Ratios

	columns        int // how many have been numbered
	sources, terms int // so far, for the limits
}

func newBinder(tables map[string]Table) *binder {
	return &binder{tables: tables, shapes: map[string]int{}, padded: map[int]bool{}}
}

// A relation is a bound query. Its names may repeat.
type relation struct {
	node  Node
	names []string
}

// An environment is what a query sees of those around it.
type environment struct {
	with   []withTable
	parent *environment // has the WITH tables from further out
	outer  []*scope     // the FROM clauses of the queries in whose WHERE it lies, the nearest last
}

func (e environment) inside(q *query) environment { return environment{q.with, &e, e.outer} }

func (b *binder) spend(at, terms int) {
	b.terms += terms
	checkTerms(at, b.terms)
}

func (b *binder) newColumn(t expr.Type) *expr.Expr {
	b.columns++
	return expr.Column(b.columns-1, t)
}

func (b *binder) project(input Node, values []*expr.Expr) *Project {
	p := &Project{Input: input, Values: values}
	for _, v := range values {
		p.Out = append(p.Out, b.newColumn(meaning.TypeOf(v)))
	}
	return p
}

func filtered(input Node, conditions []*expr.Expr) Node {
	if len(conditions) == 0 {
		return input
	}
	return &Filter{input, expr.And(conditions...)}
}

func (b *binder) query(q *query, env environment) relation {
	if env = env.inside(q); q.single != nil {
		return b.block(q, env, nil).finish(q)
	}
	return b.union(q, env)
}

func (b *binder) union(q *query, env environment) relation {
	var parts []relation
	for _, part := range q.parts {
		r := b.query(part, env)
		if parts = append(parts, r); len(r.names) != len(parts[0].names) {
			refuse(part.at, "the parts of a UNION ALL need the same number of columns: this has %d, and the first has %d", len(r.names), len(parts[0].names))
		}
	}
	values, united := make([][]*expr.Expr, len(parts)), make([]expr.Type, len(parts[0].names))
	for n, r := range parts {
		values[n] = slices.Clone(r.node.Columns())
	}
	for i := range united {
		united[i] = uniteColumn(q, values, i)
	}
	union := &UnionAll{}
	for n, r := range parts {
		union.Inputs = append(union.Inputs, b.project(r.node, values[n]))
	}
	for _, t := range united {
		union.Out = append(union.Out, b.newColumn(t))
	}
	names, keys := parts[0].names, make([]*expr.Expr, len(q.order))
	places := placesOf(names)
	for i, item := range q.order {
		if n, ok := ordinal(item.value, len(names)); ok {
			keys[i] = union.Out[n]
		} else if found := places[bareName(item.value)]; len(found) == 1 {
			keys[i] = union.Out[found[0]]
		} else {
			refuse(item.value.at, "after UNION ALL, ORDER BY takes only the number of a column, or a name that one column has in the first part")
		}
	}
	return relation{sorted(union, q, keys), names}
}

// uniteColumn gives the ith value of each part of a UNION ALL one type, and returns that.
func uniteColumn(q *query, parts [][]*expr.Expr, i int) (t expr.Type) {
	checkPart := func(n int, err error) {
		if err != nil {
			refuse(q.parts[n].at, "in column %d of the UNION ALL, %v", i+1, err)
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

// sorted applies a query's ORDER BY, given its keys, and its LIMIT.
func sorted(node Node, q *query, keys []*expr.Expr) Node {
	if q.order != nil {
		sort := &Sort{Input: node}
		for i, item := range q.order {
			checkOrdered(item.value.at, keys[i])
			key, err := meaning.SortKey(keys[i])
			check(item.value.at, err)
			sort.Keys = append(sort.Keys, SortKey{key, item.descending, item.nullsFirst})
		}
		node = sort
	}
	if q.limit != nil {
		node = &Limit{Input: node, Rows: *q.limit, Offset: q.offset, At: q.limitAt}
	}
	return node
}

func checkOrdered(at int, e *expr.Expr) {
	if !e.Type.Ordered() {
		refuse(at, "values of type %v cannot be compared, as GROUP BY, DISTINCT and ORDER BY must", e.Type)
	}
}

// groupKey returns a value whose stored forms are equal just where e's values are.
func groupKey(at int, e *expr.Expr) *expr.Expr {
	checkOrdered(at, e)
	key, err := meaning.GroupKey(e)
	check(at, err)
	return key
}

// placesOf returns the indexes of each name, by its lower case. An empty name has none.
func placesOf(names []string) map[string][]int {
	places := map[string][]int{}
	for i, name := range names {
		if key := columnar.LowerName(name); key != "" {
			places[key] = append(places[key], i)
		}
	}
	return places
}
