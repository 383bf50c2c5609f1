package ask

import (
	"context"
	"errors"
	"reflect"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"lockstep"
)

const never = time.Hour

// A network's ranks each answer with their number, after some time.
type network struct {
	takes     []time.Duration
	missingAt map[int]time.Time
}

func (n *network) Rank() lockstep.Rank { return lockstep.Rank(len(n.takes)) }
func (n *network) Ranks() int          { return len(n.takes) + 1 }

func (n *network) Missing(r lockstep.Rank) bool {
	at, ever := n.missingAt[int(r)]
	return ever && !time.Now().Before(at)
}

func (n *network) Call(ctx context.Context, to lockstep.Rank, _ []byte) ([]byte, error) {
	select {
	case <-time.After(n.takes[to]):
		return []byte{byte(to)}, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (n *network) from(a *Asker, first int) func(func(Try[[]byte]) bool) {
	var order []int
	for i := range n.takes {
		order = append(order, (first+i)%len(n.takes))
	}
	return Each(slices.Values(order), func(ctx context.Context, rank int) ([]byte, error) { return a.Call(ctx, rank, []byte{Lookup}) })
}

// askAll makes a request of each rank. It returns who answered for rank 0, and when all were answered.
func (n *network) askAll(t *testing.T, a *Asker) (winner int, took time.Duration) {
	g, began := a.Group("work", len(n.takes)), time.Now()
	var asking sync.WaitGroup
	for rank := range n.takes {
		asking.Go(func() {
			if reply, err := First(t.Context(), g, n.from(a, rank)); err != nil {
				t.Error(err)
			} else if rank == 0 {
				winner = int(reply[0])
			}
		})
	}
	asking.Wait()
	return winner, time.Since(began)
}

func near(got, want time.Duration) bool { return (got - want).Abs() <= 8*tick }

func TestASecondServerIsAskedOnlyForWhatIsLateBesideItsSiblings(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		first          []time.Duration
		others         time.Duration
		missingAfter   time.Duration
		winner, copies int
		took           time.Duration
	}{
		"all are slow alike":        {others: time.Minute, took: time.Minute},
		"within half a second":      {first: []time.Duration{450 * ms}, others: ms, took: 450 * ms},
		"within twice as long":      {first: []time.Duration{19 * time.Second}, others: 10 * time.Second, took: 19 * time.Second},
		"silent":                    {first: []time.Duration{never}, others: 100 * ms, winner: 1, copies: 1, took: 700 * ms},
		"late, and still the first": {first: []time.Duration{2500 * ms}, others: time.Second, copies: 1, took: 2500 * ms},
		"missing before the others": {first: []time.Duration{never}, others: 5 * time.Second, missingAfter: time.Second, winner: 1, copies: 1, took: 6 * time.Second},
		"half are silent":           {first: []time.Duration{never, ms, never, ms, never, ms, never}, others: ms, winner: 1, copies: 4, took: 2 * time.Second},
		"half have five times more": {first: slices.Repeat([]time.Duration{5 * time.Second}, 4), others: time.Second, took: 5 * time.Second},
		"two are silent":            {first: []time.Duration{never, never}, others: ms, winner: 2, copies: 3, took: 500 * ms},
	} {
		synctest.Test(t, func(t *testing.T) {
			n := &network{takes: slices.Repeat([]time.Duration{test.others}, 8)}
			copy(n.takes, test.first)
			if test.missingAfter > 0 {
				n.missingAt = map[int]time.Time{0: time.Now().Add(test.missingAfter)}
			}
			a, copies := New(n), 0
			winner, took := n.askAll(t, a)
			for _, c := range a.Copies() {
				copies += c.Asked
			}
			if winner != test.winner || copies != test.copies || !near(took, test.took) {
				t.Errorf("%s: rank %d won after %v, with %d further requests", name, winner, took, copies)
			}
		})
	}
}

func TestItsOwnAnswerDoesNotShowARankThatOthersAreLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &network{takes: []time.Duration{time.Minute, time.Minute}}
		a := New(n)
		g := a.Group("work", 3)
		_, own := First(t.Context(), g, Each(slices.Values([]int{a.Rank()}), func(context.Context, int) (int, error) { return 0, nil }))
		if _, err := First(t.Context(), g, n.from(a, 0)); own != nil || err != nil || len(a.Copies()) > 0 {
			t.Error(own, err, a.Copies())
		}
	})
}

