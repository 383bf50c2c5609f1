package planner

import (
	"slices"

	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/flow"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/skew"
)

// A sideTable is the build or the probe table of a step, with the operators after its scan. That of a step which lacks one has no rows. It is a schedule.Source.
type sideTable struct {
	// Rows is those that are read. About Passing rows reach the set or the lookup for each.
	Rows    int64
	Passing float64
	// RowBytes is the size of one of those in memory, and Packed that in a file. KeyBytes is its key's in a file.
	RowBytes, Packed, KeyBytes float64
	Columns                    float64
	// Indexed counts the columns but the keys, each by how much of an index's two bytes its values take in the files.
	Indexed float64
	// Clustered says that row groups hold different ranges of keys.
	Clustered bool
	Pilot     pilotSample
	// WholeFiles says that its splits are its files, if those are of the right size.
	WholeFiles bool

	table *Table
}

// newSideTable goes by the table's pilot sample for a key, if that has been drawn, and otherwise by flow's estimates.
func newSideTable(t *Table, pipe *flow.Pipe, key []int, against []byte) sideTable {
	key = scannedFields(pipe, key)
	s := sideTable{table: t, Rows: t.Rows, RowBytes: t.RowBytes, Packed: t.Stored, Columns: t.Columns, Clustered: slices.ContainsFunc(key, t.clustered)}
	for i, f := range t.Fields {
		if slices.Contains(key, i) {
			s.Pilot.KeyBytes, s.KeyBytes = s.Pilot.KeyBytes+f.InMemory, s.KeyBytes+f.Stored
		} else {
			s.Indexed += float64(f.Nested) + min(f.Stored/2, 1)
		}
	}
	drawn := t.sampled.Name == pilotName(key, against)
	if drawn {
		s.Pilot = t.sampled
	}
	if s.Passing = s.Pilot.passing(); !isBare(pipe) || !drawn && pipe.Scan.Where != "" {
		s.Passing = max(pipe.Rows, 1) / float64(max(t.Rows, 1))
		s.Pilot = s.Pilot.thinned(s.Passing)
	}
	if len(pipe.Operators) > 0 {
		s.RowBytes, s.Packed = pipe.RowBytes, pipe.RowBytes*t.packing()
		s.Columns = max(s.Columns, float64(len(fieldsOf(pipe.Schema).Leaves)))
	}
	return s
}

// packing returns the bytes in its files for each in memory.
func (t *Table) packing() float64 { return min(t.Stored/max(t.RowBytes, 1), 1) }

// isBare reports whether a pipe gives each row that it reads, if only as rejected.
func isBare(p *flow.Pipe) bool { return p != nil && len(p.Operators) == 0 && p.Scan.Filter == nil }

// countsRows reports whether the rows that a side's pipe gives are known beforehand.
func (p *step) countsRows(side skew.Side, pipe *flow.Pipe) bool {
	return isBare(pipe) && !p.tables[side].Estimated
}

// scannedFields returns the fields of its scan that a pipe gives as some of its own, or nil if any is no such field.
func scannedFields(pipe *flow.Pipe, fields []int) (scanned []int) {
	for _, field := range fields {
		from := inputField(pipe.Operators, field)
		if from == noField || from >= len(pipe.Scan.Fields) {
			return nil
		}
		scanned = append(scanned, from)
	}
	return scanned
}

// noField stands for a field that is none of the input's.
const noField = plan.Null

// inputField returns the field of their input that some operators pass on as one of their output, or noField.
// Those that a lookup adds count as the input's, after its last.
func inputField(operators []plan.Operator, field int) int {
	for _, o := range slices.Backward(operators) {
		switch {
		case field == noField, o.Filter != nil, o.Lookup != nil, o.Top != nil, o.Place != nil, o.Sort != nil:
		case o.Project != nil && field < len(o.Project.Fields):
			field = o.Project.Fields[field]
		case field < len(o.Compute) && o.Compute[field].Op == expr.OpColumn:
			field = o.Compute[field].Index
		default:
			return noField
		}
	}
	return field
}
