// Package spec is all that the planner and the executor say to each other: the Job, each
// round's Task with a Share for each rank, and the Result that a rank sends back.
package spec

import (
	"cmp"
	"slices"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/hive"
	"lockstep/internal/data/table"
	"lockstep/internal/engine/key"
	"lockstep/internal/engine/op/scan"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/skew"
)

// The tables, where a pair is in the order of the command and not by skew.Side.
const (
	LeftTable  = 0
	RightTable = 1
)

// Job is what the planner decides once, from the arguments and the footers. Arrays are by skew.Side.
type Job struct {
	Args
	Seed        uint64
	BuildIsLeft bool
	Layout      Layout
	Rows        [2]int64   // in the row groups that are read
	Passing     [2]float64 // the part of those that passes the filter: an estimate
	RowBytes    [2]float64 // in memory: an estimate
	// Combines says that a rank sends one row for each build key that it reads, with a count of the
	// rows that it stands for. That is all that a semi or anti join needs of its right table.
	Combines bool
	// Held is the build rows that all partitions will hold: an estimate if the job combines them.
	Held float64
	// Outgrown is the footprint that the largest partition has turned out to have, if that passed its BuildRoom.
	Outgrown float64 `json:",omitempty"`
	// Footers is the memory that large footers take from a worker's partition.
	Footers int64 `json:",omitempty"`
	// SortedBy names a column by which the probe table is sorted, if any.
	SortedBy string
	// Unique has the fields of the output whose strings are written plain, in every file. It never changes.
	Unique []int `json:",omitempty"`
}

// LeftRight turns a pair by skew.Side into left and right, and back.
func LeftRight[T any](j *Job, pair [2]T) [2]T {
	if j.BuildIsLeft {
		return pair
	}
	return [2]T{pair[1], pair[0]}
}

// Which returns LeftTable or RightTable for a side.
func (j *Job) Which(side skew.Side) int { return LeftRight(j, [2]int{LeftTable, RightTable})[side] }

// Unpaired returns the rows of a side that go to the output by themselves.
func (j *Job) Unpaired(side skew.Side) plan.Unpaired { return j.How.Unpaired()[j.Which(side)] }

// Writes reports whether any of a side's rows can be in the output.
func (j *Job) Writes(side skew.Side) bool { return j.How.Pairs() || j.Unpaired(side).Any() }

// Passed returns about how many rows of a side pass its filter.
func (j *Job) Passed(side skew.Side) float64 { return float64(j.Rows[side]) * j.Passing[side] }

// KeepsOrder reports whether a rank writes probe rows in the order in which it gets them. In a lookup it does
// unless AnyOrder is set: no sample can show that a table is in no order, since it may be sorted by the day of a time, or by a hash.
func (j *Job) KeepsOrder(plan PlanKind) bool {
	return j.Writes(skew.Probe) && (plan == PlanLookup && !j.AnyOrder || j.SortedBy != "")
}

// URL names a side's table for people.
func (j *Job) URL(side skew.Side) string { return LeftRight(j, [2]string{j.Left, j.Right})[side] }

// Open returns both sides' tables, ready to be read.
func (j *Job) Open() (tables [2]*scan.Table, err error) {
	var openers [2]*table.Opener
	for i, data := range j.Layout.Tables {
		whole, err := columnar.ParseSchema(data)
		if err != nil {
			return tables, err
		}
		openers[i] = table.NewOpener(whole, j.Layout.Read[i])
	}
	formats, err := j.Formats(openers[LeftTable].Schema, openers[RightTable].Schema)
	for i, format := range formats {
		tables[i] = &scan.Table{Opener: openers[i], Format: format}
	}
	return LeftRight(j, tables), err
}

// Formats returns how to read the keys of the left and the right table.
func (j *Job) Formats(left, right *columnar.Schema) ([2]*key.Format, error) {
	formats, err := key.Pair(left, right, j.On, j.Seed)
	for i, s := range []*columnar.Schema{left, right} {
		var own *columnar.Schema
		if err == nil && j.Layout.Own[i] != nil {
			own, err = columnar.ParseSchema(j.Layout.Own[i])
		}
		err = cmp.Or(err, formats[i].Filter(j.Where(i), s, own))
	}
	return formats, err
}

// A Layout says which fields of the left and the right table are read, and what the output makes of them.
type Layout struct {
	// Tables are the whole tables' schemas, with NULL allowed where the join pads a row.
	Tables [2][]byte
	Read   [2][]int
	// Own are the tables' table.Table.Own, which their filters go by.
	Own [2][]byte `json:",omitzero"`
	// Partial says that a table has other fields too, which must not be fetched.
	Partial [2]bool
	// Output is the output's schema. Origins has, for each of its fields, the one
	// among Read that it comes from.
	Output   []byte
	Origins  []Origin
	InPath   []hive.Column     `json:",omitempty"` // the partition columns among them
	Metadata map[string]string `json:",omitempty"` // for the footer of every output file
}

// An Origin is a field of the left table and one of the right, or NoField. Only
// the key of a full join has both.
type Origin [2]int

// NoField is the part of an Origin for a table that does not give the field.
const NoField = -1

// Given returns the fields of one table that the output has, in the table's order.
func (l *Layout) Given(which int) (fields []int) {
	for _, from := range l.Origins {
		if from[which] != NoField {
			fields = append(fields, from[which])
		}
	}
	slices.Sort(fields)
	return fields
}
