package api_test

import (
	"context"
	"sync/atomic"
	"testing"

	"lockstep"
	"lockstep/locksteptest"
)

type resource struct{ open *atomic.Int64 }

func (r *resource) Close() error {
	r.open.Add(-1)
	return nil
}

func TestWhatIsCachedIsClosedWhenItsRoundIsRedoneAndWhenItsWorkerEnds(t *testing.T) {
	var open, opened atomic.Int64
	step := func(ctx context.Context, r *lockstep.Round) error {
		if cached := lockstep.Cached[resource](r); cached.open == nil {
			cached.open = &open
			open.Add(1)
			opened.Add(1)
		}
		return r.Barrier(ctx)
	}
	options := locksteptest.Options{Ranks: 3, Recovery: lockstep.RecoveryRound, Kills: []locksteptest.Kill{{Rank: 1, Round: 1}}}
	if _, err := locksteptest.Run(t, lockstep.Program{Name: "cached", Step: step}, options).Wait(); err != nil {
		t.Fatal(err)
	}
	if open.Load() != 0 || opened.Load() != 6 {
		t.Errorf("%d were opened, and %d still are", opened.Load(), open.Load())
	}
}
