package expr

import (
	"fmt"
	"math"
	"math/big"
	"slices"
	"strings"
	"testing"

	"lockstep/internal/data/columnar"
	ct "lockstep/internal/data/columnar/columnartest"
	"lockstep/internal/exactjson"
)

// What expressions mean is tested against DuckDB, in test/expressions.

func call(op Op, args ...*Expr) *Expr   { return must(Call(op, args...)) }
func number(n any) *Expr                { return must(Number(fmt.Sprint(n))) }
func as(k Kind, e *Expr) *Expr          { return must(Cast(e, Type{Kind: k})) }
func schemaFor(t Type) *columnar.Schema { return columnar.SchemaOf(t.Field("x")) }

// columnOf returns a batch of one column, from the text of its values.
func columnOf(t *testing.T, k Kind, values ...string) (*Expr, *columnar.Schema, *columnar.Batch) {
	s := schemaFor(Type{Kind: k})
	b := columnar.NewBatch(s)
	for _, value := range values {
		e := String(value)
		if value == "NULL" {
			e = NullValue()
		}
		ct.Check(t, must(Compile(as(k, e), s)).Eval(b.Columns, b, All(1)))
	}
	return Column(0, Type{Kind: k}), s, b
}

func TestAnyColumnKeepsItsValues(t *testing.T) {
	r := ct.Seeded(t)
	for range 200 {
		s := ct.RandomSchema(t, r)
		b, rows := ct.RandomBatch(r, s, 50), ct.RandomRows(chunkRows+9, 50, r.Int32N)
		for field, typ := range TypesOf(s) {
			own := schemaFor(typ)
			once, twice := columnar.NewBatch(own), columnar.NewBatch(own)
			if err := must(Compile(Column(field, typ), s)).Eval(once.Columns, b, rows); err != nil && strings.HasPrefix(err.Error(), "overflow") {
				continue // Random bits need not be a time or a decimal.
			}
			ct.Check(t, columnar.CheckNesting(once, func(i int) *columnar.Leaf { return &own.Leaves[i] }))
			ct.Check(t, must(Compile(Column(0, typ), own)).Eval(twice.Columns, once, All(len(rows))))
			ct.SameRows(t, ct.Spell(twice), ct.Spell(once))
			for i, want := range b.Take(rows).Columns[s.Fields[field].First:s.Fields[field].End] {
				if got := &once.Columns[i]; got.Leaf.StoresLike(want.Leaf) && want.Leaf.Kind != columnar.Null && !sameValues(got, &want) {
					t.Fatalf("the values of %s in %s differ", want.Leaf.Name(), s.Fields[field].Type)
				}
			}
		}
	}
}

func sameValues(a, b *columnar.Column) bool {
	x, y := a.Present(0, a.Slots(), new(columnar.Column)), b.Present(0, b.Slots(), new(columnar.Column))
	if kindOf(a.Leaf) == Float { // A signalling NaN becomes a quiet one.
		return slices.Compare(columnar.Values[float32](&x), columnar.Values[float32](&y)) == 0
	}
	return slices.Equal(x.Data, y.Data)
}

func TestBytesThatAreNotUTF8AreKept(t *testing.T) {
	x, s, b := columnOf(t, Varchar, "a\xff")
	var e Expr
	ct.Check(t, exactjson.Unmarshal(must(exactjson.Marshal(call("upper", call(OpConcat, x, String("\xfeé"))))), &e))
	out := columnar.NewBatch(s)
	ct.Check(t, must(Compile(&e, s)).Eval(out.Columns, b, All(1)))
	if got := string(out.Columns[0].Bytes(0)); got != "A\xff\xfeÉ" {
		t.Errorf("got %q", got)
	}
}

