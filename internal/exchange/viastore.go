package exchange

import (
	"context"
	"io"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"lockstep/internal/limits"
	"lockstep/internal/proto/wire"
	"lockstep/store"
)

// An all-to-all through the store is the baseline for the direct one, so it is made as
// fast as we know how. A rank combines what it has for several receivers in one object,
// and each reads its own range. From twoLevelsFrom ranks on that would still be too
// many reads, so batches go along a row of a grid and then down a column, which
// moves each byte twice and needs 2√n reads a rank, not n. Whatever would come
// back to the same rank never leaves it.
//
// Pointers to the ranges travel over the links. That avoids polling the store, lets a rank
// read while others still write, and shares the direct exchange's recovery: an object is
// named by its hash, so a replacement that writes the same bytes sends the same pointers.
const (
	twoLevelsFrom = limits.TwoLevelsFrom
	// arrivalsAhead is how many batches may wait for the program.
	arrivalsAhead = 64
)

// ShuffleStore is where an all-to-all through the store leaves its objects.
type ShuffleStore struct {
	Store  store.Store
	Prefix string
	// Wrote is told of each object's size.
	Wrote func(bytes int64)
}

// message is one batch on its way through the store.
type message struct {
	from, to wire.Rank
	data     []byte
	// sum is Sum(data) if that is the program's memory, and otherwise zero.
	sum uint64
}

// A byteLimit holds ranges or batches to a receive buffer's worth. It always admits two, however large they are.
type byteLimit struct {
	free    *semaphore.Weighted
	largest int64
}

func (x *Exchange) newByteLimit() byteLimit {
	return byteLimit{semaphore.NewWeighted(x.m.ReceiveBuffer), x.m.ReceiveBuffer / 2}
}

func (l byteLimit) take(ctx context.Context, bytes int) error {
	return l.free.Acquire(ctx, min(int64(bytes), l.largest))
}

func (l byteLimit) give(bytes int) { l.free.Release(min(int64(bytes), l.largest)) }

// hop is one level: which other ranks send to this one, which it sends to, in
// rotation from itself, and by which rank a message goes.
type hop struct {
	from, to []wire.Rank
	next     func(to wire.Rank) wire.Rank
}

// hops returns the levels of an exchange as one rank sees them.
func hops(self wire.Rank, ranks int) []hop {
	n := wire.Rank(ranks)
	where := func(include func(wire.Rank) bool) (some []wire.Rank) {
		for i := range n - 1 {
			r := (self + 1 + i) % n
			if include(r) {
				some = append(some, r)
			}
		}
		return some
	}
	direct := func(to wire.Rank) wire.Rank { return to }
	if ranks < twoLevelsFrom {
		all := where(func(wire.Rank) bool { return true })
		return []hop{{all, all, direct}}
	}
	width := wire.Rank(math.Ceil(math.Sqrt(float64(ranks))))
	// via is in from's row and to's column, or a row up if the last is short.
	via := func(from, to wire.Rank) wire.Rank {
		r := from - from%width + to%width
		if r >= n {
			r -= width
		}
		return r
	}
	column := where(func(r wire.Rank) bool { return r%width == self%width })
	return []hop{{
		from: where(func(r wire.Rank) bool { return via(r, self) == self }),
		to:   where(func(r wire.Rank) bool { return via(self, r) == r }),
		next: func(to wire.Rank) wire.Rank { return via(self, to) },
	}, {column, column, direct}}
}

// AllToAllVia runs s through a store. A rank may hold all that it sends in the
// operation in memory.
func (x *Exchange) AllToAllVia(ctx context.Context, via ShuffleStore, s Shuffle) error {
	if s.Receive == nil {
		return x.returns(x.runHops(ctx, via, s, func(message) error { return nil }))
	}
	g, ctx := errgroup.WithContext(ctx)
	arrivals, waiting := make(chan Batch, arrivalsAhead), x.newByteLimit()
	g.Go(func() error {
		err := x.runHops(ctx, via, s, func(m message) error {
			x.do(func() { x.local.total += int64(len(m.data)) })
			if err := waiting.take(ctx, len(m.data)); err != nil {
				return err
			}
			select {
			case arrivals <- Batch{From: m.from, Data: m.data}:
				return nil
			case <-ctx.Done():
				return ctx.Err()
			}
		})
		if err == nil {
			close(arrivals)
		}
		return err
	})
	g.Go(func() error {
		return s.receiveAll(ctx, func(ctx context.Context) (Batch, func(), error) {
			select {
			case b, open := <-arrivals:
				if !open {
					return b, nil, io.EOF
				}
				waiting.give(len(b.Data))
				return b, func() {}, nil
			case <-ctx.Done():
				return Batch{}, nil, ctx.Err()
			}
		})
	})
	return x.returns(g.Wait())
}

// runHops takes the program's batches through every level, and delivers this rank's.
func (x *Exchange) runHops(ctx context.Context, via ShuffleStore, s Shuffle, deliver func(message) error) error {
	levels := hops(x.self, x.ranks)
	last := levels[len(levels)-1]
	if s.Receive == nil {
		last.from = nil
	}
	fromProgram := func(ctx context.Context, w *objectWriter) error {
		return s.Send(ctx, func(_ context.Context, to wire.Rank, batch []byte, fin bool) error {
			if err := x.checkRank(to); err != nil {
				return err
			}
			if to == x.self {
				return w.send(message{from: to, to: to, data: slices.Clone(batch)}, fin)
			}
			// To copy these too would double all that the rank sends.
			return w.send(message{from: x.self, to: to, data: batch, sum: Sum(batch)}, fin)
		})
	}
	if len(levels) == 1 {
		return x.runHop(ctx, via, last, fromProgram, deliver)
	}
	var inTransit messageList
	if err := x.runHop(ctx, via, levels[0], fromProgram, inTransit.add); err != nil {
		return err
	}
	return x.runHop(ctx, via, last, func(_ context.Context, w *objectWriter) error {
		for _, m := range inTransit.take() {
			if err := w.add(m); err != nil {
				return err
			}
		}
		return nil
	}, deliver)
}

// runHop writes what produce makes, and meanwhile reads this rank's ranges of the others' objects.
func (x *Exchange) runHop(ctx context.Context, via ShuffleStore, h hop, produce func(context.Context, *objectWriter) error, deliver func(message) error) error {
	x.open(h.from)
	g, ctx := errgroup.WithContext(ctx)
	g.Go(func() error { return x.readRanges(ctx, via, deliver) })
	g.Go(func() error {
		w := newObjectWriter(ctx, x, via, h, deliver)
		return w.finish(produce(ctx, w))
	})
	return g.Wait()
}
