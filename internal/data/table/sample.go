package table

import (
	"context"
	"errors"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/parquet"
	"lockstep/internal/data/text"
)

// FirstRows returns one batch with which a row group of a file begins, for an estimate. It is empty if the group is text that takes long to reach.
func (t *Table) FirstRows(ctx context.Context, f *DataFile, g parquet.Group, fields []int, o parquet.ReadOptions) (*columnar.Batch, error) {
	to := g.First + min(g.Rows, int64(o.BatchRows))
	if f.Text == nil {
		view, err := t.Open(ctx, f.File)
		if err != nil {
			return nil, err
		}
		view = view.Select(fields...)
		reader, b := view.Read(ctx, g.First, to, o), columnar.NewBatch(view.Schema)
		defer reader.Close()
		return b, reader.Next(b)
	}
	const chunkBytes = 2 << 20
	b := columnar.NewBatch(t.Schema.Select(fields...))
	if to = f.Text.SampleEnd(g.First, to); to == g.First {
		return b, nil
	}
	o.Fields = fields
	scan, err := t.ScanText(ctx, f.File, nil, g.First, to, chunkBytes, o)
	if err != nil {
		return nil, err
	}
	defer scan.Close()
	reader, err := scan.Next()
	if errors.Is(err, text.ErrEnd) {
		return b, nil
	} else if err != nil {
		return nil, err
	}
	defer reader.Close()
	return b, reader.Next(b)
}

// Weigher returns what estimates the bytes that a field of one of a file's row groups takes in memory.
func (t *Table) Weigher(ctx context.Context, f *DataFile, g parquet.Group) (func(field int) int64, error) {
	if f.Text != nil {
		return func(field int) int64 { return int64(float64(g.Rows) * t.textBytes(t.Schema.LeavesOf([]int{field}))) }, nil
	}
	view, err := t.Open(ctx, f.File)
	return func(field int) int64 {
		_, size := view.Select(field).Weigh(&g)
		return size
	}, err
}
