package schedule

import (
	"cmp"
	"math"
	"slices"
	"time"

	"lockstep/internal/engine/plan"
)

// Every wave waits for every owner, so a slow link holds up all ranks even if others write its rows. Askers pass over a few
// such owners by themselves, since most answer sooner. If many are slow, the round is ended, and the next has them Away.
// See journal/slow-links.md.

const (
	// An owner's keys and answers take ownersPart of the time that its link would need for all of its share.
	ownersPart = 0.7
	// Askers pass over one owner in passedOver at little cost.
	passedOver = 5
	// Links must have been slow for steadyFor, which has a second heartbeat of each.
	steadyFor = 400 * time.Millisecond
	// regrouping is what it takes to end a round and to load the buckets anew.
	regrouping = 1500 * time.Millisecond
)

// links is what the Dealer makes of the workers' rates.
type links struct {
	// mean is that of the rates, or zero if too few are known.
	mean float64
	// spared has the ranks without which a round would be much sooner, as some have been since a time.
	spared plan.Ranges
	since  time.Duration
	// A round takes so many times as long as on the best links, with those ranks and without them.
	with, without float64
}

// isSlow reports whether a worker's link has under half of the mean rate.
func (l *links) isSlow(w *worker) bool { return w.rate > 0 && 2*w.rate < l.mean }

func (l *links) review(now time.Duration, workers []*worker) {
	live := slices.DeleteFunc(slices.Clone(workers), func(w *worker) bool { return !w.isLive() })
	slices.SortFunc(live, func(a, b *worker) int { return cmp.Compare(b.rate, a.rate) })
	all, gauged := float64(len(live)), slices.DeleteFunc(slices.Clone(live), func(w *worker) bool { return w.rate == 0 })
	since := l.since
	if *l = (links{since: now, without: math.Inf(1)}); len(gauged) == 0 || 2*len(gauged) < len(live) {
		return
	}
	// The fastest so many have all rows, and the last of them an even part of the keys. A slow link takes longer to gauge than a sound one.
	best, sum, kept := gauged[0].rate, 0.0, 0
	for i, w := range gauged {
		sum += w.rate
		if takes := all * best * max(1/sum, ownersPart/float64(i+1)/w.rate); takes < l.without {
			l.without, kept = takes, i+1
		}
	}
	l.mean = sum / float64(len(gauged))
	last := len(gauged) - 1 - len(live)/passedOver
	if l.with = ownersPart * best / gauged[last].rate; l.isSlow(gauged[last]) && isClearlyLess(l.without, l.with) {
		for _, w := range live[kept:] {
			l.spared = append(l.spared, plan.Range{From: w.rank, To: w.rank + 1})
		}
		l.spared, l.since = plan.Ranges(nil).Union(l.spared), since
	}
}

// shouldRegroup reports whether the rest of the round would be done sooner by another.
func (d *Dealer) shouldRegroup() bool {
	l, left := &d.links, d.Takes.Seconds()
	if passedOver*l.spared.Without(d.Slow).Len() <= len(d.workers)-d.progress.Away.Len() || d.now-l.since < steadyFor || d.isPatient() {
		return false
	}
	again := left
	if d.rows.counted > 0 {
		left *= 1 - float64(d.rows.counted)/float64(d.rows.rows)
		again = left
	} else {
		left = max(left-l.since.Seconds(), left/4)
	}
	return again*l.without+regrouping.Seconds() < left*l.with-(d.now-l.since).Seconds() // What they have done since then may not be sealed yet.
}

// canRegroup reports whether the sound workers have sealed what they had written, and the owners have saved the flags for that.
func (d *Dealer) canRegroup() bool {
	waited := d.now - d.ending - d.latency
	return waited > 3*longWait || !slices.ContainsFunc(d.workers, func(w *worker) bool {
		writes := len(w.tasks) > 0 && !d.links.spared.Has(w.rank)
		return w.isLive() && (writes || d.rows.counted > 0 && waited < longWait && len(d.buckets.lots[w.rank].unsettled) > 0)
	})
}
