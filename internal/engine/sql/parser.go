package sql

import (
	"slices"
	"strconv"
	"strings"
)

// A parser descends recursively, and never goes back.
type parser struct {
	lexer   lexer
	ahead   []token  // those that were looked at and not yet taken
	tried   []string // the keywords and symbols that would have been taken in place of the next token
	taken   []byte   // all tokens so far, without spaces and comments. Words keep their case, which a map's key or a member needs
	depth   int
	lacks   []lack
	windows map[string]*windowSpec // of the SELECT, by the lower case of their names
}

func (p *parser) peek() token { return p.peekAt(0) }

func (p *parser) peekAt(n int) token {
	for len(p.ahead) <= n {
		p.ahead = append(p.ahead, p.lexer.next())
	}
	return p.ahead[n]
}

func (p *parser) next() token {
	t := p.peek()
	p.taken = append(append(p.taken, 0, byte(t.kind)), t.text...) // No query has a 0.
	p.ahead, p.tried = slices.Delete(p.ahead, 0, 1), p.tried[:0]
	return t
}

// skip takes a symbol, or some words, if they come next. Unlike accept, it does not offer them in a refusal.
func (p *parser) skip(keys string) bool {
	first, rest, _ := strings.Cut(keys, " ")
	if p.peek().key != first {
		return false
	}
	if p.next(); rest != "" {
		p.expect(rest)
	}
	return true
}

func (p *parser) accept(keys string) bool {
	p.tried = append(p.tried, keys)
	return p.skip(keys)
}

func (p *parser) expect(keys string) {
	if !p.accept(keys) {
		p.unexpected()
	}
}

const (
	aboutJoins = "the joins are INNER, LEFT, RIGHT, FULL, SEMI and ANTI, with ON, USING or NATURAL, and CROSS JOIN and commas"
	aboutStars = "list the columns"
)

// advice says what to write in place of keywords that DuckDB has.
var advice = map[string]string{
	"asof": aboutJoins, "positional": aboutJoins,
	"rename": aboutStars,
}

// unexpected refuses the next token, and says what could have come there: all that was tried, and some other things.
func (p *parser) unexpected(others ...string) {
	t := p.peek()
	if text, ok := advice[t.key]; ok {
		refuse(t.at, "%s is not supported: %s", strings.ToUpper(t.key), text)
	}
	var expected []string
	for _, keys := range p.tried {
		if keys = strings.ToUpper(keys); len(keys) == 1 {
			keys = strconv.Quote(keys)
		}
		if !slices.Contains(expected, keys) {
			expected = append(expected, keys)
		}
	}
	all := listed(append(expected, others...), "or")
	if t.kind == endToken {
		refuse(t.at, "the text ends too soon: expected %s", all)
	}
	refuse(t.at, "%.40q is not supported here: expected %s", t.text, all)
}

// descend counts a level of recursion, until ascend.
func (p *parser) descend() {
	p.depth++
	checkDepth(p.peek().at, p.depth, p.lexer.filter)
}

func (p *parser) ascend() { p.depth-- }

func isName(t token) bool { return t.kind == quotedToken || t.kind == wordToken && !reserved[t.key] }

// name takes one that is not reserved. What says what was expected.
func (p *parser) name(what string) token {
	t := p.peek()
	if reserved[t.key] {
		what += "; as a name, it needs double quotes"
	}
	if !isName(t) {
		p.unexpected(what)
	}
	return p.next()
}

// label takes a name where even a reserved word is one.
func (p *parser) label() token {
	if p.peek().kind == wordToken {
		return p.next()
	}
	return p.name("a name")
}

// afterList is what may follow a list. As in DuckDB, a comma before it is ignored.
var afterList = wordSet(") ] } ; from where group having window qualify union intersect except order limit offset fetch")

// list parses one or more items with commas between them.
func list[T any](p *parser, item func() T) []T {
	items := []T{item()}
	for p.accept(",") && (p.lexer.filter || p.peek().kind != endToken && !afterList[p.peek().key]) {
		items = append(items, item())
	}
	return items
}

func parenthesized[T any](p *parser, inner func() T) T {
	p.expect("(")
	v := inner()
	p.expect(")")
	return v
}

// subquery returns the query that parse does, with the tokens from some place in taken on.
func (p *parser) subquery(from int, parse func() *query) *query {
	q := parse()
	q.tokens = p.taken[from:]
	return q
}

// enclosedQuery parses a query in an expression, and its parentheses.
func (p *parser) enclosedQuery() *query {
	return parenthesized(p, func() *query { return p.subquery(len(p.taken), p.query) })
}

func (p *parser) columnNames() []token {
	return parenthesized(p, func() []token { return list(p, func() token { return p.name("a column's name") }) })
}
