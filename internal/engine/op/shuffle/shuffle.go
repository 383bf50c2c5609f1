// Package shuffle fills a set: it brings each row of some morsels to whoever needs the row's bucket.
//
// It does so by pull. A morsel's maker reads it, sorts its rows into pieces for each partition, and keeps those. Whoever needs
// buckets fetches their pieces from every maker. What is kept is only a cache, since any rank can read the morsel again and get the
// same pieces in the same order. So a fetcher can turn to a second maker between any two pieces, and takes each row once.
//
//	piece.go    what a piece holds, and how it is cut into buckets
//	sort.go     a morsel's rows into pieces
//	cache.go    the pieces that a worker keeps
//	reader.go   when a maker reads, and whom it waits for when it is out of room
//	serve.go    a request for a page of pieces, and its reply
//	makers.go   who makes a morsel if its first maker is late
//	fetch.go    all pages from all makers
//	offer.go    first pages that come unasked, where a trip takes long
//	saved.go    the same pieces in the store, while workers keep dying
package shuffle

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"sync"
	"sync/atomic"
	"time"

	"lockstep/internal/engine/ask"
	"lockstep/internal/engine/key"
	"lockstep/internal/engine/op"
	"lockstep/internal/engine/split"
)

// A Fill is some morsels on their way into a set. All ranks describe it alike, but for Unasked.
type Fill struct {
	// ID is the same in two rounds only if equal morsels give equal pieces in both. That needs the same sizes, also of the source's batches.
	ID uint64
	// Name is for the record of second copies.
	Name  string
	Set   *Set
	Sizes Sizes
	// KeysOnly says that pieces have no rows, only the bare keys that a lookup of those would ask for.
	KeysOnly bool

	// Morsels has, by rank, of how many it is the first maker.
	Morsels []int
	// Tags is as in a plan.Work.
	Tags uint64
	// Morsel returns the nth of a first maker, who may be another rank. It is called once for each, by several goroutines.
	Morsel func(ctx context.Context, maker, n int) (Morsel, error)
	// Owners yields the ranges of buckets that are sure to be fetched, and by whom. Each is within one partition.
	Owners iter.Seq2[split.BucketSpan, int]
	// Away has, in order, the ranks that are asked for a morsel only after all others.
	Away []int
	// Remaking is how long the plan expects a morsel to take to make again.
	Remaking time.Duration

	// Unasked says that this rank makes its own morsels for all buckets, before they are asked for.
	// Otherwise it reads one only when it lacks a piece that somebody wants.
	Unasked bool
	// Successor, if not nil, reports whether the rank has lost a worker in this round, and so what that had made.
	Successor func() bool
	// Shelf is nil if morsels are never saved.
	Shelf Shelf
	// Progress, if not nil, is told of the rows that it reads unasked.
	Progress func(rows int64)
}

// A Morsel is some rows of a Fill.
type Morsel struct {
	split.Span
	// Stay is the partition for rows that may go to any.
	Stay int
	// Keys, if not nil, are its distinct keys in the order in which they first come. A fill of KeysOnly then need not read it.
	Keys *key.Keys
	// Asked is as in a plan.Morsel.
	Asked uint64
	// Open returns its rows, for one reading that ends with ctx. At most one call is unasked, and those come in order of morsels.
	// They may be more or fewer than those of its Span. ErrRefused is passed on to all who fetch them.
	Open func(ctx context.Context, unasked bool) (op.Rows, error)
}

// Sizes shape the pieces, and bound the memory for making and fetching them.
type Sizes struct {
	Piece    int   // about the most bytes of rows in one, and of keys
	Pending  int   // bytes that a maker sorts for all partitions before it cuts them into pieces
	Combiner int64 // bytes for combining rows
	// Wave is the bytes that the distinct keys of a lookup's morsel may take.
	Wave     int64
	Compress bool
}

// A Count says what became of some morsels' rows.
type Count struct {
	Read  int64 // the morsels' own rows
	Null  int64 // rows that can match nothing
	Keyed int64 // the others
	// Rejected and Unmatched are the Null rows that went nowhere: those that a filter removed, and the rest.
	Rejected, Unmatched int64
	Sent                int64 // rows in pieces, with their copies
	// These are as in a plan.Count.
	KeyBalance, PieceBalance uint64
}

// Add adds another count.
func (c *Count) Add(o Count) {
	*c = Count{
		c.Read + o.Read, c.Null + o.Null, c.Keyed + o.Keyed, c.Rejected + o.Rejected, c.Unmatched + o.Unmatched, c.Sent + o.Sent,
		c.KeyBalance + o.KeyBalance, c.PieceBalance + o.PieceBalance,
	}
}

// An Exchange is one rank's fills in one round.
type Exchange struct {
	ctx      context.Context
	asker    *ask.Asker
	cache    *Cache
	fillings map[uint64]*Filling
	// first and last are as they were added.
	first, last *Filling
	offers      offers
}

// New returns a round's Exchange, which serves a's requests of kind ask.Fill. It works until ctx ends, which that of the cache's last one must have.
func New(ctx context.Context, a *ask.Asker, cache *Cache) *Exchange {
	cache.beginRound()
	x := &Exchange{ctx: ctx, asker: a, cache: cache, fillings: map[uint64]*Filling{}}
	a.Handle(ask.Fill, x.serve)
	a.Handle(ask.Offer, x.takeOffer)
	return x
}

// A Filling is a Fill at one rank. It is goroutine-safe.
type Filling struct {
	Fill
	*Exchange
	// So many ranks are the first makers of any morsels, and none of more than mostMorsels.
	makers, mostMorsels int

	next    *Filling
	seating *seating
	started sync.Once
	refused atomic.Bool
	making  atomic.Int64 // the mean time that its own morsels have taken
	morsels sync.Map     // of func() (*source, error), by maker and number
	remade  sync.Map     // has those for which this rank has turned to a second maker
	cutters op.Spares[Cutter]
	// These happen when a Fetch has most makers' first morsels, and most makers' last.
	flowing, nearlyIn *event

	readers []*reader // guarded by the cache's mutex
}

// Add adds a fill. All are added before any is started, and before the round serves requests.
// When the rank has made its own morsels of one, it starts the next.
func (x *Exchange) Add(fill Fill) *Filling {
	f := &Filling{Fill: fill, Exchange: x, seating: newSeating(x.asker.Ranks(), fill.Away), flowing: newEvent(), nearlyIn: newEvent()}
	for _, morsels := range f.Morsels {
		f.makers, f.mostMorsels = f.makers+min(morsels, 1), max(f.mostMorsels, morsels)
	}
	if x.first = cmp.Or(x.first, f); x.last != nil {
		x.last.next = f
	}
	x.fillings[fill.ID], x.last = f, f
	x.cache.use(fill.ID)
	return f
}

// Flowing is closed once this rank has fetched the first morsels of most makers.
func (f *Filling) Flowing() <-chan struct{} { return f.flowing.happened }

// NearlyIn is closed once it has fetched the last morsels of most makers. Its link then has room, while it waits for the others.
func (f *Filling) NearlyIn() <-chan struct{} { return f.nearlyIn.happened }

// An event may be said to happen more than once.
type event struct {
	happened chan struct{}
	happen   func()
}

func newEvent() *event {
	happened := make(chan struct{})
	return &event{happened, sync.OnceFunc(func() { close(happened) })}
}

// ErrRefused says that a rank has given up the round.
var ErrRefused = errors.New("a rank has given up the shuffle")

// Refuse makes all who fetch from this rank stop, with ErrRefused.
func (f *Filling) Refuse() { f.refused.Store(true) }
