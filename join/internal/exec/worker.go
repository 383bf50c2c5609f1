// Package exec runs one rank's share of a round, in a worker. It decides nothing
// but whether to leave its probe rows to a later round.
//
//	step        the round: it fetches the share, builds, and probes by one of the two plans
//	shuffle     sends rows to the ranks that own their keys
//	partition   the build rows that this rank owns, and which of them have a partner
//	lookup      asks those owners for the partners of its probe rows, in waves
//	output      a file, and the matchers that fill it
package exec

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"lockstep"
	"lockstep/internal/abandon"
	"lockstep/internal/data/parquet"
	"lockstep/internal/engine/op/scan"
	"lockstep/internal/engine/skew"
	"lockstep/internal/exactjson"
	"lockstep/join/internal/spec"
)

// A worker is what one incarnation of a rank keeps between rounds. All of it is a
// cache: of the plan, of the inputs, or of checkpoints that a replacement loads.
type worker struct {
	// buildIsLeft is the Job's, which changes if the first choice did not fit. The rest is then of no use.
	buildIsLeft bool

	tables    [2]*scan.Table // by skew.Side
	columns   *columnMap
	routes    *skew.Router
	partition *partition
}

// A step is one rank's part in one round.
type step struct {
	*worker
	spec.Task
	round  *lockstep.Round
	share  spec.Share
	result spec.Result
	began  time.Time
	// savedBytes is the size of the partition's checkpoint.
	savedBytes atomic.Int64
}

// Step is the join's lockstep.Step.
func Step(ctx context.Context, r *lockstep.Round) (err error) {
	defer abandon.Vouch(ctx)()
	s := &step{worker: lockstep.Cached[worker](r), round: r, began: time.Now()}
	if err := s.open(); err != nil {
		return lockstep.Fatal(fmt.Errorf("reading the round's plan: %w", err))
	}
	switch {
	case s.Phase == spec.Sampling:
		s.result.Estimates, err = s.sample(ctx)
	case s.Phase != spec.Finishing:
		if err = s.join(ctx); err == nil && !r.Replaying() {
			err = s.checkAccounted()
		}
	case r.Rank() == 0:
		err = s.writeEmpty(ctx)
	}
	if err != nil {
		return err
	}
	r.Report(lockstep.Encode(s.result))
	return nil
}

func (s *step) open() (err error) {
	if err := exactjson.Unmarshal(s.round.Common(), &s.Task); err != nil {
		return err
	}
	if s.buildIsLeft != s.Job.BuildIsLeft {
		*s.worker = worker{buildIsLeft: s.Job.BuildIsLeft}
	}
	if err := exactjson.Unmarshal(s.round.Share(), &s.share); err != nil || s.columns != nil {
		return err
	}
	s.tables, err = s.Job.Open()
	if err != nil {
		return err
	}
	s.columns, err = newColumnMap(&s.Job, s.tables)
	return err
}

func (s *step) mark(stage spec.Stage) { s.result.Stages[stage] = time.Since(s.began) }

