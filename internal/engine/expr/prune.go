package expr

import (
	"bytes"
	"math"
	"slices"

	"lockstep/internal/data/columnar"
)

// A Pruner tells from statistics where a condition cannot be true. One goroutine owns it.
type Pruner struct{ root outlook }

// NewPruner prepares a condition on the fields of a schema.
func NewPruner(condition *Expr, input *columnar.Schema) (*Pruner, error) {
	c, err := newCompiler(input, condition)
	if err != nil {
		return nil, err
	}
	return &Pruner{c.outlook(condition, 1)}, nil
}

// Statistics returns the bounds, in each of some row groups, of the field or the member that has a Path. It returns nil if it knows none.
type Statistics func(path []int) []columnar.Bounds

// StatisticsOf returns those of a file, which has them only for whole fields.
func StatisticsOf(file interface {
	Bounds(field int) []columnar.Bounds
}) Statistics {
	return func(path []int) []columnar.Bounds {
		if len(path) > 1 {
			return nil
		}
		return file.Bounds(path[0])
	}
}

// MayPass reports for each of some row groups whether the condition may be true for one of its rows.
func (p *Pruner) MayPass(rowGroups int, statistics Statistics) []bool {
	return p.root(rowGroups, statistics)
}

// An outlook reports for each row group whether a condition may have some value.
type outlook func(rowGroups int, statistics Statistics) []bool

// outlook returns that of e being true, if want is 1, or false. NULL is neither.
func (c compiler) outlook(e *Expr, want int64) outlook {
	switch e.Op {
	case OpNot:
		return c.outlook(e.Args[0], want^1)
	case OpTrueIfFails: // A row that fails would never be in the result.
		return c.outlook(e.Args[0], want)
	case OpAnd, OpOr:
		var parts []outlook
		for _, arg := range e.Args {
			parts = append(parts, c.outlook(arg, want))
		}
		oneIsEnough := (e.Op == OpOr) == (want == 1)
		return func(n int, statistics Statistics) []bool {
			all := slices.Repeat([]bool{!oneIsEnough}, n)
			for _, part := range parts {
				for i, may := range part(n, statistics) {
					if may == oneIsEnough {
						all[i] = may
					}
				}
			}
			return all
		}
	}
	input := e.onlyInput()
	if input == nil {
		v, err := fold(e)
		return func(n int, _ Statistics) []bool { return slices.Repeat([]bool{err != nil || v.is(want)}, n) }
	}
	test := c.boundsTest(e, input, want)
	return func(n int, statistics Statistics) []bool {
		all := slices.Repeat([]bool{true}, n)
		for i, b := range statistics(input.Path()) {
			_ = try(func() { all[i] = test(b) }) // If a bound makes it fail, the rows have to show whether one of them does.
		}
		return all
	}
}

// is reports whether the first of some booleans is want.
func (v *vector) is(want int64) bool { return !v.isNull(0) && v.ints[0] == want }

// boundsTest returns whether a condition on one input may be want within some bounds. It runs the condition's own kernels on them.
func (c compiler) boundsTest(e, input *Expr, want int64) func(columnar.Bounds) bool {
	var reader leafReader
	var stored columnar.Column
	leaf, values := c.input.Leaves[c.layout(input.Path()).first], new(vector)
	c.given = oneNull(input.Type)
	ofNull := c.compile(e)
	c.given = values
	ofValue, ofRange := c.compile(e), c.rangeTest(e, want)
	return func(b columnar.Bounds) bool {
		switch {
		case b.Nulls && ofNull(nil, All(1)).is(want):
			return true
		case !b.Values:
			return false
		case e.Op == OpIsNull && e.Args[0] == input:
			return want == 0
		case b.Least == nil || b.Greatest == nil || input.Type.Kind >= Struct:
			return true
		}
		stored.Reset(&leaf)
		stored.AppendBytes(b.Least)
		stored.AppendBytes(b.Greatest)
		values.reset(input.Type.Kind, 2)
		reader.readValues(values, &stored, All(2))
		if k := input.Type.Kind; k.hasDate() && values.ints[0] < -infinity(k) { // A cast makes a finite time of it, which breaks the order.
			return true
		}
		if !input.Type.Kind.isFloat() {
			if bytes.Equal(b.Least, b.Greatest) { // as for a partition's value
				return ofValue(nil, All(1)).is(want)
			}
			return ofRange()
		}
		// Some writers have put a NaN in a bound, and the other bound is then no good either.
		if slices.ContainsFunc(values.floats(), math.IsNaN) || ofRange() {
			return true
		}
		values.floats()[0] = math.NaN()
		return b.NaNs && ofValue(nil, All(1)).is(want)
	}
}

// rangeTest returns whether e may be want for a value between the two given ones.
func (c compiler) rangeTest(e *Expr, want int64) func() bool {
	side, constants, accepted := againstConstant(e)
	if e.Op == OpIn && want == 1 {
		side, constants, accepted = e.Args[0], newVector(e.Args[0].Type), equal
		for item := range e.items {
			if v, err := fold(item); err == nil {
				constants.append(v)
			} else {
				side = nil
			}
		}
	}
	if side == nil || side.Type.Kind.isNested() || !keepsOrder(side) {
		return func() bool { return true }
	}
	if want == 0 {
		accepted ^= less | equal | greater
	}
	ends := c.compile(side)
	order := slices.SortedFunc(constants.present, func(i, j int) int { return compareValues(constants, i, constants, j) })
	return func() bool {
		v := ends(nil, All(2))
		// Of a list, only the first that is not below the least value matters.
		at, _ := slices.BinarySearchFunc(order, v, func(i int, v *vector) int { return compareValues(constants, i, v, 0) })
		if len(order) > 0 {
			i := order[min(at, len(order)-1)]
			// The outcomes for the least value, for the greatest, and any between those.
			first, last := compareValues(v, 0, constants, i)+1, compareValues(v, 1, constants, i)+1
			if accepted&(2<<last-1<<first) != 0 {
				return true
			}
		}
		return compareValues(c.given, 0, c.given, 1) > 0 // Such bounds are broken.
	}
}

// keepsOrder reports whether e is a column or a member, or casts of one that never make a greater value less.
func keepsOrder(e *Expr) bool {
	if e.Op != OpCast {
		return e.Path() != nil
	}
	from, to := e.Args[0].Type, e.Type.Kind
	return (from.Kind.isNumber() && to.isNumber() || from.Kind.hasDate() && to.hasDate()) && keepsOrder(e.Args[0])
}
