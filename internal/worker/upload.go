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
	key string
}

func (w *worker) stage(ctx context.Context, key string) (store.Upload, error) {
	u, err := w.out.Stage(ctx, key)
	if err != nil {
		return nil, err
	}
	return upload{u, key}, nil
}

func (u upload) Write(p []byte) (int, error) {
	n, err := u.Upload.Write(p)
	return n, unlessUploadLost(u.key, err)
}

func (u upload) Finish() (store.Staged, error) {
	staged, err := u.Upload.Finish()
	return staged, unlessUploadLost(u.key, err)
}

// unlessUploadLost returns err, or a failure that names the upload if err says that the store has lost it.
func unlessUploadLost(key string, err error) error {
	if !errors.Is(err, store.ErrNotFound) {
		return err
	}
	return &control.Failure{Recovery: control.Replace, Lost: key, Reason: fmt.Sprint("the store has lost an unfinished upload: ", err), Cause: err}
}
