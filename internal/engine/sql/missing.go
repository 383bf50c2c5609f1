package sql

import (
	"fmt"
	"slices"
	"strings"

	"lockstep/internal/engine/expr"
)

// A refusal names all that the language lacks for a query, so that its author need not find each by another try.
// The parser goes on after a function that it does not know. After any other refusal, the rest of the text is searched for words.

// A lack is a function or a keyword that is not supported, and its first place.
type lack struct {
	at           int
	what, advice string
}

func (p *parser) lack(at int, what, advice string) {
	const most = 100
	if len(p.lacks) < most && !slices.ContainsFunc(p.lacks, func(l lack) bool { return strings.EqualFold(l.what, what) }) {
		p.lacks = append(p.lacks, lack{at, what, advice})
	}
}

// skipCall skips the parentheses of an unknown function, whose syntax may be its own. It returns a term that stands in for the call.
func (p *parser) skipCall(at int) *term {
	for open, before := 0, (token{}); p.peek().kind != endToken; {
		switch before = p.search(before); before.key {
		case "(":
			open++
		case ")":
			open--
		}
		if open == 0 {
			break
		}
	}
	return null(at)
}

// beforeValue has what an expression can follow. A name and a parenthesis after anything else may be a table and its columns.
var beforeValue = wordSet("select distinct where having by on and or not when then else case between ( [ = <> != < <= > >= + - * / // % ||")

// ownSyntax has the words before a parenthesis that are no function of package expr.
var ownSyntax = wordSet("exists cast try_cast extract between interval values unnest generate_subscripts percentile_cont percentile_disc approx_count_distinct approx_quantile grouping grouping_id rollup cube")

// search takes the next token, and notes it if it is a function or a keyword that is not supported.
func (p *parser) search(before token) token {
	t := p.next()
	name := expr.Op(t.key)
	f, _ := expr.Function(name)
	_, isAggregate := expr.AggregateFunction(name)
	_, isWindowed := windowFunctions[t.key]
	switch isCall := p.peek().key == "("; {
	case t.kind != wordToken, before.key == ".", before.key == "as":
	case advice[t.key] != "" && (reserved[t.key] || isCall):
		p.lack(t.at, strings.ToUpper(t.key), advice[t.key])
	case isCall && isName(t) && !ownSyntax[t.key] && !isAggregate && !isWindowed && !f.IsCalled(name) && (beforeValue[before.key] || before.key == "," && !p.atTableNames()):
		p.lack(t.at, fmt.Sprintf("the function %.40q", t.text), aboutFunctions)
	}
	return t
}

// atTableNames reports whether the columns of a WITH table come next.
func (p *parser) atTableNames() bool {
	n := 1
	for isName(p.peekAt(n)) && p.peekAt(n+1).key == "," {
		n += 2
	}
	return p.peekAt(n+1).key == ")" && p.peekAt(n+2).key == "as" && p.peekAt(n+3).key == "("
}

// whole calls parse, and refuses the text if that has, or if anything is lacking.
func (p *parser) whole(parse func()) {
	var stop error
	func() {
		defer catch(p.lexer.text, &stop)
		parse()
	}()
	var first *Error
	if stop != nil {
		first = stop.(*Error) //nolint:errorlint // catch wraps nothing.
		var unreadable error  // The rest need not consist of tokens.
		func() {
			defer catch(p.lexer.text, &unreadable)
			for before := (token{}); p.peek().kind != endToken; {
				before = p.search(before)
			}
		}()
	}
	var others []string
	if len(p.lacks) > 0 && (first == nil || p.lacks[0].at < first.Offset) {
		if first != nil && !slices.ContainsFunc(p.lacks, func(l lack) bool { return l.at == first.Offset }) {
			others = append(others, fmt.Sprintf("At line %d, column %d, %s", first.Line, first.Column, first.Reason))
		}
		first = &Error{Offset: p.lacks[0].at, Reason: p.lacks[0].what + " is not supported: " + p.lacks[0].advice}
	}
	if first == nil {
		return
	}
	var names []string
	for _, l := range p.lacks {
		if l.at != first.Offset && !strings.HasPrefix(first.Reason, l.what+" ") {
			names = append(names, l.what)
		}
	}
	if names != nil {
		others = slices.Insert(others, 0, "Also not supported: "+listed(names, "and"))
	}
	refuse(first.Offset, "%s", strings.Join(append([]string{first.Reason}, others...), ". "))
}
