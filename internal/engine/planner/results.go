package planner

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"lockstep/internal/engine/flow"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/schedule"
	"lockstep/internal/engine/skew"
)

// taken is what the job must know of a round.
type taken struct {
	// Taken is zero if nothing of the round counts.
	schedule.Taken
	// anew says that the step must begin again. With a shortage, it is given up.
	anew     bool
	shortage *flow.Shortage
	// mismatch is the schedule.ErrContents for which it must begin again, if any.
	mismatch error
}

// take takes in the results of the round just saved. Its error says what does not add up.
func (p *step) take(results []plan.Result, seals []schedule.Seal) (t taken, err error) {
	worst := worstOf(results)
	p.Overruns = 0
	p.job.Bulky = p.job.Bulky || slices.ContainsFunc(seals, func(s schedule.Seal) bool { return s.Bulky })
	if p.noteSlow(results) && p.Progress.Stalled == 0 && !p.Progress.IsWorthTaking(seals) {
		seals = nil
	}
	switch {
	case p.Phase == sampling:
		p.takeSample(worst.Sample)
		return t, nil
	case p.Phase == undoing:
		return taken{anew: true, shortage: p.GivesUp}, nil
	case p.Phase == finishing:
		p.Tries++
		p.HasEmptyFile = slices.ContainsFunc(results, func(r plan.Result) bool { return r.Finished })
		return t, nil
	case worst.Overflow.Any():
		return p.takeOverflow(worst.Overflow), nil
	case slices.ContainsFunc(results, func(r plan.Result) bool { return r.Scattered }):
		keys, err := p.job.partitionKeys(fieldsOf(p.spec.Schema))
		return taken{shortage: &flow.Shortage{SortBy: keys}}, err
	}
	if p.joins() && (worst.Refused || worst.Left == plan.NoRoom) {
		t.shortage = p.shrinkWaves(worst.Overflow.Set, worst.Refused)
	}
	if worst.Lasting > 0 { // If a few buckets had the pass, it could not be cut smaller.
		p.job.Lasting, seals = worst.Lasting, nil
	} else if !slices.ContainsFunc(results, func(r plan.Result) bool { return r.Left == plan.Replaced }) {
		if p.job.Lasting *= 2; p.job.Lasting > time.Hour {
			p.job.Lasting = 0
		}
	}
	aim, isTimed, before, scanned := p.aimed(), p.Progress.Planned.HasNewRows(), p.Progress.Done(), p.Progress.Planned.ScannedRows()
	if t.Taken, err = p.Progress.Take(seals); errors.Is(err, schedule.ErrContents) && !p.Mismatched {
		p.Mismatched = true
		return taken{anew: true, mismatch: err}, nil
	} else if err != nil {
		return t, err
	}
	if isTimed && p.Progress.Stalled == 0 { // Work that was left says nothing of how long it takes.
		took, loading, part := slices.Max(p.saved.Took).Seconds(), worst.Loading.Seconds(), 1.0
		if p.Phase == probing && scanned > 0 {
			part = min(float64(max(p.Progress.Done()-before, 1))/float64(scanned), 1)
		}
		slowdown := p.Pace.Slowdown
		if p.Pace.observePart(p.life(), aim, took, loading, part); p.saved.Disturbed {
			p.Pace.Slowdown = min(p.Pace.Slowdown, slowdown) // Smaller rounds would have the same faults, and shrink without end.
			p.Pace.excuse()
		}
	}
	if p.NeedsSampling = false; worst.Lasting > 0 && !p.Progress.Begun() { // Otherwise the routes are fixed now.
		p.choose()
	}
	if build := &p.Progress.Tables[skew.Build]; !build.Unread() && build.Open == nil {
		p.Estimates.Grids = nil // Grids has all that is still needed of them.
	}
	return t, nil
}

// noteSlow takes what the dealer has found of the links, and reports whether that is news.
func (p *step) noteSlow(results []plan.Result) (isNews bool) {
	if !p.hasDealer() {
		return false
	}
	slow, portions := p.job.Slow, p.job.Portions
	p.job.Slow, p.job.Portions = nil, make([]byte, len(results))
	for rank, r := range results {
		if p.job.Portions[rank] = r.Portion; r.Slow {
			p.job.Slow.Add(rank)
		}
	}
	if slices.Max(p.job.Portions) == 0 {
		p.job.Portions = nil
	}
	return !slices.Equal(slow, p.job.Slow) || !slices.Equal(portions, p.job.Portions)
}

