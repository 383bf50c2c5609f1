package planner

import (
	"math"

	"lockstep"
	"lockstep/internal/engine/place"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/schedule"
	"lockstep/internal/engine/skew"
)

// attend settles which ranks the next round has, and their splits.
func (p *step) attend() {
	a, buckets := schedule.Attendance{Ranks: p.saved.Ranks, Least: p.leastRanks(), Buckets: p.FewBuckets, Portions: p.job.Portions}, p.Progress.Set.Buckets
	for _, rank := range p.saved.Absent {
		a.Absent.Add(int(rank))
	}
	a.Absent = a.Absent.Union(p.job.Slow.Within(plan.Below(a.Ranks)))
	p.Progress.Attend(a, [2]schedule.Source{&p.Sides[skew.Build], &p.Sides[skew.Probe]})
	p.Fullest = p.Progress.Fullest()
	if buckets != 0 && buckets != p.Progress.Set.Buckets { // The grids were for other partitions.
		p.Grids, p.Estimates.Grids, p.Spread, p.Spreads, p.NeedsSampling = nil, nil, skew.Spread{}, 0, p.canSample()
	}
}

// fewBuckets returns how many buckets a small set should have, each on a rank of its own, or zero if all ranks should hold it.
// Every rank exchanges a message with every holder, however little they have for each other. So the holders are as many as
// make an all-to-all among themselves worth its calls. See journal/four-thousand-ranks.md.
func (p *step) fewBuckets() int {
	const worthACall, least = 8 * plan.KiB, 4 * place.Cut
	build, probe := &p.Sides[skew.Build], &p.Sides[skew.Probe]
	// A sample spreads heavy keys over partitions, and a set that outlasts its step is held with others.
	if !p.joins() || p.samplesFor(p.Plan) || !p.hasSink() || len(p.Kept) > 0 {
		return 0
	}
	bytes := p.Held*build.RowBytes + p.passed(skew.Probe)*(probe.Pilot.KeyBytes+build.RowBytes)
	if buckets := max(place.Cut*int(math.Ceil(math.Sqrt(bytes/worthACall)/place.Cut)), least); 2*buckets <= p.ranks() {
		return buckets
	}
	return 0
}

// ranks returns how many get work.
func (p *step) ranks() int { return p.Progress.Ranks - p.Progress.Away.Len() }

func (p *step) partitions() int { return p.Progress.Set.Buckets / place.Cut }

// viaStore reports whether all requests go through the store, where each takes long.
func (p *step) viaStore() bool { return p.saved.Exchange == lockstep.ExchangeStore }

// leastRanks returns how many it takes to hold the build table, of which the fullest may have a bucket or two more than the mean.
func (p *step) leastRanks() int {
	if p.NeedsAll {
		return p.saved.Ranks
	}
	return int(min(1+p.ranksFilled()*(place.Cut+2)/place.Cut, float64(p.saved.Ranks)))
}

// leastFinishing returns the next round's lockstep.Plan.Least.
func (p *step) leastFinishing() int {
	if p.Progress.MayClose() && p.Tries < mostTries {
		return p.leastRanks()
	}
	return max(p.saved.Ranks-len(p.saved.Absent), p.leastRanks())
}

// resize goes on with another number of ranks. If the sets do not fit those, their first round says so.
func (p *step) resize() {
	before := p.Fullest
	p.NeedsAll = false
	p.attend()
	p.Outgrown = min(p.Outgrown*max(p.Fullest/before, 1), p.budget().Room(p.saved.Memory))
	if !p.Progress.Begun() {
		p.choose()
	}
}
