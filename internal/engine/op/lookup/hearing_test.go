package lookup

import (
	"testing"

	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/split"
)

func TestAnOwnerHasHeardAWaveOnlyIfItsKeysAreThoseThatWereAsked(t *testing.T) {
	for last, sound := range map[uint64]bool{40: true, 41: false} {
		h := newHearing(&plan.Work{Makers: plan.Tiers{plan.Below(1)}}, []split.BucketSpan{{To: 16}})
		page := func(offset, end uint32, hashes ...uint64) bool {
			return h.note(0, &header{To: 16, Total: 4, Sum: folded(10 + 20 + 30 + 40), Offset: offset, End: end}, hashes)
		}
		// The second page asks for the first key again. The last is a replacement's, whose pages end elsewhere.
		if got := page(0, 2, 10, 20) && page(2, 3, 10, 30) && page(1, 4, 20, 30, last); got != sound || len(h.lacking) == 0 != sound {
			t.Errorf("with the last key %d it is sound: %v, and lacks %v", last, got, h.lacking)
		}
	}
}
