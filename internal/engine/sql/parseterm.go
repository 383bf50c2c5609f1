package sql

import (
	"fmt"
	"strconv"
	"strings"

	"lockstep/internal/engine/expr"
)

// How tightly operators bind, from the loosest.
const (
	orLevel = iota + 1
	andLevel
	notLevel
	isLevel
	comparisonLevel
	inLevel // also BETWEEN and patterns
	concatLevel
	bitLevel
	sumLevel
	productLevel
	powerLevel
	signLevel
)

// infixes are the operators that follow an operand.
var infixes = map[string]struct {
	level int
	op    expr.Op
}{
	"or": {orLevel, expr.OpOr}, "and": {andLevel, expr.OpAnd}, "is": {isLevel, expr.OpIsNull}, "isnull": {isLevel, expr.OpIsNull}, "notnull": {isLevel, isNotNull},
	"=": {comparisonLevel, expr.OpEqual}, "==": {comparisonLevel, expr.OpEqual}, "<>": {comparisonLevel, expr.OpNotEqual}, "!=": {comparisonLevel, expr.OpNotEqual},
	"<": {comparisonLevel, expr.OpLess}, "<=": {comparisonLevel, expr.OpLessEqual}, ">": {comparisonLevel, expr.OpGreater}, ">=": {comparisonLevel, expr.OpGreaterEqual},
	"not": {inLevel, expr.OpNot}, "in": {inLevel, expr.OpIn}, "between": {inLevel, expr.OpBetween}, "like": {level: inLevel},
	"ilike": {level: inLevel}, "similar": {level: inLevel}, "~": {level: inLevel}, "!~": {level: inLevel},
	"&": {bitLevel, "&"}, "|": {bitLevel, "|"}, "<<": {bitLevel, "<<"}, ">>": {bitLevel, ">>"}, "**": {powerLevel, "**"}, "^": {powerLevel, "^"},
	"||": {concatLevel, expr.OpConcat}, "+": {sumLevel, expr.OpAdd}, "-": {sumLevel, expr.OpSubtract},
	"*": {productLevel, expr.OpMultiply}, "/": {productLevel, expr.OpDivide}, "//": {productLevel, expr.OpQuotient}, "%": {productLevel, expr.OpRemainder},
}

var otherOperators, quantifiers = wordSet("-> ! @"), wordSet("any some all")

func (p *parser) expression() *term {
	t := p.operators(orLevel)
	if !p.lexer.filter { // which repeats no term
		checkTerms(t.at, t.below)
	}
	return t
}

// operators parses an expression, up to an operator that binds more loosely than a level.
func (p *parser) operators(loosest int) *term {
	p.descend()
	defer p.ascend()
	if t := p.peek(); t.key == "not" && loosest > notLevel {
		refuse(t.at, "NOT and its operand need parentheses here")
	}
	left, last := p.prefixed(), signLevel
	for {
		t := p.peek()
		infix := infixes[t.key]
		switch {
		case otherOperators[t.key]:
			refuse(t.at, "this operator is not supported: %s", aboutFunctions)
		case infix.level < loosest:
			return left
		case infix.level > last, infix.level == last && (last == comparisonLevel || last == inLevel):
			refuse(t.at, "%q cannot follow a comparison: use AND, or parentheses", t.text)
		}
		switch last = infix.level; last {
		case orLevel, andLevel:
			args := []*term{left}
			for p.skip(t.key) {
				args = append(args, p.operators(last+1))
			}
			left = operator(t.at, infix.op, args...)
		case isLevel:
			if t.key == "is" {
				left = p.is(left)
			} else if p.lexer.filter {
				p.unexpected("IS NULL")
			} else {
				left = operator(p.next().at, infix.op, left)
			}
		case inLevel:
			left = p.membership(left)
		default:
			if p.next(); last == comparisonLevel && quantifiers[p.peek().key] && !p.lexer.filter {
				left = p.quantified(t.at, infix.op, left)
			} else {
				left = operator(t.at, infix.op, left, p.operators(last+1))
			}
		}
	}
}

// prefixed parses an operand, with any NOT or sign before it.
func (p *parser) prefixed() *term {
	switch t := p.peek(); {
	case p.skip("not"):
		return operator(t.at, expr.OpNot, p.operators(notLevel))
	case p.lexer.filter:
		return p.filterOperand()
	case p.skip("~"):
		return operator(t.at, "~", p.operators(sumLevel))
	case p.skip("-"), p.skip("+"):
		operand := p.operators(signLevel)
		if t.key == "-" && operand.kind == numberTerm {
			return &term{kind: numberTerm, at: t.at, text: strings.TrimPrefix("-"+operand.text, "--")}
		}
		return operator(t.at, expr.Op(t.key), operand)
	}
	value := p.primary()
	for at := p.peek().at; ; at = p.peek().at {
		if p.peek().key == "." && p.peekAt(2).key == "(" && p.skip(".") {
			value = p.method(value)
		} else if p.skip(".") {
			value = term{kind: memberTerm, at: at, text: p.label().text}.over(value)
		} else if p.skip("[") {
			value = p.subscript(at, value)
			p.expect("]")
		} else {
			break
		}
	}
	for p.skip("::") {
		value = p.typeName().over(value)
	}
	return value
}

