package bucket

import (
	"slices"

	"lockstep/internal/engine/place"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/split"
)

// A Range is buckets of one partition that have one owner, and the same work to do in a round. It is normally the whole partition.
type Range struct {
	split.BucketSpan
	Owner int
	// Undecided says that its match flags are still needed.
	Undecided bool
}

// A Layout divides a set into Ranges. All ranks of a round have the same.
type Layout struct {
	place.Servers
	Ranges []Range
}

// NewLayout returns that of a set in a round with so many ranks.
func NewLayout(task *plan.Task, set plan.SetID, ranks int) *Layout {
	l := &Layout{Servers: place.Servers{Buckets: task.Query.Sets[set].Buckets, Ranks: ranks, Together: 4, Away: slices.Collect(task.Away.All)}}
	l.Starts = place.Starts(task.Portions, l.Buckets)
	var undecided plan.Ranges
	if int(set) < len(task.Undecided) {
		undecided = task.Undecided[set]
	}
	// Rows that only pass go to the same buckets as their partners.
	edges := plan.Edges(slices.DeleteFunc(slices.Clone(task.Work), func(w plan.Work) bool { return w.Set != set && task.Query.Sets[w.Set].Saved }), undecided)
	for partition := range l.Buckets / place.Cut {
		for buckets, owner := range l.Owners(partition) {
			for b := buckets.From; b < buckets.To; b++ {
				if b == buckets.From || edges[int(b)] {
					l.Ranges = append(l.Ranges, Range{split.BucketSpan{From: b, To: b}, owner, undecided.Has(int(b))})
				}
				l.Ranges[len(l.Ranges)-1].To++
			}
		}
	}
	return l
}

// Given returns a rank's ranges among some buckets of the round's Task.
func (l *Layout) Given(rank int, buckets plan.Ranges) (given []split.BucketSpan) {
	for _, r := range l.Ranges {
		if r.Owner == rank && buckets.Has(int(r.From)) {
			given = append(given, r.BucketSpan)
		}
	}
	return given
}

// Quarter cuts a rank's ranges at the quarters of their partitions. Other ranks then have another Layout, so they must not ask it for keys.
func (l *Layout) Quarter(rank int) {
	var ranges []Range
	for _, r := range l.Ranges {
		for end := r.To; r.From < end; r.From = r.To {
			if r.Owner == rank {
				r.To = min(r.From-r.From%place.Quarter+place.Quarter, end)
			}
			ranges = append(ranges, r)
		}
	}
	l.Ranges = ranges
}

// Heirs divides a range by its buckets' second servers. They own these parts if the range's Owner goes away.
func (l *Layout) Heirs(r Range) (parts []Range) {
	for b := r.From; b < r.To; b++ {
		if heir := l.Heir(int(b)); len(parts) == 0 || parts[len(parts)-1].Owner != heir {
			parts = append(parts, Range{BucketSpan: split.BucketSpan{From: b, To: b}, Owner: heir})
		}
		parts[len(parts)-1].To++
	}
	return parts
}
