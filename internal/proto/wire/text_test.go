package wire

import (
	"testing"
	"unicode/utf8"
)

func FuzzAnEscapedStringIsUTF8AndGivesItsBytesBack(f *testing.F) {
	for _, s := range []string{"", "Müller", "M\xfcller", "\ufffd", "bytes:", "bytes:'a'", `bytes:"a"`, Escape("\xff")} {
		f.Add(s)
	}
	f.Fuzz(func(t *testing.T, s string) {
		if escaped := Escape(s); !utf8.ValidString(escaped) || Unescape(escaped) != s {
			t.Errorf("%q became %q, and then %q", s, escaped, Unescape(escaped))
		}
	})
}
