package planner

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"lockstep"
	"lockstep/internal/data/columnar"
	"lockstep/internal/data/parquet"
	"lockstep/internal/engine/cardinality"
	"lockstep/internal/engine/flow"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/schedule"
	"lockstep/internal/engine/skew"
	"lockstep/internal/engine/split"
	"lockstep/internal/exactjson"
)

// A step plans the rounds of one flow.Step.
type step struct {
	// After is how many rounds came before it. Position is as in a plan.Task.
	After    int
	Position int64
	// Spools are those among its tables, by their places.
	Spools map[int]*Table
	// Kept has the sets that earlier steps have filled for it, by flow's names.
	Kept  map[int]keptSet
	Sides [2]sideTable

	// Combines says that a rank sends one row for each build key that it reads, with a count of the
	// rows that it stands for. That is all that a semi or anti join needs of its right table.
	Combines bool
	// Codes are as in a plan.Set. They never change, since saved rows depend on them.
	Codes []columnar.Code
	// Held is about how many build rows all ranks will hold, and Fullest the largest part of them that one does.
	Held, Fullest float64
	// Outgrown is as in a plan.Budget.
	Outgrown  float64
	Estimates plan.Sample
	// Absent is about the part of the probe rows that have no partner.
	Absent float64

	// Phase is that of the round last planned, and Modelled its seconds by the cost function. Its Plan is never PlanAuto.
	Phase    phase
	Modelled float64
	Plan     PlanKind
	Reason   string // for the Plan
	// SpoolCodec is for its spool, if it has one.
	SpoolCodec parquet.Codec
	Progress   schedule.Progress
	Pace       pace
	// Reads is the stored bytes of a rank's rows in the round last planned. Overruns counts the tries at that round that were too long.
	Reads    float64
	Overruns int
	// GivesUp, if not nil, says why the step is given up after its next round, which is undoing.
	GivesUp *flow.Shortage
	// Uncut are the stretches that its next round recuts.
	Uncut []plan.Uncut
	// NeedsSampling is set while a sampling round could still change the plan.
	NeedsSampling bool
	// SmallSample is set if the full sample took longer than a worker's life.
	SmallSample bool
	// Tries counts the sampling or the finishing rounds in a row, or the recutting ones that have made nothing.
	Tries int
	// Mismatched says that the step has begun again because its contents did not add up. A second time fails the job.
	Mismatched bool
	// Grids are those of the set that is being filled.
	Grids []byte
	// WaveRows bounds a lookup's waves, once a rank has had no room for one.
	WaveRows float64
	// Spread corrects the grids after so many Spreads, and LargeWaves is set by enlargeWaves.
	Spread     skew.Spread
	Spreads    int
	LargeWaves bool
	// NeedsAll says that the ranks have had no room for each other's buckets.
	NeedsAll bool
	// FewBuckets is as in a schedule.Attendance.
	FewBuckets   int
	HasEmptyFile bool

	job    *setting
	saved  *lockstep.Saved
	spec   *flow.Step
	tables []*Table // as in its plan.Query
}

// A keptSet is one that an earlier step has filled.
type keptSet struct {
	Set       plan.Set
	Filled    schedule.Set
	Footprint float64
}

// lookup returns the one in the step's own set. A step without one passes its probe rows on.
func (p *step) lookup() *plan.Lookup {
	if !p.joins() {
		return &plan.Lookup{Alone: plan.Unpaired{Matched: true, Unmatched: true}}
	}
	return p.spec.Paired[0].Lookup
}

func (p *step) joins() bool { return len(p.spec.Paired) > 0 }

func (p *step) pairs() bool { return p.lookup().Pairs }

// isPlain reports whether it only joins two tables as they are read.
func (p *step) isPlain() bool {
	changesRows := func(o plan.Operator) bool { return o.Project == nil && o.Compute == nil }
	return p.joins() && isBare(p.spec.Build) && isBare(p.spec.Probe) && p.lookup().Condition == nil && !slices.ContainsFunc(p.spec.Paired[1:], changesRows)
}

func (p *step) hasSink() bool { return p.spec.Probe != nil || p.spec.Load != nil }

func (p *step) writesOutput() bool { return p.hasSink() && p.spec.Spool == nil }

// unpaired returns the rows of a side that go to the sink by themselves.
func (p *step) unpaired(side skew.Side) plan.Unpaired {
	if side == skew.Probe {
		return p.lookup().Alone
	} else if p.spec.Load != nil {
		return p.spec.Load.Only
	}
	return plan.Unpaired{}
}

// passed returns about how many rows of a side reach the set or the lookup.
func (p *step) passed(side skew.Side) float64 {
	return float64(p.Sides[side].Rows) * p.Sides[side].Passing
}

func (p *step) allRows() int64 { return p.Sides[skew.Build].Rows + p.Sides[skew.Probe].Rows }

// sortedBy names a column by which the probe rows in the output would be sorted, if any.
func (p *step) sortedBy() string {
	if p.writesOutput() && (p.pairs() || p.unpaired(skew.Probe).Any()) {
		return p.tables[skew.Probe].SortedBy
	}
	return ""
}

