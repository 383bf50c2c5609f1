package plan

import (
	"encoding/json"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestRangesAreSets(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	setOf := func(members uint64) (s Ranges) {
		for _, n := range random.Perm(64) {
			if members>>n&1 != 0 {
				s.Add(n)
			}
		}
		return s
	}
	for range 500 {
		x, y := random.Uint64()&random.Uint64(), random.Uint64()|random.Uint64()
		a, b := setOf(x), setOf(y)
		var back Ranges
		text, _ := json.Marshal(a)
		if err := json.Unmarshal(text, &back); err != nil || !slices.Equal(back, a) {
			t.Fatalf("%v came back as %v: %v", a, back, err)
		}
		if !slices.Equal(a.Union(b), setOf(x|y)) || !slices.Equal(a.Within(b), setOf(x&y)) || !slices.Equal(a.Without(b), setOf(x&^y)) {
			t.Fatalf("%v and %v give %v, %v and %v", a, b, a.Union(b), a.Within(b), a.Without(b))
		}
		for n := range 70 {
			if a.Has(n) != (x>>n&1 != 0) {
				t.Fatalf("%v is wrong about %d", a, n)
			}
		}
	}
}
