package meaning

import (
	"fmt"
	"math"
	"slices"
	"strconv"

	"lockstep/internal/data/annotation"
	"lockstep/internal/engine/expr"
)

// Call is expr.Call. It goes by the treatment in the function's entry.
func Call(op expr.Op, args ...*expr.Expr) (*expr.Expr, error) {
	op = expr.Overload(op, args)
	f, _ := expr.Function(op)
	switch f.Meaning {
	case expr.Maps:
		return nil, fmt.Errorf("write %s", f.Usage)
	case expr.Expands:
		return expr.Builder{Call: Call, Case: Case, Extract: Extract}.Expand(op, args...)
	case expr.Ignores:
		return expr.Call(op, args...)
	case expr.Equates:
		return test(op, besideRecentDates(args), equatable)
	case expr.Orders:
		return test(op, besideRecentDates(args), sortable)
	case expr.MatchesPrefix:
		return test(op, args, collated(folded))
	case expr.MatchesPattern:
		return test(op, args, collated(lowered))
	case expr.PicksExtreme:
		return extreme(op, args)
	case expr.PicksOne:
		return oneOf(args, func(values []*expr.Expr) (*expr.Expr, error) { return expr.Call(op, values...) })
	case expr.Collects:
		args = slices.Clone(args)
		if err := asElements(args); err != nil {
			return nil, err
		}
		e, err := expr.Call(op, args...)
		if err != nil {
			return nil, err
		}
		return computed(e, args...), nil
	case expr.TakesPart:
		return part(expr.Call(op, args...))
	case expr.Computes, expr.Searches, expr.Adds, expr.Multiplies, expr.Divides, expr.KeepsUnit:
		return compute(f, args)
	}
	return nil, untreated(op)
}

// Map calls a function with a list and a lambda, whose body reads an element and its position as columns.
func Map(op expr.Op, list, body, element, position *expr.Expr) (*expr.Expr, error) {
	f, _ := expr.Function(op)
	if f.Meaning != expr.Maps {
		return nil, fmt.Errorf("%s takes no lambda", op)
	}
	results := []*expr.Expr{body}
	if err := asElements(results); err != nil {
		return nil, err
	}
	e, err := expr.Call(op, list, expr.Lambda(results[0], element, position))
	switch {
	case err != nil:
		return nil, err
	case f.Name == expr.OpFilter:
		return As(e, list), nil
	}
	return computed(e, results...), nil
}

// Reduce is Map for list_reduce. first is the value with which it begins, if it has one.
func Reduce(list, body, soFar, element, position *expr.Expr, first ...*expr.Expr) (*expr.Expr, error) {
	results := append([]*expr.Expr{body}, first...)
	if len(first) == 0 {
		results = append(results, element)
	}
	if err := asElements(results); err != nil {
		return nil, err
	}
	e, err := expr.Call(expr.OpReduce, append([]*expr.Expr{list, expr.Reduction(results[0], soFar, element, position)}, results[1:1+len(first)]...)...)
	if err != nil {
		return nil, err
	}
	return computed(e, results...), nil
}

func untreated(op expr.Op) error {
	return fmt.Errorf("%s is not supported, since it is not known what it does with a value's meaning", op)
}

// compute is Call for a function that makes a new value.
func compute(f expr.Entry, args []*expr.Expr) (*expr.Expr, error) {
	op := f.Name
	if ratio := ratioOf(op, args); ratio != nil {
		e, err := expr.Call(op, args...)
		if err != nil {
			return nil, err
		}
		return with(e, ratio), nil
	}
	if slices.ContainsFunc(args, isSpan) {
		return ofSpans(f, args)
	}
	for _, arg := range args {
		if c := Of(arg); c.IsCoded() && arg.Type.Kind != expr.List {
			return nil, coded(c)
		} else if c.Collation() != "" && f.Meaning == expr.Searches {
			return nil, c.CheckEqualAsStored()
		}
	}
	args = mapped(args, proleptic)
	e, err := expr.Call(op, args...)
	if err != nil {
		return nil, err
	}
	return counting(f, made(e, args), args), nil
}

// counting gives a result the unit that its operands count, if it is their sum or has a constant factor, as in mean + 3 * deviation.
func counting(f expr.Entry, e *expr.Expr, args []*expr.Expr) *expr.Expr {
	others := slices.DeleteFunc(slices.Clone(args), isConstant)
	switch {
	case len(others) == 0 || Of(others[0]).Counted() == 0:
		return e
	case f.Meaning == expr.Adds && Of(others[0]).Counted() == Of(others[len(others)-1]).Counted():
	case len(others) == 1 && (f.Meaning == expr.Multiplies || others[0] == args[0] && (f.Meaning == expr.Divides || f.Meaning == expr.KeepsUnit)):
	default:
		return e
	}
	return with(e, Of(e).Counting(Of(others[0]).Counted()))
}

// made is computed, but a string also keeps the collation of those that it is made from.
func made(e *expr.Expr, from []*expr.Expr) *expr.Expr {
	if i := slices.IndexFunc(from, func(v *expr.Expr) bool { return Of(v).Collation() != "" }); i >= 0 && e.Type.Kind == expr.Varchar {
		return with(e, Of(from[i]).Loosened())
	}
	return computed(e, from...)
}

// besideRecentDates spares a timestamp the change of its calendar, which can fail, if it is only cast and then
// compared with constants from 1900 on. An old one comes before those in both calendars.
func besideRecentDates(args []*expr.Expr) []*expr.Expr {
	others := slices.DeleteFunc(slices.Clone(args), func(arg *expr.Expr) bool {
		instant, err := expr.Cast(arg, expr.Type{Kind: expr.Timestamp})
		if err != nil {
			return false
		}
		c, ok := instant.Constant()
		return ok && !c.Old
	})
	if len(others) != 1 || others[0].Op != expr.OpCast || !others[0].Type.HasDates() || others[0].Args[0].Op != expr.OpProleptic {
		return args
	}
	stored := with(others[0], Of(others[0]).Undated())
	stored.Args = others[0].Args[0].Args
	args = slices.Clone(args)
	args[slices.Index(args, others[0])] = stored
	return args
}

