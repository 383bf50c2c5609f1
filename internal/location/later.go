package location

import (
	"context"
	"slices"
	"time"

	"lockstep/internal/joblog"
	"lockstep/store"
)

// Claims order jobs only from the moment that they are written, and a command can be paused for any time
// before that. So --overwrite goes by the time at which it was given: it does not replace the work of a
// later command, or an output that was restored since. No two clocks are compared. The store dates the job's
// in-use mark, and the command's own clock says only how long before that it began.

// checkReplacesNothingLater is for a job whose mark was written when its command was at least so old.
func (f *Found) checkReplacesNothingLater(ctx context.Context, age time.Duration) error {
	_, marked, err := store.WrittenBetween(ctx, f.Store, inUseKey(f.Job))
	if err != nil {
		return unlessNotFound(err) // The location has been emptied.
	}
	later, err := f.replaces.hasWorkSince(ctx, marked.Add(-age))
	if later {
		return refusal("another job was run or restored in %s after this command began, %s ago: to replace that too, run the command again",
			f.Store.URL(""), age.Round(time.Second))
	}
	return err
}

// hasWorkSince reports whether a job that began after some time has saved a round, or
// whether _SUCCESS appeared after that time and its job is not known to have begun before.
func (c *contents) hasWorkSince(ctx context.Context, since time.Time) (bool, error) {
	mayBeLater := slices.ContainsFunc(c.objects, isSuccess)
	for _, o := range c.objects {
		job := joblog.JobOf(o.Key)
		if o.Key != joblog.Key(job, 1) {
			continue
		}
		switch from, to, err := store.WrittenBetween(ctx, c.store, o.Key); {
		case unlessNotFound(err) != nil:
			return false, err
		case from.After(since):
			log := &joblog.History{Job: job}
			if err := log.CatchUp(ctx, c.store); err != nil && !isUnusable(err) || log.EverSaved() {
				return log.EverSaved(), err
			}
		case c.succeeded(job) && to.Before(since):
			mayBeLater = false
		}
	}
	if !mayBeLater {
		return false, nil
	}
	from, _, err := store.WrittenBetween(ctx, c.store, SuccessKey)
	return from.After(since), unlessNotFound(err)
}
