package location

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/joblog"
	"lockstep/store"
)

// After a rollback, an earlier coordinator of the same job may wake and go on
// publishing files that have been withdrawn. The rules that stop an earlier job
// stop it too, with the log in the place of the claim. A coordinator stages
// _SUCCESS, then checks that the log has no later entry, and only then publishes
// it. One that publishes after a rollback first destroys what was staged before,
// and only then lists what has appeared.

var errLogGoesOn = errors.New("a later coordinator has written the job's log")

// checkInCharge is Check, and also fails if another coordinator has added an entry after log.
func (o *Owner) checkInCharge(ctx context.Context, log *joblog.History) error {
	return o.checkNoEntry(ctx, log.Next(), errLogGoesOn)
}

// checkNoEntry is Check, and returns exists if the job's log has an entry n.
func (o *Owner) checkNoEntry(ctx context.Context, n uint32, exists error) error {
	g, ctx := errgroup.WithContext(ctx)
	g.Go(func() error { return o.Check(ctx) })
	g.Go(func() error {
		switch _, err := o.Store.Get(ctx, joblog.Key(o.Job, n)); {
		case err == nil:
			return exists
		case errors.Is(err, store.ErrNotFound):
			return nil
		default:
			return err
		}
	})
	return g.Wait()
}

// withdraw destroys the files of the rounds that were rolled back, whether they
// are staged or visible, and any _SUCCESS that lists them.
func (o *Owner) withdraw(ctx context.Context, log *joblog.History) error {
	if len(log.Withdrawn) == 0 {
		return nil
	}
	withdrawn := withdrawnFiles(log)
	uploads, err := o.stagedAt(ctx, SuccessKey)
	if err != nil {
		return err
	}
	if err := o.checkInCharge(ctx, log); err != nil {
		return err
	}
	for _, f := range log.Withdrawn {
		uploads = append(uploads, f.Staged)
	}
	if err := o.Store.Discard(ctx, uploads); err != nil {
		return err
	}
	c, err := list(ctx, o.Store)
	if err != nil {
		return err
	}
	if err := o.checkInCharge(ctx, log); err != nil {
		return err
	}
	outdated := c.succeeded(o.Job) && !c.success.describes(log)
	return c.remove(ctx, slices.DeleteFunc(c.objects, func(x store.Object) bool {
		return !withdrawn.names(x.Key) && (!isSuccess(x) || !outdated)
	}))
}
