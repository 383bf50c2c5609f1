package table

import (
	"context"
	"maps"
	"slices"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/parquet"
)

// Bounded is a file's row groups, of whose fields something may be known.
type Bounded interface {
	Bounds(field int) []columnar.Bounds
}

// Prune leaves out row groups. MayPass says of each of so many whether it stays.
func (t *Table) Prune(ctx context.Context, mayPass func(groups int, of Bounded) []bool) error {
	if t.IsText() {
		return t.pruneText(mayPass)
	}
	return t.eachView(ctx, func(f *DataFile, v *parquet.View) { t.keep(f, mayPass(len(v.File.Groups), v)) })
}

func (t *Table) keep(f *DataFile, stay []bool) {
	all := f.Groups
	f.Groups = nil
	for n, stays := range stay {
		if g := all[n]; stays {
			f.Groups = append(f.Groups, g)
		} else {
			t.Rows, t.Pruned, t.Bytes = t.Rows-g.Rows, t.Pruned+g.Rows, t.Bytes-float64(g.Size)
		}
	}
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
