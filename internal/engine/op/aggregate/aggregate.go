// Package aggregate is GROUP BY in two halves. Combine makes partial states of the rows that one consumer gets,
// and Merge finishes the groups of a bucket to which all their states were sent. See journal/groups.md.
package aggregate

import (
	"fmt"
	"slices"

	"lockstep"
	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/mem"
	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/plan"
)

// A half is what Combine and Merge have in common.
type half struct {
	*plan.Aggregate
	in, out *columnar.Schema
	sizes   *plan.Sizes
	// first has, for each call, the first that has the same states.
	first []int
}

func newHalf(a *plan.Aggregate, in, out *columnar.Schema, z *plan.Sizes) half {
	h := half{Aggregate: a, in: in, out: out, sizes: z}
	for _, call := range a.Calls {
		h.first = append(h.first, slices.IndexFunc(a.Calls, call.SameStates))
	}
	return h
}

// borrows reports whether a call finishes the rows that an earlier one has kept, as the quantiles of one value do. Its own states are NULL.
func (h *half) borrows(call int) bool {
	return h.first[call] != call && h.Calls[call].StateSize() == expr.AllRowsState
}

// checkPartial checks the schema of the rows that pass between the halves.
func (h *half) checkPartial(s *columnar.Schema) error {
	if want := len(h.Groups) + len(h.Calls) + 1; len(s.Fields) != want {
		return fmt.Errorf("partial groups have %d columns, not %d", len(s.Fields), want)
	}
	return nil
}

// callColumns returns the columns that have the state or the result of a call, in a batch of some schema.
func (h *half) callColumns(b *columnar.Batch, s *columnar.Schema, call int) []columnar.Column {
	f := s.Fields[len(h.Groups)+call]
	return b.Columns[f.First:f.End]
}

// A table has the groups of one consumer.
type table struct {
	*half
	groups *expr.Groups
	states []*expr.States // by call

	numbers []int32
	batch   *columnar.Batch
}

// newTable returns one for batches of h.in. The calls are evaluated on those only if args is that schema.
func (h *half) newTable(by []*expr.Expr, args *columnar.Schema) (*table, error) {
	groups, err := expr.NewGroups(by, h.in)
	if err != nil {
		return nil, err
	}
	t := &table{half: h, groups: groups, states: make([]*expr.States, len(h.Calls)), batch: columnar.NewBatch(h.out)}
	for i, call := range h.Calls {
		if t.states[i], err = expr.NewStates(call, args); err != nil {
			return nil, err
		}
	}
	return t, nil
}

// add finds the groups of some rows, and has the states of each call updated.
func (t *table) add(b *columnar.Batch, rows []int32, update func(call int, groups []int32) error) (err error) {
	t.numbers, err = t.groups.Find(t.numbers[:0], b, rows)
	for call := 0; call < len(t.states) && err == nil; call++ {
		err = update(call, t.numbers)
	}
	return lockstep.Fatal(err)
}

// grown returns the states of a call, with one for each group.
func (t *table) grown(call int) *expr.States {
	t.states[call].Grow(t.groups.Len())
	return t.states[call]
}

func (t *table) size() int {
	n := t.groups.Size()
	for _, s := range t.states {
		n += s.Size()
	}
	return n
}

// drain gives the first n groups in batches, which fill makes, and empties the table.
func (t *table) drain(n int, fill func(groups []int32) error, give func(*columnar.Batch) error) error {
	step := max(min(t.sizes.BatchRows, n*t.sizes.BatchBytes/t.size()), 1)
	for first := 0; first < n; first += step {
		groups := mem.Resize(&t.numbers, min(step, n-first))
		for i := range groups {
			groups[i] = int32(first + i)
		}
		t.batch.Reset()
		if err := fill(groups); err != nil {
			return lockstep.Fatal(err)
		}
		if err := give(t.batch); err != nil {
			return err
		}
	}
	t.groups.Reset()
	for _, s := range t.states {
		s.Reset()
	}
	return nil
}
