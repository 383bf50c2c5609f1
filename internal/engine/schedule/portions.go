package schedule

import (
	"cmp"
	"slices"

	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/skew"
	"lockstep/internal/engine/split"
)

// Where links differ, each rank gets a portion of the rows and of the buckets. See journal/unequal-links.md.

// fullPortion is that of a rank with one of the best links.
const fullPortion = 64

// allot returns the portions of a round, or nil if they are equal. Ranks that are not present get none, and present ones that want
// none the mean. The largest are cut down until it takes least of them to make the whole, since no rank has room for more.
func allot(wanted []byte, present []int, least int) []byte {
	var known mean
	for _, rank := range present {
		known.add(float64(wanted[rank]), float64(min(wanted[rank], 1)))
	}
	portions := make([]byte, len(wanted))
	for most := slices.Max(wanted); most > 0; most-- {
		sum, smallest, largest := 0, most, byte(0)
		for _, rank := range present {
			portion := min(cmp.Or(wanted[rank], byte(known.get()), 1), most)
			portions[rank], sum, smallest, largest = portion, sum+int(portion), min(smallest, portion), max(largest, portion)
		}
		if smallest == largest {
			break
		} else if int(largest)*max(least, 1) <= sum {
			return portions
		}
	}
	return nil
}

// relative returns how many times an even part each rank's portion is.
func relative(ranks int, away plan.Ranges, portions []byte) []float64 {
	times, all := make([]float64, ranks), 0.0
	for rank := range plan.Below(ranks).Without(away).All {
		if times[rank] = 1; portions != nil {
			times[rank] = float64(portions[rank])
		}
		all += times[rank]
	}
	for rank := range times {
		times[rank] *= float64(ranks) / all
	}
	return times
}

// IsWorthTaking reports whether the seals of a round that was ended for its links have more than a part of a new Filling.
// That would bind the next round to the same makers, with the same shares.
func (p *Progress) IsWorthTaking(seals []Seal) bool {
	var saved plan.Ranges
	for i := range seals {
		switch s := &seals[i]; {
		case s.Says != plan.Did:
		case s.Work != p.Planned.filling():
			return true
		case len(s.Where) > 0:
			saved = saved.Union(s.Units)
		}
	}
	return len(p.Planned.Passes[skew.Build].Morsels) == 0 || saved.Len() == p.Set.Buckets
}

// apportion is attend for unequal portions. Each rank gets its part of the remaining rows, as far as one span has that.
// The largest portions go first, and take from the largest spans.
func (t *Table) apportion(portions []byte) {
	// A span that is within this factor of what a rank is due is about right.
	const near = 1.125
	rows, spans := t.source.Offsets(), plan.RangesOf(t.Splits...).Spans()
	if t.Rounds == 0 {
		spans = plan.RangesOf(rows.All()).Spans()
	}
	largestFirst := func(a, b split.Span) int { return cmp.Compare(rows.Bytes(b), rows.Bytes(a)) }
	slices.SortStableFunc(spans, largestFirst)
	due, ranks := t.dues(portions, spans), slices.Collect(plan.Below(len(portions)).All)
	slices.SortStableFunc(ranks, func(a, b int) int { return cmp.Compare(due[b], due[a]) })
	t.Splits = make([]split.Span, len(portions))
	owed := 0.0 // by the last cut, which has moved to the edge of a row group
	for _, rank := range ranks {
		if len(spans) == 0 || due[rank] == 0 {
			break
		}
		at := max(slices.IndexFunc(spans, func(s split.Span) bool { // It may have fetched those.
			return len(t.Stopped) == len(portions) && s.From == t.Stopped[rank] && near*rows.Bytes(s) >= min(due[rank], rows.Bytes(spans[0]))
		}), 0)
		span, wanted := spans[at], max(due[rank]+owed, 0)
		if t.Splits[rank], spans, owed = span, slices.Delete(spans, at, at+1), 0; rows.Bytes(span) > near*wanted {
			t.Splits[rank] = t.source.Front(span, wanted, NearestEdge*due[rank])
			if span.From, owed = t.Splits[rank].To, wanted-rows.Bytes(t.Splits[rank]); span.Rows() > 0 {
				at, _ = slices.BinarySearchFunc(spans, span, largestFirst)
				spans = slices.Insert(spans, at, span)
			}
		}
	}
	t.Splits = append(t.Splits, spans...)
}

// dues returns each rank's bytes of some spans. A few rows of a row group can cost as much as all, so a small portion gets none rather than those.
func (t *Table) dues(portions []byte, spans []split.Span) []float64 {
	rows, due := t.source.Offsets(), make([]float64, len(portions))
	if len(spans) == 0 {
		return due
	}
	var bytes, all, worthwhile float64
	for _, s := range spans {
		bytes += rows.Bytes(s)
	}
	for _, portion := range portions {
		all += float64(portion)
	}
	last, _ := rows.Group(rows.All().To - 1)
	group, largest := rows.Bytes(rows.All())/float64(last+1), slices.Max(portions)
	for rank, portion := range portions {
		if 2*bytes*float64(portion)/all >= group || portion >= largest/2 {
			due[rank], worthwhile = float64(portion), worthwhile+float64(portion)
		}
	}
	for rank := range due {
		due[rank] *= max(bytes, 1) / worthwhile
	}
	return due
}
