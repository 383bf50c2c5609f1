package sort

import (
	"context"
	"testing"

	"lockstep/internal/data/columnar/columnartest"
	"lockstep/internal/engine/op"
	"lockstep/internal/engine/op/optest"
	"lockstep/internal/engine/plan"
)

// inTurn gives all of its rows to each consumer, one after another.
type inTurn struct{ op.Rows }

func (r inTurn) Read(ctx context.Context, want op.Want, to ...op.Consumer) (err error) {
	for i := 0; i < len(to) && err == nil; i++ {
		err = r.Rows.Read(ctx, want, to[i])
	}
	return err
}

// By then a join may have stopped, and what follows from it may be no row of the answer.
func TestNoConsumerGetsRowsOnceOneHasHadTheLimit(t *testing.T) {
	for name, shape := range shapes {
		in, got := inTurn{optest.Cut(schema, drawRows(columnartest.Seeded(t), 20, shape), 4)}, 0
		count := op.Consumer{Take: func(b op.Batch) error {
			got += b.Rows()
			return nil
		}}
		top := optest.Must(NewTop(&plan.Order{Limit: new(int64(10))}, schema, schema, sizes, plan.MiB)).Of(in)
		if columnartest.Check(t, top.Read(t.Context(), op.Want{Last: true}, count, count)); got != 10 {
			t.Errorf("%s: %d rows pass", name, got)
		}
	}
}
