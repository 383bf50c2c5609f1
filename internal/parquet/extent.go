package parquet

import (
	"bytes"
	"math"

	"lockstep/internal/parquet/internal/meta"
)

// An extent is what a footer's statistics show of a leaf in all row groups.
type extent struct {
	valued bool   // it may have a value that is not NULL
	least  int64  // if so, and if it is a signed integer in the file: no value is below this
	bound  []byte // if so, and if there are statistics: some row group's least value, or how that begins
}

func (e *extent) add(m *meta.ColumnMetaData) {
	if m.Statistics.NullCount.V == m.NumValues {
		return
	}
	bound := m.Statistics.MinValue
	if bound == nil {
		bound = m.Statistics.Min
	}
	if e.bound == nil {
		e.bound = bytes.Clone(bound) // or it keeps a whole footer alive
	}
	least := integerBound(bound, m.Type, math.MinInt64)
	if !e.valued || least < e.least {
		e.valued, e.least = true, least
	}
}

// AllNull reports whether the footer shows that a field is NULL in every row.
func (f *File) AllNull(field int) bool {
	column := f.Schema.Fields[field]
	return f.Rows == 0 || !column.Nested && f.Schema.Leaves[column.First].MaxDef > 0 && !f.extents[column.First].valued
}

// MayBeBelow reports whether the footer leaves it open that a leaf of signed
// integers, dates or times has a value below limit.
func (f *File) MayBeBelow(leaf int, limit int64) bool {
	return f.extents[leaf].valued && f.extents[leaf].least < limit
}

// MayBeConstant reports whether the footer leaves it open that a flat field has
// one value in every row. The value is nil for NULL, and otherwise the bytes of
// a string, or of a date or integer in little-endian order.
func (f *File) MayBeConstant(field int, value []byte) bool {
	bound := f.extents[f.Schema.Fields[field].First].bound
	if f.AllNull(field) {
		return value == nil || f.Rows == 0
	}
	// A writer may cut a long string's bound short, and an integer may be narrower in the file.
	return bound == nil || value != nil && bytes.HasPrefix(value, bound)
}
