package expr

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"

	"lockstep/internal/data/columnar"
)

// Cast returns CAST(e AS to). The result is never a Literal, so a cast to e's own type makes an ordinary value of one.
func Cast(e *Expr, to Type) (*Expr, error) {
	switch {
	case e.Op == OpNull:
		return &Expr{Op: OpNull, Type: to}, nil
	case e.Literal && (e.Type.Equal(to) || e.fits(to.Kind)):
		return constant(to, e.Text), nil
	case e.Type.Equal(to):
		return e, nil
	case !castable(e.Type, to):
		return nil, fmt.Errorf("a cast from %v to %v is not supported", e.Type, to)
	}
	return &Expr{Op: OpCast, Type: to, Args: []*Expr{e}}, nil
}

// TryCast returns TRY_CAST(e AS to), which is NULL where the cast would fail.
func TryCast(e *Expr, to Type) (*Expr, error) {
	cast, err := Cast(e, to)
	if err != nil || cast == e || cast.Op != OpCast || !castMayFail(e.Type, to) {
		return cast, err
	}
	cast.Op = OpTryCast
	return cast, nil
}

func castable(from, to Type) bool {
	switch f, t := from.Kind, to.Kind; {
	case f == Null, from.Equal(to):
		return true
	case from.Variant || to.Variant:
		return false
	case f >= Interval || t >= Interval:
		return f == t && f.isNested() && slices.EqualFunc(from.Names, to.Names, columnar.SameName) && slices.EqualFunc(from.Children, to.Children, castable)
	case to.JSON: // Of other values, DuckDB's JSON is not their text.
		return f == Varchar || f == Boolean || f.isInteger()
	case f == Varchar || t == Varchar:
		return true
	case f.hasDate():
		return t.hasDate() || t == Time && (f == Timestamp || f == TimestampNS)
	default:
		return f <= Double && t <= Double || f.isTimeOfDay() && t.isTimeOfDay()
	}
}

func castAll(to Type, args []*Expr) (cast []*Expr, err error) {
	cast = make([]*Expr, len(args))
	for i, arg := range args {
		if cast[i], err = Cast(arg, to); err != nil {
			return nil, err
		}
	}
	return cast, nil
}

// Condition returns e as the condition of a WHERE, ON, HAVING or FILTER.
func Condition(e *Expr) (*Expr, error) { return Cast(e, Type{Kind: Boolean}) }

// fits reports whether e is the literal of a whole number that a kind of integer holds.
func (e *Expr) fits(k Kind) bool {
	if !e.Literal || !e.Type.Kind.isInteger() || !k.isInteger() {
		return false
	}
	var err error
	if k.isUnsigned() {
		_, err = strconv.ParseUint(e.Text, 10, 8<<(k-UTinyInt))
	} else if k != HugeInt {
		_, err = strconv.ParseInt(e.Text, 10, 8<<(k-TinyInt))
	}
	return err == nil
}

// widens reports whether DuckDB casts one kind to another unasked.
func widens(from, to Kind) bool {
	switch {
	case from == to, from == Null:
		return true
	case from.isUnsigned() && to.isInteger() && !to.isUnsigned():
		return to-TinyInt > from-UTinyInt
	case from.isNumber():
		return to.isNumber() && to > from && (from.isUnsigned() || !to.isUnsigned())
	}
	return (from == Date || from == Timestamp || from == TimestampTZ) && to.hasDate() && to > from
}

// never is the cost of a cast that is not made unasked.
const never = math.MaxInt32

// castCost is what DuckDB charges for passing e as a kind. Of a function's overloads it takes the cheapest.
// Unlike there, a string is never passed as anything else.
func castCost(e *Expr, to Kind) int {
	const usual, unusual, literalDiscount = 101, 110, 90
	cost := unusual
	if i := slices.Index([]Kind{BigInt, Integer, HugeInt, Double, Decimal}, to); i >= 0 {
		cost = usual + i
	}
	switch from := e.Type.Kind; {
	case from == to:
		return 0
	case from == Null && to > Date: // DuckDB cannot choose among them.
		return never
	case e.fits(to):
		return cost - literalDiscount
	case widens(from, to):
		return cost
	}
	return never
}

