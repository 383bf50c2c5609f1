package index

import (
	"math/rand/v2"
	"slices"
	"testing"

	"lockstep/internal/data/columnar"
)

func TestEachKernelDoesWhatItsTwinDoes(t *testing.T) {
	for range 200 {
		set, n := NewSet(0), 1+rand.IntN(blockKeys)
		set.Add(nil, keysOf(t, columnar.Int, draw(1+rand.IntN(1000), 2000)))
		keys := keysOf(t, columnar.Int, draw(n, 1+rand.Int64N(3000)))
		got, want := make([]int32, n), make([]int32, n)
		same := func(kernel string) {
			if !slices.Equal(got, want) {
				t.Fatalf("%s gave %v, not %v", kernel, got, want)
			}
		}
		guess(got, keys.Hashes, keys.Hashes, set.buckets, set.Keys.Hashes)
		guessInGo(want, keys.Hashes, keys.Hashes, set.buckets, set.Keys.Hashes)
		same("guess")
		confirm(got, keys.Hashes, set.Keys.Hashes[:max(set.Len(), 1)])
		confirmInGo(want, keys.Hashes, set.Keys.Hashes[:max(set.Len(), 1)])
		same("confirm")
		var rest, twinsRest [blockKeys]uint8
		least := -rand.Int32N(2)
		a, b := rest[:unsettled(&rest, got, keys.Null, least)], twinsRest[:unsettledInGo(&twinsRest, want, keys.Null, least)]
		if same("unsettled"); !slices.Equal(a, b) {
			t.Fatalf("%v are unsettled, not %v", a, b)
		}
	}
}
