package location

import (
	"context"
	"errors"
	"slices"

	"lockstep/internal/joblog"
	"lockstep/store"
)

// Unsaved is what a job's workers have written for attempts that its log has not saved. On a
// disk that they have filled, it takes the room that the next attempt needs.
//
// It is listed before the entry that resumes the job, and removed only if that entry is written. The entry bars every worker
// that made any of it, and every coordinator that could have saved it. Nothing later has any of its names, so the removal may be
// as late as it likes.
type Unsaved struct {
	store   store.Store
	uploads []store.Staged
	state   []string
}

// ListUnsaved finds nothing in a bucket, where all waits for Tidy.
func (f *Found) ListUnsaved(ctx context.Context) (Unsaved, error) {
	if !store.IsDirectory(f.Store) || f.Log.Committed() {
		return Unsaved{}, nil
	}
	uploads, err := f.Store.ListStaged(ctx, "")
	if err != nil {
		return Unsaved{}, err
	}
	state, err := f.Store.List(ctx, joblog.StatePrefix(f.Job))
	if err != nil {
		return Unsaved{}, err
	}
	saved := fileSet{}
	for _, file := range f.Log.Files() {
		saved[file.Key] = file.Size
	}
	return Unsaved{
		store:   f.Store,
		uploads: slices.DeleteFunc(uploads, func(u store.Staged) bool { return joblog.JobOf(u.Key) != f.Job || saved.names(u.Key) }),
		// No entry lists all that a saved round has put, so these go by their round.
		state: slices.DeleteFunc(keysOf(state), func(key string) bool { return joblog.WrittenIn(f.Job, key).Round < f.Log.Attempt.Round }),
	}, nil
}

// Remove may be called only once the entry has been written.
func (u Unsaved) Remove(ctx context.Context) error {
	if len(u.uploads)+len(u.state) == 0 {
		return nil
	}
	return errors.Join(u.store.Discard(ctx, u.uploads), u.store.Remove(ctx, u.state))
}
