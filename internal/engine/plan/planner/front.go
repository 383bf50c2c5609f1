package planner

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"lockstep"
	"lockstep/internal/data/annotation"
	"lockstep/internal/data/parquet"
	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/flow"
	"lockstep/internal/engine/skew"
)

// A Front makes a Query of a job's arguments. Its error refuses the job. It should spare the reading of samples unless s is Thorough.
type Front func(ctx context.Context, s *lockstep.Saved) (*Query, error)

// A Query is what a job is to compute.
type Query struct {
	Options
	Root *flow.Node
	// Mirror, if not nil, is the same Counted join as Root, with the other table as its build side.
	Mirror *flow.Node
	// Tables has one for each Scan below Root, by its number.
	Tables []*Table
	// Columns says what the values of each of Root's fields mean. One that is nil adds nothing to the type.
	Columns []*annotation.Column
	Wider   *Wider // or nil
}

// Wider says that the Root is a Map which narrows some values. If Misfit is true of any row of its input, that input is written in its place.
type Wider struct {
	Misfit  *expr.Expr
	Columns []*annotation.Column // of that input
}

// Options are the fields of Args that any query has.
type Options struct {
	PartitionBy             []string
	Plan                    PlanKind
	Codec                   string
	PlainEncoding, AnyOrder bool
	MinRounds               int
	Compress                Compression
	Into                    string `json:",omitempty"`
}

func (o *Options) check(ranks int) error {
	switch {
	case !slices.Contains([]Compression{"", CompressAuto, CompressOn, CompressOff}, o.Compress):
		return fmt.Errorf("%q is no choice of shuffle compression: use auto, on or off", o.Compress)
	case !slices.Contains([]PlanKind{"", PlanAuto, PlanShuffle, PlanLookup}, o.Plan):
		return fmt.Errorf("there is no plan %q: use auto, shuffle or lookup", o.Plan)
	case !slices.Contains([]parquet.Codec{"", CodecAuto, parquet.Snappy, parquet.Zstd, parquet.Uncompressed}, parquet.Codec(o.Codec)):
		return fmt.Errorf("there is no codec %q: use auto, snappy, zstd or none", o.Codec)
	case ranks > skew.MaxRanks:
		return fmt.Errorf("a join can use at most %d workers", skew.MaxRanks)
	}
	return nil
}

// Plan is a lockstep.Program.Plan.
func (f Front) Plan(ctx context.Context, s *lockstep.Saved) (*lockstep.Plan, error) {
	if s.Plan == nil {
		s = new(*s)
		s.Thorough = true
		j, root, err := f.begin(ctx, s)
		if err == nil {
			j.flow, err = flow.New(root, len(j.Tables), j.Setting.room())
		}
		if err == nil {
			err = j.beginStep(ctx)
		}
		if err != nil {
			return nil, lockstep.Refuse(err)
		}
		return j.next(ctx)
	}
	return withRation(s, func(j *job) (*lockstep.Plan, error) {
		if err := cmp.Or(lockstep.Fatal(j.checkNames()), j.takeResults(ctx)); err != nil {
			return nil, err
		}
		return j.next(ctx)
	})
}

// Replan plans a round again that was too much for a worker, or planned for other workers. The planner's state moves on only
// when a round is saved, so the same rows are still to be read.
func Replan(ctx context.Context, s *lockstep.Saved) (*lockstep.Plan, error) {
	return withRation(s, func(j *job) (*lockstep.Plan, error) {
		if err := cmp.Or(j.Setting.check(s.Ranks), j.checkTables()); err != nil {
			return nil, lockstep.Refuse(err)
		}
		j.Step.replan()
		return j.next(ctx)
	})
}
