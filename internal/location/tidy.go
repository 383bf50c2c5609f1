package location

import (
	"context"
	"errors"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/joblog"
	"lockstep/internal/proto/wire"
	"lockstep/store"
)

// Tidy removes what a published job no longer needs: all uploads, its own
// checkpoints, and the working files of earlier jobs. What it leaves is harmless.
func (o *Owner) Tidy(ctx context.Context) error {
	var g errgroup.Group
	g.Go(func() error { return o.discardStaged(ctx, o.Check, inventory.removeIfPublished) })
	g.Go(func() error { return o.deleteWorkingFiles(ctx) })
	return g.Wait()
}

func (o *Owner) deleteWorkingFiles(ctx context.Context) error {
	objects, err := o.Store.List(ctx, joblog.WorkPrefix)
	if err != nil {
		return err
	}
	prefixes := map[string]bool{}
	for _, object := range objects {
		switch job := joblog.JobOf(object.Key); {
		case job != o.Job && job != 0:
			prefixes[joblog.JobPrefix(job)] = true
		case strings.HasPrefix(object.Key, joblog.StatePrefix(o.Job)):
			prefixes[joblog.StatePrefix(o.Job)] = true
		}
	}
	if len(prefixes) == 0 {
		return nil
	}
	if err := o.Check(ctx); err != nil {
		return err
	}
	var g errgroup.Group
	for prefix := range prefixes {
		g.Go(func() error { return o.Store.Delete(ctx, prefix) })
	}
	return g.Wait()
}

// Abandon removes the uploads and checkpoints of a job that has lost its
// location. Its log stays, which tells a later job whose files it has found.
func Abandon(ctx context.Context, s store.Store, job wire.Job) error {
	uploads, err := s.ListStaged(ctx, "")
	uploads = slices.DeleteFunc(uploads, func(u store.Staged) bool { return joblog.JobOf(u.Key) != job })
	return errors.Join(err, s.Discard(ctx, uploads), s.Delete(ctx, joblog.StatePrefix(job)))
}
