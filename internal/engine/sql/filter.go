package sql

import (
	"slices"
	"strings"

	"lockstep/internal/engine/expr"
)

// A Condition is a predicate, or the AND or the OR of other conditions.
// Each NOT has been moved down to the predicates, so above them NULL can be taken for false.
type Condition struct {
	Predicate *Predicate
	Operands  []Condition
	Or        bool
}

// A Predicate is a part of a filter that tests one column.
type Predicate struct {
	Offset int // of the column's name, in bytes
	Column string
	// Op is a comparison with the column on its left, OpIn, OpBetween or OpIsNull. It is OpColumn for a column that stands alone.
	Op       expr.Op
	Literals []Literal
	Negated  bool
}

// A Literal is a constant as it was written.
type Literal struct {
	Offset int
	Type   string // one of the constants, or that which a string was given, in upper case
	Text   string
}

// Some types of literals.
const (
	Untyped = "" // a string, until it meets a column
	Null    = "NULL"
	Boolean = "BOOLEAN"
	Exact   = "exact"
	Double  = "DOUBLE" // also a number with an exponent
)

// literalTypes are those that a string in a filter can be given, as in DATE '2024-02-29' or 'NaN'::DOUBLE.
var literalTypes = []string{"BLOB", Boolean, "DATE", Double, "FLOAT", "TIME", "TIMESTAMP", "TIMESTAMPTZ", "UUID", "VARCHAR"}

// ParseFilter reads the filter of a table in a join. Its error is an *Error.
//
// A filter is an expression with fewer kinds of operand and no comments, since the join's verifier must read it
// too, with code of its own. No clause can follow it, so a reserved word such as end can name a column.
func ParseFilter(text string) (_ Condition, err error) {
	defer catch(text, &err)
	p := &parser{lexer: lexer{text: text, filter: true}}
	t := p.expression()
	if p.peek().kind != endToken {
		p.unexpected("AND", "OR", "the end")
	}
	return conditionOf(t, false), nil
}

const aboutFilters = "a filter compares a column with literals, by =, <>, <, <=, >, >=, BETWEEN, IN or IS NULL"

func (p *parser) filterOperand() *term {
	t, after := p.peek(), p.peekAt(1)
	literal := func(typeName, text string) *term {
		return &term{kind: literalTerm, at: t.at, spelled: typeName, text: text, inFilter: true}
	}
	switch {
	case t.key == "(":
		inner := parenthesized(p, p.expression)
		if inner.kind == operatorTerm {
			return inner
		}
		return operator(t.at, expr.OpAnd, inner) // so that it can only be a condition
	case p.skip("null"):
		return literal(Null, "")
	case p.skip("true"), p.skip("false"):
		return literal(Boolean, t.key)
	case t.kind == numberToken, after.kind == numberToken && (p.skip("-") || p.skip("+")):
		if strings.ContainsAny(p.peek().text, "eE") {
			return literal(Double, t.key+p.next().text)
		}
		return literal(Exact, t.key+p.next().text)
	case t.kind == wordToken && after.kind == stringToken:
		return literal(p.literalType(), p.next().text)
	case t.kind == stringToken:
		if p.next(); p.skip("::") {
			return literal(p.literalType(), t.text)
		}
		return literal(Untyped, t.text)
	case t.kind != wordToken && t.kind != quotedToken:
		p.unexpected("a column", "a literal such as 5, 'PASS' or DATE '2024-02-29'")
	case after.key == "(" || after.key == ".":
		refuse(t.at, "functions and the members of columns are not supported: %s", aboutFilters)
	}
	return &term{kind: nameTerm, at: t.at, path: []string{p.next().text}, inFilter: true}
}

func (p *parser) literalType() string {
	name := strings.ToUpper(p.peek().key)
	if !slices.Contains(literalTypes, name) {
		p.unexpected(literalTypes...)
	}
	p.next()
	return name
}

func conditionOf(t *term, negated bool) Condition {
	op, args := expr.Op(t.text), t.args
	switch {
	case t.is(expr.OpNot), t.is(expr.OpAnd) && len(args) == 1:
		return conditionOf(args[0], negated != t.is(expr.OpNot))
	case t.is(expr.OpAnd), t.is(expr.OpOr):
		c := Condition{Or: t.is(expr.OpOr) != negated}
		for _, arg := range args {
			c.Operands = append(c.Operands, conditionOf(arg, negated))
		}
		return c
	case t.kind == nameTerm:
		op, args = expr.OpColumn, []*term{t}
	case t.is(isNotNull):
		op, negated = expr.OpIsNull, !negated
	case t.is(expr.OpIsNull), t.is(expr.OpIn), t.is(expr.OpBetween):
	case t.kind != operatorTerm || infixes[t.text].level != comparisonLevel:
		refuse(t.at, aboutFilters)
	case args[0].kind == literalTerm:
		op, args = expr.Op(strings.NewReplacer("<>", "<>", "<", ">", ">", "<").Replace(t.text)), []*term{args[1], args[0]}
	}
	if args[0].kind != nameTerm {
		refuse(args[0].at, "expected a column: %s", aboutFilters)
	}
	predicate := &Predicate{Offset: args[0].at, Column: args[0].path[0], Op: op, Negated: negated}
	for _, arg := range args[1:] {
		if arg.kind != literalTerm {
			refuse(arg.at, "expected a literal, such as 5, 'PASS' or DATE '2024-02-29'")
		}
		predicate.Literals = append(predicate.Literals, Literal{arg.at, arg.spelled, arg.text})
	}
	return Condition{Predicate: predicate}
}
