package location

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"lockstep/internal/joblog"
	"lockstep/internal/proto/wire"
	"lockstep/store"
)

// remove is the only way in which a visible file or _SUCCESS is removed. The objects have been listed, and
// allowed must fail if they may no longer go. It is asked behind a fence, which every job closes before it publishes
// _SUCCESS. So a process that is paused at any step takes nothing from a finished location, not even a file that is restored.
func remove(ctx context.Context, s store.Store, objects []store.Object, allowed func(context.Context) error) error {
	if len(objects) == 0 {
		return nil
	}
	files := slices.DeleteFunc(keysOf(objects), func(key string) bool { return key == SuccessKey })
	return s.WithFence(ctx, func(ctx context.Context) error {
		if err := allowed(ctx); err != nil {
			return err
		}
		// Half of an output is of no use to anybody.
		if err := store.CheckRemovable(ctx, s, files); err != nil {
			return fmt.Errorf("%w: nothing was removed, so put that right and run the same command again", err)
		}
		// It goes first. Every job's has the same name, so it is removed only if it is the version that was listed.
		if at := slices.IndexFunc(objects, isSuccess); at >= 0 {
			if err := removeSuccess(ctx, s, objects[at]); err != nil {
				return err
			}
		}
		return s.Remove(ctx, files)
	})
}

func keysOf(objects []store.Object) (keys []string) {
	for _, o := range objects {
		keys = append(keys, o.Key)
	}
	return keys
}

// A _SUCCESS that stays is removed again for as long as a store tries a request that fails.
const removalPatience, removalInterval = time.Minute, time.Second

// removeSuccess returns once a listing shows that success has gone, since files are swapped
// on the strength of that. A gateway can answer a request that it has not passed on.
func removeSuccess(ctx context.Context, s store.Store, success store.Object) error {
	for range removalPatience / removalInterval {
		if err := s.RemoveVersion(ctx, success); err != nil {
			return err
		}
		if listed, err := s.List(ctx, SuccessKey); err != nil || !slices.Contains(listed, success) {
			return err
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(removalInterval):
		}
	}
	return fmt.Errorf("%s is still there, though the store keeps saying that it has removed it: %w", s.URL(SuccessKey), store.ErrUnavailable)
}

// removeIfInCharge is remove for a coordinator, which may for as long as no other job or coordinator has followed it.
func (o *Owner) removeIfInCharge(ctx context.Context, log *joblog.History, objects []store.Object) error {
	return remove(ctx, o.Store, objects, func(ctx context.Context) error { return o.checkInCharge(ctx, log) })
}

// takeSuccessBack removes the _SUCCESS of c, which was found without its files, if that still holds and check succeeds.
func (c *contents) takeSuccessBack(ctx context.Context, check func(context.Context) error) error {
	at := slices.IndexFunc(c.objects, isSuccess)
	return remove(ctx, c.store, c.objects[at:at+1], func(ctx context.Context) error {
		now, err := list(ctx, c.store)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(now.objects, isSuccess) && !now.lacksFilesOf(c.success.Job) {
			return store.ErrChanged
		}
		return check(ctx)
	})
}

// lacksFilesOf reports whether _SUCCESS is the job's, and a file that it lists is not there or has another size.
func (c *contents) lacksFilesOf(job wire.Job) bool {
	return c.succeeded(job) && (!c.whole() || len(c.resized()) > 0)
}

// takeOwnSuccessBack removes a job's _SUCCESS if that stands without its files.
func takeOwnSuccessBack(ctx context.Context, s store.Store, job wire.Job) error {
	c, err := list(ctx, s)
	if err != nil || !c.lacksFilesOf(job) {
		return err
	}
	return c.takeSuccessBack(ctx, func(context.Context) error { return nil })
}

// checkPolicyAllows fails if a bucket's policy protects a file that is about to be removed. Any server can be told to remove a
// decoy for each folder and kind of file: a file's key with the id zero, which no job has. Some can be asked of each file too.
func (o *Owner) checkPolicyAllows(ctx context.Context, files []store.Object) error {
	s := o.Store
	if store.IsDirectory(s) {
		return nil
	}
	type kind struct{ folder, suffix string }
	decoys := map[kind]string{}
	var keys []string
	for _, f := range files {
		if job := joblog.JobOf(f.Key); job != 0 {
			keys = append(keys, f.Key)
			folder, name := path.Split(f.Key)
			decoys[kind{folder, joblog.SuffixOf(f.Key)}] = folder + strings.ReplaceAll(name, job.String(), wire.Job(0).String())
		}
	}
	allowed := slices.Sorted(maps.Values(decoys))
	err := s.Remove(ctx, allowed)
	if bucket, canTry := s.(store.Trier); canTry && err == nil {
		err = bucket.TryRemoving(ctx, joblog.StatePrefix(o.Job)+"spare-", allowed, keys)
	}
	if errors.Is(err, fs.ErrPermission) {
		err = fmt.Errorf("it needs s3:DeleteObject, and no lock on a file: %w", err)
	}
	if err != nil {
		return fmt.Errorf("the earlier output was left whole, since a trial of its removal has failed: %w", err)
	}
	return nil
}
