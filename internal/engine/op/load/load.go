// Package load begins a stage with the rows of a set, as they arrive from other ranks or once all are there.
package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"lockstep/internal/data/columnar"
	"lockstep/internal/engine/op"
	"lockstep/internal/engine/plan"
)

// Arriving are op.Rows that stream in as frames, in no order, and so have only a last reading.
type Arriving struct {
	Of *columnar.Schema
	// A batch ends with the frame that brings it to BatchRows or BatchBytes, or before one of another bucket.
	BatchRows, BatchBytes int
	// Receive calls add with frame after frame, which that may keep, until there are no more. Each consumer's goroutine calls it, and gets other frames.
	Receive func(ctx context.Context, add func(bucket int, frame []byte) error) error

	batches op.Spares[columnar.Batch]
}

// Schema is that of the frames.
func (a *Arriving) Schema() *columnar.Schema { return a.Of }

// Read gives the rows of the frames that arrive.
func (a *Arriving) Read(ctx context.Context, want op.Want, to ...op.Consumer) error {
	if !want.Last || want.Again {
		return errors.New("the rows of a shuffle can be read only once")
	}
	columns := a.Of.LeavesOf(want.Fields)
	return op.Feed(ctx, to, func(ctx context.Context, c op.Consumer) error {
		batch, chosen, current := a.batches.Get(), new(columnar.Batch), 0
		defer a.batches.Put(batch)
		if batch.Reset(); batch.Columns == nil {
			*batch = *columnar.NewBatch(a.Of)
		}
		give := func() error {
			if batch.Rows() == 0 {
				return nil
			}
			defer batch.Reset()
			defer want.Advance(batch.Rows())
			return c.Take(op.Batch{Batch: op.Choose(chosen, batch, columns), Bucket: current})
		}
		runs := runs{room: a.BatchBytes / 2, aside: map[int][][]byte{}, sizes: map[int]int{}, pass: func(bucket int, frame []byte) error {
			if bucket != current {
				if err := give(); err != nil {
					return err
				}
				current = bucket
			}
			if err := batch.AppendFrame(frame); err != nil {
				return fmt.Errorf("reading the rows of bucket %d: %w", bucket, err)
			}
			if batch.Rows() < a.BatchRows && batch.Size() < a.BatchBytes {
				return nil
			}
			return give()
		}}
		if err := a.Receive(ctx, runs.add); err != nil {
			return err
		}
		if err := runs.shrink(0); err != nil {
			return err
		}
		return give()
	})
}

// Frames are op.Rows that are at hand as frames, in no order. Like those that arrive, they have only last readings.
type Frames struct {
	Of         *columnar.Schema
	BatchBytes int
	All        [][]byte
}

// Schema is that of the frames.
func (f *Frames) Schema() *columnar.Schema { return f.Of }

// Read gives the rows of all frames.
func (f *Frames) Read(ctx context.Context, want op.Want, to ...op.Consumer) error {
	var taken atomic.Int64
	a := Arriving{Of: f.Of, BatchRows: plan.ChunkRows, BatchBytes: f.BatchBytes, Receive: func(ctx context.Context, add func(int, []byte) error) (err error) {
		for i := taken.Add(1) - 1; err == nil && i < int64(len(f.All)); i = taken.Add(1) - 1 {
			err = cmp.Or(ctx.Err(), add(0, f.All[i]))
		}
		return err
	}}
	return a.Read(ctx, want, to...)
}

// runs passes frames on in long runs of one bucket, since large batches give a smaller output.
// It sets those of other buckets aside until they fill its room, and then turns to the bucket that has the most.
type runs struct {
	pass             func(bucket int, frame []byte) error
	room, held, turn int
	aside            map[int][][]byte
	sizes            map[int]int
}

func (r *runs) add(bucket int, frame []byte) error {
	if bucket == r.turn {
		return r.pass(bucket, frame)
	}
	r.aside[bucket], r.sizes[bucket], r.held = append(r.aside[bucket], frame), r.sizes[bucket]+len(frame), r.held+len(frame)
	return r.shrink(r.room)
}

func (r *runs) shrink(to int) error {
	for r.held > to {
		for bucket, size := range r.sizes {
			if size > r.sizes[r.turn] {
				r.turn = bucket
			}
		}
		for _, frame := range r.aside[r.turn] {
			if err := r.pass(r.turn, frame); err != nil {
				return err
			}
		}
		r.held, r.aside[r.turn], r.sizes[r.turn] = r.held-r.sizes[r.turn], nil, 0
	}
	return nil
}
