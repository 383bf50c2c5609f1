package sql

import (
	"slices"

	"lockstep/internal/data/columnar"
	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/meaning"
)

// A binder holds what all parts of one statement share.
type binder struct {
	tables  map[string]Table
	shapes  map[shapeKey]int // numbers the resolved terms
	origins map[originKey]int
	padded  map[int]bool // the columns that the joins so far may leave NULL
	ratios  meaning.Ratios

	parameters []*expr.Expr // of the lambdas around the term that is being typed
	inList     bool         // the query that is being bound reads only lists
	peeking    bool         // see peek

	columns        int // how many have been numbered
	sources, terms int // so far, for the limits
}

func newBinder(tables map[string]Table) *binder {
	return &binder{tables: tables, shapes: map[shapeKey]int{}, origins: map[originKey]int{}, padded: map[int]bool{}}
}

// A relation is a bound query. Its names may repeat.
type relation struct {
	node  Node
	names []string
}

// An environment is what a query sees of those around it.
type environment struct {
	with    []withTable
	parent  *environment // has the WITH tables from further out
	outer   []*scope     // the FROM clauses of the queries in whose expressions it lies, the nearest last
	lateral *lateral     // set if it reads only lists
}

func (e environment) inside(q *query) environment { return environment{q.with, &e, e.outer, e.lateral} }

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
	defer func(outer bool) { b.inList = outer }(b.inList)
	b.inList = env.lateral != nil
	if env = env.inside(q); q.single != nil {
		return b.block(q, env, nil).finish(q)
	}
	return b.combine(q, env)
}

func sortKeys(items []orderItem, values []*expr.Expr) (keys []SortKey) {
	for i, item := range items {
		keys = append(keys, sortKey(item, values[i]))
	}
	return keys
}

func sortKey(item orderItem, value *expr.Expr) SortKey {
	checkOrdered(item.value.at, value)
	key, err := meaning.SortKey(value)
	check(item.value.at, err)
	return SortKey{Value: key, Descending: item.descending, NullsFirst: item.nullsFirst}
}

// withoutAll returns the query with the numbers of so many columns in place of an ORDER BY ALL.
func (q query) withoutAll(columns int) *query {
	if len(q.order) == 1 && q.order[0].value.kind == starTerm {
		q.order = slices.Repeat(q.order, columns)
		for i := range q.order {
			q.order[i].value = numeral(q.order[i].value.at, int64(i+1))
		}
	}
	return &q
}

// checkReadable refuses a column that cannot be read. Such a column can only be passed on, to a query that then leaves it out.
func checkReadable(at int, columns ...*expr.Expr) {
	for _, c := range columns {
		check(at, c.Type.Unreadable())
	}
}

func checkOrdered(at int, e *expr.Expr) {
	if checkReadable(at, e); !e.Type.Ordered() {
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

func mapped[A, B any](all []A, f func(A) B) (results []B) {
	for _, a := range all {
		results = append(results, f(a))
	}
	return results
}
