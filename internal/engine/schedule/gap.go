package schedule

import (
	"slices"

	"lockstep/internal/engine/plan"
)

// A Gap says that the match flags of some buckets may lack the keys of some morsels. It has at least one of each.
// A flag can be set twice, so it does no harm to tell a bucket of more morsels than it lacks.
type Gap struct {
	Buckets plan.Ranges
	Morsels []Morsel
}

// lack adds a gap, unless it is empty.
func (s *Set) lack(buckets plan.Ranges, morsels []Morsel) {
	if len(buckets) == 0 || len(morsels) == 0 {
		return
	}
	buckets = plan.Ranges(nil).Union(buckets)
	at := slices.IndexFunc(s.Gaps, func(g Gap) bool { return slices.Equal(g.Buckets, buckets) })
	if at < 0 {
		at, s.Gaps = len(s.Gaps), append(s.Gaps, Gap{Buckets: buckets})
	}
	s.Gaps[at].Morsels = unite(s.Gaps[at].Morsels, morsels)
}

// unite returns a new slice with each of the morsels once, in order.
func unite(a, b []Morsel) []Morsel {
	return slices.Compact(slices.SortedFunc(slices.Values(slices.Concat(a, b)), byRows))
}

// untold returns the smallest gap that covers all. Its morsels are in order.
func (s *Set) untold() (all Gap) {
	for _, g := range s.Gaps {
		all = Gap{all.Buckets.Union(g.Buckets), unite(all.Morsels, g.Morsels)}
	}
	return all
}

// afterReflagging returns the gaps that the undecided buckets have left once some of them have heard of some morsels, which are in order.
func (s *Set) afterReflagging(buckets plan.Ranges, morsels []Morsel) []Gap {
	var rest Set
	for _, g := range s.Gaps {
		var told, others []Morsel
		for _, m := range g.Morsels {
			if _, found := slices.BinarySearchFunc(morsels, m, byRows); found {
				told = append(told, m)
			} else {
				others = append(others, m)
			}
		}
		undecided := g.Buckets.Within(s.Undecided)
		rest.lack(undecided.Without(buckets), told)
		rest.lack(undecided, others)
	}
	return rest.Gaps
}
