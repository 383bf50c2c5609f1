package expr

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"lockstep/internal/data/columnar/mem"
)

// This file has the casts to and from VARCHAR.

// describe spells a value for an error.
func describe(v *vector, i int, t Type) string {
	if t.Kind == Varchar {
		return fmt.Sprintf("%.100q", v.text(i))
	}
	return string(appendText(nil, v, i, t))
}

func appendText(dst []byte, v *vector, i int, t Type) []byte {
	switch k := t.Kind; {
	case k == Boolean:
		return strconv.AppendBool(dst, v.ints[i] != 0)
	case k.isExact():
		first := len(dst) + mem.Bit(v.exact(i).high < 0)
		if dst = v.exact(i).appendText(dst); t.Scale == 0 {
			return dst
		}
		for len(dst)-first < min(t.Scale+1, t.Precision) {
			dst = slices.Insert(dst, first, '0')
		}
		return slices.Insert(dst, len(dst)-t.Scale, '.')
	case k.isFloat():
		return appendFloat(dst, v.floats()[i], k.floatBits())
	case k.isBytes():
		for j, b := range []byte(v.text(i)) {
			switch {
			case k == UUID && 4 <= j && j <= 10 && j%2 == 0:
				dst = hex.AppendEncode(append(dst, '-'), []byte{b})
			case k == UUID:
				dst = hex.AppendEncode(dst, []byte{b})
			case b < ' ' || b > '~' || b == '\\' || b == '\'' || b == '"':
				dst = fmt.Appendf(dst, `\x%02X`, b)
			default:
				dst = append(dst, b)
			}
		}
		return dst
	}
	return appendTime(dst, v.ints[i], t.Kind)
}

func appendFloat(dst []byte, f float64, bits int) []byte {
	if math.Signbit(f) {
		dst, f = append(dst, '-'), -f
	}
	if !isFinite(f) {
		return append(dst, [...]string{"inf", "nan"}[mem.Bit(math.IsNaN(f))]...)
	}
	if bits == 32 && isCloseCall(float32(f)) {
		bits = 64
	}
	text := strconv.AppendFloat(dst, f, 'e', -1, bits)
	if exponent, _ := strconv.Atoi(string(text[bytes.LastIndexByte(text, 'e')+1:])); exponent < -4 || exponent > 15 {
		return text
	}
	if dst = strconv.AppendFloat(text[:len(dst)], f, 'f', -1, bits); f == math.Floor(f) {
		return append(dst, ".0"...)
	}
	return dst
}

// isCloseCall reports whether a float's shortest digits depend on how a tie is broken. DuckDB then spells it as a double.
func isCloseCall(f float32) bool {
	digits := func(x float64, bits int) string {
		text, _, _ := strings.Cut(strconv.FormatFloat(x, 'e', -1, bits), "e")
		return text
	}
	short, long := digits(float64(f), 32), digits(float64(f), 64)
	for _, direction := range [...]float32{0, math.MaxFloat32} {
		if edge := digits((float64(f)+float64(math.Nextafter32(f, direction)))/2, 64); len(edge) < len(short) || edge == short {
			return true
		}
	}
	return len(long) == len(short)+1 && strings.HasSuffix(long, "5")
}

func appendTime(dst []byte, x int64, k Kind) []byte {
	switch {
	case isInfinite(x, k):
		return append(dst, "-infinity"[mem.Bit(x > 0):]...)
	case k.isTimeOfDay() && x == ticksInDay(k):
		return append(dst, "24:00:00"...)
	}
	t := civil(x, k)
	if k.hasDate() {
		if year := t.Year(); year > 0 {
			dst = t.AppendFormat(dst, time.DateOnly)
		} else {
			dst = t.AppendFormat(fmt.Appendf(dst, "%04d", 1-year), "-01-02 (BC)")
		}
		if k == Date {
			return dst
		}
		dst = append(dst, ' ')
	}
	if dst = t.AppendFormat(dst, "15:04:05.999999999"); k.hasZone() {
		return append(dst, "+00"...)
	}
	return dst
}

func parseBoolean(s string) (truth, ok bool) {
	i := slices.Index([]string{"true", "false", "t", "f", "1", "0", "yes", "no", "y", "n"}, strings.ToLower(s))
	return i%2 == 0, i >= 0
}

