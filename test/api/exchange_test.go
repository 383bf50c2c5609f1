package api_test

import (
	"context"
	"errors"
	"testing"

	"lockstep"
	"lockstep/locksteptest"
)

func TestOnlyAPlanThatNamesItsExchangeIsMadeAgainForAnother(t *testing.T) {
	for _, named := range []lockstep.Exchange{"", lockstep.ExchangeDirect} {
		o, replanned := locksteptest.Options{Ranks: 1, Out: t.TempDir(), Exchange: lockstep.ExchangeDirect}, false
		program := once(func(context.Context, *lockstep.Round) error { return lockstep.Fatal(errors.New("stop")) })
		program.Plan = func(_ context.Context, s *lockstep.Saved) (*lockstep.Plan, error) {
			return &lockstep.Plan{Memory: s.Memory, Exchange: named, Commit: s.Round == 1}, nil
		}
		program.Replan = func(_ context.Context, s *lockstep.Saved) (*lockstep.Plan, error) {
			replanned = s.Plan.Exchange != s.Exchange
			return s.Plan.Again(), nil
		}
		if _, err := locksteptest.Run(t, program, o).Wait(); err == nil {
			t.Fatal("the job did not stop")
		}
		program.Step, o.Exchange = returnEarly, lockstep.ExchangeStore
		if succeed(t, locksteptest.Run(t, program, o)); replanned != (named != "") {
			t.Errorf("a plan for the exchange %q is made again: %t", named, replanned)
		}
	}
}
