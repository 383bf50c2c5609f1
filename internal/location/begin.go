package location

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/joblog"
	"lockstep/internal/proto/wire"
	"lockstep/store"
)

// probeKey is where a store is tested for create-once.
const probeKey = joblog.WorkPrefix + "create-once"

// Begin makes the location the job's own, after which the first entry of its
// log may be written. It returns store.ErrExists if someone else was faster, or
// as Regain does, and Submit should be called again.
//
// It runs plan, and changes nothing unless that succeeds, so that a job that is
// refused leaves nothing behind.
func (f *Found) Begin(ctx context.Context, plan func(context.Context) error) error {
	planned := make(chan struct{})
	sweepCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	var sweeping errgroup.Group
	if f.unclaimed && f.Number == 1 {
		// Safety needs only the sweep after the claim. This one keeps the claim from standing beside a _SUCCESS
		// that is known to be false. It looks while the job is planned, and waits for that before it destroys anything.
		sweeping.Go(func() error {
			return f.sweep(sweepCtx, func(ctx context.Context) error {
				<-planned
				return cmp.Or(ctx.Err(), f.checkUnclaimed(ctx))
			})
		})
	}
	err := plan(ctx)
	if err == nil {
		err = f.checkNotNested(ctx)
	}
	if err != nil {
		cancel()
	}
	close(planned)
	if err := cmp.Or(err, sweeping.Wait()); err != nil {
		return err
	}
	if f.Again {
		if err := f.Regain(ctx); err != nil {
			return err
		}
	}
	err = f.claim(ctx)
	if isRefusal(err) {
		_ = f.Store.Remove(ctx, []string{inUseKey(f.Job)}) // If the store takes no request, it has taken no claim.
	}
	return err
}

// checkListed refuses a URL such as s3://bucket/a//b if the store writes to a/b but lists nothing
// for a//b. The location would look empty whatever it holds. The key has just been written.
func (f *Found) checkListed(ctx context.Context, key string) error {
	url := store.Absolute(f.Store.URL(""))
	if !strings.HasPrefix(url, "s3://") || store.Canonical(url) == url {
		return nil
	}
	if listed, err := f.Store.List(ctx, key); err != nil || len(listed) > 0 {
		return err
	}
	return refusal("cannot use %s for the output, since the store does not list what is written there: give %s", url, store.Canonical(url))
}

func (f *Found) claim(ctx context.Context) error {
	claiming, ctx := errgroup.WithContext(ctx)
	claiming.Go(func() error {
		if err := store.CheckCreateOnce(ctx, f.Store, probeKey); err != nil {
			return refusal("cannot use %s for the output: %w", f.Store.URL(""), err)
		}
		return nil
	})
	claiming.Go(func() error {
		if f.unclaimed {
			age := time.Since(f.given)
			if err := f.Store.Put(ctx, inUseKey(f.Job)); err != nil {
				return refusal("cannot use %s for the output: %w", f.Store.URL(""), err)
			}
			if err := f.checkListed(ctx, inUseKey(f.Job)); err != nil {
				return err
			}
			if f.replaces != nil { // Whoever has begun since the listing has taken the claim's number.
				if err := f.checkReplacesNothingLater(ctx, age); err != nil {
					return err
				}
			}
			if err := f.writeClaim(ctx); err != nil {
				return err
			}
		} else if err := f.completeClaim(ctx); err != nil {
			return err
		}
		if f.Follows != 0 {
			// The sweep fences earlier jobs only if the claim counts already.
			if err := cmp.Or(f.Check(ctx), f.checkPassedOver(ctx)); err != nil {
				return err
			}
		}
		// A job above this one lists its location after its claim, so one of the two sees the other.
		if err := f.checkNotNested(ctx); err != nil {
			return err
		}
		return f.sweep(ctx, f.checkNotBegun)
	})
	return claiming.Wait()
}

