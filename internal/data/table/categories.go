package table

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/data/annotation"
	"lockstep/internal/data/columnar"
	"lockstep/internal/data/parquet"
)

// Meanings returns the table's Columns, made able to read their Categories when they are first asked, for as long as ctx lasts.
func (t *Table) Meanings(ctx context.Context) []*annotation.Column {
	columns := slices.Clone(t.Columns)
	for field, own := range t.Schema.Types() {
		columns[field] = columns[field].WithCategories(own, func(leaf int) ([]string, error) { return t.readCategories(ctx, field, leaf) })
	}
	return columns
}

// readCategories returns the dictionary that one of a field's leaves has in all row groups. Numbers need none if they ascend in each.
func (t *Table) readCategories(ctx context.Context, field, leaf int) (categories []string, _ error) {
	const readsAtOnce = 64
	var mu sync.Mutex
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(readsAtOnce)
	for _, f := range t.Files {
		for _, g := range f.Groups {
			reads.Go(func() error {
				view, err := t.Open(ctx, f.File)
				if err != nil {
					return err
				}
				entries, err := firstDictionary(ctx, view.Select(field), g, leaf)
				if err != nil || entries == nil {
					return err
				}
				mu.Lock()
				defer mu.Unlock()
				categories, err = annotation.OneOrder(categories, entries)
				return err
			})
		}
	}
	err := reads.Wait()
	if err == nil && categories == nil && t.Rows > 0 && t.Schema.Leaves[t.Schema.Fields[field].First+leaf].Width == 0 {
		err = annotation.ErrNoOrder
	}
	return categories, err
}

// firstDictionary returns the entries of the one with which a leaf begins in a row group.
func firstDictionary(ctx context.Context, view *parquet.View, g parquet.Group, leaf int) (entries []string, _ error) {
	const window = 256 << 10
	reader := view.Read(ctx, g.First, g.First+g.Rows, parquet.ReadOptions{Encoded: true, Window: window})
	defer reader.Close()
	rows := columnar.NewBatch(view.Schema)
	if err := reader.Next(rows); err != nil {
		return nil, err
	}
	d := rows.Columns[leaf].Dictionary
	if d == nil {
		return nil, nil
	}
	n := d.Len() - min(int(d.Entries.Leaf.MaxDef), 1) // The reader adds one for NULL.
	if d.Entries.Leaf.Width > 0 {
		if !parquet.Ascend(&d.Entries, n) {
			return nil, annotation.ErrNotAscending
		}
		return nil, nil
	}
	for i := range n {
		entries = append(entries, string(d.Entries.Bytes(i)))
	}
	return entries, nil
}
