// Package planner plans the rounds of a query, in the coordinator. Package flow cuts the query into steps, and package schedule sees to it that
// all work counts once. The planner decides what should be fast and should fit. It reads footers and a sample of rows when a step begins,
// and otherwise does no I/O: each plan follows from the last one and the ranks' results.
//
// A job is what lasts from step to step:
//
//	front.go     what a front end gives it, and options.go what the user may choose
//	input.go     lists and opens the tables, and ahead.go guesses which files are read first
//	operand.go   chooses the table that a join holds
//	begin.go     checks a query, and expect.go refuses one that would run away
//	table.go     what is known of a table or a spool
//	recut.go     has chunks that many ranks would each fetch, or no life could, written again in small parts
//	job.go       plans each round, and says when the job is done
//	steps.go     begins a step, and ends it or gives it up
//	forecast.go  the steps that are yet to come
//
// A step plans the rounds of one flow.Step:
//
//	step.go      its estimates, and its next round
//	side.go      its build and probe table, and pilot.go their samples
//	query.go     its stages and sets
//	phase.go     what the next round does
//	cost.go      what a round costs, and so which plan, how many waves and how many rounds
//	memory.go    how a worker's memory is divided
//	ranks.go     how many ranks there are, and must be
//	shares.go    a table's splits, their morsels, and the requests for those
//	deal.go      directs a round while it runs
//	passes.go    those that larger workers have left unfinished
//	smaller.go   plans a round again that was too much for a worker
//	loading.go   divides a join whose partitions take too long to load
//	results.go   takes in a round, also one in which something did not fit
//	order.go     what a lookup tries before it spills
package planner

import (
	"bytes"
	"cmp"
	"compress/flate"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"lockstep"
	"lockstep/internal/data/listing"
	"lockstep/internal/engine/cardinality"
	"lockstep/internal/engine/flow"
	"lockstep/internal/engine/plan"
	"lockstep/internal/exactjson"
)

// A job is all that the coordinator knows of a query between two rounds. It
// travels in each round's plan, so any coordinator can carry on from the log. It keeps nothing that no later step needs.
type job struct {
	// Source is the lockstep.SourceHash of the planner that began it. Another may mean something else by the same state.
	Source  string
	Setting setting
	// Tables and Spools are those that are still to be read, by their numbers. A spool is the plan.Done.Where of its sinks.
	Tables map[int]*Table
	Spools map[int][][]byte
	// Recuts are by nameOf their files.
	Recuts map[string][]listing.Recut
	// Flow is the encoded flow. Its Step is the one of which Step plans the rounds.
	Flow []byte
	Step *step
	// Mirror is the encoded Query.Mirror, until a step is given up.
	Mirror []byte
	// Wider is the output of a Query.Wider, in case the flow chooses that.
	Wider output

	// Reaches are the inputs' globs that go through the output's location.
	Reaches []listing.Reach
	Totals  totals
	// The steps after this one will read about LaterRows, in LaterSeconds of the cost function for each label.
	LaterRows    int64
	LaterSeconds map[string]float64
	// Pilots has, by spool, what the sample of the table that is spilled says of each part.
	Pilots map[int]pilotSample

	front    Front
	flow     *flow.Query
	expected *cardinality.Estimate // of a query that is one join, for the first plan alone
	// plan has the notes of the next plan, and what that discards.
	plan lockstep.Plan
}

// A setting is what all steps of a job go by.
type setting struct {
	Options
	Seed    uint64
	MaxRows int64 // unless the job says otherwise
	// Footers is the memory that large footers take from a worker's sets.
	Footers   int64
	Output    output
	MemoryCap memoryCap
	// Guarded is as in the Query.
	Guarded bool
	// Lasting is as in a plan.Result, or zero. It doubles with each round in which nobody dies.
	Lasting time.Duration
	// Bulky is set once a plan.Done has been.
	Bulky bool
	// Slow are the ranks that the last round's dealer would have the next do without.
	Slow plan.Ranges `json:",omitempty"`
	// Portions are those that it would have the next give, by rank, or nil for equal ones. A rank that has reported none has zero.
	Portions []byte `json:",omitempty"`

	saved *lockstep.Saved
	// realMemory is the workers', where saved has their cap.
	realMemory int64
}

