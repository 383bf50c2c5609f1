package planner

import (
	"errors"

	"lockstep"
	"lockstep/internal/engine/flow"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/sample"
	"lockstep/internal/engine/skew"
)

// A round that was too much for a worker, in time or in memory, is never tried again as it was. See journal/smaller-before-again.md.

// A memoryCap is the Memory that plans may use, since workers that Had so much were killed for theirs. The zero value is no limit.
// It never falls below Least, since less has proved too little.
type memoryCap struct{ Memory, Had, Least int64 }

// halve is for a worker that was killed. Below a quarter, or the smallest worker's, a job would crawl and gain next to nothing.
func (c *memoryCap) halve(memory int64) {
	const leastPart, smallestWorker = 4, 64 * plan.MiB
	*c = memoryCap{min(max(c.of(memory)/2, memory/leastPart, smallestWorker), memory), memory, c.Least}
}

// withMemoryCap resumes a job, and has it make a plan. Only the workers' real memory may fail a job, so a cap that would is doubled.
func (f Front) withMemoryCap(s *lockstep.Saved, next func(*job) (*lockstep.Plan, error)) (*lockstep.Plan, error) {
	for least := int64(0); ; {
		j, err := resume(s, least)
		if err != nil {
			return nil, err
		}
		j.front = f
		round, err := next(j)
		if !errors.Is(err, flow.ErrNoRoom) || j.Setting.saved.Memory == s.Memory {
			return round, err
		}
		least = min(2*j.Setting.saved.Memory, s.Memory)
	}
}

// of returns what plans may use of workers with so much memory. Larger ones than were killed get a new chance.
func (c *memoryCap) of(memory int64) int64 {
	if memory > c.Had {
		return memory
	}
	return min(max(c.Memory, c.Least), memory)
}

// apply returns a copy of s whose workers have only the cap.
func (c *memoryCap) apply(s lockstep.Saved) *lockstep.Saved {
	if memory := c.of(s.Memory); memory < s.Memory {
		s.Memory, s.ReplayBuffer = memory, int64(float64(s.ReplayBuffer)*float64(memory)/float64(s.Memory))
	}
	return &s
}

// isCapped reports whether the job is planned for less memory than its workers may have.
func (s *setting) isCapped() bool {
	return s.saved.Memory <= max(s.MemoryCap.Memory, s.MemoryCap.Least)
}

// isHeldBack reports whether it is capped, and the cap could still grow.
func (s *setting) isHeldBack() bool { return s.saved.Memory < s.realMemory }

// keepsRowsInPlace reports whether the step must not choose a shuffle. That has room only for
// smaller rows than a lookup has, and neither a cap nor a spill may fail a job for a row that would have fitted.
func (p *step) keepsRowsInPlace() bool {
	if p.tables[skew.Probe].Spooled {
		return p.job.Bulky
	}
	return p.job.isHeldBack()
}

// replan has the next round differ from the one last planned, which was too much for a worker or for other workers.
func (p *step) replan() {
	if p.saved.Disturbed {
		p.Pace.excuse()
	}
	switch s := p.saved; {
	case s.Ranks != p.Progress.Ranks:
		p.resize()
	case p.Phase == recutting:
		p.replanRecuts()
	case s.Crashed:
		p.SmallSample = p.SmallSample || p.Phase == sampling
		p.Progress.Overran()
	case s.Memory < s.Plan.Memory, s.Plan.Exchange != s.Exchange, p.Phase == undoing: // which says nothing of the pace
	case p.Phase != sampling && !s.Disturbed && p.giveUpForTime():
	case p.Phase == finishing, p.Phase != sampling && !p.Progress.Planned.HasNewRows():
		p.Progress.Overran()
	case p.Phase != sampling:
		p.Progress.Overran()
		p.Pace.overran(p.aimed())
	case !p.SmallSample:
		p.SmallSample = true
	default:
		// Not knowing the heavy keys costs only balance. The next round must be smaller than the sample was.
		all := p.rest(joining)
		p.NeedsSampling, p.Pace.Planned = false, p.workSeconds(all)*min(sample.WindowRows/all.rows[skew.Probe], 1)
		p.Pace.Overruns = 1
		p.Pace.overran(p.aim(joining))
	}
}

// giveUpForTime counts a round that was too long, and reports whether the step is given up for that.
func (p *step) giveUpForTime() bool {
	const lastButOne = 3 // of a round's tries
	p.Overruns++
	return p.Overruns > 1 && p.giveUpBroadcast() || p.Overruns >= lastButOne && (p.giveUpBuckets() || p.giveUpLoading())
}

// giveUpBuckets divides the step's set, as if for want of memory, if a round is too long that only writes a few of its buckets, or gives
// them an open pass. No round can have less than one bucket, and an open pass cannot be cut anew.
func (p *step) giveUpBuckets() bool {
	const pieces = 8
	work := p.Progress.Planned.Work
	if len(work) != 1 || work[0].Action != plan.Deciding && work[0].Again == nil || p.spec.Load == nil || p.Sides[skew.Build].Rows <= int64(p.Progress.Set.Buckets) {
		return false
	}
	if merge := p.spec.Loaded[0].Merge; merge == nil || len(merge.Groups) > 0 {
		p.GivesUp = &flow.Shortage{Set: flow.Own, Pieces: pieces}
	}
	return p.GivesUp != nil
}

// giveUpBroadcast is for when fewer rows have not helped. Each new worker reads all of a
// broadcast, however few rows it is given. So the largest goes if it has more bytes than those.
func (p *step) giveUpBroadcast() bool {
	largest := max(p.Reads, plan.MiB)
	for id, set := range p.spec.Sets {
		if t := p.tables[id]; set.BroadcastPipe != nil && set.Key != nil && float64(t.Rows)*t.Stored > largest {
			largest, p.GivesUp = float64(t.Rows)*t.Stored, &flow.Shortage{Set: plan.SetID(id)}
		}
	}
	return p.GivesUp != nil
}
