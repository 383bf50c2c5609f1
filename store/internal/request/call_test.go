package request

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/watchdog"
	"lockstep/store/contract"
)

// A caller makes calls of one new kind, on a fake clock.
type caller struct {
	*testing.T
	kind *Kind
}

func onFakeClock(t *testing.T, connections int, test func(caller)) {
	withSeed(t, 0, connections, test)
}

// withSeed is onFakeClock for a test that needs several runs with other pauses.
func withSeed(t *testing.T, seed, connections int, test func(caller)) {
	synctest.Test(t, func(t *testing.T) {
		// The client is made here, since waiting on a channel from outside would stop the clock.
		client := NewClient(contract.Limits{Connections: connections})
		client.jitter = newJitter(uint64(seed))
		test(caller{t, client.Reading})
	})
}

type try = func(context.Context, *Watch) error

// run makes calls one after another, and returns the last one's time and error.
func (t caller) run(ctx context.Context, calls int, f try) (took time.Duration, err error) {
	for range calls {
		start := time.Now()
		_, err = WithoutValue(t.kind, f).Run(ctx)
		took = time.Since(start)
	}
	return took, err
}

// load makes calls in each of several goroutines, and returns the tries for each call.
func (t caller) load(goroutines, calls int, f try) float64 {
	before := t.tries()
	var all sync.WaitGroup
	for range goroutines {
		all.Go(func() {
			if _, err := t.run(t.Context(), calls, f); err != nil {
				t.Error(err)
			}
		})
	}
	all.Wait()
	return float64(t.tries()-before) / float64(goroutines*calls)
}

// within requires one call to succeed in so much time.
func (t caller) within(most time.Duration, f try) {
	t.Helper()
	if took, err := t.run(t.Context(), 1, f); err != nil || took > most {
		t.Errorf("the call took %s, not at most %s, and ended with %v", took, most, err)
	}
}

func (t caller) tries() int64 { return t.kind.counter.Load() }

func waiting(d time.Duration) try {
	return func(ctx context.Context, _ *Watch) error { return Sleep(ctx, d) }
}

// moving transfers 8 MiB at a rate in bytes a second.
func moving(rate float64) try {
	return func(ctx context.Context, w *Watch) error {
		const step = 32 << 10
		for range 8 << 20 / step {
			if err := errors.Join(Sleep(ctx, time.Duration(step/rate*float64(time.Second))), w.Moved(step)); err != nil {
				return err
			}
		}
		return nil
	}
}

// inOrder uses each of tries once, and the last from then on.
func inOrder(tries ...try) try {
	var used atomic.Int64
	return func(ctx context.Context, w *Watch) error {
		return tries[min(int(used.Add(1)), len(tries))-1](ctx, w)
	}
}

func TestALastingFailureEndsInBoundedTimeWithItsReason(t *testing.T) {
	full := errors.New("disk full")
	for reason, f := range map[error]try{full: func(context.Context, *Watch) error { return full }, contract.ErrSilent: waiting(time.Hour)} {
		for _, connections := range []int{1, 6} {
			onFakeClock(t, connections, func(t caller) {
				took, err := t.run(t.Context(), 1, f)
				if !errors.Is(err, reason) || !errors.Is(err, contract.ErrUnavailable) || took < RetryTimeout || took > RetryTimeout+LongestSilence+2*LongestPause {
					t.Errorf("got %v after %s, want %v after about %s", err, took, reason, RetryTimeout)
				}
			})
		}
	}
}

func TestAFinalErrorIsNotTriedAgain(t *testing.T) {
	onFakeClock(t, 6, func(t caller) {
		_, err := t.run(t.Context(), 1, func(context.Context, *Watch) error { return Final(contract.ErrNotFound) })
		if t.tries() != 1 || !errors.Is(err, contract.ErrNotFound) {
			t.Errorf("got %v after %d tries", err, t.tries())
		}
	})
}

func TestALongTransferThatMovesIsLeftAlone(t *testing.T) {
	onFakeClock(t, 6, func(t caller) {
		t.within(501*time.Second, func(ctx context.Context, w *Watch) (err error) {
			for i := 0; i < 5000 && err == nil; i++ {
				err = errors.Join(Sleep(ctx, 100*time.Millisecond), w.Moved(100<<10))
			}
			return err
		})
		if t.tries() != 1 {
			t.Errorf("it took %d tries", t.tries())
		}
	})
}

func TestATransferThatPausesIsNeverGivenUp(t *testing.T) {
	for _, connections := range []int{1, 6} {
		onFakeClock(t, connections, func(t caller) {
			t.within(500*time.Second, func(ctx context.Context, w *Watch) (err error) {
				for i := 0; i < 500 && err == nil; i++ {
					err = errors.Join(Sleep(ctx, time.Second), w.Moved(1<<20))
				}
				return err
			})
			if t.tries() > MostTries {
				t.Errorf("it took %d tries on %d connections", t.tries(), connections)
			}
		})
	}
}

