package aggregate

import (
	"slices"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/mem"
	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/op"
	"lockstep/internal/engine/op/stream"
	"lockstep/internal/engine/plan"
)

// A table beyond a core's cache is dear, and pays only if rows find their groups in it. If they do not, Combine goes on with a
// small one, which still absorbs hot groups and runs of equal keys. All of this goes by counts of rows, so it is the same for every maker.
const (
	// smallGroups is how many a small table has when it is flushed.
	smallGroups = 4096
	// A large table is on trial from trialGroups on. At least one row in worthwhile must then have found a group that a small
	// table would have lost, and more as it grows. With keys that are drawn evenly, that holds up to about half a million of them.
	trialGroups = 8 * smallGroups
	worthwhile  = 40
	// smallTurns is how many small tables come before the next trial, in case the rows have changed.
	smallTurns = 256
)

// largestState is the size at which the rows that a group keeps are sent on. Holding more saves nothing, and would make a row that is too large to travel.
const largestState = 64 * plan.KiB

// A Combine is a plan.Operator's. Goroutines may share it.
type Combine struct {
	half
	room int
}

// NewCombine returns one in which each consumer holds about room bytes of groups at most.
func NewCombine(a *plan.Aggregate, in, out *columnar.Schema, z *plan.Sizes, room int) (*Combine, error) {
	c := &Combine{half: newHalf(a, in, out, z), room: room}
	return c, c.checkPartial(out)
}

// Of returns the partial groups of some rows.
func (c *Combine) Of(in op.Rows) op.Rows {
	var inputs stream.Inputs
	for _, e := range c.Groups {
		inputs.Bind(e)
	}
	for _, call := range c.Calls {
		for _, e := range call.Inputs() {
			inputs.Bind(e)
		}
	}
	if len(inputs.Fields) == 0 {
		inputs.Add(0)
	}
	return stream.Of(in, c.out, func(want op.Want) stream.Reading {
		return stream.Reading{Fields: inputs.Fields, Start: func(out *stream.Out) (stream.Worker, error) {
			t, err := c.newTable(c.Groups, c.in)
			w := &combiner{table: t, room: c.room, read: c.in.LeavesOf(inputs.Fields), wanted: c.out.LeavesOf(want.Fields), to: out}
			return stream.Worker{Take: w.take, Flush: w.flush}, err
		}}
	})
}

// A combiner serves one consumer.
type combiner struct {
	*table
	room         int
	read, wanted []int // leaves
	to           *stream.Out

	// distant counts the rows that have found a group which a small table would have lost. small is the turns that are left.
	distant, small int
	wide, chosen   columnar.Batch
}

// callBytes is about what one call takes for a row: a state if that begins a group, and its places in the kernels' vectors.
const callBytes = 128

// take adds so few rows at a time that each may begin a group.
func (c *combiner) take(in op.Batch, rows []int32) error {
	const leastRows = 16
	for some := range slices.Chunk(rows, max(c.room/2/(callBytes*len(c.Calls)+1), leastRows)) {
		if err := c.takeSome(in, some); err != nil {
			return err
		}
	}
	return nil
}

func (c *combiner) takeSome(in op.Batch, rows []int32) error {
	b, before := stream.Widen(&c.wide, in.Batch, c.in, c.read), c.groups.Len()
	err := c.add(b, rows, func(call int, groups []int32) error {
		if c.first[call] != call {
			return nil
		}
		return c.grown(call).Update(b, rows, groups)
	})
	if err != nil {
		return err
	}
	if before > smallGroups {
		for _, group := range c.numbers {
			c.distant += mem.Bit(int(group) < before-smallGroups)
		}
	}
	switch n := c.groups.Len(); {
	case slices.ContainsFunc(c.states, func(s *expr.States) bool { return s.Largest() >= largestState }):
	case c.small > 0 && n >= smallGroups:
		c.small--
	case n >= trialGroups && c.distant*worthwhile < n*min(n/trialGroups, worthwhile):
		c.small = smallTurns
	case 2*c.size() < c.room: // Slices double as they grow.
		return nil
	}
	return c.flush()
}

func (c *combiner) flush() error {
	c.distant = 0
	return c.drain(c.groups.Len(), c.fill, func(b *columnar.Batch) error { return c.to.Give(op.Choose(&c.chosen, b, c.wanted), nil) })
}

func (c *combiner) fill(groups []int32) error {
	for call, first := range c.first {
		if columns := c.callColumns(c.batch, c.out, call); c.borrows(call) {
			columns[0].AppendNulls(len(groups))
		} else if err := c.states[first].AppendPartial(columns, groups); err != nil {
			return err
		}
	}
	places := &c.batch.Columns[len(c.batch.Columns)-1]
	return c.groups.Append(c.batch.Columns, mem.View[uint64](mem.Extend(&places.Data, 8*len(groups))), groups)
}
