package meaning

import (
	"fmt"
	"math"
	"slices"
	"strconv"

	"lockstep/internal/data/annotation"
	"lockstep/internal/engine/expr"
)

// Aligned returns values that are to meet, in a form in which the same stored value stands for the same thing in all.
func Aligned(values ...*expr.Expr) ([]*expr.Expr, error) {
	if err := checkRatios(values); err != nil {
		return nil, err
	}
	values, err := convertedByHand(inOneCalendar(inOneEnum(values)))
	if err != nil {
		return nil, err
	}
	if values, err = inOneUnit(values); err != nil {
		return nil, err
	}
	values = countingUnits(values)
	var all *annotation.Column
	for _, v := range values {
		switch c := Of(v); {
		case !hasSay(v):
		case all == nil:
			all = c
		default:
			if err := annotation.Alike(all, c); err != nil {
				return nil, fmt.Errorf("%w, or cast them to use the stored values", err)
			}
			all = annotation.United(all, c, false)
		}
	}
	isNoCode := func(v *expr.Expr) bool {
		c, ok := v.Constant()
		return v.Type.Kind == expr.Varchar || all.IsWideInteger() && ok && !c.Null
	}
	if all != nil && all.IsCoded() && slices.ContainsFunc(values, isNoCode) {
		return nil, coded(all)
	}
	return values, nil
}

func coded(c *annotation.Column) error {
	return fmt.Errorf("%v, and this would use the number or the bytes that store it: if that is meant, first cast it to BIGINT or BLOB", c)
}

// inOneEnum makes text of DuckDB's ENUMs, as DuckDB does, unless all values have the same categories.
func inOneEnum(values []*expr.Expr) []*expr.Expr {
	return mapped(values, func(v *expr.Expr) *expr.Expr {
		enum := Of(v).Enum()
		differs := func(other *expr.Expr) bool {
			categories, _ := Of(other).Categories() // An order that is not known is another.
			return other.Type.Kind != expr.Null && !slices.Equal(categories, enum)
		}
		if enum != nil && slices.ContainsFunc(values, differs) {
			return with(v, Of(v).Loosened())
		}
		return v
	})
}

// inOneCalendar leaves values in Spark's old calendar if all others are of their type, and suit it.
func inOneCalendar(values []*expr.Expr) []*expr.Expr {
	i := slices.IndexFunc(values, func(v *expr.Expr) bool { return Of(v).HasLegacyCalendar() })
	if i < 0 {
		return values
	}
	t := values[i].Type
	differs := func(v *expr.Expr) bool {
		// A date from 1582 to 1899 is old only once it is a timestamp.
		if v.Literal || v.Type.Kind == expr.Null || v.Type.Kind == expr.Date && isConstant(v) && !Of(v).HasProlepticCalendar() {
			if cast, err := expr.Cast(v, t); err == nil {
				v = with(cast, nil)
			}
		}
		return !v.Type.Equal(t) && (t.Kind == expr.Date || !isConstant(v)) || Of(v).HasProlepticCalendar() || annotation.Alike(Of(values[i]), Of(v)) != nil
	}
	if !slices.ContainsFunc(values, differs) {
		return mapped(values, besideComputed(values))
	}
	return mapped(values, proleptic)
}

// besideComputed returns what gives one calendar to values of which some are in Spark's old one, and others may be computed.
// If converting the first could fail, they stay, and the job fails only if a computed one is old.
func besideComputed(values []*expr.Expr) func(*expr.Expr) *expr.Expr {
	meanings := mapped(values, Of)
	if slices.ContainsFunc(meanings, (*annotation.Column).IsOfAnyAge) && !slices.ContainsFunc(meanings, func(c *annotation.Column) bool { return !c.IsConvertible() }) {
		return proleptic
	}
	return func(v *expr.Expr) *expr.Expr {
		if !Of(v).IsOfAnyAge() {
			return v
		}
		return with(expr.Proleptic(v, expr.NothingOld), Of(v).Undated())
	}
}

// convertedByHand takes a scaled duration for a number in the unit of what it meets, as in ms / 1000 = s.
func convertedByHand(values []*expr.Expr) ([]*expr.Expr, error) {
	i := slices.IndexFunc(values, func(v *expr.Expr) bool { return Of(v).IsScaled() })
	if i < 0 {
		return values, nil
	}
	scaled, target := Of(values[i]), annotation.Plain
	differs := func(v *expr.Expr) bool {
		return hasSay(v) && !isInAnyUnit(v) && (!isSpan(v) || Of(v).Unit() != scaled.Unit())
	}
	if !slices.ContainsFunc(values, differs) {
		return values, nil
	}
	for _, v := range values {
		switch c := Of(v); {
		case !c.IsSpan(), c.IsScaled() && c.Unit() == scaled.Unit():
		case !annotation.ScaledToOneUnit(scaled, c):
			return nil, fmt.Errorf("%v and %v, and it is not clear whether a factor converts their units: cast both to BIGINT and convert them", scaled, c)
		case !c.IsScaled():
			target = c.Loosened().Scaled(1)
		}
	}
	return mapped(values, func(v *expr.Expr) *expr.Expr {
		if Of(v).IsScaled() {
			return with(v, target)
		}
		return v
	}), nil
}

