package lockstep

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"lockstep/internal/coordinator"
	"lockstep/internal/coordinator/machine"
	"lockstep/internal/joblog"
)

func TestSharesForOtherRanksNameTheWayOn(t *testing.T) {
	_, err := Program{Elastic: true}.replan(t.Context(), &Saved{Ranks: 2, Plan: (&Plan{Shares: [][]byte{{1}, {2}, {3}}}).Last()})
	if !strings.Contains(fmt.Sprint(err), "no Replan: resume it with 3 workers") {
		t.Errorf("the error is %v", err)
	}
}

func TestReplanIsToldWhetherAWorkerHasCrashed(t *testing.T) {
	for _, crashed := range []bool{false, true} {
		p := Program{
			Step:   func(context.Context, *Round) error { return nil },
			Replan: func(_ context.Context, s *Saved) (*Plan, error) { return &Plan{Label: fmt.Sprint(s.Crashed)}, nil },
		}
		next, err := p.adapt().Plan(t.Context(), coordinator.Config{}, machine.Plan{Last: &joblog.Plan{}, Crashed: crashed})
		if err != nil || next.Label != fmt.Sprint(crashed) {
			t.Errorf("with %v, the plan is %+v: %v", crashed, next, err)
		}
	}
}
