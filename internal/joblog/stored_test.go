package joblog

import (
	"encoding/json"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"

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
				if err := Write(t.Context(), s, Entry{Number: 2, Job: 7, Takeover: &Takeover{}}); err != nil {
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
			if err := errors.Join(h.CatchUp(t.Context(), s), h.Mend(t.Context(), s)); err != nil || h.Leader == nil {
				t.Fatalf("format %d does not open: %v", format, err)
			}
			delete(s.entries, Key(1, 1))
			if e, err := Read(t.Context(), s, 1, 1); err != nil || e.Format != format {
				t.Errorf("the copy of format %d has format %d: %v", format, e.Format, err)
			}
		}
	})
}
