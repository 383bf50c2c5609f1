package location

import (
	"errors"
	"os/exec"
	"testing"
	"time"

	"lockstep/internal/joblog"
	"lockstep/store"
)

// isRefusedAfter runs a shell command while an overwrite of out is held up. Another output lies beside that, in other.
func isRefusedAfter(t *testing.T, command string) bool {
	must := func(errs ...error) {
		t.Helper()
		if err := errors.Join(errs...); err != nil {
			t.Fatal(err)
		}
	}
	ctx, dir := t.Context(), t.TempDir()
	finish := func(name string) store.Store {
		s, err := store.Open(ctx, dir+"/"+name)
		must(err)
		e := joblog.Entry{Number: 1, Job: newJob(), Takeover: &joblog.Takeover{}, Next: &joblog.Plan{Commit: true}}
		must(joblog.Write(ctx, s, e), s.Put(ctx, SuccessKey, []byte(`{"job": "`+e.Job.String()+`"}`)))
		return s
	}
	finish("other")
	s := finish("out")
	const tick = 50 * time.Millisecond // by which a file's times may lag, at most
	time.Sleep(tick)
	sub := Submission{
		Overwrite: true, Given: time.Now(), GivenDirectory: store.DirectoryID(s.URL("")),
		Inputs: func() ([]joblog.Input, error) { return nil, nil },
	}
	time.Sleep(tick)
	shell := exec.CommandContext(ctx, "sh", "-ec", command)
	shell.Dir = dir
	must(shell.Run())
	f, err := Submit(ctx, s, sub)
	must(err)
	must(s.Put(ctx, inUseKey(f.Job)))
	_, marked, err := store.WrittenBetween(ctx, s, inUseKey(f.Job))
	must(err)
	return isRefusal(f.checkReplacesNothingLater(ctx, marked.Sub(sub.Given)))
}

func TestAnOverwriteTellsABackupFromARestore(t *testing.T) {
	for command, restores := range map[string]bool{
		"cp -al out backup":                  false,
		"chmod -R g+w out":                   false,
		"chown -R $(id -u) out":              false,
		"rm -r out/*; mv other/* out":        true,
		"rm -r out/*; cp -a other/. out":     true,
		"rm -r out/*; cp -al other/. out":    true,
		"rm -r out/*; ln other/_SUCCESS out": true,
		"rm -r out; cp -a other out":         true,
		"rm -r out; mv other out":            true,
	} {
		t.Run(command, func(t *testing.T) {
			t.Parallel()
			if refused := isRefusedAfter(t, command); refused != restores {
				t.Errorf("refused: %v", refused)
			}
		})
	}
}