func TestTheMoreAreLateTheLongerTheyAreWaitedFor(t *testing.T) {
	for _, test := range []struct {
		late   int
		takes  time.Duration
		copied bool
	}{{2, 2 * time.Second, true}, {50, 2*time.Second + tick/2, false}, {50, never, true}} { // No tick may fall among the 50 answers.
		synctest.Test(t, func(t *testing.T) {
			n := &network{takes: slices.Repeat([]time.Duration{tick}, 250)}
			for i := range test.late {
				n.takes[2*i] = test.takes
			}
			a := New(n)
			if _, took := n.askAll(t, a); took >= never || len(a.Copies()) > 0 != test.copied {
				t.Errorf("with %d that take %v, all took %v, with copies for %d", test.late, test.takes, took, len(a.Copies()))
			}
		})
	}
}

func TestWhoWasLateIsNotWaitedForUntilItAnswersAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &network{takes: []time.Duration{never, tick, tick, tick}}
		a := New(n)
		n.askAll(t, a)
		if _, took := n.askAll(t, a); took != tick || !a.Late(0) {
			t.Errorf("the second time took %v", took)
		}
		n.takes[0] = tick / 2
		n.askAll(t, a)
		n.askAll(t, a)
		if want := []Copy{{Work: "work", Rank: 0, Why: Slow, Asked: 3, Won: 2, Winners: []int{1}, Bytes: 5}}; a.Late(0) || !reflect.DeepEqual(a.Copies(), want) {
			t.Errorf("the record is %+v", a.Copies())
		}
	})
}

func TestWaitsForPagesAddUpAndTheTimeBetweenThemDoesNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &network{takes: []time.Duration{Patience * 3 / 10, time.Millisecond}}
		a := New(n)
		g := a.Group("work", 1)
		g.Answered(g.Request())
		var winners []byte
		for q := g.Request(); len(winners) < 6; time.Sleep(time.Minute) {
			reply, err := Page(t.Context(), q, n.from(a, 0))
			if winners = append(winners, reply...); err != nil {
				t.Fatal(err)
			}
		}
		if c := a.Copies(); !slices.Equal(winners, []byte{0, 0, 0, 1, 1, 1}) || c[0].Asked != 1 || c[0].Won != 1 {
			t.Errorf("the pages came from %v, and the record is %+v", winners, c)
		}
	})
}

func TestAServerThatDeclinesIsPassedOverAndAnErrorEndsTheRequest(t *testing.T) {
	failure := errors.New("failure")
	for _, last := range []error{nil, ErrDeclined, failure} {
		synctest.Test(t, func(t *testing.T) {
			errs := []error{ErrDeclined, ErrDeclined, last}
			winner, err := First(t.Context(), New(&network{}).Group("work", 9), Each(slices.Values([]int{0, 1, 2}), func(_ context.Context, rank int) (int, error) { return rank, errs[rank] }))
			if !errors.Is(err, last) || last == nil && winner != 2 {
				t.Errorf("got rank %d and %v, where the last gave %v", winner, err, last)
			}
		})
	}
}

func TestAServerThatWasPassedOverIsAskedAgainIfTheLastFallsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &network{takes: []time.Duration{time.Second, time.Millisecond}}
		a := New(n)
		g := a.Group("work", 1)
		g.Answered(g.Request())
		var winners []byte
		for q := g.Request(); len(winners) < 3; n.takes[1] = never {
			reply, _ := Page(t.Context(), q, n.from(a, 0))
			winners = append(winners, reply[0])
		}
		if !slices.Equal(winners, []byte{1, 0, 0}) {
			t.Errorf("the pages came from %v", winners)
		}
	})
}

func TestNobodyIsLateByLessThanASecondCopyWouldTake(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &network{takes: []time.Duration{never, tick}}
		a := New(n)
		for range 2 { // The second time, it is known to be late.
			g, began := a.Group("work", 1), time.Now()
			g.Effort = func() time.Duration { return 3 * time.Second }
			g.Answered(g.Request())
			if _, err := First(t.Context(), g, n.from(a, 0)); err != nil || !near(time.Since(began), g.Effort()) {
				t.Errorf("got %v after %v", err, time.Since(began))
			}
		}
	})
}

func TestAmongAThousandRequestsAMissingRankIsSoonNoticed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &network{takes: slices.Repeat([]time.Duration{5 * time.Second}, 1000), missingAt: map[int]time.Time{0: time.Now().Add(time.Second)}}
		n.takes[0] = never
		if winner, took := n.askAll(t, New(n)); winner != 1 || !near(took, 6*time.Second) {
			t.Errorf("rank %d won after %v", winner, took)
		}
	})
}

