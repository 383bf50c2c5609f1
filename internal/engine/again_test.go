package engine_test

import (
	"context"
	"testing"

	"lockstep"
	"lockstep/internal/engine/plan"
	"lockstep/join"
)

// The heirs fetch the pieces in pages, and the makers have had to drop them.
func TestABuildOfLargeRowsIsDoneAgainForTheBucketsOfAClosedRank(t *testing.T) {
	c, program := heavyInBytes(), around(func(ctx context.Context, r *lockstep.Round, step lockstep.Step) error { return step(ctx, r) })
	next := program.Plan
	c.args.Plan = join.PlanLookup
	program.Plan = func(ctx context.Context, s *lockstep.Saved) (*lockstep.Plan, error) {
		for rank := 0; s.Round == 2 && rank < s.Ranks; rank++ {
			if r, _ := lockstep.Decode[plan.Result](s.Reports[rank]); r.Overflow.Any() {
				s.Reports[rank] = nil
			}
		}
		return next(ctx, s)
	}
	if result := c.check(t, c.start(t, program)); result.Replacements > 0 {
		t.Errorf("%d workers were replaced", result.Replacements)
	}
}
