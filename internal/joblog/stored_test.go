package joblog

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"

	"lockstep/internal/proto/wire"
	"lockstep/store"
)

func TestTheLossOfAnEntryNeitherFreesItsNumberNorLiftsItsBar(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, h := newDistantStore(t, 2), History{Job: 1}
		delete(s.entries, Key(1, 2))
		if err := Write(t.Context(), s, Entry{Number: 2, Job: 1, Takeover: &Takeover{}}); !errors.Is(err, store.ErrExists) {
			t.Errorf("a late writer gets %v", err)
		}
		if err := h.CatchUp(t.Context(), s); err != nil || h.Floor(0) != 2 || h.Epoch != 1 {
			t.Errorf("the log has the floor %d and the epoch %d: %v", h.Floor(0), h.Epoch, err)
		}
	})
}

func TestAnEntryOutlastsAnotherEntrysBytesInEitherOfItsObjects(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, key := range []string{Key(1, 2), CopyKey(1, 2)} {
			for _, other := range []string{Key(1, 1), Key(7, 2)} {
				s, h := newDistantStore(t, 3), History{Job: 1}
				if err := errors.Join(Write(t.Context(), s, Entry{Number: 1, Job: 7}), Write(t.Context(), s, Entry{Number: 2, Job: 7, Takeover: &Takeover{}})); err != nil {
					t.Fatal(err)
				}
				s.entries[key] = s.entries[other]
				if err := h.CatchUp(t.Context(), s); err != nil || len(h.Entries) != 3 {
					t.Errorf("with %s in %s, the log has %d entries: %v", other, key, len(h.Entries), err)
				}
			}
		}
	})
}

func TestALogWithoutCopiesOpensAndIsGivenThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, format := range []int{4, 5, 6} {
			s, h := newDistantStore(t, 0), History{Job: 1}
			body := fmt.Appendf(nil, `{"version":%d,"number":1,"job":"1","takeover":{"ranks":1},"next":{}}`, format)
			s.entries[Key(1, 1)], _ = json.Marshal(envelope{store.Hash(body), body})
			if err := errors.Join(h.CatchUp(t.Context(), s), h.Mend(t.Context(), s, false)); err != nil || h.Leader == nil {
				t.Fatalf("format %d does not open: %v", format, err)
			}
			delete(s.entries, Key(1, 1))
			if e, err := Read(t.Context(), s, 1, 1); err != nil || e.Format != format {
				t.Errorf("the copy of format %d has format %d: %v", format, e.Format, err)
			}
		}
	})
}

func TestAMendedEntryOutlastsASecondFault(t *testing.T) {
	harms := map[string]func(s *distantStore, key string){
		"lost":    func(s *distantStore, key string) { delete(s.entries, key) },
		"damaged": func(s *distantStore, key string) { s.entries[key] = []byte("{") },
	}
	synctest.Test(t, func(t *testing.T) {
		for key, twin := range map[string]string{Key(1, 2): CopyKey(1, 2), CopyKey(1, 2): Key(1, 2)} {
			for first, harm := range harms {
				for second, again := range harms {
					s, h, later := newDistantStore(t, 3), History{Job: 1}, History{Job: 1}
					harm(s, key)
					err := errors.Join(h.CatchUp(t.Context(), s), h.Mend(t.Context(), s, key == Key(1, 2)))
					again(s, twin)
					if err = errors.Join(err, later.CatchUp(t.Context(), s)); err != nil || len(later.Entries) != 3 {
						t.Errorf("%s is %s, and then its twin is %s. The log has %d entries: %v", key, first, second, len(later.Entries), err)
					}
				}
			}
		}
	})
}

// branch returns a log in which a coordinator has written entries 2 and 3, and the one that it would write next.
func branch(t *testing.T, nonce string) (*distantStore, Entry) {
	s, h, bar := newDistantStore(t, 1), History{Job: 1}, Entry{Floors: []wire.Peer{{Incarnation: 9}}}
	err := h.CatchUp(t.Context(), s)
	for _, e := range []Entry{{Takeover: &Takeover{Nonce: nonce}}, bar} {
		e = h.AsNext(e)
		err = errors.Join(err, Write(t.Context(), s, e), h.Apply(e))
	}
	if err != nil {
		t.Fatal(err)
	}
	return s, h.AsNext(bar)
}

// restoredAtWrite is a store that gets other contents just before it is written to.
type restoredAtWrite struct {
	*distantStore
	restored *distantStore
}

func (s restoredAtWrite) Create(ctx context.Context, key string, data []byte) error {
	s.entries = s.restored.entries
	return s.distantStore.Create(ctx, key, data)
}

func TestAnEntryCountsOnlyAfterTheOneThatItsWriterKnew(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		others, _ := branch(t, "restored")
		for name, s := range map[string]*distantStore{"another run's log": others, "an older log": newDistantStore(t, 1)} {
			own, next := branch(t, "frozen")
			before := len(s.entries)
			if err := Write(t.Context(), s, next); err == nil || len(s.entries) != before {
				t.Errorf("%s has grown from %d objects to %d: %v", name, before, len(s.entries), err)
			}
			if Write(t.Context(), restoredAtWrite{own, s}, next) == nil {
				t.Errorf("an entry counts that has slipped into %s", name)
			}
		}
		if h := (History{Job: 1}); h.CatchUp(t.Context(), others) == nil {
			t.Error("a reader takes it")
		}
	})
}

func (s *distantStore) URL(key string) string { return key }

func (s *distantStore) WithFence(context.Context, func(context.Context) error) error {
	return errors.ErrUnsupported
}

// rolledBack loses some objects just before a key is written. They are back by the next fence if it says so.
type rolledBack struct {
	store.Store
	at       string
	loses    []string
	comeBack bool
}

func (s rolledBack) Create(ctx context.Context, key string, data []byte) (err error) {
	if key == s.at {
		err = s.Remove(ctx, s.loses)
	}
	return errors.Join(err, s.Store.Create(ctx, key, data))
}

func (s rolledBack) WithFence(ctx context.Context, remove func(context.Context) error) (err error) {
	if s.comeBack {
		err = s.Put(ctx, s.loses[0])
	}
	return errors.Join(err, s.Store.WithFence(ctx, remove))
}

func TestAnEntryThatIsWrittenAsTheStoreGoesBackLeavesNoGap(t *testing.T) {
	for _, at := range []string{Key(1, 3), CopyKey(1, 3)} {
		for _, comeBack := range []bool{false, true} {
			ctx := t.Context()
			s, err := store.Open(ctx, t.TempDir())
			if err := errors.Join(err, Write(ctx, s, Entry{Number: 1, Job: 1}), Write(ctx, s, Entry{Number: 2, Job: 1})); err != nil {
				t.Fatal(err)
			}
			err = Write(ctx, rolledBack{s, at, []string{Key(1, 2), CopyKey(1, 2), Key(1, 3)}, comeBack}, Entry{Number: 3, Job: 1})
			if stays := Find(ctx, s, 1, 3) == nil; !errors.Is(err, ErrGone) || stays != comeBack || Find(ctx, s, 1, 1) != nil {
				t.Errorf("at %s, with a gap that closes: %v, the entry stays: %v, and its writer gets %v", at, comeBack, stays, err)
			}
		}
	}
}