func TestTheTimeThatAllMakersNeedDoesNotPutOffADoubt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const making = 10 * time.Second
		n := &network{takes: slices.Repeat([]time.Duration{making}, 16)}
		n.takes[0] = never
		a := New(n)
		g, began := a.Group("work", len(n.takes)), time.Now()
		g.Effort = func() time.Duration { return time.Second }
		var asking sync.WaitGroup
		for rank := range n.takes {
			asking.Go(func() { _, _ = First(t.Context(), g, n.from(a, rank)) })
		}
		if asking.Wait(); !near(time.Since(began), making+g.Effort()+making) {
			t.Errorf("it took %v", time.Since(began))
		}
	})
}

func TestTheTimeThatAllOwnersNeedToFillDoesNotPutOffADoubt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const filling = 10 * time.Second
		n := &network{takes: slices.Repeat([]time.Duration{filling}, 16)}
		n.takes[0] = never
		a := New(n)
		g, began := a.Group("work", len(n.takes)), time.Now()
		g.Unready = true
		var asking sync.WaitGroup
		for rank := range n.takes {
			asking.Go(func() { _, _ = First(t.Context(), g, n.from(a, rank)) })
		}
		if asking.Wait(); !near(time.Since(began), filling+Patience+filling) {
			t.Errorf("it took %v", time.Since(began))
		}
	})
}

func TestWhatIsCopiedAlreadyIsNotWaitedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &network{takes: []time.Duration{never, 4 * tick, tick}}
		a := New(n)
		q, began := a.Group("work", 3).Request(), time.Now()
		q.Copied = true
		if reply, err := Page(t.Context(), q, n.from(a, 0)); err != nil || reply[0] != 1 || time.Since(began) != 4*tick {
			t.Errorf("got %v and %v after %v", reply, err, time.Since(began))
		}
	})
}

func TestGraceIsForASlowRankAndNotForAMissingOne(t *testing.T) {
	const grace = 2 * time.Second
	for missing, want := range map[bool]time.Duration{false: Patience + grace, true: tick} {
		synctest.Test(t, func(t *testing.T) {
			n := &network{takes: []time.Duration{never, tick, tick}}
			if missing {
				n.missingAt = map[int]time.Time{0: time.Now()}
			}
			a, began := New(n), time.Now()
			g := a.Group("work", len(n.takes))
			g.Grace = grace
			for rank := range slices.Backward(n.takes) {
				if _, err := First(t.Context(), g, n.from(a, rank)); err != nil {
					t.Fatal(err)
				}
			}
			if took := time.Since(began); !near(took, want) {
				t.Errorf("missing: %t; all took %v", missing, took)
			}
		})
	}
}

func TestCongestionSoonCostsNoSecondCopiesAndASilentRankStillGetsOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const ranks, waves, lateInEach = 200, 25, 4
		n := &network{takes: make([]time.Duration, ranks)}
		a, copies := New(n), 0
		for wave := range waves {
			copy(n.takes, slices.Repeat([]time.Duration{tick}, ranks))
			for i := range lateInEach {
				n.takes[2*(wave*lateInEach+i)] = 3 * Patience
			}
			n.askAll(t, a)
		}
		for _, c := range a.Copies() {
			copies += c.Asked
		}
		n.takes[0] = never
		if winner, took := n.askAll(t, a); copies > 8*manyLate || winner != 1 || took > 5*Patience {
			t.Errorf("congestion cost %d second copies, and rank %d answered for a silent one after %v", copies, winner, took)
		}
	})
}

func TestEachFurtherServerInDoubtGetsTwiceAsLongForItsCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &network{takes: []time.Duration{never, never, never, tick}}
		a, began := New(n), time.Now()
		for rank := range 3 {
			a.findLate(rank)
		}
		g := a.Group("work", len(n.takes))
		g.Effort = func() time.Duration { return time.Second }
		if _, err := First(t.Context(), g, n.from(a, 0)); err != nil || !near(time.Since(began), (1+2+4)*time.Second) {
			t.Errorf("got %v after %v", err, time.Since(began))
		}
	})
}

func TestMostRanksAreNeverInDoubtAtOnce(t *testing.T) {
	for _, ranks := range []int{16, 1000} {
		a := New(&network{takes: make([]time.Duration, ranks-1)})
		for n := range 5 * ranks {
			a.findLate(n % ranks)
			doubted := 0
			for rank := range ranks {
				if a.Late(rank) {
					doubted++
				}
			}
			if doubted > ranks/2 {
				t.Fatalf("%d of %d ranks are in doubt", doubted, ranks)
			}
		}
	}
}
