package schedule

import (
	"cmp"
	"math"
	"slices"
	"time"

	"lockstep/internal/engine/place"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/split"
)

// A bucketDealer deals all the work that is not a Scanning. It has no steps by which to tell a worker's pace, so it waits until most owners
// are through. The buckets of the others then go to their second servers, a few to each. Those of a lost worker go to whoever is through.
type bucketDealer struct {
	*Dealer
	servers place.Servers
	lots    []*lot // by rank
	// settling are the buckets that must be decided, or have their flags saved.
	settling plan.Ranges
	// Of the lots that have work, so many are done, and most of them were at mostAt.
	busy, done int
	mostAt     time.Duration
	// someAt is the same for an eighth of them.
	someAt time.Duration
	// lostAt is when the first worker was replaced. lasting is as in a plan.Orders.
	lostAt, lasting time.Duration
	// savesFills is as in a plan.Orders. anyLoaded says that some buckets have joined the rows of a Loading.
	savesFills, anyLoaded bool
	// lostBeforeGain is how many workers had been lost when a lot last came to lack less.
	lostBeforeGain int
	// lostRanks is a plan.Orders' Lost.
	lostRanks plan.Ranges
}

// A lot is the buckets of one owner.
type lot struct {
	seals map[int][]*Seal // as in a taker
	// lacking are those whose work others could do, and unsettled those that lack a decision or saved flags.
	lacking, unsettled plan.Ranges
	// undecided are those that a later round needs, even if this one covers all of its rows.
	undecided plan.Ranges
	// needsMakers says that some have yet to take rows that pass, or to be saved.
	needsMakers bool
	// parts is nil until it is dealt.
	parts []*bucketDeal
}

// A bucketDeal is buckets that have one second server.
type bucketDeal struct {
	plan.Deal
	// tried are the ranks that have had it. The last has since some time, if it is held.
	tried []int
	since time.Duration
	held  bool
}

func newBucketDealer(d *Dealer) *bucketDealer {
	p := d.progress
	b := &bucketDealer{Dealer: d, servers: p.servers(&p.Set), mostAt: never, someAt: never, lostAt: never}
	if b.settling = p.Set.Undecided; d.rows.at < 0 {
		b.settling = b.settling.Within(p.Planned.bucketsOf(plan.Loading).Union(p.Planned.bucketsOf(plan.Reflagging)).Union(p.Planned.bucketsOf(plan.Deciding)))
	}
	for rank := range p.Ranks {
		b.lots = append(b.lots, &lot{seals: map[int][]*Seal{}})
		if b.recount(rank); len(b.lots[rank].lacking) > 0 {
			b.busy++
		}
	}
	return b
}

// recount finds what a lot lacks, by the cover that Take would choose.
func (b *bucketDealer) recount(rank int) {
	l, round := b.lots[rank], &b.progress.Planned
	lacks := func(at int, buckets plan.Ranges, isFit func(*Seal) bool) plan.Ranges {
		_, covered := cover(l.seals[at], isFit)
		return b.served[rank].Within(buckets).Without(covered)
	}
	l.undecided = lacks(round.find(plan.Deciding), b.progress.Set.Undecided, nil)
	l.unsettled = lacks(len(round.Work), l.undecided.Within(b.settling), nil)
	l.lacking = lacks(round.find(plan.Loading), round.bucketsOf(plan.Loading), nil)
	if l.needsMakers = len(l.lacking) > 0; b.rows.at < 0 { // Only their owner hears a Scanning's keys.
		l.lacking = l.lacking.Union(l.unsettled)
	}
	if at := round.filling(); at >= 0 {
		l.lacking = l.lacking.Union(lacks(at, round.Work[at].Buckets, func(s *Seal) bool { return round.Final || len(s.Where) > 0 }))
		unsaved := lacks(at, round.Work[at].Buckets, func(s *Seal) bool { return len(s.Where) > 0 })
		l.needsMakers = l.needsMakers || len(unsaved) > 0 && (b.rows.at >= 0 || len(l.lacking) > 0)
	}
}

