package meaning

import (
	"math"
	"slices"
	"strconv"

	"github.com/parquet-go/parquet-go/format"

	"lockstep/internal/data/annotation"
	"lockstep/internal/data/columnar"
	"lockstep/internal/engine/expr"
)

// Describable changes the columns of an output, and the fields that store them, where a footer could not say what they mean.
// If it is for Arrow, which ignores what a footer says of the calendar, none stays in Spark's LEGACY one.
func Describable(columns []*expr.Expr, fields []columnar.Field, forArrow bool) {
	stored := slices.Clone(columns)
	for i, e := range columns {
		schema := columnar.SchemaOf(fields[i])
		// The kernels make a BLOB of an integer of 128 bits, and Polars needs its fixed width.
		if widths := Of(e).LostWidths(schema); slices.Max(widths) > 0 {
			e = expr.Column(e.Index, withWidths(e.Type, &widths).WithMeaning(Of(e)))
		}
		if Of(e).IsScaled() || isSum(e) { // A factor may have changed its unit. For sums, see Narrowed.
			e = with(e, annotation.Plain.Counting(Of(e).Unit()))
		} else if isSpan(e) && !e.Type.IsInteger() {
			e = with(e, Of(e).Counting(Of(e).Unit()))
		}
		// A footer's calendar for INT96 holds only for what is still stored so.
		if forArrow || Of(e).HasLegacyInt96() && !slices.ContainsFunc(schema.Leaves, func(l columnar.Leaf) bool { return l.Physical == format.Int96 }) {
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
	if !annotation.HaveOneCalendar(meanings) {
		return mapped(columns, proleptic)
	}
	if !slices.ContainsFunc(meanings, (*annotation.Column).HasLegacyDates) {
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

// isSum reports whether e is a duration of 128 bits.
func isSum(e *expr.Expr) bool { return isSpan(e) && !Of(e).IsScaled() && e.Type.Kind == expr.HugeInt }

// Narrowed returns a sum of durations in the width that readers take for a duration, and the condition under which
// it does not fit. For any other column it returns nil.
func Narrowed(e *expr.Expr) (narrow, misfit *expr.Expr) {
	if !isSum(e) {
		return nil, nil
	}
	width, limit := expr.BigInt, int64(math.MaxInt64)
	if Of(e).Unit() == 0 { // Spark's months
		width, limit = expr.Integer, math.MaxInt32
	}
	misfit = must(expr.Call(expr.OpGreater, must(expr.Call("abs", e)), must(expr.Number(strconv.FormatInt(limit, 10)))))
	return with(must(expr.Cast(e, expr.Type{Kind: width})), Of(e)), misfit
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