// output is how the job's files are written. All must agree, so nothing of it changes once a step has written any.
type output struct {
	Schema             []byte
	Codec, CodecReason string
	// Unique, Repeated, Metadata and Unrounded are as in a plan.Write.
	Unique    []int
	Repeated  []int
	Metadata  map[string]string
	Unrounded []plan.Unrounded `json:",omitempty"`
	// Written is the rows of the steps that are done.
	Written int64
}

// room returns what the workers have for sets.
func (s *setting) room() flow.Room {
	bytes := min(plan.Budget{Footers: s.Footers}.Room(s.saved.Memory), plan.Footprint(plan.MaxPartitionRows, 0))
	return flow.Room{Ranks: s.saved.Ranks, Bytes: bytes / margin}
}

// takeResults takes in the round just saved.
func (j *job) takeResults(ctx context.Context) error {
	s, p := j.Setting.saved, j.Step
	results, err := lockstep.DecodeAll[plan.Result](s.Reports)
	if err != nil {
		return lockstep.Fatal(fmt.Errorf("reading the ranks' reports: %w", err))
	}
	if p.Phase == recutting {
		j.takeRecuts(results)
		return nil
	}
	j.Totals.SecondCopies.addRequests(s.Round, results)
	if p.Phase != sampling && p.Phase != finishing && !p.catchesUp() {
		j.plan.Notes["stages"] = stageTimes(results)
		v := j.Totals.Speeds[p.spec.Label]
		j.Totals.Speeds[p.spec.Label] = speed{v.Took + slices.Max(s.Took).Seconds(), v.Modelled + p.Modelled, v.Slowdown}
	}
	seals, err := DecodeSeals(s.Seals)
	var taken taken
	if err == nil {
		taken, err = p.take(results, seals)
	}
	if err != nil {
		return lockstep.Fatal(fmt.Errorf("round %d of the join does not add up: %w", s.Round, err))
	}
	j.Totals.SecondCopies.addMoved(s.Round, taken.Moved, results, s.Reports)
	if taken.mismatch != nil {
		j.Totals.Mismatches = append(j.Totals.Mismatches, fmt.Sprintf("round %d: %v", s.Round, taken.mismatch))
	}
	j.plan.Keep = append([]int{}, taken.Kept...)
	if !taken.anew && taken.shortage == nil {
		if p.hasDealer() && p.Progress.Stalled == 0 { // Rows that were written, but not read, do not show in Done.
			j.plan.Stalled = new(false)
		}
		p.watchLoading(results)
		return nil
	}
	j.Totals.GivenUp++
	if j.plan.Keep = []int{}; p.Progress.Written > 0 && p.writesOutput() {
		j.plan.DiscardAll, j.plan.SparedRounds = true, p.After
	}
	if taken.shortage == nil {
		p.restart()
		return nil
	}
	if j.holdOtherTable(taken.shortage) {
		return j.beginStep(ctx)
	}
	if err := j.flow.GiveUp(*taken.shortage, j.Setting.room()); err != nil {
		return lockstep.Fatal(err)
	}
	return j.beginStep(ctx)
}

