// Package planner turns a join's arguments into a plan.Query, and plans its rounds, in the coordinator. Once it has the
// footers and a sample of rows it does no I/O: each plan follows from the last one and the ranks' results.
// It decides what should be fast and should fit. Package schedule sees to it that all work counts once.
//
//	begin.go     checks the arguments and the inputs, and chooses the build side
//	limit.go     estimates the output, and refuses a job that would run away
//	query.go     the join as stages and sets
//	planner.go   plans each round, and says when the job is done
//	phase.go     what the next round does
//	cost.go      what a round costs, and so which plan, how many waves and how many rounds
//	memory.go    how a worker's memory is divided
//	ranks.go     how many ranks there are, and must be
//	shares.go    a table's splits, their morsels, and the requests for those
//	results.go   takes in a round
//	fallback.go  what to do if something did not fit
package planner

import (
	"bytes"
	"cmp"
	"compress/flate"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"time"

	"lockstep"
	"lockstep/internal/data/table"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/sample"
	"lockstep/internal/engine/schedule"
	"lockstep/internal/engine/skew"
	"lockstep/internal/engine/split"
	"lockstep/internal/exactjson"
)

// planner is all that the coordinator knows of a join between two rounds. It
// travels in each round's plan, so any coordinator can carry on from the log.
type planner struct {
	Job job
	// Phase is that of the round last planned. Its Plan is never PlanAuto.
	Phase    phase
	Plan     PlanKind
	Reason   string // for the Plan
	Progress schedule.Progress
	// Fullest is the largest part of the build table that a rank holds.
	Fullest float64
	// NamedCodec says that Job.Codec is the user's. Otherwise the planner sets it, for CodecReason.
	NamedCodec  bool
	CodecReason string
	Tables      [2]tableState
	Estimates   plan.Sample
	Pace        pace
	// NeedsSampling is set while a sampling round could still change the plan.
	NeedsSampling bool
	// SmallSample is set if the full sample took longer than a worker's life.
	SmallSample bool
	// Tries counts the sampling or the finishing rounds in a row.
	Tries int
	// Grids are those of the set that is being filled.
	Grids []byte
	// FailedBuilds counts the rounds that were given up for a partition, and Spread is the remedy.
	FailedBuilds int
	Spread       skew.Spread
	// Excused is how many of those do not count towards mostBuilds: the ones before the tables
	// last changed sides, and the ones that only showed the estimate to be too low.
	Excused int
	// FailedLookups counts the rounds in which a rank had no room for its keys or their answers.
	FailedLookups int
	// LargeWaves says that one wave may have the room that the first estimate gave to all, as the last try before a shuffle.
	LargeWaves bool
	// NeedsAll says that the ranks have had no room for each other's buckets.
	NeedsAll     bool
	HasEmptyFile bool
	SecondCopies secondCopies
	MaxRows      int64 // unless the job says otherwise
	// Reaches are the inputs' globs that go through the output's location.
	Reaches []table.Reach

	saved      *lockstep.Saved
	notes      map[string]any // for the next plan alone
	discard    []string       // likewise
	discardAll bool           // likewise
}

// Plan is the join's lockstep.Program.Plan.
func Plan(ctx context.Context, s *lockstep.Saved) (*lockstep.Plan, error) {
	if s.Plan == nil {
		p, err := begin(ctx, s, readSample)
		if err != nil {
			return nil, lockstep.Refuse(err)
		}
		return p.next()
	}
	p, err := resume(s)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(p.checkNames(), p.takeResults()); err != nil {
		return nil, lockstep.Fatal(err)
	}
	return p.next()
}

// Replan plans a round again that was too long, or planned for other workers. The planner's state moves on only
// when a round is saved, so the same rows are still to be read.
func Replan(_ context.Context, s *lockstep.Saved) (*lockstep.Plan, error) {
	p, err := resume(s)
	switch {
	case err != nil:
		return nil, err
	case s.Ranks != p.Progress.Ranks:
		if err := p.resize(); err != nil {
			return nil, lockstep.Refuse(err)
		}
	case s.Memory < s.Plan.Memory: // which says nothing of the pace
	case p.Phase == finishing, p.Phase != sampling && !p.Progress.Dealt.HasNewRows():
		p.Progress.Overran()
	case p.Phase != sampling:
		p.Progress.Overran()
		p.Pace.overran(p.aim(p.Phase))
	case !p.SmallSample:
		p.SmallSample = true
	default:
		// Not knowing the heavy keys costs only balance. The next round must be smaller than the sample was.
		all := p.rest(joining)
		p.NeedsSampling, p.Pace.Planned = false, p.workSeconds(all)*min(sample.WindowRows/all.rows[skew.Probe], 1)
		p.Pace.Overruns = 1
		p.Pace.overran(p.aim(joining))
	}
	return p.next()
}

func (p *planner) next() (*lockstep.Plan, error) {
	p.attend()
	task := plan.Task{}
	var shares []plan.Share
	if p.mustRead() && !p.Progress.Finished() {
		if p.Phase = p.nextPhase(); p.Phase != sampling {
			return p.planRound()
		}
		task.Sizes = p.sizes(p.rest(joining))
		task.Work, shares = p.Progress.DealSample(p.Job.stages(), p.SmallSample)
		return p.encode(task, shares)
	}
	if err := p.Progress.Check(p.Job.tables()); p.mustRead() && err != nil {
		return nil, lockstep.Fatal(err)
	}
	if p.Progress.Written > 0 || p.HasEmptyFile {
		return &lockstep.Plan{Commit: true, Notes: p.lastNotes()}, nil
	}
	p.Phase, task.Sizes = finishing, p.sizes(work{})
	task.Work, shares = p.Progress.DealFinish(p.Job.stages())
	return p.encode(task, shares)
}

