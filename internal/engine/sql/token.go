package sql

import (
	"slices"
	"strings"
	"unicode/utf8"

	"lockstep/internal/data/columnar"
	"lockstep/internal/lazy"
)

type tokenKind uint8

const (
	endToken tokenKind = iota
	wordToken
	quotedToken // a name in double quotes
	stringToken
	numberToken
	symbolToken
)

type token struct {
	kind tokenKind
	at   int    // its offset in the text
	text string // without its quotes
	key  string // a word in lower case, or a symbol
}

// A lexer cuts a text into tokens.
type lexer struct {
	text   string
	at     int
	filter bool // See ParseFilter.
}

var (
	numberPattern = lazy.Compile(strings.ReplaceAll(`^(#(\.(#)?)?|\.#)([eE][-+]?\d+)?$`, "#", `\d+(_\d+)*`))
	longSymbols   = []string{"<=", ">=", "<>", "!=", "==", "::", ":=", "//", "||", "**", "->", "<<", ">>", "!~"}
)

func (l *lexer) next() token {
	l.skipBlanks()
	t, rest := token{at: l.at}, l.text[l.at:]
	switch {
	case rest == "":
	case rest[0] == '\'' || rest[0] == '"':
		return l.quoted()
	case isDigit(rest[0]) || rest[0] == '.' && len(rest) > 1 && isDigit(rest[1]):
		// It takes the letters that follow, since DuckDB reads 0x10 as 0 AS x10.
		previous := ' '
		t.kind, t.text = numberToken, prefix(rest, func(r rune) bool {
			isSign := (r == '-' || r == '+') && (previous == 'e' || previous == 'E')
			previous = r
			return isSign || r == '.' || l.inWord(r)
		})
		if strings.Trim(t.text, digits) != "" && !numberPattern.MatchString(t.text) {
			refuse(t.at, "expected a number such as 12, 0.5 or 1e-3; a name that starts with a digit needs double quotes")
		}
	case rest[0] != '$' && l.inWord(rune(rest[0])):
		t.kind, t.text = wordToken, prefix(rest, l.inWord)
		t.key = columnar.LowerName(t.text)
	default:
		t.kind, t.text = symbolToken, rest[:1]
		if len(rest) > 1 && slices.Contains(longSymbols, rest[:2]) {
			t.text = rest[:2]
		}
		t.key = t.text
	}
	l.at += len(t.text)
	return t
}

const digits = "0123456789"

func isDigit(c byte) bool { return '0' <= c && c <= '9' }

func (l *lexer) inWord(r rune) bool {
	return 'a' <= r && r <= 'z' || 'A' <= r && r <= 'Z' || '0' <= r && r <= '9' || r == '_' || r == '$' || r >= utf8.RuneSelf && !l.isBlank(r)
}

// isBlank is true of the spaces beyond ASCII too that DuckDB skips, which come with text copied from a page.
func (l *lexer) isBlank(r rune) bool {
	if r < utf8.RuneSelf || l.filter {
		return strings.ContainsRune(" \t\n\r\f", r)
	}
	return strings.ContainsRune("\u00A0\u202F\u205F\u2060\u3000\uFEFF", r) || '\u2000' <= r && r <= '\u200F'
}

// prefix returns the start of s, up to the first character that is not wanted.
func prefix(s string, wanted func(rune) bool) string {
	return s[:len(s)-len(strings.TrimLeftFunc(s, wanted))]
}

func (l *lexer) skipBlanks() {
	for {
		l.at += len(prefix(l.text[l.at:], l.isBlank))
		switch rest := l.text[l.at:]; {
		case l.filter:
			return
		case strings.HasPrefix(rest, "--"):
			l.at += len(prefix(rest, func(r rune) bool { return r != '\n' && r != '\r' }))
		case strings.HasPrefix(rest, "/*"):
			l.skipComment()
		default:
			return
		}
	}
}

// skipComment skips those within it too.
func (l *lexer) skipComment() {
	start := l.at
	for open := 0; open > 0 || l.at == start; l.at++ {
		switch rest := l.text[l.at:]; {
		case rest == "":
			refuse(start, "the comment is not closed")
		case strings.HasPrefix(rest, "/*"):
			open, l.at = open+1, l.at+1
		case strings.HasPrefix(rest, "*/"):
			open, l.at = open-1, l.at+1
		}
	}
}

func (l *lexer) quoted() token {
	t, quote := token{kind: stringToken, at: l.at}, l.text[l.at:l.at+1]
	for strings.HasPrefix(l.text[l.at:], quote) { // A doubled quote goes on.
		n := strings.Index(l.text[l.at+1:], quote)
		if n < 0 {
			refuse(t.at, "the quote is not closed")
		}
		l.at += n + 2
	}
	t.text = strings.ReplaceAll(l.text[t.at+1:l.at-1], quote+quote, quote)
	if quote == `"` {
		if t.kind = quotedToken; t.text == "" {
			refuse(t.at, "a name cannot be empty; a string has single quotes")
		}
	}
	return t
}

// checkText refuses a text that is too long, or is not UTF-8.
func checkText(text string) {
	if len(text) > MaxLength {
		refuse(0, "the query has %d bytes, and the limit is %d", len(text), MaxLength)
	}
	for at, r := range text {
		if r == 0 || r == utf8.RuneError && !strings.HasPrefix(text[at:], "\uFFFD") {
			refuse(at, "the query is not text in UTF-8; if it was saved as UTF-16 or Latin-1, save it as UTF-8")
		}
	}
}
