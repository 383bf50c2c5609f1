package expr

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
)

func formatFunctions() []function {
	entry := func(e Entry, fields *regexp.Regexp) function {
		e.Meaning = Computes
		return function{
			Entry: e, fails: neverFails,
			bind: taking(1, many, func(f *function, args []*Expr) (*Expr, error) { return bindFormat(f, fields, args) }),
			kernel: func(e *Expr) operation {
				return formatting(must(parseFormat(e.Args[0].Text, fields)), e.Op == "format")
			},
			bytes: func(out *vector, args []*vector) int { return copiesBytes(out, args) + out.n*len(args)*widestField },
		}
	}
	return []function{
		entry(Entry{Name: "printf", Usage: "printf('format', a, ...)", About: "With `%s`, `%d`, `%x`, `%f`, `%e` and `%g`, and their flags, width and precision"},
			regexp.MustCompile(`%%|%([-+ 0]*)(\d{0,2})(\.\d{1,2})?([sdxfeg])|%`)),
		entry(Entry{Name: "format", Usage: "format('format', a, ...)", About: "With `{}`, and the likes of `{:.2f}` and `{:05d}`"},
			regexp.MustCompile(`\{\{|\}\}|\{(?::(\+?0?)(\d{0,2})(\.\d{1,2})?([dfeg]))?\}|[{}]`)),
		{
			Entry: Entry{Name: OpSpell, Usage: "nested::VARCHAR", About: "Of a list, a struct or a map", Meaning: Collects},
			bind: taking(1, 1, func(f *function, args []*Expr) (*Expr, error) {
				if !args[0].Type.Kind.isNested() || !args[0].Type.isSpelled() {
					return nil, nil
				}
				return &Expr{Op: f.Name, Type: Type{Kind: Varchar}, Args: args}, nil
			}),
			kernel: func(e *Expr) operation {
				return building(func(dst []byte, args []*vector, i int) []byte { return appendNested(dst, args[0], i, &e.Args[0].Type) })
			},
			bytes: func(out *vector, args []*vector) int { return 2 * args[0].copiedBytes(0, out.n) }, fails: neverFails,
		},
	}
}

// widestField is about the most that a format makes of a number.
const widestField = 100

// A field is the text before a value of a format, and how that value is written. The last has no value.
type field struct {
	before                  string
	flags, width, precision string
	verb                    string // or empty for any type
}

func parseFormat(format string, fields *regexp.Regexp) ([]field, error) {
	all, done := []field{{}}, 0
	for _, at := range fields.FindAllStringIndex(format, -1) {
		last, match := &all[len(all)-1], fields.FindStringSubmatch(format[at[0]:])
		switch last.before, done = last.before+format[done:at[0]], at[1]; {
		case len(match[0]) == 1:
			return nil, fmt.Errorf("the format is not supported at %.20q", format[at[0]:])
		case match[0][0] == match[0][1]:
			last.before += match[0][:1]
		default:
			last.flags, last.width, last.precision, last.verb = match[1], match[2], match[3], match[4]
			all = append(all, field{})
		}
	}
	all[len(all)-1].before += format[done:]
	return all, nil
}

func bindFormat(f *function, pattern *regexp.Regexp, args []*Expr) (*Expr, error) {
	format, ok := args[0].constantText()
	if !ok {
		return nil, errors.New("the format must be a constant string")
	}
	fields, err := parseFormat(format, pattern)
	if err != nil {
		return nil, err
	}
	if len(fields) != len(args) {
		return nil, fmt.Errorf("the format has %d fields, for %d values", len(fields)-1, len(args)-1)
	}
	e := &Expr{Op: f.Name, Type: Type{Kind: Varchar}, Args: []*Expr{constant(Type{Kind: Varchar}, format)}}
	for i, arg := range args[1:] {
		verb, from, to := fields[i].verb, arg.Type.Kind, Varchar
		switch isWhole := from.isInteger() && arg.Type.FitsWord(); {
		case from == Decimal || from.isFloat():
			arg, ok = must(Cast(arg, Type{Kind: Double})), strings.Contains("feg", verb)
			to = map[bool]Kind{true: Varchar, false: Double}[verb == ""]
		case isWhole && (verb == "d" || verb == "x") && fields[i].precision == "":
			to = BigInt
		default:
			ok = from < Interval && (verb == "" || verb == "s" && !from.isInteger())
		}
		if !ok {
			return nil, fmt.Errorf("field %d of the format does not suit %v: cast the value", i+1, args[i+1].Type)
		}
		e.Args = append(e.Args, must(Cast(arg, Type{Kind: to})))
	}
	return e, nil
}

