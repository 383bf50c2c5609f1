package sql

import (
	"fmt"
	"slices"
	"strings"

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
		return term{kind: subqueryTerm, text: existsSubquery, at: t.at, query: p.enclosedQuery()}.over()
	case "grouping", "grouping_id":
		return term{kind: groupingTerm, at: t.at}.over(parenthesized(p, p.expressions)...)
	case "cast", "try_cast":
		return parenthesized(p, func() *term { return p.cast(name.key == "try_cast") })
	case "unnest", "generate_subscripts":
		return p.unnest(t)
	case "percentile_cont", "percentile_disc":
		return p.percentile(t)
	case "approx_count_distinct", "approx_quantile":
		return p.exactly(t)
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
		return ofEachFraction(p.aggregate(t))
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

// method parses a call whose first argument stands before it, with a dot.
func (p *parser) method(first *term) *term {
	name := p.label()
	if f, _ := expr.Function(expr.Op(name.key)); !f.IsCalled(expr.Op(name.key)) {
		p.lack(name.at, fmt.Sprintf("the function %.40q after a dot", name.text), aboutFunctions)
		return p.skipCall(name.at)
	}
	rest := parenthesized(p, p.arguments)
	t := function(name.at, name.key, append([]*term{first}, rest...)...)
	if name.key == "ifnull" && len(rest) == 1 { // DuckDB names its column so.
		t.text = "coalesce"
	}
	if first.kind == nameTerm {
		return t.spelledAs(first, ".", identifier(name.key), "(", rest, ")")
	}
	return t
}

// percentile parses what follows percentile_cont or percentile_disc.
func (p *parser) percentile(t term) *term {
	fraction := parenthesized(p, p.expression)
	p.expect("within group ( order by")
	item := p.orderItem()
	if p.expect(")"); item.descending {
		refuse(t.at, "%s is supported only in ascending order", t.text)
	}
	t.kind, t.text, t.call = aggregateTerm, strings.Replace(t.text, "percentile", "quantile", 1), &aggregateCall{values: 2}
	return ofEachFraction(t.over(item.value, fraction)).spelledAs(t.text, "(", fraction, " ORDER BY ", item.value, item.spelled, ")")
}

// ofEachFraction makes a list of the quantiles of a call that has a list of fractions.
func ofEachFraction(t *term) *term {
	if !strings.HasPrefix(t.text, "quantile") || t.call.values != 2 || t.args[1].kind != functionTerm || t.args[1].text != "list_value" || t.args[1].args == nil {
		return t
	}
	each := mapped(t.args[1].args, func(fraction *term) *term { return t.over(slices.Concat(t.args[:1], []*term{fraction}, t.args[2:])...) })
	return term{kind: caseTerm, at: t.at}.over(operator(t.at, isNotNull, each[0]), function(t.at, "list_value", each...), null(t.at)).spelledAs(t)
}

// exactly parses the call of an approximate aggregate, and returns the exact one.
func (p *parser) exactly(t term) *term {
	written := p.aggregate(t)
	exact := *written
	exact.text, exact.call = "quantile_disc", new(*written.call)
	if t.text == "approx_count_distinct" {
		exact.text, exact.call.distinct = "count", true
	}
	return ofEachFraction(&exact).spelledAs(written)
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
