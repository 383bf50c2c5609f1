// Package spent measures where a worker's time goes. A worker does many things at once, so each
// moment counts for the first Activity that is under way, and the times add up to its life.
package spent

import (
	"context"
	"slices"
	"sync"
	"time"
)

// An Activity is something that a worker waits for.
type Activity int

// The activities, and their number. They are in the order in which rows go back from the output:
// while one is under way, those after it only work ahead.
const (
	Upload   Activity = iota // a large write to a bucket
	Disk                     // anything in a directory
	Peers                    // a call or an all-to-all
	Download                 // a read from a bucket
	Request                  // any other request to it
	Step                     // with none of those, the step computes, or waits for its orders
	Idle                     // it has no step, as before a round or after its part in one
	Activities
)

func (a Activity) String() string {
	return [...]string{"upload", "disk", "peers", "download", "request", "step", "idle"}[a]
}

// Times has the seconds of each Activity.
type Times [Activities]float64

// A Clock is one worker's, and is made by Start. It is safe for concurrent use.
type Clock struct {
	mu       sync.Mutex
	underWay [Activities]int
	since    time.Time
	times    [Activities]time.Duration
	lengths  Lengths
}

type clockKey struct{}

// Start returns a Clock, and a context whose activities it measures.
func Start(ctx context.Context) (context.Context, *Clock) {
	c := &Clock{since: time.Now()}
	c.underWay[Idle] = 1
	return context.WithValue(ctx, clockKey{}, c), c
}

// On begins an activity. It does nothing if ctx has no Clock.
func On(ctx context.Context, a Activity) (end func()) {
	c, ok := ctx.Value(clockKey{}).(*Clock)
	if !ok {
		return func() {}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	began := c.advance()
	c.underWay[a]++
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		took := c.advance().Sub(began)
		if c.underWay[a]--; a < Step && ctx.Err() == nil { // One that was called off would have taken longer.
			c.lengths.note(a, took)
		}
	}
}

// advance counts the time up to now, which it returns.
func (c *Clock) advance() time.Time {
	now := time.Now()
	c.times[slices.IndexFunc(c.underWay[:], func(n int) bool { return n > 0 })] += now.Sub(c.since)
	c.since = now
	return now
}

// Times returns those so far, in whole milliseconds, which keeps heartbeats short.
func (c *Clock) Times() (t Times) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.advance()
	for a, d := range c.times {
		t[a] = float64(d.Milliseconds()) / 1000
	}
	return t
}

// TakeLengths returns those of the activities that have ended since it was last called.
func (c *Clock) TakeLengths() (l Lengths) {
	c.mu.Lock()
	defer c.mu.Unlock()
	l, c.lengths = c.lengths, nil
	return l
}
