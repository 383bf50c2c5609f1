package location

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/joblog"
	"lockstep/internal/lazy"
	"lockstep/internal/proto/wire"
	"lockstep/store"
)

// Tidy removes what a published job no longer needs: all uploads, its own
// checkpoints, and the working files of earlier jobs. What it leaves is harmless.
func (o *Owner) Tidy(ctx context.Context) error {
	var g errgroup.Group
	g.Go(func() error { return o.discardStaged(ctx, o.Check, inventory.removeIfPublished, nil) })
	g.Go(func() error { return store.DiscardUnder(ctx, o.Store, store.ScratchKey) }) // of a coordinator that died in a recheck
	g.Go(func() error { return store.DiscardUnder(ctx, o.Store, probeKey) })         // or in its test of the store
	g.Go(func() error { return o.deleteWorkingFiles(ctx) })
	return g.Wait()
}

// isLitter matches objects that no job reads: an inventory's seal once it is published, and a
// directory's staged file that was copied to a bucket. A directory does not list its own.
var isLitter = lazy.Compile(`^(?:` + markerKey + `-[0-9a-f]+-sealed$|` + joblog.WorkPrefix + `staged/.*\.)`).MatchString

func (o *Owner) deleteWorkingFiles(ctx context.Context) error {
	objects, err := o.Store.List(ctx, joblog.WorkPrefix)
	if err != nil {
		return err
	}
	prefixes := map[string]bool{}
	var litter []string
	for _, object := range objects {
		switch job := joblog.JobOf(object.Key); {
		case job != o.Job && job != 0:
			prefixes[joblog.JobPrefix(job)] = true
		case strings.HasPrefix(object.Key, joblog.StatePrefix(o.Job)):
			prefixes[joblog.StatePrefix(o.Job)] = true
		case object.Key == joblog.ReserveKey(o.Job) || isLitter(object.Key):
			litter = append(litter, object.Key)
		}
	}
	if len(prefixes)+len(litter) == 0 {
		return nil
	}
	// The log of a job that was passed over may be all that keeps this one from publishing again.
	if err := cmp.Or(o.Check(ctx), o.settle(ctx)); err != nil {
		return err
	}
	var g errgroup.Group
	if len(litter) > 0 {
		g.Go(func() error { return o.Store.Remove(ctx, litter) })
	}
	for prefix := range prefixes {
		g.Go(func() error { return o.Store.Delete(ctx, prefix) })
	}
	return g.Wait()
}

// Abandon removes the uploads and checkpoints of a job that has lost its location, and a
// _SUCCESS that it has left without files. If the location was not emptied, the job keeps all
// that it needs to go on: the later job may yet be refused, and otherwise tidies up for it.
func Abandon(ctx context.Context, s store.Store, job wire.Job) error {
	o := &Owner{Store: s}
	// A request to publish _SUCCESS may be on its way. If there is a later job, that destroys the upload.
	successes, err := o.stagedAt(ctx, SuccessKey)
	if len(successes) > 0 && o.checkUnclaimed(ctx) == nil {
		err = s.Discard(ctx, successes)
	}
	takeErr := takeOwnSuccessBack(ctx, s, job)
	if logErr := joblog.Find(ctx, s, job, 1); !errors.Is(logErr, store.ErrNotFound) && o.checkUnclaimed(ctx) != nil {
		return errors.Join(err, takeErr, logErr)
	}
	uploads, listErr := s.ListStaged(ctx, "")
	uploads = slices.DeleteFunc(uploads, func(u store.Staged) bool { return joblog.JobOf(u.Key) != job })
	return errors.Join(err, takeErr, listErr, s.Discard(ctx, uploads), s.Delete(ctx, joblog.StatePrefix(job)), s.Delete(ctx, joblog.ReserveKey(job)))
}
