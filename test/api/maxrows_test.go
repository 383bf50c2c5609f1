package api_test

import (
	"context"
	"testing"

	"lockstep"
	"lockstep/locksteptest"
)

func TestMaxRowsCountsOnlyTheFilesThatThePlanKeeps(t *testing.T) {
	step := func(ctx context.Context, r *lockstep.Round) error {
		f, err := r.Output(ctx, ".txt")
		if err != nil {
			return err
		}
		return f.Commit(10)
	}
	// Each of two rounds writes 20 rows, and the limit is 30.
	for name, test := range map[string]struct {
		discards, spared int
		all              bool
		rows             int64 // 0 if the job is stopped
	}{
		"none is discarded":         {},
		"one is discarded":          {discards: 1, rows: 30},
		"one round is discarded":    {all: true, spared: 1, rows: 20},
		"all the rounds are spared": {all: true, spared: 2},
	} {
		t.Run(name, func(t *testing.T) {
			plan := func(_ context.Context, s *lockstep.Saved) (*lockstep.Plan, error) {
				if s.Round < 2 {
					return &lockstep.Plan{MaxRows: 30}, nil
				}
				return &lockstep.Plan{Commit: true, Discard: s.Files[:test.discards], DiscardAll: test.all, SparedRounds: test.spared}, nil
			}
			job := locksteptest.Run(t, lockstep.Program{Name: "test", Plan: plan, Step: step}, locksteptest.Options{Ranks: 2})
			if test.rows == 0 {
				failWith(t, job, "failed", "has passed 30 rows")
			} else if result := succeed(t, job); result.RowsOut != test.rows {
				t.Errorf("the output has %d rows", result.RowsOut)
			}
		})
	}
}
