package planner

import (
	"context"

	"lockstep"
	"lockstep/internal/data/columnar"
	"lockstep/internal/data/table"
	"lockstep/internal/engine/flow"
	"lockstep/internal/engine/plan"
)

// A Front makes a Query of a job's arguments. Its error refuses the job.
type Front func(ctx context.Context, s *lockstep.Saved) (*Query, error)

// A Query is what a job is to compute.
type Query struct {
	Options
	Root *flow.Node
	// Tables has one for each Scan below Root, by its number.
	Tables []*Table
	// Columns says what the values of each of Root's fields mean.
	Columns []*table.Column
}

// Options are the fields of Args that any query has.
type Options struct {
	PartitionBy             []string
	Plan                    PlanKind
	Codec                   string
	PlainEncoding, AnyOrder bool
	MinRounds               int
	Compress                Compression
}

// Plan is a lockstep.Program.Plan.
func (f Front) Plan(ctx context.Context, s *lockstep.Saved) (*lockstep.Plan, error) { panic("not yet") }

// Forecast is a lockstep.Program.Forecast.
func (f Front) Forecast(ctx context.Context, s *lockstep.Saved) (lockstep.Forecast, error) {
	panic("not yet")
}

// List does what a lockstep.Program.Inputs must for some tables.
func List(ctx context.Context, sources []table.Source) ([]lockstep.Input, any, error) {
	panic("not yet")
}

// Open reads the footers of the tables that List was given.
func Open(ctx context.Context, s *lockstep.Saved, sources []table.Source) ([]*table.Table, error) {
	panic("not yet")
}

// A Table is what one Scan reads.
type Table struct{}

// NewTable narrows a table, which must be pruned already, to some fields: see table.Table.Choose.
func NewTable(ctx context.Context, name string, in *table.Table, whole *columnar.Schema, fields []int) (*Table, error) {
	panic("not yet")
}

// An Estimate is of the rows that pass a scan's filters.
type Estimate struct {
	flow.Size
	// Distinct is their keys.
	Distinct float64
	// Footprint is the most memory that they should take as a set. Of two tables, a join holds the one that has less.
	Footprint float64
}

// Estimate reads a sample, which is kept for the step that scans the table. key, which may be empty, has places
// in the scan's Fields, and against the fields with which those are compared, or is nil. Tables may be sampled side by side.
func (t *Table) Estimate(ctx context.Context, scan *plan.Scan, key []int, against *columnar.Schema) (Estimate, error) {
	panic("not yet")
}
