package location

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"

	"lockstep/internal/joblog"
	"lockstep/store"
)

// Unsaved is what a job's workers have written for attempts that its log has not saved. On a
// disk that they have filled, it takes the room that the next attempt needs.
//
// It is listed before an entry that resumes the job or ends an attempt, and removed only if that entry is written. After the
// entry no coordinator can save any of it. Nothing later has any of its names, so the removal may be as late as it likes.
type Unsaved struct {
	store   store.Store
	uploads []store.Staged
	state   []string
}

// ListGivenUp returns the staged files that no entry saves. It is for the first try at writing the last of entries,
// which ends an attempt. By another try, a later coordinator may have found that entry and begun the next attempt.
func (o *Owner) ListGivenUp(ctx context.Context, entries []joblog.Entry) Unsaved {
	if len(entries) < 2 || !store.IsDirectory(o.Store) {
		return Unsaved{}
	}
	e, before := entries[len(entries)-1], entries[len(entries)-2]
	wentWell := len(e.Floors) == 0 && (before.Save != nil || before.Number == 1)
	if e.Redo == nil && (e.Next.Commit || wentWell) {
		return Unsaved{}
	}
	saved := map[string]bool{}
	for _, e := range entries {
		if e.Save == nil {
			continue
		}
		for _, c := range e.Save.Checkpoints {
			for _, f := range c.Files {
				saved[f.Handle] = true
			}
		}
	}
	uploads, _ := o.Store.ListStaged(ctx, "") // What is not listed only takes room.
	return Unsaved{store: o.Store, uploads: slices.DeleteFunc(uploads, func(u store.Staged) bool { return joblog.JobOf(u.Key) != o.Job || saved[u.Handle] })}
}

// ListUnsaved is for a job that is resumed, and frees the room that was kept for its entry. It finds nothing in a bucket, where all waits for Tidy.
func (f *Found) ListUnsaved(ctx context.Context) (Unsaved, error) {
	if !store.IsDirectory(f.Store) {
		return Unsaved{}, nil
	}
	if err := f.Store.Remove(ctx, []string{joblog.ReserveKey(f.Job)}); err != nil || f.Log.Committed() {
		return Unsaved{}, err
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
		// No entry lists all that a saved round has put, so these go by their round. What workers have exchanged is of no use to later ones.
		state: slices.DeleteFunc(keysOf(state), func(key string) bool {
			return !joblog.IsExchangeKey(key) && joblog.WrittenIn(f.Job, key).Round < f.Log.Attempt.Round
		}),
	}, nil
}

// Remove may be called only once the entry has been written.
func (u Unsaved) Remove(ctx context.Context) error {
	if len(u.uploads)+len(u.state) == 0 {
		return nil
	}
	return errors.Join(u.store.Discard(ctx, u.uploads), u.store.Remove(ctx, u.state))
}

// KeepRoom holds back room in a directory for the entry that resumes the job, which must be written before anything
// can be removed. That entry is much like e, and is stored twice.
func (f *Found) KeepRoom(ctx context.Context, e joblog.Entry) error {
	if !store.IsDirectory(f.Store) || f.Log.Committed() {
		return nil
	}
	const forTheRest = 64 << 10
	size := forTheRest + 4*(len(e.Takeover.Args)+len(e.Takeover.Config))
	if !e.Takeover.Resumed || e.Number == 1 { // A resume then has room for the entries that follow, though it keeps a reserve again.
		size *= 2
	}
	reserve := make([]byte, size)
	_, _ = rand.Read(reserve) // A file system may compress.
	return f.Store.Put(ctx, joblog.ReserveKey(f.Job), reserve)
}
