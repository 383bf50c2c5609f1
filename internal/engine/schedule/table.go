package schedule

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/split"
)

// A Source is where a table can be cut.
type Source interface {
	Offsets() *split.Offsets
	// Splits divides all of it among so many ranks.
	Splits(n int) []split.Span
	// Front returns about so many bytes from the beginning of a span. It may be off by slack to end at the edge of a row group.
	Front(s split.Span, bytes, slack float64) split.Span
}

// A Table is how far the job has got with an input. Each of its rows is in exactly one of Splits, Open and Covered.
type Table struct {
	// Splits has a range of the remaining rows for each rank, so that its file has one too. Any more belong to no rank.
	// Every round takes a slice of every split, so that each round is like the whole table even if that is sorted.
	Splits []split.Span
	// Open is a pass that some buckets still lack. No other rows of the table are planned until they have it.
	Open    *Pass
	Covered plan.Ranges
	// Stopped has, by rank, the first row of its share that the last round has left, or -1. It may have fetched the next, so it should get those again.
	Stopped []int64 `json:",omitempty"`

	Outcomes plan.Outcomes
	// Passed is as in a plan.Count.
	Passed int64
	// Rounds counts those that took slices of the splits.
	Rounds int

	source Source
}

// Unread reports whether any rows are still to be cut into morsels.
func (t *Table) Unread() bool { return hasRows(t.Splits) }

// Done returns how many rows have counted.
func (t *Table) Done() int64 { return int64(t.Covered.Len()) }

func hasRows(spans []split.Span) bool {
	return slices.ContainsFunc(spans, func(s split.Span) bool { return s.Rows() > 0 })
}

// attend divides the remaining rows among the ranks that are present.
func (t *Table) attend(ranks int, present []int) {
	var parts []split.Span
	stoppedAt := t.stops(ranks, present)
	if t.Rounds == 0 {
		parts = t.source.Splits(len(present))
	} else {
		parts = t.divide(cutAt(plan.RangesOf(t.Splits...).Spans(), slices.Sorted(maps.Keys(stoppedAt))), len(present))
	}
	owned := min(len(parts), len(present))
	t.Splits = append(make([]split.Span, ranks), parts[owned:]...)
	var others []split.Span
	for _, part := range parts[:owned] {
		if rank, ok := stoppedAt[part.From]; ok && part.Rows() > 0 {
			t.Splits[rank] = part
		} else {
			others = append(others, part)
		}
	}
	free := slices.DeleteFunc(slices.Clone(present), func(rank int) bool { return t.Splits[rank].Rows() > 0 })
	for i, part := range others {
		t.Splits[free[i*len(free)/len(others)]] = part
	}
}

// stops returns the ranks that should go on where they Stopped, by that row. If many have gone, it matters more to divide the rows evenly.
func (t *Table) stops(ranks int, present []int) map[int64]int {
	const fewAway = 8 // one in so many
	stops := map[int64]int{}
	if len(t.Stopped) != ranks || ranks-len(present) > ranks/fewAway {
		return stops
	}
	for _, rank := range present {
		if row := t.Stopped[rank]; row >= 0 {
			stops[row] = rank
		}
	}
	return stops
}

// cutAt cuts spans at some rows. Both are in order.
func cutAt(spans []split.Span, rows []int64) (cut []split.Span) {
	for _, s := range spans {
		for ; len(rows) > 0 && rows[0] < s.To; rows = rows[1:] {
			if rows[0] > s.From {
				cut, s.From = append(cut, split.Span{From: s.From, To: rows[0]}), rows[0]
			}
		}
		cut = append(cut, s)
	}
	return cut
}

// Helpers is the most ranks that one rank's rows are spread over. Each costs a
// request to every rank, and more would save less time than those take.
const Helpers = 16

// NearestEdge is the slack with which any cut moves to the edge of a row group, unless those are too few.
const NearestEdge = 0.5

// divide cuts some spans for so many ranks, so that the largest part is as small as can be. If the spans are more, the smallest come last.
func (t *Table) divide(spans []split.Span, ranks int) (parts []split.Span) {
	rows := t.source.Offsets()
	if len(spans) > ranks {
		slices.SortStableFunc(spans, func(a, b split.Span) int { return cmp.Compare(rows.Bytes(b), rows.Bytes(a)) })
		return spans
	}
	helpers, sizes := slices.Repeat([]int{1}, len(spans)), make([]float64, len(spans))
	for i, s := range spans {
		sizes[i] = rows.Bytes(s)
	}
	// A large part of the table is worth all ranks.
	most := func(i int) int { return max(Helpers, int(Helpers*float64(ranks)*sizes[i]/rows.Bytes(rows.All()))) }
	for range ranks - len(spans) {
		largest := -1
		for i, n := range helpers {
			if n < most(i) && (largest < 0 || sizes[i]/float64(n) > sizes[largest]/float64(helpers[largest])) {
				largest = i
			}
		}
		if largest < 0 {
			break
		}
		helpers[largest]++
	}
	for i, s := range spans {
		parts = append(parts, rows.Divide(s, helpers[i], NearestEdge)...)
	}
	return parts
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

// remove takes some rows out of the splits. Attend must follow.
func (t *Table) remove(rows plan.Ranges) { t.Splits = plan.RangesOf(t.Splits...).Without(rows).Spans() }

// cover counts some rows as done.
func (t *Table) cover(rows plan.Ranges) error {
	if twice := rows.Within(t.Covered); len(twice) > 0 {
		return fmt.Errorf("row %d was read twice", twice[0].From)
	}
	t.Covered = t.Covered.Union(rows)
	return nil
}
