package ask

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lockstep"
)

// A crowd is ranks that each have an Asker, and all ask the first few of them.
type crowd struct {
	askers []*Asker
	// takes returns how long one rank waits for another's answer.
	takes func(asker, server int) time.Duration
	// deaf is a rank that no vote reaches.
	deaf           int
	votes, seconds atomic.Int64
}

const crowdServers = 9

type member struct {
	*crowd
	rank int
}

func (m member) Rank() lockstep.Rank        { return lockstep.Rank(m.rank) }
func (m member) Ranks() int                 { return len(m.askers) }
func (m member) Missing(lockstep.Rank) bool { return false }

func (m member) Call(ctx context.Context, to lockstep.Rank, request []byte) ([]byte, error) {
	takes := time.Millisecond
	if request[0] != slow {
		takes = m.takes(m.rank, int(to))
	} else if m.votes.Add(1); int(to) == m.deaf && request[1] == vote {
		takes = never
	}
	select {
	case <-time.After(takes):
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if request[0] != slow {
		return nil, nil
	}
	return m.askers[to].Serve(ctx, m.Rank(), request)
}

func newCrowd(ranks int, takes func(asker, server int) time.Duration) *crowd {
	c := &crowd{askers: make([]*Asker, ranks), takes: takes, deaf: -1}
	for rank := range ranks {
		c.askers[rank] = New(member{c, rank})
	}
	return c
}

// wave has every rank make one group of requests, and returns when the last was answered.
func (c *crowd) wave(t *testing.T) time.Duration {
	began := time.Now()
	var asking sync.WaitGroup
	for _, a := range c.askers {
		g := a.Group("work", crowdServers)
		g.Askers = len(c.askers)
		for server := range crowdServers {
			asking.Go(func() {
				if _, err := First(t.Context(), g, Each(slices.Values([]int{server, crowdServers}), func(ctx context.Context, rank int) ([]byte, error) {
					if rank != server {
						c.seconds.Add(1)
					}
					return a.Call(ctx, rank, []byte{Lookup})
				})); err != nil {
					t.Error(err)
				}
			})
		}
	}
	asking.Wait()
	took := time.Since(began)
	time.Sleep(tick) // for the verdicts and the last tick
	return took
}

// lateFor returns waits in which the first server takes some time for one asker in so many.
func lateFor(oneIn int, takes time.Duration) func(asker, server int) time.Duration {
	return func(asker, server int) time.Duration {
		if server == 0 && asker%oneIn == oneIn-1 {
			return takes
		}
		return tick / 2
	}
}

func TestARankThatIsLateForAFewAskersGetsNoSecondCopy(t *testing.T) {
	for _, ranks := range []int{16, 1000} {
		synctest.Test(t, func(t *testing.T) {
			c := newCrowd(ranks, lateFor(12, 2*Patience))
			if c.wave(t); c.seconds.Load() > 0 || c.votes.Load() > jurors/2 {
				t.Errorf("%d ranks have made %d second requests, and %d calls to vote", ranks, c.seconds.Load(), c.votes.Load())
			}
		})
	}
}

func TestARankThatIsLateForAllIsPassedOverAsSoonAmongAThousandAndWithOneWitness(t *testing.T) {
	for _, ranks := range []int{16, 1000} {
		for _, deaf := range witnesses(0, ranks) {
			synctest.Test(t, func(t *testing.T) {
				c := newCrowd(ranks, lateFor(1, never))
				c.deaf = deaf
				first, calls := c.wave(t), c.votes.Load()
				if next := c.wave(t); !near(first, Patience) || next > 2*tick || calls > int64(ranks+3*jurors) || c.votes.Load() > calls {
					t.Errorf("among %d ranks the waves took %v and %v, with %d and %d calls to agree", ranks, first, next, calls, c.votes.Load()-calls)
				}
			})
		}
	}
}

func TestALoneAskerPassesOverASilentRankInTheEndAndThenAtOnce(t *testing.T) {
	for ranks, want := range map[int]time.Duration{16: loneMargins * Patience, 400: 400 * lonePerRank} {
		synctest.Test(t, func(t *testing.T) {
			c := newCrowd(ranks, lateFor(ranks, never))
			if first, next := c.wave(t), c.wave(t); !near(first, want) || next > 2*tick || c.seconds.Load() != 2 {
				t.Errorf("among %d ranks the waves took %v and %v, with %d second requests", ranks, first, next, c.seconds.Load())
			}
		})
	}
}

func TestVotesThatWereRetractedDoNotAddUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const ranks = 16
		var unlucky int
		c := newCrowd(ranks, func(asker, server int) time.Duration { return lateFor(ranks, 2*Patience)(asker+unlucky, server) })
		for unlucky = range ranks {
			c.wave(t)
		}
		if c.seconds.Load() > 0 || c.votes.Load() == 0 {
			t.Errorf("%d votes have led to %d second requests", c.votes.Load(), c.seconds.Load())
		}
	})
}

func TestTheRanksOfTwoSlowMachinesAreNotTakenForCongestion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const ranks, slowRanks = 1000, 60
		n := &network{takes: slices.Repeat([]time.Duration{tick}, ranks-1)}
		a := New(n)
		for i := range slowRanks {
			n.takes[2*i], a.agreed[2*i] = never, true
		}
		// The checks of so many requests take turns.
		if _, first := n.askAll(t, a); first > 2*Patience {
			t.Errorf("the first wave took %v", first)
		}
		if _, next := n.askAll(t, a); next != tick {
			t.Errorf("the next wave took %v", next)
		}
	})
}

func TestEveryRankHasAJuryAndTwoOtherWitnesses(t *testing.T) {
	for _, ranks := range []int{3, 4, 16, jurors + 1, 1000, 4000} {
		for of := range ranks {
			jury := 0
			for asker := range ranks {
				if isJuror(asker, of, ranks) {
					jury++
				}
			}
			if w, most := witnesses(of, ranks), min(ranks-1, jurors); w[0] == w[1] || w[0] == of || w[1] == of || jury < most/3 || jury > 2*most {
				t.Fatalf("rank %d of %d has the witnesses %v and %d jurors", of, ranks, w, jury)
			}
		}
	}
}
