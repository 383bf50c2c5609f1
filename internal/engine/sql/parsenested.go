package sql

import (
	"math"
	"strconv"

	"lockstep/internal/engine/expr"
)

// spelledAs returns t with the name that some parts make, as speller.write takes them.
func (t term) spelledAs(parts ...any) *term {
	t.spelling = parts
	return &t
}

func numeral(at int, n int64) *term {
	return &term{kind: numberTerm, at: at, text: strconv.FormatInt(n, 10)}
}

// argument parses one of a function: an expression, a lambda, or name := expression.
func (p *parser) argument() *term {
	at := p.peek().at
	switch {
	case p.skip("lambda"):
		names := list(p, p.parameter)
		p.expect(":")
		return lambda(at, names, p.expression())
	case isName(p.peek()) && p.peekAt(1).key == ":=":
		name := p.next().text
		p.next()
		return named(name, p.expression())
	}
	var names []string
	if isName(p.peek()) && p.peekAt(1).key == "->" {
		names = append(names, p.parameter())
	} else if ends := func(n int) bool { return p.peekAt(n).key == ")" && p.peekAt(n+1).key == "->" }; p.peek().key == "(" && p.peekAt(2).key == "," && (ends(4) || p.peekAt(4).key == "," && ends(6)) {
		names = parenthesized(p, func() []string { return list(p, p.parameter) })
	} else {
		return p.expression()
	}
	p.expect("->")
	return lambda(at, names, p.expression())
}

func (p *parser) parameter() string { return p.name("a name for the element").text }

func lambda(at int, names []string, body *term) *term {
	return term{kind: lambdaTerm, at: at, path: names}.over(body)
}

func named(name string, value *term) *term {
	return term{kind: namedTerm, at: value.at, text: name}.over(value)
}

// subscript parses what follows the opening bracket of a position or a slice.
func (p *parser) subscript(at int, whole *term) *term {
	first, last, spelling := numeral(at, 1), numeral(at, math.MaxInt64), []any{whole, "[", "", ":", "", "]"}
	if !p.skip(":") {
		if first = p.expression(); !p.skip(":") {
			return operator(at, expr.OpElement, whole, first)
		}
		spelling[2] = first
	}
	if p.peek().key != "]" {
		last = p.expression()
		spelling[4] = last
	}
	return function(at, "list_slice", whole, first, last).spelledAs(spelling...)
}

// listLiteral parses what follows an opening bracket: elements, or a comprehension.
func (p *parser) listLiteral(at int) *term {
	var elements []*term
	if p.peek().key != "]" {
		elements = p.expressions()
	}
	t := function(at, "list_value", elements...)
	if len(elements) == 1 && p.skip("for") {
		t = p.comprehension(at, elements[0])
	}
	p.expect("]")
	return t
}

func (p *parser) comprehension(at int, value *term) *term {
	names := list(p, p.parameter)
	p.expect("in")
	source := p.expression()
	each := func(name string, list, body *term) *term { return function(at, name, list, lambda(at, names, body)) }
	if !p.accept("if") {
		return each("list_apply", source, value)
	}
	// DuckDB computes both for each element, which keeps the positions.
	condition := p.expression()
	both := each("list_apply", source, function(at, "struct_pack", named("filter", condition), named("result", value)))
	for _, step := range [][2]string{{"list_filter", "filter"}, {"list_apply", "result"}} {
		member := function(at, "struct_extract", &term{kind: nameTerm, at: at, path: []string{"elem"}}, &term{kind: stringTerm, at: at, text: step[1]})
		both = function(at, step[0], both, lambda(at, []string{"elem"}, member))
	}
	if len(names) > 1 {
		return both
	}
	return each("list_apply", each("list_filter", source, condition), value).spelledAs(both)
}

// pairs parses key: value, any number of times, and a closing brace.
func (p *parser) pairs(key func() *term) (keys, values []*term) {
	list(p, func() *term {
		keys = append(keys, key())
		p.expect(":")
		values = append(values, p.expression())
		return nil
	})
	p.expect("}")
	return keys, values
}

func (p *parser) structLiteral(at int) *term {
	names, values := p.pairs(func() *term {
		if p.peek().kind == stringToken {
			return p.stringLiteral()
		}
		return &term{text: p.label().text}
	})
	for i, name := range names {
		values[i] = named(name.text, values[i])
	}
	return function(at, "struct_pack", values...)
}

func (p *parser) mapLiteral(at int) *term {
	keys, values := p.pairs(p.expression)
	return function(at, "map", function(at, "list_value", keys...), function(at, "list_value", values...))
}

// unnest parses the arguments of one in a SELECT.
func (p *parser) unnest(t term) *term {
	t.kind = unnestTerm
	args := parenthesized(p, p.arguments)
	switch {
	case t.text == "generate_subscripts" && len(args) == 2 && args[1].kind == numberTerm && args[1].text == "1":
		t.text = ""
		return t.over(function(t.at, "generate_series", args[1], function(t.at, "len", args[0]))).spelledAs("generate_subscripts(", args, ")")
	case t.text == "unnest" && len(args) == 1:
		t.text = ""
	case t.text == "unnest" && len(args) == 2 && nameOf(args[1]) == `"recursive" := true`:
		t.text = recursively
	default:
		refuse(t.at, "write unnest(list), unnest(list, recursive := true) or generate_subscripts(list, 1)")
	}
	return t.over(args[0])
}

// tableFunction parses what follows the name of one in FROM.
func (p *parser) tableFunction(s *source, name token) {
	if name.key != "unnest" && name.key != "range" && name.key != "generate_series" {
		refuse(s.at, "the only functions in FROM are unnest, range and generate_series: give a file as a table, with --table")
	}
	args := parenthesized(p, p.expressions)
	if s.table, s.list = name.key, function(s.at, name.key, args...); name.key == "unnest" {
		if len(args) > 1 {
			refuse(s.at, "unnest takes one list in FROM. In SELECT, several go side by side")
		}
		s.list = args[0]
	}
	s.ordinality = p.skip("with ordinality")
}

// quantified parses ANY or ALL after a comparison, and a query or a list.
func (p *parser) quantified(at int, op expr.Op, value *term) *term {
	all := p.next().key == "all"
	t := term{kind: subqueryTerm, text: inSubquery, at: at, spelled: string(op)}
	t.query = parenthesized(p, func() *query { return p.subquery(len(p.taken), func() *query { return p.queryOrList(at) }) })
	if !all {
		return t.over(value)
	}
	t.spelled = map[string]string{"=": "<>", "<>": "=", "<": ">=", ">=": "<", ">": "<=", "<=": ">"}[t.spelled]
	return operator(at, expr.OpNot, t.over(value))
}

// queryOrList parses a query, or a list that stands for the query of its elements.
func (p *parser) queryOrList(at int) *query {
	if p.startsQuery(0) {
		return p.query()
	}
	elements := term{kind: unnestTerm, at: at}.over(p.expression())
	return &query{at: at, single: &selection{items: []selectItem{{value: elements}}, from: noFrom(at)}}
}
