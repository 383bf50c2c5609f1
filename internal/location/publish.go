package location

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/joblog"
	"lockstep/internal/proto/control"
	"lockstep/internal/report"
	"lockstep/internal/watchdog"
	"lockstep/store"
)

// Publishers is how many files are published at once. At 90 ms a file that is
// more than the 3,500 writes a second that S3 allows one prefix.
const Publishers = 512

// Publish makes a committed job's files appear, and then _SUCCESS. Any number
// of the job's coordinators may do so at any time. If a file is gone or damaged,
// the error wraps a control.Failure that asks for a rollback.
func (o *Owner) Publish(ctx context.Context, log *joblog.History) error {
	if log.Epoch > 1 {
		ctx = store.WithOtherPublishers(ctx, time.Time{})
	}
	if store.IsDirectory(o.Store) { // A remover whose fence is open could put files back after this one has looked.
		if err := o.Store.CloseFences(ctx); err != nil {
			return fmt.Errorf("making way for the output: %w", err)
		}
	}
	if err := o.withdraw(ctx, log); err != nil {
		return fmt.Errorf("removing the files that were rolled back: %w", err)
	}
	if err := o.discardSpared(ctx); err != nil {
		return fmt.Errorf("removing what earlier jobs have staged: %w", err)
	}
	// This precedes staging _SUCCESS: S3 does not complete an upload whose key held an object when it began.
	earlier, err := o.retireEarlierOutput(ctx, log)
	if err != nil {
		return fmt.Errorf("making way for the output: %w", err)
	}
	var cleaning sync.WaitGroup
	defer cleaning.Wait()
	deleting, cancel := context.WithCancel(ctx)
	defer cancel()

	var success store.Staged
	var v *inventory // that names success too
	var staging, g errgroup.Group
	staging.Go(func() (err error) {
		success, err = o.stage(ctx, SuccessKey, manifestOf(log))
		return err
	})
	g.Go(staging.Wait)
	g.Go(func() (err error) {
		v, err = o.publishFiles(ctx, log, func() (store.Staged, error) {
			err := staging.Wait()
			return success, err
		})
		return err
	})
	// However an earlier _SUCCESS has gone, a removal that has seen it may be on its way. So may one of the earlier files.
	g.Go(func() error { return o.Store.CloseFences(ctx) })
	err = g.Wait()
	if err == nil {
		err = o.removeIfInCharge(ctx, log, earlier)
	}
	if err == nil {
		err = o.checkExact(ctx, log)
	}
	if err == nil {
		err = o.spendOverwrite(ctx)
	}
	if err == nil {
		// No round will be run again. Tidy removes what this does not get to.
		cleaning.Go(func() { _ = o.Store.Delete(deleting, joblog.StatePrefix(o.Job)) })
		err = o.publishSuccess(ctx, log, success, v)
		// The store may have lost it, or someone else's _SUCCESS may have come and gone since it was begun.
		for tries := 1; tries < mostStagings && (errors.Is(err, store.ErrNotFound) || errors.Is(err, store.ErrDamaged)); tries++ {
			if err = o.Store.CloseFences(ctx); err != nil {
				break
			}
			if success, err = o.stage(ctx, SuccessKey, manifestOf(log)); err == nil {
				err = o.publishSuccess(ctx, log, success, nil)
			}
		}
	}
	if v != nil && !v.mayLand {
		cleaning.Go(func() { _ = v.remove(ctx) }) // Tidy tries again.
	}
	if errors.Is(err, store.ErrExists) || errors.Is(err, store.ErrNotFound) {
		// Another of the job's coordinators may have been faster, and have tidied up.
		if m, _ := readManifest(ctx, o.Store); m.describes(log) {
			err = o.Store.Sync(ctx, SuccessKey)
		}
	}
	if errors.Is(err, ErrLost) && success.Handle != "" {
		_ = o.Store.Discard(ctx, []store.Staged{success})
	}
	if err == nil {
		err = o.confirm(ctx)
	}
	if err != nil {
		return fmt.Errorf("publishing the output: %w", err)
	}
	return nil
}

// inheritsCommit reports whether an earlier coordinator has saved the last round, and so may have begun to publish it.
func inheritsCommit(log *joblog.History) bool {
	for _, e := range slices.Backward(log.Entries[1:]) {
		if e.Save != nil || e.Takeover != nil {
			return e.Takeover != nil
		}
	}
	return false
}

