package pair

import (
	"context"
	"sync/atomic"
	"testing"

	"lockstep/internal/data/columnar"
	"lockstep/internal/engine/index"
	"lockstep/internal/engine/op"
	"lockstep/internal/engine/plan"
)

// singles are batches of one row, at some offsets.
type singles []int64

func (singles) Schema() *columnar.Schema {
	return columnar.Flat(columnar.Spec{Name: "key", Kind: columnar.Int, Width: 8})
}

func (s singles) Read(_ context.Context, _ op.Want, to ...op.Consumer) (err error) {
	for i := 0; i < len(s) && err == nil; i++ {
		b := columnar.NewBatch(s.Schema())
		columnar.AppendValue(&b.Columns[0], s[i])
		err = to[0].Take(op.Batch{Batch: b, Offset: s[i]})
	}
	return err
}

func TestARowThatIsLostOrDoubledAfterItsKeyWasLookedUpIsNoticed(t *testing.T) {
	for _, in := range []singles{{0, 1, 2}, {0, 2}, {0, 1, 1, 2}} {
		m, _ := New(&plan.Lookup{Key: []int{0}, Alone: plan.Unpaired{Unmatched: true}}, in.Schema(), nil, in.Schema(), plan.MiB)
		for _, rows := range []op.Rows{m.Answered(in, []int32{0, 1, 2}, index.NewBitset(3), nil), reread{in, []int32{0, 1, 2}}} {
			err := rows.Read(t.Context(), op.Want{Last: true}, op.Consumer{Take: func(op.Batch) error { return nil }})
			if (err == nil) != (len(in) == 3) {
				t.Errorf("the rows %v as %T: %v", in, rows, err)
			}
		}
	}
}

func TestRowsMayBeMissingButNotDoubledOnceTheReaderHasEnough(t *testing.T) {
	for _, in := range []singles{{0, 2}, {0, 1, 1, 2}} {
		m, _ := New(&plan.Lookup{Key: []int{0}, Alone: plan.Unpaired{Unmatched: true}}, in.Schema(), nil, in.Schema(), plan.MiB)
		read := func(rows op.Rows) error {
			want := op.Want{Last: true, Enough: new(atomic.Bool)}
			return rows.Read(t.Context(), want, op.Consumer{Take: func(op.Batch) error {
				want.Enough.Store(true)
				return nil
			}})
		}
		if err := read(m.Answered(in, []int32{0, 1, 2}, index.NewBitset(3), nil)); err != nil { // It gives only the first.
			t.Errorf("the rows %v: %v", in, err)
		}
		if err := read(reread{in, []int32{0, 1, 2}}); (err == nil) != (len(in) < 3) {
			t.Errorf("the rows %v, read again: %v", in, err)
		}
	}
}