// is parses IS and what follows it.
func (p *parser) is(value *term) *term {
	at, not := p.next().at, p.accept("not")
	either := func(first bool, a, b expr.Op) expr.Op { return map[bool]expr.Op{true: a, false: b}[first] }
	switch word := p.peek(); {
	case p.accept("null"):
	case p.lexer.filter:
		p.unexpected()
	case p.accept("true"), p.accept("false"):
		truth := term{kind: castTerm, at: at, text: "BOOLEAN", spelled: "BOOLEAN", to: &expr.Type{Kind: expr.Boolean}}.over(value)
		return operator(at, either(not, expr.OpDistinct, notDistinct), truth, &term{kind: wordTerm, at: word.at, text: word.key})
	default:
		p.expect("distinct from")
		return operator(at, either(not, notDistinct, expr.OpDistinct), value, p.operators(comparisonLevel))
	}
	return operator(at, either(not, isNotNull, expr.OpIsNull), value)
}

func function(at int, name string, args ...*term) *term {
	return term{kind: functionTerm, at: at, text: name}.over(args...)
}

// membership parses [NOT] IN, BETWEEN or a pattern.
func (p *parser) membership(value *term) (t *term) {
	at, not := p.peek().at, p.skip("not")
	switch key := p.peek().key; {
	case p.accept("like"), p.accept("ilike"):
		pattern := p.operators(concatLevel)
		if p.skip("escape") {
			t = function(at, key+"_escape", value, pattern, p.operators(concatLevel))
		} else if not {
			return operator(at, expr.Op("not "+key), value, pattern)
		} else {
			return operator(at, expr.Op(key), value, pattern)
		}
	case p.accept("similar to"):
		t = function(at, "regexp_full_match", value, p.operators(concatLevel))
	case !not && (p.skip("~") || p.skip("!~")):
		t, not = function(at, "regexp_matches", value, p.operators(concatLevel)), key == "!~"
	case p.accept("between"):
		low := p.operators(concatLevel)
		p.expect("and")
		t = operator(at, expr.OpBetween, value, low, p.operators(concatLevel))
	case !p.accept("in"):
		p.unexpected()
	case p.peek().key != "(" && !p.lexer.filter:
		t = function(at, "contains", p.operators(concatLevel), value)
	default:
		t = parenthesized(p, func() *term { return p.among(at, value) })
	}
	if not {
		return operator(at, expr.OpNot, t)
	}
	return t
}

// among parses what IN has in parentheses: a query, or a list. Both can begin with a query in parentheses of its own.
func (p *parser) among(at int, value *term) *term {
	in, from := term{kind: subqueryTerm, text: inSubquery, at: at}, len(p.taken)
	if p.startsQuery(0) {
		in.query = p.subquery(from, p.query)
		return in.over(value)
	}
	items := p.expressions()
	if first := items[0]; len(items) == 1 && first.kind == subqueryTerm && first.text == scalarSubquery {
		in.query = p.subquery(from, func() *query { return p.queryAfter(first.query) })
		return in.over(value)
	}
	return operator(at, expr.OpIn, append([]*term{value}, items...)...)
}

func (p *parser) expressions() []*term { return list(p, p.expression) }

// enclosed parses what an expression has in parentheses: another, or a query.
func (p *parser) enclosed(at int) *term {
	scalar, from := term{kind: subqueryTerm, text: scalarSubquery, at: at}, len(p.taken)
	if p.startsQuery(0) {
		scalar.query = p.subquery(from, p.query)
		return scalar.over()
	}
	t := p.expression()
	if p.skip(",") {
		return term{kind: rowTerm, at: at}.over(append([]*term{t}, p.expressions()...)...)
	}
	if t.kind != subqueryTerm || t.text != scalarSubquery {
		return t
	}
	scalar.query = p.subquery(from, func() *query { return p.queryAfter(t.query) }) // which may turn out to be only its first part
	return scalar.over()
}

