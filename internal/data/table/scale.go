package table

import (
	"cmp"
	"math"

	"lockstep/internal/data/columnar"
)

// A duration times 1000 may be a longer one, or the same one in a finer unit. Only what it meets can tell, so the factor is kept.

// Scaled returns the meaning of a duration's product with a factor, which is NaN if it is not known.
func (c *Column) Scaled(factor float64) *Column {
	scaled := *c
	scaled.scale = cmp.Or(c.scale, 1) * math.Abs(factor)
	scaled.longest *= math.Abs(factor)
	return &scaled
}

// IsScaled reports whether the values are a duration's products or quotients.
func (c *Column) IsScaled() bool { return c.scale != 0 }

// Plus returns the meaning of a duration's sum with another that is Alike.
func (c *Column) Plus(other *Column) *Column {
	sum := *c
	sum.scale, sum.longest = commonScale(c, other), c.longest+other.longest
	return &sum
}

func commonScale(a, b *Column) float64 {
	if a.scale != b.scale {
		return math.NaN()
	}
	return a.scale
}

// ScaledToOneUnit reports whether the factors of two durations make up for the difference of their units.
// They may go beyond it: beside milliseconds, s * 2000 is twice s * 1000.
func ScaledToOneUnit(a, b *Column) bool {
	return reaches(cmp.Or(a.scale, 1)/cmp.Or(b.scale, 1), float64(a.Unit())/float64(b.Unit()))
}

// reaches reports whether a factor is that of a conversion, or lies beyond it as seen from 1.
func reaches(factor, conversion float64) bool {
	const rounding = 1e-12 // of factors such as 0.001
	left := math.Log(conversion) - math.Log(factor)
	return math.Abs(left) < rounding || left*math.Log(conversion) < 0
}

// MayBeConverted reports whether a duration's factor is enough to give it another unit.
func (c *Column) MayBeConverted() bool {
	const toFiner, toCoarser = 1000, 1.0 / 12 // the smallest steps: seconds to milliseconds, and months to years
	return c.IsScaled() && (reaches(c.scale, toFiner) || reaches(c.scale, toCoarser))
}

// Ratio returns the meaning of one duration divided by another, once they have the finer of their units.
func Ratio(a, b *Column) *Column {
	if a.Unit() == b.Unit() || a.IsScaled() || b.IsScaled() {
		return Plain
	}
	return &Column{converted: float64(a.Unit()) / float64(b.Unit())}
}

// IsConvertedAgainBy reports whether a factor would repeat what was done to the units of a Ratio.
func (c *Column) IsConvertedAgainBy(factor float64) bool {
	return c.converted != 0 && reaches(math.Abs(factor), c.converted)
}

// InAnyUnit returns the meaning of plain numbers that count the units of whichever duration they meet, as a constant does.
func (c *Column) InAnyUnit() *Column {
	counts := *c
	counts.anyUnit = true
	return &counts
}

// IsInAnyUnit reports whether the meaning came from InAnyUnit.
func (c *Column) IsInAnyUnit() bool { return c.anyUnit }

// Longest returns how far from 0 a duration's integers can be, by the footers. It is NaN if that is not known.
func (c *Column) Longest() float64 { return c.longest }

// WithLongest returns the meaning of such durations that reach so far.
func (c *Column) WithLongest(longest float64) *Column {
	longer := *c
	longer.longest = longest
	return &longer
}

// longest bounds those of a field's leaves that could be durations.
func (w *parsedFooter) longest(field int) (longest float64) {
	for i := w.Schema.Fields[field].First; i < w.Schema.Fields[field].End; i++ {
		if w.Schema.Leaves[i].Kind == columnar.Int {
			longest = max(longest, w.Magnitude(i))
		}
	}
	return longest
}