// Unify casts expressions to the one type that they have as results of a CASE or of coalesce.
// For the columns of a UNION ALL, use Common.
func Unify(args ...*Expr) ([]*Expr, error) { return unify(OpCase, args) }

// Common returns the type of a column of a UNION ALL whose parts have the given types.
func Common(a, b Type) (Type, error) {
	if t, ok := common(a, b); ok {
		return t, nil
	}
	text := Type{Kind: Varchar, JSON: a.JSON || b.JSON}
	becomesText := func(t Type) bool { return castable(t, text) && t.Kind != Blob && t.Kind != UUID }
	if (a.Kind == Varchar || b.Kind == Varchar) && becomesText(a) && becomesText(b) {
		return text, nil
	}
	return Type{}, mismatch(a, b)
}

var errInterval = errors.New("an interval can only be added to a date or a timestamp, or subtracted from one")

func mismatch(a, b Type) error {
	if a.Variant || b.Variant {
		return errors.New("a VARIANT goes only with another that is shredded alike: write both as one file, or without shredding")
	}
	if a.Kind.isNested() || b.Kind.isNested() { // No CAST takes these.
		return fmt.Errorf("%v and %v have no common type; use their members or elements", a, b)
	}
	return fmt.Errorf("%v and %v have no common type; CAST one of them", a, b)
}

// unify casts the operands of op to one type. In a test for equality, any string is cast to the type of the other side.
func unify(op Op, args []*Expr) ([]*Expr, error) {
	equality := op == OpEqual || op == OpNotEqual || op == OpIn || op == OpDistinct
	args = besideJSON(args)
	all := args[0] // stands for those so far
	for _, arg := range args[1:] {
		yields := func(a, b *Expr) bool {
			return a.Type.Kind == Varchar && (a.Literal || equality) && b.Type.Kind != Null || !b.Literal && a.fits(b.Type.Kind) ||
				equality && a.Type.Kind == Boolean && b.Type.Kind.isNumber()
		}
		t, ok := common(all.Type, arg.Type)
		switch {
		case t.Kind == Varchar && ok && op == OpCase:
		case t.Kind == Varchar && ok: // JSON compares as its text does, so other text need not spell it.
			t.JSON = all.Type.JSON && arg.Type.JSON
		case yields(all, arg):
			t = arg.Type
		case yields(arg, all):
			t = all.Type
		case !ok:
			return nil, mismatch(all.Type, arg.Type)
		case t.Kind == Decimal && op != OpCase: // A comparison would rather fail than round.
			t.Scale = max(all.Type.Scale, arg.Type.Scale)
		}
		all = &Expr{Type: t}
	}
	if all.Type.Kind == Interval {
		return nil, errInterval
	}
	return castAll(all.Type, args)
}

func common(a, b Type) (_ Type, ok bool) {
	if a.Kind > b.Kind {
		a, b = b, a
	}
	switch {
	case a.Kind == Null, a.Kind == Boolean && b.Kind.isInteger():
		return b, true
	case a.Kind.isExact() && b.Kind == Decimal:
		whole, scale := max(a.wholeDigits(), b.wholeDigits()), max(a.Scale, b.Scale)
		if a.Kind == Decimal {
			scale = min(scale, mostDigits-whole)
		}
		return decimal(min(whole+scale, mostDigits), scale), true
	case a.Kind == b.Kind && a.Kind.isNested() && !a.Variant && !b.Variant:
		if !slices.Equal(a.Required, b.Required) {
			a.Required = nil
		}
		ok, a.Children = slices.EqualFunc(a.Names, b.Names, columnar.SameName), slices.Clone(a.Children)
		for i := 0; ok && i < len(a.Children); i++ {
			a.Children[i], ok = common(a.Children[i], b.Children[i])
		}
		return a, ok
	case a.Kind == Varchar && b.Kind == Varchar:
		return Type{Kind: Varchar, JSON: a.JSON || b.JSON}, true
	case a.Kind == b.Kind:
		return a, a.Equal(b)
	case widens(a.Kind, b.Kind):
		return b, true
	case a.Kind.isInteger() && b.Kind.isUnsigned():
		return Type{Kind: max(a.Kind, SmallInt+b.Kind-UTinyInt)}, true
	}
	return a, false
}
