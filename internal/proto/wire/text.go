package wire

import (
	"fmt"
	"strconv"
	"strings"
	"unicode/utf8"
)

// Messages, the log and _SUCCESS are JSON, which silently puts U+FFFD in place of every byte
// that is not UTF-8. So a string from outside is escaped where it enters, if only
// Lockstep reads it, and is otherwise checked.

// EscapePrefix begins every string that Escape has changed.
const EscapePrefix = "bytes:"

// Escape returns a string that JSON keeps, and that no other s gives. For nearly all text that is s itself.
func Escape(s string) string {
	if utf8.ValidString(s) && !strings.HasPrefix(s, EscapePrefix+`"`) {
		return s
	}
	return EscapePrefix + strconv.QuoteToASCII(s)
}

// Unescape returns what Escape was given.
func Unescape(s string) string {
	quoted, escaped := strings.CutPrefix(s, EscapePrefix)
	if plain, err := strconv.Unquote(quoted); escaped && err == nil && quoted[0] == '"' {
		return plain
	}
	return s
}

// CheckText refuses a name that JSON would change.
func CheckText(what, name string) error {
	if utf8.ValidString(name) {
		return nil
	}
	return fmt.Errorf("%s %q is not UTF-8, so Lockstep cannot pass it on: use a name that is", what, name)
}
