package table

import (
	"context"
	"maps"
	"slices"

	"lockstep/internal/data/parquet"
)

// Prune leaves out row groups. MayPass says of each one of a file whether it stays.
func (t *Table) Prune(ctx context.Context, mayPass func(*parquet.View) []bool) error {
	if t.IsText() {
		return nil
	}
	return t.eachView(ctx, func(f *DataFile, v *parquet.View) {
		all := f.Groups
		f.Groups = nil
		for n, stays := range mayPass(v) {
			if g := all[n]; stays {
				f.Groups = append(f.Groups, g)
			} else {
				t.Rows, t.Pruned, t.Bytes = t.Rows-g.Rows, t.Pruned+g.Rows, t.Bytes-float64(g.Size)
			}
		}
	})
}

// Clone returns a table that can be pruned and narrowed without changing t. They share their footers.
func (t *Table) Clone() *Table {
	c := *t
	c.Opener, c.Files = &Opener{Schema: t.Schema, whole: t.whole, chosen: t.chosen, declared: t.declared, inspected: t.inspected}, slices.Clone(t.Files)
	t.mu.Lock()
	defer t.mu.Unlock()
	c.footers = maps.Clone(t.footers)
	return &c
}
