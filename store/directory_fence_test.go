package store

import (
	"context"
	"errors"
	"os"
	"testing"
)

func TestARemoverThatWakesLateLeavesWhatWasPutThereSince(t *testing.T) {
	s, err := Open(t.Context(), t.TempDir())
	if err := errors.Join(err, s.Put(t.Context(), "key", []byte("old"))); err != nil {
		t.Fatal(err)
	}
	old, _ := s.List(t.Context(), "key")
	for name, remove := range map[string]func(context.Context) error{
		"Remove":        func(ctx context.Context) error { return s.Remove(ctx, []string{"key"}) },
		"RemoveVersion": func(ctx context.Context) error { return s.RemoveVersion(ctx, old[0]) },
	} {
		looks, refusal := 0, errors.New("the second look")
		err := s.WithFence(t.Context(), func(ctx context.Context) error {
			if looks++; looks > 1 {
				return refusal
			}
			return errors.Join(s.CloseFences(t.Context()), remove(ctx))
		})
		if _, gone := s.Get(t.Context(), "key"); gone != nil || !errors.Is(err, refusal) {
			t.Errorf("%s: %v, and then %v", name, err, gone)
		}
	}
	if _, err := os.Lstat(s.URL("_lockstep")); err == nil {
		t.Error("the bins are still there")
	}
}

func TestAFencedRemovalTakesEveryLinkToAFileAndNoDirectory(t *testing.T) {
	ctx := t.Context()
	s, err := Open(ctx, t.TempDir())
	if err := errors.Join(err, s.Put(ctx, "a"), s.Put(ctx, "dir/kept"), os.Link(s.URL("a"), s.URL("b"))); err != nil {
		t.Fatal(err)
	}
	err = s.WithFence(ctx, func(ctx context.Context) error { return s.Remove(ctx, []string{"a", "b", "absent", "dir"}) })
	if left, _ := s.List(ctx, ""); err == nil || len(left) != 1 || left[0].Key != "dir/kept" {
		t.Errorf("%v is left: %v", left, err)
	}
}