// takeOverflow answers a round in which a rank was denied memory for its sets. The step is given up, unless they
// would have fitted but for what the rank held besides: the buckets of ranks that were away, or buffers that a low estimate gave their room to.
func (p *step) takeOverflow(o plan.Overflow) taken {
	work, need := p.Progress.Planned.Work[0], o.Footprint
	if p.spec.Sets[o.Set].BroadcastPipe != nil {
		return taken{shortage: &flow.Shortage{Set: o.Set, Footprint: need}}
	}
	if p.FewBuckets > 0 { // The set is far larger than it was taken for.
		p.FewBuckets = 0
		return taken{anew: true}
	}
	t := taken{anew: work.Action == plan.Filling && work.Set == flow.Own}
	others := min(p.budget().Estimated-p.footprint(o.Set), need)
	if t.anew { // The rest of the table is yet to come.
		need = others + (need-others)*float64(p.Sides[skew.Build].Rows)/float64(p.Progress.Tables[skew.Build].Done()+work.Rows)
	}
	switch b := p.budget(); {
	case need <= b.Room(p.saved.Memory) && (need > b.BuildRoom(p.saved.Memory) || p.saved.Memory > o.Memory):
		p.Outgrown = need // The BuildRoom grows by over a third of the Room or to all of it, so this happens twice at most.
	case len(p.Progress.Away)+len(p.Progress.Portions) > 0 && need/p.Fullest/float64(p.saved.Ranks) <= b.Room(p.saved.Memory):
		p.NeedsAll = true
	case p.spreadHeavyKeys(o):
		return taken{anew: true}
	default:
		t.shortage = &flow.Shortage{Set: o.Set, Footprint: (need - others) / p.Fullest}
	}
	if build := &p.Sides[skew.Build]; t.anew && build.Passing < 1 && p.Outgrown > 0 { // More rows pass its filter than the sample showed.
		build.Passing = max(build.Passing, min((need-others)/plan.Footprint(1, build.RowBytes)/p.Fullest/float64(build.Rows), 1))
		p.Estimates.Output = max(p.Estimates.Output, p.passed(skew.Probe)*build.Passing)
	}
	return t
}

// foreseenShortage returns one for a set of distinct keys that will not fit, or for a set that is too slow to load.
// Flow cannot tell, since only the pilot sample shows how many the keys are, and how large the rows.
func (p *step) foreseenShortage() *flow.Shortage {
	room, need := p.job.room(), p.footprint(flow.Own)/p.Fullest
	if !p.spec.Sets[flow.Own].Combines || p.Sides[skew.Build].Pilot.Rows == 0 || need <= float64(room.Ranks)*room.Bytes || !p.mustRead() {
		return p.tooSlowToLoad(p.ownLoading())
	}
	return &flow.Shortage{Set: flow.Own, Footprint: need}
}

// shrinkWaves answers a lookup whose keys or answers a rank had no room for. Waves shrink until they fit. If they cannot, or
// one key's partners are too many, the rows go to their partners instead, or else the step is given up.
func (p *step) shrinkWaves(set plan.SetID, oneKey bool) *flow.Shortage {
	const shrink = 8
	waves, rows := p.Progress.Planned.Waves()
	switch {
	case waves == 0:
	case !oneKey && waves < mostWaves && rows > 1:
		p.WaveRows = min(float64(rows), cmp.Or(p.WaveRows, float64(rows))) / shrink
	case p.enlargeWaves():
	case p.spec.MayShuffle && !p.keepsRowsInPlace() && p.Outgrown == 0: // A set that has outgrown its estimate has the waves' room, which smaller ones give back.
		p.Plan, p.Reason = PlanShuffle, "the answers to a lookup did not fit in memory, so the rows that remained were shuffled, and lost their order"
	default:
		return &flow.Shortage{Set: set, OneKey: true}
	}
	return nil
}

// asked returns the sets about which a probe row's rank asks others, in order.
func (p *step) asked() (sets []plan.SetID) {
	for _, o := range p.spec.Paired {
		if o.Lookup != nil && p.spec.Sets[o.Lookup.Set].BroadcastPipe == nil {
			sets = append(sets, o.Lookup.Set)
		}
	}
	return sets
}

// mostTries is how often a sampling or a finishing round may lose its one result with a closed rank, and a recutting one may come to nothing.
const mostTries = 2

func (p *step) takeSample(s *plan.Sample) {
	if p.Tries++; s != nil {
		p.Estimates = *s
	} else if p.Tries < mostTries {
		return
	}
	p.NeedsSampling, p.Tries = false, 0
	p.choose()
}

// worstOf returns the largest overflow with all ranks' heavy keys, the longest loading, any refusal and the sample. Its Left says whether any wave had no room.
func worstOf(results []plan.Result) (worst plan.Result) {
	heavy := map[skew.KeyClass]int{}
	for _, r := range results {
		for class, lines := range r.Overflow.Lines {
			heavy[class] = max(heavy[class], lines)
		}
		worst.Loading, worst.Refused, worst.Sample = max(worst.Loading, r.Loading, r.Seeking), worst.Refused || r.Refused, cmp.Or(worst.Sample, r.Sample)
		worst.Lasting = max(worst.Lasting, r.Lasting)
		noRoom := r.Left == plan.NoRoom
		if noRoom {
			worst.Left = r.Left
		}
		if r.Overflow.Footprint > worst.Overflow.Footprint || (noRoom || r.Refused) && !worst.Overflow.Any() {
			worst.Overflow = r.Overflow
		}
	}
	worst.Overflow.Lines = heavy
	return worst
}
