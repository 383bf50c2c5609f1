package expr

import (
	"crypto/md5"
	"crypto/sha256"
	"encoding/hex"
	"math"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"lockstep/internal/data/columnar/mem"
)

// characterFunctions returns those that cut, pad, map and count the characters of a string.
func characterFunctions() []function {
	return []function{
		{
			Entry: Entry{Name: "left", Usage: "left(text, count)", About: "With a negative count, all but so many", Meaning: Computes},
			forms: formOf(fixed(slicing(leftPart)), Varchar, Varchar, BigInt), bytes: sharesBytes, fails: unlessPositive,
		},
		{
			Entry: Entry{Name: "right", Usage: "right(text, count)", Meaning: Computes},
			forms: formOf(fixed(slicing(rightPart)), Varchar, Varchar, BigInt), bytes: sharesBytes, fails: neverFails,
		},
		trimming("trim", "Removes spaces, unless characters are given. Also `trim(BOTH characters FROM text)`", true, true),
		trimming("ltrim", "", true, false), trimming("rtrim", "", false, true),
		padding("lpad", true), padding("rpad", false),
		{
			Entry: Entry{Name: "repeat", Usage: "repeat(text, count)", Meaning: Computes},
			forms: formOf(fixed(building(repeated)), Varchar, Varchar, BigInt), fails: mayFail,
			bytes: bytesOfEach(func(args []*vector, i int) float64 {
				return float64(len(args[0].text(i))) * float64(max(args[1].ints[i], 0))
			}),
		},
		{
			Entry: Entry{Name: "reverse", Usage: "reverse(text)", About: "Fails for characters that join others, such as combining accents", Meaning: Computes},
			forms: formOf(fixed(building(reversed)), Varchar, Varchar), bytes: copiesBytes, fails: mayFail,
		},
		{
			Entry: Entry{Name: "translate", Usage: "translate(text, from, to)", About: "Replaces each character, or drops it if `to` is too short", Meaning: Searches},
			forms: formOf(translator, Varchar, Varchar, Varchar, Varchar), bytes: copiesBytes, fails: neverFails,
		},
		firstCharacter("ascii", nil, 0), firstCharacter("unicode", []Op{"ord"}, -1),
		{
			Entry: Entry{Name: "chr", Usage: "chr(code)", Meaning: Computes}, bytes: bytesOfEach(func([]*vector, int) float64 { return utf8.UTFMax }), fails: mayFail,
			forms: formOf(fixed(building(func(dst []byte, args []*vector, i int) []byte {
				r := rune(args[0].ints[i])
				if !utf8.ValidRune(r) {
					fail("no character has the code %d", r)
				}
				return utf8.AppendRune(dst, r)
			})), Varchar, Integer),
		},
		{
			Entry: Entry{Name: "hamming", Aliases: []Op{"mismatches"}, Usage: "hamming(a, b)", About: "The places at which two strings of one length differ", Meaning: Searches},
			forms: formOf(fixed(measuring(hamming)), BigInt, Varchar, Varchar), fails: mayFail,
		},
		{
			Entry: Entry{Name: "levenshtein", Aliases: []Op{"editdist3"}, Usage: "levenshtein(a, b)", Meaning: Searches},
			forms: formOf(func(*Expr) operation { return measuring(new(editor).distance) }, BigInt, Varchar, Varchar), fails: neverFails,
		},
		digest("md5", md5.Size, func(dst, data []byte) []byte { sum := md5.Sum(data); return hex.AppendEncode(dst, sum[:]) }),
		digest("sha256", sha256.Size, func(dst, data []byte) []byte { sum := sha256.Sum256(data); return hex.AppendEncode(dst, sum[:]) }),
	}
}

// bytesOfEach adds up the sizes of the results, which may be more than an int holds.
func bytesOfEach(size func(args []*vector, i int) float64) func(*vector, []*vector) int {
	return func(out *vector, args []*vector) int {
		sum := 0.0
		for i := range out.present {
			sum += size(args, i)
		}
		return int(min(sum, 1<<50))
	}
}

// measuring returns an operation that makes a number of two strings.
//
//go:noinline
func measuring(measure func(a, b string) int) operation {
	return func(out *vector, args []*vector) {
		for i := range out.present {
			out.ints[i] = int64(measure(args[0].text(i), args[1].text(i)))
		}
	}
}