// mostStagings bounds the tries at an upload of the coordinator's own that the store keeps losing.
const mostStagings = 4

// mostUnanswered bounds those that are given up because a part had no answer. They are a second apart, and last as long as a request's tries.
const mostUnanswered = 60

// stage stages value as JSON, and does so again if the upload is lost meanwhile. If a later
// job or coordinator has destroyed it, the check that precedes all publishing will show that.
func (o *Owner) stage(ctx context.Context, key string, value any) (staged store.Staged, err error) {
	for losses, silences := 0, 0; losses < mostStagings && silences < mostUnanswered; {
		switch staged, err = o.stageOnce(ctx, key, value); {
		case !errors.Is(err, store.ErrNotFound):
			return staged, err
		case !errors.Is(err, store.ErrSilent):
			losses++
			continue
		}
		silences++
		select {
		case <-ctx.Done():
			return staged, err
		case <-time.After(time.Second):
		}
	}
	return staged, err
}

func (o *Owner) stageOnce(ctx context.Context, key string, value any) (store.Staged, error) {
	upload, err := o.Store.Stage(ctx, key)
	if err != nil {
		return store.Staged{}, err
	}
	defer upload.Abort()
	if err := encode(upload, value); err != nil {
		return store.Staged{}, err
	}
	return upload.Finish()
}

func encode(w io.Writer, value any) error {
	encoder := json.NewEncoder(w)
	encoder.SetIndent("", " ")
	return encoder.Encode(value)
}

// publishFiles returns the inventory, if it has taken one that must stay for success.
func (o *Owner) publishFiles(ctx context.Context, log *joblog.History, success func() (store.Staged, error)) (*inventory, error) {
	files := log.Files()
	publishing := ctx
	// checkExact lists them. But an earlier coordinator may have published some, and an earlier output is removed before that listing.
	if log.Epoch == 1 && !o.Overwrite {
		publishing = store.BeforeListing(ctx)
	} else if inheritsCommit(log) {
		publishing = store.WithOtherPublishers(ctx, time.Now())
	}
	publish := func() error { return o.tryEach(publishing, files, o.Store.Publish) }
	var uploads []store.Staged
	for _, f := range files {
		uploads = append(uploads, f.Staged)
	}
	switch listable, err := o.canList(ctx, files); {
	case err != nil:
		return nil, err
	case listable:
		return nil, publish()
	// A coordinator that has taken over destroys every _SUCCESS that an inventory names, so its own needs a later one.
	case log.Epoch > 1 || !uploads[len(uploads)-1].MayHide():
		return nil, o.withInventory(ctx, log, uploads, publish)
	}
	v, err := o.takeInventory(ctx, log, func() ([]store.Staged, error) {
		staged, err := success()
		return append(uploads, staged), err
	})
	if err != nil {
		return nil, err
	}
	return v, v.cover(publish)
}

// tryEach tries every file, so that one rollback goes back far enough for all that are lost.
func (o *Owner) tryEach(ctx context.Context, files []joblog.File, try func(context.Context, store.Staged) error) error {
	g, trying := errgroup.WithContext(ctx)
	g.SetLimit(Publishers)
	losses := make([]error, len(files))
	for i, f := range files {
		g.Go(func() error {
			err := try(trying, f.Staged)
			watchdog.Renew(ctx)
			// Only this file can have its name, so anything else there is a damaged copy.
			if errors.Is(err, store.ErrNotFound) || errors.Is(err, store.ErrDamaged) || errors.Is(err, store.ErrExists) {
				losses[i], err = fileLost(f, err.Error()), nil
			}
			return err
		})
	}
	if err := g.Wait(); err != nil {
		return err
	}
	if earliest := cmp.Or(losses...); earliest != nil {
		// If the location was emptied or given to a new job, that is the error, and no rollback can help.
		return cmp.Or(o.Check(ctx), earliest)
	}
	return nil
}

func fileLost(f joblog.File, reason string) error {
	return &control.Failure{Recovery: control.RollBack, Lost: f.Key, Reason: reason}
}

// couldBeData reports whether a reader of the output might take o for a part of it.
func couldBeData(o store.Object) bool {
	names := strings.Split(o.Key, "/")
	return (len(names) == 1 || joblog.IsPartition(names[0])) && !slices.ContainsFunc(names, isHidden)
}