func TestTheVeryFirstRequestIsHedgedAndSoIsItsHedge(t *testing.T) {
	stuck, usual := waiting(time.Hour), waiting(30*time.Millisecond)
	onFakeClock(t, 6, func(t caller) { t.within(250*time.Millisecond, inOrder(stuck, usual)) })
	onFakeClock(t, 6, func(t caller) { t.within(700*time.Millisecond, inOrder(stuck, stuck, usual)) })
}

func TestAStuckRequestIsHedgedAsSoonAsTheStoreStopsRefusing(t *testing.T) {
	onFakeClock(t, 6, func(t caller) {
		const refusing = time.Second
		start := time.Now()
		t.within(refusing+250*time.Millisecond, inOrder(waiting(time.Hour), func(context.Context, *Watch) error {
			if time.Since(start) < refusing {
				return ErrThrottled
			}
			return nil
		}))
		if t.tries() > int64(refusing/probeInterval)+2 {
			t.Errorf("it took %d tries", t.tries())
		}
	})
}

func TestTheDelayFollowsTheStore(t *testing.T) {
	for _, usual := range []time.Duration{40 * time.Millisecond, 400 * time.Millisecond} {
		onFakeClock(t, 6, func(t caller) {
			t.load(1, 5, waiting(usual))
			t.within(5*usual, inOrder(waiting(time.Hour), waiting(usual)))
		})
	}
}

func TestAStuckRequestIsHedgedHoweverManyWereBeforeIt(t *testing.T) {
	onFakeClock(t, 6, func(t caller) {
		stuck := func(limit time.Duration) { t.within(limit, inOrder(waiting(time.Hour), waiting(30*time.Millisecond))) }
		// Only hedges that follow each other at once wait for a token.
		for range 50 {
			stuck(250 * time.Millisecond)
			time.Sleep(2 * time.Second)
		}
		for range mostTokens {
			stuck(250 * time.Millisecond)
		}
		for range 50 {
			stuck(2 * time.Second)
		}
	})
}

func TestATransferThatCrawlsIsHedged(t *testing.T) {
	onFakeClock(t, 6, func(t caller) {
		t.load(3, 2, moving(25e6))
		t.within(400*time.Millisecond, inOrder(moving(1e6), moving(75e6)))
	})
}

func TestABusyStoreIsNotSentEverythingTwice(t *testing.T) {
	for _, connections := range []int{1, 6} {
		onFakeClock(t, connections, func(t caller) {
			if tries := t.load(1, 100, waiting(5*time.Second)); tries > 1.05 {
				t.Errorf("a call took %.2f tries", tries)
			}
		})
	}
}

func TestAStoreThatBecomesBusyGetsFewHedges(t *testing.T) {
	onFakeClock(t, 16, func(t caller) {
		t.load(4, 10, waiting(30*time.Millisecond))
		var mu sync.Mutex
		random := rand.New(rand.NewPCG(1, 2))
		tries := t.load(4, 25, func(ctx context.Context, _ *Watch) error {
			mu.Lock()
			factor := math.Exp(random.NormFloat64() / 2)
			mu.Unlock()
			return Sleep(ctx, time.Duration(factor*float64(600*time.Millisecond)))
		})
		if tries > 1.2 {
			t.Errorf("a call took %.2f tries", tries)
		}
	})
}

func TestSharingAFullLinkIsNoReasonToHedge(t *testing.T) {
	onFakeClock(t, 32, func(t caller) {
		t.load(1, 10, moving(80e6))
		if tries := t.load(16, 3, moving(80e6/16)); tries > 1 {
			t.Errorf("a call took %.2f tries", tries)
		}
	})
}

func TestAHedgeGetsTheNextFreeConnectionAndNoMore(t *testing.T) {
	onFakeClock(t, 3, func(t caller) {
		var queue sync.WaitGroup
		defer queue.Wait()
		usual := func(ctx context.Context, w *Watch) error {
			if running := t.kind.running.Load(); running > 3 {
				t.Errorf("%d tries share 3 connections", running)
			}
			return waiting(30*time.Millisecond)(ctx, w)
		}
		t.within(300*time.Millisecond, inOrder(func(ctx context.Context, _ *Watch) error {
			queue.Go(func() { t.load(200, 1, usual) })
			return Sleep(ctx, time.Hour)
		}, usual))
	})
}

