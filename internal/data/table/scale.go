package table

import (
	"cmp"
	"errors"
	"math"
)

// A duration times 1000 may be a longer one, or the same one in a finer unit, and nothing tells which. So a product or
// a quotient is a number, made of the stored values as in DuckDB. It is never converted, and never written with a unit.
// Its factor changes no value. It is kept only to refuse a query in which different units would meet unconverted.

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
	if cmp.Or(a.scale, 1) != cmp.Or(b.scale, 1) {
		return math.NaN()
	}
	return cmp.Or(a.scale, b.scale)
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

// Ratio returns the meaning of one duration's stored values divided by those of one in another unit.
func Ratio(a, b *Column) *Column {
	stored := &Column{missing: float64(a.Unit()) / float64(b.Unit())}
	return stored.Times(cmp.Or(a.scale, 1) / cmp.Or(b.scale, 1))
}

// Times returns the meaning of a Ratio's product with a factor, which is NaN if it is not known.
func (c *Column) Times(factor float64) *Column {
	if reaches(math.Abs(factor), c.missing) {
		return Plain
	}
	return &Column{missing: c.missing / math.Abs(factor)}
}

// Inverse returns the meaning of 1 divided by a Ratio.
func (c *Column) Inverse() *Column { return &Column{missing: 1 / c.missing} }

// TrueRatio is the meaning of a ratio of durations in different units that were first given one.
var TrueRatio = &Column{missing: 1}

// IsTrueRatio reports whether the values are made of a TrueRatio.
func (c *Column) IsTrueRatio() bool { return c.missing == 1 }

// ErrUnconverted refuses a ratio of which it is not clear whether the query converts it.
var ErrUnconverted = errors.New("durations in different units are divided, and it is not clear whether the query's numbers convert them: " +
	"give them one unit, as in ms / 1000 / s, or cast both to BIGINT")

// CheckConverted refuses values of a Ratio whose factors have not made up for its units.
func (c *Column) CheckConverted() error {
	if c.missing != 0 && !c.IsTrueRatio() {
		return ErrUnconverted
	}
	return nil
}

// InAnyUnit returns the meaning of plain numbers that count the units of whichever duration they meet, as a constant does.
func (c *Column) InAnyUnit() *Column {
	counts := *c
	counts.anyUnit = true
	return &counts
}

// IsInAnyUnit reports whether the meaning came from InAnyUnit.
func (c *Column) IsInAnyUnit() bool { return c.anyUnit }
