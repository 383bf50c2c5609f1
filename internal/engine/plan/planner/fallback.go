package planner

import (
	"fmt"

	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/skew"
)

// This file is what the planner does when something has not fitted in memory.

// fallBack begins a lookup anew with large waves, once, if they have more room and may keep the order. Otherwise it ends
// the lookup. That rounds failed or shrank in vain says nothing of either.
func (p *planner) fallBack(why string) {
	p.Pace.Halvings, p.Pace.NetHalvings = 0, 0
	if _, lookup, _ := p.rooms(); !p.LargeWaves && p.Job.KeepsOrder(p.Plan) && p.firstLookupRoom() > lookup {
		p.LargeWaves, p.FailedLookups = true, 0
		return
	}
	p.Plan, p.Reason = PlanShuffle, why+", so the rows that remained were shuffled, and lost their order"
}

// lastTryIsTooSlow reports whether a lookup that goes on only to keep the order does not fit the workers' lives. Each wave
// must reach its first row, and the smallest are as many however small the round is. Others are fewer in half the round, so that is tried first.
func (p *planner) lastTryIsTooSlow() bool {
	smallest := p.FailedLookups > 1
	if p.Plan != PlanLookup || !smallest && !p.LargeWaves {
		return false
	}
	return smallest && p.Pace.Overruns > 0 || p.Pace.Overruns > 1 || p.Pace.isHopeless(p.rounds(p.rest(p.Phase)))
}

// lookupRetries is how often a lookup that had no room is tried again: with smaller
// waves, and then with the smallest if a shuffle would lose the rows' order.
func (p *planner) lookupRetries() int {
	if p.Job.KeepsOrder(PlanLookup) {
		return 2
	}
	return 1
}

// makeRoom answers a round that was given up because a rank's buckets did not fit. It returns an error if it can do nothing.
func (p *planner) makeRoom(o plan.Overflow) error {
	if work := p.Progress.Dealt.Work; work[0].Action == plan.Filling && work[0].Set == heldSet {
		return p.buildAgain(o)
	}
	if p.lackedOnlyWhatOthersGot(o.Footprint) {
		p.Job.Outgrown = o.Footprint
		return nil
	}
	if p.saved.Memory > o.Memory || p.useAllRanks() {
		return nil
	}
	return p.buildAgain(o) // Several ranks may have shared them in the build.
}

// useAllRanks reports whether some ranks had the buckets of others. From now on none does.
func (p *planner) useAllRanks() bool {
	p.NeedsAll = p.NeedsAll || len(p.Progress.Away) > 0
	return len(p.Progress.Away) > 0
}

func (p *planner) partitionError(footprint float64) error {
	memory := p.saved.Memory
	return fmt.Errorf("a worker's part of the smaller table, %s, needs %.0f MiB of memory, and a worker of %d MiB has %.0f MiB for it: use more workers or more memory",
		p.Job.URL(skew.Build), footprint/plan.MiB, memory/plan.MiB, p.budget().Room(memory)/plan.MiB)
}

// mostBuilds bounds the tries at a build table. The second usually succeeds.
const mostBuilds = 4

// buildAgain spreads the keys that took most of the room. If that cannot help, the sample may have taken the larger table for the smaller.
func (p *planner) buildAgain(o plan.Overflow) error {
	p.FailedBuilds++
	hopeful := p.planForMore(o.Footprint) || p.Spread.Widen(o.Lines, p.Estimates.Grids) && p.FailedBuilds-p.Excused < mostBuilds ||
		p.saved.Memory > o.Memory || p.useAllRanks() || p.partitions() != p.saved.Ranks // The job may have been resumed with other workers.
	if build := &p.Progress.Tables[skew.Build]; !build.Unread() && build.Open == nil { // The sample's grids are forgotten.
		p.NeedsSampling = p.canSample()
	}
	p.discardAll = p.Progress.Written > 0
	p.Progress.Restart()
	if p.Tables[skew.Build].WholeFiles = false; hopeful {
		return nil
	}
	err := p.partitionError(o.Footprint)
	p.Tables[skew.Build].TooLargeFor = p.saved.Memory
	p.swapSides()
	p.startBuild()
	if p.Tables[skew.Build].TooLargeFor >= p.saved.Memory || p.checkFit() != nil {
		return err
	}
	p.Excused = p.FailedBuilds
	p.choose()
	return nil
}

// lackedOnlyWhatOthersGot reports whether some buckets would have fitted, had the estimates not given their room to others.
// When that is corrected, the BuildRoom grows by over a third of the Room or to all of it, so it happens twice at most.
func (p *planner) lackedOnlyWhatOthersGot(footprint float64) bool {
	return footprint > p.budget().BuildRoom(p.saved.Memory) && footprint <= p.budget().Room(p.saved.Memory)
}

// planForMore corrects the estimates, and reports so, if that is all that a build needs.
func (p *planner) planForMore(footprint float64) bool {
	if !p.lackedOnlyWhatOthersGot(footprint) {
		return false
	}
	j := &p.Job
	rows, read := float64(j.Rows[skew.Build]), p.Progress.Tables[skew.Build].Done()+p.Progress.Dealt.Work[0].Rows
	j.Outgrown = min(footprint*rows/float64(read), p.budget().Room(p.saved.Memory))
	held := max(j.Held, j.Outgrown/plan.Footprint(1, j.RowBytes[skew.Build])/p.Fullest)
	if passing := min(held/rows, 1); passing > j.Passing[skew.Build] {
		j.Passing[skew.Build], p.Estimates.Output = passing, max(p.Estimates.Output, j.Passed(skew.Probe)*passing)
	}
	p.Excused++
	return true
}
