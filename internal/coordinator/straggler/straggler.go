// Package straggler decides which workers hold a round up for so long that they should
// be replaced. Like package detector, it has no socket, clock or goroutine.
//
// It does not ask why a worker is slow. It asks who is being waited for:
//
//  1. A rank waits for the few ranks whose streams are all that its collective still
//     lacks. One that has finished the round waits for all that have not.
//  2. A worker is to blame while most ranks wait for it, and it waits for nobody itself.
//  3. Its lag then grows by a second for each second, and each byte that it moves takes
//     its worth off again. So one that started late, or has more to do, does not lag.
//  4. It is replaced when its lag exceeds the patience.
//
// A wrong verdict costs time and nothing else. journal/who-is-waited-for.md has the reasons.
package straggler

import (
	"slices"
	"time"

	"lockstep/internal/proto/control"
	"lockstep/internal/proto/wire"
)

// Reason is why a straggler is replaced.
const Reason = "most ranks wait for it, and it is far slower than they were"

const (
	// The patience is about what a replacement takes to start. In a long round it is a
	// part of the time so far, since more work is then at stake.
	leastPatience, patienceDivisor = 1500 * time.Millisecond, 6
	// backoff multiplies a rank's patience each time that it has lost a worker this way.
	backoff = 4
	// paceShare is the part of the usual rate at which a worker's lag stands still.
	paceShare = 0.5
	// tailSpeed slows the lag of a worker that only finished ranks wait for. It has done most
	// of its work, and its program may have a cheaper way out: see control.Down.Unfinished.
	tailSpeed = 1.0 / 3
	// longestSpan is the most that one heartbeat counts for. A worker that was paused is
	// not slow now, and one that stays silent is the failure detector's.
	longestSpan = 2 * control.HeartbeatInterval
)

// Finder watches the workers in one attempt at a round.
type Finder struct {
	linkRate float64
	opened   time.Duration
	ranks    []rank
	finished int
	// Nobody is blamed before routedAt. A missing route is the mesh's business, or the failure
	// detector's, and may hold up any rank: one that needs its ends, or whose frames it would carry.
	routedAt time.Duration
}

type rank struct {
	worker
	waiters  int // ranks whose waitsFor has this one
	finished bool
	backoffs int
}

// worker is what is known of one incarnation. The zero value has not been heard from.
type worker struct {
	first, last sample
	waitsFor    []wire.Rank
	// lag is in seconds, and pace in bytes a second. The pace is fixed when a lag begins,
	// since the others' rates fall while they wait.
	lag, pace float64
}

// A sample is the bytes that a worker had moved at some time.
type sample struct {
	at    time.Duration
	moved int64
}

// New returns the finder for an attempt that opens now. linkRate may be zero.
func New(ranks int, linkRate int64, now time.Duration) *Finder {
	return &Finder{linkRate: float64(linkRate), opened: now, ranks: make([]rank, ranks)}
}

// Forget notes that a rank has lost its worker.
func (f *Finder) Forget(r wire.Rank) {
	f.setWaits(r, nil)
	f.ranks[r].worker = worker{}
}

// Finished notes that a rank has finished the round.
func (f *Finder) Finished(r wire.Rank) {
	if !f.ranks[r].finished {
		f.setWaits(r, nil)
		f.ranks[r].finished = true
		f.finished++
	}
}

// Observe takes a heartbeat from a rank's worker, and reports whether to replace that.
func (f *Finder) Observe(r wire.Rank, now time.Duration, h *control.Heartbeat) (replace bool) {
	k, before := &f.ranks[r], f.ranks[r].last
	if !h.Registered || h.Routes.Missing > 0 {
		f.routedAt = now + longestSpan
	}
	if k.finished {
		return false
	}
	f.setWaits(r, h.WaitsFor)
	k.last = sample{now, h.Moved}
	if before == (sample{}) {
		k.first = k.last
		return false
	}
	if len(k.waitsFor) > 0 || !f.isMost(k.waiters+f.finished) || now < f.routedAt {
		k.lag = max(k.lag-(now-before.at).Seconds(), 0)
		return false
	}
	if k.lag == 0 {
		k.pace = f.pace()
	}
	span := min(now-before.at, longestSpan).Seconds()
	lost := span * (1 - float64(h.Moved-before.moved)/(now-before.at+1).Seconds()/k.pace)
	if !f.isMost(k.waiters) {
		lost *= tailSpeed
	}
	k.lag = max(k.lag+lost, 0)
	patience := max(leastPatience, (now-f.opened)/patienceDivisor)
	for range k.backoffs {
		patience *= backoff
	}
	if k.lag < patience.Seconds() {
		return false
	}
	k.backoffs++
	return true
}

func (f *Finder) isMost(ranks int) bool { return 2*ranks >= len(f.ranks) }

func (f *Finder) setWaits(r wire.Rank, others []wire.Rank) {
	for _, other := range f.ranks[r].waitsFor {
		f.ranks[other].waiters--
	}
	others = slices.Compact(slices.Sorted(slices.Values(others)))
	f.ranks[r].waitsFor = slices.DeleteFunc(others, func(other wire.Rank) bool { return uint(other) >= uint(len(f.ranks)) })
	for _, other := range f.ranks[r].waitsFor {
		f.ranks[other].waiters++
	}
}

// pace returns a part of the median worker's mean rate. The link's rate bounds that,
// since a worker that is late has used its burst, or moves bytes only one way.
func (f *Finder) pace() float64 {
	rates := make([]float64, len(f.ranks))
	for r, k := range f.ranks {
		rates[r] = float64(k.last.moved-k.first.moved) / (k.last.at - k.first.at + 1).Seconds()
	}
	slices.Sort(rates)
	usual := rates[len(rates)/2]
	if f.linkRate > 0 {
		usual = min(usual, f.linkRate)
	}
	return max(paceShare*usual, 1)
}
