package exchange

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"

	"lockstep/internal/net/route"
	"lockstep/internal/proto/wire"
)

// A large broadcast goes along a chain of all ranks, in batches, each of which a rank passes on
// as soon as it has it. Every link then carries the data once, where the root of the tree sends up to 15 copies.
const (
	// chainFrom is the bytes for each rank from which that is worth a hop for each rank.
	chainFrom = 8 << 10
	// The last rank waits for one batch to cross every link in turn. With so many batches
	// for each rank, that adds a sixteenth. Smaller ones than the least would cost more in CPU.
	batchesPerRank            = 16
	leastBatch, greatestBatch = 16 << 10, 256 << 10
)

func (x *Exchange) worthAChain(size int) bool { return size >= chainFrom*x.ranks }

// broadcastByChain returns root's data, whose size all ranks know.
func (x *Exchange) broadcastByChain(ctx context.Context, root wire.Rank, data []byte, size int) ([]byte, error) {
	chain := route.NewTopology(x.ranks, x.m.Grid).Path(root)
	place := slices.Index(chain, x.self)
	previous, next := chain[max(place-1, 0):place], chain[place+1:min(place+2, len(chain))]
	left := size
	forward := func(batch []byte) error {
		left -= len(batch)
		if len(next) == 0 {
			return nil
		}
		return x.put(ctx, next[0], batch, left == 0)
	}
	x.open(previous)
	if x.self == root {
		for batch := range slices.Chunk(data, min(max(size/x.ranks/batchesPerRank, leastBatch), greatestBatch)) {
			if err := forward(bytes.Clone(batch)); err != nil {
				return nil, err
			}
		}
		return data, nil
	}
	data = make([]byte, 0, size)
	for {
		b, err := x.next(ctx)
		if errors.Is(err, io.EOF) {
			return data, nil
		}
		if err != nil {
			return nil, err
		}
		if err := forward(b.Data); err != nil {
			return nil, err
		}
		data = append(data, b.Data...)
		x.release(b)
	}
}
