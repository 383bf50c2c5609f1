package plan

import (
	"encoding/json"
	"math/rand/v2"
	"slices"
	"testing"

	"lockstep"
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

func TestAResultNamesThousandsOfUnheardRanksInLittleRoom(t *testing.T) {
	var unheard Ranges
	for rank := range 4000 {
		if rank%7 != 0 {
			unheard.Add(rank)
		}
	}
	data := lockstep.Encode(Result{Flags: []Flags{{Unheard: unheard.Coarsened(MostUnheard)}}})
	back, err := lockstep.Decode[Result](data)
	if err != nil || len(data) > 250 {
		t.Fatalf("it takes %d bytes: %v", len(data), err)
	}
	if lost := unheard.Without(back.Flags[0].Unheard); len(lost) > 0 {
		t.Errorf("the ranks %v seem to have been heard", lost)
	}
}
