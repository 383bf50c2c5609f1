package schedule

import (
	"slices"
	"time"

	"lockstep/internal/engine/plan"
)

// Every wave waits for every owner, so a slow link holds up all ranks even if others write its rows. Askers pass over a few
// such owners by themselves, since most answer sooner. If many are slow, the round is ended, and the next has them Away.
// See journal/slow-links.md.

const (
	// A link is slow if it has under slowRate of the mean. With as many keys as any, it then sets the pace: it needs
	// ownersPart of the time that it would for a whole share.
	slowRate, ownersPart = 0.5, 0.7
	// Links must have been slow for steadyFor, which has a second heartbeat of each.
	steadyFor = 400 * time.Millisecond
	// regrouping is what it takes to end a round and to load the buckets anew.
	regrouping = 1500 * time.Millisecond
)

// links is what the Dealer makes of the workers' rates.
type links struct {
	slow plan.Ranges
	// spared is empty, or else the slow ones, without which rounds have been much sooner since some time.
	spared plan.Ranges
	since  time.Duration
	// A round takes so many times as long as on sound links, with the slow ones and without them.
	with, without float64
}

func (l *links) review(now time.Duration, workers []*worker) {
	var live, gauged, sum, best float64
	for _, w := range workers {
		if w.isLive() {
			live, gauged, sum, best = live+1, gauged+min(w.rate, 1), sum+w.rate, max(best, w.rate)
		}
	}
	var rates []float64
	l.slow = nil
	for _, w := range workers {
		if 2*gauged >= live && w.isLive() && w.rate > 0 && w.rate < slowRate*sum/gauged {
			l.slow.Add(w.rank)
			rates = append(rates, w.rate)
		}
	}
	if l.spared = nil; 3*len(rates) > int(live) {
		slices.Sort(rates)
		for _, rate := range rates {
			sum -= rate
		}
		l.with, l.without = ownersPart*best/rates[int(live)/3], gauged*best/sum // Askers pass over a third.
		if isClearlyLess(l.without, l.with) {
			l.spared = l.slow
			return
		}
	}
	l.since = now
}

// shouldRegroup reports whether the rest of the round would be done sooner by another. One that has counted nothing is not followed by a second.
func (d *Dealer) shouldRegroup() bool {
	l, left := &d.links, d.Takes.Seconds()
	if 3*l.spared.Without(d.Slow).Len() <= len(d.workers)-d.progress.Away.Len() || d.now-l.since < steadyFor || d.progress.Stalled > 0 {
		return false
	}
	with := left*l.with - d.now.Seconds()
	if d.rows.counted > 0 {
		left *= 1 - float64(d.rows.counted)/float64(d.rows.rows)
		with = left * l.with
	}
	return isClearlyLess(left*l.without+regrouping.Seconds(), with)
}

// canRegroup reports whether the sound workers have sealed what they had written, and the owners have saved the flags for that.
func (d *Dealer) canRegroup() bool {
	waited := d.now - d.ending - d.latency
	return waited > 3*longWait || !slices.ContainsFunc(d.workers, func(w *worker) bool {
		writes := len(w.tasks) > 0 && !d.links.spared.Has(w.rank)
		return w.isLive() && (writes || d.rows.counted > 0 && waited < longWait && len(d.buckets.lots[w.rank].unsettled) > 0)
	})
}
