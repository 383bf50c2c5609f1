package meaning

import (
	"math"
	"slices"

	"github.com/parquet-go/parquet-go/format"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/table"
	"lockstep/internal/engine/expr"
)

// Describable changes the columns of an output, and the fields that store them, where a footer could not say what they mean.
func Describable(columns []*expr.Expr, fields []columnar.Field) {
	stored := slices.Clone(columns)
	for i, e := range columns {
		schema := columnar.SchemaOf(fields[i])
		// The kernels make a BLOB of an integer of 128 bits, and Polars needs its fixed width.
		if widths := Of(e).LostWidths(schema); slices.Max(widths) > 0 {
			e = expr.Column(e.Index, withWidths(e.Type, &widths).WithMeaning(Of(e)))
		}
		if Of(e).IsScaled() { // The factor may have changed its unit.
			e = with(e, table.Plain)
		}
		if isSpan(e) && e.Type.Kind == expr.HugeInt {
			e = narrowed(e)
		}
		// A footer's calendar for INT96 holds only for what is still stored so.
		if Of(e).HasLegacyInt96() && !slices.ContainsFunc(schema.Leaves, func(l columnar.Leaf) bool { return l.Physical == format.Int96 }) {
			e = proleptic(e)
		}
		stored[i] = e
	}
	for i, e := range inFootersCalendar(stored) {
		if e != columns[i] {
			columns[i], fields[i] = e, e.Type.Field(fields[i].Name)
		}
	}
}

// inFootersCalendar gives one calendar to the dates of all columns. What is old only as an INT96 may keep its own.
func inFootersCalendar(columns []*expr.Expr) []*expr.Expr {
	meanings := mapped(columns, Of)
	if !table.HaveOneCalendar(meanings) {
		return mapped(columns, proleptic)
	}
	if !slices.ContainsFunc(meanings, (*table.Column).HasLegacyDates) {
		return columns
	}
	keepsOwn := func(e *expr.Expr) bool { return Of(e).HasLegacyInt96() && !Of(e).HasLegacyDates() }
	settled := besideComputed(slices.DeleteFunc(slices.Clone(columns), keepsOwn))
	return mapped(columns, func(e *expr.Expr) *expr.Expr {
		if keepsOwn(e) {
			return e
		}
		return settled(e)
	})
}

// narrowed returns a sum of durations in the width that readers take for a duration. If it may not fit, it is a number of its units, as in DuckDB.
func narrowed(sum *expr.Expr) *expr.Expr {
	width, limit := expr.BigInt, float64(math.MaxInt64)
	if Of(sum).Unit() == 0 { // Spark's months
		width, limit = expr.Integer, math.MaxInt32
	}
	if Of(sum).Longest() < limit {
		return with(must(expr.Cast(sum, expr.Type{Kind: width})), Of(sum))
	}
	return with(sum, table.Plain)
}

// withWidths takes a width for each leaf of t, and gives it to that leaf unless it is 0.
func withWidths(t expr.Type, widths *[]int) expr.Type {
	if t.Children == nil {
		if width := (*widths)[0]; width > 0 {
			t = expr.FixedBytes(width)
		}
		*widths = (*widths)[1:]
		return t
	}
	t.Children = mapped(t.Children, func(child expr.Type) expr.Type { return withWidths(child, widths) })
	return t
}
