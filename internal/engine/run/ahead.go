package run

import (
	"context"

	"golang.org/x/sync/semaphore"

	"lockstep/internal/data/columnar"
	"lockstep/internal/engine/op"
	"lockstep/internal/engine/plan"
)

// early rows are a morsel's, which a goroutine of their own reads and copies before they are asked for. They have one reading, of all fields, by one consumer.
//
// What a morsel gives to a Fill is made by one goroutine, so that it is always the same. This is how
// a maker uses more cores: on several morsels. See journal/running-a-step.md.
type early struct {
	schema  *columnar.Schema
	room    *semaphore.Weighted
	batches chan *op.Batch
	spares  *op.Spares[op.Batch]
	err     error // set before batches is closed
}

// So much of a morsel's result may wait. One that gives far more is held up by its exchange, and not by its operators.
const earlyBytes, earlyBatches = 16 * plan.MiB, 4096

func weight(b *op.Batch) int64 { return int64(min(b.Size(), earlyBytes)) }

// readEarly begins to read the rows that open returns. That ends with ctx at the latest.
func readEarly(ctx context.Context, schema *columnar.Schema, spares *op.Spares[op.Batch], progress func(int64), open func(context.Context) (op.Rows, error)) *early {
	e := &early{schema: schema, room: semaphore.NewWeighted(earlyBytes), batches: make(chan *op.Batch, earlyBatches), spares: spares}
	go func() {
		ctx, release := context.WithCancel(ctx)
		defer release()
		defer close(e.batches)
		var rows op.Rows
		if rows, e.err = open(ctx); e.err == nil {
			e.err = rows.Read(ctx, op.Want{Last: true, Progress: progress}, op.Consumer{Take: func(b op.Batch) error { return e.keep(ctx, b) }})
		}
	}()
	return e
}

func (e *early) keep(ctx context.Context, b op.Batch) error {
	kept := e.spares.Get()
	if kept.Batch == nil {
		kept.Batch = columnar.NewBatch(e.schema)
	}
	kept.Reset()
	kept.Append(b.Batch, 0, b.Rows())
	kept.Flatten() // A dictionary need not outlast its batch.
	kept.Offset, kept.Rejected = b.Offset, append(kept.Rejected[:0], b.Rejected...)
	if err := e.room.Acquire(ctx, weight(kept)); err != nil {
		return err
	}
	select {
	case e.batches <- kept:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (e *early) Schema() *columnar.Schema { return e.schema }

func (e *early) Read(ctx context.Context, _ op.Want, to ...op.Consumer) error {
	return op.Feed(ctx, to[:1], func(_ context.Context, c op.Consumer) error {
		for b := range e.batches {
			if err := c.Take(*b); err != nil {
				return err
			}
			e.room.Release(weight(b))
			e.spares.Put(b)
		}
		return e.err
	})
}
