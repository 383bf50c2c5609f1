package bucket

import (
	"slices"
	"testing"

	"lockstep/internal/engine/place"
	"lockstep/internal/engine/plan"
)

func TestOnlyOneRanksRangesAreCutAndOnlyAtQuarters(t *testing.T) {
	l := NewLayout(&plan.Task{Query: plan.Query{Sets: []plan.Set{{Buckets: 3 * place.Cut}}}, Portions: []byte{6, 17, 25}}, 0, 3)
	l.Quarter(1)
	var ends []int64
	for _, r := range l.Ranges {
		ends = append(ends, r.To)
	}
	if !slices.Equal(ends, []int64{6, 8, 12, 16, 20, 23, 32, 48}) || !slices.Equal(plan.RangesOf(l.Given(1, plan.Below(l.Buckets))...), plan.Ranges{{From: 6, To: 23}}) {
		t.Errorf("the ranges are %v", l.Ranges)
	}
}
