package planner

import (
	"testing"
	"time"

	"lockstep"
	"lockstep/internal/data/listing"
	"lockstep/internal/data/parquet"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/skew"
)

func TestAJobFinishesOnceItsFaultsStop(t *testing.T) {
	for _, overruns := range []bool{false, true} {
		h := rehearse(t, 4, 8*plan.GiB, [2]int{2, 600})
		h.saved.Lifetime, h.saved.Disturbed, h.fixed = 15*time.Second, true, 13
		for round := range 12 {
			_, err := h.next(t)
			if must(t, err); overruns && round%4 == 3 {
				must(t, h.take(front.Replan(t.Context(), &h.saved)))
				_, err = h.answer()
				must(t, err)
			}
		}
		h.fixed, h.overruns = 0, 0
		_, err := h.next(t)
		must(t, err)
		h.saved.Disturbed = false
		if rounds, err := h.finish(t); err != nil || len(rounds) > 40 {
			t.Errorf("with overruns %v, %d more rounds end with %v", overruns, len(rounds), err)
		}
	}
}

func TestADisturbedRoundGivesNoStepUp(t *testing.T) {
	slow := plan.Result{Loading: 270 * time.Second}
	for name, verdict := range map[string]func(*step){
		"slow loading": func(p *step) { p.watchLoading([]plan.Result{slow, slow, slow, slow}) },
		"overruns":     func(p *step) { p.replan(); p.replan(); p.replan() },
	} {
		for _, disturbed := range []bool{false, true} {
			p := onSlowLinks(t, 5*time.Minute, 20).Step
			p.Phase, p.saved.Plan, p.saved.Disturbed = probing, new(lockstep.LastPlan), disturbed
			if verdict(p); (p.GivesUp == nil) != disturbed {
				t.Errorf("%s, disturbed %v: it gives up for %+v", name, disturbed, p.GivesUp)
			}
		}
	}
}

func TestARowGroupThatIsTooLongIsRecutUnlessThatFailsWithoutAFault(t *testing.T) {
	for name, fail := range map[string]func(*job){
		"makes nothing": func(j *job) { j.takeRecuts(nil) },
		"overruns":      func(j *job) { j.Step.replan() },
	} {
		j := onSlowLinks(t, 15*time.Minute, 20)
		p, stretch := j.Step, parquet.Stretch{ChunkID: parquet.ChunkID{To: 1e6}, Stop: 1}
		p.Phase, p.saved.Plan, p.saved.Disturbed = recutting, new(lockstep.LastPlan), true
		p.Uncut = []plan.Uncut{{Stretch: stretch}, {Stretch: stretch, File: listing.File{URL: "long"}, TooLong: true}}
		for range 10 {
			fail(j)
		}
		if stalled := j.plan.Stalled; len(p.Uncut) != 1 || !p.Uncut[0].TooLong || name == "makes nothing" && (stalled == nil || !*stalled) {
			t.Errorf("a round that %s amid faults leaves %+v", name, p.Uncut)
		}
		p.saved.Disturbed = false
		for try := 1; try <= mostTries; try++ {
			if fail(j); (len(p.Uncut) == 0) != (try == mostTries) {
				t.Errorf("a round that %s %d times leaves %+v", name, try, p.Uncut)
			}
		}
	}
}

func TestARoundThatCountsAnythingIsProgressThoughNoMoreRowsAreDone(t *testing.T) {
	h := rehearse(t, 4, 8*plan.GiB, [2]int{2, 4})
	h.alter = func(rank int, r *answer) {
		if rank == 0 {
			r.seals = nil
		}
	}
	for range 2 {
		_, err := h.next(t)
		must(t, err)
	}
	p, err := resumeStep(&h.saved)
	must(t, err)
	if h.plan.Stalled == nil || *h.plan.Stalled || p.Progress.Tables[skew.Build].Open == nil {
		t.Errorf("with %d rows done, the plan has Stalled %v", h.plan.Done, h.plan.Stalled)
	}
}
