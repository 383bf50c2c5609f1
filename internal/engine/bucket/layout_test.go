package bucket

import (
	"slices"
	"testing"

	"lockstep/internal/engine/place"
	"lockstep/internal/engine/plan"
)

// Seals that overlap without being nested would leave gaps in the cover.
func TestARangeIsDividedOnlyBetweenItsHeirs(t *testing.T) {
	for ranks := 1; ranks < 40; ranks++ {
		task := &plan.Task{Query: plan.Query{Sets: []plan.Set{{Buckets: ranks * place.Cut}}}}
		l := NewLayout(task, 0, ranks)
		heirs, all := l.Heirs(l.Ranges[0]), plan.Below(l.Buckets)
		l.Divide(0, 4)
		parts := l.Given(0, all)
		if !slices.Equal(plan.RangesOf(parts...), plan.Below(place.Cut)) || len(parts) > 4 || len(parts) < min(len(heirs), 3) || len(l.Ranges) != ranks-1+len(parts) {
			t.Errorf("of %d ranks, the first has %v", ranks, parts)
		}
		for _, part := range parts {
			if !slices.ContainsFunc(heirs, func(r Range) bool { return r.From == part.From }) {
				t.Errorf("of %d ranks, %v begins within an heir's part", ranks, part)
			}
		}
	}
}
