package expr

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"

	"lockstep/internal/data/columnar"
	ct "lockstep/internal/data/columnar/columnartest"
	"lockstep/internal/exactjson"
)

// allocated returns the bytes that f allocates. No other test may run meanwhile.
func allocated(f func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	f()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

func TestAPackedListTakesAWorkerAFewBytesForEachItem(t *testing.T) {
	const items = 20_000
	x, s, b := columnOf(t, Varchar, "0", "19999", "20000", "NULL", "")
	b.Columns[0].AppendBytes([]byte("\xff\"1\""))
	args := []*Expr{x}
	for i := range items {
		args = append(args, String(fmt.Sprint(i)))
	}
	list, decoded := call(OpIn, append(args, String(""), String("\xff\"1\""))...), new(Expr)
	list.Pack()
	encoded := must(exactjson.Marshal(list))
	if bytes := allocated(func() { ct.Check(t, exactjson.Unmarshal(encoded, decoded)) }); bytes > 100*items {
		t.Errorf("decoding it takes %d bytes", bytes)
	}
	if got := must(must(Compile(decoded, s)).Select(nil, b, All(b.Rows()))); !slices.Equal(got, []int32{0, 1, 4, 5}) {
		t.Errorf("the rows %v pass", got)
	}
}

func TestComputedStringsArePackedAsTheirValues(t *testing.T) {
	x, s, b := columnOf(t, Varchar, "é0", "É1", "é999", "é1000", "")
	args := []*Expr{x, call("lower", NullValue())}
	for i := range 1000 {
		args = append(args, call("lower", String(fmt.Sprint("É", i))))
	}
	list := call(OpIn, args...)
	if list.Pack(); len(list.Args) > 3 {
		t.Errorf("%d operands are left", len(list.Args))
	}
	if got := must(must(Compile(list, s)).Select(nil, b, All(b.Rows()))); !slices.Equal(got, []int32{0, 2}) {
		t.Errorf("the rows %v pass", got)
	}
}

func TestLargeTreesAndChainsOfStringsTakeLittleMemory(t *testing.T) {
	x, s, b := columnOf(t, Varchar, strings.Repeat("x", 100))
	chain, tests := x, []*Expr{}
	for i := range 5000 {
		if tests = append(tests, call(OpEqual, call("length", x), number(i))); i < 20 {
			chain = call(OpConcat, chain, x)
		}
	}
	for e, most := range map[*Expr]uint64{call("greatest", tests...): 100 << 20, call("length", chain): 32 << 20} {
		v, out := must(Compile(e, s)), columnar.NewBatch(schemaFor(e.Type))
		if bytes := allocated(func() { ct.Check(t, v.Eval(out.Columns, b, zeros[:])) }); bytes > most {
			t.Errorf("%s takes %d bytes", e.Op, bytes)
		}
	}
}