// formatting leaves it to package fmt, where that agrees with C. With wordsOnLeft, nan and inf stand on the left of their width.
func formatting(fields []field, wordsOnLeft bool) operation {
	var formats, texts []string
	for _, f := range fields {
		if f.verb == "g" && f.precision == "" {
			f.precision = ".6"
		}
		text := "%" + strings.Trim(f.flags, "+ 0") + f.width
		format := "%" + f.flags + f.width + f.precision + f.verb
		if strings.Contains("s", f.verb) {
			format = text + f.precision + "s"
		}
		if wordsOnLeft {
			text = "%-" + f.width
		}
		formats, texts = append(formats, format), append(texts, text+"s")
	}
	return building(func(dst []byte, args []*vector, i int) []byte {
		for j, v := range args[1:] {
			switch dst = append(dst, fields[j].before...); {
			case v.kind == Varchar:
				dst = fmt.Appendf(dst, formats[j], v.text(i))
			case v.kind == BigInt && fields[j].verb == "x":
				dst = fmt.Appendf(dst, formats[j], uint64(v.ints[i]))
			case v.kind == BigInt:
				dst = fmt.Appendf(dst, formats[j], v.ints[i])
			case isFinite(v.floats()[i]):
				dst = fmt.Appendf(dst, formats[j], v.floats()[i])
			default:
				f := v.floats()[i]
				dst = fmt.Appendf(dst, texts[j], strings.ToLower(strings.TrimPrefix(fmt.Sprint(f), "+")))
			}
		}
		return append(dst, fields[len(args)-1].before...)
	})
}

// OpSpell is the cast of a list, a struct or a map to text. No such cast is made unasked.
const OpSpell Op = "nested::VARCHAR"

func (t Type) isSpelled() bool {
	for _, child := range t.Children {
		if !child.isSpelled() {
			return false
		}
	}
	return t.Kind != Other && !t.JSON && !t.Variant
}

func appendNested(dst []byte, v *vector, i int, t *Type) []byte {
	separate := func(nth int) []byte { return append(dst, ", "[:2*min(nth, 1)]...) }
	switch {
	case v.isNull(i):
		return append(dst, "NULL"...)
	case t.Kind == Struct:
		dst = append(dst, '{')
		for m, name := range t.Names {
			dst = appendNested(append(appendQuoted(separate(m), name), ": "...), v.children[m], i, &t.Children[m])
		}
		return append(dst, '}')
	case t.Kind == List:
		dst = append(dst, '[')
		for at := v.starts[i]; at < v.ends[i]; at++ {
			dst = appendNested(separate(at-v.starts[i]), v.children[0], at, &t.Children[0])
		}
		return append(dst, ']')
	case t.Kind == Map:
		dst = append(dst, '{')
		for at, entry, types := v.starts[i], v.children[0].children, t.Children[0].Children; at < v.ends[i]; at++ {
			dst = appendNested(append(appendNested(separate(at-v.starts[i]), entry[0], at, &types[0]), '='), entry[1], at, &types[1])
		}
		return append(dst, '}')
	}
	start := len(dst)
	if t.Kind == Varchar {
		dst = append(dst, v.text(i)...)
	} else {
		dst = appendText(dst, v, i, *t)
	}
	if text := string(dst[start:]); text == "" || strings.Trim(text, " \t\n\v\f\r") != text || strings.EqualFold(text, "null") || strings.ContainsAny(text, `"'(),:=[]{}\`) {
		return appendQuoted(dst[:start], text)
	}
	return dst
}

var quoteEscaper = strings.NewReplacer(`\`, `\\`, `'`, `\'`)

func appendQuoted(dst []byte, text string) []byte {
	return append(append(append(dst, '\''), quoteEscaper.Replace(text)...), '\'')
}
