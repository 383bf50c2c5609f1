package worker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"lockstep/internal/joblog"
	"lockstep/internal/platform/launch"
	"lockstep/internal/proto/control"
	"lockstep/store"
)

// openOut opens the job's output. If that is a directory which this machine turns out to lack, it calls lost.
func (w *worker) openOut(ctx context.Context, url string, lost func(error)) (store.Store, error) {
	out, err := store.Open(ctx, url)
	if err != nil || !store.IsDirectory(out) {
		return out, err
	}
	d := sharedDirectory{out, out.URL(joblog.LogPrefix(w.job)), lost}
	w.hasMount.Store(!launch.Lacks(d.log))
	return d, nil
}

// explainAbsence is for a step's error. An input that is not found may lie on the output's mount, and then only this machine lacks it.
func (w *worker) explainAbsence(err error) error {
	if d, ok := w.out.(sharedDirectory); ok && errors.Is(err, store.ErrNotFound) {
		return d.explain(err)
	}
	return err
}

// absentFile returns the local file that a store has not found, if that is what err says.
func absentFile(err error) string {
	if read, ok := errors.AsType[*fs.PathError](err); ok && errors.Is(read, store.ErrNotFound) {
		return read.Path
	}
	return ""
}

// sharedDirectory is an output that each machine must have mounted. Without the mount, a write would succeed where nobody
// finds it, and a read would take a sound object for lost. So neither counts unless the job's log, which no worker writes, is there too.
// A program that never uses its output needs no mount.
type sharedDirectory struct {
	store.Store
	log  string
	lost func(error)
}

func (d sharedDirectory) check() error {
	if !launch.Lacks(d.log) {
		return nil
	}
	host, _ := os.Hostname() // The reason will do without.
	err := &control.Failure{Recovery: control.Move, Reason: fmt.Sprintf("the machine %s lacks the output's folder %s, or has it read-only", host, d.URL(""))}
	d.lost(err)
	return err
}

func (d sharedDirectory) write(write func() error) error {
	if err := d.check(); err != nil {
		return err
	}
	err := write()
	return cmp.Or(d.check(), err)
}

// explain returns the loss of the mount in place of an error that may have come of it.
func (d sharedDirectory) explain(err error) error {
	if err == nil {
		return nil
	}
	return cmp.Or(d.check(), err)
}

func (d sharedDirectory) ReadAt(ctx context.Context, o store.Object, p []byte, offset int64) error {
	return d.explain(d.Store.ReadAt(ctx, o, p, offset))
}

func (d sharedDirectory) Put(ctx context.Context, key string, parts ...[]byte) error {
	return d.write(func() error { return d.Store.Put(ctx, key, parts...) })
}

func (d sharedDirectory) Publish(ctx context.Context, s store.Staged) error {
	return d.write(func() error { return d.Store.Publish(ctx, s) })
}

func (d sharedDirectory) Stage(ctx context.Context, key string) (store.Upload, error) {
	u := sharedUpload{directory: d}
	if err := d.write(func() (err error) { u.Upload, err = d.Store.Stage(ctx, key); return err }); err != nil {
		return nil, err
	}
	return u, nil
}

type sharedUpload struct {
	store.Upload
	directory sharedDirectory
}

func (u sharedUpload) Write(p []byte) (int, error) {
	n, err := u.Upload.Write(p)
	return n, u.directory.explain(err)
}

func (u sharedUpload) Finish() (store.Staged, error) {
	staged, err := u.Upload.Finish()
	return staged, u.directory.explain(err)
}

func (u sharedUpload) Seal(last bool) func() (store.Staged, error) {
	wait := u.Upload.Seal(last)
	return func() (store.Staged, error) {
		staged, err := wait()
		return staged, u.directory.explain(err)
	}
}
