package expressions_test

import (
	"fmt"
	"math/rand/v2"
	"strings"

	"lockstep/internal/engine/expr"
	"lockstep/test/duck"
)

// A term is an expression, both as SQL and as a tree.
type term struct {
	sql string
	*expr.Expr
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func number(text string) term { return term{text, must(expr.Number(text))} }

func cast(t term, name string, parameters ...int) term {
	to := must(expr.ParseType(name, parameters...))
	return term{fmt.Sprintf("CAST(%s AS %v)", t.sql, to), must(expr.Cast(t.Expr, to))}
}

func apply(format string, op expr.Op, args ...term) term {
	var spelled []any
	var trees []*expr.Expr
	for _, arg := range args {
		spelled, trees = append(spelled, arg.sql), append(trees, arg.Expr)
	}
	if op == expr.OpCase {
		return term{fmt.Sprintf(format, spelled...), must(expr.Case(trees...))}
	}
	return term{fmt.Sprintf(format, spelled...), must(expr.Call(op, trees...))}
}

// A family is a range of kinds that mostly go together.
type family [2]expr.Kind

var (
	anything = family{expr.Null, expr.Other}
	truths   = family{expr.Boolean, expr.Boolean}
	numbers  = family{expr.TinyInt, expr.Double}
	integers = family{expr.TinyInt, expr.Integer}
	texts    = family{expr.Varchar, expr.Varchar}
	times    = family{expr.Date, expr.Time}
	structs  = family{expr.Struct, expr.Struct}
	lists    = family{expr.List, expr.List}
)

type generator struct {
	*rand.Rand
	types []expr.Type
}

// draw returns an expression that the constructors accept, and which is nearly always of a family.
func (g generator) draw(f family, depth int) term {
	for ; ; depth -= g.IntN(20) / 19 {
		text, e, err := g.attempt(f, depth)
		if err == nil && (f[0] <= e.Type.Kind && e.Type.Kind <= f[1] || g.IntN(150) == 0) {
			return term{text, e}
		}
	}
}

func (g generator) word(words string) string { return pick(g.Rand, strings.Fields(words)...) }

func (g generator) leaf() (string, *expr.Expr, error) {
	switch i := g.IntN(len(columns)); g.IntN(24) {
	case 0:
		return "NULL", expr.NullValue(), nil
	case 1:
		return fmt.Sprint(i%2 == 0), expr.Bool(i%2 == 0), nil
	case 2, 3, 4, 5, 6, 7:
		text := g.word("0 1 1 2 2 3 -1 -2 5 24 127 128 300 -40 2147483647 -2147483648 3000000000 9223372036854775807 -9223372036854775808 18446744073709551615 " +
			"0.05 0.5 .5 1.0 -2.5 100.00 0.1234567890123456789 12345678901234567890.5 1e0 2.5e0 1e-3 1e300")
		e, err := expr.Number(text)
		return "(" + text + ")", e, err
	case 8, 9:
		text := pick(g.Rand, strings.Split(pick(g.Rand, columns[i][1], "a|b|,||é|a%|%b|%a%b%|_|%é_l%|c_r%|ab%ab"), "|")...)
		return duck.Quote(text), expr.String(text), nil
	default:
		return fmt.Sprint("c", i), expr.Column(i, g.types[i]), nil
	}
}

func (g generator) attempt(f family, depth int) (string, *expr.Expr, error) {
	if depth <= 0 {
		return g.leaf()
	}
	var spelled []any
	operands := func(families ...family) (args []*expr.Expr) {
		for _, f := range families {
			t := g.draw(f, g.IntN(depth))
			spelled, args = append(spelled, t.sql), append(args, t.Expr)
		}
		return args
	}
	var form string
	var e *expr.Expr
	var err error
	call := func(op, format string, families ...family) {
		if form = format; format == "" {
			form = op + "(%s" + strings.Repeat(", %s", len(families)-1) + ")"
		}
		e, err = expr.Call(expr.Op(op), operands(families...)...)
	}
	infix := func(op string, a, b family) { call(op, "%s "+strings.ReplaceAll(op, "%", "%%")+" %s", a, b) }
	some := pick(g.Rand, numbers, numbers, numbers, numbers, texts, times, times, truths, structs, lists, anything)
	if f == anything {
		f = some
	}
	switch g.IntN(30) {
	case 0, 1, 2, 3, 4:
		infix(g.word("+ - * / // %"), numbers, numbers)
	case 5, 6, 7, 8:
		infix(g.word("= <> < <= > >="), some, some)
	case 9:
		infix(g.word("and or"), truths, truths)
	case 10:
		call("not", "", truths)
	case 11:
		call("is null", "%s IS NULL", some)
	case 12:
		call("in", "%s IN (%s, %s, %s)", some, some, some, some)
	case 13:
		call("between", "%s BETWEEN %s AND %s", some, some, some)
	case 14:
		infix("like", texts, texts)
	case 15:
		infix("||", texts, some)
	case 16:
		call(g.word("coalesce least greatest nullif"), "", []family{f, f, f}[g.IntN(2):]...)
	case 17:
		call(g.word("abs round - +"), "", numbers)
	case 18:
		call("round", "", numbers, integers)
	case 19:
		call(g.word("lower upper length"), "", pick(g.Rand, texts, texts, lists))
	case 20:
		op := g.word("substring substring replace split_part starts_with")
		call(op, "", map[string][]family{
			"substring": []family{texts, integers, integers}[:2+g.IntN(2)], "replace": {texts, texts, texts}, "split_part": {texts, texts, integers}, "starts_with": {texts, texts},
		}[op]...)
	case 21:
		call("[]", "(%s)[%s]", lists, integers)
	case 22:
		name := g.word("contig POS xs s d")
		form = "(%s)." + name
		e, err = expr.Member(operands(structs)[0], name)
	case 23:
		form = pick(g.Rand, "CASE WHEN %s THEN %s WHEN %s THEN %s ELSE %s END", "CASE WHEN %s THEN %s END")
		e, err = expr.Case(operands([]family{truths, f, truths, f, f}[:strings.Count(form, "%")]...)...)
	case 24:
		part := g.word("millennium century decade year isoyear quarter month week day doy dow isodow hour minute second milliseconds microseconds epoch")
		form = "extract(" + part + " FROM %s)"
		e, err = expr.Extract(part, operands(times)[0])
	case 25:
		op, text := g.word("+ -"), g.word("1 -1 13 90 100000")+" "+g.word("year months day weeks hours second microseconds")+pick(g.Rand, "", " 2 days")
		interval, _ := expr.IntervalOf(text)
		form = "%s " + op + " INTERVAL '" + text + "'"
		e, err = expr.Call(expr.Op(op), operands(times)[0], interval)
	case 26:
		infix(g.word("+ -"), times, pick(g.Rand, integers, times))
	default:
		name, parameters := g.word("BOOLEAN TINYINT SMALLINT INT BIGINT HUGEINT UTINYINT UINTEGER UBIGINT DECIMAL DECIMAL DECIMAL FLOAT DOUBLE TEXT TEXT BLOB UUID "+
			"DATE DATE TIMESTAMP TIMESTAMP_NS TIMESTAMPTZ TIMESTAMPTZ_NS TIME"), []int{}
		if digits := 1 + g.IntN(38); name == "DECIMAL" {
			parameters = []int{digits, g.IntN(1 + g.IntN(digits+1))}
		}
		to, _ := expr.ParseType(name, parameters...)
		form = "CAST(%s AS " + to.String() + ")"
		e, err = expr.Cast(operands(pick(g.Rand, some, some, texts))[0], to)
	}
	return "(" + fmt.Sprintf(form, spelled...) + ")", e, err
}
