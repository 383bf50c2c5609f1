package request

import (
	"context"
	"errors"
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
		for left := largestPart; left > 0 && err == nil; left -= step {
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
	c.Size = largestPart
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
	return time.Since(start), float64(l.sent.Load()) / float64(parts*largestPart)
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
