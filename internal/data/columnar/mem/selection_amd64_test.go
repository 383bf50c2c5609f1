package mem

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func drawn[T any](n int, place func([]byte) []byte, draw func() T) []T {
	s := make([]T, n)
	for i := range s {
		s[i] = draw()
	}
	return View[T](place(Bytes(s)))
}

// checkKept has rows picked into their own memory.
func checkKept(t *testing.T, n int, place func([]byte) []byte, keeps func(i int) bool, pick func(rows []int32) []int32) {
	t.Helper()
	var next int32
	var want []int32
	rows := drawn(n, place, func() int32 { next += 3; return next })
	for i, row := range rows {
		if keeps(i) {
			want = append(want, row)
		}
	}
	if got := pick(rows); !slices.Equal(got, want) {
		t.Fatalf("the rows %v are kept, and not %v", got, want)
	}
}

func checkWithin[T byte | int32 | int64](t *testing.T) {
	eachWay(t, func(r *rand.Rand, place func([]byte) []byte) {
		edge := func() int64 {
			return []int64{0, math.MinInt32, math.MaxInt32, math.MinInt64, 1 << 32}[r.IntN(5)] + r.Int64N(5) - 2
		}
		values := drawn(1+r.IntN(20), place, func() T { return T(edge()) })
		slots := drawn(r.IntN(40), place, func() int32 { return r.Int32N(int32(len(values))) })
		a, b := edge(), edge()
		least, greatest := min(a, b), max(a, b)
		keeps := func(i int) bool { return least <= int64(values[slots[i]]) && int64(values[slots[i]]) <= greatest }
		checkKept(t, len(slots), place, keeps, func(rows []int32) []int32 { return Within(rows, rows, slots, values, least, greatest) })
	})
}

func TestRowsWithinARangeAreKept(t *testing.T) {
	checkWithin[byte](t)
	checkWithin[int32](t)
	checkWithin[int64](t)
}

func TestFlaggedRowsAreKept(t *testing.T) {
	eachWay(t, func(r *rand.Rand, place func([]byte) []byte) {
		flags := drawn(1+FlagMargin+r.IntN(60), place, func() byte { return byte(r.IntN(2)<<7 | 127&^(1<<r.IntN(30))) })
		slots := drawn(r.IntN(40), place, func() int32 { return r.Int32N(int32(len(flags) - FlagMargin)) })
		checkKept(t, len(slots), place, func(i int) bool { return flags[slots[i]] >= 128 }, func(rows []int32) []int32 {
			kept, common := Flagged(rows, rows, slots, flags)
			want := byte(0xff)
			for _, slot := range slots {
				want &= flags[slot]
			}
			if common != want {
				t.Fatalf("the flags have the bits %b in common, and not %b", want, common)
			}
			return kept
		})
	})
}

func TestRowsInABitmapAreKept(t *testing.T) {
	eachWay(t, func(r *rand.Rand, place func([]byte) []byte) {
		blocks, least := drawn(1+r.IntN(4), place, r.Uint64), []uint64{0, 1 << 63, math.MaxUint64 - 70}[r.IntN(3)]
		blocks[len(blocks)-1] = 0
		words := drawn(r.IntN(40), place, func() uint64 { return least + r.Uint64N(400) - 70 + 1<<(32+r.IntN(200)) })
		keeps := func(i int) bool {
			at := words[i] - least
			return at < uint64(64*len(blocks)) && blocks[at/64]>>(at%64)&1 == 1
		}
		checkKept(t, len(words), place, keeps, func(rows []int32) []int32 { return InBitmap(rows, rows, words, least, blocks) })
	})
}

func TestAnIndexBeyondALimitIsFound(t *testing.T) {
	eachWay(t, func(r *rand.Rand, place func([]byte) []byte) {
		limit := []int{1, 100, math.MaxInt32, 1 << 40}[r.IntN(4)]
		indexes := drawn(1+r.IntN(70), place, func() int32 { return int32(r.IntN(min(limit, math.MaxInt32))) })
		if !AllBelow(indexes, limit) {
			t.Fatalf("%v are not all below %d", indexes, limit)
		}
		if indexes[r.IntN(len(indexes))] = []int32{-1, math.MinInt32, int32(min(limit, 1<<31))}[r.IntN(3)]; AllBelow(indexes, limit) {
			t.Fatalf("%v are all below %d", indexes, limit)
		}
	})
}
