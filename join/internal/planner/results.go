package planner

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"lockstep"

	"lockstep/internal/engine/skew"
	"lockstep/internal/engine/split"
	"lockstep/join/internal/spec"
)

// takeResults takes in the results of the round just saved.
func (p *planner) takeResults() error {
	results, err := lockstep.DecodeAll[spec.Result](p.saved.Reports)
	if err != nil {
		return fmt.Errorf("reading the ranks' reports: %w", err)
	}
	total := sum(results)
	switch {
	case p.Phase == spec.Sampling:
		p.Estimates, p.NeedsSampling = *results[spec.SamplingRoot].Estimates, false
		p.choose()
		return nil
	case p.Phase == spec.Finishing:
		return nil
	case total.Overflow.Any() && total.Written == 0:
		return p.buildAgain(total.Overflow)
	}
	aim := p.aim(p.Phase)
	if err := p.accept(results, &total); err != nil {
		return fmt.Errorf("round %d of the join does not add up: %w", p.saved.Round, err)
	}
	p.Pace.observe(p.life(), aim, slices.Max(p.saved.Took).Seconds(), total.Loading.Seconds())
	if !p.Leftover {
		p.notes["stages"] = stageTimes(results)
	}
	p.NeedsSampling = false // The routes are fixed now.
	if !p.Tables[skew.Build].unread() {
		p.Estimates.Grids, p.Spread = nil, skew.Spread{} // The ranks have saved them.
	}
	if slices.ContainsFunc(results, func(r spec.Result) bool { return r.Left == spec.NoRoom || r.Swamped }) {
		p.FailedLookups++ // which makes waves smaller
	}
	if p.Plan == spec.PlanLookup && (p.FailedLookups > p.lookupRetries() || total.Refused) {
		p.fallBack("the answers to a lookup did not fit in memory")
	}
	return nil
}

// fallBack begins a lookup anew with large waves, once, if they have more room and may keep the order. Otherwise it ends
// the lookup. That rounds failed or shrank in vain says nothing of either.
func (p *planner) fallBack(why string) {
	p.Pace.Halvings, p.Pace.NetHalvings = 0, 0
	if _, lookup, _ := p.rooms(); !p.LargeWaves && p.Job.KeepsOrder(p.Plan) && p.firstLookupRoom() > lookup {
		p.LargeWaves, p.FailedLookups = true, 0
		return
	}
	p.Plan, p.Reason = spec.PlanShuffle, why+", so the rows that remained were shuffled, and lost their order"
}

// lastTryIsTooSlow reports whether a lookup that goes on only to keep the order does not fit the workers' lives. Each wave
// must reach its first row, and the smallest are as many however small the round is. Others are fewer in half the round, so that is tried first.
func (p *planner) lastTryIsTooSlow() bool {
	smallest := p.FailedLookups > 1
	if p.Plan != spec.PlanLookup || !smallest && !p.LargeWaves {
		return false
	}
	return smallest && p.Pace.Overruns > 0 || p.Pace.Overruns > 1 || p.Pace.isHopeless(p.rounds(p.rest(p.Phase)))
}

// lookupRetries is how often a lookup that had no room is tried again: with smaller
// waves, and then with the smallest if a shuffle would lose the rows' order.
func (p *planner) lookupRetries() int {
	if p.Job.KeepsOrder(spec.PlanLookup) {
		return 2
	}
	return 1
}

// sum adds up the counts. Overflows and times add up to the worst of each.
func sum(results []spec.Result) (total spec.Result) {
	o := &total.Overflow
	o.Lines = map[skew.KeyClass]int{}
	for _, r := range results {
		for side := range total.Tables {
			total.Tables[side].Add(&r.Tables[side])
		}
		total.Joined, total.Written, total.Loading = total.Joined+r.Joined, total.Written+r.Written, max(total.Loading, r.Loading, r.Seeking)
		total.Refused = total.Refused || r.Refused
		o.Footprint, o.Memory = max(o.Footprint, r.Overflow.Footprint), max(o.Memory, r.Overflow.Memory)
		for class, lines := range r.Overflow.Lines {
			o.Lines[class] = max(o.Lines[class], lines)
		}
	}
	return total
}

// check returns an error unless the sum of all ranks' results accounts for every row, also
// for those that never left their rank. Each pair of ranks has checked its own keys and answers.
func check(total *spec.Result) error {
	if total.Overflow.Any() {
		return fmt.Errorf("it was given up, but %d rows were written", total.Written)
	}
	for _, t := range total.Tables {
		var read int64
		for _, span := range t.Read {
			read += span.Rows()
		}
		if read != t.Null+t.Keyed {
			return fmt.Errorf("%d rows were read, but %d had no key and %d were routed", read, t.Null, t.Keyed)
		}
		if t.Sent != t.Received {
			return fmt.Errorf("%d rows were sent, but %d were received", t.Sent, t.Received)
		}
	}
	if total.Joined != total.Written {
		return fmt.Errorf("%d rows were joined, but %d were written", total.Joined, total.Written)
	}
	return nil
}

