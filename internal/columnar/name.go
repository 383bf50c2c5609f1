package columnar

import (
	"strings"
	"unicode"
	"unicode/utf8"
)

// SameName reports whether two names of columns differ at most in case. Package strings
// would take all bytes that are not UTF-8 for one character.
func SameName(a, b string) bool {
	return strings.EqualFold(a, b) && (utf8.ValidString(a) && utf8.ValidString(b) || LowerName(a) == LowerName(b))
}

// LowerName returns a name in lower case, and leaves the bytes that are not UTF-8 as they are.
func LowerName(name string) string {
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
