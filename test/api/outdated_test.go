package api_test

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"lockstep"
	"lockstep/input"
	"lockstep/locksteptest"
)

func TestAJobIsRefusedIfItsProgramFindsItsLastPlanOutdated(t *testing.T) {
	p, o := writing("rows", nil), locksteptest.Options{Ranks: 1, Out: t.TempDir()}
	p.Plan = func(_ context.Context, saved *lockstep.Saved) (*lockstep.Plan, error) {
		return &lockstep.Plan{State: []byte("the model"), Commit: saved.Round > 0}, nil
	}
	p.Outdated = func(_ context.Context, saved *lockstep.Saved) (string, error) {
		return string(saved.Plan.State) + " was changed", nil
	}
	succeed(t, locksteptest.Run(t, p, o))
	if r, _ := locksteptest.Run(t, p, o).Wait(); r.Status != "refused" || !strings.Contains(r.Reason, "the model was changed") {
		t.Errorf("run again, the job has %s: %s", r.Status, r.Reason)
	}
}

func TestOutdatedGetsThePlanThatAProgramWithTablesMade(t *testing.T) {
	var failed atomic.Bool
	p := once(func(_ context.Context, r *lockstep.Round) error {
		if r.Number() == 2 && !failed.Swap(true) {
			return lockstep.Fatal(errors.New("a passing fault"))
		}
		return nil
	})
	p.Plan = func(_ context.Context, saved *lockstep.Saved) (*lockstep.Plan, error) {
		return &lockstep.Plan{Common: []byte("a setting"), Commit: saved.Round == 2}, nil
	}
	p.Outdated = func(_ context.Context, saved *lockstep.Saved) (string, error) {
		if string(saved.Plan.Common) != "a setting" {
			return "its setting was changed", nil
		}
		return "", nil
	}
	p, o := input.Declare(p, func([]byte) []string { return nil }), locksteptest.Options{Ranks: 1, Out: t.TempDir()}
	_, _ = locksteptest.Run(t, p, o).Wait()
	for range 2 { // It is resumed, and then reported.
		if r, err := locksteptest.Run(t, p, o).Wait(); err != nil {
			t.Fatal(r.Status, err)
		}
	}
}

// It passes for as long as the gap is there: journal/bugs/undeclared-input-resumes-as-a-mixture.md.
func TestGapAProgramWithNoInputsIsResumedOnOthers(t *testing.T) {
	var nights [3]atomic.Int32 // by round
	o := locksteptest.Options{Ranks: 1, Out: t.TempDir()}
	for _, night := range []int32{1, 2} {
		p := once(func(_ context.Context, r *lockstep.Round) error {
			if nights[r.Number()].Store(night); r.Number() == 2 && night == 1 {
				return lockstep.Fatal(errors.New("a passing fault"))
			}
			return nil
		})
		p.Inputs, p.Plan = nil, func(_ context.Context, saved *lockstep.Saved) (*lockstep.Plan, error) {
			return &lockstep.Plan{Commit: saved.Round == 2}, nil
		}
		_, _ = locksteptest.Run(t, p, o).Wait()
	}
	if nights[1].Load() != 1 || nights[2].Load() != 2 {
		t.Error("the rounds are no longer of two nights: make this an ordinary test, and take it out of docs/known-issues.md")
	}
}
