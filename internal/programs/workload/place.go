package workload

import (
	"bytes"
	"cmp"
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

// checkPlace fails unless the tables' place is empty, or has only this very gen's marks and files. It reports which.
func (s Spec) checkPlace(ctx context.Context, out store.Store) (isEmpty bool, _ error) {
	marks, files, err := s.holdings(ctx, out)
	switch {
	case err != nil || len(marks)+len(files) == 0:
		return err == nil, err
	case len(marks) == 0:
		return false, holdsFiles(out, files[0])
	}
	if isOwn, err := s.ownsMarks(ctx, out, marks); err != nil || isOwn && s.foreign(files) == "" {
		return false, err
	}
	return false, isAnothers(out, marks[0])
}

// Taken is the error for a place that another gen has, or that holds other files.
type Taken struct{ error }

func holdsFiles(out store.Store, key string) error {
	return Taken{fmt.Errorf("%s holds files already: remove it, or choose another place", out.URL(tableOf(key)))}
}

func isAnothers(out store.Store, key string) error {
	return Taken{fmt.Errorf("%s is a table of a gen that has not finished, and this command cannot go on with it: "+
		"wait for that gen or run its command again, remove its tables, or choose another place", out.URL(tableOf(key)))}
}

// ownsMarks reports whether none of some marks is another gen's.
func (s Spec) ownsMarks(ctx context.Context, out store.Store, marks []string) (bool, error) {
	for _, mark := range marks {
		text, err := out.Get(ctx, mark)
		if !errors.Is(err, store.ErrNotFound) && (err != nil || !bytes.Equal(text, s.markText())) {
			return false, err
		}
	}
	return true, nil
}

// foreign returns one of the keys that this gen does not write, or "".
func (s Spec) foreign(keys []string) string {
	own := map[string]bool{}
	for _, f := range s.files() {
		own[f.key] = true
	}
	if i := slices.IndexFunc(keys, func(key string) bool { return !own[key] }); i >= 0 {
		return keys[i]
	}
	return ""
}

func tableOf(key string) string {
	name, _, _ := strings.Cut(key, "/")
	return name
}

// begin marks the tables as unfinished. Marks are written once, so of different gens only one gets the place.
// Equal ones may share it, since they write the same rows.
func (s Spec) begin(ctx context.Context, out store.Store) error {
	wasEmpty, err := s.checkPlace(ctx, out)
	if err != nil {
		return err
	}
	for _, t := range s.tables() {
		if err := out.Create(ctx, t.mark(), s.markText()); errors.Is(err, store.ErrExists) {
			return isAnothers(out, t.mark())
		} else if err != nil {
			return err
		}
	}
	_, files, err := s.holdings(ctx, out)
	if err != nil || !wasEmpty || len(files) == 0 {
		return err
	}
	// Either an equal gen is quick, or another has come and gone before the marks.
	if s.foreign(files) == "" {
		there := slices.DeleteFunc(s.files(), func(f file) bool { return !slices.Contains(files, f.key) })
		if err := s.write(ctx, out, there, func(int64) {}); !errors.Is(err, errAnotherFile) {
			return err
		}
	}
	return cmp.Or(s.unmark(ctx, out), holdsFiles(out, files[0]))
}

// finish removes the marks if every file is there, and no other.
func (s Spec) finish(ctx context.Context, out store.Store) error {
	_, files, err := s.holdings(ctx, out)
	if err != nil {
		return err
	}
	if key := s.foreign(files); key != "" {
		return fmt.Errorf("%s is no file of this gen, and would be read with them: remove it, and run the command again", out.URL(key))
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

// unmark leaves another gen's marks.
func (s Spec) unmark(ctx context.Context, out store.Store) error {
	for _, t := range slices.Backward(s.tables()) { // The first decides whose the place is.
		isOwn, err := s.ownsMarks(ctx, out, []string{t.mark()})
		if isOwn {
			err = out.Delete(ctx, t.markPrefix())
		}
		if err != nil {
			return err
		}
	}
	return nil
}
