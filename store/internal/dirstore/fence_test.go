package dirstore

import (
	"context"
	"errors"
	"os"
	"slices"
	"testing"

	"lockstep/store/contract"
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

// refuseInFence is a removal that only the file server forbids.
func refuseInFence(ctx context.Context, s contract.Store, key string) error {
	return s.(Directory).removing(ctx, func(root *os.Root) error {
		return unlink(ctx, root, key, func(_, _ string) error { return os.ErrPermission })
	})
}

func TestARemovalThatIsRefusedUndoesThoseBeforeItUnlessItsFenceHasClosed(t *testing.T) {
	for _, closes := range []bool{false, true} {
		ctx := t.Context()
		s, err := Open(ctx, t.TempDir())
		if err := errors.Join(err, s.Put(ctx, "_SUCCESS", []byte("mark")), s.Put(ctx, "a", []byte("rows")), s.Put(ctx, "b")); err != nil {
			t.Fatal(err)
		}
		want, _ := s.List(ctx, "")
		err = s.WithFence(ctx, func(ctx context.Context) error {
			err := errors.Join(s.RemoveVersion(ctx, want[0]), s.Remove(ctx, []string{"a"}), refuseInFence(ctx, s, "b"))
			if closes {
				want, err = want[2:], errors.Join(err, s.CloseFences(ctx))
			}
			return err
		})
		same := func(a, b contract.Object) bool { return a.Key == b.Key && sameFile(a.Version, b.Version) }
		if left, _ := s.List(ctx, ""); !errors.Is(err, os.ErrPermission) || !slices.EqualFunc(left, want, same) {
			t.Errorf("%v is left in place of %v: %v", left, want, err)
		}
	}
}
