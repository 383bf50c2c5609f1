package request

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lockstep/store/contract"
)

const linkRate = 625e6 / 8

// An uplink is shared evenly by the parts that are crossing it and by other flows, on a fake clock.
type uplink struct {
	*testing.T
	client *Client
	flows  atomic.Int64
	burst  atomic.Int64 // bytes that pass at a connection's own rate
	sent   atomic.Int64
}

func onUplink(t *testing.T, test func(*uplink)) {
	synctest.Test(t, func(t *testing.T) {
		test(&uplink{T: t, client: NewClient(contract.Limits{LinkRate: linkRate})})
	})
}

// part sends a part at no more than a rate, and is answered after a wait.
func (l *uplink) part(rate float64, wait time.Duration) try {
	return func(ctx context.Context, w *Watch) (err error) {
		const step = 64 << 10
		l.flows.Add(1)
		for left := LargestPart; left > 0 && err == nil; left -= step {
			share := linkRate / float64(l.flows.Load())
			if l.burst.Add(-step) > 0 {
				share = rate
			}
			err = errors.Join(Sleep(ctx, Seconds(step/min(rate, share))), w.Moved(step))
			l.sent.Add(step)
		}
		l.flows.Add(-1)
		return errors.Join(err, Sleep(ctx, wait))
	}
}

// send sends parts, so many at a time, and returns how long that took, and the bytes sent for each that had to be.
func (l *uplink) send(parts, atOnce int, f try) (time.Duration, float64) {
	start, c := time.Now(), WithoutValue(l.client.Uploading, f)
	c.Size = LargestPart
	var all sync.WaitGroup
	for range atOnce {
		all.Go(func() {
			for range parts / atOnce {
				if _, err := c.Run(l.Context()); err != nil {
					l.Error(err)
				}
			}
		})
	}
	all.Wait()
	return time.Since(start), float64(l.sent.Load()) / float64(parts*LargestPart)
}

const usualWait = 50 * time.Millisecond

func TestPartsAreNotSentTwiceForABusyStoreOrLink(t *testing.T) {
	for name, c := range map[string]struct {
		atOnce       int
		wait         time.Duration
		others, fast int64
		most         float64
	}{
		"a healthy store":                 {4, usualWait, 0, 0, 1},
		"a burst that ends":               {8, usualWait, 0, 300 << 20, 1},
		"an exchange":                     {4, usualWait, 30, 0, 1},
		"an exchange, one part at a time": {1, usualWait, 30, 0, 1.02},
		"a store that takes a second":     {4, time.Second, 0, 0, 1},
		"a store that takes 2 s":          {8, 2 * time.Second, 0, 0, 1},
		"a store that takes 8 s":          {4, 8 * time.Second, 0, 0, 1.5}, // the first look like stalls
	} {
		onUplink(t, func(l *uplink) {
			l.flows.Store(c.others)
			l.burst.Store(c.fast)
			_, sent := l.send(8, c.atOnce, l.part(ConnectionRate, c.wait))
			if sent > c.most {
				l.Errorf("with %s, each byte was sent %.2f times", name, sent)
			}
		})
	}
}

func TestAPartThatStallsOrCrawlsCostsLittleMoreThanASecond(t *testing.T) {
	for name, c := range map[string]struct {
		rate float64
		wait time.Duration
	}{"stalls": {ConnectionRate, 8 * time.Second}, "crawls": {1e6, usualWait}, "is slow": {4e6, usualWait}} {
		for _, atOnce := range []int{1, 4} {
			var clean time.Duration
			onUplink(t, func(l *uplink) { clean, _ = l.send(atOnce, atOnce, l.part(ConnectionRate, usualWait)) })
			onUplink(t, func(l *uplink) {
				took, _ := l.send(atOnce, atOnce, inOrder(l.part(c.rate, c.wait), l.part(ConnectionRate, usualWait)))
				if took-clean > 1250*time.Millisecond {
					l.Errorf("one part of %d that %s cost %s", atOnce, name, took-clean)
				}
			})
		}
	}
}

// buffering is a part that buffers take at once, and that the store reads at a connection's rate.
func buffering(wait time.Duration) try {
	return func(ctx context.Context, w *Watch) error {
		return errors.Join(w.Moved(LargestPart), Sleep(ctx, Seconds(LargestPart/ConnectionRate)+wait))
	}
}

func TestAPartThatWaitsInBuffersIsNotSentTwiceAndTeachesNoPatience(t *testing.T) {
	onUplink(t, func(l *uplink) {
		clean, _ := l.send(4, 1, buffering(usualWait))
		if tries := l.client.Writes.Load(); tries != 4 {
			l.Errorf("4 parts took %d tries", tries)
		}
		if took, _ := l.send(1, 1, inOrder(buffering(8*time.Second), buffering(usualWait))); took > clean/2+400*time.Millisecond {
			l.Errorf("one that stalled took %s, and the others %s each", took, clean/4)
		}
	})
}

func TestAPartThatStallsInABurstIsSentAgainBesideTheOthers(t *testing.T) {
	onUplink(t, func(l *uplink) {
		l.burst.Store(1 << 30)
		var began []time.Time
		var first atomic.Bool
		c := WithoutValue(l.client.Uploading, func(ctx context.Context, w *Watch) error {
			if began = append(began, time.Now()); first.CompareAndSwap(false, true) {
				return l.part(ConnectionRate, 8*time.Second)(ctx, w)
			}
			return l.part(ConnectionRate, usualWait)(ctx, w)
		})
		c.Size = LargestPart
		var others sync.WaitGroup
		others.Go(func() { l.send(9, 3, l.part(ConnectionRate, usualWait)) })
		_, err := c.Run(l.Context())
		if others.Wait(); err != nil || len(began) != 2 || began[1].Sub(began[0]) > Seconds(LargestPart/ConnectionRate)+300*time.Millisecond {
			l.Errorf("its tries began at %v: %v", began, err)
		}
	})
}

