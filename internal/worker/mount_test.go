package worker

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"lockstep/internal/joblog"
	"lockstep/internal/proto/control"
	it "lockstep/internal/proto/identity/identitytest"
	"lockstep/store"
)

func TestAWorkerWithoutTheMountNeitherWritesNorFindsAnythingLost(t *testing.T) {
	ctx, root, w, told := t.Context(), filepath.Join(t.TempDir(), "out"), &worker{job: 1}, 0
	if err := os.MkdirAll(filepath.Join(root, joblog.LogPrefix(w.job)), 0o777); err != nil {
		t.Fatal(err)
	}
	out := it.Must(w.openOut(ctx, root, func(error) { told++ }))
	staged, open := it.Must(it.Must(out.Stage(ctx, "staged")).Finish()), it.Must(out.Stage(ctx, "open"))
	read := func() error { return out.ReadAt(ctx, store.Object{Key: "none"}, make([]byte, 1), 0) }
	if err := read(); !errors.Is(err, store.ErrNotFound) || told != 0 || !w.hasMount.Load() {
		t.Fatalf("with the mount, a lost object gives %v", err)
	}

	if err := os.Rename(root, root+".away"); err != nil {
		t.Fatal(err)
	}
	for name, use := range map[string]func() error{
		"read":    read,
		"put":     func() error { return out.Put(ctx, "state") },
		"stage":   func() error { _, err := out.Stage(ctx, "file"); return err },
		"finish":  func() error { open.Write([]byte("rows")); _, err := open.Finish(); return err },
		"publish": func() error { return out.Publish(ctx, staged) },
	} {
		told = 0
		if err := use(); err == nil || control.FailureOf(err, control.Replace).Recovery != control.Move || errors.Is(err, store.ErrNotFound) || told == 0 {
			t.Errorf("%s gives %v, and has told of it %d times", name, err, told)
		}
	}
	if _, err := w.openOut(ctx, root, func(error) { t.Error("a worker that has not used the output has to go") }); err != nil || w.hasMount.Load() {
		t.Errorf("a new worker has the mount, or fails: %v", err)
	}
	if _, err := os.Stat(root); err == nil {
		t.Error("it has written below the bare mount point")
	}
}

func TestAnInputThatAWorkerWithoutTheMountMissesIsNotTakenForRemoved(t *testing.T) {
	for cause, want := range map[error]control.RecoveryAction{store.ErrNotFound: control.Move, os.ErrInvalid: control.Fail} {
		r := roundOf(t, it.Must(new(worker).openOut(t.Context(), t.TempDir(), func(error) {})), control.Start{})
		r.w.Programs = map[string]Program{"": {Step: func(context.Context, *Round) error { return cause }}}
		if got := control.FailureOf(r.runProgram(), control.Fail).Recovery; got != want {
			t.Errorf("%v asks for %s", cause, got)
		}
	}
}
