package meaning

import (
	"errors"
	"fmt"
	"slices"

	"lockstep/internal/data/annotation"
	"lockstep/internal/engine/expr"
)

// Aggregate is expr.Aggregate.Bind. The aggregate's value is what result makes of its column.
func Aggregate(call expr.Aggregate) (_ *expr.Aggregate, result func(column *expr.Expr) *expr.Expr, err error) {
	if call, err = call.Expanded(); err != nil {
		return nil, nil, err
	}
	call.Args, call.Order = slices.Clone(call.Args), slices.Clone(call.Order)
	for i, key := range call.Order {
		if call.Order[i].Value, err = SortKey(key.Value); err != nil {
			return nil, nil, err
		}
	}
	if result, err = treat(call.Op, call.Args); err != nil {
		return nil, nil, err
	}
	a, err := call.Bind()
	return a, result, err
}

// treat puts an aggregate's arguments in the form that it needs, and returns what gives its result a meaning.
func treat(op expr.Op, args []*expr.Expr) (result func(*expr.Expr) *expr.Expr, _ error) {
	f, _ := expr.AggregateFunction(op)
	if f.Meaning == expr.Ignores {
		return func(e *expr.Expr) *expr.Expr { return e }, nil
	}
	first := args[0]
	c := Of(first)
	if f.Meaning == expr.Interpolates {
		if f.Meaning = expr.PicksExtreme; first.Type.Interpolates() {
			f.Meaning = expr.KeepsUnit
		}
	}
	switch f.Meaning {
	case expr.PicksOne:
		return func(e *expr.Expr) *expr.Expr { return with(e, c.Chosen().Padded()) }, nil
	case expr.PicksExtreme:
		values, restore, err := extremes(args)
		copy(args, values)
		return func(e *expr.Expr) *expr.Expr { return with(restore(e), c.Chosen()) }, err
	case expr.Collects:
		if err := asElements(args); err != nil {
			return nil, err
		}
		return func(e *expr.Expr) *expr.Expr { return computed(e, args[0]) }, nil
	case expr.KeepsUnit, expr.Computes:
		if isSpan(first) && f.Meaning == expr.KeepsUnit {
			return func(e *expr.Expr) *expr.Expr { return like(first, e) }, nil
		}
		for i, arg := range args {
			if c := Of(arg); c.IsCoded() || c.IsSpan() && !c.IsScaled() {
				return nil, coded(c)
			}
			args[i] = proleptic(arg)
		}
		return func(e *expr.Expr) *expr.Expr { return counting(f, made(e, args), args) }, nil
	}
	return nil, untreated(op)
}

var (
	errLostCollation = errors.New("these strings have a collation, which a list, a struct or a map that is computed or searched would lose: " +
		"compare them with = or IN (a, b), or cast them to VARCHAR, or a list of them to VARCHAR[], to go by their bytes")
	errLostOrder = errors.New("these values are ordered categories, whose order a list, a struct or a map that is computed would lose: " +
		"cast them to VARCHAR, or a list of them to VARCHAR[]")
)

// asElements puts values in the form that the elements of a computed list have, which mean only what their type says.
func asElements(values []*expr.Expr) error {
	for i, v := range values {
		values[i] = proleptic(v)
		c := Of(values[i])
		if annotation.Alike(c.Undated(), annotation.Plain) != nil || c.IsVariant() {
			return fmt.Errorf("%v, which a list that is computed would lose: cast them to the type that stores them, such as BIGINT or VARCHAR", c)
		}
		if err := c.CheckConverted(); err != nil {
			return err
		}
		if c.CheckEqualAsStored() != nil {
			return errLostCollation
		}
		if c.CheckOrderedAsStored() != nil {
			return errLostOrder
		}
	}
	return nil
}
