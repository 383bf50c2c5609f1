package meaning

import (
	"errors"
	"slices"

	"lockstep/internal/engine/expr"
)

// CheckAsStored refuses the comparison of a column with some constants, unless it can be made on the stored values.
func CheckAsStored(op expr.Op, column *expr.Expr, constants ...*expr.Expr) error {
	prepare := sortable
	if isEquality(op) {
		prepare = equatable
	}
	key, err := only(prepare(append([]*expr.Expr{column}, constants...)))
	if err == nil && !key.Equal(column) {
		return errors.New("it has a collation, ordered categories or Spark's LEGACY calendar")
	}
	return err
}

func isEquality(op expr.Op) bool {
	return op == expr.OpEqual || op == expr.OpNotEqual || op == expr.OpIn
}

// A Comparison has, as bits, all that CheckAsStored goes by other than the column.
type Comparison uint8

const (
	byOrder Comparison = 1 << iota
	withText
	withOldDate
)

// Refusals are CheckAsStored's reasons for one column. Unlike its meaning, they can be sent to workers.
type Refusals map[Comparison]string

// CheckAllAsStored returns CheckAsStored's error for each kind of comparison that it refuses.
func CheckAllAsStored(column *expr.Expr) map[Comparison]error {
	examples := map[Comparison][]*expr.Expr{
		0:        nil,
		withText: {expr.String("2000-01-01")},
		// Only the first is an old date, and only the second fits a timestamp in nanoseconds.
		withText | withOldDate: {expr.String("1000-01-01"), expr.String("1800-01-01")},
	}
	refused := map[Comparison]error{}
	for kind, constants := range examples {
		for order, op := range map[Comparison]expr.Op{0: expr.OpEqual, byOrder: expr.OpLess} {
			if err := CheckAsStored(op, column, constants...); err != nil {
				refused[kind|order] = err
			}
		}
	}
	return refused
}

// Check is CheckAsStored for a column whose type lacks its meaning.
func (r Refusals) Check(op expr.Op, column *expr.Expr, constants ...*expr.Expr) error {
	var kind Comparison
	if !isEquality(op) {
		kind |= byOrder
	}
	if len(constants) > 0 {
		kind |= withText
	}
	mayBeOld := func(v *expr.Expr) bool {
		cast, err := expr.Cast(v, column.Type)
		if err != nil {
			return column.Type.Kind == expr.Date
		}
		return Of(cast).HasProlepticCalendar()
	}
	if column.Type.HasDates() && slices.ContainsFunc(constants, mayBeOld) {
		kind |= withOldDate
	}
	if reason, found := r[kind]; found {
		return errors.New(reason)
	}
	return nil
}
