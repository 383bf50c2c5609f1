// Package straggler decides which workers hold a round up for so long that they should
// be replaced. Like package detector, it has no socket, clock or goroutine.
//
// It does not ask why a worker is slow. It asks whether the worker has work in hand, and
// how fast that goes:
//
//  1. A rank waits for the few ranks whose streams are all that its collective still
//     lacks. One that has finished the round waits for all that have not.
//  2. A worker has work in hand while it has a transfer with the store, or while most
//     ranks wait for it and it has not been waiting itself. Its own wait is an excuse only
//     from the second heartbeat on, since a lossy link waits for one peer after another.
//  3. Its lag then grows by up to a second for each second. The bytes that it moves take
//     their worth off again, so one that started late, or has more to send, does not lag.
//  4. It is replaced when its lag exceeds the patience, unless many are as slow. Half of
//     that will do if its transfers have crawled all that time while most others kept pace.
//
// A wrong verdict costs time and nothing else. journal/who-is-waited-for.md has the reasons.
package straggler

import (
	"math"
	"slices"
	"time"

	"lockstep/internal/proto/control"
	"lockstep/internal/proto/wire"
)

// Reason is why a straggler is replaced.
const Reason = "it is far slower than the other workers"

const (
	// The patience is about what a replacement takes to start. In a long round it is a
	// part of the time so far, since more work is then at stake.
	leastPatience, patienceDivisor = 1500 * time.Millisecond, 10
	// backoff multiplies a rank's patience each time that it has lost a worker this way.
	backoff = 4
	// The least patience is longer with a worker that may only have more to compute, and with one
	// that no collective waits for, whose program may have a cheaper way out: see control.Down.Unfinished.
	computing, unawaited = 2, 3
	// farAbove multiplies the median lag.
	farAbove = 3
	// paceShare is the part of the usual rate at which a worker's lag stands still.
	paceShare = 0.5
	// A worker's rate keeps pastWeight of its past with each span. Its lag loses
	// idleFading for each second without work in hand.
	pastWeight, idleFading = 0.75, 0.1
	// longestSpan is the most that one heartbeat counts for. A worker that was paused is
	// not slow now, and one that stays silent is the failure detector's.
	longestSpan = 2 * control.HeartbeatInterval
)

// Finder watches a job's workers. A worker's lag lasts from one attempt at a round to the next.
type Finder struct {
	linkRate float64
	opened   time.Duration
	ranks    []rank
	finished int
	// pace is in bytes a second. It is found anew once for each heartbeat interval.
	pace    float64
	pacedAt time.Duration
	// forming says that most workers then lacked a route, and handshakes competed with their work.
	forming bool
	// A missing route may hold up any rank: one that needs its ends, or whose frames it would carry.
	// So may a silent worker. Before blockedUntil, waiting blames only one that was silent itself.
	blockedUntil time.Duration
	// keptPaceAt is when the median worker last did.
	keptPaceAt time.Duration
	replaced   int // in this attempt
}

type rank struct {
	worker
	waiters  int // ranks whose waitsFor has this one
	finished bool
	backoffs int
}

// worker is what is known of one incarnation. The zero value has not been heard from.
type worker struct {
	// heard has its last heartbeat's time and count, and transfers the spans in which it was at work, or moved more than in those.
	heard, transfers tally
	waitsFor         []wire.Rank
	lag              float64 // seconds
	missing          int     // routes
	// Since crawlsFrom it has had a transfer, and has neither stalled nor kept pace.
	crawlsFrom, keptPaceAt time.Duration
}

func (w *worker) isSilent(now time.Duration) bool { return now-w.heard.time > longestSpan }

// A tally is the bytes moved in some time.
type tally struct {
	time  time.Duration
	bytes int64
}

// followedBy returns the sum, in which t counts for a little less than before.
func (t tally) followedBy(next tally) tally {
	return tally{time.Duration(float64(t.time)*pastWeight) + next.time, int64(float64(t.bytes)*pastWeight) + next.bytes}
}

func (t tally) rate() float64 { return float64(t.bytes) / (t.time + 1).Seconds() }

// New returns a finder. linkRate may be zero.
func New(ranks int, linkRate int64) *Finder {
	return &Finder{linkRate: float64(linkRate), ranks: make([]rank, ranks), pace: 1}
}

