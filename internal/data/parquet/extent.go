package parquet

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"github.com/parquet-go/parquet-go/format"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/parquet/internal/meta"
)

// An extent is what a footer's statistics show of a leaf in all row groups.
type extent struct {
	valued bool  // it may have a value that is not NULL
	least  int64 // if so, and if it is a signed integer in the file: no value is below this
	most   int64 // likewise, none is above this
	// nulls says that some row group is known to have one, and uncounted that some does not say.
	nulls, uncounted bool
	nullValues       bool // some row group is known to have a NULL that stands for no list
	bounded          bool // some row group has bounds, whatever it counts
	// low and high are the bounds of the first row group that has some, and varies says that another has others.
	low, high bound
	varies    bool
}

// A bound is one end of the values in a row group. It is nil if unknown.
type bound struct {
	value []byte
	exact bool
}

func (e *extent) add(m *meta.ColumnMetaData, leaf *columnar.Leaf) {
	s := &m.Statistics
	nulls, counted := s.NullCount.Get()
	e.nulls, e.uncounted = e.nulls || nulls > 0 && !hasNoNullElements(m, leaf), e.uncounted || !counted
	isTold := leaf.MaxRep == 0 || len(m.SizeStatistics.DefinitionLevelHistogram) > 0
	e.nullValues = e.nullValues || nulls > 0 && isTold && !hasNoNullElements(m, leaf)
	e.bounded = e.bounded || s.MinValue != nil || s.Min != nil
	if nulls == m.NumValues {
		return
	}
	low, high := s.MinValue, s.MaxValue
	if low == nil {
		low, high = s.Min, s.Max
	}
	switch {
	case low == nil:
	case e.low.value == nil:
		e.low, e.high = bound{low, s.MinIsExact}, bound{high, s.MaxIsExact}
	case !bytes.Equal(low, e.low.value) || !bytes.Equal(high, e.high.value):
		e.varies = true
	}
	least, most := integerBounds(low, high, m.Type)
	if !e.valued || most > e.most {
		e.most = most
	}
	if !e.valued || least < e.least {
		e.valued, e.least = true, least
	}
}

// hasNoNullElements reports whether a chunk's histogram shows that all its NULLs stand for lists with no elements.
func hasNoNullElements(m *meta.ColumnMetaData, leaf *columnar.Leaf) bool {
	counts := m.SizeStatistics.DefinitionLevelHistogram
	return leaf.MaxRep > 0 && len(counts) == int(leaf.MaxDef)+1 &&
		!slices.ContainsFunc(counts[leaf.ElementLevel():leaf.MaxDef], func(n int64) bool { return n != 0 })
}

func integerBounds(low, high []byte, physical format.Type) (least, most int64) {
	least, most = integerBound(low, physical, math.MinInt64), integerBound(high, physical, math.MaxInt64)
	if most < least { // It is unsigned, and too large for a signed integer.
		most = math.MaxInt64
	}
	return least, most
}

// HasNulls reports whether the footer shows a NULL in a flat field, and whether it shows enough to tell.
func (f *File) HasNulls(field int) (has, known bool) {
	leaf := f.Schema.Fields[field].First
	if f.Schema.Leaves[leaf].MaxDef == 0 {
		return false, true
	}
	return f.extent(leaf).nulls, !f.extent(leaf).uncounted
}

// AllNull reports whether the footer shows that a field is NULL in every row.
func (f *File) AllNull(field int) bool {
	column := f.Schema.Fields[field]
	return f.Rows == 0 || !column.Nested && f.Schema.Leaves[column.First].MaxDef > 0 && !f.extent(column.First).valued
}

// NoValues reports whether the footer shows that a leaf has none. Writers differ
// on what they count as NULL in a nested column, so the count alone is not believed.
func (f *File) NoValues(leaf int) bool { return !f.extent(leaf).valued && !f.extent(leaf).bounded }

// MayBeBelow reports whether the footer leaves it open that a leaf of signed
// integers, dates or times has a value below limit.
func (f *File) MayBeBelow(leaf int, limit int64) bool {
	return f.extent(leaf).valued && f.extent(leaf).least < limit
}

// IsWithin reports whether the footer shows that a leaf of integers has no value outside of low to high.
// For an unsigned leaf, low must not be negative.
func (f *File) IsWithin(leaf int, low, high int64) bool {
	e := f.extent(leaf)
	return f.NoValues(leaf) || e.valued && low <= e.least && e.most <= high
}

// MayBeConstant reports whether the footer leaves it open that a flat field has
// one value in every row. The value is nil for NULL, and otherwise the bytes of
// a string or a boolean, or of a date, an integer or a double in little-endian order.
func (f *File) MayBeConstant(field int, value []byte) bool {
	leaf := f.Schema.Fields[field].First
	e, physical := f.extent(leaf), f.Schema.Leaves[leaf].Physical
	hasNulls, counted := f.HasNulls(field)
	switch {
	case f.AllNull(field):
		return value == nil || f.Rows == 0
	case value == nil:
		return !counted && e.low.value == nil
	case hasNulls || e.varies:
		return false
	case physical == format.Int32 || physical == format.Int64: // It may be narrower in the file.
		n := integerBound(value, format.Int64, integerBound(value, format.Int32, 0))
		return integerBound(e.low.value, physical, n) == n && integerBound(e.high.value, physical, n) == n
	case physical == format.Boolean:
		return e.low.suits(value, false) && e.high.suits(value, false)
	case physical == format.Float || physical == format.Double: // The bounds of a zero have both signs, and NaN is no bound.
		x, low, high := floatBound(value), floatBound(e.low.value), floatBound(e.high.value)
		return !(low < x || x < low || high > x)
	}
	return e.low.suits(value, bytes.HasPrefix(value, e.low.value)) && e.high.suits(value, bytes.Compare(e.high.value, value) > 0)
}

// floatBound returns NaN for a bound that is unknown.
func floatBound(b []byte) float64 {
	switch len(b) {
	case 4:
		return float64(math.Float32frombits(binary.LittleEndian.Uint32(b)))
	case 8:
		return math.Float64frombits(binary.LittleEndian.Uint64(b))
	}
	return math.NaN()
}

// Varies reports whether the footer shows two values, or a value and a NULL, in a flat field that is stored as integers.
func (f *File) Varies(field int) bool {
	leaf := f.Schema.Fields[field].First
	e, physical := f.extent(leaf), f.Schema.Leaves[leaf].Physical
	return (physical == format.Int32 || physical == format.Int64) && (e.nulls && e.bounded || e.varies || e.high.value != nil && !bytes.Equal(e.low.value, e.high.value))
}

// suits reports whether b can be a bound of one string alone. A writer may cut
// a long string's bounds short, and then raises the last character of the upper one.
func (b bound) suits(value []byte, isCut bool) bool {
	return b.value == nil || bytes.Equal(b.value, value) || isCut && !b.exact && len(b.value) <= len(value)
}
