package planner

import (
	"cmp"
	"slices"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/hive"
	"lockstep/internal/engine/key"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/skew"
)

// The tables, where a pair is in the order of the command and not by skew.Side.
const (
	left  = 0
	right = 1
)

// A job is what the planner decides once, from the arguments and the footers. Arrays are by skew.Side.
type job struct {
	Args
	Seed        uint64
	BuildIsLeft bool
	Layout      Layout
	Keys        [2][]int   // of the left and the right table, among the fields that are read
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

// leftRight turns a pair by skew.Side into left and right, and back.
func leftRight[T any](j *job, pair [2]T) [2]T {
	if j.BuildIsLeft {
		return pair
	}
	return [2]T{pair[1], pair[0]}
}

// Which returns left or right for a side.
func (j *job) Which(side skew.Side) int { return leftRight(j, [2]int{left, right})[side] }

// Unpaired returns the rows of a side that go to the output by themselves.
func (j *job) Unpaired(side skew.Side) plan.Unpaired { return j.How.Unpaired()[j.Which(side)] }

// Writes reports whether any of a side's rows can be in the output.
func (j *job) Writes(side skew.Side) bool { return j.How.Pairs() || j.Unpaired(side).Any() }

// Passed returns about how many rows of a side pass its filter.
func (j *job) Passed(side skew.Side) float64 { return float64(j.Rows[side]) * j.Passing[side] }

// KeepsOrder reports whether a rank writes probe rows in the order in which it gets them. In a lookup it does
// unless AnyOrder is set: no sample can show that a table is in no order, since it may be sorted by the day of a time, or by a hash.
func (j *job) KeepsOrder(plan PlanKind) bool {
	return j.Writes(skew.Probe) && (plan == PlanLookup && !j.AnyOrder || j.SortedBy != "")
}

// URL names a side's table for people.
func (j *job) URL(side skew.Side) string { return leftRight(j, [2]string{j.Left, j.Right})[side] }

// Formats returns how to read the keys of the left and the right table.
func (j *job) Formats(left, right *columnar.Schema) ([2]*key.Format, error) {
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

// An Origin is a field of the left table and one of the right, or noField. Only
// the key of a full join has both.
type Origin [2]int

// noField is the part of an Origin for a table that does not give the field.
const noField = -1

// Given returns the fields of one table that the output has, in the table's order.
func (l *Layout) Given(which int) (fields []int) {
	for _, from := range l.Origins {
		if from[which] != noField {
			fields = append(fields, from[which])
		}
	}
	slices.Sort(fields)
	return fields
}
