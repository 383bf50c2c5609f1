// Package meaning builds expressions of values that mean more than their stored type says: durations, zoned times,
// dates in Spark's old calendar, ordered categories, strings with a collation, variants, geometries and the like.
//
// It has a function for each of package expr's that takes operands, and one rule. Whatever passes a value on keeps its
// meaning. Whatever compares, unites or computes first brings its operands into a form in which the kernels, which
// know nothing of meanings, are right. If there is no such form, it refuses. See journal/meaning-in-the-type.md.
//
//	unite.go     values that meet, and those that become one column
//	compare.go   equality and order
//	stored.go    the comparisons that a filter can make on stored values
//	compute.go   functions and casts
//	aggregate.go aggregates
//	ratio.go     ratios of durations in different units
//	output.go    the form in which a result is stored
package meaning

import (
	"cmp"
	"context"
	"fmt"

	"lockstep/internal/data/annotation"
	"lockstep/internal/data/table"
	"lockstep/internal/engine/expr"
)

// TypesOf returns the types of a table's columns, with their meanings. Those can be used for as long as ctx lasts.
func TypesOf(ctx context.Context, t *table.Table) []expr.Type {
	types := expr.TypesOf(t.Schema)
	for i, c := range t.Meanings(ctx) {
		types[i] = types[i].WithMeaning(c)
	}
	return types
}

// Of returns what e's values mean.
func Of(e *expr.Expr) *annotation.Column {
	if e.Op == expr.OpNull {
		return annotation.Nulls
	}
	if e.Type.HasDates() {
		if c, _ := e.Constant(); c.Old {
			return annotation.Plain.Proleptic()
		}
	}
	return cmp.Or(e.Type.Meaning(), annotation.Plain)
}

// TypeOf returns the type of a column that has e's values.
func TypeOf(e *expr.Expr) expr.Type {
	if isInAnyUnit(e) {
		return e.Type.WithMeaning(Of(e).InAnyUnit().OfLiterals(literalsOf(e)))
	}
	return e.Type.WithMeaning(Of(e))
}

// literalsOf returns all the strings that e can be, if the query's text has them.
func literalsOf(e *expr.Expr) []string {
	if c, ok := e.Constant(); ok && !c.Null && e.Type.Kind == expr.Varchar {
		return []string{c.Text}
	}
	return Of(e).Literals()
}

func with(e *expr.Expr, c *annotation.Column) *expr.Expr {
	meant := *e
	meant.Type = e.Type.WithMeaning(c)
	return &meant
}

func isConstant(e *expr.Expr) bool {
	_, ok := e.Constant()
	return ok
}

// hasSay reports whether e has a meaning that other values must share to meet it. A NULL or a constant takes on theirs.
func hasSay(e *expr.Expr) bool { return e.Type.Kind != expr.Null && !Of(e).IsNull() && !isConstant(e) }

// isInAnyUnit reports whether e counts the units of a duration that it meets. It does if it is made of constants and of durations that were cast to numbers.
func isInAnyUnit(e *expr.Expr) bool {
	c, ok := e.Constant()
	return ok && !c.Null || Of(e).IsInAnyUnit()
}

// Padded returns e as it is where it may also be NULL.
func Padded(e *expr.Expr) *expr.Expr { return with(e, Of(e).Padded()) }

// IsPlain reports whether a value means only what its type says.
func IsPlain(e *expr.Expr) bool { return asElements([]*expr.Expr{e}) == nil }

// As returns e with the meaning of another expression, whose values it has.
func As(e, other *expr.Expr) *expr.Expr { return with(e, Of(other)) }

// Member is expr.Member. That of a map is the value of a key.
func Member(e *expr.Expr, name string) (*expr.Expr, error) {
	if e.Type.Kind == expr.Map {
		return Call(expr.OpElement, e, expr.String(name))
	}
	return part(expr.Member(e, name))
}

// MemberAt is expr.MemberAt.
func MemberAt(e *expr.Expr, i int) (*expr.Expr, error) { return part(expr.MemberAt(e, i), nil) }

// part gives a member or an element its share of the meaning of the whole.
func part(e *expr.Expr, err error) (*expr.Expr, error) {
	if err != nil || e.Type.Kind == expr.Null {
		return e, err
	}
	whole := e.Args[0]
	if Of(whole).IsVariant() {
		return nil, fmt.Errorf("%v, and those can only be passed on: write what is needed of it as a column of its own", Of(whole))
	}
	c := Of(whole).Element()
	if e.Op == expr.OpMember {
		c = Of(whole).Member(whole.Type.Names[e.Index])
	}
	if !e.Type.HasDates() {
		c = c.Undated()
	}
	return with(e, c), nil
}

// proleptic returns e in the calendar of SQL.
func proleptic(e *expr.Expr) *expr.Expr {
	c := Of(e)
	switch {
	case !c.HasLegacyCalendar():
		return e
	case c.LegacyZone() != "":
		return with(expr.Proleptic(e, expr.OldTimes(c.LegacyZone()), sparedLeaves(e.Type, c)...), c.Proleptic())
	case e.Type.Kind == expr.Date || e.Type.Children != nil:
		return with(expr.Proleptic(e, expr.NoOldTimes, sparedLeaves(e.Type, c)...), c.Proleptic())
	}
	return with(expr.Proleptic(e, expr.NoOldTimes), c.Undated())
}

// sparedLeaves says of each leaf of a type whether it is in the calendar of SQL already.
func sparedLeaves(t expr.Type, c *annotation.Column) (spared []bool) {
	if t.Children == nil {
		return []bool{!c.HasLegacyCalendar()}
	}
	children := t.Children
	if t.Kind == expr.Map {
		children = children[0].Children
	}
	for i, child := range children {
		own := c.Child(i)
		if t.Kind == expr.Struct {
			own = c.Member(t.Names[i])
		}
		spared = append(spared, sparedLeaves(child, own)...)
	}
	return spared
}
