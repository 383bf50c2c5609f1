package location

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/joblog"
	"lockstep/internal/proto/wire"
	"lockstep/store"
)

// markerKey is where a new job looks for earlier jobs that may be publishing.
const markerKey = joblog.WorkPrefix + "publishing"

// An inventory tells a later job which uploads to destroy, in a store whose listing would miss
// them: MinIO lists an upload only under its exact key, and versitygw none that it is completing. It must
// outlive the emptying of the location, so it is made of uploads itself. They are staged in this order:
//
//   - The marker has a key that every job knows. Its id gives the other two keys.
//   - The list names the job's files. To read it, a later job publishes it. There are two copies.
//   - The seal says that the list is whole. The job then reads its claim, so
//     one that has left no seal will see that the location is no longer its own.
type inventory struct {
	owner  *Owner
	marker store.Staged
	// These two are known only to the coordinator that has taken it.
	staged  []store.Staged // the seal, and the copies of the list
	mayLand bool           // an upload that it names
}

// uploadList is what a copy of the list holds. It has a hash because it is published by
// someone who does not know what was staged, so that the store cannot check it.
type uploadList struct {
	Uploads []store.Staged `json:"uploads"`
	Hash    string         `json:"hash"`
}

func listOf(uploads []store.Staged) uploadList {
	data, _ := json.Marshal(uploads) // never fails
	return uploadList{uploads, store.Hash(data)}
}

// parseList returns store.ErrNotFound if data is damaged.
func parseList(data []byte) ([]store.Staged, error) {
	var l uploadList
	if json.Unmarshal(data, &l) == nil && l.Hash == listOf(l.Uploads).Hash {
		return l.Uploads, nil
	}
	return nil, store.ErrNotFound
}

func (v inventory) listKey() string {
	return fmt.Sprintf("%s-%.16x", markerKey, sha256.Sum256([]byte(v.marker.ID())))
}

func (v inventory) sealKey() string { return v.listKey() + "-sealed" }

// listKeys has a key for each copy of the list. A copy that has been read is an object, which an emptying deletes.
// Any coordinator that takes over may read the first, so there is a second for the next job.
func (v inventory) listKeys() []string { return []string{v.listKey(), v.listKey() + "-copy"} }

// canList reports whether a later job would find files without knowing their keys, and says yes only while
// the location is the job's. It says no of any store if the one that it looks for has been published or lost.
func (o *Owner) canList(ctx context.Context, files []joblog.File) (bool, error) {
	if slices.ContainsFunc(files, joblog.File.MayHide) {
		return false, nil
	}
	if len(files) == 0 {
		return true, o.Check(ctx)
	}
	var checking errgroup.Group
	checking.Go(func() error { return o.Check(ctx) })
	key := files[len(files)-1].Key
	found, err := o.Store.ListStaged(ctx, key[:len(key)-1])
	return len(found) > 0, cmp.Or(checking.Wait(), err)
}

// withInventory calls publish if the coordinator is still in charge, and leaves an inventory for as long as one of uploads might still appear.
func (o *Owner) withInventory(ctx context.Context, log *joblog.History, uploads []store.Staged, publish func() error) error {
	v, err := o.takeInventory(ctx, log, func() ([]store.Staged, error) { return uploads, nil })
	if err == nil {
		err = publish()
	}
	if err == nil {
		_ = v.remove(ctx) // Tidy tries again.
	}
	return err
}

// takeInventory fails unless the coordinator is still in charge afterwards. uploads may wait for one that is being staged.
func (o *Owner) takeInventory(ctx context.Context, log *joblog.History, uploads func() ([]store.Staged, error)) (*inventory, error) {
	for tries := 1; ; tries++ {
		marker, err := o.stage(ctx, markerKey, nil)
		if err != nil {
			return nil, err
		}
		v := &inventory{owner: o, marker: marker}
		named, err := uploads()
		if err == nil {
			err = v.write(ctx, log, named)
		}
		if err == nil {
			return v, nil
		}
		if _ = v.remove(ctx); !errors.Is(err, store.ErrNotFound) || tries == mostStagings {
			return nil, err
		}
	}
}

// cover calls publish, for uploads that the inventory names, if there is one. After an error they may still land.
func (v *inventory) cover(publish func() error) error {
	err := publish()
	if v != nil && err != nil {
		v.mayLand = true
	}
	return err
}

// discardHiddenSuccesses deals with any _SUCCESS that the store is still completing for an earlier coordinator, and that
// might land in a later job's output. The job's files have been published, so their inventories are no longer needed.
func (o *Owner) discardHiddenSuccesses(ctx context.Context, log *joblog.History) error {
	if log.Epoch == 1 {
		return nil
	}
	markers, err := o.stagedAt(ctx, markerKey)
	if len(markers) == 0 {
		return err
	}
	if err := o.checkInCharge(ctx, log); err != nil {
		return err
	}
	for _, marker := range markers {
		v := inventory{owner: o, marker: marker}
		uploads, err := v.read(ctx, o.Check)
		if err != nil {
			return err
		}
		if err := o.Store.Discard(ctx, slices.DeleteFunc(uploads, func(u store.Staged) bool { return u.Key != SuccessKey })); err != nil {
			return err
		}
		if err := v.remove(ctx); err != nil {
			return err
		}
	}
	return nil
}

// inventoried returns the uploads that some inventories name.
func (o *Owner) inventoried(ctx context.Context, markers []store.Staged) (uploads []store.Staged, _ error) {
	for _, marker := range markers {
		named, err := inventory{owner: o, marker: marker}.read(ctx, o.Check)
		if err != nil {
			return nil, err
		}
		uploads = append(uploads, named...)
	}
	return uploads, nil
}

