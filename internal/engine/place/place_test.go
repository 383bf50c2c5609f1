package place

import (
	"math"
	"slices"
	"testing"

	"lockstep/internal/engine/split"
)

// whole returns a rank's buckets as one range.
func whole(s Servers, rank int) split.BucketSpan {
	owned := s.Owned(rank)
	if len(owned) == 0 {
		return split.BucketSpan{}
	}
	return split.BucketSpan{From: owned[0].From, To: owned[len(owned)-1].To}
}

var shapes = []Servers{{1, 1, nil, nil}, {16, 1, nil, nil}, {32, 2, nil, nil}, {3, 8, nil, nil}, {256, 16, nil, nil}, {256, 11, nil, nil}, {256, 300, nil, nil}, {1600, 70, nil, nil}, {1600, 100, nil, nil}}

func TestBucketsAreRangesOfHashes(t *testing.T) {
	if first, middle, last := BucketOf(0, 16000), BucketOf(1<<63, 16000), BucketOf(math.MaxUint64, 16000); first != 0 || middle != 8000 || last != 15999 {
		t.Errorf("got buckets %d, %d and %d", first, middle, last)
	}
}

func TestEveryBucketHasOneOwnerAndEveryRankCanServeIt(t *testing.T) {
	for _, s := range shapes {
		next := int64(0)
		for rank := range s.Ranks {
			owned := whole(s, rank)
			if n := int(owned.Rows()); n > 0 && owned.From != next || n < s.Buckets/s.Ranks || n > s.Buckets/s.Ranks+1 {
				t.Fatalf("%v: rank %d owns %v", s, rank, owned)
			}
			for ; next < owned.To; next++ {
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
			owned, loads := whole(s, rank), make([]int, s.Ranks)
			for bucket := owned.From; bucket < owned.To; bucket++ {
				loads[slices.Collect(s.Of(int(bucket)))[1]]++
			}
			if even := (int(owned.Rows()) + s.Ranks - 2) / (s.Ranks - 1); slices.Max(loads) > even {
				t.Fatalf("%v: the second servers of rank %d load %v buckets", s, rank, loads)
			}
		}
	}
}

func TestTheHeirsOfAbsentNeighboursAreTheNextServersAndGetAboutAsMuchEach(t *testing.T) {
	for _, ranks := range []int{4, 16, 100, 1000} {
		all := Servers{Buckets: Cut * ranks, Ranks: ranks}
		s, loads := all, make([]int, ranks)
		for rank := range ranks * 3 / 10 {
			s.Away = append(s.Away, rank+1)
		}
		for bucket := range s.Buckets {
			present := slices.DeleteFunc(slices.Collect(all.Of(bucket)), func(rank int) bool { return 0 < rank && rank <= len(s.Away) })
			if order := slices.Collect(s.Of(bucket)); len(order) != ranks || !slices.Equal(order[:len(present)], present) {
				t.Fatalf("bucket %d of %d ranks is served by %v", bucket, ranks, order)
			}
			loads[s.Owner(bucket)]++
		}
		if even := float64(s.Buckets) / float64(ranks-len(s.Away)); float64(slices.Max(loads)) > 1.3*even {
			t.Errorf("one of %d ranks has %d buckets, where %.1f would be even", ranks, slices.Max(loads), even)
		}
	}
}
