package sql

import (
	"fmt"

	"lockstep/internal/data/columnar"
	"lockstep/internal/engine/expr"
)

const aboutFunctions = "docs/functions.md lists those that are"

// call parses a name and what follows it in parentheses.
func (p *parser) call() *term {
	name := p.next()
	t := term{kind: functionTerm, at: name.at, text: columnar.LowerName(name.text)}
	switch name.key {
	case "exists":
		return term{kind: subqueryTerm, text: existsSubquery, at: t.at, query: parenthesized(p, p.query)}.over()
	case "grouping", "grouping_id":
		return term{kind: groupingTerm, at: t.at}.over(parenthesized(p, p.expressions)...)
	case "cast", "try_cast":
		return parenthesized(p, func() *term { return p.cast(name.key == "try_cast") })
	case "unnest", "generate_subscripts":
		return p.unnest(t)
	case "extract":
		return parenthesized(p, p.extract)
	case "substring":
		return t.over(parenthesized(p, p.substring)...)
	case "position":
		return t.over(parenthesized(p, p.position)...)
	case "trim":
		return parenthesized(p, func() *term { return p.trim(t.at) })
	}
	_, isWindowed := windowFunctions[t.text]
	if _, ok := expr.AggregateFunction(expr.Op(t.text)); ok || isWindowed {
		return p.aggregate(t)
	}
	if f, _ := expr.Function(expr.Op(t.text)); !f.IsCalled(expr.Op(t.text)) {
		p.lack(t.at, fmt.Sprintf("the function %.40q", name.text), aboutFunctions)
		return p.skipCall(t.at)
	}
	args := parenthesized(p, p.arguments)
	if t.text == "ifnull" && len(args) == 2 { // DuckDB names its column so.
		t.text = "coalesce"
	}
	return t.over(args...)
}

func (p *parser) arguments() []*term {
	if p.peek().key == ")" {
		return nil
	}
	return list(p, p.argument)
}

func (p *parser) cast(orNull bool) *term {
	value := p.expression()
	p.expect("as")
	t := p.typeName()
	if orNull && t.to.Kind == expr.List {
		refuse(t.at, "TRY_CAST to a list is not supported: write [TRY_CAST(x AS ...) FOR x IN list]")
	} else if orNull {
		t.kind = tryCastTerm
	}
	return t.over(value)
}

func (p *parser) extract() *term {
	part := p.peek()
	if part.kind != stringToken && !isName(part) {
		p.unexpected("a part such as year")
	}
	p.next()
	if unit, ok := units[part.key]; ok {
		part.text = unit.part
	}
	p.expect("from")
	return term{kind: extractTerm, at: part.at, text: part.text}.over(p.expression())
}

func (p *parser) substring() []*term {
	args := p.expressions()
	if len(args) == 1 && p.accept("from") {
		if args = append(args, p.expression()); p.accept("for") {
			args = append(args, p.expression())
		}
	}
	return args
}

// position parses part IN text, and returns the text first.
func (p *parser) position() []*term {
	part := p.operators(concatLevel)
	p.expect("in")
	return []*term{p.expression(), part}
}

// trim parses [BOTH | LEADING | TRAILING] [characters] FROM text, or a list of arguments.
func (p *parser) trim(at int) *term {
	name := "trim"
	if side, ok := map[string]string{"both": "trim", "leading": "ltrim", "trailing": "rtrim"}[p.peek().key]; ok {
		name = side
		p.next()
	}
	p.skip("from")
	args := p.expressions()
	if len(args) == 1 && p.accept("from") {
		args = []*term{p.expression(), args[0]}
	}
	return function(at, name, args...)
}

// An aggregateCall says how an aggregate was written. The arguments of its term are its values, then the keys of its ORDER BY, and then any filter.
type aggregateCall struct {
	distinct bool
	values   int
	order    []orderItem // without their values
}

// parts returns a call's arguments.
func (t term) parts() (values, keys []*term, filter *term) {
	values, keys = t.args[:t.call.values], t.args[t.call.values:]
	if n := len(t.call.order); len(keys) > n {
		return values, keys[:n], keys[n]
	}
	return values, keys, nil
}

func (p *parser) aggregate(t term) *term {
	p.expect("(")
	var args []*term
	t.kind, t.call = aggregateTerm, &aggregateCall{distinct: !p.skip("all") && p.skip("distinct")}
	_, isWindowed := windowFunctions[t.text]
	if t.text != "count" && !isWindowed || t.call.distinct || (isWindowed || !p.accept("*")) && p.peek().key != ")" {
		args = p.expressions()
	}
	if t.call.values = len(args); args != nil && p.accept("order by") {
		t.call.order = list(p, p.orderItem)
	}
	for i, item := range t.call.order {
		args, t.call.order[i].value = append(args, item.value), nil
	}
	ignoreNulls := p.skip("ignore nulls")
	isWindowed = ignoreNulls || p.skip("respect nulls") || isWindowed
	p.expect(")")
	if p.skip("filter (") {
		p.skip("where")
		args = append(args, p.expression())
		p.expect(")")
	}
	if isWindowed || p.peek().key == "over" {
		return p.over(*t.over(args...), ignoreNulls)
	}
	return t.over(args...)
}
