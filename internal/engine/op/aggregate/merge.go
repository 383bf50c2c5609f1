package aggregate

import (
	"lockstep/internal/data/columnar"
	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/op"
	"lockstep/internal/engine/op/stream"
	"lockstep/internal/engine/plan"
)

// A Merge is a plan.Operator's. Each consumer holds the groups of one bucket. Goroutines may share it.
type Merge struct{ half }

// NewMerge returns the one for what a Combine of the same Aggregate gave.
func NewMerge(a *plan.Aggregate, in, out *columnar.Schema, z *plan.Sizes) (*Merge, error) {
	m := &Merge{newHalf(a, in, out, z)}
	return m, m.checkPartial(in)
}

// Of returns the groups of some buckets, which are numbered from first.
func (m *Merge) Of(buckets []op.Rows, first int) op.Rows {
	by := make([]*expr.Expr, len(m.Groups))
	for field, e := range m.Groups {
		by[field] = expr.Column(field, e.Type)
	}
	return stream.OfBuckets(buckets, first, m.out, func() (stream.BucketWorker, error) {
		t, err := m.newTable(by, nil)
		for call := 0; call < len(m.Calls) && err == nil; call++ {
			if m.borrows(call) {
				t.states[call].Share(t.states[m.first[call]])
			}
		}
		return merger{t}, err
	})
}

type merger struct{ *table }

func (m merger) Take(in op.Batch, rows []int32) error {
	return m.add(in.Batch, rows, func(call int, groups []int32) error {
		return m.grown(call).Merge(m.callColumns(in.Batch, m.in, call), rows, groups)
	})
}

func (m merger) End(bucket int, give func(*columnar.Batch) error) error {
	n := m.groups.Len()
	if len(m.Groups) == 0 && bucket == 0 {
		n = 1
	}
	return m.drain(n, func(groups []int32) error {
		for call, s := range m.states {
			s.Grow(n)
			if err := s.Finish(m.callColumns(m.batch, m.out, call), groups); err != nil {
				return err
			}
		}
		return m.groups.Append(m.batch.Columns, nil, groups)
	}, give)
}
