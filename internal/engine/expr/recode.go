package expr

import (
	"fmt"
	"math/big"
	"slices"
	"strconv"
	"strings"

	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/julian"
)

// These operations bring a stored value into a form that the other kernels compare and compute with rightly.
const (
	OpRanked    Op = "ranked"    // see Ranked. Text has the categories, each in quotes
	OpNumbered  Op = "numbered"  // see Numbered
	OpProleptic Op = "proleptic" // see Proleptic
)

// rankDigits is how many hexadecimal digits a category's place has.
const rankDigits = 8

// Ranked returns a string with its place among some categories before it, so that it sorts as they do. Any other string fails.
func Ranked(e *Expr, categories []string) *Expr {
	var text []byte
	for _, c := range categories {
		text = strconv.AppendQuote(text, c)
	}
	return &Expr{Op: OpRanked, Type: Type{Kind: Varchar}, Args: []*Expr{e}, Text: string(text)}
}

// Unranked undoes Ranked.
func Unranked(e *Expr) *Expr {
	return must(Call("substring", e, must(Number(strconv.Itoa(rankDigits+1)))))
}

func ranker(text string) operation {
	ranked := map[string]string{}
	for place := 0; text != ""; place++ {
		quoted := must(strconv.QuotedPrefix(text))
		category := must(strconv.Unquote(quoted))
		ranked[category], text = fmt.Sprintf("%0*x%s", rankDigits, place, category), text[len(quoted):]
	}
	return building(func(dst []byte, args []*vector, i int) []byte {
		key, ok := ranked[args[0].text(i)]
		if !ok {
			fail("%.100q is none of the ordered categories; cast those to VARCHAR to compare their text", args[0].text(i))
		}
		return append(dst, key...)
	})
}

// Numbered returns the text of a whole number of any length with a prefix by which it sorts as numbers do. Any other string fails.
func Numbered(e *Expr) *Expr {
	return &Expr{Op: OpNumbered, Type: Type{Kind: Varchar}, Args: []*Expr{e}}
}

// Unnumbered undoes Numbered.
func Unnumbered(e *Expr) *Expr { return must(Call("split_part", e, String(":"), must(Number("2")))) }

func numberer() operation {
	var n big.Int
	return building(func(dst []byte, args []*vector, i int) []byte {
		if _, ok := n.SetString(args[0].text(i), 10); !ok {
			fail("%.100q is compared with a BIGNUM, and is no whole number; cast both to DOUBLE", args[0].text(i))
		}
		text := n.String()
		dst = fmt.Appendf(dst, "%0*x", rankDigits, 1<<31+int64(n.Sign()*len(text)))
		if n.Sign() < 0 { // Greater digits come first.
			for _, digit := range []byte(text[1:]) {
				dst = append(dst, '0'+'9'-digit)
			}
		}
		return append(append(dst, ':'), text...)
	})
}

// OldTimes says what Proleptic does with a timestamp before 1900. It is the name of the julian.Zone in which that was written, or one of these.
type OldTimes string

// With these it fails.
const (
	NoOldTimes OldTimes = ""
	NothingOld OldTimes = "nothing" // The value is already proleptic, and is to pass for a LEGACY one. An old date fails too.
)

// Proleptic returns a value with the dates and timestamps of Spark's LEGACY calendar as Spark reads them.
// Spared says of each leaf whether it stays as it is.
func Proleptic(e *Expr, old OldTimes, spared ...bool) *Expr {
	text := []byte(old)
	for leaf, is := range spared {
		if is {
			text = fmt.Append(text, " ", leaf)
		}
	}
	return &Expr{Op: OpProleptic, Type: e.Type, Args: []*Expr{e}, Text: string(text)}
}

func isOld(x int64, k Kind) bool {
	if k == Date {
		return x < julian.FirstAgreedDate
	}
	return x < julian.FirstAgreedTimestamp*ticksInDay(k)
}

//go:noinline
func toProleptic(t Type, text string, arg kernel) kernel {
	words := strings.Split(text, " ")
	old, spared := OldTimes(words[0]), words[1:]
	out, zone := newVector(t), julian.Named(string(old))
	return func(columns []columnar.Column, rows []int32) *vector {
		out.clear()
		out.append(arg(columns, rows))
		for leaf, v := range leavesOf(out) {
			if !slices.Contains(spared, strconv.Itoa(leaf)) {
				rebase(v, old, zone)
			}
		}
		return out
	}
}

func leavesOf(v *vector) (leaves []*vector) {
	if len(v.children) == 0 {
		return []*vector{v}
	}
	for _, child := range v.children {
		leaves = append(leaves, leavesOf(child)...)
	}
	return leaves
}

func rebase(v *vector, old OldTimes, zone *julian.Zone) {
	if !v.kind.hasDate() {
		return
	}
	for i := range v.present {
		switch x := v.ints[i]; {
		case !isOld(x, v.kind):
		case old == NothingOld:
			fail("a computed date or timestamp is too old to be used beside timestamps that Spark wrote in its LEGACY calendar, and that cannot be converted: have Spark write those as CORRECTED")
		case v.kind == Date:
			v.ints[i] = julian.Day(x)
		case zone == nil:
			fail("a timestamp before 1900 is in Spark's LEGACY calendar, and its zone is not known or its column mixes calendars: have Spark write it as CORRECTED")
		default:
			inSecond := ticksInDay(v.kind) / secondsInDay
			second, rest := floorDivide(x, inSecond)
			v.ints[i] = ticks(zone.Second(second), inSecond, rest)
		}
	}
}

// A Constant says what the meaning of an expression that reads no column depends on.
type Constant struct {
	Null bool
	Old  bool   // it is a date or a timestamp on which the calendars disagree
	Text string // of a Varchar
}

// Constant describes e's one value, if it has only one.
func (e *Expr) Constant() (c Constant, ok bool) {
	if e.Literal {
		return Constant{Text: e.Text}, true
	}
	v, err := fold(e)
	switch k := e.Type.Kind; {
	case err != nil:
		return c, false
	case v.isNull(0):
		c.Null = true
	case k.hasDate():
		c.Old = isOld(v.ints[0], k)
	case k == Varchar:
		c.Text = v.text(0)
	}
	return c, true
}

// Count returns the value of a constant whole number that is not NULL and fits in 64 bits.
func (e *Expr) Count() (n int64, ok bool) {
	v, err := fold(e)
	if err != nil || !e.Type.Kind.isInteger() || v.isNull(0) || !v.exact(0).isNarrow() {
		return 0, false
	}
	return v.ints[0], true
}

// HasDates reports whether the type, or a part of it, is a date or a timestamp.
func (t Type) HasDates() bool {
	for _, child := range t.Children {
		if child.HasDates() {
			return true
		}
	}
	return t.Kind.hasDate()
}

// FixedBytes returns a type whose Field has so many bytes for each value. A Blob of that length can be read as it.
func FixedBytes(width int) Type {
	e := format.SchemaElement{Type: thrift.New(format.FixedLenByteArray), TypeLength: thrift.New(int32(width)), RepetitionType: thrift.New(format.Optional)}
	return Type{Kind: Other, Stored: schemaOf(e).Marshal()}
}

// IsInteger reports whether the type is one of whole numbers.
func (t Type) IsInteger() bool { return t.Kind.isInteger() }
