package expr

import (
	"slices"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/mem"
)

// Aggregates are the functions that NewAggregate knows.
var Aggregates = []Op{"avg", "count", "max", "min", "sum"}

// An Aggregate is a function of the rows of a group. It is plain data, as an Expr is.
type Aggregate struct {
	Op     Op
	Type   Type  // of the result
	Arg    *Expr `json:",omitempty"` // nil for count(*)
	Filter *Expr `json:",omitempty"`
}

// NewAggregate returns op(arg) FILTER (WHERE filter). Arg is nil for count(*), and filter may be nil.
func NewAggregate(op Op, arg, filter *Expr) (_ *Aggregate, err error) {
	if filter != nil {
		if filter, err = Condition(filter); err != nil {
			return nil, err
		}
	}
	a := &Aggregate{Op: op, Type: Type{Kind: BigInt}, Arg: arg, Filter: filter}
	if op == "count" {
		return a, nil
	}
	if arg == nil {
		return nil, unsupported(string(op))
	}
	switch k := arg.Type.Kind; {
	case (op == "min" || op == "max") && arg.Type.Ordered():
		a.Type = arg.Type
	case op == "avg" && (k.isNumber() || k == Null), op == "sum" && k.isFloat():
		a.Type.Kind = Double
	case op == "sum" && k == Decimal:
		a.Type = decimal(mostDigits, arg.Type.Scale)
	case op == "sum" && k < Decimal:
		a.Type.Kind = HugeInt
	default:
		return nil, unsupported(string(op), arg)
	}
	return a, nil
}

// Equal reports whether two aggregates are the same.
func (a *Aggregate) Equal(b *Aggregate) bool {
	return a.Op == b.Op && a.Arg.Equal(b.Arg) && a.Filter.Equal(b.Filter)
}

// SameStates reports whether two aggregates have the same partial states, as the sum and the avg of one value do.
func (a *Aggregate) SameStates(b *Aggregate) bool {
	return (a.Op == b.Op || a.sums() && b.sums()) && a.Arg.Equal(b.Arg) && a.Filter.Equal(b.Filter)
}

func (a *Aggregate) sums() bool { return a.Op == "sum" || a.Op == "avg" }

// Partial returns the type of a group's state, in whose Field it is sent or spilled.
func (a *Aggregate) Partial() Type {
	if !a.sums() {
		return a.Type
	}
	if !a.Arg.Type.Kind.isFloat() {
		return Type{Kind: Blob}
	}
	names := []string{"count", "high", "low", "lower_high", "lower_low", "bin"}
	return Type{Kind: Struct, Names: names, Children: slices.Repeat([]Type{{Kind: BigInt}}, len(names))}
}

// An accumulator has a state for each group. Groups[i] is the group of the ith value of a vector.
type accumulator interface {
	resize(groups int) // to more, or to none
	size() int
	update(values *vector, groups []int32)
	merge(partial *vector, groups []int32)
	// These two fill out, which has room for the groups.
	partial(out *vector, groups []int32)
	finish(out *vector, groups []int32)
}

// States computes one aggregate for groups that the caller numbers from 0. One goroutine owns it.
//
// A result depends only on the rows of its group, not on their order, nor on how they were shared among states that were
// merged. That holds for a sum of floats too. Only whether a sum passes 128 bits on its way can depend on the order.
// After an error the states are of no use until Reset.
type States struct {
	accumulator        accumulator
	arg, filter, read  kernel
	groups             int
	chunks             *chunker
	state, result      *vector
	toState, toResults *writer

	passed subset
	flags  []byte
}

// NewStates returns the states of no groups, for batches of a schema. If that is nil, they can only Merge.
func NewStates(a *Aggregate, input *columnar.Schema) (*States, error) {
	partial := a.Partial()
	s := &States{state: newVector(partial), result: newVector(a.Type), toState: newWriter(partial), toResults: newWriter(a.Type)}
	s.read = s.toState.layout.reader(partial)
	switch t, isMax := a.Type, mem.Bit(a.Op == "max"); {
	case a.Op == "count":
		s.accumulator = new(counts)
	case a.sums() && a.Arg.Type.Kind.isFloat():
		s.accumulator = &floatSums{average: a.Op == "avg"}
	case a.sums():
		s.accumulator = &exactSums{scale: a.Arg.Type.Scale}
	case t.Kind.isBytes() || t.Kind.isNested() || t.Kind == HugeInt || t.Kind == UBigInt || t.Precision > wordDigits:
		s.accumulator = &extremes{better: 2*isMax - 1, kept: newVector(t), t: t}
	default:
		s.accumulator = &wordExtremes{flip: -int64(isMax)}
	}
	if input == nil {
		return s, nil
	}
	c, err := newCompiler(input, a.Arg, a.Filter)
	if err != nil {
		return nil, err
	}
	s.chunks = c.chunks
	if s.arg = c.compile(Bool(true)); a.Arg != nil {
		s.arg = c.compile(a.Arg)
	}
	if a.Filter != nil {
		s.filter = c.condition(a.Filter)
	}
	return s, nil
}

// Grow adds groups without rows, until there are at least so many.
func (s *States) Grow(groups int) {
	s.groups = max(s.groups, groups)
	s.accumulator.resize(s.groups)
}

// Reset removes all groups, and keeps most of their memory.
func (s *States) Reset() {
	s.groups = 0
	s.accumulator.resize(0)
}

// Size returns about the bytes that the states take.
func (s *States) Size() int { return s.accumulator.size() }

// Update adds row rows[i] of b to group groups[i], for each i that passes the filter.
func (s *States) Update(b *columnar.Batch, rows, groups []int32) error {
	return s.chunks.each(len(rows), func(from, to int) {
		p := &s.passed
		if p.rows, p.places = rows[from:to], groups[from:to]; s.filter != nil {
			p.keep(p, flagsOf(s.filter(b.Columns, p.rows), 1, &s.flags), 1)
		}
		if len(p.rows) > 0 {
			s.accumulator.update(s.arg(b.Columns, p.rows), p.places)
		}
	})
}

// Merge adds the state in row rows[i] of the columns that AppendPartial filled to group groups[i], for each i.
func (s *States) Merge(partial []columnar.Column, rows, groups []int32) error {
	return inChunks(len(rows), func(from, to int) { s.accumulator.merge(s.read(partial, rows[from:to]), groups[from:to]) })
}

// AppendPartial appends the states of some groups to the leaves of the Field of the aggregate's Partial.
func (s *States) AppendPartial(dst []columnar.Column, groups []int32) error {
	return inChunks(len(groups), func(from, to int) {
		s.state.reset(s.state.kind, to-from)
		s.accumulator.partial(s.state, groups[from:to])
		s.toState.write(dst, s.state)
	})
}

// Finish appends the results of some groups to the leaves of the Field of the aggregate's Type.
func (s *States) Finish(dst []columnar.Column, groups []int32) error {
	return inChunks(len(groups), func(from, to int) {
		s.result.reset(s.result.kind, to-from)
		s.accumulator.finish(s.result, groups[from:to])
		s.toResults.write(dst, s.result)
	})
}
