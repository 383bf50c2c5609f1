package api_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"lockstep"
)

func TestAStepThatDoesNotStopCostsItsWorkerAndNoFurtherAttempt(t *testing.T) {
	t.Parallel()
	var runs [2]atomic.Int64
	stuck := make(chan struct{})
	step := func(ctx context.Context, r *lockstep.Round) error {
		switch first := runs[r.Rank()].Add(1) == 1; {
		case first && r.Rank() == 0:
			<-stuck
			return errors.New("once")
		case first:
			close(stuck)
			<-t.Context().Done()
		}
		return r.Barrier(ctx)
	}
	result, err := lockstep.Run(t.Context(), lockstep.Job{
		Program: lockstep.Program{Name: "stuck", Inputs: lockstep.NoInputs, Plan: rounds(1), Step: step},
		Workers: 2, Out: t.TempDir(), Recovery: lockstep.RecoveryRound, Platform: &lockstep.InProcess{},
	})
	if err != nil || result.RoundsRedone != 1 {
		t.Errorf("%d attempts were given up, and the error is %v", result.RoundsRedone, err)
	}
}
