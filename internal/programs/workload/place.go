package workload

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"lockstep/internal/data/listing"
	"lockstep/store"
)

// markPrefix is that of an object which a table has while it is being written. Lockstep reads no such table.
func (t table) markPrefix() string { return t.name + "/" + listing.GensWork + "/" }

func (t table) mark() string { return t.markPrefix() + "unfinished" }

// markText is what the marks hold, so that only the same gen goes on with the tables.
func (s Spec) markText() []byte {
	s.Out = ""                 // The tables may have been moved.
	text, _ := json.Marshal(s) // It has only numbers and strings.
	return text
}

// UnfinishedSeed returns the seed of a gen that has not finished the tables, if there is one.
func (s Spec) UnfinishedSeed(ctx context.Context) (seed uint64, found bool) {
	out, err := store.Open(ctx, s.Out)
	if err != nil {
		return 0, false // Check reports that.
	}
	var earlier Spec
	text, err := out.Get(ctx, s.tables()[0].mark())
	found = err == nil && json.Unmarshal(text, &earlier) == nil
	return earlier.Seed, found
}

// holdings returns the keys in the tables' place.
func (s Spec) holdings(ctx context.Context, out store.Store) (marks, files []string, _ error) {
	for _, t := range s.tables() {
		found, err := out.List(ctx, t.name+"/")
		if err != nil {
			return nil, nil, err
		}
		for _, o := range found {
			if o.Key == t.mark() {
				marks = append(marks, o.Key)
			} else {
				files = append(files, o.Key)
			}
		}
	}
	return marks, files, nil
}

// checkPlace fails unless the tables' place is empty, or this very gen has written some of its files there.
// Until a gen has a file, it may still give the place back, so no other may join it.
func (s Spec) checkPlace(ctx context.Context, out store.Store) error {
	marks, files, err := s.holdings(ctx, out)
	switch {
	case err != nil || len(marks)+len(files) == 0:
		return err
	case len(marks) == 0:
		return fmt.Errorf("%s holds files already: remove it, or choose another place", out.URL(tableOf(files[0])))
	}
	text, err := out.Get(ctx, marks[0])
	if err != nil {
		return err
	}
	own := map[string]bool{}
	for _, f := range s.files() {
		own[f.key] = true
	}
	if len(files) == 0 || !bytes.Equal(text, s.markText()) || slices.ContainsFunc(files, func(key string) bool { return !own[key] }) {
		return fmt.Errorf("%s is a table of a gen that has not finished, and this command cannot go on with it: wait for that gen, remove its tables, or choose another place",
			out.URL(tableOf(marks[0])))
	}
	return nil
}

func tableOf(key string) string {
	name, _, _ := strings.Cut(key, "/")
	return name
}

// begin marks the tables as unfinished.
func (s Spec) begin(ctx context.Context, out store.Store) (err error) {
	for _, t := range s.tables() {
		err = errors.Join(err, out.Put(ctx, t.mark(), s.markText()))
	}
	return err
}

// finish removes the marks if every file is there.
func (s Spec) finish(ctx context.Context, out store.Store) error {
	_, files, err := s.holdings(ctx, out)
	if err != nil {
		return err
	}
	present := map[string]bool{}
	for _, key := range files {
		present[key] = true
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
	out, err := store.Open(ctx, s.Out)
	if err != nil {
		return
	}
	if _, files, err := s.holdings(ctx, out); err == nil && len(files) == 0 {
		_ = s.unmark(ctx, out) // The refusal is what the user needs to hear.
	}
}

func (s Spec) unmark(ctx context.Context, out store.Store) (err error) {
	for _, t := range s.tables() {
		err = errors.Join(err, out.Delete(ctx, t.markPrefix()))
	}
	return err
}