func isHidden(name string) bool { return strings.HasPrefix(name, "_") || strings.HasPrefix(name, ".") }

// checkExact fails unless the location has the files that the log commits, and no others that are
// visible. Another job may have begun in a directory below it that is no partition, and is let be.
func (o *Owner) checkExact(ctx context.Context, log *joblog.History) error {
	objects, err := listOutput(ctx, o.Store)
	if err != nil {
		return err
	}
	if err := o.compare(objects, log); err != nil {
		// A difference is only a symptom if somebody else is in charge.
		return cmp.Or(o.checkInCharge(ctx, log), err)
	}
	return nil
}

// inView returns the objects that must all be the job's: those that are not hidden, nor in another job's location.
func inView(objects []store.Object) []store.Object {
	var below []string
	for _, object := range objects {
		if dir, _, found := strings.Cut(object.Key, "/"+claimPrefix); found {
			below = append(below, dir+"/")
		}
	}
	return slices.DeleteFunc(slices.Clone(objects), func(o store.Object) bool {
		return slices.ContainsFunc(strings.Split(o.Key, "/"), isHidden) ||
			!couldBeData(o) && slices.ContainsFunc(below, func(dir string) bool { return strings.HasPrefix(o.Key, dir) })
	})
}

func (o *Owner) compare(objects []store.Object, log *joblog.History) error {
	committed, listed := fileSet{}, fileSet{}
	committed.add(manifestOf(log))
	for _, object := range inView(objects) {
		if !committed.names(object.Key) {
			return o.stray(object, committed)
		}
		listed[object.Key] = object.Size
	}
	for _, f := range log.Files() {
		if !listed.has(store.Object{Key: f.Key, Size: f.Size}) {
			return fileLost(f, o.Store.URL(f.Key)+" is gone or has changed since it was published")
		}
	}
	return nil
}

func (o *Owner) stray(object store.Object, committed fileSet) error {
	for key := range committed {
		if key != object.Key && strings.EqualFold(key, object.Key) {
			return fmt.Errorf("%s was stored as %s, so its rows would be read with another value: "+
				"choose an output location whose file system tells upper case from lower", o.Store.URL(key), object.Key)
		}
	}
	return fmt.Errorf("%s is not of this job: remove it, and run the same command again", o.Store.URL(object.Key))
}

// checkPublishable fails if a directory could take only some of the job's files, once the earlier ones have gone.
// It leaves their bytes for Publish to read.
func (o *Owner) checkPublishable(ctx context.Context, log *joblog.History, earlier []store.Object) error {
	if !store.IsDirectory(o.Store) {
		return nil
	}
	var uploads []store.Staged
	for _, f := range log.Files() {
		uploads = append(uploads, f.Staged)
	}
	if err := store.CheckPublishable(ctx, o.Store, uploads, keysOf(earlier)); err != nil {
		return cmp.Or(o.checkInCharge(ctx, log), err)
	}
	return o.tryEach(store.WithRecheck(ctx, store.RecheckNever), log.Files(), o.Store.CheckStaged)
}

// retireEarlierOutput removes the _SUCCESS of the output that the job overwrites. It checks the job's
// own files first, so that a good output is not given up for one that cannot be completed.
//
// The earlier files go once the job's own have been hashed. In a directory that is now. S3 shows
// no byte of an upload before it is published, so there they are returned, to be removed after that.
func (o *Owner) retireEarlierOutput(ctx context.Context, log *joblog.History) (left []store.Object, _ error) {
	if !o.Overwrite {
		return nil, o.checkPublishable(ctx, log, nil)
	}
	c, err := list(ctx, o.Store)
	if err != nil {
		return nil, err
	}
	// What would fail the job at its last listing must do so now.
	others := c.besides(o.Job, log)
	earlier := append(inView(others), slices.DeleteFunc(others, func(x store.Object) bool { return !isSuccess(x) })...)
	if len(earlier) == 0 {
		return nil, o.checkPublishable(ctx, log, nil)
	}
	if err := o.checkNotRestored(ctx, log, earlier); err != nil {
		return nil, cmp.Or(o.checkInCharge(ctx, log), asFailure(err))
	}
	if err := o.checkPublishable(ctx, log, earlier); err != nil {
		return nil, err
	}
	inDirectory, marked := path.IsAbs(o.Store.URL("")), slices.ContainsFunc(earlier, isSuccess)
	if inDirectory || marked {
		if loss := o.tryEach(ctx, log.Files(), o.Store.CheckStaged); loss != nil {
			// On S3 an upload also seems gone while an earlier coordinator completes it, but that has removed _SUCCESS first.
			if m, err := readManifest(ctx, o.Store); inDirectory || err == nil && m.Job == c.success.Job || unlessNotFound(err) != nil {
				return nil, loss
			}
		}
	}
	foreign, err := c.foreign(ctx, earlier)
	if err == nil && len(foreign) == 0 && marked {
		err = cmp.Or(c.keepManifest(ctx), o.checkPolicyAllows(ctx, earlier))
	}
	switch {
	case err != nil:
		return nil, err
	case len(foreign) > 0:
		// If a later coordinator has rolled the job back, these could be its new files.
		return nil, cmp.Or(o.checkInCharge(ctx, log), o.stray(foreign[0], nil))
	case inDirectory:
		return nil, o.removeIfInCharge(ctx, log, earlier)
	case marked: // It is the last of them.
		return earlier[:len(earlier)-1], o.removeIfInCharge(ctx, log, earlier[len(earlier)-1:])
	}
	return earlier, o.checkInCharge(ctx, log)
}

