// Package planner plans a join's rounds, in the coordinator. Once it has the footers and a
// sample of rows it does no I/O: each plan follows from the last one and the ranks' results.
//
//	begin.go     checks the arguments and the inputs, and chooses the build side
//	limit.go     estimates the output, and refuses a job that would run away
//	planner.go   which round comes next, and when the job is done
//	cost.go      what a round costs, and so which plan, how many waves and how many rounds
//	codec.go     which codec the output has
//	shares.go    who reads which rows
//	results.go   checks that a round adds up, and takes in what was left or did not fit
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
	"lockstep/internal/data/table"
	"lockstep/internal/engine/skew"
	"lockstep/internal/exactjson"
	"lockstep/join/internal/spec"
)

// planner is all that the coordinator knows of a join between two rounds. It
// travels in each round's plan, so any coordinator can carry on from the log.
type planner struct {
	spec.Task        // of the round last planned
	Reason    string // for its Plan
	// NamedCodec says that Job.Codec is the user's. Otherwise the planner sets it, for CodecReason.
	NamedCodec  bool
	CodecReason string
	Tables      [2]tableState
	Estimates   spec.Estimates
	Pace        pace
	// NeedsSampling is set while a sampling round could still change the plan.
	NeedsSampling bool
	// FailedBuilds counts the rounds that were given up for a partition, and Spread is the remedy.
	FailedBuilds int
	Spread       skew.Spread
	// Excused is how many of those do not count towards mostBuilds: the ones before the tables
	// last changed sides, and the ones that only showed the estimate to be too low.
	Excused int
	// FailedLookups counts the rounds in which a rank had no room for its keys or their answers.
	FailedLookups int
	// LargeWaves says that one wave may have the room that the first estimate gave to all, as the last try before a shuffle.
	LargeWaves bool `json:",omitempty"`
	// Ranks has what is known of each.
	Ranks []rankState
	// Leftover is set once all probe rows have been given out, and the rounds are for those that were left.
	Leftover bool
	Written  int64
	MaxRows  int64 // unless the job says otherwise
	// Reaches are the inputs' globs that go through the output's location.
	Reaches []table.Reach

	saved *lockstep.Saved
	notes map[string]any // for the next plan alone
}

