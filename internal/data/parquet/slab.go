package parquet

import (
	"errors"
	"math"
	"sort"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/mem"
)

// slab is how a Reader goes on when one page of every column is more than it
// may hold, as in a wide table whose writer puts a whole column of a row group
// in one page. It decodes as many rows as fit, one column after another, and so
// fetches a page again for each slab that has rows in it. That is slow, but
// the alternative is to fail.
type slab struct {
	rows, step columnar.Batch
	next       int
	size       int  // rows to try for
	exceeds    bool // see ReadOptions.Exceeding
}

var errSlabFull = errors.New("the slab is full")

func (r *Reader) fillFromSlab(b *columnar.Batch) error {
	s := r.slab
	for s.next == s.rows.Rows() {
		err := r.loadSlab(b)
		if errors.Is(err, errSlabFull) {
			s.rows, s.size = columnar.Batch{}, max(s.size/2, 1)
		} else if errors.Is(err, ErrLargePages) && !s.exceeds {
			if s.rows, s.exceeds = (columnar.Batch{}), true; r.options.Exceeding != nil {
				r.options.Exceeding()
			}
		} else if err != nil {
			return err
		}
	}
	end, size := fit(s.rows.RangeSize, s.next, min(s.rows.Rows(), s.next+r.options.BatchRows), r.options.BatchBytes)
	b.Append(&s.rows, s.next, end)
	r.row, s.next = r.row+int64(end-s.next), end
	return r.checkRows(b, size)
}

func (r *Reader) loadSlab(like *columnar.Batch) error {
	s, f, room := r.slab, r.fetcher, r.options.room(len(r.fetcher.leaves))/2
	g := &f.file.Groups[f.file.groupOf(r.row)]
	if s.size == 0 {
		s.size = max(1, room/2/int(max(g.Size/g.Rows, 1)))
	}
	to := min(f.to, g.First+g.Rows, r.row+int64(s.size))
	s.next = 0
	for i := range mem.Resize(&s.rows.Columns, len(f.leaves)) {
		c := &s.rows.Columns[i]
		c.Reset(like.Columns[i].Leaf)
		if to == r.row+1 {
			room = math.MaxInt // a row cannot be divided
		}
		if err := r.loadColumn(c, f.leaves[i], to, room); err != nil {
			return err
		}
		room -= c.RangeSize(0, c.Rows())
	}
	return nil
}

func (r *Reader) loadColumn(c *columnar.Column, leaf int, to int64, room int) error {
	o := r.options
	o.PageBytes = max(o.PageBytes, o.ColumnBytes)
	if o.Encoded = false; r.slab.exceeds {
		o.PageBytes = o.PageBytes * 3 / 2 // with the slab's half, twice PageBytes in all
	}
	one := r.fetcher.file.read(r.fetcher.ctx, r.row, to, []int{leaf}, o)
	defer one.Close()
	b := &r.slab.step
	for one.row < to {
		mem.Resize(&b.Columns, 1)[0].Reset(c.Leaf)
		if err := one.fill(b); err != nil {
			return err
		}
		c.AppendSlots(&b.Columns[0], 0, b.Columns[0].Slots())
		if c.RangeSize(0, c.Rows()) > room {
			return errSlabFull
		}
	}
	return nil
}

func (f *File) groupOf(row int64) int {
	return sort.Search(len(f.Groups), func(i int) bool { return f.Groups[i].First > row }) - 1
}