// sweep destroys what earlier jobs have staged, and then refuses the location
// if one of them got as far as publishing. check must fail if anything in the
// location might belong to a job that is entitled to it.
func (f *Found) sweep(ctx context.Context, check func(context.Context) error) error {
	ctx = store.WithOtherPublishers(ctx, time.Time{})
	dispose := func(v inventory, ctx context.Context) error { return v.discardFiles(ctx, check, f.overwrites) }
	if err := f.discardStaged(ctx, check, dispose, f.overwrites); err != nil {
		return err
	}
	c, err := list(ctx, f.Store)
	if err != nil {
		return err
	}
	others := c.besides(f.Job, nil)
	// A job that was publishing when its location was emptied may have left
	// a _SUCCESS over none of its files. That is no output to keep.
	remnant := lastClaim(c.objects) == 0 && !c.whole() && len(c.missing()) == len(c.success.Files)
	if remnant {
		others = slices.DeleteFunc(others, isSuccess)
	}
	refused := cmp.Or(c.admit(ctx, f.Claim, others), f.noteReplaced(c))
	if refused != nil {
		return cmp.Or(check(ctx), refused)
	}
	if !remnant {
		return nil
	}
	if err := c.takeSuccessBack(ctx, check); !errors.Is(err, store.ErrChanged) {
		return err
	}
	return store.ErrExists
}

// discardStaged destroys every job's uploads, if check then succeeds. It leaves those of other programs,
// of jobs in locations below this one, and the files of the jobs that are spared. Each inventory goes to dispose.
func (o *Owner) discardStaged(ctx context.Context, check func(context.Context) error, dispose func(inventory, context.Context) error, spared map[wire.Job]bool) error {
	// Some stores list an upload only under its exact key.
	var files, successes, markers []store.Staged
	listing, listCtx := errgroup.WithContext(ctx)
	listing.Go(func() (err error) {
		files, err = o.Store.ListStaged(listCtx, "")
		return err
	})
	listing.Go(func() (err error) {
		successes, err = o.stagedAt(listCtx, SuccessKey)
		return err
	})
	listing.Go(func() (err error) {
		markers, err = o.stagedAt(listCtx, markerKey)
		return err
	})
	if err := listing.Wait(); err != nil {
		return err
	}
	uploads := append(slices.DeleteFunc(files, func(u store.Staged) bool { return joblog.JobOf(u.Key) == 0 || spared[joblog.JobOf(u.Key)] }), successes...)
	if len(uploads)+len(markers) == 0 {
		return nil
	}
	if err := check(ctx); err != nil {
		return err
	}
	for _, marker := range markers {
		if err := dispose(inventory{owner: o, marker: marker}, ctx); err != nil {
			return err
		}
	}
	return o.Store.Discard(ctx, uploads)
}

// discardSpared destroys the files that sweep has left to earlier jobs. Their inventories wait for Tidy.
func (o *Owner) discardSpared(ctx context.Context) error {
	if o.Follows == 0 {
		return nil
	}
	ctx = store.WithOtherPublishers(ctx, time.Time{})
	isNotAnEarlierJobs := func(u store.Staged) bool { return joblog.JobOf(u.Key) == 0 || joblog.JobOf(u.Key) == o.Job }
	uploads, err := o.Store.ListStaged(ctx, "")
	if err != nil {
		return err
	}
	uploads = slices.DeleteFunc(uploads, isNotAnEarlierJobs)
	markers, err := o.stagedAt(ctx, markerKey)
	if len(uploads)+len(markers) == 0 || err != nil {
		return err
	}
	if err := o.Check(ctx); err != nil {
		return err
	}
	named, err := o.inventoried(ctx, markers)
	if err != nil {
		return err
	}
	return o.Store.Discard(ctx, append(uploads, slices.DeleteFunc(named, isNotAnEarlierJobs)...))
}

// stagedAt returns the uploads of one key, which every store can list.
func (o *Owner) stagedAt(ctx context.Context, key string) ([]store.Staged, error) {
	uploads, err := o.Store.ListStaged(ctx, key)
	return slices.DeleteFunc(uploads, func(u store.Staged) bool { return u.Key != key }), err
}

func (o *Owner) checkUnclaimed(ctx context.Context) error {
	claims, err := o.Store.List(ctx, claimPrefix)
	if lastClaim(claims) > 0 {
		return store.ErrExists
	}
	return err
}

// checkNotBegun is Check, and also fails if another coordinator has begun this job.
func (o *Owner) checkNotBegun(ctx context.Context) error {
	return o.checkNoEntry(ctx, 1, store.ErrExists)
}
