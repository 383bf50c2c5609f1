package schedule

import (
	"cmp"
	"math"
	"slices"

	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/split"
)

// A Source is where a table can be cut.
type Source interface {
	Offsets() *split.Offsets
	// Splits divides all of it among so many ranks.
	Splits(n int) []split.Span
}

// A Table is how far the job has got with an input. Each of its rows is in exactly one of Splits, Left, Open and Covered.
type Table struct {
	// Splits has, by rank, what remains of its part. Every round takes a slice of
	// every split, so that each round is like the whole table even if that is sorted.
	Splits []split.Span
	// Among is how many ranks were there when the splits were made.
	Among int
	// Left is what belongs to no rank. It is dealt out when the splits are done, and Leftover is set from then on.
	Left     []split.Span
	Leftover bool
	// Open is a pass that some buckets still lack. No other rows of the table are dealt until they have it.
	Open    *Pass
	Covered []split.Span

	Outcomes plan.Outcomes
	// Rounds counts those that took slices of the splits.
	Rounds int

	source Source
}

// Unread reports whether any rows are still to be cut into morsels.
func (t *Table) Unread() bool { return hasRows(t.Splits) || len(t.Left) > 0 }

// Done returns how many rows have counted.
func (t *Table) Done() (rows int64) {
	for _, s := range t.Covered {
		rows += s.Rows()
	}
	return rows
}

func hasRows(spans []split.Span) bool {
	return slices.ContainsFunc(spans, func(s split.Span) bool { return s.Rows() > 0 })
}

// attend leaves splits only to the ranks that are present. Those that are back were away in the last round.
func (t *Table) attend(ranks int, present []int, back plan.Ranges) {
	if t.Rounds == 0 {
		t.Splits, t.Among = make([]split.Span, ranks), len(present)
		for i, s := range t.source.Splits(len(present)) {
			t.Splits[present[i]] = s
		}
		return
	}
	// A rank has one range of rows, so that its file has. All splits are therefore cut anew only once there are two ranks for each.
	anew := ranks != len(t.Splits) || len(present) >= 2*t.Among
	kept := make([]split.Span, ranks)
	for rank, s := range t.Splits {
		if _, here := slices.BinarySearch(present, rank); here && !anew {
			kept[rank] = s
		} else {
			t.leave(s)
		}
	}
	if t.Splits = kept; hasRows(kept) {
		// With a third more ranks, the second halves that those cannot take are few enough to have two ranks each later. That saves a quarter of the time.
		if 3*len(present) >= 4*t.Among {
			back, t.Among = t.halve(present), len(present)
		}
		for rank := range back.All {
			t.rejoin(rank)
		}
		return
	}
	t.Leftover, t.Among = t.Leftover || !anew, len(present)
	t.dealLeft(present)
}

func (t *Table) leave(s split.Span) {
	if s.Rows() > 0 {
		t.Left = append(t.Left, s)
	}
}

// halve leaves the second half of each split, and returns the ranks that have none.
func (t *Table) halve(present []int) (idle plan.Ranges) {
	for _, rank := range present {
		if s := t.Splits[rank]; s.Rows() == 0 {
			idle.Add(rank)
		} else {
			t.Splits[rank] = t.source.Offsets().Head(s, 2)
			t.leave(split.Span{From: t.Splits[rank].To, To: s.To})
		}
	}
	return idle
}

// rejoin gives a rank some of what was left, and no more than another has.
func (t *Table) rejoin(rank int) {
	if len(t.Left) == 0 {
		return
	}
	rows := t.source.Offsets()
	bySize := func(a, b split.Span) int { return cmp.Compare(rows.Bytes(a), rows.Bytes(b)) }
	largest := slices.MaxFunc(t.Left, bySize)
	head := rows.Head(largest, int(math.Ceil(rows.Bytes(largest)/rows.Bytes(slices.MaxFunc(t.Splits, bySize)))))
	t.Splits[rank], t.Left = head, slices.DeleteFunc(t.Left, func(s split.Span) bool { return s == largest })
	t.leave(split.Span{From: head.To, To: largest.To})
}

// Helpers is the most ranks that one rank's rows are spread over. Each costs a
// request to every rank, and more would save less time than those take.
const Helpers = 16

// NearestEdge is the slack with which any cut moves to the edge of a row group, unless those are too few.
const NearestEdge = 0.5

// dealLeft makes splits of as much that was left as there are ranks for, so that the largest is as small as can be.
func (t *Table) dealLeft(ranks []int) {
	rows, spans := t.source.Offsets(), t.Left[:min(len(t.Left), len(ranks))]
	helpers := slices.Repeat([]int{1}, len(spans))
	sizes := make([]float64, len(spans))
	for i, s := range spans {
		sizes[i] = rows.Bytes(s)
	}
	for range min(len(ranks), Helpers*len(spans)) - len(spans) {
		largest := -1
		for i, n := range helpers {
			if n < Helpers && (largest < 0 || sizes[i]/float64(n) > sizes[largest]/float64(helpers[largest])) {
				largest = i
			}
		}
		helpers[largest]++
	}
	var parts []split.Span
	for i, s := range spans {
		parts = append(parts, rows.Divide(s, helpers[i], NearestEdge)...)
	}
	for i, part := range parts {
		t.Splits[ranks[i*len(ranks)/len(parts)]] = part
	}
	t.Left = t.Left[len(spans):]
}

// slices returns the first of so many parts of each split. With wholeGroups, none ends early in a row group that is larger than itself:
// a few rows of one can cost as much as all.
func (t *Table) slices(parts int, wholeGroups bool) []split.Span {
	rows, heads := t.source.Offsets(), make([]split.Span, len(t.Splits))
	for rank, s := range t.Splits {
		head := rows.Head(s, parts)
		if wholeGroups && head.To < s.To {
			if _, next := rows.Group(head.To); next.From > head.From && next.Rows() > head.Rows() {
				head.To = next.From
			}
		}
		heads[rank] = head
	}
	return heads
}

// advance takes some slices off the splits.
func (t *Table) advance(heads []split.Span) {
	for rank, head := range heads {
		t.Splits[rank].From = head.To
	}
	if len(heads) > 0 {
		t.Rounds++
	}
}

// cover counts some morsels as done.
func (t *Table) cover(morsels []Morsel) (err error) {
	for _, m := range morsels {
		t.Covered = append(t.Covered, m.Span)
	}
	t.Covered, err = split.Union(t.Covered)
	return err
}
