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
	// A link is slow if it has under slowRate of the best.
	slowRate = 0.25
	// An owner's keys and answers take ownersPart of the time that its link would need for all of its share.
	ownersPart = 0.7
	// Askers pass over one owner in passedOver at little cost.
	passedOver = 5
	// regrouping is what it takes to end a round and to load the buckets anew.
	regrouping = 1500 * time.Millisecond
)

// links is what the Dealer makes of the workers' rates.
type links struct {
	at time.Duration
	// spared has the ranks without which a round would be much sooner. They have been slow for some time, and were at work for some before.
	spared          plan.Ranges
	slowFor, before time.Duration
	// waits says that most others have idle links. Where all share a bottleneck, those who get more of it are busy too.
	waits bool
	// recovered counts the ranks that the round does without, although their links are now about as good as any.
	recovered int
	// A round takes so many times as long as on the best links, with those ranks and without them.
	with, without float64
}

// steadyFor is how long a link must be slow. Where all share a bottleneck, any may have a slow connection for a while.
func (d *Dealer) steadyFor() time.Duration {
	const least, most = 400 * time.Millisecond, 5 * time.Second // The first has a second heartbeat.
	return min(max(d.Takes/5, least), most)
}

func (d *Dealer) isSlow(w *worker) bool { return w.slowFor >= d.steadyFor() }

func (d *Dealer) reviewLinks() {
	live := slices.DeleteFunc(slices.Clone(d.workers), func(w *worker) bool { return !w.isLive() })
	slices.SortFunc(live, func(a, b *worker) int { return cmp.Compare(b.rate, a.rate) })
	l, passed := &d.links, d.now-d.links.at
	*l = links{at: d.now, without: math.Inf(1)}
	var slow []*worker
	for _, w := range live {
		if w.rate == 0 || w.rate >= slowRate*live[0].rate {
			w.slowFor = 0
		} else if w.Busy {
			w.slowFor += passed
		} else if !d.regroups && !d.Slow.Has(w.rank) { // A link that is mostly idle holds nothing up.
			w.slowFor = max(w.slowFor-passed, 0)
		}
		if d.isSlow(w) {
			slow = append(slow, w)
		} else if d.Slow.Has(w.rank) && 2*w.rate > live[0].rate {
			l.recovered++
		}
	}
	if len(slow) <= len(live)/passedOver {
		return
	}
	// The fastest so many would have all rows, and the last of them an even part of the keys. A slow link takes longer to gauge than a sound one.
	all, best, sum, kept := float64(len(live)), live[0].rate, 0.0, 0
	for i, w := range live {
		sum += w.rate
		if takes := all * best * max(1/sum, ownersPart/float64(i+1)/w.rate); takes < l.without {
			l.without, kept = takes, i+1
		}
	}
	pacer := slow[len(slow)-1-len(live)/passedOver]
	l.slowFor, l.before = pacer.slowFor, max(d.now-pacer.slowFor-pacer.came, 0)
	if l.with = ownersPart * best / pacer.rate; isClearlyLess(l.without, l.with) {
		for _, w := range live[kept:] {
			l.spared = append(l.spared, plan.Range{From: w.rank, To: w.rank + 1})
		}
		l.spared = plan.Ranges(nil).Union(l.spared)
		l.waits = 3*len(slices.DeleteFunc(live[:kept], func(w *worker) bool { return w.Busy })) >= 2*kept
	}
}

// shouldRegroup reports whether the rest of the round would be done sooner by another.
func (d *Dealer) shouldRegroup() bool {
	l, again := &d.links, d.Takes.Seconds()
	switch {
	case d.isPatient():
		return false
	case len(d.Slow) > 0: // It spares no more, but may want them back: they have recovered, or the others have proved no better.
		return l.recovered >= len(d.workers)-d.progress.Away.Len() && 2*d.rows.counted <= d.rows.rows && max(d.Takes, d.now) > 4*regrouping
	case !l.waits:
		return false
	}
	before := l.before.Seconds()
	if d.rows.counted == 0 && before > again+regrouping.Seconds() { // It was overdue anyway, so the sound links are not what sets its pace.
		return false
	}
	left := max(again-before, again/4)
	if d.rows.counted > 0 {
		again *= 1 - float64(d.rows.counted)/float64(d.rows.rows)
		left = again
	}
	return again*l.without+regrouping.Seconds() < left*l.with-l.slowFor.Seconds() // What they have done meanwhile may not be sealed yet.
}

// canRegroup reports whether the sound workers have sealed what they had written, and the owners have saved the flags for that.
func (d *Dealer) canRegroup() bool {
	waited := d.now - d.ending - d.latency
	return waited > 3*longWait || !slices.ContainsFunc(d.workers, func(w *worker) bool {
		writes := len(w.tasks) > 0 && !d.links.spared.Has(w.rank)
		return w.isLive() && (writes || d.rows.counted > 0 && waited < longWait && len(d.buckets.lots[w.rank].unsettled) > 0)
	})
}