func parseBytes(dst []byte, s string, k Kind) (_ []byte, ok bool) {
	var err error
	if k == UUID {
		if len(s) > 1 && s[0] == '{' && s[len(s)-1] == '}' {
			s = s[1 : len(s)-1]
		}
		s = strings.ReplaceAll(s, "-", "")
		dst, err = hex.AppendDecode(dst, []byte(s))
		return dst, err == nil && len(s) == 32
	}
	for s != "" && err == nil {
		switch {
		case strings.HasPrefix(s, `\x`) && len(s) >= 4:
			dst, err = hex.AppendDecode(dst, []byte(s[2:4]))
			s = s[4:]
		case s[0] == '\\' || s[0] >= 0x80:
			return dst, false
		default:
			dst, s = append(dst, s[0]), s[1:]
		}
	}
	return dst, err == nil
}

func isSpace(b byte) bool { return b == ' ' || b-'\t' <= '\r'-'\t' }

// These two spare the set of bytes that strings.Trim builds for each call.
func afterSpaces(s string) string {
	for s != "" && isSpace(s[0]) {
		s = s[1:]
	}
	return s
}

func withoutSpaces(s string) string {
	for s != "" && isSpace(s[len(s)-1]) {
		s = s[:len(s)-1]
	}
	return afterSpaces(s)
}

func isDigit(b byte) bool { return b-'0' <= 9 }

// bareNumber removes the spaces around a number, and the underscores between its digits. Any other is left to be refused.
func bareNumber(s string) string {
	if s = withoutSpaces(s); strings.IndexByte(s, '_') < 0 {
		return s
	}
	for i := range len(s) {
		if s[i] == '_' && (i == 0 || i == len(s)-1 || !isDigit(s[i-1]) || !isDigit(s[i+1])) {
			return s
		}
	}
	return strings.ReplaceAll(s, "_", "")
}

func parseFloat(s string, bits int) (_ float64, ok bool) {
	if s = bareNumber(s); strings.EqualFold(s, "-nan") || strings.EqualFold(s, "+nan") {
		return math.Copysign(math.NaN(), float64(-mem.Bit(s[0] == '-'))), true
	}
	if s == "" || s == "." { // A file's usual words for no value. An error of strconv would be allocated.
		return 0, false
	}
	f, err := strconv.ParseFloat(s, bits)
	return f, !errors.Is(err, strconv.ErrSyntax) && !strings.ContainsAny(s, "xX_")
}

// parseExact rounds halves away from zero.
func parseExact(s string, to *Type) (x int128, ok bool) {
	if s = afterSpaces(s); len(s) > 2 && s[0] == '0' && strings.Contains("xXbB", s[1:2]) && to.Kind != Decimal {
		n, err := strconv.ParseUint(s, 0, 64)
		return int128{low: n}, err == nil && s[2] != '_'
	}
	s = bareNumber(s)
	sign, exponent := int64(1), int64(0)
	if s != "" && (s[0] == '-' || s[0] == '+') {
		sign, s = int64(1-2*mem.Bit(s[0] == '-')), s[1:]
	}
	if i := strings.IndexFunc(s, func(r rune) bool { return r == 'e' || r == 'E' }); i >= 0 {
		var err error
		if exponent, err = strconv.ParseInt(s[i+1:], 10, 16); err != nil {
			return x, false
		}
		s = s[:i]
	}
	whole, fraction, hasPoint := strings.Cut(s, ".")
	wanted := len(whole) + int(exponent) + to.Scale // how many more digits the result has
	ok = len(whole)+len(fraction) > 0 && (sign > 0 || !hasPoint || !to.Kind.isUnsigned())
	for _, digits := range [...]string{whole, fraction} {
		for i := 0; i < len(digits) && ok; i, wanted = i+1, wanted-1 {
			digit, fits := int64(digits[i]-'0'), true
			if wanted > 0 {
				x, fits = x.mul(wide(10))
			} else {
				digit = int64(mem.Bit(wanted == 0 && digit >= 5))
			}
			x, ok = x.add(wide(sign * digit))
			ok = ok && fits && isDigit(digits[i])
		}
	}
	x, fits := x.shift(max(wanted, 0))
	return x, ok && fits
}