func TestOnlyTheEntriesOfChosenRowsCanFail(t *testing.T) {
	x, s, entries := columnOf(t, Varchar, "1", "bad", "3")
	v, b := must(Compile(call(OpGreater, as(Integer, x), number(2)), s)), columnar.NewBatch(s)
	ct.Refer(&b.Columns[0], &entries.Columns[0], []int32{0, 2, 2, 1})
	for range 2 {
		if _, err := v.Select(nil, b, All(4)); err == nil || !strings.Contains(err.Error(), `"bad" cannot be cast to INTEGER`) {
			t.Errorf("the error is %v", err)
		}
		if got, err := v.Select(nil, b, All(3)); err != nil || !slices.Equal(got, []int32{1, 2}) {
			t.Errorf("got %v, %v", got, err)
		}
	}
	_, _, entries = columnOf(t, Varchar, "7", "0", "0")
	ct.Refer(&b.Columns[0], &entries.Columns[0], []int32{0, 2})
	if got, err := v.Select(nil, b, All(2)); err != nil || !slices.Equal(got, []int32{0}) {
		t.Errorf("with another dictionary, got %v, %v", got, err)
	}
}

func TestAGuardKeepsARowFromFailing(t *testing.T) {
	x, s, b := columnOf(t, Integer, "0", "2", "NULL", "20")
	risky, zero := call(OpGreater, call(OpQuotient, number(10), x), number(1)), call(OpEqual, x, number(0))
	for e, want := range map[*Expr][]int32{
		call(OpAnd, call(OpNot, zero), risky): {1}, call(OpOr, zero, risky): {0, 1}, must(Case(zero, Bool(false), risky)): {1},
	} {
		if got, err := must(Compile(e, s)).Select(nil, b, All(4)); err != nil || !slices.Equal(got, want) {
			t.Errorf("%s: got %v, %v", e.Op, got, err)
		}
	}
}

func TestATreeThatDoublesIsRefused(t *testing.T) {
	e, err := Column(0, Type{Kind: Integer}), error(nil)
	for i := 0; i < 20 && err == nil; i++ {
		e, err = Call("nullif", e, number(i))
	}
	if err == nil {
		t.Error("it has a million nodes")
	}
}

// If an operand were compiled twice, these would take 2^60 steps.
func TestListsWithinListsAreCompiledOnce(t *testing.T) {
	x, s, b := columnOf(t, Boolean, "true", "NULL", "false", "true")
	inValue, inItem := x, NullValue()
	for range 60 {
		inValue, inItem = call(OpIn, inValue, NullValue(), x), call(OpIn, Bool(true), inItem)
	}
	if got, err := must(Compile(call(OpOr, inItem, inValue), s)).Select(nil, b, All(4)); err != nil || !slices.Equal(got, []int32{0, 3}) {
		t.Errorf("got %v, %v", got, err)
	}
}

func TestABatchAllocatesNothing(t *testing.T) {
	x, s, b := columnOf(t, Varchar, "12", "NULL", "7.5", "100")
	price := must(Cast(x, decimal(15, 2)))
	e := must(Case(call(OpOr, call(OpLike, call("upper", x), String("1%")), call(OpIn, price, number(3), number(4))), call(OpMultiply, price, price), number(0)))
	v, states := must(Compile(e, s)), must(NewStates(must(NewAggregate("avg", e, e)), s))
	rows, out := ct.RandomRows(3*chunkRows, 4, ct.Seeded(t).Int32N), columnar.NewBatch(schemaFor(e.Type))
	states.Grow(4)
	if n := testing.AllocsPerRun(5, func() {
		out.Reset()
		ct.Check(t, v.Eval(out.Columns, b, rows))
		ct.Check(t, states.Update(b, rows, rows))
	}); n > 0 {
		t.Errorf("%v allocations", n)
	}
}

// total computes an aggregate of one group in parts, and merges them.
func total(t *testing.T, a *Aggregate, s *columnar.Schema, b *columnar.Batch, rows []int32, partRows int) *columnar.Column {
	whole, out := must(NewStates(a, nil)), columnar.NewBatch(schemaFor(a.Type))
	whole.Grow(1)
	for rows := range slices.Chunk(rows, partRows) {
		part, partial := must(NewStates(a, s)), columnar.NewBatch(schemaFor(a.Partial()))
		part.Grow(1)
		ct.Check(t, part.Update(b, rows, make([]int32, len(rows))))
		ct.Check(t, part.AppendPartial(partial.Columns, All(1)))
		ct.Check(t, whole.Merge(partial.Columns, All(1), All(1)))
	}
	ct.Check(t, whole.Finish(out.Columns, All(1)))
	return &out.Columns[0]
}

