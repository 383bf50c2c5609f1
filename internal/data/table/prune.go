package table

import (
	"context"
	"maps"
	"slices"

	"lockstep/internal/data/parquet"
)

// Prune leaves out row groups. MayPass says of each one of a file whether it stays.
func (t *Table) Prune(ctx context.Context, mayPass func(*parquet.View) []bool) error {
	for i, f := range t.Files {
		v, err := t.Open(ctx, f.File)
		if err != nil {
			return err
		}
		t.Files[i].Groups = nil
		for n, stays := range mayPass(v) {
			if g := f.Groups[n]; stays {
				t.Files[i].Groups = append(t.Files[i].Groups, g)
			} else {
				t.Rows, t.Pruned, t.Bytes = t.Rows-g.Rows, t.Pruned+g.Rows, t.Bytes-float64(g.Size)
			}
		}
	}
	return nil
}

// Clone returns a table that can be pruned and narrowed without changing t. They share their footers.
func (t *Table) Clone() *Table {
	c := *t
	c.Opener, c.Files = &Opener{Schema: t.Schema, whole: t.whole, chosen: t.chosen}, slices.Clone(t.Files)
	for i, f := range c.Files {
		c.Files[i].Groups = slices.Clone(f.Groups)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	c.footers = maps.Clone(t.footers)
	return &c
}
