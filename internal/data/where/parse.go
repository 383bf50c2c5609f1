package where

import (
	"bytes"
	"slices"
	"strings"

	"lockstep/internal/data/columnar"
)

// Compile returns the filter for an expression, or nil if that is empty. An error gives a position in it.
// Own, unless it is nil, has the types of partition columns that schema holds in another type, for the sake of a join.
// The expression means what it does for those.
func Compile(expression string, schema, own *columnar.Schema) (*Filter, error) {
	if expression == "" {
		return nil, nil
	}
	p := parser{expression: expression, tokens: scan(expression), schema: schema, own: own}
	root := p.list("OR", false)
	if p.tokens[0].kind != end {
		p.fail(p.tokens[0], "expected AND, OR or the end")
	}
	if p.err != nil {
		return nil, p.err
	}
	slices.Sort(p.fields)
	return &Filter{expression: expression, own: own, fields: slices.Compact(p.fields), root: root}, nil
}

// A parser descends recursively. Each method that returns a node can return its negation instead.
type parser struct {
	expression  string
	tokens      []token // those that remain, of which the last is the end
	schema, own *columnar.Schema
	fields      []int
	err         error
}

// fail notes the first error, and skips to the end.
func (p *parser) fail(t token, format string, args ...any) {
	if p.err == nil {
		p.err, p.tokens = errorAt(p.expression, t, format, args...), p.tokens[len(p.tokens)-1:]
	}
}

func (p *parser) next() token {
	t := p.tokens[0]
	if t.kind != end {
		p.tokens = p.tokens[1:]
	}
	return t
}

func (p *parser) accept(spelling string) bool {
	found := p.tokens[0].is(spelling)
	if found {
		p.next()
	}
	return found
}

func (p *parser) expect(spelling string) {
	if !p.accept(spelling) {
		p.fail(p.tokens[0], "expected %s", spelling)
	}
}

// list parses operands with OR between them, or with AND, which binds more tightly.
func (p *parser) list(operator string, negated bool) *node {
	n := &node{or: operator == "OR" != negated}
	for more := true; more; more = p.accept(operator) {
		if operator == "OR" {
			n.operands = append(n.operands, p.list("AND", negated))
		} else {
			n.operands = append(n.operands, p.factor(negated))
		}
	}
	return n
}

func (p *parser) factor(negated bool) *node {
	switch {
	case p.accept("NOT"):
		return p.factor(!negated)
	case p.accept("("):
		defer p.expect(")")
		return p.list("OR", negated)
	case p.atColumn():
		return p.predicate(p.column(), negated)
	}
	value, operator := p.literal(), p.next()
	if !operator.is(operators...) {
		p.fail(value.token, "expected a comparison of a column with a literal")
	}
	column := p.column()
	return column.compare(strings.NewReplacer("<", ">", ">", "<").Replace(operator.text), p.keys(column, value)[0], negated)
}

var operators = []string{"=", "==", "<>", "!=", "<", "<=", ">", ">="}

// predicate parses what follows a column.
func (p *parser) predicate(c column, negated bool) *node {
	if p.tokens[0].is(operators...) {
		operator := p.next()
		return c.compare(operator.text, p.keys(c, p.literal())[0], negated)
	}
	if p.accept("IS") {
		null := p.accept("NOT") == negated
		p.expect("NULL")
		c.null, c.lowest = null, !null
		return c.node()
	}
	not := p.accept("NOT")
	switch negated = negated != not; {
	case p.accept("BETWEEN"):
		low := p.literal()
		p.expect("AND")
		keys := p.keys(c, low, p.literal())
		if keys[0] == nil || keys[1] == nil || bytes.Compare(keys[0], keys[1]) > 0 {
			return &node{or: negated, operands: []*node{c.compare(">=", keys[0], negated), c.compare("<=", keys[1], negated)}}
		}
		// As one range it can rule out floats, which always might be above the lower end, as NaN is.
		c.lowest, c.cuts = negated, [][]byte{keys[0], after(keys[1])}
		return c.node()
	case p.accept("IN"):
		p.expect("(")
		var values []literal
		for more := true; more; more = p.accept(",") {
			values = append(values, p.literal())
		}
		p.expect(")")
		return c.in(p.keys(c, values...), negated)
	case !not && (c.leaf.Kind == columnar.Bool || c.spellsBooleans):
		return c.in(p.keys(c, literal{token: c.name, typeName: boolean, value: "true"}), negated)
	}
	p.fail(p.tokens[0], "expected =, <>, <, <=, >, >=, BETWEEN, IN or IS")
	return nil
}

func (p *parser) atColumn() bool {
	t := p.tokens[0]
	isLiteral := t.is("NULL", "TRUE", "FALSE") || t.is(typeNames...) && p.tokens[1].kind == text
	return t.kind == quotedName || t.kind == word && !isLiteral
}

// A column is a field that an expression names.
type column struct {
	comparison
	name     token
	leaf     *columnar.Leaf
	typeName string
	zoned    bool
	// spellsBooleans says that it has no strings but true and false, which DuckDB casts where it needs a boolean.
	spellsBooleans bool
}