// Open notes that an attempt opens now.
func (f *Finder) Open(now time.Duration) {
	f.opened, f.finished, f.replaced = now, 0, 0
	for r := range f.ranks {
		f.ranks[r].waitsFor, f.ranks[r].waiters, f.ranks[r].finished = nil, 0, false
	}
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
	k, before := &f.ranks[r], f.ranks[r].heard
	if k.missing = h.Routes.Missing; !h.Registered {
		k.missing = 1
	}
	if k.missing > 0 {
		f.blockedUntil = now + longestSpan
	}
	hasWork := f.hasWorkInHand(k, now, h)
	f.setWaits(r, h.WaitsFor)
	if k.heard = (tally{now, h.Moved}); before == (tally{}) {
		k.crawlsFrom = now
		return false
	}
	span := tally{now - before.time, h.Moved - before.bytes}
	if sending := span.bytes > 0 && len(h.WaitsFor) == 0 && !k.finished; h.Transferring || sending || span.rate() > k.transfers.rate() {
		k.transfers = k.transfers.followedBy(span)
	}
	f.updatePace(now)
	lost := 1 - span.rate()/f.pace
	if lost <= 0 {
		k.keptPaceAt = now
	}
	if !hasWork || f.forming {
		lost = min(lost, -idleFading)
	}
	if lost <= 0 || span.bytes == 0 || !h.Transferring || span.time > longestSpan {
		k.crawlsFrom = now
	}
	k.lag = max(k.lag+lost*min(span.time, longestSpan).Seconds(), 0)
	if lost <= 0 || !f.hasLaggedEnough(k, now, h) || f.isCommon(k.lag) {
		return false
	}
	k.backoffs++
	f.replaced++
	return true
}

func (f *Finder) hasWorkInHand(k *rank, now time.Duration, h *control.Heartbeat) bool {
	// One that has finished may still have streams to deliver.
	awaited := 2*k.waiters >= len(f.ranks) || !k.finished && 2*(k.waiters+f.finished) >= len(f.ranks)
	stillWaits := func(other wire.Rank) bool { return slices.Contains(k.waitsFor, other) }
	return h.Transferring || awaited && (now >= f.blockedUntil || k.isSilent(now)) && !slices.ContainsFunc(h.WaitsFor, stillWaits)
}

// isCommon reports whether so many workers are slow that a new one would be too.
func (f *Finder) isCommon(lag float64) bool {
	return float64(f.replaced) >= 2*math.Sqrt(float64(len(f.ranks))) ||
		lag < farAbove*f.median(func(k *rank) (float64, bool) { return k.lag, true })
}

func (f *Finder) hasLaggedEnough(k *rank, now time.Duration, h *control.Heartbeat) bool {
	patience := func(factor float64) float64 {
		return max(factor*leastPatience.Seconds(), (now-f.opened).Seconds()/patienceDivisor) * math.Pow(backoff, float64(k.backoffs))
	}
	early := now-f.opened < leastPatience*4/3 // Its lag may then be one old stall.
	switch {
	case !early && (now-k.crawlsFrom).Seconds() >= patience(1) && f.keptPaceAt > k.crawlsFrom+control.HeartbeatInterval:
		return k.lag >= patience(1)/2
	case k.waiters == 0:
		return k.lag >= patience(unawaited)
	case !h.Transferring || early:
		return k.lag >= patience(computing)
	}
	return k.lag >= patience(1)
}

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

// updatePace takes a part of the median worker's rate while it had a transfer. The link's
// rate bounds that, since a worker that is late has used its burst, or moves bytes only one way.
func (f *Finder) updatePace(now time.Duration) {
	if now-f.pacedAt < control.HeartbeatInterval {
		return
	}
	usual := f.median(func(k *rank) (float64, bool) { return k.transfers.rate(), k.transfers.time > 0 })
	if f.linkRate > 0 {
		usual = min(usual, f.linkRate)
	}
	f.pace, f.pacedAt = max(paceShare*usual, 1), now
	for r := range f.ranks {
		if f.ranks[r].isSilent(now) {
			f.blockedUntil = now + longestSpan
		}
	}
	f.keptPaceAt = time.Duration(f.median(func(k *rank) (float64, bool) { return float64(k.keptPaceAt), true }))
	f.forming = f.median(func(k *rank) (float64, bool) { return float64(k.missing), true }) > 0
}

// median is over the ranks that have a value. It is zero if none has.
func (f *Finder) median(of func(*rank) (value float64, ok bool)) float64 {
	var values []float64
	for r := range f.ranks {
		if value, ok := of(&f.ranks[r]); ok {
			values = append(values, value)
		}
	}
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}
