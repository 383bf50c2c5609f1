package expr

import "lockstep/internal/data/columnar"

// An accumulator has a state for each group. Groups[i] is the group of the ith value of a vector.
type accumulator interface {
	resize(groups int) // to more, or to none
	size() int
	update(values *vector, groups []int32) // see tuple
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
	accumulator, partial := aggregates[a.Op].start(a)
	s := &States{accumulator: accumulator, state: newVector(partial), result: newVector(a.Type), toState: newWriter(partial), toResults: newWriter(a.Type)}
	s.read = s.toState.layout.reader(partial, nil)
	if input == nil {
		return s, nil
	}
	c, err := newCompiler(input, a.Inputs()...)
	if err != nil {
		return nil, err
	}
	s.chunks = c.chunks
	s.arg = c.tuple(a.tuple())
	if a.Filter != nil {
		s.filter = c.condition(a.Filter)
	}
	return s, nil
}

// tuple returns the kernel of an aggregate's arguments and keys: TRUE for none, the value for one, and a struct for several.
func (c compiler) tuple(args []*Expr) kernel {
	switch len(args) {
	case 0:
		return c.compile(Bool(true))
	case 1:
		return c.compile(args[0])
	}
	return c.pack(args)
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

// Largest returns the bytes of the largest state that keeps all its rows. It is 0 for other aggregates.
func (s *States) Largest() int {
	if a, ok := s.accumulator.(sharer); ok {
		return (*a.shared()).largest
	}
	return 0
}

// A sharer is an accumulator that keeps all rows.
type sharer interface{ shared() **heap }

// Share makes s finish the rows that other has merged. Their aggregates have SameStates, and keep all rows.
func (s *States) Share(other *States) {
	*s.accumulator.(sharer).shared() = *other.accumulator.(sharer).shared()
}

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

// An absorber is an accumulator that does not keep all rows.
type absorber interface{ absorb(into, from []int32) }

// Absorb adds the state of group from[i] to group into[i], for one i after another. No Update or Merge may follow, and the states must not keep all rows.
func (s *States) Absorb(into, from []int32) error {
	return try(func() { s.accumulator.(absorber).absorb(into, from) })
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
