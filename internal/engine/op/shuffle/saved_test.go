package shuffle

import (
	"context"
	"errors"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lockstep/internal/engine/place"
	"lockstep/internal/engine/split"
	"lockstep/store"
)

// shelves has what all ranks have saved.
type shelves struct {
	inUse   chan struct{}
	objects sync.Map // of [2][]byte, by saver, maker and number
	damaged bool
	lost    []int
	loaded  atomic.Int64 // sections
}

type shelf struct {
	*shelves
	*rank
}

func (s shelf) InUse() <-chan struct{} { return s.inUse }

func (s shelf) Lost(context.Context) iter.Seq[int] { return slices.Values(s.lost) }

func (s shelf) Put(ctx context.Context, maker, n int, head []byte, rest [][]byte) error {
	if err := sleep(ctx, 20*time.Millisecond); err != nil {
		return err
	}
	s.objects.Store([3]int{s.number, maker, n}, [2][]byte{head, slices.Concat(rest...)})
	return nil
}

func (s shelf) Find(ctx context.Context, maker, n int, ranks []int) ([]byte, func(offset, size int64, hash string) ([]byte, error)) {
	for _, rank := range ranks {
		if found, ok := s.objects.Load([3]int{rank, maker, n}); ok {
			object := found.([2][]byte)
			return object[0], func(offset, size int64, hash string) ([]byte, error) {
				data := object[1][offset:][:size]
				if s.damaged || store.Hash(data) != hash {
					return nil, errors.New("the object is damaged")
				}
				s.loaded.Add(1)
				return data, sleep(ctx, 20*time.Millisecond)
			}
		}
	}
	return nil, nil
}

// replace gives a rank a worker that has nothing, from the next begin on.
func (r *rank) replace() {
	size := r.cache.size
	r.cache, r.successor = NewCache(0), true
	r.cache.size = size
}

func TestASavedMorselIsNotReadAgain(t *testing.T) {
	for name, c := range map[string]struct{ inUse, damaged, rereads bool }{"saved": {true, false, false}, "not in use": {false, false, true}, "damaged": {true, true, true}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t, 6, 2, 500, 40)
				if w.shelves = (&shelves{inUse: make(chan struct{}), damaged: c.damaged}); c.inUse {
					close(w.shelves.inUse)
				}
				w.begin()
				w.check(w.finish())
				for _, r := range w.ranks {
					r.replace()
				}
				w.begin()
				other := &harvest{rank: w.ranks[1], buckets: split.BucketSpan{From: 3, To: 9}}
				if err := other.fetch(); err != nil {
					t.Fatal(err)
				}
				w.check([]*harvest{other})
				if w.check(w.finish()); w.reread.Load() > 0 != c.rereads {
					t.Errorf("%d rows were read again", w.reread.Load())
				}
			})
		})
	}
}

func TestAMakerThatSavesItsPiecesDoesNotSendThemToo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const ranks = 6
		w := newWorld(t, ranks, 1, 100, 80)
		w.Sizes.Pending, w.shelves = 1<<20, &shelves{inUse: make(chan struct{})}
		close(w.shelves.inUse)
		w.begin()
		if w.check(w.finish()); w.shelves.loaded.Load() != ranks*(ranks-1) {
			t.Errorf("%d sections were loaded", w.shelves.loaded.Load())
		}
	})
}

func TestALostMorselIsSavedOnceBeforeAnybodyAsksForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 6, 2, 500, 40)
		w.shelves = &shelves{inUse: make(chan struct{}), lost: []int{0}}
		close(w.shelves.inUse)
		w.ranks[0].replace()
		for round := range 2 { // The second finds them saved.
			w.begin()
			for _, r := range w.ranks {
				r.filling.Start()
			}
			if time.Sleep(time.Second); w.reread.Load() != 2*500 {
				t.Errorf("in round %d, %d rows were read again unasked", round, w.reread.Load())
			}
			if w.check(w.finish()); w.reread.Load() != 2*500 {
				t.Errorf("in round %d, %d rows were read again in all", round, w.reread.Load())
			}
			for _, r := range w.ranks {
				r.replace()
			}
		}
	})
}

func TestAHelperLoadsASavedMorselOfAMissingMakerItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 6, 1, 500, 40)
		w.shelves = &shelves{inUse: make(chan struct{})}
		close(w.shelves.inUse)
		w.begin()
		w.check(w.finish())
		w.ranks[1].replace()
		w.begin()
		for _, r := range slices.Delete(slices.Clone(w.ranks), 1, 2) {
			r.dieAfter(0)
		}
		time.Sleep(time.Second)
		other := &harvest{rank: w.ranks[1], buckets: split.BucketSpan{From: 4, To: 8}}
		other.rank.calls.Store(0)
		if err := other.fetch(); err != nil {
			t.Fatal(err)
		}
		if w.check([]*harvest{other}); other.rank.calls.Load() > 6 {
			t.Errorf("it has made %d calls", other.rank.calls.Load())
		}
		other.rank.end()
	})
}

func TestASuccessorLeavesItsMorselsToThoseWhoHaveThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 2*fewPartitions, 2, 500, 8)
		w.ranks[0].replace()
		w.begin()
		if w.check(w.finish()); w.ranks[0].cache.used > 0 || w.reread.Load() != 2*500 {
			t.Errorf("%d rows were read again, and the successor has made %d bytes", w.reread.Load(), w.ranks[0].cache.used)
		}
	})
}

func TestASuccessorReadsItsMorselsIfNobodyElseCan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 3, 1, 500, 8)
		w.ranks[0].replace()
		w.begin()
		w.ranks[1].dieAfter(0)
		w.ranks[2].dieAfter(0)
		h := &harvest{rank: w.ranks[0], buckets: split.BucketSpan{To: place.Cut}}
		if err := h.fetch(); err != nil {
			t.Fatal(err)
		}
		w.check([]*harvest{h})
		w.ranks[0].end()
	})
}
