// Package query runs one SQL query on Parquet tables, as an ordinary lockstep program. It is a thin
// front for internal/engine, as package join is. docs/sql.md has the language.
package query

import (
	"context"
	"strings"

	"lockstep"
	"lockstep/internal/engine/plan/planner"
	"lockstep/internal/engine/run"
	"lockstep/internal/exactjson"
	"lockstep/join"
	"lockstep/store"
)

// Program is the query. An executable that runs queries must pass it to [lockstep.Serve].
var Program = lockstep.Program{
	Name:    "sql",
	Version: join.Program.Version, // The two have the same plans and checkpoints.

	Check:    check,
	Inputs:   inputs,
	Plan:     planner.Front(prepare).Plan,
	Replan:   planner.Replan,
	Forecast: planner.Front(prepare).Forecast,
	Step:     run.Step,

	Elastic:           true,
	OnlyPlanReadsArgs: true,
}

// Args says what to compute. The fields after Tables are as in [join.Args].
type Args struct {
	SQL string `json:"sql"`
	// Tables are by their names in the query.
	Tables map[string]Table `json:"tables"`

	PartitionBy   []string         `json:"partition_by,omitempty"`
	Plan          join.PlanKind    `json:"plan,omitempty"`
	Codec         string           `json:"codec,omitempty"`
	PlainEncoding bool             `json:"plain_encoding,omitempty"`
	AnyOrder      bool             `json:"any_order,omitempty"`
	MinRounds     int              `json:"min_rounds,omitempty"`
	Compress      join.Compression `json:"compress,omitempty"`
}

// A Table has a URL or a List, which are like Left and LeftList in [join.Args].
type Table struct {
	URL  string   `json:"url,omitempty"`
	List []string `json:"list,omitempty"`
}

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

// Encode returns the Args of a job of Program. They are the same whether a default is named or left out.
func (a Args) Encode() []byte {
	tables := map[string]Table{}
	for name, t := range a.Tables {
		tables[name] = Table{store.AbsoluteGlob(t.URL), t.List} // Workers start in another directory.
	}
	a.SQL, a.Tables = strings.TrimRight(strings.TrimPrefix(a.SQL, "\uFEFF"), " \t\r\n"), tables
	a.Plan, a.Codec, a.Compress = unless(a.Plan, join.PlanAuto), unless(a.Codec, planner.CodecAuto), unless(a.Compress, join.CompressAuto)
	encoded, _ := exactjson.Marshal(a) // It has only strings, numbers and flags.
	return encoded
}

func unless[T ~string](given, byDefault T) T {
	if given == byDefault {
		return ""
	}
	return given
}