func (p *parser) primary() *term {
	t, after := p.peek(), p.peekAt(1)
	switch {
	case t.kind == numberToken:
		return &term{kind: numberTerm, at: t.at, text: p.next().text}
	case t.kind == stringToken:
		return p.stringLiteral()
	case p.skip("null"):
		return null(t.at)
	case p.skip("true"), p.skip("false"):
		return &term{kind: wordTerm, at: t.at, text: t.key}
	case t.key == "(":
		return parenthesized(p, func() *term { return p.enclosed(t.at) })
	case t.key == "interval" && (after.kind == stringToken || after.kind == numberToken || after.key == "("):
		return p.interval()
	case isName(t) && after.kind == stringToken, t.key == "timestamp" && (after.key == "with" || after.key == "without"):
		return p.typeName().over(p.stringLiteral())
	case after.key == "(" && (isName(t) || t.key == "cast" || t.key == "left" || t.key == "right"):
		return p.call()
	case p.skip("["):
		return p.listLiteral(t.at)
	case after.key == "[" && p.skip("array ["):
		all := p.listLiteral(t.at)
		return all.spelledAs("(ARRAY[", all.args, "])")
	case after.key == "(" && p.skip("array"):
		return term{kind: subqueryTerm, text: arraySubquery, at: t.at, query: p.enclosedQuery()}.over()
	case p.skip("{"):
		return p.structLiteral(t.at)
	case after.key == "{" && p.skip("map {"):
		return p.mapLiteral(t.at)
	case t.key == "case":
		return p.cases()
	}
	name := &term{kind: nameTerm, at: t.at, path: []string{p.name("an expression").text}}
	for p.peekAt(2).key != "(" && p.skip(".") {
		name.path = append(name.path, p.label().text)
	}
	return name
}

func null(at int) *term { return &term{kind: wordTerm, at: at, text: "NULL"} }

func (p *parser) stringLiteral() *term {
	if p.peek().kind != stringToken {
		p.unexpected("a string")
	}
	t := p.next()
	return &term{kind: stringTerm, at: t.at, text: t.text}
}

func (p *parser) cases() *term {
	var subject *term
	var args []*term
	at := p.next().at
	if p.peek().key != "when" {
		subject = p.expression()
	}
	p.expect("when")
	for more := true; more; more = p.accept("when") {
		condition := p.expression()
		if subject != nil {
			condition = operator(condition.at, expr.OpEqual, subject, condition)
		}
		p.expect("then")
		args = append(args, condition, p.expression())
	}
	otherwise := null(at)
	if p.accept("else") {
		otherwise = p.expression()
	}
	p.expect("end")
	return term{kind: caseTerm, at: at}.over(append(args, otherwise)...)
}

func (p *parser) interval() *term {
	at, amount := p.next().at, p.next()
	t := &term{kind: intervalTerm, at: at, text: amount.text, spelled: amount.text}
	if amount.kind == stringToken {
		t.spelled = quote(amount.text, "'")
	}
	unit, hasUnit := units[p.peek().key]
	if _, err := strconv.ParseInt(amount.text, 10, 32); hasUnit && err == nil {
		t.text, t.spelled = amount.text+" "+p.next().key, fmt.Sprintf(unit.interval, t.spelled)
	} else if !hasUnit && amount.kind == stringToken {
		t.spelled = "CAST(" + t.spelled + " AS INTERVAL)"
	} else {
		refuse(amount.at, "an interval is supported only as a whole number and a unit, such as INTERVAL 3 MONTH or INTERVAL '3 months'")
	}
	return t
}

// typeName returns a cast that still lacks its argument.
func (p *parser) typeName() term {
	first := p.peek()
	if first.kind != wordToken {
		p.unexpected("a type")
	}
	name := p.next().key
	for _, more := range typeSuffixes[name] {
		if p.skip(more) {
			name += " " + more
		}
	}
	t := term{kind: castTerm, at: first.at, spelled: first.text}
	if standard, ok := standardTypes[name]; ok {
		t.spelled = standard
	}
	var parameters []int
	if p.skip("(") {
		parameters = list(p, func() int {
			n, err := strconv.Atoi(p.peek().text)
			if err != nil || p.peek().kind != numberToken {
				p.unexpected("a whole number")
			}
			p.next()
			return n
		})
		p.expect(")")
		t.spelled += strings.NewReplacer("[", "(", " ", ", ", "]", ")").Replace(fmt.Sprint(parameters))
	}
	to, err := expr.ParseType(name, parameters...)
	check(first.at, err)
	for p.peek().key == "[" && p.peekAt(1).key == "]" && p.skip("[ ]") {
		to, t.spelled = expr.ListOf(to), t.spelled+"[]"
	}
	t.to, t.text = &to, to.String()
	return t
}

var typeSuffixes = map[string][]string{"double": {"precision"}, "timestamp": {"with time zone", "without time zone"}}
