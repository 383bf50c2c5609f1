package shuffle

import (
	"context"
	"sync"

	"lockstep/internal/engine/ask"
	"lockstep/internal/engine/place"
	"lockstep/internal/engine/split"
)

// Where a trip takes long, as through the store, a maker does not wait to be asked. It offers each partition's owner the page
// that this is sure to want first, in a call of its own. The owner asks as always, and takes whichever comes first.
// So an offer that is lost, or is never made, costs only time. See journal/fewer-trips-through-the-store.md.
//
// Only a round's first fill has offers, since nobody has room yet for the pages of a later one.
type offers struct {
	// made has a madeOffer for each offerName, until the owner's request has come.
	made sync.Map
	// got has a *gotOffer for each that has come or is awaited.
	got sync.Map
}

type offerName struct{ maker, partition uint16 }

func offerOf(q request) offerName { return offerName{q.Maker, q.Partition} }

type madeOffer struct {
	owner int
	taken chan struct{} // closed once its call has ended
}

type gotOffer struct {
	page chan []byte // holds one
	came context.Context
	come context.CancelFunc
}

func (o *offers) slot(name offerName) *gotOffer {
	got := &gotOffer{page: make(chan []byte, 1)}
	got.came, got.come = context.WithCancel(context.Background())
	stored, _ := o.got.LoadOrStore(name, got)
	return stored.(*gotOffer)
}

// mayBeOffered reports whether a request to a rank is one that an offer would answer.
func (f *Filling) mayBeOffered(rank int, q request) bool {
	return f == f.first && rank == int(q.Maker) && q.N == 0 && q.Piece == 0 && q.Buckets == allBuckets
}

// makeOffers returns at once. A partition that is fetched in several ranges gets none.
func (f *Filling) makeOffers() {
	if f != f.first || f.asker.Latency() < ask.Patience {
		return
	}
	for buckets, owner := range f.Owners {
		if buckets.Rows() == place.Cut && owner != f.asker.Rank() {
			f.offer(buckets, owner)
		}
	}
}

func (f *Filling) offer(buckets split.BucketSpan, owner int) {
	q, taken := f.requestFor(buckets), make(chan struct{})
	q.Maker = uint16(f.asker.Rank())
	f.offers.made.Store(offerOf(q), madeOffer{owner, taken})
	f.cache.running.Go(func() {
		defer close(taken)
		if p, err := f.page(f.ctx, q, false); err == nil { // Otherwise the owner asks again, and gets the error.
			_, _ = f.asker.Call(f.ctx, owner, p.marshal(ask.Offer))
		}
	})
}

// hasOffered reports whether a request has crossed an offer, once that has been taken. It does so only once, since the worker that took it may be gone.
func (f *Filling) hasOffered(ctx context.Context, from int, q request) bool {
	if !f.mayBeOffered(f.asker.Rank(), q) {
		return false
	}
	f.Start()
	made, ok := f.offers.made.Load(offerOf(q))
	if !ok || made.(madeOffer).owner != from || !f.offers.made.CompareAndDelete(offerOf(q), made) {
		return false
	}
	select {
	case <-made.(madeOffer).taken:
	case <-ctx.Done():
	}
	return true
}

// takeOffer is the Handler of offers.
func (x *Exchange) takeOffer(_ context.Context, from int, data []byte) ([]byte, error) {
	p, err := parsePage(data)
	if err != nil || x.first == nil || p.Next.Fill != x.first.ID || int(p.Next.Maker) != from {
		return nil, errMalformed
	}
	got := x.offers.slot(offerOf(p.Next))
	select {
	case got.page <- data:
	default:
	}
	got.come()
	return nil, nil
}

// callOrTake returns the reply to a request that mayBeOffered, or the offer if that comes first.
func (f *Filling) callOrTake(ctx context.Context, rank int, q request) (page, error) {
	got := f.offers.slot(offerOf(q))
	if got.came.Err() == nil {
		asking, end := context.WithCancel(ctx)
		defer end()
		defer context.AfterFunc(got.came, end)()
		if p, err := f.ask(asking, rank, q); got.came.Err() == nil {
			return p, err
		}
	}
	select {
	case data := <-got.page:
		return q.check(rank, data)
	default: // An earlier try has taken it.
		return f.ask(ctx, rank, q)
	}
}