// join builds, probes or does both.
func (s *step) join(ctx context.Context) error {
	if err := s.loadRoutes(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	fetcher := scan.Fetcher{Room: s.Sizes.Prefetch, LinkRate: s.round.LinkRate(), LinkBurst: s.round.LinkBurst()}
	build := func(context.Context) error { return nil }
	if resumed, err := s.resume(ctx); err != nil {
		return err
	} else if s.Phase.Reads(skew.Build) && !resumed {
		inputs := s.tables[skew.Build].Inputs(s.share.Build)
		fetcher.Add(ctx, inputs)
		build = func(ctx context.Context) error { return s.build(ctx, inputs) }
	}

	run := build
	switch {
	case s.Phase == spec.Building:
	case s.Plan == spec.PlanLookup:
		l := s.newLookup(ctx, &fetcher)
		run = func(ctx context.Context) error { return l.run(ctx, build) }
	default:
		inputs := s.tables[skew.Probe].Inputs(slices.Concat(s.share.Probe...))
		fetcher.Add(ctx, inputs)
		run = func(ctx context.Context) error { return s.shuffleJoin(ctx, inputs, build) }
	}
	defer fetcher.Start()()
	defer cancel()
	return run(ctx)
}

// checkAccounted fails unless the result accounts for all rows of the share. The planner checks
// the whole job, but by then the round is saved, and every resume would fail in the same way.
func (s *step) checkAccounted() error {
	if s.result.Overflow.Any() {
		return nil // The round is given up.
	}
	given := [2]int64{skew.Build: scan.Rows(s.share.Build)}
	if s.result.Left == "" {
		given[skew.Probe] = scan.Rows(slices.Concat(s.share.Probe...))
	}
	for side, count := range s.result.Tables {
		var read int64
		for _, span := range count.Read {
			read += span.Rows()
		}
		if read != given[side] {
			return fmt.Errorf("the rank was given %d rows of %s, but has read %d", given[side], s.Job.URL(skew.Side(side)), read)
		}
	}
	// In a lookup, no other rank has a say in these rows.
	o := s.result.Tables[skew.Probe].Outcomes
	if decided := o.Matched + o.Unmatched + o.Rejected; s.Plan == spec.PlanLookup && decided != given[skew.Probe] {
		return fmt.Errorf("the rank was given %d rows of %s, but has looked up %d", given[skew.Probe], s.Job.URL(skew.Probe), decided)
	}
	return nil
}

// gridsName is the checkpoint that holds the heavy keys' grids.
const gridsName = "grids"

func (s *step) loadRoutes(ctx context.Context) (err error) {
	grids := s.Grids
	switch {
	case s.Phase.Reads(skew.Build) && s.BuildRounds == 1:
		s.partition = nil               // of a round that was given up
		if len(grids) > 0 || s.Weighs { // A build that was given up may have saved others.
			s.round.Save(gridsName, grids)
		}
	case s.routes != nil:
		return nil
	default:
		grids, err = s.round.Load(ctx, gridsName)
		if err != nil {
			return err
		}
	}
	s.routes, err = skew.NewRouter(s.round.Ranks(), grids)
	return err
}

// matchers returns how many goroutines should write the output.
func (s *step) matchers() int { return min(runtime.GOMAXPROCS(0), s.Sizes.Matchers) }

// The limits on pages and rows below are not in the plan, so that a job that fails
// for want of them can be resumed with more memory.

// pageBytes is what each of some readers may hold in pages, whose size the input chooses.
func (s *step) pageBytes(readers int) int {
	return int(lockstep.ProgramMemory(max(s.round.Memory()-spec.ExchangeBytes, spec.MiB))/2) / readers
}

// largestRow returns the size of a row whose copies fit in the pipeline's memory and
// in what the estimated partition leaves.
func (s *step) largestRow(travels bool) int {
	memory, estimated := s.round.Memory(), s.Job
	estimated.Outgrown = 0 // A few large rows can be the cause of that, and must not be refused for it.
	room, copies := int(lockstep.ProgramMemory(memory)/4+estimated.SpareRoom(s.round.Ranks(), memory)), spec.MatcherCopies*s.matchers()
	if travels {
		room, copies = room-spec.ExchangeBytes, copies+spec.ExchangeCopies
	}
	return max(room/copies, int(memory/128)/s.matchers())
}

// rowOptions returns how some readers read all columns for the last time, in batches of some size.
func (s *step) rowOptions(batchRows, batchBytes, readers int, travels bool) scan.Options {
	// One segment is decoded while the others wait for their first byte.
	const ahead = 3
	// A batch does not span segments, and the more rows are regrouped at once, the smaller the output.
	// Rows take twice as much in a batch, and a segment goes on to the end of a row group.
	return scan.Options{SegmentBytes: max(s.Sizes.Window*3/4, batchBytes*3/8), Ahead: ahead, Release: true, ReadOptions: parquet.ReadOptions{
		BatchRows: batchRows, BatchBytes: batchBytes, Window: s.Sizes.Window, PageBytes: s.pageBytes(readers), RowBytes: s.largestRow(travels), Encoded: true,
		Crowded: s.Sizes.Crowded,
	}}
}

// keyOptions returns how some readers read the key columns, of which many segments are in flight.
func (s *step) keyOptions(readers int) parquet.ReadOptions {
	return parquet.ReadOptions{BatchBytes: s.Sizes.BatchBytes, Window: s.Sizes.Window / 4, PageBytes: s.pageBytes(readers), RowBytes: s.largestRow(false)}
}
