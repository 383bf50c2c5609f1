package sql

import (
	"slices"
	"strconv"

	"lockstep/internal/data/columnar"
	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/meaning"
)

// parameter returns the parameter of a lambda, or the member of one, that t names. Otherwise it returns nil.
func (r resolver) parameter(t *term) *term {
	for i, name := range slices.Backward(r.parameters) {
		if columnar.SameName(name, t.path[0]) {
			return r.members(r.resolved(term{kind: parameterTerm, at: t.at, text: strconv.Itoa(len(r.parameters) - i)}), t.path[1:])
		}
	}
	return nil
}

// withLambda is typeOf for a function whose second argument is one.
func (b *binder) withLambda(t *term, g *grouping) *expr.Expr {
	list := b.typeOf(t.args[0], g)
	if f, _ := expr.Function(expr.Op(t.text)); f.Name == expr.OpReduce {
		return b.reduced(t, g, list)
	} else if len(t.args) > 2 || len(t.args[1].path) > 2 {
		refuse(t.at, "%s takes a list and a lambda, which takes an element and may take its position too", t.text)
	}
	element, position := b.elementOf(t.at, list), b.newColumn(positionType)
	e, err := meaning.Map(expr.Op(t.text), list, b.body(t.args[1], g, element, position), element, position)
	check(t.at, err)
	return e
}

// body returns that of a lambda, which names the first of some parameters.
func (b *binder) body(lambda *term, g *grouping, parameters ...*expr.Expr) *expr.Expr {
	defer func(outer []*expr.Expr) { b.parameters = outer }(b.parameters)
	b.parameters = append(slices.Clip(b.parameters), parameters[:len(lambda.path)]...)
	return b.typeOf(lambda.args[0], g)
}

// reduced returns a list_reduce. As in DuckDB, its type is the common one of the first value and of what the lambda makes of that.
func (b *binder) reduced(t *term, g *grouping, list *expr.Expr) *expr.Expr {
	lambda := t.args[1]
	if len(t.args) > 3 || len(lambda.path) < 2 || len(lambda.path) > 3 {
		refuse(t.at, "write list_reduce(list, lambda so_far, x[, position]: value[, first])")
	}
	element, position := b.elementOf(t.at, list), b.newColumn(positionType)
	first := mapped(t.args[2:], func(arg *term) *expr.Expr { return b.typeOf(arg, g) })
	soFar := b.newColumn(append(slices.Clip(first), element)[0].Type)
	body := b.body(lambda, g, soFar, element, position)
	both, err := expr.Unify(soFar, expr.Column(0, body.Type))
	if check(t.at, err); !both[0].Type.Equal(soFar.Type) {
		b.spend(t.at, lambda.below+1)
		soFar = b.newColumn(both[0].Type)
		body = b.body(lambda, g, soFar, element, position)
	}
	e, err := meaning.Reduce(list, body, soFar, element, position, first...)
	check(t.at, err)
	return e
}

var positionType = expr.Type{Kind: expr.BigInt}

// elementOf returns a new column for the elements of a list.
func (b *binder) elementOf(at int, list *expr.Expr) *expr.Expr {
	if list.Type.Kind != expr.List {
		refuse(at, "this needs a list, and not %v. For a map, write map_entries(...)", list.Type)
	}
	return b.newColumn(meaning.TypeOf(call(at, expr.OpElement, list, number(1))))
}

// pack returns the struct of a call of struct_pack.
func pack(t *term, values []*expr.Expr) *expr.Expr {
	e := call(t.at, expr.OpPack, values...)
	for i, arg := range t.args {
		if arg.kind != namedTerm && arg.kind != columnTerm && arg.kind != memberTerm {
			refuse(arg.at, "a member needs a name: write name := value")
		}
		if e.Type.Names[i] = arg.text; arg.text == "" {
			refuse(arg.at, "a member's name cannot be empty")
		}
	}
	if len(placesOf(e.Type.Names)) < len(values) {
		refuse(t.at, "two members of the struct have the same name")
	}
	return e
}

// An unnesting collects the lists of a SELECT whose elements are to stand side by side.
type unnesting struct {
	Unnest
	elements map[int]*expr.Expr // by the shape of the term
	isDeep   bool               // one of the lists is flattened
}

func (u *unnesting) onto(rows Node) Node {
	if u.Lists == nil {
		return rows
	}
	u.Input = rows
	return &u.Unnest
}

// unnested returns the value of an unnestTerm, given its list. That reads the columns of g, unless that is nil.
func (b *binder) unnested(t *term, list *expr.Expr, g *grouping) *expr.Expr {
	u := &t.block.unnesting
	if g != nil {
		u = &g.unnesting
	}
	if element := u.elements[t.shape]; element != nil {
		return element
	}
	if list.Type.Kind == expr.Null {
		list = call(t.at, "list_value")
	}
	if list.Type.Kind == expr.Struct || t.text == recursively {
		refuse(t.at, "this unnest can give several columns, so it must stand by itself in SELECT")
	}
	element := b.elementOf(t.at, list)
	if !b.peeking {
		if u.elements == nil {
			u.elements = map[int]*expr.Expr{}
		}
		u.Lists, u.Out, u.elements[t.shape] = append(u.Lists, list), append(u.Out, element), element
		if u.isDeep = u.isDeep || t.text == flattened; u.isDeep && len(u.Lists) > 1 { // DuckDB would pair them level by level.
			refuse(t.at, "a recursive unnest of nested lists cannot stand beside another unnest: unnest the outer lists in a subquery, and the inner ones around that")
		}
	}
	return element
}

// peek returns the type of a resolved term before it is known whether its SELECT has groups. It adds nothing to the query.
func (b *binder) peek(t *term) expr.Type {
	defer func(before bool) { b.peeking = before }(b.peeking)
	b.peeking = true
	b.spend(t.at, t.below+1)
	return meaning.TypeOf(b.typeOf(t, nil))
}

// recursively is the text of an unnestTerm that takes apart all lists of lists, and then all structs.
// It is resolved to the unnest of one list, which is flattened if it was of lists.
const recursively, flattened = "recursively", "flattened"

// withoutStructs returns the columns that one of a SELECT stands for, if it is the unnest of a struct or a recursive one.
func (k *block) withoutStructs(c column) []column {
	t := c.value
	if t.kind != unnestTerm {
		return []column{c}
	}
	whole := t.args[0]
	held := k.peek(whole)
	if held.Kind == expr.List && t.text == recursively {
		elements := term{kind: unnestTerm, at: t.at, block: k}
		for held = held.Children[0]; held.Kind == expr.List; held = held.Children[0] {
			whole, elements.text = k.resolved(term{kind: functionTerm, at: t.at, text: "flatten"}, whole), flattened
		}
		whole = k.resolved(elements, whole)
		c.value = whole
	}
	if held.Kind != expr.Struct {
		return []column{c}
	}
	return k.membersOf(whole, t.text == recursively)
}

// membersOf returns a column for each member of a struct. If deep, those that are structs are taken apart too.
func (b *binder) membersOf(whole *term, deep bool) (columns []column) {
	held := b.peek(whole)
	for i, name := range held.Names {
		if member := b.resolved(term{kind: memberTerm, at: whole.at, text: name, member: i + 1}, whole); deep && held.Children[i].Kind == expr.Struct {
			columns = append(columns, b.membersOf(member, deep)...)
		} else {
			columns = append(columns, column{name: name, value: member})
		}
	}
	return columns
}