func (b *bucketDealer) sealed(at int, s *Seal) {
	l := b.lots[s.Share]
	lacked := l.lacking.Len()
	l.seals[at], b.anyLoaded = append(l.seals[at], s), b.anyLoaded || at == b.progress.Planned.find(plan.Loading)
	if b.recount(s.Share); l.lacking.Len() < lacked {
		b.lostBeforeGain = b.lost
	}
	if lacked > 0 && len(l.lacking) == 0 {
		b.done++
	}
	if owner := b.workers[s.Share]; owner.successor && b.progress.Planned.find(plan.Loading) >= 0 && owner.id != s.Worker {
		owner.stale = true
	}
	for _, part := range l.parts {
		if part.held && !l.lacking.Meets(plan.RangesOf(part.Buckets)) {
			b.drop(b.workers[part.tried[len(part.tried)-1]], func(other *bucketDeal) bool { return other == part })
		}
	}
}

// doneOf returns a plan.Orders' Done.
func (b *bucketDealer) doneOf(rank int) plan.Ranges {
	if b.progress.Planned.find(plan.Loading) < 0 {
		return nil
	}
	return b.served[rank].Without(b.lots[rank].lacking)
}

// drop takes some deals from a worker.
func (b *bucketDealer) drop(w *worker, lets func(*bucketDeal) bool) {
	w.buckets = slices.DeleteFunc(w.buckets, func(part *bucketDeal) bool {
		drops := lets(part)
		if drops {
			part.held, w.stale = part.held && part.tried[len(part.tried)-1] != w.rank, true
		}
		return drops
	})
}

func (b *bucketDealer) anyDone() bool { return b.done > 0 }

// isSettled reports whether a round that covers all of its rows needs nothing more of a rank's own work.
func (b *bucketDealer) isSettled(rank int) bool {
	l := b.lots[rank]
	// Saved flags are of use only with saved rows, which a final round does not wait for.
	needsRows := b.progress.Planned.Final && b.progress.Planned.filling() >= 0 && len(l.undecided) > 0
	return len(l.lacking)+len(l.unsettled) == 0 && !needsRows
}

// haveLostFlags reports whether some buckets have lost the worker that heard the Scanning's keys.
func (b *bucketDealer) haveLostFlags() bool {
	return slices.ContainsFunc(b.workers, func(w *worker) bool {
		return len(b.lots[w.rank].unsettled) > 0 && (w.successor || w.Missing && w.Worker == 0)
	})
}

// areOver reports whether no more of the work that others could do will be done in this round.
func (b *bucketDealer) areOver() bool {
	for rank, l := range b.lots {
		owner := b.workers[rank]
		if len(l.lacking) == 0 {
			continue
		}
		if !owner.rested && (b.needs(owner) || !owner.Missing && (b.rows.at < 0 || !owner.isBehind())) || l.parts == nil {
			return false
		}
		for _, part := range l.parts {
			awaitsWorker := len(part.tried) == 0 && !owner.rested
			if l.lacking.Meets(plan.RangesOf(part.Buckets)) && (awaitsWorker || b.isUnderWay(part) || b.heirOf(part, math.MaxInt) != nil) {
				return false
			}
		}
	}
	return true
}

func (b *bucketDealer) isUnderWay(part *bucketDeal) bool {
	return part.held && !b.workers[part.tried[len(part.tried)-1]].Missing
}

// heirOf returns the next server of some buckets that could take them now, if there is one. It has fewer than so many deals.
func (b *bucketDealer) heirOf(part *bucketDeal, deals int) (heir *worker) {
	if len(part.tried) >= mostLosses {
		return nil
	}
	for rank := range b.servers.Of(int(part.Buckets.From)) {
		w := b.workers[rank]
		// Beside a Scanning they are only filled, and whoever has answered for them has done most of that.
		if rank == part.Share || !w.isLive() || !w.rested && b.rows.at < 0 || len(w.buckets) >= deals || slices.Contains(part.tried, rank) {
			continue
		}
		if b.rows.at < 0 || !w.isBehind() {
			return w
		}
		heir = cmp.Or(heir, w)
	}
	return heir
}