// inOneUnit gives durations the finest of their units.
func inOneUnit(values []*expr.Expr) ([]*expr.Expr, error) {
	finest := annotation.Plain
	for _, v := range values {
		if unit := Of(v).Unit(); unit > 0 && (finest.Unit() == 0 || unit < finest.Unit()) {
			finest = Of(v)
		}
	}
	values = slices.Clone(values)
	for i, v := range values {
		c := Of(v)
		if c.Unit() == 0 || annotation.Alike(finest, c) == nil {
			continue
		}
		if factor := int64(c.Unit() / finest.Unit()); factor > 1 {
			if slices.ContainsFunc(values, func(v *expr.Expr) bool { return isInAnyUnit(v) || Of(v).IsScaled() }) {
				return nil, fmt.Errorf("%v and %v, so it is not clear what a number beside both counts: use it with one at a time", c, finest)
			}
			n, _ := expr.Number(strconv.FormatInt(factor, 10))
			var err error
			if v, err = expr.Call(expr.OpMultiply, v, n); err != nil {
				return nil, err
			}
		}
		values[i] = with(v, finest.Loosened())
		if c.IsScaled() {
			values[i] = with(v, Of(values[i]).Scaled(math.NaN()))
		}
	}
	return values, nil
}

// countingUnits makes durations of the numbers that count the units of those beside them.
func countingUnits(values []*expr.Expr) []*expr.Expr {
	i := slices.IndexFunc(values, isSpan)
	return mapped(values, func(v *expr.Expr) *expr.Expr {
		if i < 0 || !hasSay(v) || v.Type.Kind == expr.Varchar {
			return v
		}
		if unit := Of(v).Counted(); !isInAnyUnit(v) && (unit == 0 || unit != Of(values[i]).Unit()) {
			return v
		}
		return with(v, Of(values[i]).Loosened())
	})
}

// United returns the meaning of a column of some type that has the values that Aligned returned.
func United(t expr.Type, values ...*expr.Expr) (*annotation.Column, error) {
	isBignum := func(v *expr.Expr) bool { return v.Type.Kind == expr.Varchar && Of(v).IsBignum() }
	isText := func(v *expr.Expr) bool {
		return v.Type.Kind == expr.Varchar && hasSay(v) && Of(v).Literals() == nil && !isBignum(v)
	}
	if i := slices.IndexFunc(values, isBignum); i >= 0 && !slices.ContainsFunc(values, isText) {
		return Of(values[i]).Padded(), nil
	}
	var all *annotation.Column
	var rest []*expr.Expr
	for _, v := range values {
		c := Of(v)
		if !hasSay(v) || c.Literals() != nil {
			rest = append(rest, v)
			continue
		}
		if v.Type.Kind != t.Kind && t.Kind == expr.Varchar {
			text, err := Cast(v, t)
			if err != nil {
				return nil, err
			}
			c = Of(text)
		}
		if all == nil {
			all = c
		}
		if err := annotation.CheckUnited(all, c); err != nil {
			return nil, err
		}
		if same := v.Type.Equal(t); all != c || !same {
			all = annotation.United(all, c, same)
		}
	}
	if all == nil {
		literals := slices.Compact(slices.Sorted(slices.Values(slices.Concat(mapped(rest, literalsOf)...))))
		if t.Kind != expr.Varchar || slices.ContainsFunc(rest, func(v *expr.Expr) bool { return !Of(v).IsNull() && literalsOf(v) == nil }) {
			literals = nil
		}
		if all = annotation.Plain.InAnyUnit().OfLiterals(literals); !slices.ContainsFunc(rest, func(v *expr.Expr) bool { return !Of(v).IsNull() }) {
			return annotation.Nulls, nil
		}
	}
	for _, v := range rest {
		all = admitting(all, t, v)
	}
	return all.Chosen(), nil
}

// admitting returns the meaning of a column of some type once it also has a NULL or a constant.
func admitting(c *annotation.Column, t expr.Type, v *expr.Expr) *annotation.Column {
	for _, text := range Of(v).Literals() {
		c = admitting(c, t, expr.String(text))
	}
	if cast, err := expr.Cast(v, t); err == nil {
		v = cast
	}
	switch constant, ok := v.Constant(); {
	case !ok || constant.Null:
		return c.Padded()
	case constant.Old:
		return c.Loosened().Proleptic()
	case t.HasDates() || t.Kind == expr.Time || c.IsSpan():
		return c.Loosened()
	case t.Kind == expr.Varchar: // With a string that is known not to be among its categories, it is plain text.
		if categories, err := c.Categories(); err == nil && categories != nil && !slices.Contains(categories, constant.Text) || c.IsBignum() {
			return c.Loosened()
		}
	}
	return c
}

// oneOf builds an expression that has one of some values in each row.
func oneOf(values []*expr.Expr, build func([]*expr.Expr) (*expr.Expr, error)) (*expr.Expr, error) {
	values, err := Aligned(values...)
	if err != nil {
		return nil, err
	}
	e, err := build(values)
	if err != nil {
		return nil, err
	}
	c, err := United(e.Type, values...)
	return with(e, c), err
}

// Case is expr.Case.
func Case(args ...*expr.Expr) (*expr.Expr, error) {
	if args = slices.Clone(args); len(args)%2 == 0 {
		args = append(args, expr.NullValue())
	}
	place := func(result int) int { return min(2*result+1, len(args)-1) }
	results := make([]*expr.Expr, len(args)/2+1)
	for i := range results {
		results[i] = args[place(i)]
	}
	return oneOf(results, func(results []*expr.Expr) (*expr.Expr, error) {
		for i, result := range results {
			args[place(i)] = result
		}
		return expr.Case(args...)
	})
}

func mapped[A, B any](all []A, f func(A) B) []B {
	results := make([]B, len(all))
	for i, a := range all {
		results[i] = f(a)
	}
	return results
}
