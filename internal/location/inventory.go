package location

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"lockstep/internal/joblog"
	"lockstep/store"
)

// markerKey is where a new job looks for earlier jobs that may be publishing.
const markerKey = joblog.WorkPrefix + "publishing"

// An inventory tells a later job which uploads to destroy, in a store that lists
// an upload only under its exact key, as MinIO does. It must outlive the emptying
// of the location, so it is made of uploads itself. They are staged in this order:
//
//   - The marker has a key that every job knows. Its id gives the other two keys.
//   - The list names the job's files. To read it, a later job publishes it.
//   - The seal says that the list is whole. The job then reads its claim, so
//     one that has left no seal will see that the location is no longer its own.
type inventory struct {
	owner  *Owner
	marker store.Staged
}

func (v inventory) listKey() string {
	return fmt.Sprintf("%s-%.16x", markerKey, sha256.Sum256([]byte(v.marker.ID())))
}

func (v inventory) sealKey() string { return v.listKey() + "-sealed" }

// canList reports whether a later job would find files without knowing their keys.
// It says no of any store if the one that it looks for has been published or lost.
func (o *Owner) canList(ctx context.Context, files []joblog.File) (bool, error) {
	if len(files) == 0 {
		return true, nil
	}
	key := files[len(files)-1].Key
	found, err := o.Store.ListStaged(ctx, key[:len(key)-1])
	return len(found) > 0, err
}

// publishWithInventory leaves an inventory for as long as a file might still appear.
func (o *Owner) publishWithInventory(ctx context.Context, log *joblog.History) error {
	marker, err := o.stage(ctx, markerKey, nil)
	if err != nil {
		return err
	}
	v := inventory{o, marker}
	if err := v.write(ctx, log); err != nil {
		_ = v.remove(ctx)
		return err
	}
	if err := o.publishEach(ctx, log.Files()); err != nil {
		return err
	}
	return v.remove(ctx)
}

// write stages the list and the seal, and then checks the claim and the log.
func (v inventory) write(ctx context.Context, log *joblog.History) error {
	var uploads []store.Staged
	for _, f := range log.Files() {
		uploads = append(uploads, store.Staged{Key: f.Key, Handle: f.ID()})
	}
	if _, err := v.owner.stage(ctx, v.listKey(), uploads); err != nil {
		return err
	}
	if _, err := v.owner.stage(ctx, v.sealKey(), nil); err != nil {
		return err
	}
	marked, err := v.isMarked(ctx)
	if err == nil && !marked {
		err = fmt.Errorf("the store does not list the upload of %s: %w", v.owner.Store.URL(markerKey), store.ErrNotFound)
	}
	return cmp.Or(v.owner.checkInCharge(ctx, log), err)
}

func (v inventory) isMarked(ctx context.Context) (bool, error) {
	markers, err := v.owner.stagedAt(ctx, markerKey)
	return slices.ContainsFunc(markers, func(m store.Staged) bool { return m.ID() == v.marker.ID() }), err
}

// discardFiles destroys the uploads that the inventory names, and then the inventory.
func (v inventory) discardFiles(ctx context.Context) error {
	uploads, err := v.read(ctx)
	if err != nil {
		return err
	}
	if err := v.owner.Store.Discard(ctx, uploads); err != nil {
		return err
	}
	return v.remove(ctx)
}

// read returns nothing if the inventory has no seal, or has been removed.
func (v inventory) read(ctx context.Context) (uploads []store.Staged, _ error) {
	o := v.owner
	if seals, err := o.stagedAt(ctx, v.sealKey()); len(seals) == 0 {
		return nil, err
	}
	lists, err := o.stagedAt(ctx, v.listKey())
	if err != nil {
		return nil, err
	}
	for _, list := range lists { // all but one are empty, and were begun by a repeated request
		if err := o.Store.Publish(ctx, list); err != nil && !errors.Is(err, store.ErrNotFound) {
			return nil, err
		}
	}
	data, err := o.Store.Get(ctx, v.listKey())
	if errors.Is(err, store.ErrNotFound) {
		return nil, v.checkRemoved(ctx)
	}
	if err == nil {
		err = json.Unmarshal(data, &uploads)
	}
	return uploads, err
}

// checkRemoved refuses the location if a marker has outlived its list: a job
// published the list, and the location was emptied before that job had used it.
func (v inventory) checkRemoved(ctx context.Context) error {
	s := v.owner.Store
	marked, err := v.isMarked(ctx)
	if marked {
		return refusal("an earlier job may still publish files in %s, and the list of them was deleted: choose another output location, "+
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
	if err := s.Discard(ctx, []store.Staged{v.marker}); err != nil {
		return err
	}
	return errors.Join(store.DiscardUnder(ctx, s, v.sealKey()), store.DiscardUnder(ctx, s, v.listKey()), s.Remove(ctx, []string{v.listKey()}))
}
