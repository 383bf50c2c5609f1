package api_test

import (
	"context"
	"strings"
	"testing"

	"lockstep"
	"lockstep/locksteptest"
)

func TestWhatIsTooLargeForTheControlConnectionEndsTheJobWithAReason(t *testing.T) {
	huge := make([]byte, 49<<20) // over 64 MiB as JSON
	planning := func(round int) func(context.Context, *lockstep.Saved) (*lockstep.Plan, error) {
		return func(_ context.Context, saved *lockstep.Saved) (*lockstep.Plan, error) {
			if saved.Round+1 == round {
				return &lockstep.Plan{Shares: [][]byte{nil, huge}}, nil
			}
			return &lockstep.Plan{}, nil
		}
	}
	idle := func(context.Context, *lockstep.Round) error { return nil }
	reporting := func(_ context.Context, r *lockstep.Round) error {
		if r.Rank() == 1 {
			r.Report(huge)
		}
		return nil
	}
	for name, test := range map[string]struct {
		program        lockstep.Program
		status, reason string
	}{
		"the first plan": {lockstep.Program{Plan: planning(1), Step: idle}, "refused", "the plan gives rank 1 49 MiB"},
		"a later plan":   {lockstep.Program{Plan: planning(2), Step: idle}, "failed", "the plan gives rank 1 49 MiB"},
		"a report":       {lockstep.Program{Step: reporting}, "failed", "rank 1's checkpoint"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test.program.Name = strings.ReplaceAll(name, " ", "-")
			failWith(t, locksteptest.Run(t, test.program, locksteptest.Options{Ranks: 2}), test.status, test.reason)
		})
	}
}
