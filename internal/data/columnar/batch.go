package columnar

// Batch is a run of rows: one Column for each leaf of a schema.
type Batch struct{ Columns []Column }

// NewBatch returns an empty batch.
func NewBatch(s *Schema) *Batch {
	b := &Batch{Columns: make([]Column, len(s.Leaves))}
	for i := range b.Columns {
		b.Columns[i].Reset(&s.Leaves[i])
	}
	return b
}

// Rows returns the number of rows, which all columns must agree on.
func (b *Batch) Rows() int {
	for i := range b.Columns {
		if c := &b.Columns[i]; !c.Unread {
			return c.Rows()
		}
	}
	return 0
}

// Size returns the bytes that the rows take in memory. A dictionary vector counts
// as what it would take flat, so that Size also bounds whatever is made of the rows.
func (b *Batch) Size() int { return b.RangeSize(0, b.Rows()) }

// RowSize returns one row's share of Size.
func (b *Batch) RowSize(row int) int { return b.RangeSize(row, row+1) }

// SizeOf returns the sum of the RowSizes of some rows, which may repeat.
func (b *Batch) SizeOf(rows []int32) (n int) {
	for i := range b.Columns {
		n += b.Columns[i].sizeOf(rows)
	}
	return n
}

// Widest returns a size that no RowSize exceeds: the sum of each column's largest cell.
func (b *Batch) Widest() (size int) {
	for i := range b.Columns {
		size += b.Columns[i].widest()
	}
	return size
}

// RangeSize returns the share of Size of rows from to to.
func (b *Batch) RangeSize(from, to int) (n int) {
	for i := range b.Columns {
		if c := &b.Columns[i]; !c.Unread {
			n += c.RangeSize(from, to)
		}
	}
	return n
}

// SizeBound returns the sum of the columns'.
func (b *Batch) SizeBound(from, to int) (n int) {
	for i := range b.Columns {
		n += b.Columns[i].SizeBound(from, to)
	}
	return n
}

// Reset empties the batch and keeps its memory.
func (b *Batch) Reset() {
	for i := range b.Columns {
		b.Columns[i].Reset(b.Columns[i].Leaf)
	}
}

// Append appends rows from to to of src.
func (b *Batch) Append(src *Batch, from, to int) {
	for i := range b.Columns {
		c := &src.Columns[i]
		if b.Columns[i].Unread = c.Unread; !c.Unread {
			first, end := c.SlotRange(from, to)
			b.Columns[i].AppendSlots(c, first, end)
		}
	}
}

// Gather appends the given rows of src, which may repeat.
func (b *Batch) Gather(src *Batch, rows []int32) {
	for i := range b.Columns {
		if b.Columns[i].Unread = src.Columns[i].Unread; !src.Columns[i].Unread {
			b.Columns[i].Gather(&src.Columns[i], rows)
		}
	}
}

// Flatten flattens every column.
func (b *Batch) Flatten() {
	for i := range b.Columns {
		b.Columns[i].Flatten()
	}
}

// Take returns the given rows as a new, flat batch.
func (b *Batch) Take(rows []int32) *Batch {
	taken := &Batch{Columns: make([]Column, len(b.Columns))}
	for i := range b.Columns {
		taken.Columns[i].Reset(b.Columns[i].Leaf)
	}
	taken.Gather(b, rows)
	taken.Flatten()
	return taken
}