type rankState struct {
	// Decided says that it has counted its build rows' outcomes.
	Decided bool
	// Late says that it has left rows for that reason, and so should be given no others.
	Late bool
	// Footprint is its partition's, after the last round that built.
	Footprint float64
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

// Replan plans a round again that was too long, or planned for more memory. The planner's state moves on only
// when a round is saved, so the same rows are still to be read.
func Replan(_ context.Context, s *lockstep.Saved) (*lockstep.Plan, error) {
	p, err := resume(s)
	switch {
	case err != nil:
		return nil, err
	case p.Phase == spec.Finishing:
		return s.Plan.Again(), nil // It has only one size.
	case s.Memory < s.Plan.Memory: // which says nothing of the pace
	case p.Phase != spec.Sampling:
		p.Pace.overran(p.aim(p.Phase))
	case !p.SmallSample:
		p.SmallSample = true
	default:
		// Not knowing the heavy keys costs only balance. The next round must be smaller than the sample was.
		all := p.rest(spec.Joining)
		p.NeedsSampling, p.Pace.Planned = false, p.workSeconds(all)*min(spec.WindowRows/all.rows[skew.Probe], 1)
		p.Pace.Overruns = 1
		p.Pace.overran(p.aim(spec.Joining))
	}
	return p.next()
}

func (p *planner) next() (*lockstep.Plan, error) {
	if p.mustRead() && (p.Tables[skew.Probe].unread() || slices.ContainsFunc(p.Ranks, func(r rankState) bool { return !r.Decided })) {
		if p.Phase = p.nextPhase(); p.Phase == spec.Sampling {
			return p.planSampling()
		}
		return p.planRound()
	}
	if err := p.checkCovered(); err != nil {
		return nil, lockstep.Fatal(err)
	}
	if p.Written > 0 || p.Phase == spec.Finishing {
		p.noteRows("passing_rows", func(side skew.Side) int64 { return p.Job.Rows[side] - p.Tables[side].Outcomes.Rejected })
		p.noteRows("unmatched_rows", func(side skew.Side) int64 {
			return p.Job.Rows[side] - p.Tables[side].Outcomes.Rejected - p.Tables[side].Outcomes.Matched
		})
		return &lockstep.Plan{Commit: true, Notes: p.notes}, nil
	}
	p.Phase, p.Sizes = spec.Finishing, p.sizes(work{})
	return p.encode(make([]spec.Share, len(p.Ranks)))
}

// nextPhase returns what the next round does. It builds and probes in one round if that is
// short enough. A lookup also leaves out the sampling round, unless the pilot sample has a
// build key twice: only keys that are heavy in the build table slow a lookup down.
func (p *planner) nextPhase() spec.Phase {
	build := &p.Tables[skew.Build]
	single := build.Rounds == 0 && p.rounds(p.rest(spec.Joining)) == 1
	switch {
	case p.NeedsSampling && (!single || p.samplesFor(p.Plan)):
		return spec.Sampling
	case single:
		return spec.Joining
	case build.unread():
		return spec.Building
	}
	return spec.Probing
}

func (p *planner) samplesFor(plan spec.PlanKind) bool {
	return plan != spec.PlanLookup || p.Tables[skew.Build].Pilot.repeats() || p.FailedBuilds > 0
}

// canMatch is false if a table is empty. The build table then is, being the smaller.
func (p *planner) canMatch() bool { return p.Job.Rows[skew.Build] > 0 }

// mustRead is false if the footers show that the output is empty, and how many rows have no partner.
func (p *planner) mustRead() bool {
	j := &p.Job
	return p.canMatch() || j.Rows[skew.Probe] > 0 && (j.Unpaired(skew.Probe).Unmatched || j.Where(j.Which(skew.Probe)) != "")
}

// noteRows notes a count for each table.
func (p *planner) noteRows(name string, count func(skew.Side) int64) {
	rows := spec.LeftRight(&p.Job, [2]int64{count(skew.Build), count(skew.Probe)})
	p.notes[name] = map[string]int64{tableNames[left]: rows[left], tableNames[right]: rows[right]}
}

func (p *planner) planSampling() (*lockstep.Plan, error) {
	p.Sizes = p.sizes(p.rest(spec.Joining))
	shares, build, probe := make([]spec.Share, len(p.Ranks)), &p.Tables[skew.Build], &p.Tables[skew.Probe]
	for rank := range shares {
		shares[rank].Build = build.Catalog.pieces(build.Splits[rank])
		shares[rank].Probe = append(shares[rank].Probe, probe.Catalog.pieces(probe.Splits[rank]))
	}
	return p.encode(shares)
}

// planRound plans a round that takes the next slice of every split.
func (p *planner) planRound() (*lockstep.Plan, error) {
	build, probe := &p.Tables[skew.Build], &p.Tables[skew.Probe]
	if p.Phase == spec.Probing && !hasRows(probe.Splits) {
		p.Leftover = true
		probe.dealLeftover(p.Ranks)
	}
	if p.lastTryIsTooSlow() {
		p.fallBack("a lookup that fitted in memory was too slow for the workers' lifetime")
	}
	all := p.rest(p.Phase)
	rounds := p.rounds(all)
	w := p.inWaves(all.part(rounds))
	p.Sizes, p.Distinct = p.sizes(w), int(probe.Pilot.distinct(w.waveRows()))
	p.LostLimit, p.LeftoverCost = p.leavingLimits(w)
	p.BuildRounds, p.Weighs = build.Rounds, p.FailedBuilds > 0
	if p.Phase.Reads(skew.Build) {
		p.BuildRounds++
	}
	if build.Rounds == 0 {
		p.Grids = skew.Marshal(p.Spread.Apply(p.Estimates.Grids, len(p.Ranks)))
	}
	shares := p.giveOut(w, rounds)
	if p.Phase == spec.Building { // whose slices may have been cut short
		w.rows[skew.Build] = p.mostRows(skew.Build, build.Given)
	}
	if err := p.Pace.begin(p.life(), p.workSeconds(w), rounds); err != nil {
		return nil, lockstep.Fatal(err)
	}
	p.Probed, p.Last = probe.Rounds > 0, p.Phase.Reads(skew.Probe) && probe.allGiven()
	plan, err := p.encode(shares)
	if err != nil {
		return nil, err
	}
	// In a round that takes most of a life, the others would die before a slow worker's replacement had caught up.
	takes := p.loading(p.Phase) + p.Pace.Planned*p.Pace.Slowdown
	plan.ReplaceSlow, plan.Takes = takes < p.life()/2, duration(takes)
	// A build round's speed says too little about a probe round's to show a time left.
	if p.Phase == spec.Probing && p.Probed {
		plan.Left = plan.Takes * time.Duration(rounds)
	}
	return plan, nil
}

func (p *planner) encode(shares []spec.Share) (plan *lockstep.Plan, err error) {
	plan = &lockstep.Plan{
		Label: p.Phase.String(), MaxRows: p.MaxRows, Memory: p.saved.Memory,
		Total: p.Job.Rows[skew.Build] + p.Job.Rows[skew.Probe],
		Notes: map[string]any{
			"heavy_keys":         append([]spec.HeavyKey{}, p.Estimates.Heaviest...),
			"heavy_key_count":    p.Estimates.Heavy,
			"builds_given_up":    p.FailedBuilds,
			"build_side":         tableNames[p.Job.Which(skew.Build)],
			"shuffle_compressed": p.Sizes.Compress,
		},
	}
	if p.Phase == spec.Probing && p.Leftover {
		plan.Label = "leftover"
	}
	maps.Copy(plan.Notes, p.choices())
	maps.Copy(plan.Notes, p.notes)
	for _, t := range p.Tables {
		for _, s := range t.Covered {
			plan.Done += s.Rows()
		}
	}
	plan.Common, err = exactjson.Marshal(p.Task)
	for _, share := range shares {
		data, shareErr := exactjson.Marshal(share)
		plan.Shares, err = append(plan.Shares, data), errors.Join(err, shareErr)
	}
	// The state lists every input file and row group, and goes into the log with each round.
	var state bytes.Buffer
	packer, _ := flate.NewWriter(&state, flate.BestSpeed) // the level is valid
	p.Grids, p.Askers = nil, nil
	err = errors.Join(err, gob.NewEncoder(packer).Encode(p), packer.Close())
	plan.State = state.Bytes()
	return plan, err
}

// resume returns the planner that made the last plan.
func resume(s *lockstep.Saved) (*planner, error) {
	p := &planner{saved: s, notes: map[string]any{}}
	if err := gob.NewDecoder(flate.NewReader(bytes.NewReader(s.Plan.State))).Decode(p); err != nil {
		return nil, fmt.Errorf("reading the last round's plan: %w", err)
	}
	return p, nil
}
