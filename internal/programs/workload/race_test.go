package workload

import (
	"context"
	"errors"
	"os"
	"slices"
	"testing"

	"lockstep/store"
)

// overtaken lets something happen between a gen's look at its place and its first mark.
type overtaken struct {
	store.Store
	by func()
}

func (o *overtaken) Create(ctx context.Context, key string, data []byte) error {
	by := o.by
	o.by = func() {}
	by()
	return o.Store.Create(ctx, key, data)
}

func TestOfTwoGensThatFindAPlaceEmptyOnlyOneGetsIt(t *testing.T) {
	for name, c := range map[string]struct {
		variants int64
		seed     uint64
		finishes bool
	}{
		"begun": {300, 2, false}, "finished and smaller": {100, 2, true}, "finished and larger": {500, 2, true}, "of the same size": {300, 2, true},
	} {
		t.Run(name, func(t *testing.T) {
			ctx, late := t.Context(), Spec{Out: t.TempDir(), Variants: 300, Samples: 45, Seed: 1, FileRows: 100}
			first := late
			first.Variants, first.Seed = c.variants, c.seed
			out, err := store.Open(ctx, late.Out)
			if err != nil {
				t.Fatal(err)
			}
			var marks, files []string
			err = late.begin(ctx, &overtaken{out, func() {
				if c.finishes {
					err = Generate(ctx, first)
				} else {
					err = first.begin(ctx, out)
				}
				if marks, files, _ = first.holdings(ctx, out); err != nil {
					t.Error(err)
				}
			}})
			if late.GiveBack(ctx); !errors.As(err, &Taken{}) {
				t.Errorf("the later one got %v", err)
			}
			if marksNow, filesNow, _ := first.holdings(ctx, out); !slices.Equal(marks, marksNow) || !slices.Equal(files, filesNow) {
				t.Errorf("the first had %q and %q, and now has %q and %q", marks, files, marksNow, filesNow)
			}
		})
	}
}

func TestAGenDoesNotFinishBesideAnothersFile(t *testing.T) {
	ctx, s := t.Context(), Spec{Out: t.TempDir(), Variants: 20, Samples: 3}
	out, err := store.Open(ctx, s.Out)
	if err != nil {
		t.Fatal(err)
	}
	stray := s.Out + "/variants/part-00007.parquet"
	if err := errors.Join(s.begin(ctx, out), s.write(ctx, out, s.files(), func(int64) {}), os.WriteFile(stray, nil, 0o666)); err != nil {
		t.Fatal(err)
	}
	if s.finish(ctx, out) == nil {
		t.Error("it has finished")
	}
	if err := errors.Join(os.Remove(stray), Generate(ctx, s)); err != nil {
		t.Errorf("the advice leads to %v", err)
	}
}

// failsOnce stands for a gen that is killed between the removals of its marks.
type failsOnce struct {
	store.Store
	deletes int
}

func (f *failsOnce) Delete(ctx context.Context, prefix string) error {
	if f.deletes++; f.deletes == 2 {
		return store.ErrUnavailable
	}
	return f.Store.Delete(ctx, prefix)
}

func TestAGenThatEndsBetweenItsMarksLeavesItsSeed(t *testing.T) {
	ctx, s := t.Context(), Spec{Out: t.TempDir(), Variants: 20, Samples: 3, Seed: 7}
	out, err := store.Open(ctx, s.Out)
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(s.begin(ctx, out), s.write(ctx, out, s.files(), func(int64) {})); err != nil || s.finish(ctx, &failsOnce{Store: out}) == nil {
		t.Fatalf("it did not come as far as that: %v", err)
	}
	if seed, found := s.UnfinishedSeed(ctx); seed != s.Seed || !found {
		t.Errorf("its seed is %d", seed)
	}
}

func TestALateWorkerAddsNothingToAnotherGensTables(t *testing.T) {
	ctx, old := t.Context(), Spec{Out: t.TempDir(), Variants: 300, Samples: 45, Seed: 1, FileRows: 100}
	next := Spec{Out: old.Out, Variants: 20, Samples: 3}
	out, err := store.Open(ctx, old.Out)
	if err != nil {
		t.Fatal(err)
	}
	for _, step := range []func() error{func() error { return next.begin(ctx, out) }, func() error { return Generate(ctx, next) }} {
		if err := step(); err != nil {
			t.Fatal(err)
		}
		err := old.write(ctx, out, old.files()[2:3], func(int64) {})
		if _, files, _ := next.holdings(ctx, out); err == nil || next.foreign(files) != "" {
			t.Errorf("it ended with %v, and the tables have %q", err, files)
		}
	}
}