func leftPart(s string, args []*vector, i int) (from, to int) {
	n := args[1].ints[i]
	if n > math.MaxUint32 {
		failLength()
	} else if n < 0 {
		n += int64(utf8.RuneCountInString(s))
	}
	return 0, skip(s, n)
}

func rightPart(s string, args []*vector, i int) (from, to int) {
	n := args[1].ints[i]
	if n < 0 {
		return skip(s, -max(n, -math.MaxInt64)), len(s)
	}
	for from = len(s); n > 0 && from > 0; n-- {
		_, size := utf8.DecodeLastRuneInString(s[:from])
		from -= size
	}
	return from, len(s)
}

func trimming(name Op, about string, left, right bool) function {
	isSpace := func(r rune) bool { return r == ' ' || r >= utf8.RuneSelf && unicode.Is(unicode.Zs, r) }
	kernel := fixed(slicing(func(s string, args []*vector, i int) (from, to int) {
		rest := s
		if left && len(args) > 1 {
			rest = strings.TrimLeft(s, args[1].text(i))
		} else if left {
			rest = strings.TrimLeftFunc(s, isSpace)
		}
		if from = len(s) - len(rest); right && len(args) > 1 {
			rest = strings.TrimRight(rest, args[1].text(i))
		} else if right {
			rest = strings.TrimRightFunc(rest, isSpace)
		}
		return from, from + len(rest)
	}))
	return function{
		Entry: Entry{Name: name, Usage: string(name) + "(text[, characters])", About: about, Meaning: Searches},
		forms: append(formOf(kernel, Varchar, Varchar), formOf(kernel, Varchar, Varchar, Varchar)...), bytes: sharesBytes, fails: neverFails,
	}
}

func padding(name Op, before bool) function {
	pad := func(dst []byte, args []*vector, i int) []byte {
		s, count, fill := args[0].text(i), args[1].ints[i], args[2].text(i)
		s = s[:skip(s, count)]
		missing, step := count-int64(utf8.RuneCountInString(s)), int64(utf8.RuneCountInString(fill))
		if missing > 0 && step == 0 {
			fail("%s has nothing to fill %.100q with", name, s)
		}
		if !before {
			dst, s = append(dst, s...), ""
		}
		for ; missing > 0; missing -= step {
			dst = append(dst, fill[:skip(fill, missing)]...)
		}
		return append(dst, s...)
	}
	return function{
		Entry: Entry{Name: name, Usage: string(name) + "(text, length, fill)", Meaning: Computes},
		forms: formOf(fixed(building(pad)), Varchar, Varchar, Integer, Varchar), fails: mayFail,
		bytes: bytesOfEach(func(args []*vector, i int) float64 {
			fill := args[2].text(i)
			return float64(len(args[0].text(i))) + float64(max(args[1].ints[i], 0))*float64(len(fill))/float64(max(utf8.RuneCountInString(fill), 1))
		}),
	}
}

func repeated(dst []byte, args []*vector, i int) []byte {
	for s, n := args[0].text(i), args[1].ints[i]; n > 0 && s != ""; n-- {
		dst = append(dst, s...)
	}
	return dst
}

// joining has the characters that may form one grapheme with a neighbour, which DuckDB's reverse keeps together.
var joining = []*unicode.RangeTable{unicode.M, unicode.Cf, unicode.Other_Grapheme_Extend, unicode.Regional_Indicator, {
	R16: []unicode.Range16{{Lo: 0xe33, Hi: 0xeb3, Stride: 0x80}, {Lo: 0x1100, Hi: 0x11ff, Stride: 1}, {Lo: 0xa960, Hi: 0xa97f, Stride: 1}, {Lo: 0xd7b0, Hi: 0xd7ff, Stride: 1}}, // Thai and Lao AM, and Hangul's parts
	R32: []unicode.Range32{{Lo: 0x1f3fb, Hi: 0x1f3ff, Stride: 1}},                                                                                                               // skin tones
}}

func reversed(dst []byte, args []*vector, i int) []byte {
	s := args[0].text(i)
	room := mem.Extend(&dst, len(s))
	for at := 0; at < len(s); {
		if s[at] < utf8.RuneSelf {
			room[len(s)-1-at], at = s[at], at+1
			continue
		}
		r, size := utf8.DecodeRuneInString(s[at:])
		if unicode.In(r, joining...) {
			fail("%.100q cannot be reversed, since its character %U joins another", s, r)
		}
		at += copy(room[len(s)-at-size:], s[at:at+size])
	}
	return dst
}

