package where

import (
	"fmt"
	"regexp"
	"strings"
	"unicode/utf8"
)

type tokenKind int

// The kinds, in the order of the groups of tokenPattern.
const (
	end tokenKind = iota
	word
	quotedName
	text
	number
	symbol
)

// A number takes the letters that follow it, and so is then refused. The last
// alternative takes whatever else there is, for the parser to refuse.
var tokenPattern = regexp.MustCompile(`([A-Za-z_[:^ascii:]][\w$[:^ascii:]]*)|"((?:[^"]|"")+)"|'((?:[^']|'')*)'|(\.?\d(?:[eE][-+]|[\w.])*)|(<=|>=|<>|!=|==|::|\S)`)

type token struct {
	kind   tokenKind
	text   string // without its quotes
	offset int
}

func scan(expression string) (tokens []token) {
	for _, match := range tokenPattern.FindAllStringSubmatchIndex(expression, -1) {
		t := token{kind: word, offset: match[0]}
		for match[2*t.kind] < 0 {
			t.kind++
		}
		t.text = expression[match[2*t.kind]:match[2*t.kind+1]]
		if quote := expression[t.offset:][:1]; t.kind == quotedName || t.kind == text {
			t.text = strings.ReplaceAll(t.text, quote+quote, quote)
		}
		tokens = append(tokens, t)
	}
	return append(tokens, token{kind: end, offset: len(expression)})
}

// is reports whether t is one of some keywords or symbols.
func (t token) is(spellings ...string) bool {
	for _, s := range spellings {
		if (t.kind == word || t.kind == symbol) && strings.EqualFold(t.text, s) {
			return true
		}
	}
	return false
}

// errorAt returns an error that gives a token's position, in characters from 1.
func errorAt(expression string, t token, format string, args ...any) error {
	where := "its end"
	if t.kind != end {
		where = fmt.Sprintf("%.30q", expression[t.offset:])
	}
	return fmt.Errorf("at position %d (%s), %w", utf8.RuneCountInString(expression[:t.offset])+1, where, fmt.Errorf(format, args...))
}
