package schedule

import (
	"cmp"
	"slices"

	"lockstep/internal/engine/plan"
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
		} else if int(largest)*least <= sum {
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

func sumOf(portions []byte) (sum int) {
	for _, portion := range portions {
		sum += int(portion)
	}
	return sum
}

// apportion is attend for unequal portions.
func (t *Table) apportion(portions []byte) {
	if t.Done() > 0 || t.Open != nil || t.source.Offsets().All().Rows() == 0 {
		t.Splits = t.refit(portions)
		return
	}
	// A few rows of a row group can cost a slow link as much as all.
	rows, all, largest := t.source.Offsets(), sumOf(portions), slices.Max(portions)
	lastGroup, _ := rows.Group(rows.All().To - 1)
	portions = slices.Clone(portions)
	for rank, portion := range portions {
		if 2*int(portion)*(lastGroup+1) < all && portion < largest/2 {
			portions[rank] = 0
		}
	}
	units := t.source.Splits(sumOf(portions))
	t.Splits = make([]split.Span, len(portions))
	for rank, portion := range portions {
		if rows := plan.RangesOf(units[:portion]...); len(rows) > 0 {
			t.Splits[rank] = rows.Spans()[0]
		}
		units = units[portion:]
	}
}

// refit gives each rank its part of the remaining rows, as far as one span has that. The largest portions go first, and take from the largest spans.
func (t *Table) refit(portions []byte) []split.Span {
	// A span that is within this factor of what a rank is due is about right.
	const near = 1.125
	rows, spans, bytes, all := t.source.Offsets(), plan.RangesOf(t.Splits...).Spans(), 0.0, sumOf(portions)
	for _, s := range spans {
		bytes += rows.Bytes(s)
	}
	largestFirst := func(a, b split.Span) int { return cmp.Compare(rows.Bytes(b), rows.Bytes(a)) }
	slices.SortStableFunc(spans, largestFirst)
	ranks, splits := slices.Collect(plan.Below(len(portions)).All), make([]split.Span, len(portions))
	slices.SortStableFunc(ranks, func(a, b int) int { return cmp.Compare(portions[b], portions[a]) })
	for _, rank := range ranks {
		if len(spans) == 0 || portions[rank] == 0 {
			break
		}
		due := bytes * float64(portions[rank]) / float64(all)
		at := max(slices.IndexFunc(spans, func(s split.Span) bool { // It may have fetched those.
			return len(t.Stopped) == len(portions) && s.From == t.Stopped[rank] && near*rows.Bytes(s) >= min(due, rows.Bytes(spans[0]))
		}), 0)
		span := spans[at]
		if splits[rank], spans = span, slices.Delete(spans, at, at+1); rows.Bytes(span) > near*due {
			splits[rank] = rows.Front(span, due)
			span.From = splits[rank].To
			at, _ = slices.BinarySearchFunc(spans, span, largestFirst)
			spans = slices.Insert(spans, at, span)
		}
	}
	return append(splits, slices.DeleteFunc(spans, func(s split.Span) bool { return s.Rows() == 0 })...)
}
