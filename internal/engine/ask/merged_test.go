package ask

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lockstep"
)

// A grid's ranks all ask each other. A call takes a tick, and one to a silent rank never ends.
type grid struct {
	ranks, columns  int
	silent, missing []int
	startOf         func(rank int) time.Duration
	padding         int // of each reply
	// knownReplaced has, for some ranks, one that they alone know to be replaced.
	knownReplaced map[int]int

	askers         []*Asker
	began          time.Time
	calls, singles atomic.Int64
}

type gridRank struct {
	*grid
	rank int
}

func (r gridRank) Rank() lockstep.Rank { return lockstep.Rank(r.rank) }
func (g *grid) Ranks() int             { return g.ranks }

func (g *grid) Missing(r lockstep.Rank) bool {
	return time.Since(g.began) > tick && slices.Contains(g.missing, int(r))
}

func (r gridRank) Incarnation(of lockstep.Rank) uint64 {
	if replaced, ok := r.knownReplaced[r.rank]; ok && replaced == int(of) {
		return 1<<32 + uint64(of) + 1
	}
	return 1<<32 + uint64(of)
}

func (*network) Incarnation(lockstep.Rank) uint64 { return 1 }

func (r gridRank) Call(ctx context.Context, to lockstep.Rank, request []byte) ([]byte, error) {
	if r.calls.Add(1); slices.Contains(r.silent, int(to)) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	time.Sleep(tick)
	return r.askers[to].Serve(ctx, r.Rank(), bytes.Clone(request))
}

// run checks that each request is handed back once, with its own reply if it has one. It returns how long that took.
func (g *grid) run(t *testing.T) (took time.Duration) {
	reply := func(from, to int, request []byte) []byte {
		return append(fmt.Append(nil, from, to, request), make([]byte, g.padding)...)
	}
	synctest.Test(t, func(t *testing.T) {
		g.began = time.Now()
		for rank := range g.ranks {
			a := New(gridRank{g, rank})
			a.Columns, g.askers = g.columns, append(g.askers, a)
			a.Handle(Lookup, func(_ context.Context, from int, request []byte) ([]byte, error) {
				return reply(from, rank, request), nil
			})
		}
		var asking sync.WaitGroup
		for rank, a := range g.askers {
			if slices.Contains(g.silent, rank) {
				continue
			}
			requests, handed := make([]Parcel, g.ranks), make([]int, g.ranks)
			for to := range requests {
				requests[to] = Parcel{Rank: to, Data: fmt.Append([]byte{Lookup}, rank, to)}
			}
			asking.Go(func() {
				if g.startOf != nil {
					time.Sleep(g.startOf(rank))
				}
				err := a.Group("work", g.ranks).Merged(t.Context(), Topic{}, requests, func(to int, _ *Request, got []byte) error {
					if handed[to]++; got == nil && to != rank {
						g.singles.Add(1)
					} else if got != nil && !bytes.Equal(got, reply(rank, to, requests[to].Data[1:])) {
						t.Errorf("rank %d has %q from rank %d", rank, got, to)
					}
					return nil
				})
				if err != nil || slices.Min(handed) != 1 || slices.Max(handed) != 1 {
					t.Errorf("rank %d was handed %v: %v", rank, handed, err)
				}
			})
		}
		asking.Wait()
		took = time.Since(g.began)
	})
	return took
}

func TestARanksMergedCallsGrowWithTheSquareRoot(t *testing.T) {
	for ranks, columns := range map[int]int{36: 6, 31: 6, 144: 12, 135: 12, 400: 20} {
		g := &grid{ranks: ranks, columns: columns}
		if g.run(t); g.singles.Load() > 0 || int(g.calls.Load()) > ranks*(2*columns+2) {
			t.Errorf("%d ranks made %d calls, and left %d requests", ranks, g.calls.Load(), g.singles.Load())
		}
	}
}

func TestACornerDoesNotWaitLongForItsRow(t *testing.T) {
	g := &grid{ranks: 64, columns: 8, startOf: func(rank int) time.Duration { return time.Duration(rank%8) * time.Second }}
	if took := g.run(t); g.singles.Load() > 0 || g.calls.Load() != 64*(8+63) || !near(took, 7*time.Second) {
		t.Errorf("it took %v and %d calls, and left %d requests", took, g.calls.Load(), g.singles.Load())
	}
}

func TestOnlyTheRequestsThatNeedASilentRankAreLeftToBeMadeSingly(t *testing.T) {
	diagonal := []int{0, 13, 26, 39, 52, 65, 78, 91, 104, 117, 130, 143}
	for _, test := range []struct {
		silent, missing []int
		within          time.Duration
	}{{[]int{17}, nil, 2 * Patience}, {diagonal, nil, 3 * Patience}, {diagonal, diagonal, Patience}} {
		g := &grid{ranks: 144, columns: 12, silent: test.silent, missing: test.missing}
		// Everybody lacks its reply, and its row those of its column too.
		want := len(g.silent) * (144 - len(g.silent) + 11*11)
		if took := g.run(t); int(g.singles.Load()) != want || took > test.within {
			t.Errorf("%+v: after %v, %d requests are left, not %d", test, took, g.singles.Load(), want)
		}
	}
}

func TestBundlesAreGivenUpEvenIfNearlyNobodyAnswers(t *testing.T) {
	g := &grid{ranks: 36, columns: 6}
	for rank := 1; rank < g.ranks; rank++ {
		g.silent = append(g.silent, rank)
	}
	if took := g.run(t); g.singles.Load() != 35 || took > 2*Unsure*longestTurn {
		t.Errorf("after %v, %d requests are left", took, g.singles.Load())
	}
}

func TestNothingIsTakenThroughACornerFromAWorkerThatIsKnownToBeReplaced(t *testing.T) {
	g := &grid{ranks: 9, columns: 3, knownReplaced: map[int]int{0: 4}}
	if g.run(t); g.singles.Load() != 2 {
		t.Errorf("%d requests are left, and not one each way between the two", g.singles.Load())
	}
}

func TestACornerIsNotGivenLargeReplies(t *testing.T) {
	g := &grid{ranks: 12, columns: 6, padding: 2 * LargestMerged}
	if g.run(t); g.singles.Load() != 12*11 {
		t.Errorf("%d requests are left", g.singles.Load())
	}
}

func TestAMalformedBundleIsAnError(t *testing.T) {
	for _, data := range []string{"c", "c123456789", "c123456789\x01\x01\x05ab", "m\x80", "m\x01\x00"} {
		if _, err := New(&network{}).Serve(t.Context(), 0, []byte(data)); err == nil {
			t.Errorf("%q was answered", data)
		}
	}
}