func TestLargeWritesTakeTurnsAndSmallOnesDoNotWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const interval = 340 * time.Millisecond
		client, start := NewClient(contract.Limits{LinkRate: linkRate, WriteInterval: interval}), time.Now()
		began := make(chan time.Duration, 8)
		write := func(ctx context.Context, size int64, answers ...error) {
			c := WithoutValue(client.Uploading, func(ctx context.Context, _ *Watch) error {
				began <- time.Since(start)
				return answers[EarlierTries(ctx)]
			})
			c.Size = size
			_, _ = c.Run(ctx)
		}
		impatient, cancel := context.WithTimeout(t.Context(), interval/2)
		defer cancel()
		var all sync.WaitGroup
		for _, do := range []func(){
			func() { write(t.Context(), LargestPart, ErrThrottled, nil) },
			func() { write(impatient, LargestPart, nil) },
			func() { write(t.Context(), LargestPart, nil) },
			func() { write(t.Context(), SmallestPart, nil) },
		} {
			all.Go(do)
			synctest.Wait()
		}
		all.Wait()
		close(began)
		var got []time.Duration
		for at := range began {
			got = append(got, at)
		}
		if want := []time.Duration{0, 0, interval, 2 * interval}; !slices.Equal(got, want) {
			t.Errorf("the tries began after %v, not %v", got, want)
		}
	})
}

func TestAPartHasWhatTheLinkCarriesUntilTheNextMayGo(t *testing.T) {
	size := NewClient(contract.Limits{LinkRate: linkRate, WriteInterval: 1500 * time.Millisecond, UploadMemory: 512 << 20}).Budget.Load().PartSize
	if seconds := float64(size) / linkRate; seconds < 1.49 || seconds > 1.5 {
		t.Errorf("a part takes the link %.2f s", seconds)
	}
}

func TestOnlyALinkInABurstTakesMorePartsThanItHasLanes(t *testing.T) {
	for burst, want := range map[int64]bool{0: false, 1 << 30: true} {
		onUplink(t, func(l *uplink) {
			l.burst.Store(burst)
			budget := l.client.Budget.Load()
			for range budget.Lanes.Size() {
				_ = budget.Lanes.Take(l.Context(), false)
			}
			l.send(3, 3, l.part(ConnectionRate, usualWait))
			ctx, cancel := context.WithTimeout(l.Context(), time.Second)
			defer cancel()
			if _, err := l.client.EnterLane(ctx, budget); (err == nil) != want {
				l.Errorf("with a burst of %d: %v", burst, err)
			}
		})
	}
}

func TestAWriteAtLeisureIsHedgedOnlyOnceItIsWaitedFor(t *testing.T) {
	for waitedAfter, want := range map[time.Duration]struct {
		tries int64
		most  time.Duration
	}{time.Hour: {1, 21 * time.Second}, 5 * time.Second: {2, 6 * time.Second}} {
		onUplink(t, func(l *uplink) {
			waited, start := make(chan struct{}), time.Now()
			defer time.AfterFunc(waitedAfter, func() { close(waited) }).Stop()
			c := WithoutValue(l.client.Uploading, inOrder(buffering(20*time.Second), buffering(usualWait)))
			c.Size = LargestPart
			_, err := c.Run(WithLeisure(l.Context(), waited))
			if tries, took := l.client.Writes.Load(), time.Since(start); err != nil || tries != want.tries || took > want.most || took < 5*time.Second {
				l.Errorf("waited for after %s, it took %s and %d tries, with error %v", waitedAfter, took, tries, err)
			}
		})
	}
}

func TestAPartThatBeginsSlowlyAndEndsInBuffersIsNotSentTwice(t *testing.T) {
	onUplink(t, func(l *uplink) {
		const head = LargestPart / 4
		l.send(1, 1, func(ctx context.Context, w *Watch) (err error) {
			for range 52 {
				err = errors.Join(err, Sleep(ctx, 10*time.Millisecond), w.Moved(head/52))
			}
			return errors.Join(err, w.Moved(LargestPart-head), Sleep(ctx, Seconds((LargestPart-head)/ConnectionRate)+usualWait))
		})
		if tries := l.client.Writes.Load(); tries != 1 {
			l.Errorf("it took %d tries", tries)
		}
	})
}

func TestAHedgeThatNeverGetsItsTurnLeavesItsTokensToTheNextStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const interval = 600 * time.Millisecond
		l := &uplink{T: t, client: NewClient(contract.Limits{LinkRate: linkRate, WriteInterval: interval})}
		l.client.Uploading.carried = 10 * linkRate // It is in a burst.
		l.send(8, 1, waiting(usualWait))
		l.send(1, 1, waiting(interval-ReviewInterval))
		if took, _ := l.send(1, 1, inOrder(waiting(8*time.Second), waiting(usualWait))); l.client.Writes.Load() != 11 || took > 2*interval {
			t.Errorf("there were %d tries, and the part that stalled took %s", l.client.Writes.Load(), took)
		}
	})
}
