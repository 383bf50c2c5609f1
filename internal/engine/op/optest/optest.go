// Package optest gives operators rows that are in memory, and collects what they make.
package optest

import (
	"context"
	"sync/atomic"
	"testing"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/columnartest"
	"lockstep/internal/engine/op"
)

// Rows are op.Rows that have no offsets and no parts.
type Rows struct {
	Of      *columnar.Schema
	Batches []op.Batch
}

// Cut returns the rows of a batch, so many at a time.
func Cut(s *columnar.Schema, all *columnar.Batch, each int) *Rows {
	r := &Rows{Of: s}
	for from := 0; from < all.Rows(); from += each {
		b := columnar.NewBatch(s)
		b.Append(all, from, min(from+each, all.Rows()))
		r.Batches = append(r.Batches, op.Batch{Batch: b})
	}
	return r
}

// Schema is that of the batches.
func (r *Rows) Schema() *columnar.Schema { return r.Of }

// Read gives each batch to the first consumer that is free.
func (r *Rows) Read(ctx context.Context, want op.Want, to ...op.Consumer) error {
	var next atomic.Int64
	leaves := r.Of.LeavesOf(want.Fields)
	return op.Feed(ctx, to, func(_ context.Context, c op.Consumer) error {
		var chosen columnar.Batch
		for i := int(next.Add(1) - 1); i < len(r.Batches); i = int(next.Add(1) - 1) {
			b := r.Batches[i]
			b.Batch = op.Choose(&chosen, b.Batch, leaves)
			if err := c.Take(b); err != nil {
				return err
			}
		}
		return nil
	})
}

// Collect returns some fields, or all, of the rows that one consumer gets.
func Collect(t testing.TB, rows op.Rows, fields ...int) *columnar.Batch {
	t.Helper()
	want := op.Want{Fields: fields, Last: true}
	all := columnar.NewBatch(rows.Schema().Select(want.FieldsOf(rows.Schema())...))
	columnartest.Check(t, rows.Read(t.Context(), want, op.Consumer{Take: func(b op.Batch) error {
		all.Append(b.Batch, 0, b.Rows())
		all.Flatten()
		return nil
	}}))
	return all
}

// PerRow times the reading of rows that are made of n.
func PerRow(b *testing.B, name string, n int, rows op.Rows) {
	b.Run(name, func(b *testing.B) {
		for b.Loop() {
			columnartest.Check(b, rows.Read(b.Context(), op.Want{Last: true}, op.Consumer{Take: func(op.Batch) error { return nil }}))
		}
		b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*n), "ns/row")
	})
}

// Must is for errors that only a mistake in a test can cause.
func Must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