// patience returns how long work is waited for once it could be done by others.
func (b *bucketDealer) patience() time.Duration {
	return max(2*leastGain, min(b.mostAt, b.now)/4) + 2*b.latency
}

// isLate reports whether an owner's buckets should be dealt.
func (b *bucketDealer) isLate(owner *worker) bool {
	const unsure = 4 // times as long as a few have taken, who may just have had less to do
	switch {
	case b.rows.at >= 0:
		return b.ending != never && (owner.isBehind() || owner.rested || b.now-b.ending > b.patience())
	case owner.Missing || owner.successor || owner.rested:
		return b.mostAt != never || b.done > 0
	case b.done == 0 && 3*b.busy <= len(b.workers): // Most have no work, so nobody may ever be through to compare it with.
		return b.now > b.patience() && b.links.isOutrun(owner)
	}
	return b.now-b.mostAt > b.patience() && b.done > 0 || b.now/unsure > b.someAt+b.patience()
}

// mostDeals is how many a worker has at once, unless they are only to be filled. The first that is through would otherwise get them all.
const mostDeals = 4

func (b *bucketDealer) deal() {
	gone, most := 0, mostDeals
	if b.rows.at >= 0 {
		most = math.MaxInt
	} else if b.dealsQuarters() {
		most = 1
	}
	for rank, w := range b.workers {
		if len(b.lots[rank].lacking) > 0 && (w.Missing || w.rested) {
			gone++
		}
	}
	if b.mostAt == never && 3*b.done >= 2*(b.busy-gone) {
		b.mostAt = b.now
	}
	if b.someAt == never && b.done > 0 && 8*b.done >= b.busy {
		b.someAt = b.now
	}
	for rank, l := range b.lots {
		if len(l.lacking) == 0 || l.parts == nil && !b.isLate(b.workers[rank]) {
			continue
		}
		if l.parts == nil {
			l.parts = b.divide(rank)
		}
		for _, part := range slices.Backward(l.parts) { // A successor begins with the first.
			if !l.lacking.Meets(plan.RangesOf(part.Buckets)) || b.isUnderWay(part) && b.now-part.since < 2*b.patience()<<len(part.tried) {
				continue
			}
			if w := b.heirOf(part, most); w != nil {
				part.tried, part.since, part.held = append(part.tried, w.rank), b.now, true
				w.buckets, w.stale = append(w.buckets, part), true
			}
		}
	}
}

// dealsQuarters reports whether many owners' buckets will be dealt, to few helpers. Each deal waits for every maker, so few large ones are then sooner.
func (b *bucketDealer) dealsQuarters() bool {
	return b.savesFills && b.progress.Planned.find(plan.Loading) >= 0
}

// divide cuts an owner's buckets as those do who ask their second servers, and wherever their work differs.
func (b *bucketDealer) divide(owner int) (parts []*bucketDeal) {
	p, heir, loads := b.progress, 0, b.progress.Planned.find(plan.Loading) >= 0
	edges := plan.Edges(p.Planned.Work, p.Set.Undecided)
	for bucket := range b.served[owner].All {
		last, second := len(parts)-1, b.servers.Heir(bucket)
		if last < 0 || parts[last].Buckets.To != int64(bucket) || second != heir && !b.dealsQuarters() || edges[bucket] || bucket%place.Cut == 0 || loads && bucket%place.Quarter == 0 {
			parts = append(parts, &bucketDeal{Deal: plan.Deal{ID: b.newID(), Share: owner, Buckets: split.BucketSpan{From: int64(bucket)}}})
		}
		parts[len(parts)-1].Buckets.To, heir = int64(bucket)+1, second
	}
	return parts
}
