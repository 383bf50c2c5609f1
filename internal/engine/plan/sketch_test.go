package plan

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestASketchIgnoresOrderAndRepeatsButNotTheLossOfOneKeyInTwenty(t *testing.T) {
	r, missed := rand.New(rand.NewPCG(1, 2)), 0
	for range 500 {
		var all, odd, even, most Sketch
		for i := range 4000 {
			hash := r.Uint64()
			all.Add(hash)
			[]*Sketch{&even, &odd}[i%2].Add(hash)
			if i%20 != 0 {
				most.Add(hash)
			}
		}
		odd.Merge(most)
		if odd.Merge(even); !slices.Equal(odd, all) {
			t.Fatalf("the same keys give %v and %v", odd, all)
		}
		if slices.Equal(most, all) {
			missed++
		}
	}
	if missed > 5 {
		t.Errorf("%d of 500 losses were missed", missed)
	}
}

// See journal/checks-of-contents.md. Only the sketch could show a match flag that goes wrong in its owner's memory.
func TestGapASketchMissesTheLossOfOneKeyInAMillion(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	var most Sketch
	for range 1_000_000 {
		most.Add(r.Uint64())
	}
	all := slices.Clone(most)
	if all.Add(r.Uint64()); !slices.Equal(all, most) {
		t.Error("this gap has closed, so change the known issues")
	}
}
