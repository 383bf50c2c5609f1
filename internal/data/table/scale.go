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
	const rounding = 1e-12 // of factors such as 0.001
	units := math.Log(float64(a.Unit()) / float64(b.Unit()))
	left := units - math.Log(cmp.Or(a.scale, 1)/cmp.Or(b.scale, 1))
	return math.Abs(left) < rounding || left*units < 0
}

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
