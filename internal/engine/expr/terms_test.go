package expr

import (
	"fmt"
	"runtime"
	"testing"

	ct "lockstep/internal/data/columnar/columnartest"
	"lockstep/internal/exactjson"
)

// kept returns the bytes that the result of f keeps from the collector. No other test may run meanwhile.
func kept(f func() any) int64 {
	var before, after runtime.MemStats
	runtime.GC()
	runtime.GC() // for pools
	runtime.ReadMemStats(&before)
	result := f()
	runtime.GC()
	runtime.ReadMemStats(&after)
	runtime.KeepAlive(result)
	return int64(after.HeapAlloc) - int64(before.HeapAlloc)
}

func TestNoKindOfClauseTakesMuchMemoryForItsTerms(t *testing.T) {
	const items, most = 2000, 720
	text := func(i int) *Expr { return String(fmt.Sprint(i)) }
	for _, c := range []struct {
		name string
		kind Kind
		item func(x *Expr, i int) *Expr
	}{
		{"comparisons", BigInt, func(x *Expr, i int) *Expr { return call(OpEqual, x, number(i)) }},
		{"products", BigInt, func(x *Expr, i int) *Expr {
			return call(OpEqual, call(OpMultiply, call(OpMultiply, call(OpMultiply, x, x), x), x), number(i))
		}},
		{"columns", BigInt, func(x *Expr, _ int) *Expr { return call(OpLess, call("greatest", x, x, x, x, x, x, x), x) }},
		{"ranges", Integer, func(x *Expr, i int) *Expr { return call(OpBetween, x, number(-i-9), number(-i-8)) }},
		{"short lists", BigInt, func(x *Expr, i int) *Expr { return call(OpIn, x, number(i), number(i+1)) }},
		{"computed lists", BigInt, func(x *Expr, i int) *Expr { return call(OpIn, number(i), x, x, x, x, x, x) }},
		{"cases", BigInt, func(x *Expr, i int) *Expr {
			return call(OpIsNull, must(Case(call(OpEqual, x, number(i)), number(i), x)))
		}},
		{"coalesce", BigInt, func(x *Expr, _ int) *Expr { return call(OpIsNull, call("coalesce", call("coalesce", x, x), x)) }},
		{"strings", Varchar, func(x *Expr, i int) *Expr { return call(OpEqual, x, text(i)) }},
		{"patterns", Varchar, func(x *Expr, i int) *Expr { return call(OpLike, x, text(i)) }},
		{"functions", Varchar, func(x *Expr, i int) *Expr { return call(OpEqual, call("upper", call(OpConcat, x, x)), text(i)) }},
	} {
		x, s, b := columnOf(t, c.kind, "-1")
		var all []*Expr
		for i := range items {
			all = append(all, c.item(x, i))
		}
		e := call(OpOr, all...)
		bytes := kept(func() any {
			encoded, decoded := must(exactjson.Marshal(e)), new(Expr)
			ct.Check(t, exactjson.Unmarshal(encoded, decoded))
			decoded.Compact()
			v := must(Compile(decoded, s))
			must(v.Select(nil, b, zeros[:1]))
			runtime.GC()
			return []any{encoded, decoded, v}
		})
		if each := bytes / e.Terms(); each > most {
			t.Errorf("%s take %d bytes for each term", c.name, each)
		}
	}
}
