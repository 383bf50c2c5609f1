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
	// written has the value of each group of the text, and standIns what is read in its place after the grouping.
	written, standIns []*expr.Expr
	places            map[int]int // in groups, by the shape of each group of the text
	sets              *sets       // or nil
	after             stage
	unnesting         unnesting
}

func (g *grouping) over(input Node) Node {
	return &Aggregate{input, g.groups, aligned(g.calls), slices.Concat(g.groupsOut, g.callsOut)}
}

// covers reports whether a resolved term is one of the groups, or a member of one.
func (g *grouping) covers(t *term) bool {
	return g.columns[t.shape] != nil || t.kind == memberTerm && g.covers(t.args[0])
}

// inTermsOfGroups takes an expression of a subquery that reads some borrowed columns of the grouping's input, and has it read the groups.
func (g *grouping) inTermsOfGroups(e *expr.Expr, borrowed []*term) *expr.Expr {
	grouped := e.Rewrite(func(e *expr.Expr) *expr.Expr {
		if i := slices.IndexFunc(g.written, e.Equal); i >= 0 && len(e.Columns()) > 0 {
			return g.standIns[i]
		}
		return nil
	})
	read := grouped.Columns()
	for _, t := range borrowed {
		if c := t.wholeColumn(); c != nil && slices.Contains(read, c.value.Index) {
			refuseUngrouped(c)
		}
	}
	return grouped
}

// wholeColumn returns the column that a resolved term is, or is a member of. Otherwise it returns nil.
func (t *term) wholeColumn() *term {
	switch t.kind {
	case columnTerm:
		return t
	case memberTerm:
		return t.args[0].wholeColumn()
	}
	return nil
}

func refuseUngrouped(column *term) {
	refuse(column.at, "the column %q must be in GROUP BY, or within an aggregate", column.text)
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

// typedItem is typed for a value of a SELECT, which alone may be a column that cannot be read.
func (b *binder) typedItem(t *term, g *grouping) *expr.Expr {
	if g == nil && t.kind == columnTerm && t.value.Type.Unreadable() != nil {
		return t.value
	}
	return b.typed(t, g)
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
	case g == nil && t.kind == groupingTerm && b.peeking:
		return b.newColumn(positionType)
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
		refuseUngrouped(t)
	}
	switch {
	case t.kind == subqueryTerm:
		return b.subqueryValue(t, g)
	case t.kind == listedTerm:
		return b.listedValue(t, g)
	case t.kind == functionTerm && len(t.args) >= 2 && t.args[1].kind == lambdaTerm:
		return b.withLambda(t, g)
	}
	args := make([]*expr.Expr, len(t.args))
	if t.kind == operatorTerm {
		b.packRows(args, t.args, g)
	}
	for i, arg := range t.args {
		if arg.kind == lambdaTerm || arg.kind == namedTerm && t.text != string(expr.OpPack) {
			refuse(arg.at, "%s does not take this kind of argument here", t.text)
		}
		if args[i] == nil {
			args[i] = b.typeOf(arg, g)
		}
	}
	if t.kind == unnestTerm {
		return b.unnested(t, args[0], g)
	}
	e, err := b.apply(t, args)
	check(t.at, err)
	if t.kind == columnTerm && b.padded[e.Index] {
		return meaning.Padded(e)
	}
	return e
}

// packRows makes a struct in dst of each of some terms that is values in parentheses. Those are only compared or counted,
// so a string that has a collation is folded, and so are those that it meets.
func (b *binder) packRows(dst []*expr.Expr, terms []*term, g *grouping) {
	var places []int
	var rows [][]*expr.Expr
	for i, t := range terms {
		if t.kind == rowTerm {
			places, rows = append(places, i), append(rows, mapped(t.args, func(arg *term) *expr.Expr { return b.typed(arg, g) }))
		}
	}
	if len(rows) == len(terms) {
		check(terms[0].at, meaning.FoldRows(rows))
	}
	for n, i := range places {
		dst[i] = call(terms[i].at, expr.OpPack, rows[n]...)
	}
}

var negations = map[expr.Op]expr.Op{notLike: expr.OpLike, notILike: expr.OpILike, isNotNull: expr.OpIsNull, notDistinct: expr.OpDistinct}

func (b *binder) apply(t *term, args []*expr.Expr) (*expr.Expr, error) {
	switch t.kind {
	case columnTerm, outerTerm:
		return t.value, t.value.Type.Unreadable()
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
		if t.member > 0 {
			return meaning.MemberAt(args[0], t.member-1)
		}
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
