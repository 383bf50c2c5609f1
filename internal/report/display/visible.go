package display

import (
	"fmt"
	"io"
	"unicode"
	"unicode/utf16"
	"unicode/utf8"
)

// AppendVisible escapes whatever a terminal might act on, and not show. JSON stays JSON.
func AppendVisible(dst, text []byte) []byte { return appendVisible(dst, text, false) }

// Visible returns a writer for messages, which may have names and values from any file. It is AppendVisible, but keeps line feeds and tabs.
// Each write must have whole characters.
func Visible(w io.Writer) io.Writer { return visible{w} }

type visible struct{ io.Writer }

func (v visible) Write(text []byte) (int, error) {
	if _, err := v.Writer.Write(appendVisible(nil, text, true)); err != nil {
		return 0, err
	}
	return len(text), nil
}

var shortEscapes = [utf8.RuneSelf]byte{'\t': 't', '\n': 'n', '\r': 'r'}

func appendVisible(dst, text []byte, keepsLayout bool) []byte {
	for len(text) > 0 {
		r, size := utf8.DecodeRune(text)
		switch {
		case r == utf8.RuneError && size == 1:
			dst = fmt.Appendf(dst, `\x%02X`, text[0])
		case unicode.IsGraphic(r), keepsLayout && (r == '\n' || r == '\t'):
			dst = append(dst, text[:size]...)
		case r < utf8.RuneSelf && shortEscapes[r] != 0:
			dst = append(dst, '\\', shortEscapes[r])
		default:
			for _, unit := range utf16.AppendRune(nil, r) {
				dst = fmt.Appendf(dst, `\u%04x`, unit)
			}
		}
		text = text[size:]
	}
	return dst
}
