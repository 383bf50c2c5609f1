package expr

import (
	"bytes"
	"math"
	"math/rand/v2"
	"testing"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/columnartest"
)

// drawVector returns values of which many are equal, or nearly so.
func drawVector(r *rand.Rand, t Type, n int) *vector {
	v := newVector(t)
	for range n {
		one := newVector(t)
		one.reset(t.Kind, 1)
		switch {
		case r.IntN(6) == 0:
			one = oneNull(t)
		case t.Kind == Struct:
			for i, member := range t.Children {
				one.children[i] = drawVector(r, member, 1)
			}
		case t.Kind == List:
			one.ends[0] = r.IntN(3)
			one.children[0] = drawVector(r, t.Children[0], one.ends[0])
		case t.Kind.isBytes():
			one.data = []byte("abcdef"[:6*r.IntN(2)])
			for one.ends[0] = len(one.data) + r.IntN(4); len(one.data) < one.ends[0]; {
				one.data = append(one.data, "\x00\x01\x02a\xff"[r.IntN(5)])
			}
		case t.Kind.isFloat():
			one.floats()[0] = math.Copysign([]float64{0, 5e-324, 1, math.Inf(1), math.NaN()}[r.IntN(5)], r.Float64()-0.5)
		default:
			x := wide(int64(1-2*r.IntN(2))<<[]int{0, 8, 16, 56, 63}[r.IntN(5)] - r.Int64N(2))
			if t.Kind == HugeInt {
				x.high = []int64{x.high, 0, -1, 1, -2, 256, -257}[r.IntN(7)]
			}
			one.setExact(0, x)
		}
		v.append(one)
	}
	return v
}

func eachKeyType(t *testing.T, test func(*testing.T, *Expr, *vector, *columnar.Schema, *columnar.Batch)) {
	list := func(of Type) Type { return Type{Kind: List, Children: []Type{of}} }
	pair := Type{Kind: Struct, Names: []string{"a", "b"}, Children: []Type{{Kind: Blob}, {Kind: Double}}}
	for _, kind := range []Type{{Kind: BigInt}, {Kind: HugeInt}, {Kind: Double}, {Kind: Blob}, pair, list(pair), list(list(Type{Kind: BigInt}))} {
		t.Run(kind.String(), func(t *testing.T) {
			v, schema := drawVector(columnartest.Seeded(t), kind, 500), columnar.SchemaOf(kind.Field("x"))
			b := columnar.NewBatch(schema)
			newWriter(kind).write(b.Columns, v)
			test(t, Column(0, kind), v, schema, b)
		})
	}
}

func TestKeysCompareAsTheirValuesDo(t *testing.T) {
	eachKeyType(t, func(t *testing.T, e *Expr, v *vector, schema *columnar.Schema, b *columnar.Batch) {
		for _, by := range []SortKey{{e, false, false}, {e, false, true}, {e, true, false}, {e, true, true}} {
			var keys Keys
			columnartest.Check(t, must(NewOrder([]SortKey{by}, schema)).Append(&keys, b, All(v.n)))
			for i := range v.n {
				for j := range v.n {
					want := compareValues(v, i, v, j)
					if null := v.isNull(i) || v.isNull(j); null && by.NullsFirst || !null && by.Descending {
						want = -want
					}
					if x, y := keys.At(i), keys.At(j); bytes.Compare(x, y) != want || want != 0 && bytes.HasPrefix(x, y) {
						t.Fatalf("%+v: values that compare as %d have the keys %x and %x", by, want, x, y)
					}
				}
			}
		}
	})
}

func TestRowsShareAGroupAndAKeyIfTheyAreEqual(t *testing.T) {
	eachKeyType(t, func(t *testing.T, e *Expr, v *vector, schema *columnar.Schema, b *columnar.Batch) {
		g, groups, hashes := must(NewGroups([]*Expr{e}, schema)), []int32{}, make([]uint64, v.n)
		for row := range v.n { // By itself, a row's vector has another form.
			must(g.Find(nil, b, All(v.n)[row:][:1]))
			columnartest.Check(t, g.Append(columnar.NewBatch(schema).Columns, hashes[row:][:1], All(1)))
			g.Reset()
		}
		for from := 0; from < v.n; from += 50 {
			groups = must(g.Find(groups, b, All(v.n)[from:][:50]))
		}
		keys := must(Compile(must(KeyOf(e)), schema)).kernel()(b.Columns, All(v.n))
		for i := range v.n {
			for j := range v.n {
				equal := compareValues(v, i, v, j) == 0
				if equal != (groups[i] == groups[j]) || equal != (hashes[i] == hashes[j]) || equal != (compareValues(keys, i, keys, j) == 0) || keys.isNull(i) != v.isNull(i) {
					t.Fatalf("%x and %x have the groups %d and %d, and the hashes %x and %x", keys.text(i), keys.text(j), groups[i], groups[j], hashes[i], hashes[j])
				}
			}
		}
	})
}

// Among half a million groups, about 30 pairs have one tag.
func TestGroupsWithOneTagStayApart(t *testing.T) {
	const n = 1 << 19
	schema := columnar.Flat(columnar.Spec{Name: "x", Kind: columnar.Int, Width: 8})
	b := columnar.NewBatch(schema)
	for i := range int64(2 * n) {
		columnar.AppendValue(&b.Columns[0], i%n*37) // As texts, half are short.
	}
	number := Column(0, Type{Kind: BigInt})
	text := must(Cast(number, Type{Kind: Varchar}))
	for _, e := range []*Expr{number, text} {
		g := must(NewGroups([]*Expr{e}, schema))
		groups := must(g.Find(nil, b, All(2*n)))
		for i := range n {
			if g.Len() != n || groups[i] != groups[i+n] {
				t.Fatalf("%v %d has the groups %d and %d, of %d", e.Type, i, groups[i], groups[i+n], g.Len())
			}
		}
	}
}
