package planner

import (
	"cmp"

	"lockstep"
	"lockstep/internal/engine/place"
	"lockstep/internal/engine/schedule"
	"lockstep/internal/engine/skew"
)

// attend settles which ranks the next round has, and their splits.
func (p *planner) attend() {
	a, buckets := schedule.Attendance{Ranks: p.saved.Ranks, Least: p.leastRanks()}, p.Progress.Set.Buckets
	for _, rank := range p.saved.Absent {
		a.Absent.Add(int(rank))
	}
	p.Progress.Attend(a, [2]schedule.Source{&p.Tables[skew.Build], &p.Tables[skew.Probe]})
	p.Fullest = p.Progress.Fullest()
	if buckets != 0 && buckets != p.Progress.Set.Buckets { // The grids were for other partitions.
		p.Grids, p.Estimates.Grids, p.Spread, p.Excused, p.NeedsSampling = nil, nil, skew.Spread{}, p.FailedBuilds, p.canSample()
	}
}

// ranks returns how many get work.
func (p *planner) ranks() int { return p.Progress.Ranks - p.Progress.Away.Len() }

func (p *planner) partitions() int { return p.Progress.Set.Buckets / place.Cut }

func (p *planner) viaStore() bool { return p.saved.Exchange == lockstep.ExchangeStore }

// leastRanks returns how many it takes to hold the build table, of which the fullest may have a bucket or two more than the mean.
func (p *planner) leastRanks() int {
	if p.viaStore() || p.NeedsAll {
		return p.saved.Ranks
	}
	return int(min(1+p.ranksFilled()*(place.Cut+2)/place.Cut, float64(p.saved.Ranks)))
}

// leastFinishing returns the next round's lockstep.Plan.Least.
func (p *planner) leastFinishing() int {
	switch {
	case p.viaStore():
		return 0
	case p.Progress.MayClose() && p.Tries < mostTries:
		return p.leastRanks()
	}
	return max(p.saved.Ranks-len(p.saved.Absent), p.leastRanks())
}

// resize goes on with another number of ranks, unless they are too few. What did not fit the old ones may fit these.
func (p *planner) resize() error {
	if err := cmp.Or(checkArgs(&p.Job.Args, p.saved.Ranks), p.checkFit()); err != nil {
		return err
	}
	before := p.Fullest
	p.NeedsAll, p.Tables[skew.Build].TooLargeFor, p.Tables[skew.Probe].TooLargeFor = false, 0, 0
	p.attend()
	p.Job.Outgrown = min(p.Job.Outgrown*max(p.Fullest/before, 1), p.budget().Room(p.saved.Memory))
	if !p.Progress.Begun() {
		p.choose()
	}
	return nil
}
