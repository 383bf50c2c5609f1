package api_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"lockstep"
)

// stuckPrograms each call hang, which takes no context, in another place.
func stuckPrograms(hang func()) map[string]lockstep.Job {
	planAfter := func(round int) func(context.Context, *lockstep.Saved) (*lockstep.Plan, error) {
		return func(_ context.Context, s *lockstep.Saved) (*lockstep.Plan, error) {
			if s.Round == round {
				hang()
			}
			return &lockstep.Plan{}, nil
		}
	}
	jobs := map[string]lockstep.Job{
		"planning the job": {Workers: 1, Program: lockstep.Program{Plan: planAfter(0)}},
		"round 1":          {Workers: 1, Program: lockstep.Program{Plan: planAfter(1)}},
		"looking at the job's inputs": {Program: lockstep.Program{Forecast: func(context.Context, *lockstep.Saved) (lockstep.Forecast, error) {
			hang()
			return nil, errors.New("too late")
		}}},
	}
	for name, job := range jobs {
		job.Platform, job.Program.Name, job.Program.Step = &lockstep.InProcess{}, "stuck", func(context.Context, *lockstep.Round) error { return nil }
		jobs[name] = job
	}
	return jobs
}

func TestAProgramThatHangsOutsideItsStepsFailsTheJobInTime(t *testing.T) {
	t.Parallel()
	for reason, job := range stuckPrograms(func() { <-t.Context().Done() }) {
		job.Out, job.RoundTimeout = t.TempDir(), 2*time.Second
		t.Run(reason, func(t *testing.T) {
			t.Parallel()
			// On a machine that is very busy, an earlier phase may be the one to run out of time.
			if _, err := lockstep.Run(t.Context(), job); err == nil || errors.Is(err, lockstep.ErrRefused) || !strings.Contains(err.Error(), " 2s: ") {
				t.Errorf("got %v", err)
			}
		})
	}
}

func TestAProgramThatHangsOutsideItsStepsCanBeInterrupted(t *testing.T) {
	t.Parallel()
	for name := range stuckPrograms(nil) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, interrupt := context.WithCancel(t.Context())
			job := stuckPrograms(func() {
				interrupt()
				<-t.Context().Done()
			})[name]
			job.Out = t.TempDir()
			if _, err := lockstep.Run(ctx, job); err == nil || errors.Is(err, lockstep.ErrRefused) {
				t.Errorf("got %v", err)
			}
		})
	}
}
