package joblog

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lockstep/internal/proto/wire"
	"lockstep/store"
)

// FuzzLog reads each line as a stored entry, and as the inside of one whose
// hash is right.
func FuzzLog(f *testing.F) {
	f.Add(fmt.Appendf(nil, `{"version":%[1]d,"number":1,"takeover":{"ranks":1},"next":{"label":"first"}}
{"version":%[1]d,"number":2,"redo":{"round":1,"from":1}}
{"version":%[1]d,"number":3,"takeover":{"ranks":1}}
{"version":%[1]d,"number":4,"save":{"round":1,"attempt":1,"checkpoints":[{"files":[{"rows":1}]}]},"next":{"commit":true}}`, version))
	f.Fuzz(func(t *testing.T, data []byte) {
		var h History
		for line := range bytes.SplitSeq(data, []byte("\n")) {
			openEnvelope(line)
			stored, _ := json.Marshal(envelope{store.Hash(line), line})
			if e, err := openEnvelope(stored); err != nil || h.Apply(e) != nil {
				return
			}
			h.Report()
			h.Files()
		}
	})
}

// distantStore has a log of so many entries, and takes as long as S3 over each read.
type distantStore struct {
	store.Store
	entries map[string][]byte
	broken  string
	reads   atomic.Int64
	mu      sync.Mutex
}

func newDistantStore(t *testing.T, entries uint32) *distantStore {
	s := &distantStore{entries: map[string][]byte{}}
	for n := uint32(1); n <= entries; n++ {
		e := Entry{Number: n, Job: 1, Floors: []wire.Peer{{Incarnation: wire.Incarnation(n)}}}
		if n == 1 {
			e.Takeover, e.Next = &Takeover{}, &Plan{}
		}
		if err := Write(t.Context(), s, e); err != nil {
			t.Fatal(err)
		}
	}
	return s
}

func (s *distantStore) Create(_ context.Context, key string, data []byte) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.entries[key] != nil {
		return store.ErrExists
	}
	s.entries[key] = data
	return nil
}

func (s *distantStore) Get(_ context.Context, key string) ([]byte, error) {
	s.reads.Add(1)
	time.Sleep(30 * time.Millisecond)
	if key == s.broken {
		return nil, store.ErrSilent
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if data, ok := s.entries[key]; ok {
		return data, nil
	}
	return nil, store.ErrNotFound
}

func TestALongLogIsReadWellBeforeTheWorkersGiveUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const entries = 5000
		s, h, began := newDistantStore(t, entries), History{Job: 1}, time.Now()
		if err := h.CatchUp(t.Context(), s); err != nil || len(h.Entries) != entries || time.Since(began) > 5*time.Second {
			t.Errorf("read %d entries in %v: %v", len(h.Entries), time.Since(began), err)
		}
		// A standby does this twice a second.
		s.reads.Store(0)
		if err := h.CatchUp(t.Context(), s); err != nil || s.reads.Load() != 2 { // one for each of the next entry's objects
			t.Errorf("%d reads to find nothing new: %v", s.reads.Load(), err)
		}
	})
}

func TestALogEndsAtItsFirstGapOrErrorWhateverWasReadAhead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for n := uint32(100); n < 120; n++ {
			s, h := newDistantStore(t, 200), History{Job: 1}
			s.broken = CopyKey(1, n)
			if err := h.CatchUp(t.Context(), s); !errors.Is(err, store.ErrSilent) || h.Next() != n {
				t.Errorf("entry %d cannot be read: stopped at %d with %v", n, h.Next(), err)
			}
			delete(s.entries, Key(1, n-1))
			delete(s.entries, CopyKey(1, n-1))
			h = History{Job: 1}
			if err := h.CatchUp(t.Context(), s); err != nil || h.Next() != n-1 {
				t.Errorf("entry %d is not there: stopped at %d with %v", n-1, h.Next(), err)
			}
		}
	})
}

// A round is saved for the first time only once, so a job cannot go back for ever.
func TestRollbacksAreCountedAnewOnlyWhenTheJobGetsFurtherThanEver(t *testing.T) {
	save := func(round wire.Round) Entry { return Entry{Save: &Save{Attempt: wire.Attempt{Round: round}}} }
	back := Entry{Redo: &Redo{From: 1, Lost: "key"}}
	var h History
	for i, then := range []struct {
		entries []Entry
		want    int
	}{
		{[]Entry{save(1), save(2), back}, 1},
		{[]Entry{save(1), back}, 2},
		{[]Entry{save(1), {Takeover: &Takeover{}}, save(2), back}, 3},
		{[]Entry{save(1), save(2), save(3), back}, 1},
		{[]Entry{{Takeover: &Takeover{Resumed: true}}, save(1), back, save(1), save(2), back}, 2},
		{[]Entry{save(3), {Next: &Plan{Commit: true}}, back, save(3), save(4), back}, 4},
	} {
		h.Entries = append(h.Entries, then.entries...)
		if got := h.Rollbacks(1); got != then.want {
			t.Errorf("after part %d of the log: %d rollbacks, want %d", i, got, then.want)
		}
	}
}