// write stages the list and the seal, and then checks the claim and the log.
func (v *inventory) write(ctx context.Context, log *joblog.History, uploads []store.Staged) error {
	lists := make([]store.Staged, len(v.listKeys()))
	var staging, checking errgroup.Group
	for i, key := range v.listKeys() {
		staging.Go(func() (err error) {
			lists[i], err = v.owner.stage(ctx, key, listOf(uploads))
			return err
		})
	}
	if err := staging.Wait(); err != nil {
		return err
	}
	seal, err := v.owner.stage(ctx, v.sealKey(), nil)
	if err != nil {
		return err
	}
	v.staged = append([]store.Staged{seal}, lists...)
	checking.Go(func() error {
		marked, err := v.isMarked(ctx)
		if err == nil && !marked {
			err = fmt.Errorf("the store does not list the upload of %s: %w", v.owner.Store.URL(markerKey), store.ErrNotFound)
		}
		return err
	})
	return cmp.Or(v.owner.checkInCharge(ctx, log), checking.Wait())
}

func (v inventory) isMarked(ctx context.Context) (bool, error) {
	markers, err := v.owner.stagedAt(ctx, markerKey)
	return slices.ContainsFunc(markers, func(m store.Staged) bool { return m.ID() == v.marker.ID() }), err
}

// discardFiles destroys the uploads that the inventory names, and then the inventory. The
// files of jobs that are spared stay, and the inventory with them. check is as for read.
func (v inventory) discardFiles(ctx context.Context, check func(context.Context) error, spared map[wire.Job]bool) error {
	named, err := v.read(ctx, check)
	if err != nil {
		return err
	}
	uploads := slices.DeleteFunc(slices.Clone(named), func(u store.Staged) bool { return spared[joblog.JobOf(u.Key)] })
	if err := v.owner.Store.Discard(ctx, uploads); err != nil || len(uploads) < len(named) {
		return err
	}
	return v.remove(ctx)
}

// read returns nothing if the inventory has no seal, or has been removed. check must fail if the reader
// has lost the location: the emptying that took one copy must not make it use up the next job's.
func (v inventory) read(ctx context.Context, check func(context.Context) error) ([]store.Staged, error) {
	if seals, err := v.owner.stagedAt(ctx, v.sealKey()); len(seals) == 0 {
		return nil, err
	}
	for _, key := range v.listKeys() {
		if uploads, err := v.readList(ctx, key); !errors.Is(err, store.ErrNotFound) {
			return uploads, err
		}
		if err := check(ctx); err != nil {
			return nil, err
		}
	}
	return nil, v.checkRemoved(ctx)
}

// readList returns store.ErrNotFound for a copy that is damaged too, since it is as good as gone.
func (v inventory) readList(ctx context.Context, key string) ([]store.Staged, error) {
	o := v.owner
	lists, err := o.stagedAt(ctx, key)
	if err != nil {
		return nil, err
	}
	for _, list := range lists { // all but one are empty, and were begun by a repeated request
		if err := o.Store.Publish(ctx, list); unlessNotFound(err) != nil && !errors.Is(err, store.ErrDamaged) {
			return nil, err
		}
	}
	data, err := o.Store.Get(ctx, key)
	if unlessHeldBack(err) != nil {
		return nil, err
	}
	return parseList(data)
}

// checkRemoved refuses the location if a marker has outlived its list: a job
// published the list, and the location was emptied before that job had used it.
func (v inventory) checkRemoved(ctx context.Context) error {
	s := v.owner.Store
	marked, err := v.isMarked(ctx)
	if marked {
		return refusal("an earlier job may still publish files in %s, and the list of them was deleted or damaged: choose another output location, "+
			"or make sure that no earlier job is running and abort the unfinished uploads of %s", s.URL(""), s.URL(markerKey))
	}
	return err
}

// removeIfPublished needs no list: once the owner's log is published, every file that an earlier
// inventory names has appeared or been destroyed. Reading the list would expose it to an emptying.
func (v inventory) removeIfPublished(ctx context.Context) error {
	log, err := v.owner.ReadLog(ctx)
	if err != nil {
		return err
	}
	if m, err := readManifest(ctx, v.owner.Store); !m.describes(log) {
		return err
	}
	return v.remove(ctx)
}

// remove takes the marker first, so that it never stands without its list.
func (v inventory) remove(ctx context.Context) error {
	s := v.owner.Store
	if err := s.Discard(ctx, []store.Staged{v.marker}); errors.Is(err, fs.ErrPermission) {
		return v.unseal(ctx)
	} else if err != nil {
		return err
	}
	if v.staged != nil {
		return errors.Join(s.Discard(ctx, v.staged), s.Remove(ctx, v.listKeys()))
	}
	err := store.DiscardUnder(ctx, s, v.sealKey())
	for _, key := range v.listKeys() {
		err = errors.Join(err, store.DiscardUnder(ctx, s, key))
	}
	return errors.Join(err, s.Remove(ctx, v.listKeys()))
}

// unseal is for a job that may not abort uploads. It ends the seal by publishing it, so that no later job reads the list.
func (v inventory) unseal(ctx context.Context) error {
	seals, err := v.owner.stagedAt(ctx, v.sealKey())
	if len(seals) == 0 {
		return err
	}
	for _, seal := range seals {
		err = errors.Join(err, unlessNotFound(v.owner.Store.Publish(ctx, seal)))
	}
	return errors.Join(err, v.owner.Store.Remove(ctx, []string{v.sealKey()}))
}
