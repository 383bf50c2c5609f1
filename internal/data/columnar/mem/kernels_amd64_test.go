package mem

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"lockstep/internal/data/columnar/mem/memtest"
)

// eachWay draws many cases for the assembly and for its twins, whose slices must not be overrun at either end.
func eachWay(t *testing.T, check func(r *rand.Rand, place func([]byte) []byte)) {
	defer func(was bool) { useAssembly = was }(useAssembly)
	for _, useAssembly = range []bool{useAssembly, false} {
		r := rand.New(rand.NewPCG(1, 1))
		for range 500 {
			memtest.AtEachEdge(t, func(place func([]byte) []byte) { check(r, place) })
		}
	}
}

func checkLevels[T Word](t *testing.T) {
	eachWay(t, func(r *rand.Rand, place func([]byte) []byte) {
		top, null, share := byte(r.IntN(3)), T(r.Uint64()), r.IntN(11)
		var all, present []T
		var levels []byte
		for range r.IntN(100) {
			if v := T(r.Uint64()); r.IntN(10) < share {
				all, present, levels = append(all, v), append(present, v), append(levels, top)
			} else {
				all, levels = append(all, null), append(levels, (top+1)%3)
			}
		}
		levels, got := place(levels), View[T](place(make([]byte, len(Bytes(all)))))
		if n := Compact(got, View[T](place(Bytes(all))), levels, top); !slices.Equal(got[:n], present) {
			t.Fatalf("%v with the levels %v are compacted to %v", all, levels, got[:n])
		}
		if Spread(got, levels, top, len(present), null); !slices.Equal(got, all) {
			t.Fatalf("%v with the levels %v are spread to %v", present, levels, got)
		}
	})
}

func TestValuesAreCompactedAndSpread(t *testing.T) {
	checkLevels[uint8](t)
	checkLevels[int32](t)
	checkLevels[uint64](t)
}

func TestRecordsAreTheValuesAboveAllBefore(t *testing.T) {
	eachWay(t, func(r *rand.Rand, place func([]byte) []byte) {
		first, values, want := r.Int32N(4)-1, make([]int32, r.IntN(100)), []int32(nil)
		highest := first
		for i := range values {
			if values[i] = max(highest+2-r.Int32N(5), 0); values[i] > highest {
				want, highest = append(want, values[i]), values[i]
			}
		}
		if got, last := Records(View[int32](place(Bytes(values))), View[int32](place(Bytes(values))), first); !slices.Equal(got, want) || last != highest {
			t.Fatalf("after %d, those of %v are %v, up to %d", first, values, got, last)
		}
	})
}

func TestOnlyStringsThatAreStrictlyBetweenAreLeftOut(t *testing.T) {
	eachWay(t, func(r *rand.Rand, place func([]byte) []byte) {
		prefix := bytes.Repeat([]byte{byte(r.IntN(2) * 200)}, r.IntN(40))
		draw := func() []byte {
			v := bytes.Clone(prefix[:min(len(prefix), r.IntN(80))])
			for range r.IntN(4) {
				v = append(v, []byte{0, 1, 127, 128, 255}[r.IntN(5)])
			}
			return v
		}
		low, high, data, offsets, want := draw(), draw(), []byte{9}, []int{1}, []int32(nil)
		for i := range r.Int32N(50) {
			v := draw()
			data, offsets = append(data, v...), append(offsets, len(data)+len(v))
			differs := func(bound []byte) bool {
				return !bytes.HasPrefix(append(bytes.Clone(bound), make([]byte, headBytes)...), v[:min(len(v), headBytes)])
			}
			if bytes.Compare(low, v) >= 0 || bytes.Compare(v, high) >= 0 || !differs(low) || !differs(high) {
				want = append(want, i)
			}
		}
		dst := View[int32](place(make([]byte, 4*len(offsets)-4)))
		if got := NotBetween(dst, place(data), View[int](place(Bytes(offsets))), low, high); !slices.Equal(got, want) {
			t.Fatalf("of %q at %v, %v are not between %q and %q, but it says %v", data, offsets, want, low, high, got)
		}
	})
}
