package planner

import (
	"math"
	"testing"
	"time"

	"lockstep"
	"lockstep/internal/data/parquet"
	"lockstep/internal/engine/flow"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/schedule"
	"lockstep/internal/engine/skew"
)

// onSlowLinks begins a join in which each of four ranks takes about 100 s to load its partition.
func onSlowLinks(t *testing.T, life time.Duration, probeFiles int) *job {
	saved := &lockstep.Saved{Ranks: 4, Limits: lockstep.Limits{Memory: 8 * plan.GiB, Lifetime: life, LinkRate: 1e6}}
	j, root := madeUpJoin(saved, inner, [2]int{4, probeFiles})
	var err error
	j.flow, err = flow.New(root, len(j.Tables), j.Setting.room())
	must(t, err)
	must(t, j.beginStep(t.Context()))
	return j
}

func TestAJoinIsDividedOnlyIfLoadingWouldTakeMostOfItsLives(t *testing.T) {
	for life, divides := range map[time.Duration]bool{time.Minute: true, 2 * time.Minute: true, 5 * time.Minute: false, 0: false} {
		j := onSlowLinks(t, life, 20)
		if step := j.flow.Step; step.Spills != divides {
			t.Errorf("with lives of %v the first step is %q", life, step.Label)
		} else if divides && math.Abs(100/float64(step.Spool.Parts)/life.Seconds()-partLoading) > partLoading/3 {
			t.Errorf("with lives of %v there are %d parts", life, step.Spool.Parts)
		}
	}
}

func TestAFewMorePartsAreMadeIfEachThenTakesOneRound(t *testing.T) {
	j := onSlowLinks(t, time.Minute, 8)
	steps, err := j.foresee()
	must(t, err)
	if part := steps[len(steps)-1]; part.workSeconds(part.rest(joining)) > part.aim(joining) {
		t.Errorf("each of %d parts takes %.0f s", j.flow.Step.Spool.Parts, part.workSeconds(part.rest(joining)))
	}
}

func TestAJoinIsDividedOnceMostRanksProveSlowToLoad(t *testing.T) {
	slow := plan.Result{Loading: 270 * time.Second}
	for n, results := range map[int][]plan.Result{1: {slow, {}, {}, {}}, 3: {slow, slow, {}, slow}} {
		p := onSlowLinks(t, 5*time.Minute, 20).Step
		p.Phase = probing
		if p.watchLoading(results); (p.nextPhase() == undoing) != (n == 3) {
			t.Errorf("with %d slow ranks the next round is to %v", n, p.nextPhase())
		}
	}
}

func TestAJoinIsDividedBeforeItFailsForItsWorkersLives(t *testing.T) {
	for halvings, divides := range map[float64]bool{0: false, mostHalvings: true} {
		p := onSlowLinks(t, 5*time.Minute, 20).Step
		p.Phase, p.Pace.Slowdown, p.Pace.Halvings = probing, 100, halvings
		if p.watchLoading(make([]plan.Result, 4)); (p.nextPhase() == undoing) != divides {
			t.Errorf("after %v halvings the next round is to %v", halvings, p.nextPhase())
		}
	}
}

func TestAnOpenPassDoesNotHideTheRowsThatRemain(t *testing.T) {
	p := onSlowLinks(t, 5*time.Minute, 20).Step
	p.Progress.Tables[skew.Build].Rounds, p.Progress.Tables[skew.Build].Splits = 1, nil
	p.Progress.Tables[skew.Probe].Open = &schedule.Pass{Lacking: plan.Below(1)}
	if p.tooSlowToLoad(260) == nil {
		t.Error("the join stays whole")
	}
}

func TestAJoinIsDividedIfItsSampleMakesThatWorthwhile(t *testing.T) {
	p := onSlowLinks(t, 5*time.Minute, 20).Step
	p.Phase, p.NeedsSampling, p.Held = sampling, false, 2.7*p.Held
	if p.watchLoading(make([]plan.Result, 4)); p.nextPhase() != undoing {
		t.Errorf("the next round is to %v", p.nextPhase())
	}
}

func TestAJoinIsDividedIfNoRoundFitsALifeAndLoadingIsLong(t *testing.T) {
	for life, divides := range map[time.Duration]bool{5 * time.Minute: true, 15 * time.Minute: false} {
		p := onSlowLinks(t, life, 20).Step
		p.Phase = probing
		if early := [...]bool{p.giveUpForTime(), p.giveUpForTime()}; early[0] || early[1] || p.giveUpForTime() != divides {
			t.Errorf("with lives of %v, after %d overruns the step gives up for %+v", life, p.Overruns, p.GivesUp)
		}
	}
}

func TestPassesAreSmallForAsLongAsWorkersKeepDying(t *testing.T) {
	h := rehearse(t, 4, 8*plan.GiB, [2]int{1, 8})
	h.saved.LinkRate = 10e6
	rowsOf := func(alter func(*answer)) int64 {
		h.alter = func(_ int, r *answer) { alter(r) }
		_, err := h.next(t)
		must(t, err)
		return h.task().Work[0].Rows
	}
	rowsOf(func(r *answer) { r.Lasting = 20 * time.Second })
	var rows []int64
	for len(rows) < 6 {
		dies := len(rows) < 3
		n := rowsOf(func(r *answer) {
			if dies {
				r.Left = plan.Replaced
			}
		})
		if h.plan.Label == "probe" {
			rows = append(rows, n)
		}
	}
	if all := int64(16e6); rows[0] > all/8 || rows[2] > all/8 || rows[5] < 3*rows[2] {
		t.Errorf("the passes have %v rows", rows)
	}
}

func TestAPartOfASpilledJoinTakesOneRound(t *testing.T) {
	saved := &lockstep.Saved{Ranks: 10, Limits: lockstep.Limits{Memory: 3 * plan.GiB, LinkRate: 78e6}}
	j, root := madeUpJoin(saved, inner, [2]int{225, 750})
	var err error
	j.Setting.Plan = PlanLookup
	j.flow, err = flow.New(root, len(j.Tables), j.Setting.room())
	must(t, err)
	steps, err := j.foresee()
	must(t, err)
	if spill, part := steps[0], steps[len(steps)-1]; spill.SpoolCodec != parquet.Zstd || part.rounds(part.rest(joining)) > 1 {
		t.Errorf("a spool has the codec %q, and a part takes %d rounds", spill.SpoolCodec, part.rounds(part.rest(joining)))
	}
}
