package parquet

import (
	"bytes"
	"context"
	"encoding/binary"
	"math"

	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/parquet/internal/meta"
)

// claims are taken from any writer. They may be false, so the rows are read before one has an effect.
type claims struct {
	valued     bool // some row group has bounds, or does not count only NULLs
	someNulls  bool // some row group counts a NULL
	someValues bool // some row group has bounds, or counts fewer NULLs than rows
	// low and high are the bounds of the first row group that has some, and varies says that another has others.
	low, high bound
	varies    bool
}

// A bound is one end of the values in a row group. It is nil if unknown.
type bound struct {
	value []byte
	exact bool
}

// note takes in a chunk's statistics as they stand.
func (c *claims) note(s *meta.Statistics, slots int64) {
	low, high := s.MinValue, s.MaxValue
	if low == nil {
		low, high = s.Min, s.Max
	}
	c.valued, c.someNulls = c.valued || low != nil || s.NullCount.V != slots, c.someNulls || s.NullCount.V > 0
	c.someValues = c.someValues || low != nil || s.NullCount.Valid && s.NullCount.V < slots
	switch {
	case low == nil:
	case c.low.value == nil:
		c.low, c.high = bound{low, s.MinIsExact}, bound{high, s.MaxIsExact}
	case !bytes.Equal(low, c.low.value) || !bytes.Equal(high, c.high.value):
		c.varies = true
	}
}

// AllNull reports whether the footer claims that a field is NULL in every row. That decides only its type. It is read all the same.
func (f *File) AllNull(field int) bool {
	column := f.Schema.Fields[field]
	return f.Rows == 0 || !column.Nested && f.Schema.Leaves[column.First].MaxDef > 0 && !f.extent(column.First).valued
}

// NoValues is AllNull for one leaf.
func (f *File) NoValues(leaf int) bool { return !f.extent(leaf).valued }

// Claims are what a footer says of a flat field, whoever wrote it, or what its rows show.
type Claims struct {
	claims
	physical format.Type
	rows     int64
}

// Claims returns those of the footer. Before they refuse a file, Measure must bear them out.
func (f *File) Claims(field int) Claims {
	leaf := f.Schema.Fields[field].First
	return Claims{f.extent(leaf).claims, f.Schema.Leaves[leaf].Physical, f.Rows}
}

// Measure reads a flat field, and returns the Claims of a footer whose statistics are exact.
func (f *File) Measure(ctx context.Context, field int) (Claims, error) {
	var found bounds
	var present columnar.Column
	s := meta.Statistics{NullCount: thrift.New[int64](0), MinIsExact: true, MaxIsExact: true}
	err := f.readField(ctx, field, func(b *columnar.Batch) bool {
		values := b.Columns[0].Present(0, b.Rows(), &present)
		s.NullCount.V += int64(b.Rows() - values.Slots())
		found.add(&values)
		return true
	})
	measured := f.Claims(field)
	if !found.unordered { // A NaN leaves the footer's word as all that there is.
		s.MinValue, s.MaxValue, measured.claims = found.least, found.greatest, claims{}
		measured.note(&s, f.Rows)
	}
	return measured, err
}

// AllNull reports whether the field has no value.
func (c Claims) AllNull() bool { return !c.valued }

// MayBeConstant reports whether the field may have one value in every row. The value is nil for NULL, and
// otherwise the bytes of a string or a boolean, or of a date, an integer or a double in little-endian order.
func (c Claims) MayBeConstant(value []byte) bool {
	switch physical := c.physical; {
	case !c.valued:
		return value == nil || c.rows == 0
	case value == nil:
		return !c.someValues
	case c.someNulls || c.varies:
		return false
	case physical == format.Int32 || physical == format.Int64: // It may be narrower in the file.
		n := integerBound(value, format.Int64, integerBound(value, format.Int32, 0))
		return integerBound(c.low.value, physical, n) == n && integerBound(c.high.value, physical, n) == n
	case physical == format.Boolean:
		return c.low.suits(value, false) && c.high.suits(value, false)
	case physical == format.Float || physical == format.Double: // The bounds of a zero have both signs, and NaN is no bound.
		x, low, high := floatBound(value), floatBound(c.low.value), floatBound(c.high.value)
		return !(low < x || x < low || high > x)
	}
	return c.low.suits(value, bytes.HasPrefix(value, c.low.value)) && c.high.suits(value, bytes.Compare(c.high.value, value) > 0)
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

// Varies reports whether the field is stored as integers and has two values, or a value and a NULL.
func (c Claims) Varies() bool {
	return (c.physical == format.Int32 || c.physical == format.Int64) &&
		(c.someNulls && c.low.value != nil || c.varies || c.high.value != nil && !bytes.Equal(c.low.value, c.high.value))
}

// suits reports whether b can be a bound of one string alone. A writer may cut
// a long string's bounds short, and then raises the last character of the upper one.
func (b bound) suits(value []byte, isCut bool) bool {
	return b.value == nil || bytes.Equal(b.value, value) || isCut && !b.exact && len(b.value) <= len(value)
}
