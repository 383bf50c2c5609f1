package exchange

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"lockstep/internal/net/route"
	"lockstep/internal/proto/wire"
)

// Large data goes round a ring of all ranks, in batches, each of which a rank passes on as soon
// as it has it. Every link then carries one steady flow, and no byte more than it must.
// journal/collectives.md compares that with the tree, and with sending blocks straight to their owners.
const (
	// ringFrom is the bytes for each rank from which that is worth a hop for each rank.
	ringFrom = 4 << 10
	// The ring is full once a batch has crossed every link in turn. With so many batches
	// for each rank, that adds a sixteenth. Smaller ones than the least would cost more in CPU.
	batchesPerRank            = 16
	leastBatch, greatestBatch = 16 << 10, 256 << 10
)

func (x *Exchange) worthTheRing(size int) bool { return size >= ringFrom*x.ranks }

// batchSize is a multiple of every element's size.
func (x *Exchange) batchSize(size int) int {
	return min(max(size/x.ranks/batchesPerRank, leastBatch), greatestBatch) / leastBatch * leastBatch
}

// behind returns a function that gives the rank so many places before this one on the ring.
func (x *Exchange) behind() func(places int) wire.Rank {
	ring := route.NewTopology(x.ranks, x.m.Grid).Ring()
	here := slices.Index(ring, x.self)
	return func(places int) wire.Rank { return ring[(here+2*x.ranks-places)%x.ranks] }
}

// receive hands over the next size bytes of the one open stream. take may keep and change the batches.
func (x *Exchange) receive(ctx context.Context, size int, take func(offset int, batch []byte) error) error {
	for offset := 0; offset < size; {
		b, err := x.next(ctx)
		if err != nil {
			return err
		}
		if len(b.Data) > size-offset {
			return errMixedCollectives
		}
		if err := take(offset, b.Data); err != nil {
			return err
		}
		offset += len(b.Data)
		x.release(b)
	}
	return nil
}

// broadcastOnRing is broadcast for data whose size all ranks know.
func (x *Exchange) broadcastOnRing(ctx context.Context, root wire.Rank, data pieces, size int, take sink) error {
	behind := x.behind()
	isLast := behind(-1) == root
	if x.self == root {
		if x.open(nil); isLast {
			return nil
		}
		return x.putPieces(ctx, behind(-1), data, x.batchSize(size))
	}
	x.open([]wire.Rank{behind(1)})
	err := x.receive(ctx, size, func(offset int, batch []byte) error {
		if err := take(size, batch); err != nil || isLast {
			return err
		}
		return x.put(ctx, behind(-1), batch, offset+len(batch) == size)
	})
	if err == nil {
		_, err = x.drain(ctx) // A replacement may send the stream's end apart.
	}
	return err
}

// Array is one rank's side of a reduction element by element.
type Array struct {
	Data        []byte
	ElementSize int
	// Combine combines the first elements of other into all those of into. It must be commutative.
	Combine func(into, other []byte)
}

// block returns a rank's part of data, which has the array's length.
func (a Array) block(data []byte, r wire.Rank, ranks int) []byte {
	start := func(r wire.Rank) int { return int(r) * (len(data) / a.ElementSize) / ranks * a.ElementSize }
	return data[start(r):start(r+1)]
}

// AllReduceArray returns the combination of all ranks' arrays.
func (x *Exchange) AllReduceArray(ctx context.Context, a Array) ([]byte, error) {
	return x.reduceArray(ctx, a, 2*(x.ranks-1))
}

// ReduceScatter returns this rank's block of what AllReduceArray would.
func (x *Exchange) ReduceScatter(ctx context.Context, a Array) ([]byte, error) {
	result, err := x.reduceArray(ctx, a, x.ranks-1)
	return bytes.Clone(a.block(result, x.self, x.ranks)), err
}

// reduceArray takes each block so many hops round the ring. It starts at the rank after its
// owner, and each rank adds its own, so that it is complete when it reaches the owner.
// On the hops after that it is only copied.
func (x *Exchange) reduceArray(ctx context.Context, a Array, hops int) ([]byte, error) {
	if hops == 0 || !x.worthTheRing(len(a.Data)) {
		return x.AllReduce(ctx, a.Data, func(into, other []byte) []byte {
			a.Combine(into, other)
			return into
		})
	}
	behind, batchSize, result := x.behind(), x.batchSize(len(a.Data)), make([]byte, len(a.Data))
	x.open([]wire.Rank{behind(1)})
	// Ranks in a circle would wait for each other if receiving waited for sending, so there is room for every batch.
	onward := make(chan []byte, 2*(len(a.Data)/batchSize+x.ranks))
	for batch := range slices.Chunk(a.block(a.Data, behind(1), x.ranks), batchSize) {
		onward <- bytes.Clone(batch)
	}
	var sending sync.WaitGroup
	defer sending.Wait()
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	sending.Go(func() {
		if err := x.sendAll(ctx, behind(-1), onward); err != nil {
			fail(err)
		}
	})
	// The step's own goroutine combines, so that a panic there is reported as the step's.
	for hop := 1; hop <= hops; hop++ {
		own, final := a.block(a.Data, behind(hop+1), x.ranks), a.block(result, behind(hop+1), x.ranks)
		err := x.receive(ctx, len(own), func(offset int, batch []byte) error {
			if hop < x.ranks {
				a.Combine(batch, own[offset:])
			}
			if hop >= x.ranks-1 {
				copy(final[offset:], batch)
			}
			if hop < hops {
				onward <- batch
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	close(onward)
	sending.Wait()
	_, err := x.drain(ctx)
	return result, err
}

// sendAll sends a rank batches, and ends the stream once they are closed.
func (x *Exchange) sendAll(ctx context.Context, to wire.Rank, batches <-chan []byte) error {
	for {
		select {
		case batch, more := <-batches:
			if !more {
				x.end([]wire.Rank{to})
				return nil
			}
			if err := x.put(ctx, to, batch, false); err != nil {
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
