package load

import (
	"context"
	"slices"
	"testing"

	"lockstep/internal/data/columnar"
	"lockstep/internal/engine/op"
)

func TestBucketsThatTakeTurnsStillGiveLargeBatches(t *testing.T) {
	const buckets, frames, batchRows = 3, 3000, 100
	schema := columnar.Flat(columnar.Spec{Name: "n", Kind: columnar.Int, Width: 8})
	a := Arriving{Of: schema, BatchRows: batchRows, BatchBytes: 8 * batchRows, Receive: func(_ context.Context, add func(int, []byte) error) (err error) {
		for n := int64(0); n < frames && err == nil; n++ {
			b := columnar.NewBatch(schema)
			columnar.AppendValue(&b.Columns[0], n)
			err = add(int(n%buckets), b.Frame(nil, 0, 1))
		}
		return err
	}}
	next, batches := []int64{0, 1, 2}, 0
	err := a.Read(t.Context(), op.Want{Last: true}, op.Consumer{Take: func(b op.Batch) error {
		for _, n := range columnar.Values[int64](&b.Columns[0]) {
			if next[b.Bucket] += buckets; n+buckets != next[b.Bucket] {
				t.Errorf("row %d came out of turn, in bucket %d", n, b.Bucket)
			}
		}
		batches++
		return nil
	}})
	if err != nil || slices.Min(next) != frames || batches > 5*frames/batchRows {
		t.Errorf("%d batches came, up to the rows %v: %v", batches, next, err)
	}
}
