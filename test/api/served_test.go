package api_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"lockstep"
	"lockstep/locksteptest"
)

func TestADeathDoesNotLoseWhatHandlersHaveKept(t *testing.T) {
	t.Parallel()
	program := calling(1, func(ctx context.Context, r *lockstep.Round) error {
		var heard atomic.Int64
		r.Serve(func(context.Context, lockstep.Rank, []byte) ([]byte, error) {
			heard.Add(1)
			return nil, nil
		})
		for to := range lockstep.Rank(r.Ranks()) {
			if _, err := r.Call(ctx, to, nil); err != nil {
				return err
			}
		}
		err := r.Barrier(ctx)
		if err == nil && heard.Load() < int64(r.Ranks()) {
			return lockstep.Fatal(fmt.Errorf("rank %d has heard %d ranks", r.Rank(), heard.Load()))
		}
		return err
	})
	succeed(t, locksteptest.Run(t, program, locksteptest.Options{Ranks: 3, Kills: []locksteptest.Kill{{Rank: 1, Round: 1}}}))
}

func TestWithServeConfinedADeathRunsOneStepAgain(t *testing.T) {
	t.Parallel()
	var steps atomic.Int64
	program := calling(1, func(ctx context.Context, r *lockstep.Round) error {
		steps.Add(1)
		serveSigned(r)
		return callSigned(ctx, r, (r.Rank()+1)%3, 1)
	})
	succeed(t, locksteptest.Run(t, program, locksteptest.Options{Ranks: 3, Kills: []locksteptest.Kill{{Rank: 1, Round: 1}}}))
	if steps.Load() != 4 {
		t.Errorf("three ranks ran %d steps", steps.Load())
	}
}
