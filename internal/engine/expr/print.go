package expr

import (
	"cmp"
	"fmt"
	"unicode/utf8"

	"lockstep/internal/data/columnar"
)

// Texts are the values of some rows, as text.
type Texts struct {
	data []byte
	ends []int
	null []bool
}

// At returns a value's text, and false for a NULL.
func (t *Texts) At(row int) (text []byte, present bool) {
	start := 0
	if row > 0 {
		start = t.ends[row-1]
	}
	return t.data[start:t.ends[row]], !t.null[row]
}

// A Printer spells the values of an expression, so that no two that differ look alike. One goroutine owns it.
type Printer struct {
	evaluator *Evaluator
	t         Type
	asJSON    bool
	texts     Texts
	opaques   map[string]opaque // by their Stored
}

// NewPrinter returns one that spells a flat value as a cast to VARCHAR does, and a nested one as JSON. With asJSON, all are JSON.
func NewPrinter(e *Expr, input *columnar.Schema, asJSON bool) (*Printer, error) {
	evaluator, err := Compile(e, input)
	return &Printer{evaluator: evaluator, t: e.Type, asJSON: asJSON || e.Type.Kind.isNested(), opaques: map[string]opaque{}}, err
}

// Print spells the first rows of b. The result is valid until the next call.
func (p *Printer) Print(b *columnar.Batch, rows int) (*Texts, error) {
	t := &p.texts
	t.data, t.ends, t.null = t.data[:0], t.ends[:0], t.null[:0]
	return t, p.evaluator.chunks.each(rows, func(from, to int) {
		v := p.evaluator.kernel()(b.Columns, All(rows)[from:to])
		for i := range v.n {
			switch {
			case v.isNull(i):
			case p.asJSON:
				t.data = p.appendAsJSON(t.data, v, i, &p.t)
			case p.t.Kind == Varchar:
				t.data = append(t.data, v.bytes(i)...)
			default:
				t.data = p.appendFlat(t.data, v, i, &p.t)
			}
			t.ends, t.null = append(t.ends, len(t.data)), append(t.null, v.isNull(i))
		}
	})
}

func (p *Printer) opaque(t *Type) opaque {
	o, known := p.opaques[string(t.Stored)]
	if !known {
		o = opaqueOf(*t)
		p.opaques[string(t.Stored)] = o
	}
	return o
}

func (p *Printer) appendFlat(dst []byte, v *vector, i int, t *Type) []byte {
	if t.Kind == Other && p.opaque(t).append != nil {
		return p.opaque(t).append(dst, v.bytes(i))
	}
	return appendText(dst, v, i, *t)
}

// notFinite has JSON's strings for the floats that it has no number for.
var notFinite = map[string]string{"inf": `"Infinity"`, "-inf": `"-Infinity"`, "nan": `"NaN"`, "-nan": `"NaN"`}

func (p *Printer) appendAsJSON(dst []byte, v *vector, i int, t *Type) []byte {
	switch k := t.Kind; {
	case v.isNull(i):
		return append(dst, "null"...)
	case k == Varchar:
		if !utf8.ValidString(v.text(i)) {
			fail("the string %.100q is not UTF-8, which JSON cannot hold: cast it to BLOB, or write the result with --out", v.text(i))
		}
		return AppendJSONString(dst, v.text(i))
	case k.isFloat() && !isFinite(v.floats()[i]), k == Other && p.opaque(t).isNumber:
		text := string(p.appendFlat(nil, v, i, t))
		return append(dst, cmp.Or(notFinite[text], text)...)
	case k == Decimal && t.Scale == t.Precision: // It would lack the zero before its point.
		return appendText(dst, v, i, decimal(t.Precision+1, t.Scale))
	case k == Boolean || k.isNumber():
		return appendText(dst, v, i, *t)
	case k == Struct:
		dst = append(dst, '{')
		for m, name := range t.Names {
			dst = p.appendAsJSON(append(AppendJSONString(appendComma(dst, m), name), ':'), v.children[m], i, &t.Children[m])
		}
		return append(dst, '}')
	case k == List || k == Map: // A map is a list of keys and values, since a key can have any type.
		dst = append(dst, '[')
		for e := v.starts[i]; e < v.ends[i]; e++ {
			dst = p.appendAsJSON(appendComma(dst, e-v.starts[i]), v.children[0], e, &t.Children[0])
		}
		return append(dst, ']')
	}
	var room [64]byte
	return AppendJSONString(dst, string(p.appendFlat(room[:0], v, i, t)))
}

func appendComma(dst []byte, before int) []byte {
	if before > 0 {
		return append(dst, ',')
	}
	return dst
}

// AppendJSONString quotes text, and escapes no more of it than JSON requires.
func AppendJSONString(dst []byte, text string) []byte {
	dst, start := append(dst, '"'), 0
	for i := range len(text) {
		b := text[i]
		if b >= ' ' && b != '"' && b != '\\' {
			continue
		}
		switch dst, start = append(dst, text[start:i]...), i+1; b {
		case '"', '\\':
			dst = append(dst, '\\', b)
		case '\n':
			dst = append(dst, `\n`...)
		case '\t':
			dst = append(dst, `\t`...)
		default:
			dst = fmt.Appendf(dst, `\u%04x`, b)
		}
	}
	return append(append(dst, text[start:]...), '"')
}

// IsNumber reports whether the type is an integer, a decimal or a float.
func (t Type) IsNumber() bool { return t.Kind.isNumber() }
