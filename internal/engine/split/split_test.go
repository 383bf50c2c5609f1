package split

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestRoundsAndSharesCoverEveryRowOnce(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		groups := make([]Group, 1+random.IntN(30))
		for i := range groups {
			groups[i] = Group{Rows: 1 + random.Int64N(1<<random.IntN(30)), Bytes: random.Int64N(1 << random.IntN(40))}
		}
		offsets := NewOffsets(groups)
		splits := offsets.Divide(offsets.All(), 1+random.IntN(100), Slack)
		var read []Span
		for left := 1 + random.IntN(6); left > 0; left-- {
			for i := range splits {
				head := offsets.Head(splits[i], left)
				splits[i].From, read = head.To, append(read, offsets.Divide(head, 1+random.IntN(5), random.Float64())...)
			}
		}
		if got, err := Union(read); err != nil || !slices.Equal(got, []Span{offsets.All()}) {
			t.Fatalf("seed %d: covered %v of %v: %v", seed, got, offsets.All(), err)
		}
	}
}

func TestSharesAreEvenInBytesWhateverTheGroups(t *testing.T) {
	for name, groups := range map[string][]Group{
		"one group":    {{1e6, 1e8}},
		"many":         slices.Repeat([]Group{{122880, 5e6}}, 700),
		"very unequal": {{1e6, 1e6}, {1e4, 1e9}, {3, 10}, {1e7, 1e9}},
	} {
		const ranks = 256
		offsets := NewOffsets(groups)
		mean := offsets.Bytes(offsets.All()) / ranks
		for rank, share := range offsets.Divide(offsets.All(), ranks, Slack) {
			if got := offsets.Bytes(share) / mean; got < 0.88 || got > 1.12 {
				t.Errorf("%s: rank %d has %.2f of the mean", name, rank, got)
			}
		}
	}
}

func TestCutsMoveToNearbyEdgesOfGroups(t *testing.T) {
	offsets := NewOffsets(slices.Repeat([]Group{{1000, 1e6}}, 100))
	for _, share := range offsets.Divide(offsets.All(), 3, Slack) {
		if share.To%1000 != 0 {
			t.Errorf("%v ends inside a group", share)
		}
	}
}

func TestUnionShowsGapsAndRefusesOverlaps(t *testing.T) {
	if got, _ := Union([]Span{{5, 9}, {0, 4}}); len(got) != 2 {
		t.Errorf("a gap was hidden: %v", got)
	}
	if _, err := Union([]Span{{3, 9}, {0, 4}}); err == nil {
		t.Error("an overlap was accepted")
	}
}
