package api_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"lockstep"
	"lockstep/internal/platform/submit"
	"lockstep/store"
)

// lookingProgram calls look wherever a program looks at its inputs, and refuses the job for its error.
func lookingProgram(look func(where string) error) lockstep.Program {
	return lockstep.Program{
		Name: "looking", Version: "1", Step: func(context.Context, *lockstep.Round) error { return nil },
		Inputs: func(context.Context, []byte) ([]lockstep.Input, any, error) { return nil, nil, look("listing") },
		Forecast: func(context.Context, *lockstep.Saved) (lockstep.Forecast, error) {
			return func(int) (*lockstep.Work, error) { return &lockstep.Work{Rounds: 1}, nil }, lockstep.Refuse(look("forecast"))
		},
		Plan: func(_ context.Context, s *lockstep.Saved) (*lockstep.Plan, error) {
			return &lockstep.Plan{Commit: s.Round == 2}, lockstep.Refuse(look(fmt.Sprint("plan ", s.Round)))
		},
	}
}

func failingAt(place string, err error) lockstep.Program {
	return lookingProgram(func(where string) error {
		if where != place {
			return nil
		}
		return fmt.Errorf("reading: %w", err)
	})
}

func expectEnd(t *testing.T, what string, want lockstep.Status, result lockstep.Result, err error) {
	t.Helper()
	if result.Status != want || errors.Is(err, lockstep.ErrRefused) != (want == lockstep.Refused) {
		t.Errorf("%s: the job %s with %v, and should have %s", what, result.Status, err, want)
	}
}

func TestOnlyWhatCannotPassRefusesAJob(t *testing.T) {
	t.Parallel()
	for cause, want := range map[error]lockstep.Status{
		store.ErrUnavailable: lockstep.Failed,
		syscall.ESTALE:       lockstep.Failed,
		&net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}: lockstep.Failed,
		os.ErrPermission:  lockstep.Refused,
		store.ErrNotFound: lockstep.Refused,
	} {
		for place, workers := range map[string]int{"listing": 1, "plan 0": 1, "forecast": 0} {
			job := lockstep.Job{Program: failingAt(place, cause), Workers: workers, Out: t.TempDir(), RunID: "night", Platform: &lockstep.InProcess{}}
			result, err := lockstep.Run(t.Context(), job)
			expectEnd(t, place, want, result, err)
			if place == "forecast" {
				result, err = lockstep.DryRun(t.Context(), job)
				expectEnd(t, "a dry run", want, result, err)
			}
		}
	}
}

func TestAJobThatHasSavedARoundIsNotRefused(t *testing.T) {
	t.Parallel()
	job := lockstep.Job{Workers: 1, Out: t.TempDir(), RunID: "night", Platform: &lockstep.InProcess{}}
	run := func(place string, cause error, want lockstep.Status) {
		job.Program = failingAt(place, cause)
		result, err := lockstep.Run(t.Context(), job)
		expectEnd(t, place, want, result, err)
	}
	run("plan 2", os.ErrInvalid, lockstep.Failed)
	run("listing", store.ErrUnavailable, lockstep.Failed)
	run("", nil, lockstep.Succeeded)
}

func TestAJobThatIsRefusedAfterItsClaimLeavesTheEarlierOneAsItWas(t *testing.T) {
	t.Parallel()
	for _, place := range []string{"plan 2", ""} {
		job := lockstep.Job{Program: failingAt(place, os.ErrInvalid), Workers: 1, Out: t.TempDir(), RunID: "night", Platform: &lockstep.InProcess{}}
		_, _ = lockstep.Run(t.Context(), job)
		another := job
		another.Program, another.Args, another.Overwrite = failingAt("plan 1", os.ErrInvalid), []byte("another"), true
		result, err := lockstep.Run(t.Context(), another)
		expectEnd(t, "over a job that ended at "+place, lockstep.Refused, result, err)

		job.Program = failingAt("plan 1", os.ErrInvalid) // which follows a round that is saved already
		if _, err = lockstep.Run(t.Context(), job); err != nil {
			t.Errorf("the job that ended at %q has begun again: %v", place, err)
		}
	}
}

func TestARunningJobGoesOnIfAnOverwriteIsRefused(t *testing.T) {
	t.Parallel()
	job := lockstep.Job{Workers: 1, Out: t.TempDir(), RunID: "night", Platform: &lockstep.InProcess{}}
	another := job
	another.Program, another.Args, another.Overwrite = failingAt("plan 1", os.ErrInvalid), []byte("another"), true
	another.Platform = &lockstep.InProcess{}
	job.Program = lookingProgram(func(where string) error {
		if where == "plan 1" || where == "plan 2" {
			result, err := lockstep.Run(t.Context(), another)
			expectEnd(t, "the overwrite", lockstep.Refused, result, err)
		}
		// The first time, the coordinator notices as it runs. The second time it does as it publishes.
		for end := time.Now().Add(time.Minute); where == "plan 1" && time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
			if _, err := os.Stat(filepath.Join(job.Out, "_lockstep/claims/00000003.json")); err == nil {
				break
			}
		}
		return nil
	})
	result, err := lockstep.Run(t.Context(), job)
	expectEnd(t, "the running job", lockstep.Succeeded, result, err)
	if logs, _ := filepath.Glob(filepath.Join(job.Out, "_lockstep/*/log")); len(logs) != 1 {
		t.Errorf("it has left the logs %q", logs)
	}
}

