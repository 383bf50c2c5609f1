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
//  3. It is slow while it has work in hand and moves bytes at less than half of the usual rate.
//     That time is its lag. Time at a better rate comes off again, so one that started late,
//     or has more to send, does not lag. Nobody's lag grows while many are slow.
//  4. It is replaced when it has not caught up for as long as the patience, and its lag is
//     a third of that.
//
// A wrong verdict costs time and nothing else. journal/who-is-waited-for.md and
// journal/bug-clean-run-replaces-a-healthy-worker.md have the reasons.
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
	// leastPatience is far more than a replacement takes to start. It has to outlast what looks just like
	// a slow worker and ends by itself: TCP's recovery from a few losses, a busy machine, or a short outage
	// of the store while only one worker needs it. In a long round the patience is a part of the time so far.
	leastPatience, patienceDivisor = 12 * time.Second, 10
	// backoff multiplies a rank's patience each time that it has lost a worker this way.
	backoff = 4
	// lagShare is the part of the patience that a worker must have lost. A lossy link has good moments too.
	lagShare = 1.0 / 3
	// paceShare is the part of the usual rate below which a worker is slow.
	paceShare = 0.5
	// A worker's rate keeps pastWeight of its past with each span. Its lag loses
	// idleFading for each second in which it neither lags nor keeps pace.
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
	// common says that many workers were then slow or lacked a route, so that a new one would fare no better.
	common bool
	// A missing route may hold up any rank: one that needs its ends, or whose frames it would carry.
	// So may a silent worker. Before blockedUntil, waiting blames only one that was silent itself.
	blockedUntil time.Duration
	replaced     int // in this attempt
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
	missing          int  // routes
	slow             bool // at its last heartbeat
	// behindFor is for how long its lag has been above zero. Both are in seconds.
	lag, behindFor float64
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
		return false
	}
	span := tally{now - before.time, h.Moved - before.bytes}
	if sending := span.bytes > 0 && len(h.WaitsFor) == 0 && !k.finished; h.Transferring || sending || span.rate() > k.transfers.rate() {
		k.transfers = k.transfers.followedBy(span)
	}
	f.updatePace(now)
	keepsPace := span.rate() >= f.pace
	k.slow = hasWork && !keepsPace
	lags, seconds := k.slow && !f.common, min(span.time, longestSpan).Seconds()
	switch {
	case lags:
		k.lag += seconds
	case keepsPace:
		k.lag -= seconds
	default:
		k.lag -= idleFading * seconds
	}
	if k.behindFor += seconds; k.lag <= 0 {
		k.lag, k.behindFor = 0, 0
	}
	patience, mostReplaced := f.patience(k, now), 2*math.Sqrt(float64(len(f.ranks)))
	if !lags || k.behindFor < patience || k.lag < lagShare*patience || float64(f.replaced) >= mostReplaced {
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

// patience is the seconds for which a rank's worker may be behind.
func (f *Finder) patience(k *rank, now time.Duration) float64 {
	return max(leastPatience, (now-f.opened)/patienceDivisor).Seconds() * math.Pow(backoff, float64(k.backoffs))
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
	var rates []float64
	var hampered int
	for r := range f.ranks {
		k := &f.ranks[r]
		if k.transfers.time > 0 {
			rates = append(rates, k.transfers.rate())
		}
		if k.slow || k.missing > 0 {
			hampered++
		}
		if k.isSilent(now) {
			f.blockedUntil = now + longestSpan
		}
	}
	usual := median(rates)
	if f.linkRate > 0 {
		usual = min(usual, f.linkRate)
	}
	f.pace, f.pacedAt, f.common = max(paceShare*usual, 1), now, hampered > wire.Few(len(f.ranks))
}

// median is zero if there are no values.
func median(values []float64) float64 {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}