// A translation has what each character becomes, until from or to changes.
type translation struct {
	from, to string
	others   map[string]string
	// ascii has the byte that each byte becomes, or one of the values below.
	ascii [256]int16
}

const inOthers = -1

func (t *translation) set(from, to string) {
	t.from, t.to, t.others = strings.Clone(from), strings.Clone(to), map[string]string{}
	for b := range t.ascii {
		if t.ascii[b] = int16(b); b >= utf8.RuneSelf {
			t.ascii[b] = inOthers
		}
	}
	for from, to = t.from, t.to; from != ""; from, to = from[skip(from, 1):], to[skip(to, 1):] {
		old, replacement := from[:skip(from, 1)], to[:skip(to, 1)]
		if _, seen := t.others[old]; seen {
			continue
		}
		if t.others[old], t.ascii[old[0]] = replacement, inOthers; old[0] < utf8.RuneSelf && len(replacement) == 1 {
			t.ascii[old[0]] = int16(replacement[0])
		}
	}
}

func translator(*Expr) operation {
	t := new(translation)
	t.set("", "")
	return building(func(dst []byte, args []*vector, i int) []byte {
		if from, to := args[1].text(i), args[2].text(i); from != t.from || to != t.to {
			t.set(from, to)
		}
		for s := args[0].text(i); s != ""; {
			if b := t.ascii[s[0]]; b != inOthers {
				dst, s = append(dst, byte(b)), s[1:]
				continue
			}
			character := s[:skip(s, 1)]
			replacement, found := t.others[character]
			if !found {
				replacement = character
			}
			dst, s = append(dst, replacement...), s[len(character):]
		}
		return dst
	})
}

func firstCharacter(name Op, aliases []Op, ofEmpty rune) function {
	return function{
		Entry: Entry{Name: name, Aliases: aliases, Usage: string(name) + "(text)", About: "The code of its first character", Meaning: Computes}, fails: neverFails,
		forms: formOf(fixed(func(out *vector, args []*vector) {
			for i := range out.ints {
				r, size := utf8.DecodeRuneInString(args[0].text(i))
				if size == 0 {
					r = ofEmpty
				}
				out.ints[i] = int64(r)
			}
		}), Integer, Varchar),
	}
}

func hamming(a, b string) (n int) {
	if a == "" || utf8.RuneCountInString(a) != utf8.RuneCountInString(b) {
		fail("hamming needs two strings of one length that are not empty, and not %.100q and %.100q", a, b)
	}
	for _, x := range a {
		y, size := utf8.DecodeRuneInString(b)
		n, b = n+mem.Bit(x != y), b[size:]
	}
	return n
}

// An editor keeps the memory for Levenshtein's distance.
type editor struct {
	characters []rune
	costs      []int32 // of making each prefix of characters
}

func (e *editor) distance(a, b string) int {
	if len(a) < len(b) {
		a, b = b, a
	}
	e.characters = e.characters[:0]
	for _, r := range b {
		e.characters = append(e.characters, r)
	}
	e.costs = append(e.costs[:0], All(len(e.characters)+1)...)
	for _, x := range a {
		diagonal, costs := e.costs[0], e.costs[1:][:len(e.characters)]
		last := diagonal + 1
		e.costs[0] = last
		for j, y := range e.characters {
			last = min(last+1, costs[j]+1, diagonal+int32(mem.Bit(x != y)))
			diagonal, costs[j] = costs[j], last
		}
	}
	return int(e.costs[len(e.characters)])
}

func digest(name Op, size int, appendHex func(dst, data []byte) []byte) function {
	kernel := fixed(building(func(dst []byte, args []*vector, i int) []byte { return appendHex(dst, args[0].bytes(i)) }))
	return function{
		Entry: Entry{Name: name, Usage: string(name) + "(text)", About: "In hexadecimal. It takes a `BLOB` too", Meaning: Computes},
		forms: slices.Concat(formOf(kernel, Varchar, Varchar), formOf(kernel, Varchar, Blob)), fails: neverFails,
		bytes: func(out *vector, _ []*vector) int { return 2 * size * out.n },
	}
}
