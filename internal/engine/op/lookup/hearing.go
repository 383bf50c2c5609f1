package lookup

import (
	"sync"

	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/split"
)

// hearing follows which of the round's morsels have set the flags of their keys in the rank's undecided buckets.
// It does not matter who has asked, or whether that copy of the morsel will count: its keys are the table's.
type hearing struct {
	mu     sync.Mutex
	rows   int64 // of the round
	ranges map[split.BucketSpan]*heardRange
	// lacking counts the ranges that have not heard all rows, and all is closed when none is left.
	lacking int
	all     chan struct{}
}

// A heardRange is what one table has heard.
type heardRange struct {
	// begun has the waves of which it has some keys.
	begun map[waveName]prefix
	// morsels are those of which it has all. They may overlap, and rows is the sum of theirs.
	morsels map[split.Span]bool
	rows    int64
	// leaning has, by morsel, those that lack only the keys that they have left out because that one had them.
	leaning  map[split.Span][]split.Span
	hasHeard bool // all rows
}

// A waveName stands for some keys in order. A rank's replacement has the same for the same name, so their requests add up.
type waveName struct {
	asker          int
	morsel, before split.Span
	total, sum     uint32
}

// A prefix is the keys that have come without a gap: how many, and the sum of their hashes.
type prefix struct {
	keys uint32
	sum  uint64
}

func newHearing(rows int64, undecided []split.BucketSpan) *hearing {
	h := &hearing{rows: rows, ranges: map[split.BucketSpan]*heardRange{}, lacking: len(undecided), all: make(chan struct{})}
	for _, buckets := range undecided {
		h.ranges[buckets] = &heardRange{begun: map[waveName]prefix{}, morsels: map[split.Span]bool{}, leaning: map[split.Span][]split.Span{}}
	}
	if h.lacking == 0 {
		close(h.all)
	}
	return h
}

// note takes a request whose flags are set, and the hashes of its keys. It reports false if a wave is complete, but has other keys than the asker says.
func (h *hearing) note(asker int, q *header, hashes []uint64) (sound bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	r, name := h.ranges[q.buckets()], waveName{asker, q.Morsel, q.Before, q.Total, q.Sum}
	if r == nil || r.morsels[q.Morsel] || q.Offset > r.begun[name].keys {
		return true
	}
	heard := r.begun[name]
	for ; heard.keys < q.End; heard.keys++ {
		heard.sum += hashes[len(hashes)-int(q.End-heard.keys)]
	}
	if r.begun[name] = heard; q.End < q.Total {
		return true
	}
	if delete(r.begun, name); folded(heard.sum) != q.Sum {
		return false
	}
	if q.Before.Rows() > 0 && !r.morsels[q.Before] {
		r.leaning[q.Before] = append(r.leaning[q.Before], q.Morsel)
		return true
	}
	if r.add(q.Morsel); !r.hasHeard && r.rows >= h.rows && int64(r.positions().Len()) == h.rows {
		r.hasHeard = true
		if h.lacking--; h.lacking == 0 {
			close(h.all)
		}
	}
	return true
}

func (r *heardRange) add(morsel split.Span) {
	if r.morsels[morsel] {
		return
	}
	r.morsels[morsel], r.rows = true, r.rows+morsel.Rows()
	for _, next := range r.leaning[morsel] {
		r.add(next)
	}
	delete(r.leaning, morsel)
}

func (r *heardRange) positions() plan.Ranges {
	spans := make([]split.Span, 0, len(r.morsels))
	for morsel := range r.morsels {
		spans = append(spans, morsel)
	}
	return plan.RangesOf(spans...)
}

// HeardAll is closed once the rank's undecided buckets have the flags of all of the round's keys.
func (l *Lookup) HeardAll() <-chan struct{} { return l.hearing.all }

// Heard returns the positions of whose keys they all have the flags, and whether those are all of the round's.
func (l *Lookup) Heard() (positions plan.Ranges, all bool) {
	h := l.hearing
	h.mu.Lock()
	defer h.mu.Unlock()
	first := true
	for _, r := range h.ranges {
		if heard := r.positions(); first {
			positions, first = heard, false
		} else {
			positions = positions.Within(heard)
		}
	}
	return positions, h.lacking == 0
}