// next plans a round of the first step that has work left, or else the commit.
func (j *job) next(ctx context.Context) (*lockstep.Plan, error) {
	for j.Step.attend(); j.flow.Step != nil && j.Step.finished(); {
		maps.Copy(j.plan.Notes, j.roundNotes()) // It may have had no round.
		if err := j.endStep(ctx); err != nil {
			return nil, err
		}
		if err := j.beginStep(ctx); err != nil {
			return nil, err
		}
	}
	p, round := j.Step, &j.plan
	if j.flow.Step == nil && (j.Setting.Output.Written > 0 || p.HasEmptyFile) {
		maps.Copy(round.Notes, j.Totals.lastNotes())
		round.Commit = true
		return round, nil
	}
	if j.Setting.saved.Plan == nil && p.Phase != finishing {
		var err error
		if p.Uncut, err = j.chooseRecuts(ctx); err != nil {
			return nil, err
		}
	}
	for _, t := range j.Tables { // The footers make room for the plan.
		t.in, t.sampled = nil, pilotSample{}
	}
	for side := range p.Sides {
		p.Sides[side].Pilot.source = nil
	}
	if err := p.planRound(round); err != nil {
		return nil, err
	}
	maps.Copy(round.Notes, j.roundNotes())
	round.MaxRows, round.Done, round.Total = j.Setting.MaxRows, j.Totals.Read+p.Progress.Done(), j.Totals.Read+p.allRows()+j.LaterRows
	if speeds := j.Totals.Speeds; len(speeds) > 0 && len(j.LaterSeconds)+j.Totals.Steps > 0 {
		round.Left = cmp.Or(round.Left, speeds[p.spec.Label].takes(p.effort().seconds))
		for label, seconds := range j.LaterSeconds {
			round.Left += speeds[label].takes(seconds)
		}
	}
	return round, j.encode(round)
}

// encode gives a plan its state. The inputs' catalogs list every file and row group, so they are its Constant.
func (j *job) encode(round *lockstep.Plan) error {
	state, catalogs := *j, map[int]catalog{}
	state.Tables = map[int]*Table{}
	for number, t := range j.Tables {
		state.Tables[number], catalogs[number] = new(*t), t.Catalog
		state.Tables[number].Catalog = catalog{}
	}
	var failures [3]error
	if last := j.Setting.saved.Plan; last != nil {
		round.Constant = last.Constant
	} else {
		round.Constant, failures[0] = pack(catalogs)
	}
	state.Flow, failures[1] = exactjson.Marshal(j.flow) // gob would lose a pointer to zero.
	round.State, failures[2] = pack(&state)
	return errors.Join(failures[:]...)
}

func pack(value any) ([]byte, error) {
	var packed bytes.Buffer
	packer, _ := flate.NewWriter(&packed, flate.BestSpeed) // the level is valid
	err := errors.Join(gob.NewEncoder(packer).Encode(value), packer.Close())
	return packed.Bytes(), err
}

func unpack(packed []byte, value any) error {
	return gob.NewDecoder(flate.NewReader(bytes.NewReader(packed))).Decode(value)
}

// Only a program that wraps a join or a query, and has a Version of its own, gets this far with another source.
var errOtherSource = errors.New("another version of Lockstep planned this join or query: finish it with that version, or begin again with --overwrite")

// resume returns the job as it was when it made the last plan, but for its cap.
func resume(s *lockstep.Saved, leastCap int64) (*job, error) {
	j, catalogs := newJob(s), map[int]catalog{}
	j.Source = "" // which a state without one would leave as it is
	err := errors.Join(unpack(s.Plan.State, j), unpack(s.Plan.Constant, &catalogs))
	if j.Source != lockstep.SourceHash() {
		return nil, lockstep.Fatal(errors.Join(errOtherSource, err))
	}
	for number, t := range j.Tables {
		t.Catalog = catalogs[number]
	}
	j.linkRecuts()
	if err == nil {
		err = exactjson.Unmarshal(j.Flow, &j.flow)
	}
	if err != nil {
		return nil, fmt.Errorf("reading the last round's plan: %w", err)
	}
	j.Setting.MemoryCap.Least = max(j.Setting.MemoryCap.Least, leastCap)
	if s.Crashed {
		j.Setting.MemoryCap.halve(s.Memory)
	}
	if j.Setting.saved = j.Setting.MemoryCap.apply(*s); j.Setting.saved.Memory != s.Plan.Memory {
		j.fitFooters()
	}
	j.link(j.Step, j.spec())
	return j, nil
}

func newJob(s *lockstep.Saved) *job {
	return &job{
		Source: lockstep.SourceHash(), Setting: setting{saved: s, realMemory: s.Memory}, Tables: map[int]*Table{}, Spools: map[int][][]byte{},
		Totals: totals{Speeds: map[string]speed{}}, plan: lockstep.Plan{Notes: map[string]any{}},
	}
}
