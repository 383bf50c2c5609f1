package lookup

import (
	"slices"
	"testing"

	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/split"
)

func TestAnOwnerHasHeardAWaveOnlyIfItsKeysAreThoseThatWereAsked(t *testing.T) {
	for last, sound := range map[uint64]bool{40: true, 41: false} {
		h := newHearing(1, []split.BucketSpan{{To: 16}})
		page := func(offset, end uint32, hashes ...uint64) bool {
			return h.note(0, &header{To: 16, Morsel: split.Span{To: 1}, Total: 4, Sum: folded(10 + 20 + 30 + 40), Offset: offset, End: end}, hashes)
		}
		// The second page asks for the first key again. The last is a replacement's, whose pages end elsewhere.
		if got := page(0, 2, 10, 20) && page(2, 3, 10, 30) && page(1, 4, 20, 30, last); got != sound || h.lacking == 0 != sound {
			t.Errorf("with the last key %d it is sound: %v, and lacks %v", last, got, h.lacking)
		}
	}
}

func TestAMorselThatLeavesOutKeysIsHeardOnlyWithAllThatHadThem(t *testing.T) {
	l := Lookup{hearing: newHearing(40, []split.BucketSpan{{To: 8}, {From: 8, To: 16}})}
	morsel := func(from, to int64) split.Span { return split.Span{From: from, To: to} }
	for i, c := range []struct {
		buckets        uint32
		morsel, before split.Span
		want           plan.Ranges
	}{
		{0, morsel(0, 40), split.Span{}, nil},
		{8, morsel(20, 30), morsel(10, 20), nil},
		{8, morsel(10, 20), morsel(0, 10), nil},
		{8, morsel(0, 5), split.Span{}, plan.Below(5)},
		{8, morsel(0, 10), split.Span{}, plan.Below(30)},
		{8, morsel(25, 35), split.Span{}, plan.Below(35)}, // The rows add up to all, but overlap.
		{8, morsel(35, 40), morsel(25, 35), plan.Below(40)},
	} {
		l.hearing.note(i, &header{From: c.buckets, To: c.buckets + 8, Morsel: c.morsel, Before: c.before}, nil)
		if got, all := l.Heard(); !slices.Equal(got, c.want) || all != (c.want.Len() == 40) {
			t.Errorf("after %v it has heard %v, and all: %v", c.morsel, got, all)
		}
	}
}
