package parquet

import (
	"context"
	"errors"
	"io"
	"slices"

	"lockstep/internal/data/columnar"
)

// HasNullValues reports whether one of a field's leaves has a NULL, other than for a list that has no elements.
// Unless the footer shows that, it reads the field up to its first such NULL.
func (f *File) HasNullValues(ctx context.Context, field, leaf int) (found bool, err error) {
	if e := f.extent(f.Schema.Fields[field].First + leaf); e.nulls || !e.uncounted {
		return e.nulls, nil
	}
	err = f.readField(ctx, field, func(rows *columnar.Batch) bool {
		c := &rows.Columns[leaf]
		level := c.Leaf.ElementLevel()
		found = slices.ContainsFunc(c.Def, func(def byte) bool { return level <= def && def < c.Leaf.MaxDef })
		return !found
	})
	return found, err
}

// readField passes a field's batches to visit for as long as that returns true.
func (f *File) readField(ctx context.Context, field int, visit func(*columnar.Batch) bool) error {
	reader := f.Read(ctx, 0, f.Rows, ReadOptions{Fields: []int{field}})
	defer reader.Close()
	rows := columnar.NewBatch(f.Schema.Select(field))
	for {
		if err := reader.Next(rows); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil || !visit(rows) {
			return err
		}
	}
}
