package stream

import (
	"context"
	"sync/atomic"

	"lockstep/internal/data/columnar"
	"lockstep/internal/engine/op"
)

// A BucketWorker serves one consumer, with one bucket after another.
type BucketWorker interface {
	// Take gets some rows of a batch that has all fields.
	Take(in op.Batch, rows []int32) error
	// End gives what the bucket's rows make, with all fields, and forgets them.
	End(bucket int, give func(*columnar.Batch) error) error
}

// OfBuckets returns the rows, of some schema, that an operator makes of whole buckets, which are numbered from first.
// Consumers take buckets side by side, and each bucket is an op.Part. start is called for each consumer.
func OfBuckets(in []op.Rows, first int, schema *columnar.Schema, start func() (BucketWorker, error)) op.Rows {
	return &buckets{in, first, schema, start}
}

type buckets struct {
	in     []op.Rows
	first  int
	schema *columnar.Schema
	start  func() (BucketWorker, error)
}

func (r *buckets) Schema() *columnar.Schema { return r.schema }

func (r *buckets) Read(ctx context.Context, want op.Want, to ...op.Consumer) error {
	var next atomic.Int64
	ended := make([]chan struct{}, len(r.in))
	for i := range ended {
		ended[i] = make(chan struct{})
	}
	return op.Feed(ctx, to, func(ctx context.Context, c op.Consumer) error {
		w, err := r.start()
		if err != nil {
			return err
		}
		waited := 0
		for i := int(next.Add(1) - 1); i < len(r.in); i = int(next.Add(1) - 1) {
			part := op.Part{Wait: func() error {
				for ; waited < i; waited++ {
					select {
					case <-ended[waited]:
					case <-ctx.Done():
						return context.Cause(ctx)
					}
				}
				return nil
			}}
			if err := r.readOne(ctx, i, part, want, w, c); err != nil {
				return err
			}
			close(ended[i])
		}
		return nil
	})
}

func (r *buckets) readOne(ctx context.Context, i int, part op.Part, want op.Want, w BucketWorker, c op.Consumer) error {
	var passing []int32
	var chosen columnar.Batch
	bucket, leaves := r.first+i, r.schema.LeavesOf(want.Fields)
	take := func(b op.Batch) error { return w.Take(b, Passing(b, &passing)) }
	if err := r.in[i].Read(ctx, op.Want{Last: want.Last, Progress: want.Progress}, op.Consumer{Take: take}); err != nil {
		return err
	}
	if c.Begin != nil {
		if err := c.Begin(part); err != nil {
			return err
		}
	}
	err := w.End(bucket, func(b *columnar.Batch) error {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		return c.Take(op.Batch{Batch: op.Choose(&chosen, b, leaves), Bucket: bucket})
	})
	if err != nil || c.End == nil {
		return err
	}
	return c.End()
}
