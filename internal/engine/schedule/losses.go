package schedule

import (
	"slices"
	"time"

	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/skew"
)

// This file is what a round does about workers that keep dying. See journal/steady-deaths.md.

// MostSections bounds the morsels of a round's fills times their partitions, if they are to be saved. Each pair takes up to two
// requests, and a store allows about a third as many a second.
const MostSections = 1 << 14

// isHasty reports whether workers are likely to be lost before they have ended their files: they keep dying, or the round takes much of a life.
func (d *Dealer) isHasty() bool {
	return d.lost >= hastyLosses || d.Life > 0 && d.Life < 2*min(d.Takes, RoundTime)
}

// reviewLosses has the fills saved once many workers have been lost, if any buckets may yet have to be fetched from the makers.
func (b *bucketDealer) reviewLosses() {
	const oneIn = 8
	if b.savesFills || b.sections() > MostSections {
		return
	}
	lost := b.lost
	for _, w := range b.workers {
		if w.Missing && w.id != 0 {
			lost++
		}
	}
	if lost >= max(len(b.workers)/oneIn, hastyLosses) && slices.ContainsFunc(b.lots, func(l *lot) bool { return l.needsMakers }) {
		b.savesFills = true
		b.tellAll()
	}
}

// tellLost has the second makers of a round with a Loading begin before they are asked. Beside a Scanning they are asked at once.
func (b *bucketDealer) tellLost() {
	if !b.savesFills || b.progress.Planned.find(plan.Loading) < 0 {
		return
	}
	for _, w := range b.workers {
		if (w.Missing || w.successor) && !b.lostRanks.Has(w.rank) {
			b.lostRanks = b.lostRanks.Union(plan.Ranges{{From: w.rank, To: w.rank + 1}})
			b.tellAll()
		}
	}
}

func (b *bucketDealer) sections() (n int) {
	for _, w := range b.progress.Planned.Work {
		for i := 0; w.Action == plan.Filling && i < len(w.Makers); i++ {
			n += w.Makers[i].Len() * len(b.workers)
		}
	}
	return n
}

// noteLoss gives the round up if half of the workers have been lost, one after another, before any bucket has taken its new pass.
// Each loss slows the others down, so such a round might never end. A smaller one can.
//
// If its fills are saved it keeps what it has gained, and a smaller one would have to gain that again. It then goes on for mostLives, unless those are far too short.
// Once some buckets have the pass, it has mostLives from each gain. The rest may have a heavy key, and take longer than any worker lasts.
func (b *bucketDealer) noteLoss() {
	const leastLosses, atOnce, mostLives = 4, 4 * time.Second, 4
	b.lostAt = min(b.lostAt, b.now)
	passes, ranks := &b.progress.Planned.Passes, len(b.workers)
	isNew := len(passes[skew.Build].Morsels)+len(passes[skew.Probe].Morsels) > 0 && b.rows.counted == 0
	if !isNew || b.lost < max(ranks/2, leastLosses) || b.now-b.lostAt <= atOnce || b.isPatient() || b.stops {
		return
	}
	lasting := b.now * time.Duration(ranks) / time.Duration(b.lost)
	isHopeless := !b.savesFills || b.lost >= mostLives*ranks || lasting < b.Takes/2
	if b.done > 0 || b.anyLoaded {
		isHopeless = b.rows.at < 0 && b.done < b.busy && b.lost-b.lostBeforeGain >= mostLives*ranks
	}
	if isHopeless {
		b.lasting = lasting
	}
}
