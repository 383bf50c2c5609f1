package workload

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"path"

	tables "lockstep/internal/data/table"
	"lockstep/store"
)

// mark is the key of an object that holds the Spec while a table is being written. Lockstep reads no table that has one.
func (t table) mark() string { return t.name + "/" + tables.GensWork + "/spec.json" }

// Unfinished returns the Spec with which the tables in s.Out were begun, or nil if they are finished or absent.
func (s Spec) Unfinished(ctx context.Context) (*Spec, error) {
	out, err := store.Open(ctx, s.Out)
	if err != nil {
		return nil, err
	}
	for _, t := range s.tables() {
		data, err := out.Get(ctx, t.mark())
		if errors.Is(err, store.ErrNotFound) {
			continue
		} else if err != nil {
			return nil, err
		}
		var begun Spec
		if err := json.Unmarshal(data, &begun); err != nil {
			return nil, fmt.Errorf("%s is damaged, so remove its table: %w", out.URL(t.mark()), err)
		}
		begun.Out = s.Out
		return &begun, nil
	}
	return nil, nil
}

// checkPlace reports whether the tables' place is free, or has these very tables unfinished.
func (s Spec) checkPlace(ctx context.Context) error {
	if begun, err := s.Unfinished(ctx); err != nil || begun != nil && *begun == s {
		return err
	} else if begun != nil {
		return fmt.Errorf("%s holds unfinished tables of another command: repeat that, remove them, or choose another place", s.Out)
	}
	out, err := store.Open(ctx, s.Out)
	if err != nil {
		return err
	}
	for _, t := range s.tables() {
		found, err := out.List(ctx, t.name+"/")
		if err != nil {
			return err
		}
		if len(found) > 0 {
			return fmt.Errorf("%s holds files already: remove it, or choose another place", out.URL(t.name))
		}
	}
	return nil
}

// begin marks the tables as unfinished.
func (s Spec) begin(ctx context.Context, out store.Store) error {
	data, err := json.Marshal(s)
	for _, t := range s.tables() {
		if err == nil {
			err = out.Put(ctx, t.mark(), data)
		}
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
			return fmt.Errorf("%s was written, but is not there: see that all workers share that place, and repeat the command", out.URL(f.key))
		}
	}
	var err error
	for _, t := range s.tables() {
		err = errors.Join(err, out.Delete(ctx, path.Dir(t.mark())+"/"))
	}
	return err
}
