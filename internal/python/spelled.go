package python

import (
	"bytes"
	"encoding/hex"
	"math"
	"math/big"
	"strconv"
	"strings"
	"time"

	"github.com/zeebo/xxh3"
)

// hashText gives a string the hash of the value that it spells, if it spells one, since SQL compares '007' with 7
// and '2024-01-31' with a date. To take a string for a value that no engine does only puts two keys on one rank.
// See journal/shuffle-places-text-by-its-value.md.
func hashText(text []byte) uint64 {
	if len(text) == 0 || !mayBeginValue[text[0]] {
		return xxh3.Hash(text)
	}
	word := bytes.TrimSpace(text)
	if id, ok := spelledUUID(word); ok {
		return hashText(id[:]) // as those bytes are in a column of UUIDs
	}
	if residue, ok := spelledResidue(word); ok {
		return hashResidue(residue)
	}
	return xxh3.Hash(text)
}

var mayBeginValue = func() (may [256]bool) {
	for _, c := range "0123456789+-. \t\n\v\f\r{abcdefABCDEFtynTYNiI" {
		may[c] = true
	}
	return may
}()

// spelledUUID wants the hyphens. Without them, 32 digits would be both a number and a UUID.
func spelledUUID(word []byte) (id [16]byte, ok bool) {
	if len(word) == 38 && word[0] == '{' {
		word = word[1:37]
	}
	if len(word) != 36 || word[8] != '-' {
		return id, false
	}
	digits := make([]byte, 0, 32)
	digits = append(append(append(append(append(digits, word[:8]...), word[9:13]...), word[14:18]...), word[19:23]...), word[24:]...)
	_, err := hex.Decode(id[:], digits)
	return id, err == nil
}

func spelledResidue(word []byte) (residue uint64, ok bool) {
	s := scanner(word)
	isNegative := s.skip("+-") == '-'
	n, digits := s.digits()
	switch {
	case len(s) == 0:
		residue, ok = n, digits > 0
	case digits == 0 && s[0] != '.':
		residue, ok = spelledWord(s)
	case s[0] == '-' || s[0] == '/':
		residue, ok = s.afterYear(n)
	case s[0] == ':':
		residue, ok = s.afterHour(n, 0)
	case digits == 1 && n == 0 && len(s) <= 65 && s.skip("xXbB") != 0:
		n, err := strconv.ParseUint(strings.TrimLeft(string(word), "+-"), 0, 64)
		residue, ok = n%prime, err == nil
	case s.isRestOfNumber():
		return spelledNumber(strings.ReplaceAll(string(word), "_", ""))
	}
	if isNegative && residue != prime {
		residue = (prime - residue) % prime
	}
	return residue, ok
}

func spelledWord(word []byte) (residue uint64, ok bool) {
	var lower [len("infinity")]byte
	if len(word) > len(lower) {
		return 0, false
	}
	for i, c := range word {
		lower[i] = c | ('a' - 'A')
	}
	switch string(lower[:len(word)]) {
	case "true", "t", "yes", "y":
		return 1, true
	case "false", "f", "no", "n":
		return 0, true
	case "nan", "inf", "infinity":
		return residueOfFloat(math.NaN()), true
	}
	return 0, false
}

// spelledNumber takes a whole number exactly, and any other for the nearest double, as '0.1' is when compared with one.
func spelledNumber(word string) (residue uint64, ok bool) {
	f, err := strconv.ParseFloat(word, 64)
	if err == nil && math.Abs(f) >= 1<<mantissaBits {
		if exact, ok := new(big.Rat).SetString(word); ok && exact.IsInt() {
			return new(big.Int).Mod(exact.Num(), big.NewInt(prime)).Uint64(), true
		}
	}
	return residueOfFloat(f), err == nil
}

// A scanner is the text that is still to be read.
type scanner []byte

// skip passes over the next byte and returns it, if it is one of these. Otherwise it returns 0.
func (s *scanner) skip(these string) byte {
	for i := 0; i < len(these) && len(*s) > 0; i++ {
		if (*s)[0] == these[i] {
			*s = (*s)[1:]
			return these[i]
		}
	}
	return 0
}

// digits reads as many as there are, and returns their number's residue.
func (s *scanner) digits() (residue uint64, count int) {
	text := *s
	for ; count < len(text) && text[count]-'0' <= 9; count++ {
		if digit := uint64(text[count] - '0'); residue < prime/10-1 {
			residue = 10*residue + digit
		} else {
			residue = (times(residue, 10) + digit) % prime
		}
	}
	*s = text[count:]
	return residue, count
}

// isRestOfNumber reports whether only a fraction and an exponent are left. It spares most strings the cost of strconv's error.
func (s scanner) isRestOfNumber() bool {
	for hasPoint := false; ; s.digits() {
		if !hasPoint && s.skip(".") != 0 {
			hasPoint = true
		} else if s.skip("_") == 0 {
			break
		}
	}
	if s.skip("eE") != 0 {
		s.skip("+-")
		s.digits()
	}
	return len(s) == 0
}

// field reads a separator and one or two digits. If they are not there, it reads nothing.
func (s *scanner) field(separators string) (n int, ok bool) {
	rest := *s
	if rest.skip(separators) != 0 {
		if n, count := rest.digits(); count == 1 || count == 2 {
			*s = rest
			return int(n), true
		}
	}
	return 0, false
}

// afterYear reads the rest of a date or a timestamp, and returns the residue of its seconds since 1970.
func (s *scanner) afterYear(year uint64) (residue uint64, ok bool) {
	month, _ := s.field("-/")
	day, ok := s.field("-/")
	if !ok {
		return 0, false
	}
	midnight := time.Date(int(year), time.Month(month), day, 0, 0, 0, 0, time.UTC).Unix()
	if hour, ok := s.field(" T"); ok {
		return s.afterHour(uint64(hour), midnight)
	}
	return residueOf(midnight), len(*s) == 0
}

// millionth is the residue of 0.000001.
var millionth = new(big.Int).ModInverse(big.NewInt(1_000_000), big.NewInt(prime)).Uint64()

// fraction reads the digits after the point of a time.
func (s *scanner) fraction() (microseconds uint64, hasMore bool) {
	digits := *s
	_, count := s.digits()
	for i := range 6 {
		if microseconds *= 10; i < count {
			microseconds += uint64(digits[i] - '0')
		}
	}
	return microseconds, count > 6 && len(bytes.Trim(digits[6:count], "0")) > 0
}

// afterHour reads the rest of a time of day, with its offset from UTC if it has one.
// Like every time in a shuffle, it is cut to microseconds, towards zero.
func (s *scanner) afterHour(hour uint64, midnight int64) (residue uint64, ok bool) {
	minute, ok := s.field(":")
	second, _ := s.field(":")
	var microseconds uint64
	var hasMore bool
	if s.skip(".") != 0 {
		microseconds, hasMore = s.fraction()
	}
	if sign := s.skip("Z+-"); sign == '+' || sign == '-' {
		offset, count := s.digits()
		if count <= 2 {
			minutes, _ := s.field(":")
			offset = 100*offset + uint64(minutes)
		}
		east := int(offset/100*60 + offset%100)
		if sign == '-' {
			east = -east
		}
		minute -= east
	}
	seconds := midnight + 3600*int64(hour) + int64(60*minute+second)
	if seconds < 0 && hasMore {
		microseconds++
	}
	return (times(microseconds, millionth) + residueOf(seconds)) % prime, ok && len(*s) == 0
}
