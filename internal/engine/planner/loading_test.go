package planner

import (
	"math"
	"testing"
	"time"

	"lockstep"
	"lockstep/internal/engine/flow"
	"lockstep/internal/engine/plan"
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

func TestAJoinIsDividedIfNoRoundFitsALifeAndLoadingIsLong(t *testing.T) {
	for life, divides := range map[time.Duration]bool{5 * time.Minute: true, 15 * time.Minute: false} {
		p := onSlowLinks(t, life, 20).Step
		p.Phase = probing
		if early := [...]bool{p.giveUpForTime(), p.giveUpForTime()}; early[0] || early[1] || p.giveUpForTime() != divides {
			t.Errorf("with lives of %v, after %d overruns the step gives up for %+v", life, p.Overruns, p.GivesUp)
		}
	}
}
