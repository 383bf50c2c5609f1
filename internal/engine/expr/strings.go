package expr

import (
	"math"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"lockstep/internal/data/columnar/mem"
)

// A character is a code point. DuckDB has no strings that are not UTF-8; here each stray byte is a character, and is kept.

func stringFunctions() []function {
	return []function{
		{
			Entry: Entry{Name: OpConcat, Usage: "a || b", About: "NULL if either is", Meaning: Computes},
			bind:  taking(2, 2, bindConcat), lazy: compiler.concat, nulls: AnyOperand, fails: neverFails,
		},
		{
			Entry: Entry{Name: OpLike, Usage: "text [NOT] LIKE pattern", About: "`%` is any characters, and `_` one", Meaning: MatchesPattern},
			forms: formOf(liking, Boolean, Varchar, Varchar), fails: neverFails,
		},
		{
			Entry: Entry{Name: "starts_with", Usage: "starts_with(text, prefix)", Meaning: MatchesPrefix},
			forms: formOf(fixed(matching(strings.HasPrefix)), Boolean, Varchar, Varchar), fails: neverFails,
		},
		{
			Entry: Entry{Name: "length", Usage: "length(text)", About: "Its characters, or the elements of a list", Meaning: Computes},
			forms: append(formOf(fixed(countCharacters), BigInt, Varchar), formOf(fixed(rangeLengths), BigInt, List)...), fails: neverFails,
		},
		{
			Entry: Entry{Name: "lower", Usage: "lower(text)", Meaning: Computes},
			forms: formOf(func(*Expr) operation { return changeCase(unicode.ToLower) }, Varchar, Varchar), bytes: copiesBytes, fails: neverFails,
		},
		{
			Entry: Entry{Name: "upper", Usage: "upper(text)", Meaning: Computes},
			forms: formOf(func(*Expr) operation { return changeCase(toUpper) }, Varchar, Varchar), bytes: copiesBytes, fails: neverFails,
		},
		{
			Entry: Entry{Name: "substring", Usage: "substring(text, start[, length])", About: "The first character is 1 and the last -1. Also with `FROM` and `FOR`", Meaning: Computes},
			forms: append(formOf(fixed(slicing(substring)), Varchar, Varchar, BigInt), formOf(fixed(slicing(substring)), Varchar, Varchar, BigInt, BigInt)...),
			bytes: sharesBytes, fails: unlessPositive,
		},
		{
			Entry: Entry{Name: "replace", Usage: "replace(text, old, new)", Meaning: Searches},
			forms: formOf(fixed(building(replace)), Varchar, Varchar, Varchar, Varchar), bytes: replacedBytes, fails: neverFails,
		},
		{
			Entry: Entry{Name: "split_part", Usage: "split_part(text, separator, position)", Meaning: Searches},
			forms: formOf(fixed(slicing(splitPart)), Varchar, Varchar, Varchar, BigInt), bytes: sharesBytes, fails: neverFails,
		},
	}
}

func bindConcat(f *function, args []*Expr) (*Expr, error) {
	if i := slices.IndexFunc(args, isUntyped); i >= 0 {
		return args[i], nil
	}
	t := Type{Kind: Varchar}
	if args[0].Type.Kind == Blob && args[1].Type.Kind == Blob {
		t.Kind = Blob
	}
	args, err := castAll(t, args)
	return &Expr{Op: f.Name, Type: t, Args: args}, err
}

// concat takes a chain at once, since each link would keep a copy of all before it.
func (c compiler) concat(e *Expr) kernel {
	return c.strictly(&Expr{Op: OpConcat, Type: e.Type, Args: e.operandsOf(OpConcat)}, building(func(dst []byte, args []*vector, i int) []byte {
		bytes := 0
		for _, arg := range args {
			bytes += len(arg.text(i))
		}
		dst = mem.Grow(dst, bytes)
		for _, arg := range args {
			dst = append(dst, arg.text(i)...)
		}
		return dst
	}), copiesBytes)
}

func liking(e *Expr) operation {
	if pattern, err := fold(e.Args[1]); err == nil && !strings.Contains(pattern.text(0), "_") {
		return matching(likePieces(strings.Split(pattern.text(0), "%")))
	}
	return matching(like)
}

func toUpper(r rune) rune {
	if r == 'ß' { // as in DuckDB
		return 'ẞ'
	}
	return unicode.ToUpper(r)
}

//go:noinline
func matching(matches func(s, pattern string) bool) operation {
	return func(out *vector, args []*vector) {
		for i := range out.ints {
			out.ints[i] = int64(mem.Bit(matches(args[0].text(i), args[1].text(i))))
		}
	}
}

// building returns an operation that makes new strings, each appended to the last.
//
//go:noinline
func building(appendOne func(dst []byte, args []*vector, i int) []byte) operation {
	return func(out *vector, args []*vector) {
		data := out.data[:0]
		for i := range out.n {
			if out.starts[i] = len(data); !out.isNull(i) {
				data = appendOne(data, args, i)
			}
			out.ends[i] = len(data)
		}
		out.data = data
	}
}

