package planner

import (
	"cmp"
	"fmt"
	"slices"

	"lockstep"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/skew"
)

// takeResults takes in the results of the round just saved.
func (p *planner) takeResults() error {
	results, err := lockstep.DecodeAll[plan.Result](p.saved.Reports)
	if err != nil {
		return fmt.Errorf("reading the ranks' reports: %w", err)
	}
	p.SecondCopies.addRequests(p.saved.Round, results)
	worst := worstOf(results)
	switch {
	case p.Phase == sampling:
		p.takeSample(worst.Sample)
		return nil
	case p.Phase == finishing:
		p.Tries++
		p.HasEmptyFile = slices.ContainsFunc(results, func(r plan.Result) bool { return len(r.Done) > 0 && r.Done[0].OK })
		return nil
	case worst.Overflow.Any():
		p.discard = p.saved.Files
		return p.makeRoom(worst.Overflow)
	}
	aim, catchesUp, isTimed := p.aim(p.Phase), p.catchesUp(), p.Progress.Dealt.HasNewRows()
	left, err := p.Progress.Take(results)
	if err != nil {
		return fmt.Errorf("round %d of the join does not add up: %w", p.saved.Round, err)
	}
	p.SecondCopies.addLeft(p.saved.Round, left)
	if isTimed && p.Progress.Stalled == 0 { // Work that was left says nothing of how long it takes.
		p.Pace.observe(p.life(), aim, slices.Max(p.saved.Took).Seconds(), worst.Loading.Seconds())
	}
	if !catchesUp {
		p.notes["stages"] = stageTimes(results)
	}
	p.NeedsSampling = false // The routes are fixed now.
	if build := &p.Progress.Tables[skew.Build]; !build.Unread() && build.Open == nil {
		p.Estimates.Grids = nil // Grids has all that is still needed of them.
	}
	if slices.ContainsFunc(results, func(r plan.Result) bool { return r.Left == plan.NoRoom || r.Swamped }) {
		p.FailedLookups++ // which makes waves smaller
	}
	if p.Plan == PlanLookup && (p.FailedLookups > p.lookupRetries() || worst.Refused) {
		p.fallBack("the answers to a lookup did not fit in memory")
	}
	return nil
}

// mostTries is how often a sampling or a finishing round may lose its one result with a closed rank.
const mostTries = 2

func (p *planner) takeSample(s *plan.Sample) {
	if p.Tries++; s != nil {
		p.Estimates = *s
	} else if p.Tries < mostTries {
		return
	}
	p.NeedsSampling, p.Tries = false, 0
	p.choose()
}

// worstOf returns the largest overflow, with all ranks' heavy keys, the longest loading, any refusal and the sample.
func worstOf(results []plan.Result) (worst plan.Result) {
	o := &worst.Overflow
	o.Lines = map[skew.KeyClass]int{}
	for _, r := range results {
		worst.Loading, worst.Refused, worst.Sample = max(worst.Loading, r.Loading, r.Seeking), worst.Refused || r.Refused, cmp.Or(worst.Sample, r.Sample)
		o.Footprint, o.Memory = max(o.Footprint, r.Overflow.Footprint), max(o.Memory, r.Overflow.Memory)
		for class, lines := range r.Overflow.Lines {
			o.Lines[class] = max(o.Lines[class], lines)
		}
	}
	return worst
}
