package table

import (
	"cmp"
	"math"
)

// A duration times 1000 may be a longer one, or the same one in a finer unit. Only what it meets can tell, so the factor is kept.

// Scaled returns the meaning of a duration's product with a factor, which is NaN if it is not known.
func (c *Column) Scaled(factor float64) *Column {
	scaled := *c
	scaled.scale = cmp.Or(c.scale, 1) * math.Abs(factor)
	return &scaled
}

// IsScaled reports whether the values are a duration's products or quotients.
func (c *Column) IsScaled() bool { return c.scale != 0 }

// Plus returns the meaning of a duration's sum with another that is Alike.
func (c *Column) Plus(other *Column) *Column {
	sum := *c
	sum.scale = commonScale(c, other)
	return &sum
}

func commonScale(a, b *Column) float64 {
	if a.scale != b.scale {
		return math.NaN()
	}
	return a.scale
}

// ScaledToOneUnit reports whether the factors of two durations make up for just the difference of their units.
func ScaledToOneUnit(a, b *Column) bool {
	const rounding = 1e-12 // of factors such as 0.001
	counts := func(c *Column) float64 { return float64(c.Unit()) / cmp.Or(c.scale, 1) }
	return math.Abs(counts(a)/counts(b)-1) < rounding
}
