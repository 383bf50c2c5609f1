package columnar

import "lockstep/internal/data/columnar/mem"

// Borrow makes b some rows of src, and is valid only as long as that. Unlike Gather, it copies no values out of a Lent dictionary.
func (b *Batch) Borrow(src *Batch, rows []int32) {
	for i := range mem.Resize(&b.Columns, len(src.Columns)) {
		c, from := &b.Columns[i], &src.Columns[i]
		c.Reset(from.Leaf)
		switch c.Unread = from.Unread; {
		case c.Unread:
		case from.Dictionary == nil || len(rows) == 0:
			c.Gather(from, rows)
		default:
			if len(from.Def) > 0 {
				gatherFixed(mem.Extend(&c.Def, len(rows)), from.Def, rows)
			}
			c.Dictionary = from.Dictionary
			gatherFixed(mem.Extend(&c.Indexes, len(rows)), from.Indexes, rows)
		}
	}
}