// planRound plans a round that takes the next slice of every split, or catches up with what was left.
func (p *planner) planRound() (*lockstep.Plan, error) {
	if p.lastTryIsTooSlow() {
		p.fallBack("a lookup that fitted in memory was too slow for the workers' lifetime")
	}
	if !p.Progress.Begun() {
		p.Grids = skew.Marshal(p.Spread.Apply(p.Estimates.Grids, p.partitions()))
	}
	all := p.rest(p.Phase)
	rounds := p.rounds(all)
	w := p.inWaves(all.part(rounds))
	task := plan.Task{Sizes: p.sizes(w), Undecided: []plan.Ranges{heldSet: p.Progress.Set.Undecided}}
	task.LostLimit, task.LeftoverCost = p.leavingLimits(w)
	p.fitOpenPasses(task.Sizes)
	var shares []plan.Share
	task.Work, shares = p.Progress.Deal(schedule.Order{
		Stages: p.Job.stages(), Reads: [2]bool{p.Phase.reads(skew.Build), p.Phase.reads(skew.Probe)}, Parts: rounds,
		Morsels: func(side skew.Side, slice split.Span) []split.Span { return p.morsels(side, slice, w) },
		InStep:  p.viaStore(), Shuffle: p.Plan == PlanShuffle, Sizes: task.Sizes,
	})
	if p.Phase == building { // whose slices may have been cut short
		w.rows[skew.Build] = p.mostRows(skew.Build, p.Progress.Slices(skew.Build))
	}
	if err := p.Pace.begin(p.life(), p.workSeconds(w), rounds); err != nil {
		return nil, lockstep.Fatal(err)
	}
	task.Takes = duration(p.loading(p.Phase) + p.Pace.Planned*p.Pace.Slowdown)
	round, err := p.encode(task, shares)
	if err != nil {
		return nil, err
	}
	round.Takes = task.Takes
	// Through the store nobody can do a slow worker's work. In a longer round, the others would die before its successor had caught up.
	round.ReplaceSlow = p.viaStore() && round.Takes < duration(p.life()/3)
	// A build round's speed says too little about a probe round's to show a time left.
	if probe := &p.Progress.Tables[skew.Probe]; p.Phase == probing && probe.Rounds > 0 && probe.Open == nil {
		round.Left = round.Takes * time.Duration(rounds)
	}
	return round, nil
}

// fitOpenPasses gives other sizes to a pass that was begun by larger workers. Its buckets then get the same rows, if in another
// order. That does not hold for rows that are combined, since the sizes decide which are.
func (p *planner) fitOpenPasses(z plan.Sizes) {
	for side, t := range p.Progress.Tables {
		if t.Open != nil && t.Open.Sizes.PlannedFor > z.PlannedFor && (skew.Side(side) == skew.Probe || !p.Job.Combines) {
			t.Open.Sizes = z
		}
	}
}

// encode completes a round's task and shares, and returns its plan.
func (p *planner) encode(task plan.Task, shares []plan.Share) (round *lockstep.Plan, err error) {
	task.ThroughStore = p.viaStore()
	if task.Query, err = p.query(); err != nil {
		return nil, err
	}
	task.Epoch, task.Away = p.Progress.Epoch, p.Progress.Away
	for i, w := range task.Work {
		if set := task.Query.Sets[w.Set]; w.Action == plan.Filling {
			task.Work[i].Expected = set.Rows * float64(w.Rows) / float64(p.Job.Rows[set.Side])
			task.Work[i].Remaking = p.remaking(set.Side, &w)
		}
	}
	p.addPieces(&task, shares)
	round = &lockstep.Plan{
		Label: p.Phase.String(), MaxRows: p.MaxRows, Memory: p.saved.Memory, Least: p.leastFinishing(), Notes: p.roundNotes(), Discard: p.discard, DiscardAll: p.discardAll,
		Retry: p.catchesUp() || p.Progress.Tables[skew.Build].Open != nil, Done: p.Progress.Done(), Total: p.Job.Rows[skew.Build] + p.Job.Rows[skew.Probe],
	}
	if p.catchesUp() {
		round.Label = "leftover"
	}
	round.Common, err = exactjson.Marshal(task)
	for _, share := range shares {
		data, shareErr := exactjson.Marshal(share)
		round.Shares, err = append(round.Shares, data), errors.Join(err, shareErr)
	}
	// The state lists every input file and row group, and goes into the log with each round.
	var state bytes.Buffer
	packer, _ := flate.NewWriter(&state, flate.BestSpeed) // the level is valid
	err = errors.Join(err, gob.NewEncoder(packer).Encode(p), packer.Close())
	round.State = state.Bytes()
	return round, err
}

// resume returns the planner that made the last plan.
func resume(s *lockstep.Saved) (*planner, error) {
	p := &planner{saved: s, notes: map[string]any{}}
	if err := gob.NewDecoder(flate.NewReader(bytes.NewReader(s.Plan.State))).Decode(p); err != nil {
		return nil, fmt.Errorf("reading the last round's plan: %w", err)
	}
	return p, nil
}
