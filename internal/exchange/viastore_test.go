package exchange

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/limits"
	"lockstep/internal/proto/wire"
	"lockstep/store"
)

// viaStore runs an all-to-all through a directory, and returns the bytes written to it.
func viaStore(t *testing.T, ranks int, shuffle func(self wire.Rank) Shuffle) int64 {
	return viaWrappedStore(t, ranks, func(dir store.Store) store.Store { return dir }, shuffle)
}

func viaWrappedStore(t *testing.T, ranks int, wrap func(store.Store) store.Store, shuffle func(self wire.Rank) Shuffle) int64 {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	dir, err := store.Open(ctx, t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	var written atomic.Int64
	via := ShuffleStore{Store: wrap(dir), Wrote: func(n int64) { written.Add(n) }}
	network := make(chan wire.Frame, 4*ranks*ranks+1000)
	exchanges := make([]*Exchange, ranks)
	for r := range wire.Rank(ranks) {
		config := Config{Self: wire.Peer{Rank: r, Incarnation: 1}, Ranks: ranks, Window: 1 << 20, ReceiveBuffer: 1 << 20, ReplayBuffer: 1 << 20}
		exchanges[r] = New(config, func(frames []wire.Frame) {
			for _, f := range frames {
				network <- f
			}
		}, nil)
		for other := range wire.Rank(ranks) {
			exchanges[r].Meet(wire.Peer{Rank: other, Incarnation: 1})
		}
	}
	go func() {
		for {
			select {
			case f := <-network:
				exchanges[f.To.Rank].Deliver(f)
			case <-ctx.Done():
				return
			}
		}
	}()
	var g errgroup.Group
	for r, x := range exchanges {
		g.Go(func() error { return x.AllToAllVia(ctx, via, shuffle(wire.Rank(r))) })
	}
	if err := g.Wait(); err != nil {
		t.Fatal(err)
	}
	return written.Load()
}

// eachBatch is a Receive that calls f with every batch.
func eachBatch(f func(Batch) error) func(context.Context, Inlet) error {
	return func(ctx context.Context, in Inlet) error {
		for {
			b, _, err := in(ctx)
			if err == nil {
				err = f(b)
			}
			if errors.Is(err, io.EOF) {
				return nil
			} else if err != nil {
				return err
			}
		}
	}
}

func TestTheStoreCarriesEachPairsBatchesInOrderAndNoneToOneself(t *testing.T) {
	for _, test := range []struct{ ranks, batches, size, hops int }{{3, 7, limits.ObjectSize(1) / 2, 1}, {twoLevelsFrom + 2, 2, 300, 2}} {
		batch := func(from, to wire.Rank, n int) []byte {
			return append(make([]byte, test.size-3), byte(from), byte(to), byte(n))
		}
		var received atomic.Int64
		written := viaStore(t, test.ranks, func(self wire.Rank) Shuffle {
			got := make([]int, test.ranks)
			return Shuffle{
				Send: func(ctx context.Context, out Outlet) (err error) {
					for i := range test.batches * test.ranks {
						n, to := i/test.ranks, wire.Rank(i%test.ranks)
						err = errors.Join(err, out(ctx, to, batch(self, to, n), n == test.batches-1 && to%2 == 0))
					}
					return err
				},
				Receive: eachBatch(func(b Batch) error {
					if !bytes.Equal(b.Data, batch(b.From, self, got[b.From])) {
						return fmt.Errorf("rank %d's batch %d from rank %d is another", self, got[b.From], b.From)
					}
					got[b.From]++
					received.Add(1)
					return nil
				}),
			}
		})
		most := int64(test.hops * test.ranks * (test.ranks - 1) * test.batches * (test.size + 12))
		if int(received.Load()) != test.ranks*test.ranks*test.batches || written > most {
			t.Errorf("%d ranks got %d batches, and wrote %d bytes where %d would do", test.ranks, received.Load(), written, most)
		}
	}
}

func TestABatchArrivesThroughTheStoreWhileItsSenderStillProduces(t *testing.T) {
	arrived := make(chan struct{}, 2)
	viaStore(t, 2, func(self wire.Rank) Shuffle {
		return Shuffle{
			Send: func(ctx context.Context, out Outlet) error {
				err := out(ctx, 1-self, make([]byte, limits.ObjectSize(1)), false)
				select {
				case <-arrived:
				case <-ctx.Done():
				}
				return err
			},
			Receive: eachBatch(func(Batch) error { arrived <- struct{}{}; return nil }),
		}
	})
}

// countedStore counts the reads that have begun and the writes that have ended. A write takes a while.
type countedStore struct {
	store.Store
	reads, writes atomic.Int64
}

func (s *countedStore) ReadAt(ctx context.Context, o store.Object, p []byte, offset int64) error {
	s.reads.Add(1)
	return s.Store.ReadAt(ctx, o, p, offset)
}

func (s *countedStore) Put(ctx context.Context, key string, parts ...[]byte) error {
	defer s.writes.Add(1)
	time.Sleep(time.Millisecond)
	return s.Store.Put(ctx, key, parts...)
}

func TestFewLargeBatchesAreHeldOnTheirWayToAndFromTheStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const batches = 12 // each an object, and larger than the receive buffer
		var counted countedStore
		var sent, received, mostUnwritten, mostUnreceived int64
		viaWrappedStore(t, 2, func(dir store.Store) store.Store { counted.Store = dir; return &counted }, func(self wire.Rank) Shuffle {
			return Shuffle{
				Send: func(ctx context.Context, out Outlet) (err error) {
					for self == 0 && sent < batches && err == nil {
						sent, err = sent+1, out(ctx, 1, bytes.Repeat([]byte{byte(sent)}, limits.ObjectSize(1)), false)
						mostUnwritten = max(mostUnwritten, sent-counted.writes.Load())
					}
					return err
				},
				Receive: eachBatch(func(Batch) error {
					time.Sleep(time.Second)
					received++
					mostUnreceived = max(mostUnreceived, counted.reads.Load()-received)
					return nil
				}),
			}
		})
		// Two are being written. Two wait for the program, and two more for their turn to do so.
		if received != batches || mostUnwritten > 2 || mostUnreceived > 4 {
			t.Errorf("%d arrived; the sender held %d at once, and the receiver %d", received, mostUnwritten, mostUnreceived)
		}
	})
}

