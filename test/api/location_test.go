package api_test

import (
	"context"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lockstep"
	"lockstep/locksteptest"
)

// writing returns a program that writes text to one file, and then calls after.
func writing(text string, after func() error, inputs ...lockstep.Input) lockstep.Program {
	p := once(func(ctx context.Context, r *lockstep.Round) error {
		f, err := r.Output(ctx, ".txt")
		if err != nil {
			return err
		}
		f.Write([]byte(text))
		if err := f.Commit(1); err != nil || after == nil {
			return err
		}
		return lockstep.Fatal(after())
	})
	p.Inputs = func(context.Context, []byte) ([]lockstep.Input, any, error) { return inputs, nil, nil }
	return p
}

// visible returns the content of all but the working files, by name.
func visible(out string) map[string]string {
	files := map[string]string{}
	names, _ := filepath.Glob(filepath.Join(out, "*"))
	for _, name := range names {
		if data, err := os.ReadFile(name); err == nil {
			files[filepath.Base(name)] = string(data)
		}
	}
	return files
}

func checkHolds(t *testing.T, out, text string) {
	t.Helper()
	files := visible(out)
	success := files["_SUCCESS"]
	delete(files, "_SUCCESS")
	for name, got := range files {
		if len(files) == 1 && got == text && strings.Contains(success, name) {
			return
		}
	}
	t.Errorf("the output is %q under the _SUCCESS %q, and should be %q", files, success, text)
}

func TestAJobWhoseInputsHaveChangedIsRefused(t *testing.T) {
	a, b := lockstep.Input{Name: "a", Version: "1"}, lockstep.Input{Name: "b", Version: "1"}
	for name, end := range map[string]error{"finished": nil, "unfinished": os.ErrClosed} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o := locksteptest.Options{Ranks: 1, Out: t.TempDir()}
			locksteptest.Run(t, writing("rows", func() error { return end }, a, b), o).Wait()
			for reason, inputs := range map[string][]lockstep.Input{
				"(c was added)":   {a, b, {Name: "c"}},
				"(b was changed)": {a, {Name: "b", Version: "2"}},
				"(a was removed)": {b},
			} {
				if r, _ := locksteptest.Run(t, writing("other", nil, inputs...), o).Wait(); r.Status != "refused" || !strings.Contains(r.Reason, reason) {
					t.Errorf("the job %s with %q, where it should say %s", r.Status, r.Reason, reason)
				}
			}
			succeed(t, locksteptest.Run(t, writing("rows", nil, b, a), o))
			checkHolds(t, o.Out, "rows")
		})
	}
}

func TestAJobIsContinuedOnlyByTheVersionThatBeganIt(t *testing.T) {
	t.Parallel()
	o := locksteptest.Options{Ranks: 1, Out: t.TempDir()}
	run := func(version string, end error) *locksteptest.Job {
		program := writing(version, func() error { return end })
		program.Version = version
		return locksteptest.Run(t, program, o)
	}
	failWith(t, run("1", os.ErrClosed), "failed", os.ErrClosed.Error())
	failWith(t, run("2", nil), "refused", "(the program was changed)")
	succeed(t, run("1", nil))
	if result, _ := run("2", nil).Wait(); result.Status != "refused" || !strings.Contains(result.Reason, "Overwrite would delete 1 row in 1 file") {
		t.Errorf("the job %s: %s", result.Status, result.Reason)
	}
	checkHolds(t, o.Out, "1")
}

// overwriting returns the options to overwrite a job that wrote "old".
func overwriting(t *testing.T) locksteptest.Options {
	t.Parallel()
	o := locksteptest.Options{Ranks: 1, Out: t.TempDir()}
	succeed(t, locksteptest.Run(t, writing("old", nil), o))
	o.Overwrite = true
	return o
}

func TestOverwriteKeepsTheEarlierOutputUntilTheNewOneIsReady(t *testing.T) {
	o := overwriting(t)
	for _, mishap := range []func() error{
		func() error { return os.ErrClosed },
		func() error { return os.RemoveAll(filepath.Join(o.Out, "_lockstep/staged")) },
	} {
		if _, err := locksteptest.Run(t, writing("new", mishap), o).Wait(); err == nil {
			t.Fatal("the job has succeeded")
		}
		checkHolds(t, o.Out, "old")
	}
	o.Args = []byte("another job")
	succeed(t, locksteptest.Run(t, writing("new", nil), o))
	checkHolds(t, o.Out, "new")
	if logs, _ := filepath.Glob(filepath.Join(o.Out, "_lockstep/*/log")); len(logs) != 1 {
		t.Errorf("there are the logs %q", logs)
	}
}

func TestOverwriteDeletesNothingThatLockstepDidNotWrite(t *testing.T) {
	o := overwriting(t)
	files, _ := filepath.Glob(filepath.Join(o.Out, "*.txt"))
	for _, theirs := range []string{files[0] + ".bak", filepath.Join(o.Out, "notes"), filepath.Join(o.Out, "_SUCCESS")} {
		os.WriteFile(theirs, []byte("old"), 0o600)
		before := visible(o.Out)
		r, _ := locksteptest.Run(t, writing("new", nil), o).Wait()
		if r.Status != "refused" || !strings.Contains(r.Reason, theirs) || !maps.Equal(before, visible(o.Out)) {
			t.Errorf("with %s the job %s: %s", theirs, r.Status, r.Reason)
		}
		os.Remove(theirs)
	}
}

func TestSuccessDoesNotStandOverAFileThatCameInMidJob(t *testing.T) {
	t.Parallel()
	o := locksteptest.Options{Ranks: 1, Out: t.TempDir()}
	stray := filepath.Join(o.Out, "stray.txt")
	failWith(t, locksteptest.Run(t, writing("rows", func() error { return os.WriteFile(stray, nil, 0o600) }), o), "failed", stray)
	os.Remove(stray)
	succeed(t, locksteptest.Run(t, writing("again", nil), o))
	checkHolds(t, o.Out, "rows")
}

func TestAJobWhoseLocationIsEmptiedFailsAndSaysSo(t *testing.T) {
	t.Parallel()
	o := locksteptest.Options{Ranks: 1, Out: t.TempDir()}
	failWith(t, locksteptest.Run(t, writing("old", func() error { return os.RemoveAll(o.Out) }), o), "failed", "was emptied")
	succeed(t, locksteptest.Run(t, writing("new", nil), o))
	checkHolds(t, o.Out, "new")
}

func TestOnlyTheFirstPlanGetsTheListingOfTheInputs(t *testing.T) {
	var listings int
	var got []any
	p := writing("", nil)
	p.Inputs = func(context.Context, []byte) ([]lockstep.Input, any, error) {
		listings++
		return nil, listings, nil
	}
	p.Plan = func(_ context.Context, saved *lockstep.Saved) (*lockstep.Plan, error) {
		got = append(got, saved.Listing)
		return &lockstep.Plan{Commit: saved.Round > 0}, nil
	}
	_, err := lockstep.Run(t.Context(), lockstep.Job{Program: p, Out: t.TempDir(), Workers: 1, Platform: new(lockstep.InProcess)})
	if err != nil || listings != 1 || !slices.Equal(got, []any{1, nil}) {
		t.Errorf("%d listings, and the plans got %v: %v", listings, got, err)
	}
}