func TestALoserIsFollowedOnlyIfTheStoreMayHaveAllOfIt(t *testing.T) {
	for sent, want := range map[int]bool{99: false, 100: true} {
		onFakeClock(t, 6, func(t caller) {
			c := WithoutValue(t.kind, inOrder(func(ctx context.Context, w *Watch) error {
				return errors.Join(w.Moved(sent), Sleep(ctx, time.Second))
			}, waiting(0)))
			followed := false
			c.Size, c.Follow = 100, func(answer <-chan Outcome[struct{}]) { followed = (<-answer).Err == nil }
			if _, err := c.Run(t.Context()); err != nil || followed != want {
				t.Errorf("with %d of 100 bytes sent: followed is %v, and the error %v", sent, followed, err)
			}
		})
	}
}

func TestATryIsNotCutOffForASilenceThatHasMeanwhileBecomeUsual(t *testing.T) {
	onFakeClock(t, 1, func(t caller) {
		time.AfterFunc(time.Second, func() { t.kind.learn(time.Second) })
		t.within(5*time.Second, waiting(5*time.Second))
	})
}

func TestEachAnswerKeepsAWatchdogQuiet(t *testing.T) {
	onFakeClock(t, 1, func(c caller) {
		_, err := watchdog.Run(c.Context(), "it", 3*time.Second, func(ctx context.Context) (any, error) {
			_, err := c.run(ctx, 10, waiting(time.Second))
			return nil, cmp.Or(err, ctx.Err())
		})
		if err != nil {
			c.Error(err)
		}
	})
}

func TestOtherTrafficExcusesACrawlButNotAStall(t *testing.T) {
	const rate = 5e6
	for name, c := range map[string]struct {
		others float64
		first  try
		tries  int64
	}{
		"a crawl on a full link":  {0.9 * rate, moving(rate / 20), 1},
		"a crawl on an idle link": {0, moving(rate / 50), 2},
		"a stall on a full link":  {0.9 * rate, waiting(3 * time.Second), 2},
	} {
		onFakeClock(t, 0, func(t caller) {
			t.kind.client.SetLimits(contract.Limits{LinkRate: rate})
			began := time.Now()
			ctx := WithSharedLink(t.Context(), func() int64 { return int64(c.others * time.Since(began).Seconds()) })
			if _, err := t.run(ctx, 1, inOrder(c.first, moving(rate))); err != nil || t.tries() != c.tries {
				t.Errorf("%s took %d tries: %v", name, t.tries(), err)
			}
		})
	}
}

func TestTheOnlyBodyIsSentAgainSoonIfItIsNotAnswered(t *testing.T) {
	const rate, size = 8 << 20, 8 << 20
	onFakeClock(t, 0, func(t caller) {
		t.kind.client.SetLimits(contract.Limits{LinkRate: rate})
		stalling := func(ctx context.Context, w *Watch) error {
			return errors.Join(moving(rate)(ctx, w), Sleep(ctx, time.Hour))
		}
		c, began := WithoutValue(t.kind, inOrder(stalling, moving(rate))), time.Now()
		c.Size = size
		if _, err := c.Run(t.Context()); err != nil || time.Since(began) > 2500*time.Millisecond {
			t.Errorf("two tries of a second took %v: %v", time.Since(began), err)
		}
	})
}

func TestTransfersThatStarveEachOtherAllEnd(t *testing.T) {
	const rate, piece = 64_000 / 8, 1 << 10
	for _, transfers := range []int{7, 16, 32} {
		onFakeClock(t, 32, func(t caller) {
			var sharing atomic.Int64
			var all errgroup.Group
			for range transfers {
				all.Go(func() error {
					_, err := t.run(t.Context(), 1, func(ctx context.Context, w *Watch) (err error) {
						sharing.Add(1)
						defer sharing.Add(-1)
						for i := 0; i < 300 && err == nil; i++ {
							err = errors.Join(Sleep(ctx, Seconds(float64(piece*sharing.Load())/rate)), w.Moved(piece))
						}
						return err
					})
					return err
				})
			}
			began := time.Now()
			if err := all.Wait(); err != nil {
				t.Errorf("%d transfers: %v", transfers, err)
			}
			t.Logf("%d transfers took %.2f times what their bytes need", transfers, time.Since(began).Seconds()*rate/float64(transfers*300*piece))
		})
	}
}

func TestAStoreThatDripsToEveryTransferIsGivenUp(t *testing.T) {
	onFakeClock(t, 32, func(t caller) {
		ctx, cancel := context.WithTimeout(t.Context(), 5*RetryTimeout)
		defer cancel()
		var all sync.WaitGroup
		for range 32 {
			all.Go(func() {
				_, err := t.run(ctx, 1, func(ctx context.Context, w *Watch) (err error) {
					for err == nil {
						err = errors.Join(Sleep(ctx, time.Second), w.Moved(10))
					}
					return err
				})
				if !errors.Is(err, contract.ErrSilent) {
					t.Error(err)
				}
			})
		}
		all.Wait()
	})
}
