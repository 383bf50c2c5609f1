package api_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"lockstep"
)

func TestAResumedJobFirstRemovesWhatItHadNotSaved(t *testing.T) {
	t.Parallel()
	job := lockstep.Job{Workers: 1, Out: t.TempDir(), RunID: "night", Platform: &lockstep.InProcess{}}
	var firstRounds atomic.Int32
	step := func(ctx context.Context, r *lockstep.Round) error {
		if r.Number() == 1 {
			firstRounds.Add(1)
		}
		for _, pattern := range []string{"_lockstep/staged/*", "_lockstep/*/state/0/*"} {
			if there, _ := filepath.Glob(filepath.Join(job.Out, pattern)); len(there) != r.Number()-1 {
				t.Errorf("round %d begins beside %q", r.Number(), there)
			}
		}
		r.Save("state", []byte("some"))
		file, err := r.Output(ctx, ".txt")
		if err != nil {
			return err
		}
		_, err = file.Write([]byte("a row\n"))
		return errors.Join(err, file.Commit(1))
	}
	for _, failsAt := range []string{"plan 2", "plan 2", ""} {
		job.Program = failingAt(failsAt, os.ErrInvalid)
		job.Program.Step = step
		if _, err := lockstep.Run(t.Context(), job); (err == nil) != (failsAt == "") {
			t.Fatalf("failing at %q, it ends with %v", failsAt, err)
		}
	}
	if n := firstRounds.Load(); n != 1 {
		t.Errorf("its saved round was run %d times", n)
	}
}

func TestAnAttemptThatIsGivenUpFreesItsRoomWhileTheJobRuns(t *testing.T) {
	t.Parallel()
	job := lockstep.Job{Program: failingAt("", nil), Workers: 1, Out: t.TempDir(), RunID: "night", Platform: &lockstep.InProcess{}}
	var gaveUp atomic.Bool
	var staged atomic.Int64
	job.Program.Step = func(ctx context.Context, r *lockstep.Round) error {
		if r.Number() > 1 {
			there, err := filepath.Glob(filepath.Join(job.Out, "_lockstep/staged/*"))
			staged.Store(int64(len(there)))
			return err
		}
		file, err := r.Output(ctx, ".txt")
		if err != nil {
			return err
		}
		_, err = file.Write([]byte("a row\n"))
		if !gaveUp.Swap(true) {
			err = os.ErrInvalid
		}
		return errors.Join(err, file.Commit(1))
	}
	if _, err := lockstep.Run(t.Context(), job); err != nil {
		t.Fatal(err)
	}
	if n := staged.Load(); n != 1 {
		t.Errorf("the last round began beside %d staged files", n)
	}
}

func TestAnUnfinishedJobKeepsRoomToBeResumed(t *testing.T) {
	t.Parallel()
	job := lockstep.Job{Workers: 1, Out: t.TempDir(), RunID: "night", Platform: &lockstep.InProcess{}}
	for _, failsAt := range []string{"plan 2", "plan 2", ""} {
		job.Program = failingAt(failsAt, os.ErrInvalid)
		_, err := lockstep.Run(t.Context(), job)
		if kept, _ := filepath.Glob(filepath.Join(job.Out, "_lockstep/*/reserve")); (len(kept) == 1) != (failsAt != "") {
			t.Errorf("it ends with %v, and keeps %q", err, kept)
		}
	}
}
