package exchange

import (
	"bytes"
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"lockstep/internal/proto/wire"
	"lockstep/internal/report/event"
)

// onAllRanks runs a step on exchanges that hand each other a copy of every frame. It returns the bytes of those.
func onAllRanks(t *testing.T, ranks int, step func(context.Context, *Exchange) error) uint64 {
	var sent atomic.Uint64
	var background, steps sync.WaitGroup
	ctx, cancel := context.WithCancel(t.Context())
	links := make([]chan wire.Frame, ranks)
	for r := range links {
		links[r] = make(chan wire.Frame, 1<<12)
	}
	send := func(frames []wire.Frame) {
		for _, f := range frames {
			f.Payload = bytes.Clone(f.Payload)
			sent.Add(uint64(len(f.Payload)))
			links[f.To.Rank] <- f
		}
	}
	for r := range wire.Rank(ranks) {
		x := New(Config{Self: wire.Peer{Rank: r, Incarnation: 1}, Ranks: ranks, Window: 1 << 20, ReceiveBuffer: 4 << 20, ReplayBuffer: 4 << 20}, send, func(event.Event) {})
		for other := range wire.Rank(ranks) {
			x.Meet(wire.Peer{Rank: other, Incarnation: 1})
		}
		x.Begin(wire.Attempt{Round: 1})
		background.Go(func() { x.Run(ctx) })
		background.Go(func() {
			for ctx.Err() == nil {
				select {
				case f := <-links[r]:
					x.Deliver(f)
				case <-ctx.Done():
				}
			}
		})
		steps.Go(func() {
			if err := step(ctx, x); err != nil {
				t.Errorf("rank %d: %v", r, err)
				cancel()
			}
		})
	}
	steps.Wait()
	cancel()
	background.Wait()
	return sent.Load()
}

func TestListsArriveWholeWhereverTheirBatchesEnd(t *testing.T) {
	const ranks, root = 19, 5
	values := make([][]byte, ranks)
	for r := range values { // Lengths of three bytes begin around the end of a batch.
		values[r] = bytes.Repeat([]byte{byte(r)}, []int{greatestBatch - 4, greatestBatch - 3, 1, 0, 2*greatestBatch + 1}[r%5])
	}
	onAllRanks(t, ranks, func(ctx context.Context, x *Exchange) error {
		atRoot, err := x.Gather(ctx, root, values[x.self])
		if err != nil {
			return err
		}
		own, err := x.Scatter(ctx, root, atRoot)
		if err != nil {
			return err
		}
		all, err := x.AllGather(ctx, own)
		if !bytes.Equal(own, values[x.self]) || !slices.EqualFunc(all, values, bytes.Equal) {
			t.Errorf("rank %d has other values", x.self)
		}
		return err
	})
}

func TestGathersAndScattersCopyAValueOnceAtEachRank(t *testing.T) {
	const ranks, size = 4, 8 << 20
	values := slices.Repeat([][]byte{make([]byte, size)}, ranks)
	// A value that passes from one rank to another is copied by the sender and the receiver. Root copies its own.
	const hops = 2*(ranks-1) + 1
	for name, c := range map[string]struct {
		copies int
		step   func(context.Context, *Exchange) error
	}{
		"Gather": {hops, func(ctx context.Context, x *Exchange) error {
			_, err := x.Gather(ctx, 0, values[0])
			return err
		}},
		"Scatter": {hops, func(ctx context.Context, x *Exchange) error {
			_, err := x.Scatter(ctx, 0, values)
			return err
		}},
		"AllGather": {hops + ranks*ranks, func(ctx context.Context, x *Exchange) error { // The ring passes its batches on as they are.
			_, err := x.AllGather(ctx, values[0])
			return err
		}},
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		sent := onAllRanks(t, ranks, c.step)
		runtime.ReadMemStats(&after)
		if copies := int(after.TotalAlloc-before.TotalAlloc-sent) / size; copies > c.copies {
			t.Errorf("%s has allocated %d values, and needs %d", name, copies, c.copies)
		}
	}
}
