package schedule

import (
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"lockstep/internal/engine/split"
)

var shapes = []Servers{{1, 1}, {16, 1}, {32, 2}, {3, 8}, {256, 16}, {256, 11}, {256, 300}, {1600, 70}, {1600, 100}}

func TestBucketsAreRangesOfHashes(t *testing.T) {
	if first, middle, last := BucketOf(0, 16000), BucketOf(1<<63, 16000), BucketOf(math.MaxUint64, 16000); first != 0 || middle != 8000 || last != 15999 {
		t.Errorf("got buckets %d, %d and %d", first, middle, last)
	}
}

func TestEveryBucketHasOneOwnerAndEveryRankCanServeIt(t *testing.T) {
	for _, s := range shapes {
		next := int64(0)
		for rank := range s.Ranks {
			owned := s.Owned(rank)
			if n := int(owned.Rows()); owned.From != next || n < s.Buckets/s.Ranks || n > s.Buckets/s.Ranks+1 {
				t.Fatalf("%v: rank %d owns %v", s, rank, owned)
			}
			for next = owned.From; next < owned.To; next++ {
				order := slices.Collect(s.Of(int(next)))
				if order[0] != rank || len(order) != s.Ranks || len(slices.Compact(slices.Sorted(slices.Values(order)))) != s.Ranks {
					t.Fatalf("%v: rank %d's bucket %d is served by %v", s, rank, next, order)
				}
			}
		}
		if next != int64(s.Buckets) {
			t.Errorf("%v: only %d buckets are owned", s, next)
		}
	}
}

func TestALateOwnersBucketsAreSpreadOverTheOthers(t *testing.T) {
	for _, s := range shapes[2:] {
		for rank := range s.Ranks {
			owned, loads := s.Owned(rank), make([]int, s.Ranks)
			for bucket := owned.From; bucket < owned.To; bucket++ {
				loads[slices.Collect(s.Of(int(bucket)))[1]]++
			}
			if even := (int(owned.Rows()) + s.Ranks - 2) / (s.Ranks - 1); slices.Max(loads) > even {
				t.Fatalf("%v: the second servers of rank %d load %v buckets", s, rank, loads)
			}
		}
	}
}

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
