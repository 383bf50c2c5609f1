package sql

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"lockstep/internal/engine/expr"
)

// This file says when two parts of a query are the same. Neither their places in the text nor their spaces have a say.

// An Origin is the same for all copies of some rows that must be computed once, as there are if a WITH table is used twice. It is never 0.
type Origin int

// A purpose tells apart the rows that are shared for one piece of syntax.
type purpose int

const (
	ofLimit purpose = iota
	ofWindows
	ofExists
	ofDomain // the rows around a subquery: see equate
)

type originKey struct {
	syntax any // a pointer
	purpose
}

func (b *binder) origin(syntax any, p purpose) Origin {
	return Origin(numbered(b.origins, originKey{syntax, p}))
}

// numbered returns the number of a key, from 1.
func numbered[K comparable](numbers map[K]int, key K) int {
	if numbers[key] == 0 {
		numbers[key] = len(numbers) + 1
	}
	return numbers[key]
}

// A shapeKey has all of a resolved term that carries meaning. Terms with equal keys have equal values.
type shapeKey struct {
	kind termKind
	// index is that of a column or a member, or the number of a lambda's parameters.
	index            int
	text, form, args string
	host             *stage // of a subquery, which decides what its names of tables mean
}

// resolved returns t over arguments that are resolved.
func (b *binder) resolved(t term, args ...*term) *term {
	key := shapeKey{kind: t.kind, text: t.text}
	switch t.kind {
	case columnTerm, outerTerm:
		key.index = t.value.Index
	case memberTerm:
		if key.index = t.member; t.member > 0 {
			key.text = ""
		}
	case lambdaTerm:
		key.index = len(t.path)
	case subqueryTerm, listedTerm:
		key.form, key.host = fmt.Sprintf("%s %x", t.comparison(), sha256.Sum256(t.query.tokens)), t.subquery.host
	case aggregateTerm:
		key.form = t.call.form()
	case windowTerm:
		key.form = t.call.form() + t.window.form()
	}
	var shapes []byte
	t.hasColumn, t.hasParameter = t.kind == columnTerm, t.kind == parameterTerm
	for _, arg := range args {
		shapes = binary.AppendUvarint(shapes, uint64(arg.shape))
		t.hasColumn = t.hasColumn || arg.hasColumn && t.kind != aggregateTerm
		t.hasAlias, t.hasParameter = t.hasAlias || arg.hasAlias, t.hasParameter || arg.hasParameter
	}
	key.args = string(shapes)
	t.shape = numbered(b.shapes, key)
	whole := t.over(args...)
	checkTerms(t.at, whole.below)
	return whole
}

// form spells all of a call but its terms.
func (c *aggregateCall) form() string { return fmt.Sprint(c.distinct, c.values, directions(c.order)) }

// form spells all of a resolved call but its terms.
func (c *windowCall) form() string {
	form := fmt.Sprint(c.ignoreNulls, c.operands, len(c.partition), c.unit, c.exclude, directions(c.order))
	for _, b := range c.bounds {
		form += fmt.Sprint(b.direction, b.offset != nil)
	}
	return form
}

func directions(order []orderItem) [][2]bool {
	return mapped(order, func(item orderItem) [2]bool { return [2]bool{item.descending, item.nullsFirst} })
}

// members returns the member of a resolved term that some names lead to.
func (b *binder) members(whole *term, names []string) *term {
	for _, name := range names {
		whole = b.member(term{kind: memberTerm, at: whole.at, text: name}, whole)
	}
	return whole
}

// member resolves a memberTerm. That of a struct is known by its index, however it is spelled. The key of a map is known by its
// exact text, and so is a member of a lambda's parameter, which has no type yet.
func (b *binder) member(t term, whole *term) *term {
	held := whole.held
	if held == nil && !whole.hasParameter {
		held = new(b.peek(whole))
	}
	if held != nil && held.Kind == expr.Struct && !held.Variant {
		index, err := held.MemberIndex(t.text)
		check(t.at, err)
		t.member, t.held = index+1, &held.Children[index]
	}
	return b.resolved(t, whole)
}

// readsOwn reports whether a resolved term reads a column of its own query, even within an aggregate or a subquery.
func (t *term) readsOwn() bool {
	return t.kind == columnTerm || slices.ContainsFunc(t.args, (*term).readsOwn)
}

// readsOuter reports whether a resolved term has an outerTerm outside of its subqueries.
func (t *term) readsOuter() bool {
	return t.kind == outerTerm || t.kind != subqueryTerm && t.kind != listedTerm && slices.ContainsFunc(t.args, (*term).readsOuter)
}