// FuzzPacked gives any bytes to what reads a collective's values, and to what
// reads a range of the store.
func FuzzPacked(f *testing.F) {
	f.Add(pack(pack(nil, []byte("one")), nil))
	f.Add(pack(appendNumbers(nil, 1<<32), []byte("a batch")))
	f.Fuzz(func(_ *testing.T, data []byte) {
		(&Exchange{ranks: 2}).unpackAll(data, 1)
		decodeRange(data, func(message) error { return nil })
	})
}

func TestAnErrorThatWrapsEOFIsNotTheLastBatch(t *testing.T) {
	x := New(Config{Ranks: 1}, func([]wire.Frame) {}, nil)
	ctx, fail := context.WithCancelCause(t.Context())
	fail(fmt.Errorf("a connection ended: %w", io.EOF))
	if got, err := x.drain(ctx); err == nil {
		t.Errorf("a collective that was cut short returned %v", got)
	}
}

// holdingBack is a store that tells damage from an outage only if it is asked to, as MinIO does.
type holdingBack struct{ store.Store }

func (holdingBack) URL(key string) string { return key }

func (holdingBack) ReadAt(context.Context, store.Object, []byte, int64) error { return store.ErrSilent }

func (holdingBack) ReadOwn(context.Context, string, []byte, int64) error { return store.ErrUnreadable }

func TestAnObjectThatTheStoreCannotReadIsLost(t *testing.T) {
	_, err := readRange(t.Context(), ShuffleStore{Store: holdingBack{}}, append(make([]byte, pointerSize), "key"...))
	if f, ok := errors.AsType[*Failure](err); !ok || f.Lost != "key" {
		t.Errorf("it ends with %v", err)
	}
}
