package worker

import (
	"context"
	"errors"
	"fmt"

	"lockstep/internal/proto/control"
	"lockstep/store"
)

// upload is one whose loss is not taken for an error of the step.
type upload struct {
	store.Upload
	round *Round
	key   string
}

func (r *Round) stage(ctx context.Context, key string) (store.Upload, error) {
	u, err := r.w.out.Stage(ctx, key)
	if err != nil {
		return nil, err
	}
	return upload{u, r, key}, nil
}

func (u upload) Write(p []byte) (int, error) {
	n, err := u.Upload.Write(p)
	return n, u.round.unlessUploadLost(u.key, err)
}

func (u upload) Finish() (store.Staged, error) {
	staged, err := u.Upload.Finish()
	return staged, u.round.unlessUploadLost(u.key, err)
}

func (u upload) Seal(last bool) func() (store.Staged, error) {
	wait := u.Upload.Seal(last)
	return func() (store.Staged, error) {
		staged, err := wait()
		return staged, u.round.unlessUploadLost(u.key, err)
	}
}

// unlessUploadLost returns err, or a failure that names the upload if err says that the store has lost it.
func (r *Round) unlessUploadLost(key string, err error) error {
	if !errors.Is(err, store.ErrNotFound) {
		return err
	}
	lost := &control.Failure{Recovery: control.Replace, Lost: key, Reason: fmt.Sprint("the store has lost an unfinished upload: ", err), Cause: err}
	if errors.Is(err, store.ErrSilent) { // It was given up, since a part went unanswered.
		lost.Recovery = control.Outage
	}
	r.lostUpload.Store(lost)
	return lost
}

// causeOf is for an error of the program's, which may have put the loss of an upload in its own words.
func (r *Round) causeOf(err error) error {
	if lost := r.lostUpload.Load(); lost != nil {
		return lost
	}
	return r.w.explainAbsence(err)
}
