package planner

import (
	"cmp"
	"context"

	"lockstep"
	"lockstep/internal/data/annotation"
	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/flow"
	"lockstep/internal/engine/plan"
)

// A Front is what the planner needs of a front end.
type Front struct {
	// Query makes one of a job's arguments. Its error refuses the job. It should spare the reading of samples unless s is Thorough.
	Query func(ctx context.Context, s *lockstep.Saved) (*Query, error)
	// Guard, if not nil, is called when all steps of a query with a Counted join are done. Its error fails the job before the commit.
	Guard func(ctx context.Context, s *lockstep.Saved, c Counts) error
}

// The names that a front end gives the tables of a Counted join.
const (
	LeftTable  = "left"
	RightTable = "right"
)

// Counts say what became of the rows of a Counted join's tables, and how many the query has written.
type Counts struct {
	Left, Right plan.Outcomes
	Written     int64
}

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
	// Guarded says that the Front's Guard goes by which left rows of a Counted join have a partner.
	Guarded bool
}

// Wider says that the Root is a Map which narrows some values. If Misfit is true of any row of its input, that input is written in its place.
type Wider struct {
	Misfit  *expr.Expr
	Columns []*annotation.Column // of that input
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
			return nil, refuseUnlessBug(err)
		}
		return j.next(ctx)
	}
	return f.withMemoryCap(s, func(j *job) (*lockstep.Plan, error) {
		if err := cmp.Or(lockstep.Fatal(j.checkNames()), j.takeResults(ctx)); err != nil {
			return nil, err
		}
		return j.next(ctx)
	})
}

// Replan plans a round again that was too much for a worker, or planned for other workers. The planner's state moves on only
// when a round is saved, so the same rows are still to be read.
func (f Front) Replan(ctx context.Context, s *lockstep.Saved) (*lockstep.Plan, error) {
	return f.withMemoryCap(s, func(j *job) (*lockstep.Plan, error) {
		if err := cmp.Or(j.Setting.Check(s.Ranks), j.checkTables()); err != nil {
			return nil, lockstep.Refuse(err)
		}
		if j.Step.replan(); j.Step.Phase == recutting {
			j.linkRecuts()
		}
		return j.next(ctx)
	})
}
