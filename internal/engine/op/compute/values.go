package compute

import (
	"lockstep"
	"lockstep/internal/data/columnar"
	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/op"
	"lockstep/internal/engine/op/stream"
	"lockstep/internal/engine/plan"
)

// Values is a plan.Operator's. Goroutines may share it.
type Values struct {
	columns [][]*expr.Expr
	out     *columnar.Schema
	sizes   *plan.Sizes
}

// NewValues returns one that gives some constants.
func NewValues(columns [][]*expr.Expr, out *columnar.Schema, z *plan.Sizes) *Values {
	return &Values{columns, out, z}
}

// Of returns the rows of some buckets, which are numbered from first.
func (v *Values) Of(buckets []op.Rows, first int) op.Rows {
	return stream.OfBuckets(buckets, first, v.out, func() (stream.BucketWorker, error) { return v, nil })
}

// Take is never called, since the buckets are empty.
func (*Values) Take(op.Batch, []int32) error { return nil }

// End gives all rows for the first bucket.
func (v *Values) End(bucket int, give func(*columnar.Batch) error) error {
	if bucket != 0 {
		return nil
	}
	b, rows := columnar.NewBatch(v.out), len(v.columns[0])
	var writers []func([]columnar.Column, *expr.Expr) error
	for _, column := range v.columns {
		writers = append(writers, expr.ConstantWriter(column[0].Type))
	}
	for row := range rows {
		for i, f := range v.out.Fields {
			if err := writers[i](b.Columns[f.First:f.End], v.columns[i][row]); err != nil {
				return lockstep.Fatal(err)
			}
		}
		if n := b.Rows(); row == rows-1 || n == v.sizes.BatchRows || b.RangeSize(0, n) >= v.sizes.BatchBytes {
			if err := give(b); err != nil {
				return err
			}
			b.Reset()
		}
	}
	return nil
}