func (p *parser) column() column {
	isName := p.atColumn()
	c := column{name: p.next(), leaf: new(columnar.Leaf)}
	named := func(f columnar.Field) bool { return columnar.SameName(f.Name, c.name.text) }
	if !slices.ContainsFunc(p.schema.Fields, named) {
		named = func(f columnar.Field) bool { return columnar.SimilarName(f.Name, c.name.text) }
	}
	c.field = slices.IndexFunc(p.schema.Fields, named)
	switch {
	case !isName:
		p.fail(c.name, "expected a column")
	case p.tokens[0].is("(", "."):
		p.fail(c.name, "functions and the members of columns are not supported")
	case c.field < 0:
		p.fail(c.name, "the table has no column %q", c.name.text)
	case slices.ContainsFunc(p.schema.Fields[c.field+1:], named):
		p.fail(c.name, "the table has two columns called %q", c.name.text)
	default:
		field := p.schema.Fields[c.field]
		p.fields, c.column, c.typeName = append(p.fields, c.field), field.First, field.Type
		c.nullable = !strings.HasPrefix(field.Type, "required ") && !strings.HasPrefix(field.Type, "repeated ")
		if !field.Nested {
			c.leaf = &p.schema.Leaves[field.First]
			c.key, c.zoned = keyFuncOf(c.leaf), c.leaf.Zoned
		}
		if p.own != nil && p.own.Find(field.Name) >= 0 {
			own, held := p.own.Fields[p.own.Find(field.Name)], c.leaf
			c.leaf, c.typeName = &p.own.Leaves[own.First], own.Type
			c.key, c.spellsBooleans = keyFuncAs(c.leaf, held), held.Kind == columnar.Bool
		}
	}
	return c
}

func (c column) node() *node { return &node{comparison: &c.comparison} }

// after returns the least key that is above another.
func after(key []byte) []byte { return append(slices.Clip(key), 0) }

// compare returns the node for an operator and a key, which is nil for NULL.
func (c column) compare(operator string, key []byte, negated bool) *node {
	below, equal, above := strings.Contains(operator, "<"), strings.Contains(operator, "="), strings.Contains(operator, ">")
	switch {
	case key == nil:
	case below == above:
		return c.in([][]byte{key}, negated != (below || operator == "!="))
	case below == equal:
		c.lowest, c.cuts = below != negated, [][]byte{after(key)}
	default:
		c.lowest, c.cuts = below != negated, [][]byte{key}
	}
	return c.node()
}

func (c column) in(keys [][]byte, negated bool) *node {
	isNull := func(key []byte) bool { return key == nil }
	if negated && slices.ContainsFunc(keys, isNull) {
		return c.node() // No value is known to differ from NULL.
	}
	keys = slices.DeleteFunc(keys, isNull)
	slices.SortFunc(keys, bytes.Compare)
	for _, key := range slices.CompactFunc(keys, bytes.Equal) {
		if last := len(c.cuts) - 1; last >= 0 && bytes.Equal(c.cuts[last], key) {
			c.cuts[last] = after(key)
		} else {
			c.cuts = append(c.cuts, key, after(key))
		}
	}
	c.lowest = negated
	return c.node()
}

func (p *parser) literal() literal {
	t := p.next()
	l := literal{token: t, value: t.text}
	if t.is("-", "+") && p.tokens[0].kind == number {
		l.value, l.kind = l.value+p.next().text, number
	}
	switch {
	case t.is("NULL"):
		l.typeName = null
	case t.is("TRUE", "FALSE"):
		l.typeName = boolean
	case l.kind == number && strings.ContainsAny(l.value, "eE"):
		l.typeName = double
	case l.kind == number:
		l.typeName = exact
	case t.is(typeNames...) && p.tokens[0].kind == text:
		l.typeName, l.value = strings.ToUpper(t.text), p.next().text
	case t.is("'", `"`):
		p.fail(t, "the quote is not closed")
	case t.kind != text:
		p.fail(t, "expected a literal, such as 5, 'PASS' or DATE '2024-02-29'")
	case p.accept("::"):
		name := p.next()
		if !name.is(typeNames...) {
			p.fail(name, "expected one of %s", strings.Join(typeNames, ", "))
		}
		l.typeName = strings.ToUpper(name.text)
	}
	return l
}

// keys returns the keys of the literals that a column is compared with in one predicate, with nil for NULL.
func (p *parser) keys(c column, values ...literal) [][]byte {
	keys := make([][]byte, len(values))
	// DuckDB compares them all in one type.
	asDouble := slices.ContainsFunc(values, func(l literal) bool { return l.typeName == double })
	asBoolean := c.spellsBooleans && slices.ContainsFunc(values, func(l literal) bool { return l.typeName == boolean })
	if asBoolean {
		c.leaf = &columnar.Leaf{Kind: columnar.Bool}
	}
	for i, l := range values {
		if l.typeName == null || c.leaf.Kind == columnar.Null {
			continue
		}
		var hint string
		if keys[i], hint = l.keyFor(c, asDouble); hint != "" {
			p.fail(l.token, "column %q is %s, and cannot be compared with this: %s", c.name.text, c.typeName, hint)
		} else if asBoolean {
			keys[i] = c.key(new(keyBuffer), keys[i])
		}
	}
	return keys
}
