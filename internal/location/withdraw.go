package location

import (
	"cmp"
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
		switch err := joblog.Find(ctx, o.Store, o.Job, n); {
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

// withdraw destroys those of the job's files that its log does not commit, whether they are staged
// or visible, and any _SUCCESS that lists them or is damaged. They are of rounds that were rolled back, or
// that an earlier coordinator saved in an entry which the store has lost.
//
// It also destroys every staged _SUCCESS, which a job needs that another has given way to: if the
// store has lost that job's first verdict, it may have staged its own under a claim that is now passed over.
func (o *Owner) withdraw(ctx context.Context, log *joblog.History) error {
	givenWay, err := o.wasGivenWay(ctx)
	if err != nil || len(log.Withdrawn) == 0 && log.Epoch == 1 && !givenWay {
		return err
	}
	committed := fileSet{}
	committed.add(manifestOf(log))
	isWithdrawn := func(key string) bool {
		return joblog.JobOf(key) == o.Job && !isWorkingFile(key) && !committed.names(key)
	}
	uploads, err := o.Store.ListStaged(ctx, "")
	if err != nil {
		return err
	}
	successes, err := o.stagedAt(ctx, SuccessKey)
	if err != nil {
		return err
	}
	var markers []store.Staged
	if givenWay || savedAfterATakeover(log) { // Otherwise an inventory has no file that the log lacks.
		if markers, err = o.stagedAt(ctx, markerKey); err != nil {
			return err
		}
	}
	if err := o.checkInCharge(ctx, log); err != nil {
		return err
	}
	named, err := o.inventoried(ctx, markers)
	if err != nil {
		return err
	}
	// The log names its own, which not every store can list. Only an inventory shows a _SUCCESS that is being completed.
	logged := withdrawnFiles(log)
	uploads = slices.DeleteFunc(append(uploads, named...), func(u store.Staged) bool {
		return u.Key != SuccessKey && (!isWithdrawn(u.Key) || logged.names(u.Key))
	})
	for _, f := range log.Withdrawn {
		uploads = append(uploads, f.Staged)
	}
	if err := o.Store.Discard(ctx, append(uploads, successes...)); err != nil {
		return err
	}
	c, err := list(ctx, o.Store)
	if err != nil {
		return err
	}
	outdated := c.outdated(log) || c.spoilt(log)
	visible := slices.DeleteFunc(slices.Clone(c.objects), func(x store.Object) bool { return !isWithdrawn(x.Key) && (!isSuccess(x) || !outdated) })
	if err := cmp.Or(o.checkInCharge(ctx, log), c.checkLogAgrees(log)); err != nil {
		return err
	}
	return o.removeIfInCharge(ctx, log, visible)
}

func savedAfterATakeover(log *joblog.History) bool {
	later := log.Entries[1:]
	at := slices.IndexFunc(later, func(e joblog.Entry) bool { return e.Takeover != nil })
	return at >= 0 && slices.ContainsFunc(later[at:], func(e joblog.Entry) bool { return e.Save != nil })
}
