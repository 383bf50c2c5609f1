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
	isInt96 := func(l columnar.Leaf) bool { return l.Physical == format.Int96 }
	oneCalendar := table.HaveOneCalendar(mapped(columns, Of))
	dated := slices.DeleteFunc(slices.Clone(columns), func(e *expr.Expr) bool { return Of(e).HasLegacyInt96() })
	isLegacy, settled := slices.ContainsFunc(mapped(dated, Of), (*table.Column).HasLegacyCalendar), besideComputed(dated)
	for i, column := range columns {
		e, stored := column, columnar.SchemaOf(fields[i])
		// The kernels make a BLOB of an integer of 128 bits, and Polars needs its fixed width.
		if widths := Of(e).LostWidths(stored); slices.Max(widths) > 0 {
			e = expr.Column(e.Index, withWidths(e.Type, &widths).WithMeaning(Of(e)))
		}
		if Of(e).MayBeConverted() { // A footer has no place for the factor, so its unit could be false.
			e = with(e, table.Plain)
		}
		if isSpan(e) && e.Type.Kind == expr.HugeInt {
			e = narrowed(e)
		}
		// A footer has one calendar for dates, and one that holds only for what is still an INT96.
		if !oneCalendar || Of(e).HasLegacyInt96() && !slices.ContainsFunc(stored.Leaves, isInt96) {
			e = proleptic(e)
		} else if isLegacy && !Of(e).HasLegacyInt96() {
			e = settled(e)
		}
		if e != column {
			columns[i], fields[i] = e, e.Type.Field(fields[i].Name)
		}
	}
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
