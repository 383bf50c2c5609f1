package columnar

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// SameName reports whether two names are those of one column. As in DuckDB, only
// the case of ASCII letters is ignored: Δ and δ are two columns.
func SameName(a, b string) bool {
	same := len(a) == len(b)
	for i := 0; same && i < len(a); i++ {
		same = lowerASCII(a[i]) == lowerASCII(b[i])
	}
	return same
}

// LowerName returns one spelling for all names of which SameName is true.
func LowerName(name string) string {
	lower := []byte(name)
	for i, c := range lower {
		lower[i] = lowerASCII(c)
	}
	return string(lower)
}

func lowerASCII(c byte) byte {
	if 'A' <= c && c <= 'Z' {
		return c - 'A' + 'a'
	}
	return c
}

// SimilarName reports whether two names of columns differ at most in the case of any letters,
// so that Spark takes them for one. Package strings would take all bytes that are not
// UTF-8 for one character.
func SimilarName(a, b string) bool {
	return strings.EqualFold(a, b) && (utf8.ValidString(a) && utf8.ValidString(b) || lowerUnicode(a) == lowerUnicode(b))
}

// lowerUnicode returns a name in lower case, and leaves the bytes that are not UTF-8 as they are.
func lowerUnicode(name string) string {
	if utf8.ValidString(name) {
		return strings.ToLower(name)
	}
	var lower []byte
	for name != "" {
		r, n := utf8.DecodeRuneInString(name)
		if r == utf8.RuneError {
			lower = append(lower, name[:n]...)
		} else {
			lower = utf8.AppendRune(lower, unicode.ToLower(r))
		}
		name = name[n:]
	}
	return string(lower)
}

// FindExactly is Find for the very name. A declared table may have two that differ only by case.
func (s *Schema) FindExactly(name string) int {
	return slices.IndexFunc(s.Fields, func(f Field) bool { return f.Name == name })
}
