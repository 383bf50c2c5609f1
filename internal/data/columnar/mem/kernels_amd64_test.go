package mem

import (
	"bytes"
	"encoding/binary"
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

func TestStringsAreGatheredPrefixedAndUnprefixed(t *testing.T) {
	eachWay(t, func(r *rand.Rand, place func([]byte) []byte) {
		data, offsets, longest := []byte{9}, []int{1}, 1<<r.IntN(9)
		if r.IntN(50) == 0 { // Only from so many bytes is anything prefetched.
			data, offsets[0] = bytes.Repeat(data, 300<<10), 300<<10
		}
		for range 1 + r.IntN(30) {
			for range r.IntN(longest) {
				data = append(data, byte(r.Uint32()))
			}
			offsets = append(offsets, len(data))
		}
		slots, want, wantEnds, plain := make([]int32, r.IntN(80)), []byte{7}, []int{1}, []byte{7}
		for i := range slots {
			slots[i] = r.Int32N(int32(len(offsets) - 1))
			v := data[offsets[slots[i]]:offsets[slots[i]+1]]
			want, wantEnds, plain = append(want, v...), append(wantEnds, len(want)+len(v)), append(binary.LittleEndian.AppendUint32(plain, uint32(len(v))), v...)
		}
		room := func() []byte { return append(place(make([]byte, r.IntN(2*len(plain)+100)))[:0], 7) }
		ends := View[int](place(make([]byte, 8*len(slots))))
		if got := GatherStrings(room(), ends, place(data), View[int](place(Bytes(offsets))), View[int32](place(Bytes(slots)))); !bytes.Equal(got, want) || !slices.Equal(ends, wantEnds[1:]) {
			t.Fatalf("%v of %v are gathered wrongly", slots, offsets)
		}
		if got := AppendPrefixed(room(), place(want), View[int](place(Bytes(wantEnds)))); !bytes.Equal(got, plain) {
			t.Fatalf("the strings at %v are prefixed wrongly", wantEnds)
		}
		clear(ends)
		after := bytes.Repeat([]byte{0xff}, r.IntN(100))
		got, rest, ok := AppendUnprefixed(room(), ends, place(slices.Concat(plain[1:], after)))
		if !ok || !bytes.Equal(got, want) || !slices.Equal(ends, wantEnds[1:]) || len(rest) != len(after) {
			t.Fatalf("the strings at %v are unprefixed wrongly", wantEnds)
		}
		_, _, takesMore := AppendUnprefixed(room(), make([]int, len(ends)+1), place(slices.Concat(plain[1:], after)))
		_, _, takesCut := AppendUnprefixed(room(), ends, place(plain[1:1+r.IntN(max(len(plain)-1, 1))]))
		if takesMore || takesCut && len(ends) > 0 {
			t.Fatal("a string is taken that is not all there")
		}
	})
}