// computed gives its meaning to a value that is made from some others. A time keeps their calendar, and their zone if it has one.
func computed(e *expr.Expr, from ...*expr.Expr) *expr.Expr {
	c := annotation.Computed(mapped(from, Of)...)
	for _, v := range from {
		if isZoned(e) && isZoned(v) {
			c = Of(v).Loosened()
			break
		}
		if e.Type.HasDates() && Of(v).HasProlepticCalendar() {
			c = c.Proleptic()
		}
	}
	if !slices.ContainsFunc(from, func(v *expr.Expr) bool { return !isSpan(v) && !isInAnyUnit(v) }) { // Only a cast brings a duration here.
		c = c.InAnyUnit()
	}
	if e.Type.HasDates() && hasSay(e) {
		c = c.OfAnyAge()
	}
	return with(e, c)
}

func isZoned(e *expr.Expr) bool {
	return e.Type.Kind == expr.TimestampTZ || e.Type.Kind == expr.TimestampTZNS
}

func isSpan(e *expr.Expr) bool { return Of(e).IsSpan() }

// ofSpans is Call for operands of which some are durations. A constant that is added to one counts its units.
func ofSpans(f expr.Entry, args []*expr.Expr) (_ *expr.Expr, err error) {
	op := f.Name
	var ratio *annotation.Column
	first, last := isSpan(args[0]), isSpan(args[len(args)-1])
	switch divides := isDivision(op); {
	case f.Meaning == expr.Adds, divides && first && last:
		if divides {
			ratio = annotation.Plain
		}
		if args, err = Aligned(args...); err != nil {
			return nil, err
		}
		if !slices.ContainsFunc(args, isSpan) { // They were converted by hand.
			return Call(op, args...)
		}
	case divides && last: // a rate for each of its units
		ratio = annotation.Plain
	case divides, f.Meaning == expr.Multiplies && first != last, f.Meaning == expr.KeepsUnit && first:
	case !slices.ContainsFunc(args, func(v *expr.Expr) bool { return isSpan(v) && !Of(v).IsScaled() }): // Those are numbers.
		return Call(op, mapped(args, asNumber)...)
	default:
		return nil, coded(Of(args[slices.IndexFunc(args, isSpan)]))
	}
	e, err := expr.Call(op, args...)
	if err != nil {
		return nil, err
	}
	span := args[slices.IndexFunc(args, isSpan)]
	switch {
	case e.Type.HasDates(): // It would be taken for days.
		return nil, coded(Of(span))
	case ratio != nil:
		return with(e, ratio), nil
	}
	c := Of(span)
	for i, arg := range args {
		switch {
		case i == slices.Index(args, span):
		case isSpan(arg):
			c = c.Plus(Of(arg))
		case f.Meaning == expr.Multiplies:
			c = c.Scaled(factor(arg))
		case isDivision(op):
			c = c.Scaled(1 / factor(arg))
		}
	}
	if e.Rounds() {
		c = c.Truncated()
	}
	return like(with(span, c), e), nil
}

func asNumber(e *expr.Expr) *expr.Expr {
	if isSpan(e) {
		return computed(e, e)
	}
	return e
}

// factor returns a constant's value, and NaN for anything else.
func factor(e *expr.Expr) float64 {
	if text, err := expr.Cast(e, expr.Type{Kind: expr.Varchar}); err == nil {
		c, _ := text.Constant()
		if x, err := strconv.ParseFloat(c.Text, 64); err == nil {
			return x
		}
	}
	return math.NaN()
}

// like returns a number as a duration in the units of another. A whole number also gets its width, without which no reader would take it for one.
// A sum keeps its 128 bits until it is written: see Narrowed.
func like(span, number *expr.Expr) *expr.Expr {
	if number.Type.IsInteger() && number.Type.Kind != expr.HugeInt && span.Type.IsInteger() && !Of(span).IsScaled() {
		number = must(expr.Cast(number, span.Type))
	}
	return with(number, Of(span).Loosened())
}

// Cast is expr.Cast. A cast to a number, or to the type that stores a value, is the way to ask for the stored value.
func Cast(e *expr.Expr, to expr.Type) (*expr.Expr, error) { return castBy(expr.Cast, e, to) }

// TryCast is expr.TryCast.
func TryCast(e *expr.Expr, to expr.Type) (*expr.Expr, error) { return castBy(expr.TryCast, e, to) }

func castBy(build func(*expr.Expr, expr.Type) (*expr.Expr, error), e *expr.Expr, to expr.Type) (*expr.Expr, error) {
	if c := Of(e); to.Kind == expr.Varchar && (c.IsCoded() || c.IsSpan() && !c.IsScaled()) {
		return nil, coded(c)
	}
	if to.Kind == expr.Varchar && e.Type.Children != nil {
		return Call(expr.OpSpell, e)
	}
	e = proleptic(e)
	cast, err := build(e, to)
	if err != nil {
		return nil, err
	}
	if e.Type.Kind == expr.Varchar && to.Kind == expr.Date && hasSay(e) { // Text may name any day.
		return with(cast, annotation.Plain.Proleptic()), nil
	}
	return computed(cast, e), nil
}

// Extract is expr.Extract.
func Extract(name string, e *expr.Expr) (*expr.Expr, error) {
	return expr.Extract(name, proleptic(e))
}
