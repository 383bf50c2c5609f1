package parquet

import (
	"context"
	"errors"
	"io"
	"slices"

	"lockstep/internal/data/columnar"
)

// HasNullValues reports whether one of a field's leaves has a NULL, other than for a list that has no elements.
// A footer counts both alike, so without a histogram of levels this reads the field up to its first such NULL.
func (f *File) HasNullValues(ctx context.Context, field, leaf int) (bool, error) {
	if e := f.extent(f.Schema.Fields[field].First + leaf); e.nullValues || !e.nulls && !e.uncounted {
		return e.nullValues, nil
	}
	reader := f.Read(ctx, 0, f.Rows, ReadOptions{Fields: []int{field}})
	defer reader.Close()
	rows := columnar.NewBatch(f.Schema.Select(field))
	for {
		if err := reader.Next(rows); errors.Is(err, io.EOF) {
			return false, nil
		} else if err != nil {
			return false, err
		}
		c := &rows.Columns[leaf]
		level := c.Leaf.ElementLevel()
		if slices.ContainsFunc(c.Def, func(def byte) bool { return level <= def && def < c.Leaf.MaxDef }) {
			return true, nil
		}
	}
}
