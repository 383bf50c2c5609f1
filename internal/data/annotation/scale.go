package annotation

import (
	"cmp"
	"errors"
	"math"
)

// A duration times 1000 may be a longer one, or the same one in a finer unit, and nothing tells which. So a product or
// a quotient is a number, made of the stored values as in DuckDB. It is never converted, and never written with a unit.
// Its factor changes no value. It is kept only to refuse a query in which different units would meet unconverted.

// factors are the products of a duration's constant factors below 1, and of those above. They are
// kept apart so that in 100 * (ms / 1000), the first does not hide the conversion.
type factors struct{ down, up float64 }

var noFactors = factors{1, 1}

// A scale has a duration's factors in two forms. Those that undo each other are left out of the net ones.
// The written ones have all, but are not known once the values have been rounded.
type scale struct{ net, written factors }

var (
	unknownFactors = factors{math.NaN(), math.NaN()}
	noScale        = scale{noFactors, noFactors}
)

// Scaled returns the meaning of a duration's product with a factor, which is NaN if it is not known.
func (c *Column) Scaled(factor float64) *Column {
	scaled, s := *c, cmp.Or(c.scale, noScale)
	scaled.scale = scale{s.net.cancelled(math.Abs(factor)), s.written.times(math.Abs(factor))}
	return &scaled
}

// Truncated returns the meaning of a duration's products or quotients once they are cut or rounded.
func (c *Column) Truncated() *Column {
	if !c.IsScaled() {
		return c
	}
	cut := *c
	cut.scale.written = unknownFactors
	return &cut
}

// cancelled is times, but factors that undo each other convert nothing: ms // 1000 * 1000 is in milliseconds again.
func (f factors) cancelled(factor float64) factors {
	switch {
	case isOne(f.down * f.up * factor):
		return noFactors
	case isOne(f.down * factor):
		f.down = 1
	case isOne(f.up * factor):
		f.up = 1
	default:
		return f.times(factor)
	}
	return f
}

func (f factors) times(factor float64) factors {
	switch {
	case factor < 1:
		f.down *= factor
	case factor > 1:
		f.up *= factor
	}
	return f
}

func isOne(product float64) bool {
	const rounding = 1e-12 // of factors such as 0.001
	return math.Abs(product-1) < rounding
}

// IsScaled reports whether the values are a duration's products or quotients.
func (c *Column) IsScaled() bool { return c.scale != scale{} }

// Plus returns the meaning of a duration's sum with another that is Alike.
func (c *Column) Plus(other *Column) *Column {
	sum := *c
	sum.scale = commonScale(c, other)
	return &sum
}

func commonScale(a, b *Column) scale {
	switch ours, theirs := cmp.Or(a.scale, noScale), cmp.Or(b.scale, noScale); {
	case ours.net != theirs.net:
		return scale{unknownFactors, unknownFactors}
	case ours.written != theirs.written:
		return scale{ours.net, unknownFactors}
	}
	return cmp.Or(a.scale, b.scale)
}

// converting returns the product of those factors of two durations that lead from the first's unit to the second's, and the one that is needed.
func converting(a, b *Column) (factor, conversion float64) {
	conversion = float64(a.Unit()) / float64(b.Unit())
	factor, against := leading(cmp.Or(a.scale, noScale).net, cmp.Or(b.scale, noScale).net, conversion)
	if conversion == 1 || isOne(against*conversion) { // In ms // 2000 * 1000, the last factor may undo the conversion.
		factor *= against
	}
	return factor, conversion
}

// leading returns the product of the factors that go the way of a conversion, and that of the others.
func leading(ours, theirs factors, conversion float64) (towards, against float64) {
	if conversion > 1 {
		return ours.up / theirs.down, ours.down / theirs.up
	}
	return ours.down / theirs.up, ours.up / theirs.down
}

// ScaledToOneUnit reports whether the factors of two durations make up for the difference of their units.
// They may go beyond it: beside milliseconds, s * 2000 is twice s * 1000.
func ScaledToOneUnit(a, b *Column) bool {
	return reaches(converting(a, b))
}

// reaches reports whether a factor is that of a conversion, or lies beyond it as seen from 1.
func reaches(factor, conversion float64) bool {
	left := conversion / factor
	return isOne(left) || math.Log(left)*math.Log(conversion) < 0
}

// Ratio returns the meaning of one duration's stored values divided by those of one in another unit.
func Ratio(a, b *Column) *Column {
	factor, conversion := converting(a, b)
	// With nothing rounded between them, factors undo each other only in parts per thousand or million: 1000 * (ms / 1000) / s.
	if written, _ := leading(cmp.Or(a.scale, noScale).written, cmp.Or(b.scale, noScale).written, conversion); reaches(written, conversion) {
		return Plain
	}
	return (&Column{missing: conversion}).Times(factor)
}

// Times returns the meaning of a Ratio's product with a factor, which is NaN if it is not known.
func (c *Column) Times(factor float64) *Column {
	if reaches(math.Abs(factor), c.missing) {
		return Plain
	}
	if math.Log(math.Abs(factor))*math.Log(c.missing) > 0 {
		return &Column{missing: c.missing / math.Abs(factor)}
	}
	return c
}

// Inverse returns the meaning of 1 divided by a Ratio.
func (c *Column) Inverse() *Column { return &Column{missing: 1 / c.missing} }

// TrueRatio is the meaning of a ratio of durations in different units that were first given one.
var TrueRatio = &Column{missing: 1}

// IsTrueRatio reports whether the values are made of a TrueRatio.
func (c *Column) IsTrueRatio() bool { return c.missing == 1 }

// Missing returns the factor that would make a ratio the true one. For any other values it is 0.
func (c *Column) Missing() float64 { return c.missing }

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