// A watcher calls seen for each write that has a text.
type watcher struct {
	text string
	seen func()
}

func (w watcher) Write(p []byte) (int, error) {
	if bytes.Contains(p, []byte(w.text)) {
		w.seen()
	}
	return len(p), nil
}

func TestAJobInProcessGoesOnIfAnOverwriteIsRefusedAfterItsWorkersHaveGone(t *testing.T) {
	t.Parallel()
	dismissed, ended := make(chan struct{}), make(chan struct{})
	job := lockstep.Job{Workers: 1, Out: t.TempDir(), RunID: "night", Platform: &lockstep.InProcess{}}
	another := job
	another.Args, another.Overwrite, another.Platform = []byte("another"), true, &lockstep.InProcess{}
	job.Events = watcher{"waiting for a later job", sync.OnceFunc(func() { close(dismissed) })}
	another.Program = lookingProgram(func(where string) error {
		if where != "plan 1" {
			return nil
		}
		<-dismissed
		return os.ErrInvalid
	})
	overwrite := sync.OnceFunc(func() {
		defer close(ended)
		result, err := lockstep.Run(t.Context(), another)
		expectEnd(t, "the overwrite", lockstep.Refused, result, err)
	})
	job.Program = lookingProgram(func(where string) error {
		if where == "plan 1" {
			overwrite()
		}
		return nil
	})
	result, err := lockstep.Run(t.Context(), job)
	expectEnd(t, "the running job", lockstep.Succeeded, result, err)
	<-ended
}

func TestAJobKeepsItsRoundsThroughTwoRefusalsThatOverlap(t *testing.T) {
	t.Parallel()
	job := lockstep.Job{Program: failingAt("plan 2", os.ErrInvalid), Workers: 1, Out: t.TempDir(), RunID: "night", Platform: &lockstep.InProcess{}}
	_, _ = lockstep.Run(t.Context(), job)
	overwrite := func(name string, meanwhile func()) {
		result, err := lockstep.Run(t.Context(), lockstep.Job{
			Workers: 1, Out: job.Out, Platform: &lockstep.InProcess{}, Args: []byte(name), Overwrite: true,
			Program: lookingProgram(func(where string) error {
				if where != "plan 1" {
					return nil
				}
				meanwhile()
				return os.ErrInvalid
			}),
		})
		expectEnd(t, name, lockstep.Refused, result, err)
	}
	overwrite("the first overwrite", func() { overwrite("the second", func() {}) })

	job.Program = failingAt("plan 1", os.ErrInvalid) // which follows a round that is saved already
	if _, err := lockstep.Run(t.Context(), job); err != nil {
		t.Error("the job was not resumed:", err)
	}
}

func TestAFinishedJobHasSucceededWhateverEndsItsCommand(t *testing.T) {
	t.Parallel()
	job := lockstep.Job{Program: failingAt("", nil), Workers: 2, Out: t.TempDir(), RunID: "night", Platform: &lockstep.InProcess{}}
	interrupted, cancel := context.WithCancel(t.Context())
	cancel()
	run := func(ctx context.Context, what string, want lockstep.Status, change func(*lockstep.Job)) {
		changed := job
		change(&changed)
		result, err := lockstep.Run(ctx, changed)
		expectEnd(t, what, want, result, err)
	}
	run(interrupted, "not begun", lockstep.Failed, func(*lockstep.Job) {})
	run(t.Context(), "the first run", lockstep.Succeeded, func(*lockstep.Job) {})
	run(interrupted, "again", lockstep.Succeeded, func(*lockstep.Job) {})
	run(interrupted, "with any workers", lockstep.Succeeded, func(j *lockstep.Job) { j.Workers = 0 })
	run(t.Context(), "with a lower limit", lockstep.Succeeded, func(j *lockstep.Job) { j.MaxCost = 1e-12 })
	run(interrupted, "with other workers", lockstep.Failed, func(j *lockstep.Job) { j.Workers = 1 })
	run(interrupted, "with other arguments", lockstep.Failed, func(j *lockstep.Job) { j.Args = []byte("other") })
	run(interrupted, "to overwrite", lockstep.Failed, func(j *lockstep.Job) { j.Overwrite = true })
}

func TestAFinishedJobHasSucceededThoughItIsInterruptedAndItsInputsAreSlowToList(t *testing.T) {
	t.Parallel()
	job := lockstep.Job{Program: failingAt("", nil), Workers: 1, Out: t.TempDir(), RunID: "night", Platform: &lockstep.InProcess{}}
	result, err := lockstep.Run(t.Context(), job)
	expectEnd(t, "the first run", lockstep.Succeeded, result, err)

	interrupted, cancel := context.WithCancel(t.Context())
	cancel()
	job.Program.Inputs = func(ctx context.Context, _ []byte) ([]lockstep.Input, any, error) {
		select {
		case <-ctx.Done():
		case <-time.After(submit.LookTimeout + time.Second):
		}
		return nil, nil, ctx.Err()
	}
	result, err = lockstep.Run(interrupted, job)
	expectEnd(t, "again", lockstep.Succeeded, result, err)
}
