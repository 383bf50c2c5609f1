// Package query is the front end of SQL. It takes a query from its text to the planner: it opens the tables, binds, samples and optimizes.
package query

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"lockstep"
	"lockstep/internal/data/columnar"
	"lockstep/internal/data/listing"
	"lockstep/internal/data/table"
	"lockstep/internal/engine/flow"
	"lockstep/internal/engine/meaning"
	"lockstep/internal/engine/optimize"
	"lockstep/internal/engine/planner"
	"lockstep/internal/engine/sql"
	"lockstep/internal/exactjson"
)

// A request is a job's arguments, on their way to a plan.
type request struct {
	Args
	statement *sql.Statement
	names     []string // in order
	sources   []listing.Source

	// These are set by bind.
	bound   *sql.Query
	tables  map[string]*table.Table
	schemas map[string]*columnar.Schema
}

func parse(encoded []byte) (r *request, err error) {
	defer planner.CatchBug(&err)
	r = &request{}
	if err := exactjson.Unmarshal(encoded, &r.Args); err != nil {
		return nil, fmt.Errorf("reading the query's arguments: %w", err)
	}
	if r.statement, err = sql.Parse(r.SQL); err != nil {
		return nil, err
	}
	r.names = slices.Sorted(maps.Keys(r.Tables))
	for _, name := range r.names {
		r.sources = append(r.sources, listing.Source{URL: r.Tables[name].URL, List: r.Tables[name].List})
	}
	return r, nil
}

// Inputs is a lockstep.Program.Inputs.
func Inputs(ctx context.Context, encoded []byte) ([]lockstep.Input, any, error) {
	r, err := parse(encoded)
	if err != nil {
		return nil, nil, err
	}
	return planner.List(ctx, r.sources)
}

func bind(ctx context.Context, s *lockstep.Saved) (_ *request, err error) {
	defer planner.CatchBug(&err)
	r, err := parse(s.Args)
	if err != nil {
		return nil, err
	}
	opened, err := planner.Open(ctx, s, r.sources)
	if err != nil {
		return nil, err
	}
	r.tables, r.schemas = map[string]*table.Table{}, map[string]*columnar.Schema{}
	described := map[string]sql.Table{}
	for i, name := range r.names {
		r.tables[name], r.schemas[name] = opened[i], opened[i].Schema
		described[name] = sql.Table{Schema: opened[i].Schema, Types: meaning.TypesOf(ctx, opened[i])}
	}
	r.bound, err = r.statement.BindTables(described)
	return r, err
}

var front = planner.Front{Query: prepare}

// Plan is a lockstep.Program.Plan.
func Plan(ctx context.Context, s *lockstep.Saved) (*lockstep.Plan, error) {
	return front.Plan(ctx, s)
}

// Replan is a lockstep.Program.Replan.
func Replan(ctx context.Context, s *lockstep.Saved) (*lockstep.Plan, error) {
	return front.Replan(ctx, s)
}

// Forecast is a lockstep.Program.Forecast.
func Forecast(ctx context.Context, s *lockstep.Saved) (lockstep.Forecast, error) {
	return front.Forecast(ctx, s)
}

// Check is a lockstep.Program.Check. Plan reads all footers again and refuses the same, so many are left to that.
func Check(ctx context.Context, s *lockstep.Saved) error {
	const manyFiles = 500
	files, listing, err := Inputs(ctx, s.Args)
	if err != nil || len(files) > manyFiles {
		return err
	}
	s = new(*s)
	s.Listing = listing
	_, err = bind(ctx, s)
	return err
}

func prepare(ctx context.Context, s *lockstep.Saved) (_ *planner.Query, err error) {
	defer planner.CatchBug(&err)
	r, err := bind(ctx, s)
	if err != nil {
		return nil, err
	}
	var scanned []*table.Table
	r.bound.ForArrow = r.ForArrow
	planned, err := optimize.Plan(r.bound, r.schemas, func(scans []*optimize.Scan) (err error) {
		scanned, err = survey(ctx, r.tables, scans)
		return err
	})
	if err != nil {
		return nil, err
	}
	q := &planner.Query{Root: planned.Root, Columns: planned.Meanings, Wider: (*planner.Wider)(planned.Wider), Options: planner.Options{
		PartitionBy: r.PartitionBy, Plan: r.Plan, Codec: r.Codec, PlainEncoding: r.PlainEncoding, AnyOrder: r.AnyOrder, MinRounds: r.MinRounds, Compress: r.Compress,
		Into: r.Into,
	}}
	for i, scan := range planned.Scans {
		scanned[i].Members = scan.Members
		t, err := planner.NewTable(ctx, scan.Table, scanned[i], scan.Schema, scan.Fields)
		if err != nil {
			return nil, err
		}
		q.Tables = append(q.Tables, t)
	}
	return q, checkTerms(pack(q.Root, map[*flow.Node]bool{}), s.Memory)
}
