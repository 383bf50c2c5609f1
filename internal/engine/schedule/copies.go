package schedule

import (
	"cmp"
	"fmt"
	"slices"
	"sort"

	"lockstep/internal/engine/split"
)

// A Copy is consecutive morsels that one rank has finished. Its files, spills and counts are
// of the whole range, so it counts whole or not at all.
type Copy struct {
	Rank int
	split.Span
}

// Count chooses among a round's copies of one stage, whose work that was still to do is left: ranges in order that do not
// touch. No unit is in two of the copies that count, and as few as can be remain. The order of copies does not matter.
func Count(left []split.Span, copies []Copy) (counted []Copy, remaining []split.Span, err error) {
	for _, c := range copies {
		i := sort.Search(len(left), func(i int) bool { return left[i].To > c.From })
		if c.Rows() <= 0 || i == len(left) || c.From < left[i].From || c.To > left[i].To {
			return nil, nil, fmt.Errorf("rank %d has done %d to %d, which is not work that was left", c.Rank, c.From, c.To)
		}
	}
	counted = mostWithoutOverlap(copies)
	rest := counted
	for _, span := range left {
		for ; len(rest) > 0 && rest[0].From < span.To; rest = rest[1:] {
			remaining, span.From = append(remaining, split.Span{From: span.From, To: rest[0].From}), rest[0].To
		}
		remaining = append(remaining, span)
	}
	return counted, slices.DeleteFunc(remaining, func(s split.Span) bool { return s.Rows() == 0 }), nil
}

// mostWithoutOverlap is weighted interval scheduling. Of equal choices it takes the one with the fewest copies, and so of files.
func mostWithoutOverlap(copies []Copy) (chosen []Copy) {
	copies = slices.SortedFunc(slices.Values(copies), func(a, b Copy) int {
		return cmp.Or(cmp.Compare(a.To, b.To), cmp.Compare(a.From, b.From), cmp.Compare(a.Rank, b.Rank))
	})
	// best[n] is the best choice among the first n copies. It is copies[last-1] and those of best[rest].
	type choice struct {
		units             int64
		count, last, rest int
	}
	best := make([]choice, len(copies)+1)
	for i, c := range copies {
		rest := sort.Search(i, func(j int) bool { return copies[j].To > c.From })
		with := choice{best[rest].units + c.Rows(), best[rest].count + 1, i + 1, rest}
		best[i+1] = best[i]
		if cmp.Or(cmp.Compare(with.units, best[i].units), cmp.Compare(best[i].count, with.count)) > 0 {
			best[i+1] = with
		}
	}
	for c := best[len(copies)]; c.count > 0; c = best[c.rest] {
		chosen = append(chosen, copies[c.last-1])
	}
	slices.Reverse(chosen)
	return chosen
}