// checkHeard returns an error if a rank has written rows whose keys an owner has not flagged.
// The owner's replacement may have answered them, and what that flags in a replay is not saved.
func checkHeard(results []spec.Result) error {
	for owner, r := range results {
		for asker := range lockstep.Rank(min(8*len(r.Unheard), len(results))) {
			if r.Unheard.Has(asker) && results[asker].Left == "" {
				return fmt.Errorf("rank %d wrote its rows, but rank %d did not see their keys", asker, owner)
			}
		}
	}
	return nil
}

// accept checks a round's results, and counts its rows as done or as left.
func (p *planner) accept(results []spec.Result, total *spec.Result) (err error) {
	if err := cmp.Or(check(total), checkHeard(results)); err != nil {
		return err
	}
	p.Written += total.Written
	for side := range p.Tables {
		t := &p.Tables[side]
		t.Outcomes.Add(total.Tables[side].Outcomes)
		if !p.Phase.Reads(skew.Side(side)) {
			continue
		}
		for rank, given := range t.Given {
			t.Splits[rank].From = given.To
		}
		t.Rounds++
		t.Covered, err = split.Union(append(t.Covered, total.Tables[side].Read...))
		if err != nil {
			return err
		}
	}
	probe := &p.Tables[skew.Probe]
	for rank, r := range results {
		p.Ranks[rank] = rankState{Decided: p.Ranks[rank].Decided || r.Decided, Late: r.Left == spec.Late, Footprint: r.Footprint}
		if r.Left != "" && probe.Given[rank].Rows() > 0 {
			probe.Left = append(probe.Left, probe.Given[rank])
		}
	}
	return nil
}

// mostBuilds bounds the tries at a build table. The second usually succeeds.
const mostBuilds = 4

// buildAgain answers a partition that had no room, by spreading the keys that took most of it.
// If that cannot help, the sample may have taken the larger table for the smaller.
func (p *planner) buildAgain(o spec.Overflow) error {
	p.FailedBuilds++
	hopeful := p.planForMore(o.Footprint) || p.Spread.Widen(o.Lines, p.Estimates.Grids) && p.FailedBuilds-p.Excused < mostBuilds
	p.Tables[skew.Build].restart(len(p.Ranks))
	clear(p.Ranks)
	// It may fit after all if the job has been resumed with more memory.
	if hopeful || p.saved.Memory > o.Memory {
		return nil
	}
	err := p.Job.PartitionError(o.Footprint, p.saved.Memory)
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

// planForMore corrects the estimates, and reports so, if a partition lacked only room that they gave to others.
// Each time, the BuildRoom grows by over a third of the Room or to all of it, so this happens twice at most.
func (p *planner) planForMore(footprint float64) bool {
	j, build, ranks, memory := &p.Job, &p.Tables[skew.Build], len(p.Ranks), p.saved.Memory
	if footprint <= j.BuildRoom(ranks, memory) || footprint > j.Room(memory) {
		return false
	}
	rows, read := float64(j.Rows[skew.Build]), int64(0)
	for _, s := range slices.Concat(build.Covered, build.Given) {
		read += s.Rows()
	}
	j.Outgrown = min(footprint*rows/float64(read), j.Room(memory))
	if passing := min(j.PlannedRows(ranks)*float64(ranks)/rows, 1); passing > j.Passing[skew.Build] {
		j.Passing[skew.Build], p.Estimates.Output = passing, max(p.Estimates.Output, j.Passed(skew.Probe)*passing)
	}
	p.Excused++
	return true
}

// checkCovered is the last check before the commit. What the ranks say that they read, which
// accept found free of overlaps, must be all of both tables, and they must have decided for
// as many rows whether each has a partner.
func (p *planner) checkCovered() error {
	for side, t := range p.Tables {
		rows, url := p.Job.Rows[side], p.Job.URL(skew.Side(side))
		switch decided := t.Outcomes.Matched + t.Outcomes.Unmatched + t.Outcomes.Rejected; {
		case rows == 0 || !p.mustRead():
		case !slices.Equal(t.Covered, []split.Span{{To: rows}}):
			return fmt.Errorf("the saved rounds do not cover all %d rows of %s", rows, url)
		case decided != rows:
			return fmt.Errorf("%d rows were found to have a partner or none, but %s has %d", decided, url, rows)
		}
	}
	return nil
}

// stageTime is a line of the report's note "stages", which is of the last round but for
// leftovers: the seconds into it by which the median rank and the last one ended a stage.
type stageTime struct {
	Stage  string  `json:"stage"`
	Median float64 `json:"median"`
	Last   float64 `json:"last"`
}

func stageTimes(results []spec.Result) (times []stageTime) {
	for stage := range spec.Stages {
		seconds := make([]float64, len(results))
		for rank, r := range results {
			seconds[rank] = r.Stages[stage].Round(time.Millisecond).Seconds()
		}
		slices.Sort(seconds)
		if last := seconds[len(seconds)-1]; last > 0 {
			times = append(times, stageTime{stage.String(), seconds[len(seconds)/2], last})
		}
	}
	return times
}
