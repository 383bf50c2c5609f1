package expr

import (
	"slices"
	"strconv"

	"lockstep/internal/data/columnar"
)

// OpTrueIfFails is true where its operand is true or fails. Only Lenient makes it.
const OpTrueIfFails Op = "true if it fails"

// MayFail is false only if no row can make e fail.
func (e *Expr) MayFail() bool {
	fails, constant := e.mayFail()
	return fails && (!constant || e.constantFails())
}

func (e *Expr) constantFails() bool {
	_, err := fold(e)
	return err != nil
}

// mayFail leaves it to the node above a constant to try it, so that each is computed once.
func (e *Expr) mayFail() (fails, constant bool) {
	var doubtful []*Expr
	fails, constant = e.function().fails(e), e.Op != OpColumn && e.Op != OpLambda && !e.isParameter()
	for _, arg := range e.Args {
		argFails, argIsConstant := arg.mayFail()
		if argFails && argIsConstant {
			doubtful = append(doubtful, arg)
		}
		fails, constant = fails || argFails && !argIsConstant, constant && argIsConstant
	}
	if constant {
		return fails || doubtful != nil, true
	}
	return e.Op != OpTrueIfFails && (fails || slices.ContainsFunc(doubtful, (*Expr).constantFails)), false
}

// unlessPositive is true unless all operands but the first are constants from 1 to 2^31.
func unlessPositive(e *Expr) bool {
	return slices.ContainsFunc(e.Args[1:], func(arg *Expr) bool {
		n, err := strconv.ParseInt(arg.Text, 10, 32)
		return arg.Op != OpConstant || err != nil || n <= 0
	})
}

func unlessFloat(e *Expr) bool { return !e.Args[0].Type.Kind.isFloat() }

func castMayFail(from, to Type) bool {
	f, t := from.Kind, to.Kind
	switch {
	case f == Null:
		return false
	case t == Varchar:
		return to.JSON
	case t == Decimal:
		return !f.isExact() || f == HugeInt || to.Scale < from.Scale || to.wholeDigits() < from.wholeDigits()
	}
	return !f.isNumber() || !widens(f, t)
}

// Lenient returns a condition that cannot fail, and agrees with another wherever that does not fail.
// It can thus filter rows that the other must not be given, ahead of the other.
func Lenient(condition *Expr) *Expr {
	if !condition.MayFail() {
		return condition
	}
	return test(OpTrueIfFails, condition)
}

// trueIfFails takes the rows one by one if any fails, so that a row's result never depends on its neighbours.
func trueIfFails(condition kernel) kernel {
	out := new(vector)
	condition = strict(Type{Kind: Boolean}, isTrue, condition)
	return func(columns []columnar.Column, rows []int32) (all *vector) {
		if try(func() { all = condition(columns, rows) }) == nil {
			return all
		}
		out.reset(Boolean, len(rows))
		for i := range rows {
			if try(func() { out.ints[i] = condition(columns, rows[i:i+1]).ints[0] }) != nil {
				out.ints[i] = 1
			}
		}
		return out
	}
}

// AsDates returns e with no cast where a date is compared with a constant midnight, such as another date plus an interval.
// That cast takes time, and may fail.
func (e *Expr) AsDates() *Expr {
	return e.Rewrite(func(e *Expr) *Expr {
		for i := 0; i < 2 && outcomes[e.Op] != 0; i++ {
			cast := e.Args[i]
			if cast.Op != OpCast || cast.Type.Kind != Timestamp || cast.Args[0].Type.Kind != Date {
				continue
			}
			if v, err := fold(e.Args[1-i]); err == nil && !v.isNull(0) && v.ints[0]%ticksInDay(Timestamp) == 0 {
				args := make([]*Expr, 2)
				args[i], args[1-i] = cast.Args[0], must(Cast(e.Args[1-i], cast.Args[0].Type))
				return test(e.Op, args...)
			}
		}
		return nil
	})
}
