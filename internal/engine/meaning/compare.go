package meaning

import (
	"errors"
	"slices"

	"lockstep/internal/data/annotation"
	"lockstep/internal/engine/expr"
)

// GroupKey returns a value whose stored forms are equal just where e's values are.
func GroupKey(e *expr.Expr) (*expr.Expr, error) { return only(equatable([]*expr.Expr{e})) }

// SortKey returns a value whose stored forms are in the order of e's values.
func SortKey(e *expr.Expr) (*expr.Expr, error) { return only(sortable([]*expr.Expr{e})) }

func only(values []*expr.Expr, err error) (*expr.Expr, error) {
	if err != nil {
		return nil, err
	}
	return values[0], nil
}

// equatable is GroupKey for values that are compared with each other.
func equatable(values []*expr.Expr) ([]*expr.Expr, error) {
	values, err := Aligned(values...)
	if err != nil {
		return nil, err
	}
	return collated(folded)(values)
}

// ignoresCase is the one collation that is honoured. The others need ICU's tables.
const ignoresCase = "UTF8_LCASE"

// collated returns what gives values bytes that compare as they do under their collation. A plain string takes that of the others.
func collated(fold func(*expr.Expr) *expr.Expr) func([]*expr.Expr) ([]*expr.Expr, error) {
	return func(values []*expr.Expr) ([]*expr.Expr, error) {
		folds := false
		for _, v := range values {
			if c := Of(v); c.Collation() == ignoresCase {
				folds = true
			} else if err := c.CheckEqualAsStored(); err != nil {
				return nil, err
			}
		}
		return mapped(values, func(v *expr.Expr) *expr.Expr {
			if folds && v.Type.Kind == expr.Varchar {
				return fold(v)
			}
			return v
		}), nil
	}
}

// FoldRows takes rows of values that will be compared with each other, and gives their strings bytes that compare as under their collations.
func FoldRows(rows [][]*expr.Expr) error {
	if slices.ContainsFunc(rows, func(row []*expr.Expr) bool { return len(row) != len(rows[0]) }) {
		return nil // They cannot be compared.
	}
	for i := range rows[0] {
		values, err := collated(folded)(mapped(rows, func(row []*expr.Expr) *expr.Expr { return row[i] }))
		if err != nil {
			return err
		}
		for n, value := range values {
			rows[n][i] = value
		}
	}
	return nil
}

// folded returns a string as UTF8_LCASE sees it, in which the dotted capital I becomes two characters.
func folded(e *expr.Expr) *expr.Expr {
	return lowered(must(expr.Call("replace", e, expr.String("İ"), expr.String("i\u0307"))))
}

// lowered differs from lower in the final sigma.
func lowered(e *expr.Expr) *expr.Expr {
	return must(expr.Call("replace", must(expr.Call("lower", e)), expr.String("ς"), expr.String("σ")))
}

// sortable is SortKey for values that are compared with each other.
func sortable(values []*expr.Expr) ([]*expr.Expr, error) {
	values, err := equatable(values)
	if err != nil {
		return nil, err
	}
	values, _, err = ranked(values)
	return values, err
}

var errTwoOrders = errors.New("ordered categories can be compared only with one of them, or with a column that has the same: cast them to VARCHAR to compare their text")

// ranked returns values whose stored forms are in the order of their categories, and a function that gives one of those its own form again.
func ranked(values []*expr.Expr) (_ []*expr.Expr, restore func(*expr.Expr) *expr.Expr, _ error) {
	isNoInteger := func(v *expr.Expr) bool { return hasSay(v) && !Of(v).IsBignum() && !v.Type.IsInteger() }
	if slices.ContainsFunc(mapped(values, Of), (*annotation.Column).IsBignum) && !slices.ContainsFunc(values, isNoInteger) {
		return mapped(values, func(v *expr.Expr) *expr.Expr {
			return expr.Numbered(must(expr.Cast(v, expr.Type{Kind: expr.Varchar})))
		}), expr.Unnumbered, nil
	}
	var orders [][]string
	for _, v := range values {
		var categories []string
		var err error
		switch c := Of(v); {
		case !hasSay(v):
			continue
		case v.Type.Kind == expr.Varchar:
			categories, err = c.Categories()
		default:
			err = c.CheckOrderedAsStored()
		}
		if err != nil {
			return nil, nil, err
		}
		if categories != nil || !Of(v).IsOrdered() { // One with no rows suits any order.
			orders = append(orders, categories)
		}
	}
	if !slices.ContainsFunc(orders, func(order []string) bool { return !slices.IsSorted(order) }) {
		return values, func(e *expr.Expr) *expr.Expr { return e }, nil
	}
	isOther := func(v *expr.Expr) bool { return v.Type.Kind != expr.Varchar && v.Type.Kind != expr.Null }
	if len(slices.CompactFunc(orders, slices.Equal)) > 1 || slices.ContainsFunc(values, isOther) {
		return nil, nil, errTwoOrders
	}
	return mapped(values, func(v *expr.Expr) *expr.Expr {
		return expr.Ranked(must(expr.Cast(v, expr.Type{Kind: expr.Varchar})), orders[0])
	}), expr.Unranked, nil
}

// extremes is ranked for values of which the least or the greatest is wanted.
func extremes(values []*expr.Expr) (_ []*expr.Expr, restore func(*expr.Expr) *expr.Expr, _ error) {
	for _, v := range values {
		if err := Of(v).CheckEqualAsStored(); err != nil {
			return nil, nil, err
		}
	}
	return ranked(values)
}

// extreme is least or greatest.
func extreme(op expr.Op, args []*expr.Expr) (*expr.Expr, error) {
	return oneOf(args, func(values []*expr.Expr) (*expr.Expr, error) {
		values, restore, err := extremes(values)
		if err != nil {
			return nil, err
		}
		e, err := expr.Call(op, values...)
		if err != nil {
			return nil, err
		}
		return restore(e), nil
	})
}

// test applies an operation whose result is true or false, to its operands as prepare returns them.
func test(op expr.Op, args []*expr.Expr, prepare func([]*expr.Expr) ([]*expr.Expr, error)) (*expr.Expr, error) {
	args, err := prepare(args)
	if err != nil {
		return nil, err
	}
	return expr.Call(op, args...)
}

// must is for errors that only a bug in this package can cause.
func must(e *expr.Expr, err error) *expr.Expr {
	if err != nil {
		panic("meaning: " + err.Error())
	}
	return e
}
