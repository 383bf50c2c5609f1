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
			bind:  taking(2, 2, bindConcat), lazy: compiler.concat, nulls: AnyOperand, fails: neverFails, overloads: map[Kind]Op{List: "list || list"},
		},
		{
			Entry: Entry{Name: "concat", Usage: "concat(a, ...)", About: "Leaves out NULLs", Meaning: Computes},
			bind:  taking(1, many, bindTexts), lazy: func(c compiler, e *Expr) kernel { return c.join(e, 0) }, nulls: NoOperand, fails: neverFails,
		},
		{
			Entry: Entry{Name: "concat_ws", Usage: "concat_ws(separator, a, ...)", Meaning: Computes},
			bind:  taking(2, many, bindTexts), lazy: func(c compiler, e *Expr) kernel { return c.join(e, 1) }, nulls: FirstOperand, fails: neverFails,
		},
		{
			Entry: Entry{Name: "starts_with", Aliases: []Op{"prefix"}, Usage: "starts_with(text, start)", Meaning: MatchesPrefix},
			forms: formOf(fixed(matching(strings.HasPrefix)), Boolean, Varchar, Varchar), fails: neverFails,
		},
		{
			Entry: Entry{Name: "ends_with", Aliases: []Op{"suffix"}, Usage: "ends_with(text, end)", Meaning: MatchesPrefix},
			forms: formOf(fixed(matching(strings.HasSuffix)), Boolean, Varchar, Varchar), fails: neverFails,
		},
		{
			Entry: Entry{Name: "contains", Usage: "contains(text, part)", Meaning: MatchesPrefix},
			forms: formOf(fixed(matching(strings.Contains)), Boolean, Varchar, Varchar), fails: neverFails,
			overloads: map[Kind]Op{List: "list_contains", Map: "map_contains"},
		},
		{
			Entry: Entry{Name: "strpos", Aliases: []Op{"instr", "position"}, Usage: "strpos(text, part)", About: "From 1, or 0 if it is not there. Also `position(part IN text)`", Meaning: Searches},
			forms: formOf(fixed(measuring(position)), BigInt, Varchar, Varchar), fails: neverFails,
		},
		{
			Entry: Entry{Name: "octet_length", Usage: "octet_length(blob)", Meaning: Computes},
			forms: formOf(fixed(rangeLengths), BigInt, Blob), fails: neverFails,
		},
		{
			Entry: Entry{Name: "strlen", Usage: "strlen(text)", About: "Its bytes", Meaning: Computes},
			forms: formOf(fixed(rangeLengths), BigInt, Varchar), fails: neverFails,
		},
		{
			Entry: Entry{Name: "length", Aliases: []Op{"len", "char_length", "character_length", "array_length"}, Usage: "length(text)", About: "Its characters, or the elements of a list", Meaning: Computes},
			forms: append(formOf(fixed(countCharacters), BigInt, Varchar), formOf(fixed(rangeLengths), BigInt, List)...), fails: neverFails,
		},
		{
			Entry: Entry{Name: "lower", Aliases: []Op{"lcase"}, Usage: "lower(text)", Meaning: Computes},
			forms: formOf(func(*Expr) operation { return changeCase(unicode.ToLower) }, Varchar, Varchar), bytes: copiesBytes, fails: neverFails,
		},
		{
			Entry: Entry{Name: "upper", Aliases: []Op{"ucase"}, Usage: "upper(text)", Meaning: Computes},
			forms: formOf(func(*Expr) operation { return changeCase(toUpper) }, Varchar, Varchar), bytes: copiesBytes, fails: neverFails,
		},
		{
			Entry: Entry{Name: "substring", Aliases: []Op{"substr"}, Usage: "substring(text, start[, length])", About: "The first character is 1 and the last -1. Also with `FROM` and `FOR`", Meaning: Computes},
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

func bindTexts(f *function, args []*Expr) (*Expr, error) {
	if f.nulls == FirstOperand && castCost(args[0], Varchar) == never { // the separator
		return nil, nil
	}
	args, err := castAll(Type{Kind: Varchar}, args)
	return &Expr{Op: f.Name, Type: Type{Kind: Varchar}, Args: args}, err
}

// join returns the kernel of concat if first is 0. If it is 1, the operand before that is a separator.
func (c compiler) join(e *Expr, first int) kernel {
	build := building(func(dst []byte, args []*vector, i int) []byte {
		separates := false
		for _, arg := range args[first:] {
			if arg.isNull(i) {
				continue
			}
			if separates {
				dst = append(dst, args[0].text(i)...)
			}
			dst, separates = append(dst, arg.text(i)...), first > 0
		}
		return dst
	})
	return strict(e.Type, c.chunks.reserving(func(out *vector, args []*vector) {
		if out.null = out.null[:0]; first > 0 {
			out.addNulls(args[0])
		}
		build(out, args)
	}, func(out *vector, args []*vector) int {
		return copiesBytes(out, args[first:]) + (len(args)-2)*copiesBytes(out, args[:first])
	}), c.compileAll(e.Args)...)
}

func position(s, part string) int {
	if at := strings.Index(s, part); at >= 0 {
		return 1 + utf8.RuneCountInString(s[:at])
	}
	return 0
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
		failLength()
	}
	if start < 0 {
		start += int64(utf8.RuneCountInString(s)) + 1
	}
	first, end := max(start-1+min(n, 0), 0), start-1+max(n, 0)
	from = skip(s, first)
	return from, from + skip(s[from:], end-first)
}

func failLength() {
	fail("overflow: the start or the length of a substring is beyond %d", math.MaxUint32)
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
