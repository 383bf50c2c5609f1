package store

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// A slowSink takes a minute to answer. The first try at the part that is stuck is never sent whole.
type slowSink struct {
	sink
	mu    sync.Mutex
	stuck int
	parts [4][]byte
	kept  int
}

func (s *slowSink) write(ctx context.Context, p part) error {
	s.mu.Lock()
	stuck := p.index == s.stuck
	if stuck {
		s.stuck = -1
	}
	s.mu.Unlock()
	if stuck {
		<-ctx.Done()
	}
	if err := p.deliver(); err != nil {
		return err
	}
	if s.parts[p.index] != nil {
		return errors.New("a part's number was used again, and the earlier request may land later")
	}
	s.parts[p.index] = slices.Concat(p.data...)
	return sleep(ctx, time.Minute)
}

func (s *slowSink) truncate(parts int, _ int64) error {
	s.kept = parts
	return nil
}

func (*slowSink) handle() string { return "" }

func TestACutKeepsThePartsBeforeTheFirstThatWasNotSentWhole(t *testing.T) {
	const parts = 4
	data, tail := make([]byte, (parts-1)*smallestPart+100), bytes.Repeat([]byte("tail"), smallestPart/2)
	_, _ = rand.Read(data)
	for stuck := range parts + 1 {
		synctest.Test(t, func(t *testing.T) {
			to := &slowSink{stuck: stuck}
			u := newUpload(t.Context(), NewClient(Limits{LinkRate: 1e6}), "k", to)
			time.AfterFunc(time.Second, u.Cut)
			_, _ = u.Write(data)
			staged, err := u.Finish()
			want, stored := data, to.parts[:]
			if stuck < parts {
				kept, resumeErr := u.Resume()
				if !errors.Is(err, ErrCut) || resumeErr != nil || kept != int64(stuck*smallestPart) {
					t.Fatalf("with part %d stuck, Finish returned %v, and Resume %d and %v", stuck, err, kept, resumeErr)
				}
				_, _ = u.Write(tail)
				staged, err = u.Finish()
				want, stored = slices.Concat(data[:kept], tail), to.parts[:to.kept+1]
			}
			if err != nil || staged.Size != int64(len(want)) || staged.Hash != Hash(want) || !bytes.Equal(slices.Concat(stored...), want) {
				t.Errorf("with part %d stuck, %+v (error %v) is not what was kept and then written", stuck, staged, err)
			}
		})
	}
}
