package parquet

import (
	"math"
	"slices"

	"github.com/parquet-go/parquet-go/format"

	"lockstep/internal/data/columnar"
)

// An extent is what a footer's statistics say of a leaf in all row groups.
type extent struct {
	// These come from what a gate has admitted.
	least, most int64 // if the leaf is stored as integers, no value lies outside these
	// nulls says that some row group is known to have one, and uncounted that some is not known to have one or none.
	nulls, uncounted bool
	inconsistent     bool // the gate has found a contradiction, so the statistics of no row group hold

	claims
}

func newExtents(leaves int) []extent {
	return slices.Repeat([]extent{{least: math.MaxInt64, most: math.MinInt64}}, leaves)
}

// add takes in what a gate has returned for a chunk.
func (e *extent) add(s statistics, isConsistent bool, leaf *columnar.Leaf) {
	if e.inconsistent = e.inconsistent || !isConsistent; e.inconsistent {
		s, e.nulls = unknownStatistics(leaf), false
	}
	e.nulls, e.uncounted = e.nulls || s.nulls && s.counted, e.uncounted || !s.counted
	if s.values {
		least, most := integerBounds(s.least, s.greatest, leaf.Physical)
		e.least, e.most = min(e.least, least), max(e.most, most)
	}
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

// MayBeBelow reports whether the footer leaves it open that a leaf of signed
// integers, dates or times has a value below limit.
func (f *File) MayBeBelow(leaf int, limit int64) bool {
	return f.extent(leaf).valued && f.extent(leaf).least < limit
}

// IsWithin reports whether the footer shows that a leaf of integers has no value outside of low to high.
// For an unsigned leaf, low must not be negative.
func (f *File) IsWithin(leaf int, low, high int64) bool {
	e := f.extent(leaf)
	return !e.valued || low <= e.least && e.most <= high
}
