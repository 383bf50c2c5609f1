package planner

import (
	"math"
	"slices"

	"lockstep"
	"lockstep/internal/engine/flow"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/skew"
)

// Each generation of workers loads its partitions again, however short the rounds are. If that takes most of a life, the
// join is divided as if for want of memory, into parts that load quickly. See journal/parts-that-fit-a-life.md.

const (
	// partLoading is the part of a life that loading a part should take.
	partLoading = 0.15
	// A part that takes partRound of a life is joined in one round, and never saved or loaded. That is worth moreParts times as many.
	partRound, moreParts = 0.6, 2
	// Dividing loses the order of the rows, unless a shuffle does so anyway. So staying whole must take spillWorth times as long, or orderWorth for a sorted table.
	spillWorth = 1.5
	// A new worker needs this part of its life beyond its loading before it has a first row written.
	firstRows = 0.1
)

// ownLoading returns the seconds that it should take to load a rank's buckets of the step's own set.
func (p *step) ownLoading() float64 {
	return p.beyondStart(lockstep.Phase{Read: int64(p.Held * p.Fullest * p.sentBytes(skew.Build))})
}

func (p *step) beyondStart(phase lockstep.Phase) float64 {
	return (p.saved.Takes(phase) - p.saved.Takes()).Seconds()
}

// tooSlowToLoad returns a shortage if the rest of the join, with loadings of so many seconds, would take much longer than all of it in parts.
func (p *step) tooSlowToLoad(loading float64) *flow.Shortage {
	life, own := p.life(), &p.spec.Sets[flow.Own]
	if !p.joins() || own.BroadcastPipe != nil || loading < 2*partLoading*life || p.Held <= float64(p.Progress.Set.Buckets) || !p.mustRead() {
		return nil
	}
	rest, ranks := p.rest(probing), float64(p.ranks())
	if t := &p.Progress.Tables[skew.Probe]; t.Open != nil { // Those are only what the next round has.
		rest.rows[skew.Probe] += p.mostRows(skew.Probe, t.Splits)
	}
	all := work{plan: p.Plan, phase: joining, waves: 1, rows: [2]float64{float64(p.Sides[skew.Build].Rows) / ranks, float64(p.Sides[skew.Probe].Rows) / ranks}}
	left, again := p.workSeconds(rest), p.workSeconds(all)
	if !p.Progress.Begun() && again < lifeUsed*life { // The first workers will do.
		return nil
	}
	whole := p.workSeconds(p.rest(building)) + left + loading*math.Ceil(left/max(life*(1-firstRows)-loading, 1e-6))

	parts := math.Ceil(loading / (partLoading * life))
	if inOneRound := math.Ceil(again / (partRound * life)); inOneRound <= moreParts*parts {
		parts = max(parts, inOneRound)
	}
	spooled := all.rows[skew.Build]*p.Sides[skew.Build].Passing*p.Sides[skew.Build].Packed + all.rows[skew.Probe]*p.Sides[skew.Probe].Passing*p.Sides[skew.Probe].Packed
	inParts := p.beyondStart(lockstep.Phase{Read: int64(p.storedBytes(all)), Written: int64(spooled)}) + again/(1-partLoading) + parts*p.saved.Takes().Seconds()
	worth := spillWorth
	if p.Plan == PlanShuffle {
		worth = 1
	} else if p.sortedBy() != "" {
		worth = orderWorth
	}
	if whole <= worth*inParts {
		return nil
	}
	return &flow.Shortage{Set: flow.Own, Pieces: int(parts)}
}

// watchLoading gives the step up if most ranks have been slower to load than it was planned for. One slow link is no reason, nor is an outage.
// A sample may have changed the plan, and with that what staying whole is worth.
func (p *step) watchLoading(results []plan.Result) {
	if p.Phase == sampling && !p.NeedsSampling && p.GivesUp == nil {
		p.GivesUp = p.tooSlowToLoad(p.ownLoading())
	}
	seconds := make([]float64, len(results))
	for rank, r := range results {
		seconds[rank] = r.Loading.Seconds()
	}
	if slices.Sort(seconds); p.Phase == probing && !p.finished() && p.GivesUp == nil && !p.saved.Disturbed {
		if p.GivesUp = p.tooSlowToLoad(seconds[len(seconds)/2]); p.GivesUp == nil && p.Pace.isHopeless(p.rounds(p.rest(probing))) {
			p.giveUpLoading() // The next round would fail the job.
		}
	}
}

// giveUpLoading is for when fewer rows have not made a round fit a life. If loading is at all long, it is then taken to fill one.
func (p *step) giveUpLoading() bool {
	if p.Phase == probing && p.ownLoading() > partLoading*p.life() {
		p.GivesUp = p.tooSlowToLoad(p.life())
	}
	return p.GivesUp != nil
}
