package run

import (
	"context"
	"iter"
	"slices"
	"sync"

	"lockstep"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/split"
	"lockstep/store"
)

// A note is what a rank posts: where its workers have saved things in this round, for whoever does their work next.
type note struct {
	// Buckets is the plan.Done of its own Filling, or nil.
	Buckets []byte
	Morsels []savedMorsel
	// Copies are of other ranks' buckets.
	Copies []savedCopy
}

type savedCopy struct {
	Buckets split.BucketSpan
	Where   []byte
}

// A morselName is the Nth of a first Maker in the Filling at some place in the Work.
type morselName struct{ Work, Maker, N int }

// A savedMorsel is an object that begins with a head.
type savedMorsel struct {
	Name     morselName
	Object   lockstep.Object
	HeadSize int64
	HeadHash string
}

// notes reads those of all ranks, and adds to the rank's own. It is goroutine-safe.
type notes struct {
	round *lockstep.Round

	mu sync.Mutex
	// own is nil until it is known what earlier workers of the rank have posted.
	own *note
	// named has the object of the buckets that this worker has saved. Only that is for the job's events.
	named []lockstep.Object
}

// of returns a rank's share as it is encoded, and its note.
func (n *notes) of(ctx context.Context, rank int) (share []byte, posted note, err error) {
	share, data, err := n.round.About(ctx, lockstep.Rank(rank))
	if err != nil {
		return nil, posted, err
	}
	if posted, err = lockstep.Decode[note](data); err != nil {
		return nil, posted, lockstep.Fatal(err)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if rank == int(n.round.Rank()) && n.own == nil {
		n.own = &note{posted.Buckets, slices.Clone(posted.Morsels), slices.Clone(posted.Copies)}
	}
	return share, posted, nil
}

// add changes the rank's note.
func (n *notes) add(ctx context.Context, change func(*note)) error {
	n.mu.Lock()
	known := n.own != nil
	n.mu.Unlock()
	if !known {
		if _, _, err := n.of(ctx, int(n.round.Rank())); err != nil {
			return err
		}
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	change(n.own)
	n.round.Post(lockstep.Encode(n.own), n.named...)
	return nil
}

func (n *notes) postBuckets(ctx context.Context, done []byte, object lockstep.Object) error {
	return n.add(ctx, func(own *note) { own.Buckets, n.named = done, []lockstep.Object{object} })
}

// A shelf is the shuffle.Shelf of the Filling at some place.
type shelf struct {
	*notes
	at     int
	inUse  <-chan struct{}
	orders *orders
}

func (s shelf) Lost(ctx context.Context) iter.Seq[int] {
	return func(yield func(int) bool) {
		for known, news := plan.Ranges(nil), plan.Ranges(nil); s.orders.await(ctx, func(o *plan.Orders) bool {
			news = o.Lost.Without(known)
			return len(news) > 0
		}); known = known.Union(news) {
			for rank := range news.All {
				if !yield(rank) {
					return
				}
			}
		}
	}
}

func (s shelf) InUse() <-chan struct{} { return s.inUse }

func (s shelf) Put(ctx context.Context, maker, n int, head []byte, rest [][]byte) error {
	object, err := s.round.Put(ctx, append([][]byte{head}, rest...)...)
	if err != nil {
		return err
	}
	saved := savedMorsel{morselName{s.at, maker, n}, object, int64(len(head)), store.Hash(head)}
	return s.add(ctx, func(own *note) { own.Morsels = append(own.Morsels, saved) })
}

func (s shelf) Find(ctx context.Context, maker, n int, ranks []int) ([]byte, func(offset, size int64, hash string) ([]byte, error)) {
	for _, rank := range ranks {
		_, posted, _ := s.of(ctx, rank)
		for _, m := range posted.Morsels {
			if m.Name != (morselName{s.at, maker, n}) {
				continue
			}
			if head, err := s.round.Get(ctx, m.Object, 0, m.HeadSize, m.HeadHash); err == nil {
				return head, func(offset, size int64, hash string) ([]byte, error) {
					return s.round.Get(ctx, m.Object, m.HeadSize+offset, size, hash)
				}
			}
		}
	}
	return nil, nil
}
