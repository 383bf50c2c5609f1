package sql

import (
	"slices"
	"strconv"

	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/meaning"
)

// A grouping becomes an Aggregate. It gains calls as the expressions above it get their types.
type grouping struct {
	columns           map[int]*expr.Expr // for the shape of each group and call
	groups, groupsOut []*expr.Expr
	calls             []Call
	callsOut          []*expr.Expr
	// unordered is the place of a list or the like that has no ORDER BY, or 0.
	unordered int
	places    map[int]int // in groups, by the shape of each group of the text
	sets      *sets       // or nil
	after     stage
	unnesting unnesting
}

func (g *grouping) over(input Node) Node {
	return &Aggregate{input, g.groups, g.aligned(input), slices.Concat(g.groupsOut, g.callsOut)}
}

// groupType returns the type of a value that stands for all that equal it.
func groupType(value *expr.Expr) expr.Type {
	return value.Type.WithMeaning(meaning.TypeOf(value).Meaning().Chosen())
}

// addGroup returns the group's column.
func (b *binder) addGroup(g *grouping, value *expr.Expr) *expr.Expr {
	c := b.newColumn(groupType(value))
	g.groups, g.groupsOut = append(g.groups, value), append(g.groupsOut, c)
	return c
}

// groupBy is addGroup for a value that may have several spellings, as under a collation. The least stands for all.
func (b *binder) groupBy(at int, g *grouping, value *expr.Expr) *expr.Expr {
	key := groupKey(at, value)
	if key.Equal(value) {
		return b.addGroup(g, value)
	}
	b.addGroup(g, key)
	least, err := expr.NewAggregate("min", value, nil)
	check(at, err)
	return b.add(g, Call{Aggregate: least})
}

// add returns the call's column.
func (b *binder) add(g *grouping, call Call) *expr.Expr {
	c := b.newColumn(call.Type)
	g.calls, g.callsOut = append(g.calls, call), append(g.callsOut, c)
	return c
}

// typed returns the expression of a resolved term. It reads the columns of a grouping, unless that is nil.
func (b *binder) typed(t *term, g *grouping) *expr.Expr {
	b.spend(t.at, t.below+1)
	e := b.typeOf(t, g)
	check(t.at, e.Check()) // A date that is mistyped should not have to wait for the first row.
	return e
}

func (b *binder) condition(t *term, g *grouping) *expr.Expr {
	e, err := expr.Condition(b.typed(t, g))
	check(t.at, err)
	return e
}

func (b *binder) typeOf(t *term, g *grouping) *expr.Expr {
	switch {
	case t.kind == rowTerm:
		refuse(t.at, "values in parentheses can only be compared, counted, or stand before IN (SELECT ...) as a condition of WHERE. For NOT IN, use NOT EXISTS. For a value, write {'a': x, 'b': y}")
	case g == nil && t.kind == aggregateTerm && b.peeking:
		return b.addCall(&grouping{columns: map[int]*expr.Expr{}}, t)
	case g == nil && t.kind == aggregateTerm:
		refuse(t.at, "an aggregate can be only in SELECT, HAVING and ORDER BY, and not within another")
	case t.kind == groupingTerm && (g == nil || g.columns[t.shape] == nil):
		return b.groupingBits(t, g)
	case t.kind == windowTerm && (g == nil || g.columns[t.shape] == nil):
		return b.windowValue(t, g)
	case g == nil:
	case g.columns[t.shape] != nil:
		return g.columns[t.shape]
	case t.kind == aggregateTerm:
		return b.addCall(g, t)
	case t.kind == columnTerm:
		refuse(t.at, "the column %q must be in GROUP BY, or within an aggregate", t.text)
	}
	if t.kind == functionTerm && len(t.args) >= 2 && t.args[1].kind == lambdaTerm {
		return b.withLambda(t, g)
	}
	args := make([]*expr.Expr, len(t.args))
	for i, arg := range t.args {
		if arg.kind == lambdaTerm || arg.kind == namedTerm && t.text != string(expr.OpPack) {
			refuse(arg.at, "%s does not take this kind of argument here", t.text)
		}
		if arg.kind == rowTerm && t.kind == operatorTerm {
			args[i] = b.row(arg, g)
		} else {
			args[i] = b.typeOf(arg, g)
		}
	}
	switch t.kind {
	case subqueryTerm:
		return b.subqueryValue(t, args, g)
	case listedTerm:
		return b.listedValue(t, args)
	case unnestTerm:
		return b.unnested(t, args[0], g)
	}
	e, err := b.apply(t, args)
	check(t.at, err)
	if t.kind == columnTerm && b.padded[e.Index] {
		return meaning.Padded(e)
	}
	return e
}

// row returns values in parentheses as a struct.
func (b *binder) row(t *term, g *grouping) *expr.Expr {
	return call(t.at, expr.OpPack, mapped(t.args, func(arg *term) *expr.Expr { return b.typed(arg, g) })...)
}

var negations = map[expr.Op]expr.Op{notLike: expr.OpLike, notILike: expr.OpILike, isNotNull: expr.OpIsNull, notDistinct: expr.OpDistinct}

func (b *binder) apply(t *term, args []*expr.Expr) (*expr.Expr, error) {
	switch t.kind {
	case columnTerm, outerTerm:
		return t.value, nil
	case parameterTerm:
		back, err := strconv.Atoi(t.text)
		return b.parameters[len(b.parameters)-back], err
	case namedTerm:
		return args[0], nil
	case numberTerm:
		return expr.Number(t.text)
	case stringTerm:
		return expr.String(t.text), nil
	case intervalTerm:
		return expr.IntervalOf(t.text)
	case wordTerm:
		if t.text == "NULL" {
			return expr.NullValue(), nil
		}
		return expr.Bool(t.text == "true"), nil
	case caseTerm:
		return meaning.Case(args...)
	case castTerm:
		return meaning.Cast(args[0], *t.to)
	case tryCastTerm:
		return meaning.TryCast(args[0], *t.to)
	case memberTerm:
		return meaning.Member(args[0], t.text)
	case extractTerm:
		return meaning.Extract(t.text, args[0])
	}
	if t.kind == functionTerm && t.text == string(expr.OpPack) {
		return pack(t, args), nil
	}
	if op, ok := negations[expr.Op(t.text)]; ok {
		return expr.Call(expr.OpNot, call(t.at, op, args...))
	}
	return b.ratios.Call(expr.Op(t.text), args...)
}

func call(at int, op expr.Op, args ...*expr.Expr) *expr.Expr {
	e, err := meaning.Call(op, args...)
	check(at, err)
	return e
}
