package delta

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestDifferencesOfEveryWidthComeBackAndTheWideOnesAreNotSafe(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for width := 1; width <= 64; width++ {
		values := make([]int64, 300)
		for i := 1; i < len(values); i++ {
			values[i] = values[i-1] + int64(r.Uint64()>>(64-width))
		}
		data, safe := Append(nil, values)
		d, err := New(data)
		got := make([]int64, len(values))
		if err != nil || Read(&d, got) != nil || !slices.Equal(got, values) || safe != (width <= 28) {
			t.Errorf("with %d bits: error %v, safe %v", width, err, safe)
		}
	}
}