// slicing returns an operation whose results are parts of its first operand, which it does not copy.
//
//go:noinline
func slicing(part func(s string, args []*vector, i int) (from, to int)) operation {
	return func(out *vector, args []*vector) {
		whole := args[0]
		out.data = whole.data
		for i, start := range whole.starts {
			from, to := 0, 0
			if !out.isNull(i) {
				from, to = part(whole.text(i), args, i)
			}
			out.starts[i], out.ends[i] = start+from, start+to
		}
	}
}

func countCharacters(out *vector, args []*vector) {
	for i := range out.ints {
		out.ints[i] = int64(utf8.RuneCountInString(args[0].text(i)))
	}
}

// rangeLengths gives the elements of lists, or the bytes of strings.
func rangeLengths(out *vector, args []*vector) {
	for i, start := range args[0].starts {
		out.ints[i] = int64(args[0].ends[i] - start)
	}
}

//go:noinline
func changeCase(change func(rune) rune) operation {
	var ascii [utf8.RuneSelf]byte
	for b := range ascii {
		ascii[b] = byte(change(rune(b)))
	}
	return building(func(dst []byte, args []*vector, i int) []byte {
		for s := args[0].text(i); s != ""; {
			if s[0] < utf8.RuneSelf {
				dst, s = append(dst, ascii[s[0]]), s[1:]
				continue
			}
			r, size := utf8.DecodeRuneInString(s)
			if size == 1 {
				dst = append(dst, s[0])
			} else {
				dst = utf8.AppendRune(dst, change(r))
			}
			s = s[size:]
		}
		return dst
	})
}

func replace(dst []byte, args []*vector, i int) []byte {
	s, old := args[0].text(i), args[1].text(i)
	for at := strings.Index(s, old); at >= 0 && old != ""; at = strings.Index(s, old) {
		dst, s = append(append(dst, s[:at]...), args[2].text(i)...), s[at+len(old):]
	}
	return append(dst, s...)
}

// replacedBytes returns at least the bytes that replace makes for the values of out.
func replacedBytes(out *vector, args []*vector) (n int) {
	for i := range out.present {
		s, old := args[0].text(i), args[1].text(i)
		if gain := len(args[2].text(i)) - len(old); gain > 0 && old != "" {
			n += gain * strings.Count(s, old)
		}
		n += len(s)
	}
	return n
}

// skip returns the bytes in the first n characters of s, or in all if it has fewer.
func skip(s string, n int64) int {
	for at := range s {
		if n--; n < 0 {
			return at
		}
	}
	return len(s)
}

// substring counts from 1, or from the end if the start is negative. A negative length goes backwards from there.
func substring(s string, args []*vector, i int) (from, to int) {
	start, n := args[1].ints[i], int64(math.MaxUint32)
	if len(args) > 2 {
		n = args[2].ints[i]
	}
	if max(start, ^start, n, ^n) > math.MaxUint32 {
		fail("overflow: the start or the length of a substring is beyond %d", math.MaxUint32)
	}
	if start < 0 {
		start += int64(utf8.RuneCountInString(s)) + 1
	}
	first, end := max(start-1+min(n, 0), 0), start-1+max(n, 0)
	from = skip(s, first)
	return from, from + skip(s[from:], end-first)
}

// splitPart splits into characters if the separator is empty.
func splitPart(s string, args []*vector, i int) (from, to int) {
	separator := args[1].text(i)
	index, ok := fromEitherEnd(args[2].ints[i], strings.Count(s, separator)+1-2*mem.Bit(separator == ""))
	switch {
	case !ok:
		return 0, 0
	case separator == "":
		return skip(s, int64(index)), skip(s, int64(index+1))
	}
	for range index {
		from += strings.Index(s[from:], separator) + len(separator)
	}
	part, _, _ := strings.Cut(s[from:], separator)
	return from, from + len(part)
}

// likePieces is like for one pattern that has no _, split at each %.
//
//go:noinline
func likePieces(pieces []string) func(s, pattern string) bool {
	if len(pieces) == 1 {
		return func(s, pattern string) bool { return s == pattern }
	}
	first, middle, last := pieces[0], pieces[1:len(pieces)-1], pieces[len(pieces)-1]
	return func(s, _ string) bool {
		s, ok := strings.CutPrefix(s, first)
		for i := 0; ok && i < len(middle); i++ {
			_, s, ok = strings.Cut(s, middle[i])
		}
		return ok && strings.HasSuffix(s, last)
	}
}

// like goes back only to the last %, so it never takes more steps than the product of the lengths.
func like(s, pattern string) bool {
	at, next := 0, 0            // in s and in pattern
	retryAt, retryNext := 0, -1 // just after the last %
	for at < len(s) {
		switch more := next < len(pattern); {
		case more && pattern[next] == '%':
			next++
			retryAt, retryNext = at, next
		case more && pattern[next] == '_':
			at, next = at+skip(s[at:], 1), next+1
		case more && pattern[next] == s[at]:
			at, next = at+1, next+1
		case retryNext < 0:
			return false
		default:
			retryAt += skip(s[retryAt:], 1)
			at, next = retryAt, retryNext
		}
	}
	return strings.TrimLeft(pattern[next:], "%") == ""
}
