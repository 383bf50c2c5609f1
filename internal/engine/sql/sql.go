// Package sql turns the text of a query into a logical tree, whose expressions are those of package expr.
//
// A query means what it does in DuckDB. The language is a small part of DuckDB's, and the rule for the rest is to
// refuse it at its place: nothing is skipped, and no keyword that could change the meaning is taken for a name.
//
// Parse needs no tables, so most refusals come before any is opened. Bind then takes each expression
// through two passes, as DuckDB does. The first resolves its names, after which two expressions can be
// compared, as GROUP BY and ORDER BY require. The second gives it its type.
package sql

import (
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"lockstep/internal/data/columnar"
	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/meaning"
)

// The limits, which bound the time and the stack that a query can take here and in the planner.
const (
	MaxLength = 1 << 20 // bytes of text
	MaxDepth  = 1000    // of parentheses, operators and subqueries within each other, as in DuckDB
	// A program may put each of a filter's thousands of regions in parentheses with those before it.
	maxFilterDepth = 50_000
	// A few lines can use a WITH table or an alias twice, that twice again, and so on. So these count every use.
	MaxTables = 256     // tables and subqueries in all FROM clauses
	MaxTerms  = 1 << 20 // columns, literals and operators
)

// A Statement is a query whose syntax is right.
type Statement struct {
	text  string
	query *query
	// describes says that its result is the columns of the query, and not the rows.
	describes bool
}

// Parse reads one query, as a user typed or saved it. Its error is an *Error.
func Parse(text string) (_ *Statement, err error) {
	text = strings.TrimPrefix(text, "\uFEFF")
	defer catch(text, &err)
	checkText(text)
	p := &parser{lexer: lexer{text: text}}
	s := &Statement{text: text}
	p.whole(func() { s.query, s.describes = p.statement() })
	return s, nil
}

func (p *parser) statement() (q *query, describes bool) {
	if describes = p.skip("describe") || p.skip("desc"); describes {
		q = p.described()
	} else {
		q = p.query()
	}
	if p.accept(";") {
		for p.accept(";") {
		}
		if p.peek().kind != endToken {
			refuse(p.peek().at, "only one query is supported")
		}
	}
	if p.peek().kind != endToken {
		p.unexpected("the end")
	}
	return q, describes
}

// A Table is what the binder knows of one: its schema, and a type for each field.
type Table struct {
	Schema *columnar.Schema
	Types  []expr.Type
}

// Bind is BindTables for tables whose values mean no more than their schemas say.
func (s *Statement) Bind(schemas map[string]*columnar.Schema) (*Query, error) {
	tables := map[string]Table{}
	for name, schema := range schemas {
		tables[name] = Table{Schema: schema, Types: expr.TypesOf(schema)}
	}
	return s.BindTables(tables)
}

// BindTables resolves a statement's names and types, given the tables by name. Its error is an *Error.
func (s *Statement) BindTables(tables map[string]Table) (*Query, error) {
	b := newBinder(tables)
	b.ratios.True = true
	if q, err := s.bind(b); !b.ratios.MetFactor {
		return q, err
	}
	return s.bind(newBinder(tables))
}

func (s *Statement) bind(b *binder) (_ *Query, err error) {
	defer catch(s.text, &err)
	r := b.query(s.query, environment{})
	if s.describes {
		r = b.query(description(r.names, r.node.Columns()), environment{})
	}
	checkReadable(s.query.at, r.node.Columns()...)
	check(s.query.at, meaning.CheckConverted(r.node.Columns()))
	root := b.trimmed(b.inOrder(r.node, toShow), len(r.names))
	checkTree(root)
	sort, sorts := sourceOf(root).(*Sort)
	return &Query{Root: root, AnyOrder: sorts && sort.unshown, Names: distinctNames(r.names)}, nil
}

// An Error is a refusal, and its place in the text.
type Error struct {
	Line, Column int // from 1, in characters
	Offset       int // in bytes
	Reason       string

	text string
}

// Error shows the line too, with a caret under the place.
func (e *Error) Error() string {
	const margin = 60 // characters shown on each side
	before := []rune(lastLine(e.text[:e.Offset]))
	if len(before) > margin {
		before = append([]rune("..."), before[len(before)-margin:]...)
	}
	after := e.text[e.Offset:]
	if i := strings.IndexAny(after, "\r\n"); i >= 0 {
		after = after[:i]
	}
	line := strings.Map(func(r rune) rune {
		if !unicode.IsPrint(r) {
			return ' '
		}
		return r
	}, fmt.Sprintf("%s%.*s", string(before), margin, after))
	return fmt.Sprintf("line %d, column %d: %s\n    %s\n    %*s", e.Line, e.Column, e.Reason, line, len(before)+1, "^")
}

func lastLine(text string) string { return text[strings.LastIndexAny(text, "\r\n")+1:] }

// refuse ends the parser or the binder. At is an offset in the text.
func refuse(at int, format string, args ...any) {
	panic(&Error{Offset: at, Reason: fmt.Sprintf(format, args...)})
}

// check refuses what package expr has refused.
func check(at int, err error) {
	if err != nil {
		refuse(at, "%v", err)
	}
}

// catch is deferred, and makes an error of a refusal.
func catch(text string, err *error) {
	switch e := recover().(type) {
	case nil:
	case *Error:
		before := text[:e.Offset]
		e.Line = 1 + strings.Count(before, "\n") + strings.Count(before, "\r") - strings.Count(before, "\r\n")
		e.text, e.Column = text, 1+utf8.RuneCountInString(lastLine(before))
		*err = e
	default:
		panic(e)
	}
}

// listed spells some words for a message, as "a, b or c".
func listed[S ~string](words []S, conjunction string) string {
	const most = 30
	var all []string
	for _, word := range words[:min(len(words), most)] {
		all = append(all, string(word))
	}
	if len(words) > most {
		all = append(all, fmt.Sprint(len(words)-most, " more"))
	}
	if len(all) < 2 {
		return strings.Join(all, "")
	}
	return strings.Join(all[:len(all)-1], ", ") + " " + conjunction + " " + all[len(all)-1]
}
