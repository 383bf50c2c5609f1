package shuffle

import (
	"context"
	"errors"
	"iter"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"lockstep/internal/engine/ask"
	"lockstep/internal/engine/place"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/split"
)

// Fetch calls each with every piece that the fill's morsels have for some buckets of one partition, one piece at a time.
// A morsel's pieces come in order, with the number of its first row. each may keep a piece but not change it.
//
// It returns the count of the morsels whose own partition begins with one of the buckets. So the counts of all buckets add up to that of the fill.
func (f *Filling) Fetch(ctx context.Context, buckets split.BucketSpan, each func(morsel int64, piece []byte) error) (Count, error) {
	f.Start()
	g := f.newFetch(buckets, each)
	running, ctx := errgroup.WithContext(ctx)
	for i := range f.Morsels {
		// Each rank begins with the next, so that they do not all turn to the same maker.
		if maker := (f.asker.Rank() + 1 + i) % len(f.Morsels); f.Morsels[maker] > 0 {
			g.follow(ctx, running, maker)
		}
	}
	err := running.Wait()
	if err == nil && g.tags != f.Tags {
		err = errOtherMorsels
	}
	return g.count, err
}

var errOtherMorsels = errors.New("the makers have sent other morsels than the plan has")

// A fetch has one request under way to each maker. Each has an even part of the memory for replies. A hot key
// can make every maker's pieces larger than that, so a request for such a piece first waits its turn for more.
type fetch struct {
	*Filling
	request
	large     *semaphore.Weighted
	largeSize int64
	tiers     []tier

	giving chan struct{} // has a token while each is called, so that makers take turns
	each   func(morsel int64, piece []byte) error
	failed error // of each, which is then called no more
	count  Count
	tags   uint64 // of the morsels that it has got
}

// A tier is the nth morsels of all makers, which should take about equally long.
type tier struct {
	siblings *ask.Group
	most     chan struct{} // closed when most have been fetched
}

// forReplies returns the two parts of that memory. A load has Pending bytes for all partitions, so the loads of as many makers have that much for one.
func (z Sizes) forReplies(buckets split.BucketSpan) (even, large int64) {
	loads := int64(z.Pending) * buckets.Rows() / place.Cut
	return 2 * loads, max(loads, 2*int64(z.Piece))
}

// Fetching returns the memory that a Fetch of some buckets takes.
func (z Sizes) Fetching(buckets split.BucketSpan) int64 {
	even, large := z.forReplies(buckets)
	return even + large
}

// largestPage keeps a link busy for many round trips.
const largestPage = mib

// requestFor returns what all makers are first asked for some buckets.
func (f *Filling) requestFor(buckets split.BucketSpan) request {
	even, _ := f.Sizes.forReplies(buckets)
	limit := min(even/int64(max(f.makers, 1)), largestPage)
	return request{Fill: f.ID, Partition: uint16(buckets.From / place.Cut), Buckets: mask((1<<buckets.Rows() - 1) << (buckets.From % place.Cut)), Limit: uint32(limit)}
}

func (f *Filling) newFetch(buckets split.BucketSpan, each func(int64, []byte) error) *fetch {
	_, large := f.Sizes.forReplies(buckets)
	g := &fetch{Filling: f, request: f.requestFor(buckets), each: each, giving: make(chan struct{}, 1), largeSize: large}
	g.large = semaphore.NewWeighted(g.largeSize)
	for range f.mostMorsels {
		siblings := f.asker.Group(f.Name, f.makers)
		siblings.Effort, siblings.Askers = f.remaking, min(f.Set.Partitions, f.asker.Ranks()-len(f.Away))
		g.tiers = append(g.tiers, tier{siblings, make(chan struct{})})
	}
	return g
}

// remaking returns how long a second maker would need for a morsel. Links and cores may be slower than the plan was told, and then this rank's are too.
func (f *Filling) remaking() time.Duration { return max(f.Remaking, time.Duration(f.making.Load())) }

// firstOf returns the request for the first page of a maker's nth morsel.
func (g *fetch) firstOf(maker, n int) request {
	q := g.request
	q.Maker, q.N = uint16(maker), uint16(n)
	return q
}

