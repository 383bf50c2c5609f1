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

type givenKey struct{}

// WithGiven says that a command was given before its job began, as when its caller had to prepare the inputs.
func WithGiven(ctx context.Context, at time.Time) context.Context {
	return context.WithValue(ctx, givenKey{}, at)
}

// Given returns the time of [WithGiven], or else began.
func Given(ctx context.Context, began time.Time) time.Time {
	if at, ok := ctx.Value(givenKey{}).(time.Time); ok && at.Before(began) {
		return began.Add(at.Sub(began)) // This keeps the monotonic clock.
	}
	return began
}

// A period runs from a command's start to its mark. What it listed before the mark, and is dated after that, was dated by another clock.
type period struct{ since, until time.Time }

func (p period) has(t time.Time) bool { return t.After(p.since) && !t.After(p.until) }

// movedAt returns when a job's files may have come with their directory, which leaves their own times alone.
// It must be asked before the command writes there.
func (c *contents) movedAt() []time.Time {
	if !slices.ContainsFunc(c.objects, func(o store.Object) bool { return isSuccess(o) || joblog.JobOf(o.Key) != 0 }) {
		return nil
	}
	return []time.Time{store.MovedAt(c.store, ""), store.MovedAt(c.store, joblog.WorkPrefix)}
}

// checkReplacesNothingLater is for a job whose mark was written when its command was at least so old.
func (f *Found) checkReplacesNothingLater(ctx context.Context, age time.Duration) error {
	_, marked, err := store.WrittenBetween(ctx, f.Store, inUseKey(f.Job))
	if err != nil {
		return unlessNotFound(err) // The location has been emptied.
	}
	heldUp := period{marked.Add(-age), marked}
	later, err := f.replaces.hasWorkOf(ctx, heldUp)
	if later || slices.ContainsFunc(f.moved, heldUp.has) {
		return refusal("another job was run or restored in %s after this command began, %s ago: to replace that too, run the command again",
			f.Store.URL(""), age.Round(time.Second))
	}
	return err
}

// hasWorkOf reports whether a job that began in p has saved a round, or
// whether _SUCCESS appeared in p and its job is not known to have begun before.
func (c *contents) hasWorkOf(ctx context.Context, p period) (bool, error) {
	mayBeLater := slices.ContainsFunc(c.objects, isSuccess)
	for _, o := range c.objects {
		job := joblog.JobOf(o.Key)
		if o.Key != joblog.Key(job, 1) {
			continue
		}
		switch from, to, err := store.WrittenBetween(ctx, c.store, o.Key); {
		case unlessNotFound(err) != nil:
			return false, err
		case p.has(from):
			log := &joblog.History{Job: job}
			if err := log.CatchUp(ctx, c.store); err != nil && !isUnusable(err) || log.EverSaved() {
				return log.EverSaved(), err
			}
		case c.succeeded(job) && to.Before(p.since):
			mayBeLater = false
		}
	}
	if !mayBeLater {
		return false, nil
	}
	from, _, err := store.WrittenBetween(ctx, c.store, SuccessKey)
	return p.has(from), unlessNotFound(err)
}