func TestASumOfFloatsIsTheSameInAnyOrder(t *testing.T) {
	const n = 200
	r := ct.Seeded(t)
	for range 200 {
		x, s, b := columnOf(t, Double)
		exact, largest, top, spread := new(big.Float).SetPrec(2200), 0.0, r.IntN(2060)-1060, 1+r.IntN(200)
		for range n {
			f := math.Ldexp(r.NormFloat64(), top-r.IntN(spread))
			columnar.AppendValue(&b.Columns[0], f)
			exact, largest = exact.Add(exact, big.NewFloat(f)), max(largest, math.Abs(f))
		}
		var sums []float64
		for rows := slices.Clone(All(n)); len(sums) < 3; {
			r.Shuffle(n, func(i, j int) { rows[i], rows[j] = rows[j], rows[i] })
			sums = append(sums, columnar.Values[float64](total(t, must(NewAggregate("sum", x, nil)), s, b, rows, 5+r.IntN(n)))[0])
		}
		if want, _ := exact.Float64(); slices.Min(sums) != slices.Max(sums) || math.Abs(sums[0]-want) > largest*0x1p-63*n+math.Abs(want)*0x1p-52 {
			t.Fatalf("the sums are %v, not %v", sums, want)
		}
	}
}

func TestAMaximumForgetsTheStringsThatItHasBeaten(t *testing.T) {
	const groups, rounds = 1000, 100
	x, s, b := columnOf(t, Varchar)
	states := must(NewStates(must(NewAggregate("max", x, nil)), s))
	states.Grow(groups)
	for round := range rounds {
		b.Reset()
		for g := range groups {
			b.Columns[0].AppendBytes(fmt.Appendf(nil, "%0100d %d", min(round, g), g))
		}
		ct.Check(t, states.Update(b, All(groups), All(groups)))
	}
	out := columnar.NewBatch(s)
	ct.Check(t, states.Finish(out.Columns, All(groups)))
	ct.SameRows(t, ct.Spell(out), ct.Spell(b))
	if states.Size() > 1<<20 {
		t.Errorf("the states take %d bytes", states.Size())
	}
}

func TestBoundsRuleOutRowGroups(t *testing.T) {
	i, f, s := Column(0, Type{Kind: Integer}), Column(0, Type{Kind: Double}), Column(0, Type{Kind: Varchar})
	for n, c := range []struct {
		e               *Expr
		least, greatest string
		extra           bool // NULLs and NaNs
		want            bool
	}{
		{call(OpLess, i, number(5)), "5", "9", true, false},
		{call(OpLessEqual, i, number(5)), "5", "9", false, true},
		{call(OpLess, number(9.5), i), "5", "9", false, false},
		{call(OpEqual, i, number(7)), "5", "9", false, true},
		{call(OpEqual, i, number(1)), "9", "5", false, true},
		{call(OpIn, i, number(4), number(10), NullValue()), "5", "9", false, false},
		{call(OpNot, call(OpBetween, i, number(5), number(9))), "5", "9", true, false},
		{call(OpOr, call(OpIsNull, i), call(OpLess, i, number(0))), "5", "9", false, false},
		{call(OpIsNull, i), "5", "9", true, true},
		{call(OpGreater, f, number(10)), "5", "9", false, false},
		{call(OpGreater, f, number(10)), "5", "9", true, true},
		{call(OpLess, f, number(1)), "5", "9", true, false},
		{call(OpLess, f, number(1)), "5", "nan", true, true},
		{call(OpLike, call("upper", s), String("B%")), "ab", "ab", false, false},
		{call(OpEqual, as(Integer, s), number(5)), "10", "9", false, true},
		{call(OpEqual, as(Integer, s), number(5)), "x", "x", false, true},
	} {
		_, schema, b := columnOf(t, c.e.onlyInput().Type.Kind, c.least, c.greatest)
		bounds := columnar.Bounds{Values: true, Nulls: c.extra, NaNs: c.extra, Least: b.Columns[0].Bytes(0), Greatest: b.Columns[0].Bytes(1)}
		if got := must(NewPruner(c.e, schema)).MayPass(1, func([]int) []columnar.Bounds { return []columnar.Bounds{bounds} }); got[0] != c.want {
			t.Errorf("case %d: got %v", n, got[0])
		}
	}
}
