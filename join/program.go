// Package join is an exact equi-join of two tables, as an ordinary lockstep program. It is a thin
// front for internal/engine, which plans it, schedules it and runs it. docs/join.md explains how.
package join

import (
	"context"

	"lockstep"
	front "lockstep/internal/engine/front/join"
	"lockstep/internal/engine/planner"
	"lockstep/internal/engine/run"
	"lockstep/internal/exactjson"
	"lockstep/store"
)

// Program is the join. An executable that runs joins must pass it to [lockstep.Serve].
var Program = lockstep.Program{
	Name: "join",
	// A wrong answer can come from any part of Lockstep. So only the source that began a join resumes or reports it, in any executable.
	Version: lockstep.SourceHash(),

	Inputs:   front.Inputs,
	Ahead:    front.Ahead,
	Plan:     front.Plan,
	Replan:   front.Replan,
	Deal:     planner.Deal,
	Forecast: front.Forecast,
	Step:     run.Step,

	Spellings:         front.Spellings,
	Elastic:           true,
	OnlyPlanReadsArgs: true,
}

// Run is [lockstep.Run] for a join. It sets the job's Program and Args. A large job
// starts sooner with Spares set to [lockstep.AutoSpares].
func Run(ctx context.Context, args Args, job lockstep.Job) (lockstep.Result, error) {
	return lockstep.Run(ctx, withArgs(job, args))
}

// DryRun is [lockstep.DryRun] for a join.
func DryRun(ctx context.Context, args Args, job lockstep.Job) (lockstep.Result, error) {
	return lockstep.DryRun(ctx, withArgs(job, args))
}

func withArgs(job lockstep.Job, args Args) lockstep.Job {
	// Workers start in another directory.
	args.Left, args.Right = store.AbsoluteGlob(args.Left), store.AbsoluteGlob(args.Right)
	job.Program = Program
	job.Args, _ = exactjson.Marshal(args) // It has only strings, numbers and flags.
	return job
}

type (
	// Args says what to join.
	Args = front.Args
	// Kind says which rows a join gives.
	Kind = front.Kind
	// An Expectation says how many partners a row may have.
	Expectation = front.Expectation
	// PlanKind is a way to bring matching rows together.
	PlanKind = planner.PlanKind
	// Compression is a choice of whether to compress rows between workers.
	Compression = planner.Compression
)

// The choices for the fields of Args. The zero values mean Inner, PlanAuto and CompressAuto.
const (
	Inner        = front.Inner
	Left         = front.Left
	Right        = front.Right
	Full         = front.Full
	Semi         = front.Semi
	Anti         = front.Anti
	ManyToOne    = front.ManyToOne
	PlanAuto     = planner.PlanAuto
	PlanShuffle  = planner.PlanShuffle
	PlanLookup   = planner.PlanLookup
	CompressAuto = planner.CompressAuto
	CompressOn   = planner.CompressOn
	CompressOff  = planner.CompressOff
)
