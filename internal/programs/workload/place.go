package workload

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"lockstep/internal/data/listing"
	"lockstep/store"
)

// markPrefix is that of an object which a table has while it is being written. Lockstep reads no such table.
func (t table) markPrefix() string { return t.name + "/" + listing.GensWork + "/" }

func (t table) mark() string { return t.markPrefix() + "unfinished" }

// checkPlace reports whether the tables' place is empty, but for so many marks in each.
func (s Spec) checkPlace(ctx context.Context, out store.Store, marks int) error {
	for _, t := range s.tables() {
		found, err := out.List(ctx, t.name+"/")
		switch marked := slices.ContainsFunc(found, func(o store.Object) bool { return o.Key == t.mark() }); {
		case err != nil:
			return err
		case marked && len(found) > marks:
			return fmt.Errorf("%s is a table of a gen that has not finished: wait for that, remove it, or choose another place", out.URL(t.name))
		case !marked && len(found) > 0:
			return fmt.Errorf("%s holds files already: remove it, or choose another place", out.URL(t.name))
		}
	}
	return nil
}

// begin marks the tables as unfinished.
func (s Spec) begin(ctx context.Context, out store.Store) (err error) {
	for _, t := range s.tables() {
		err = errors.Join(err, out.Put(ctx, t.mark()))
	}
	return err
}

// finish removes the marks if every file is there.
func (s Spec) finish(ctx context.Context, out store.Store) error {
	present := map[string]bool{}
	for _, t := range s.tables() {
		found, err := out.List(ctx, t.name+"/")
		if err != nil {
			return err
		}
		for _, o := range found {
			present[o.Key] = true
		}
	}
	for _, f := range s.files() {
		if !present[f.key] {
			return fmt.Errorf("%s was written, but is not there: see that all workers share that place, remove the tables, and begin again", out.URL(f.key))
		}
	}
	return s.unmark(ctx, out)
}

// GiveBack is for a gen that has no writer left, as after a refusal. It removes the marks if no file has been written.
func (s Spec) GiveBack(ctx context.Context) {
	if out, err := store.Open(ctx, s.Out); err == nil && s.checkPlace(ctx, out, 1) == nil {
		_ = s.unmark(ctx, out) // The refusal is what the user needs to hear.
	}
}

func (s Spec) unmark(ctx context.Context, out store.Store) (err error) {
	for _, t := range s.tables() {
		err = errors.Join(err, out.Delete(ctx, t.markPrefix()))
	}
	return err
}
