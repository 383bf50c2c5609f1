// Package query runs one SQL query on some tables, as an ordinary lockstep program. It is a thin
// front for internal/engine, as package join is. docs/sql.md has the language.
package query

import (
	"context"

	"lockstep"
	front "lockstep/internal/engine/front/query"
	"lockstep/internal/engine/planner"
	"lockstep/internal/engine/run"
	"lockstep/join"
)

// Program is the query. An executable that runs queries must pass it to [lockstep.Serve].
var Program = lockstep.Program{
	Name:    "sql",
	Version: join.Program.Version, // The two have the same plans and checkpoints.

	Check:    front.Check,
	Inputs:   front.Inputs,
	Plan:     front.Plan,
	Replan:   front.Replan,
	Deal:     planner.Deal,
	Forecast: front.Forecast,
	Step:     run.Step,

	Spellings:         front.Spellings,
	Elastic:           true,
	OnlyPlanReadsArgs: true,
}

type (
	// Args says what to compute: the SQL, its Tables by name, and the options that [join.Args] has too.
	Args = front.Args
	// A Table has a URL or a List, which are like Left and LeftList in [join.Args].
	Table = front.Table
)

// Run is [lockstep.Run] for a query. It sets the job's Program and Args. A large job
// starts sooner with Spares set to [lockstep.AutoSpares].
func Run(ctx context.Context, args Args, job lockstep.Job) (lockstep.Result, error) {
	job.Program, job.Args = Program, args.Encode()
	return lockstep.Run(ctx, job)
}

// DryRun is [lockstep.DryRun] for a query.
func DryRun(ctx context.Context, args Args, job lockstep.Job) (lockstep.Result, error) {
	job.Program, job.Args = Program, args.Encode()
	return lockstep.DryRun(ctx, job)
}