// follow fetches a first maker's morsels. It turns to the next when it has one, or has most of that one's siblings. So
// a maker that falls behind is late for that, and second makers keep up with the rest by working on its morsels side by side.
func (g *fetch) follow(ctx context.Context, running *errgroup.Group, maker int) {
	running.Go(func() error {
		last := g.Morsels[maker] - 1
		for n, t := range g.tiers[:last] {
			fetched := make(chan struct{})
			running.Go(func() error {
				err := g.morsel(ctx, g.firstOf(maker, n), t.siblings.Request(), g.tiers[n:n+1])
				if err == nil {
					close(fetched)
				}
				return err
			})
			select {
			case <-fetched:
			case <-t.most:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return g.morsel(ctx, g.firstOf(maker, last), g.tiers[last].siblings.Request(), g.tiers[last:])
	})
}

// makersOf places the nth morsel of a first maker like a bucket of its partition, so that each has another second maker. Neighbouring
// buckets share theirs if ranks are few, so morsels take every seventh, and those of a round's next fill begin at the other end.
func (f *Filling) makersOf(maker, n int) (_ *seating, morsel int) {
	if f.ID%2 == 1 {
		n = place.Cut - 1 - n%place.Cut
	}
	return f.seating, f.seating.seatOf[maker]*place.Cut + 7*n%place.Cut
}

// tries returns the ways to get the page that q then names. The first maker is asked once more at the end, since it may have declined.
func (g *fetch) tries(q *request) iter.Seq[ask.Try[page]] {
	makers, morsel := g.makersOf(int(q.Maker), int(q.N))
	first := makers.Owner(morsel)
	from := func(rank int, isFirst bool) ask.Try[page] {
		return ask.Try[page]{Rank: rank, Do: func(ctx context.Context) (page, error) {
			q := *q
			if q.Insists, q.MayLoad = !isFirst, false; !isFirst {
				g.remade.Store([2]uint16{q.Maker, q.N}, true)
				if p, ok, err := g.restoredPage(ctx, q); ok || err != nil {
					return p, err
				}
			}
			q.MayLoad = rank != g.asker.Rank() && g.loadsItself(q)
			p, err := g.call(ctx, rank, q)
			if q.MayLoad = false; err == nil && p.State == isSaved {
				var ok bool
				if p, ok, err = g.restoredPage(ctx, q); !ok && err == nil {
					p, err = g.call(ctx, rank, q)
				}
			}
			if err == nil && p.State == declined {
				err = ask.ErrDeclined
			}
			return p, err
		}}
	}
	return func(yield func(ask.Try[page]) bool) {
		for rank := range makers.Of(morsel) {
			if !yield(from(rank, rank == first)) {
				return
			}
		}
		yield(from(first, false))
	}
}

// morsel fetches one from a request on, page by page.
func (g *fetch) morsel(ctx context.Context, q request, asking *ask.Request, tiers []tier) error {
	_, asking.Copied = g.remade.Load([2]uint16{q.Maker, q.N})
	tries := g.tries(&q)
	// A request for a large piece may wait for a reader that is queued behind another, whose own asker waits for the memory. If they
	// took turns, each page would cost longestStall. So one that has stalled takes all of it, and keeps it for the rest of its morsel.
	extra, stalled := int64(0), false
	defer func() { g.large.Release(extra) }()
	for {
		if q.Limit = max(q.Limit, g.Limit); q.Limit > g.Limit && extra == 0 {
			want := min(int64(q.Limit), g.largeSize)
			if stalled {
				want = g.largeSize
			}
			if err := g.large.Acquire(ctx, want); err != nil {
				return err
			}
			extra = want
		}
		asked := time.Now()
		p, err := ask.Page(ctx, asking, tries)
		waited := time.Since(asked)
		if err == nil {
			err = g.give(p, asking, tiers)
		}
		if err != nil || p.State != more {
			return err
		}
		if !stalled {
			g.large.Release(extra)
			extra, stalled = 0, extra > 0 && waited >= longestStall
		}
		q = p.Next
	}
}

// give passes a page on. A morsel's last counts as its maker's answer in some tiers.
func (g *fetch) give(p page, asked *ask.Request, tiers []tier) error {
	if p.State == refused {
		return ErrRefused
	}
	g.giving <- struct{}{}
	defer func() { <-g.giving }()
	if g.count.Add(p.count); p.State != more {
		g.tags += plan.Tag(int(p.Next.Maker), int(p.Next.N), p.Morsel)
		g.count.KeyBalance += p.BareSum
		g.count.PieceBalance -= uint64(g.Buckets.count()) * p.Next.Sum
	}
	for _, piece := range p.pieces {
		if g.failed == nil {
			g.failed = g.each(p.Morsel.From, piece)
		}
	}
	for _, t := range tiers {
		if p.State != more && g.failed == nil && t.siblings.Answered(asked) {
			if close(t.most); t == g.tiers[0] {
				g.flowing.happen()
			}
			if t == g.tiers[len(g.tiers)-1] {
				g.nearlyIn.happen()
			}
		}
	}
	return g.failed
}