// keepsOrder reports whether a rank writes rows in the order in which it gets them. In a lookup it does
// unless AnyOrder is set: no sample can show that a table is in no order, since it may be sorted by the day of a time, or by a hash.
func (p *step) keepsOrder(plan PlanKind) bool {
	return !p.joins() || !p.writesOutput() || p.sortedBy() != "" || plan == PlanLookup && !p.job.AnyOrder && (p.pairs() || p.unpaired(skew.Probe).Any())
}

// keyed returns a side's pipe, its key in the step's own set, and the fields with which that is compared.
func (p *step) keyed(side skew.Side) (pipe *flow.Pipe, key []int, against []byte) {
	switch own := &p.spec.Sets[flow.Own]; {
	case side == skew.Build:
		return p.spec.Build, own.Key, own.Against
	case p.joins():
		return p.spec.Probe, p.lookup().Key, fieldsOf(own.Schema).Select(own.Key...).Marshal()
	}
	return p.spec.Probe, nil, nil
}

// sample reads what begin goes by.
func (p *step) sample(ctx context.Context) error {
	looks, ctx := errgroup.WithContext(ctx)
	for side := range skew.Side(len(p.Sides)) {
		pipe, key, against := p.keyed(side)
		if p.writesOutput() && p.job.Output.Written == 0 {
			looks.Go(func() error { return p.tables[side].peek(ctx) })
		}
		if key != nil {
			looks.Go(func() error {
				_, err := p.tables[side].pilot(ctx, &pipe.Scan.Scan, scannedFields(pipe, key), against)
				return err
			})
		}
	}
	return looks.Wait()
}

// begin makes the estimates, and chooses the plan. expected is nil unless the query is one join.
func (p *step) begin(expected *cardinality.Estimate) {
	for side := range skew.Side(len(p.Sides)) {
		if pipe, key, against := p.keyed(side); pipe != nil {
			p.Sides[side] = newSideTable(p.tables[side], pipe, key, against)
		}
	}
	s, build, probe, ranks := p.spec, &p.Sides[skew.Build], &p.Sides[skew.Probe], float64(p.saved.Ranks)
	build.WholeFiles, p.Held = true, p.passed(skew.Build)
	if p.Combines = s.Sets[flow.Own].Combines && (build.Pilot.repeats() || build.Pilot.Rows == 0); p.Combines && build.Pilot.Rows > 0 {
		p.Held = min(p.Held, ranks*build.Pilot.mostDistinct(float64(build.Rows)/ranks))
	}
	p.Codes = p.codes()
	decides := s.Load != nil || s.Tally[skew.Build].Any()
	p.Progress.Shape = schedule.Shape{NoDeciding: !decides, Uncounted: [2]bool{!p.joins() || !decides || !p.countsRows(skew.Build, s.Build), !p.joins() || !p.countsRows(skew.Probe, s.Probe)}}
	p.attend()
	if p.NeedsSampling = p.canSample(); p.seesKeys() {
		probe.Pilot.Hot = probe.Pilot.hot(p.saved.Ranks, probe.Rows)
	}

	var e cardinality.Estimate
	p.Estimates = plan.Sample{Output: p.passed(skew.Probe) * min(build.Passing, 1)}
	switch {
	case !p.joins():
	case build.Pilot.keys == nil || probe.Pilot.keys == nil || !isBare(s.Build) || !isBare(s.Probe):
		if !p.isPlain() {
			p.Estimates.Output = max(p.Estimates.Output, s.Rows)
		}
		e = cardinality.Estimate{Pairs: p.Estimates.Output, Partnered: [2]float64{p.passed(skew.Probe), p.passed(skew.Build)}}
	default:
		if expected == nil || probe.table.Spooled {
			expected = new(meet(&build.Pilot, &probe.Pilot, build.Clustered && probe.Clustered))
		}
		if e = *expected; build.Pilot.repeats() && p.pairs() {
			p.Estimates.Output = max(p.Estimates.Output, min(e.Pairs, p.job.mostRows()))
		}
	}
	p.Absent = 1 - min(e.Partnered[0]/max(p.passed(skew.Probe), 1), 1)
	if !isBare(s.Build) { // Each row is taken to have had one partner, before the others were dropped.
		p.Absent = 1 - min(build.Passing, 1)
	}
	if p.joins() && probe.Pilot.Rows == 0 {
		p.guessPilot()
	}
	if p.choose(); p.writesOutput() && p.job.Output.Written == 0 {
		p.job.Output.Unique, p.job.Output.Repeated = p.plainStrings(e)
	}
	if p.FewBuckets = p.fewBuckets(); p.FewBuckets > 0 {
		p.attend()
	}
}

// restart forgets all that the step has done.
func (p *step) restart() {
	if build := &p.Progress.Tables[skew.Build]; !build.Unread() && build.Open == nil { // The sample's grids are forgotten.
		p.NeedsSampling = p.canSample()
	}
	p.Progress.Restart()
}

func (p *step) finished() bool { return !p.mustRead() || p.Progress.Finished() }