// publishSuccess takes an inventory if success needs one, unless v names it already.
func (o *Owner) publishSuccess(ctx context.Context, log *joblog.History, success store.Staged, v *inventory) (err error) {
	publish := func() error { return o.Store.Publish(ctx, success) }
	if v != nil || !success.MayHide() {
		if err = o.checkInCharge(ctx, log); err == nil {
			err = v.cover(publish)
		}
	} else if err = o.discardHiddenSuccesses(ctx, log); err == nil {
		err = o.withInventory(ctx, log, []store.Staged{success}, publish)
	}
	if errors.Is(err, store.ErrExists) { // Another of the job's coordinators may have been faster, and have died over a damaged one.
		c, listing := list(ctx, o.Store)
		if listing != nil {
			return listing
		}
		if c.spoilt(log) {
			err = fmt.Errorf("%s: %w", o.Store.URL(SuccessKey), store.ErrDamaged)
		}
	}
	if errors.Is(err, store.ErrDamaged) {
		return cmp.Or(o.removeDamagedSuccess(ctx, log, success, err), err)
	}
	return err
}

// removeDamagedSuccess makes way for another _SUCCESS, in a store where damage shows only once it is visible.
func (o *Owner) removeDamagedSuccess(ctx context.Context, log *joblog.History, success store.Staged, damage error) error {
	objects, err := o.Store.List(ctx, SuccessKey)
	if err != nil || len(objects) == 0 || !isSuccess(objects[0]) {
		return err
	}
	// Other damage may be that of an upload which never appeared, and this one be another coordinator's.
	if !errors.Is(damage, store.ErrUnreadable) {
		if data, err := o.Store.Get(ctx, SuccessKey); err != nil || store.Hash(data) == success.Hash {
			return err
		}
	}
	return o.removeIfInCharge(ctx, log, objects[:1])
}

// confirm takes _SUCCESS back if a file was lost or cut short, or the location emptied, just before it appeared. No store
// can make it depend on them. If the output is whole, the job has succeeded whatever has become of its claim.
func (o *Owner) confirm(ctx context.Context) error {
	c, err := listBy(ctx, o.Store, listOutput)
	if err != nil || !c.lacksFilesOf(o.Job) {
		return nil //nolint:nilerr // _SUCCESS stands, and the last listing that was answered had every file
	}
	gone := fmt.Errorf("%s changed or went as _SUCCESS appeared: run the same command again", o.Store.URL(append(c.missing(), c.resized()...)[0]))
	err = c.takeSuccessBack(ctx, func(context.Context) error { return nil })
	if loss := o.Check(ctx); errors.Is(loss, ErrLost) {
		gone = loss
	}
	return errors.Join(gone, err)
}

// confirmForPredecessor is confirm for a coordinator that finds _SUCCESS there. Unless a report shows that
// the job has succeeded, its publisher may have died before it looked. What has gone after that report is the user's affair.
func (o *Owner) confirmForPredecessor(ctx context.Context) error {
	r, err := o.ReadReport(ctx)
	if unlessNotFound(err) != nil || err == nil && r.Status == report.Succeeded {
		return err
	}
	return o.confirm(ctx)
}
