package schedule

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"lockstep/internal/engine/split"
)

// mask has a bit for each unit of some spans, and is not ok if one is in two.
func mask(spans ...split.Span) (m uint64, ok bool) {
	ok = true
	for _, s := range spans {
		these := uint64(1)<<s.To - 1<<s.From
		m, ok = m|these, ok && m&these == 0
	}
	return m, ok
}

func TestEveryRowCountsOnceAndAsFewAsCanBeRemain(t *testing.T) {
	left := []split.Span{{From: 2, To: 14}, {From: 15, To: 16}, {From: 20, To: 30}}
	all, _ := mask(left...)
	for seed := range uint64(3000) {
		random, copies := rand.New(rand.NewPCG(seed, 0)), []Copy(nil)
		for rank := range random.IntN(9) {
			in := left[random.IntN(len(left))]
			from := in.From + random.Int64N(in.Rows())
			copies = append(copies, Copy{rank, split.Span{From: from, To: from + 1 + random.Int64N(in.To-from)}})
		}
		most, fewest := 0, 0
		for subset := range uint(1) << len(copies) {
			var spans []split.Span
			for i, c := range copies {
				if subset>>i&1 != 0 {
					spans = append(spans, c.Span)
				}
			}
			if m, ok := mask(spans...); ok && (bits.OnesCount64(m) > most || bits.OnesCount64(m) == most && len(spans) < fewest) {
				most, fewest = bits.OnesCount64(m), len(spans)
			}
		}

		counted, remaining, err := Count(left, copies)
		spans := slices.Clone(remaining)
		for _, c := range counted {
			spans = append(spans, c.Span)
		}
		rest, _ := mask(remaining...)
		if m, ok := mask(spans...); err != nil || !ok || m != all || bits.OnesCount64(all^rest) != most || len(counted) != fewest {
			t.Fatalf("of %v, %v count and %v remain, where %d copies have %d rows: %v", copies, counted, remaining, fewest, most, err)
		}
		slices.Reverse(copies)
		if again, _, _ := Count(left, copies); !slices.Equal(again, counted) {
			t.Fatalf("%v count, but in another order %v", counted, again)
		}
	}
}

func TestACopyOfWorkThatWasNotLeftIsAnError(t *testing.T) {
	left := []split.Span{{From: 2, To: 5}, {From: 7, To: 9}}
	for _, s := range []split.Span{{From: 1, To: 3}, {From: 4, To: 8}, {From: 5, To: 6}, {From: 9, To: 10}, {From: 3, To: 3}, {From: 4, To: 3}} {
		if _, _, err := Count(left, []Copy{{0, s}}); err == nil {
			t.Errorf("%v was accepted", s)
		}
	}
}
