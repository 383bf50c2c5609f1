package planner

import (
	"testing"

	"lockstep"
	"lockstep/internal/engine/flow"
	"lockstep/internal/engine/place"
	"lockstep/internal/engine/plan"
	"lockstep/internal/limits"
)

// rehearseLookup plans the first round of a lookup in a table whose keys do not repeat.
func rehearseLookup(t *testing.T, ranks int, files [2]int) *rehearsal {
	const memory = 8 * plan.GiB
	h := &rehearsal{saved: lockstep.Saved{
		Ranks: ranks, ReplayBuffer: limits.BudgetOf(memory).ReplayBuffer, Limits: lockstep.Limits{Memory: memory, Lifetime: limits.DefaultLifetime},
	}}
	j, root := madeUpJoin(&h.saved, inner, files)
	pilot := &j.Tables[1].sampled
	j.Setting.Plan, pilot.Distinct, pilot.Singles = PlanLookup, pilot.Rows, pilot.Rows
	var err error
	j.flow, err = flow.New(root, len(j.Tables), flow.Room{Ranks: ranks, Bytes: memory})
	must(t, err)
	must(t, j.beginStep(t.Context()))
	must(t, h.take(j.next(t.Context())))
	return h
}

func (h *rehearsal) buckets() int { return h.task().Query.Sets[flow.Own].Buckets }

func TestOnlyASmallSetIsHeldByFewOfManyRanks(t *testing.T) {
	for _, c := range []struct {
		ranks, least, most int
		files              [2]int
	}{
		{4000, 100, 250, [2]int{1, 1}},
		{4000, 200, 500, [2]int{4, 4}},
		{100, 100 * place.Cut, 100 * place.Cut, [2]int{1, 1}},
		{4000, 4000 * place.Cut, 4000 * place.Cut, [2]int{450, 3000}},
	} {
		if got := rehearseLookup(t, c.ranks, c.files).buckets(); got < c.least || got > c.most || got%place.Cut != 0 {
			t.Errorf("tables of %v files have %d buckets on %d ranks", c.files, got, c.ranks)
		}
	}
}

func TestASetThatOverflowsItsFewHoldersGoesToAllRanks(t *testing.T) {
	const ranks = 1000
	h := rehearseLookup(t, ranks, [2]int{1, 1})
	few, overflow := h.buckets(), plan.Overflow{Footprint: float64(2 * h.saved.Memory), Memory: h.saved.Memory}
	h.alter = func(_ int, r *answer) { r.Overflow = overflow }
	h.saved.Round++
	_, err := h.answer()
	must(t, err)
	must(t, h.take(front.Plan(t.Context(), &h.saved)))
	if few >= ranks || h.buckets() != ranks*place.Cut || h.plan.Label != "join" {
		t.Errorf("after an overflow of %d buckets, a %s round has %d", few, h.plan.Label, h.buckets())
	}
}