// planRound fills in the step's part of the next round's plan.
func (p *step) planRound(round *lockstep.Plan) (err error) {
	if p.Phase != finishing {
		p.Phase = p.nextPhase()
	}
	task := plan.Task{Epoch: p.Progress.Epoch, Away: p.Progress.Away, Portions: p.Progress.Portions, Position: p.Position, Capped: p.job.isCapped(), MaxRows: cmp.Or(p.saved.MaxRows, p.job.MaxRows)}
	var shares []plan.Share
	switch p.Phase {
	case undoing:
		shares = make([]plan.Share, p.saved.Ranks)
	case recutting:
		shares = p.planRecuts(round, &task)
	case finishing:
		task.Sizes = p.sizes(work{})
		task.Work, shares = p.Progress.PlanFinish(p.stages())
	case sampling:
		task.Sizes = p.sizes(p.rest(joining))
		task.Work, shares = p.Progress.PlanSample(p.stages(), p.SmallSample)
	default:
		if shares, err = p.planWork(round, &task); err != nil {
			return lockstep.Fatal(err)
		}
	}
	task.Query = p.query()
	for i, w := range task.Work {
		if set := task.Query.Sets[w.Set]; w.Action == plan.Filling {
			task.Work[i].Remaking = p.remaking(set.Side, &w)
		}
	}
	p.addPieces(&task, shares)
	task.Sizes.Prefetch = min(task.Sizes.Prefetch, worthFetching(shares, p.saved.LinkRate))
	round.Label, round.Memory, round.Exchange, round.Least = p.label(), p.saved.Memory, p.saved.Exchange, p.leastFinishing()
	round.Retry = p.Phase == probing && !p.Progress.Planned.HasNewRows() || p.Progress.Tables[skew.Build].Open != nil || p.Progress.Stalled > 0
	round.Common, err = exactjson.Marshal(task)
	for _, share := range shares {
		data, shareErr := share.Encode()
		round.Shares, err = append(round.Shares, data), errors.Join(err, shareErr)
	}
	return err
}

// planWork plans a round that takes the next slice of every split, or catches up with what was left.
func (p *step) planWork(round *lockstep.Plan, task *plan.Task) (shares []plan.Share, _ error) {
	if !p.Progress.Begun() {
		p.Grids = skew.Marshal(p.Spread.Apply(p.Estimates.Grids, p.partitions()))
	}
	all := p.rest(p.Phase)
	rounds := p.rounds(all)
	p.Pace.HasSurplus = p.mayHaveSurplus(all)
	w := p.inWaves(all.part(rounds))
	if task.Sizes = p.sizes(w); p.joins() {
		task.Undecided = []plan.Ranges{flow.Own: p.Progress.Set.Undecided}
		p.planFilter(w, &task.Sizes)
	}
	written, _ := p.written(w)
	task.LateStart, task.WritesMuch = p.lateStart(w), written > 2*largestWave
	p.fitOpenPasses(task.Sizes)
	task.Work, shares = p.Progress.Plan(schedule.Wish{
		Stages: p.stages(), Reads: [2]bool{p.Phase.reads(skew.Build), p.Phase.reads(skew.Probe)}, Parts: rounds,
		Morsels: func(side skew.Side, slice split.Span) []split.Span { return p.morsels(side, slice, w) },
		Shuffle: p.Plan == PlanShuffle, Sizes: task.Sizes,
	})
	for id, set := range p.spec.Sets {
		if kept, ok := p.Kept[set.Name]; ok {
			p.Progress.Locate(&kept.Filled, plan.SetID(id), shares)
		}
	}
	if p.Phase == building { // whose slices may have been cut short
		w.rows[skew.Build] = p.mostRows(skew.Build, p.Progress.Planned.Slices[skew.Build])
	}
	if err := p.Pace.begin(p.life(), p.workSeconds(w), rounds); err != nil {
		return nil, err
	}
	round.Takes, p.Modelled = duration(p.loading(p.Phase)+p.Pace.Planned*p.Pace.Slowdown), p.takes(w).Seconds()
	p.Reads, p.Pace.ForWaves = p.storedBytes(w), 0
	if inOne := p.workSeconds(all.part(rounds)); p.Pace.Planned > inOne {
		p.Pace.ForWaves = p.Pace.Planned/inOne - 1
	}
	// The pace is that of the slowest rank, which must not be the measure of its own lateness.
	task.Takes = min(round.Takes, duration(firstSlowdown*(p.loadingPartition()+p.Pace.Planned)))
	// A build round's speed says too little about a probe round's to show a time left.
	if probe := &p.Progress.Tables[skew.Probe]; p.Phase == probing && probe.Rounds > 0 && probe.Open == nil {
		round.Left = round.Takes * time.Duration(rounds)
	}
	if w.endsByTheClock() {
		round.Takes = min(round.Takes, schedule.RoundTime+duration(p.loading(p.Phase)))
	}
	if set := &p.Progress.Set; !p.Progress.Planned.HasNewRows() && set.ReflaggingHalvings+set.DecidingHalvings > 0 {
		round.Takes, round.Left = 0, 0 // The cost function has been wrong about such rounds, so the last one is the better guess.
	}
	return shares, nil
}
