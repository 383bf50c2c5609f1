package parquet

// A filter never sees the rows that statistics have ruled out. But a writer that gets them wrong mostly does so in
// the row groups that are read too, and there the rows can be compared with them.

import (
	"bytes"
	"errors"
	"slices"

	"lockstep/internal/data/columnar"
)

var errFalseStatistics = errors.New("a value contradicts the statistics in the footer, so the row groups that a filter has skipped by those " +
	"may have matching rows: write the table again with another writer, or with no statistics")

// Auditing returns a view whose readers fail if the rows of some fields contradict their Bounds.
func (v *View) Auditing(fields []int) *View {
	fields = slices.DeleteFunc(slices.Clone(fields), func(field int) bool { return v.Schema.Fields[field].Nested })
	if len(fields) == 0 {
		return v
	}
	audited := *v
	audited.audited = v.conversion.Converter(fields, false).Leaves
	return &audited
}

// An auditor compares a flat column's rows with their chunk's statistics.
type auditor struct {
	statistics
	seen          bounds
	present, flat columnar.Column
}

// auditorOf returns nil unless a leaf is audited.
func (r *Reader) auditorOf(leaf int) *auditor {
	if f := r.fetcher.file; !slices.Contains(r.options.audited, leaf) || f.extent(leaf).inconsistent || !f.skips {
		return nil
	}
	return new(auditor)
}

func (a *auditor) begin(s statistics) {
	a.statistics, a.seen = s, bounds{least: append([]byte{}, s.least...), greatest: bytes.Clone(s.greatest)}
}

// check takes the last rows of a column.
func (a *auditor) check(c *columnar.Column, rows int) error {
	values := c.Present(c.Slots()-rows, c.Slots(), &a.present)
	n := values.Slots()
	if n < rows && !a.nulls || n > 0 && (!a.values || a.greatest != nil && !a.areWithin(&values)) {
		return errFalseStatistics
	}
	return nil
}

func (a *auditor) areWithin(values *columnar.Column) bool {
	values, _, _ = values.Flat(0, values.Slots(), &a.flat)
	if values.Leaf.Kind != columnar.Float {
		a.seen.add(values)
		return bytes.Equal(a.seen.least, a.least) && bytes.Equal(a.seen.greatest, a.greatest)
	}
	least, greatest := floatBound(a.least), floatBound(a.greatest)
	for i := range values.Slots() {
		if v := floatBound(values.Bytes(i)); v < least || v > greatest { // Bounds say nothing of NaNs.
			return false
		}
	}
	return true
}
