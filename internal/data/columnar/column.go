package columnar

import (
	"bytes"
	"cmp"
	"unsafe"

	"lockstep/internal/data/columnar/mem"
)

// Column holds one leaf's values as a run of slots. A column that is not
// repeated has one slot for each row. A null has a slot too, zero or empty.
type Column struct {
	Leaf    *Leaf
	Data    []byte // Width bytes for each slot, or the bytes that Offsets divides
	Offsets []int  // if Width is 0: slot i is Data[Offsets[i]:Offsets[i+1]]
	Def     []byte // each slot's definition level; empty if all are MaxDef
	Rep     []byte // if MaxRep > 0: each slot's repetition level
	Starts  []int  // if MaxRep > 0: row i is slots Starts[i] to Starts[i+1]

	// If Dictionary is not nil, the column is a dictionary vector: Data and Offsets
	// hold nothing, and slot i has the value of entry Indexes[i]. Def is as above.
	Dictionary *Dictionary
	Indexes    []int32
	merged     *dictionaryMerger // if Dictionary is the column's own

	// Unread says that it is a member of a struct that a reader was told to leave out. It then has no
	// rows. A Batch's Rows, RangeSize, Append and Gather pass over it, and nothing else may be given it.
	Unread bool
}

// Null reports whether a slot holds no value.
func (c *Column) Null(slot int) bool { return len(c.Def) > 0 && c.Def[slot] != c.Leaf.MaxDef }

// Bytes returns a slot's value, of any width, without copying.
func (c *Column) Bytes(slot int) []byte {
	if c.Dictionary != nil {
		c, slot = &c.Dictionary.Entries, int(c.Indexes[slot])
	}
	if w := c.Leaf.Width; w > 0 {
		return c.Data[slot*w : (slot+1)*w]
	}
	return c.Data[c.Offsets[slot]:c.Offsets[slot+1]]
}

// Number is a type that a column of the same Width can be seen as.
type Number interface {
	uint8 | int32 | uint32 | int64 | uint64 | float32 | float64
}

// Values returns the slots of a flat column without copying.
func Values[T Number](c *Column) []T {
	if c.Dictionary != nil {
		panic("columnar: Values of a dictionary vector; call Flatten first")
	}
	return mem.View[T](c.Data)
}

// AppendValue appends a row to a column that is not repeated.
func AppendValue[T Number](c *Column, v T) {
	c.Flatten()
	mem.View[T](mem.Extend(&c.Data, int(unsafe.Sizeof(v))))[0] = v
	if len(c.Def) > 0 {
		c.Def = append(c.Def, c.Leaf.MaxDef)
	}
}

// AppendBytes appends a row to a column that is not repeated.
func (c *Column) AppendBytes(v []byte) {
	c.Flatten()
	c.Data = append(mem.Grow(c.Data, len(v)), v...)
	if c.Leaf.Width == 0 {
		c.Offsets = append(mem.Grow(c.Offsets, 1), len(c.Data))
	}
	if len(c.Def) > 0 {
		c.Def = append(c.Def, c.Leaf.MaxDef)
	}
}

// AppendNull appends a row in which the column's field, which must be nullable, is NULL.
func (c *Column) AppendNull() { c.appendNulls(1, 0, 0) }

// AppendNulls appends n such rows.
func (c *Column) AppendNulls(n int) { c.appendNulls(n, 0, 0) }

// Reset makes c an empty column of a leaf, and keeps its memory.
func (c *Column) Reset(leaf *Leaf) {
	*c = Column{Leaf: leaf, Data: c.Data[:0], Offsets: c.Offsets[:0], Def: c.Def[:0], Rep: c.Rep[:0], Starts: c.Starts[:0], Indexes: c.Indexes[:0]}
	if leaf.Width == 0 {
		c.Offsets = append(c.Offsets, 0)
	}
	if leaf.MaxRep > 0 {
		c.Starts = append(c.Starts, 0)
	}
}

// Slots returns the number of slots.
func (c *Column) Slots() int {
	if c.Dictionary != nil {
		return len(c.Indexes)
	}
	if c.Leaf.Width == 0 {
		return len(c.Offsets) - 1
	}
	return len(c.Data) / c.Leaf.Width
}

// Rows returns the number of rows.
func (c *Column) Rows() int {
	if c.Leaf.MaxRep > 0 {
		return len(c.Starts) - 1
	}
	return c.Slots()
}

// SlotRange returns the slots of a range of rows.
func (c *Column) SlotRange(from, to int) (first, end int) {
	if c.Leaf.MaxRep > 0 {
		return c.Starts[from], c.Starts[to]
	}
	return from, to
}

// SlotData returns the values of a range of slots.
func (c *Column) SlotData(first, end int) []byte {
	if w := c.Leaf.Width; w > 0 {
		return c.Data[first*w : end*w]
	}
	return c.Data[c.Offsets[first]:c.Offsets[end]]
}

// Levels returns the definition levels of a range of slots, or nil if none is null.
func (c *Column) Levels(first, end int) []byte {
	if len(c.Def) == 0 || mem.Count(c.Def[first:end], c.Leaf.MaxDef) == end-first {
		return nil
	}
	return c.Def[first:end]
}

// OffsetSize is the bytes that one of a column's Offsets or Starts takes.
const OffsetSize = 8

// RangeSize returns the bytes that a range of rows takes in a flat column.
func (c *Column) RangeSize(from, to int) int {
	switch {
	case c.Leaf.Width > 0:
		return c.FixedSize(from, to)
	case c.Dictionary != nil:
		return c.FixedSize(from, to) + c.expandedSize(from, to)
	}
	return c.FixedSize(from, to) + len(c.SlotData(c.SlotRange(from, to)))
}

// SizeBound is at least RangeSize. It looks at the rows of a dictionary vector only if some entry is long.
func (c *Column) SizeBound(from, to int) int {
	const long = 128
	if d := c.Dictionary; d != nil && c.Leaf.Width == 0 && d.Longest <= long {
		return c.FixedSize(from, to) + d.Longest*(to-from)
	}
	return c.RangeSize(from, to)
}

// FixedSize is RangeSize without the values that vary in length.
func (c *Column) FixedSize(from, to int) int {
	first, end := c.SlotRange(from, to)
	perSlot := cmp.Or(c.Leaf.Width, OffsetSize) + mem.Bit(len(c.Def) > 0)
	if c.Leaf.MaxRep > 0 {
		return (perSlot+1)*(end-first) + OffsetSize*(to-from)
	}
	return perSlot * (end - first)
}

func (c *Column) sizeOf(rows []int32) (n int) {
	slots, perSlot := len(rows), c.Leaf.Width+mem.Bit(len(c.Def) > 0)+OffsetSize*mem.Bit(c.Leaf.Width == 0)
	if c.Leaf.MaxRep > 0 {
		slots, perSlot, n = spans(c.Starts, rows), perSlot+1, OffsetSize*len(rows)
	}
	switch d := c.Dictionary; {
	case c.Leaf.Width > 0:
	case c.Leaf.MaxRep > 0:
		for _, row := range rows {
			n += c.Offsets[c.Starts[row+1]] - c.Offsets[c.Starts[row]]
		}
	case d == nil:
		n = spans(c.Offsets, rows)
	case d.areShort():
		perSlot += d.Longest
	default:
		for _, row := range rows {
			n += d.Entries.Offsets[c.Indexes[row]+1] - d.Entries.Offsets[c.Indexes[row]]
		}
	}
	return n + slots*perSlot
}

// spans returns the sum of the distances from the chosen offsets to the next ones.
func spans(offsets []int, chosen []int32) (n int) {
	for _, i := range chosen {
		n += offsets[i+1] - offsets[i]
	}
	return n
}

func (c *Column) widest() (size int) {
	const perSlot = OffsetSize + 1
	switch {
	case c.Leaf.MaxRep > 0:
		for row := range c.Rows() {
			size = max(size, c.RangeSize(row, row+1))
		}
		return size
	case c.Dictionary != nil:
		return max(c.Leaf.Width, c.Dictionary.Longest) + perSlot
	}
	return c.longest() + perSlot
}

// longest returns the length of a flat column's longest value.
func (c *Column) longest() int {
	n := c.Leaf.Width
	for slot := 1; slot < len(c.Offsets); slot++ {
		n = max(n, c.Offsets[slot]-c.Offsets[slot-1])
	}
	return n
}

// extendDef returns room for the levels of n slots whose values are not there yet.
func (c *Column) extendDef(n int) []byte {
	if len(c.Def) == 0 {
		mem.Fill(mem.Extend(&c.Def, c.Slots()), c.Leaf.MaxDef)
	}
	return mem.Extend(&c.Def, n)
}

// AppendDef adds the levels of n slots whose values are not there yet. No levels means no nulls.
func (c *Column) AppendDef(levels []byte, n int) {
	if len(levels) > 0 {
		copy(c.extendDef(n), levels)
	} else if len(c.Def) > 0 {
		mem.Fill(mem.Extend(&c.Def, n), c.Leaf.MaxDef)
	}
}

// AppendRep adds repetition levels, which may go on with the last row.
func (c *Column) AppendRep(levels []byte) {
	at, rows := len(c.Rep), mem.Count(levels, 0)
	mem.Extend(&c.Starts, rows)
	starts := c.Starts[len(c.Starts)-rows-1:]
	if len(levels) > longList*rows {
		for i, next := 0, 0; i < rows; i, next = i+1, next+1 {
			next += bytes.IndexByte(levels[next:], 0)
			starts[i] = at + next
		}
	} else {
		row := 0
		for i, level := range levels {
			starts[row] = at + i
			row += mem.Bit(level == 0)
		}
	}
	copy(mem.Extend(&c.Rep, len(levels)), levels)
	starts[rows] = len(c.Rep)
}

// Lists of up to this length are handled slot by slot, with no branch at their ends, and longer ones list by list.
const longList = 16

// AppendSlots appends a range of src's slots, with their levels.
func (c *Column) AppendSlots(src *Column, first, end int) {
	c.AppendDef(src.Levels(first, end), end-first)
	if src.Dictionary != nil {
		c.appendEntries(src.Dictionary, src.Indexes[first:end])
		return
	}
	if first < end {
		c.Flatten()
	}
	if c.Leaf.MaxRep > 0 {
		c.AppendRep(src.Rep[first:end])
	}
	if c.Leaf.Width == 0 {
		shift, offsets := len(c.Data)-src.Offsets[first], mem.Extend(&c.Offsets, end-first)
		for i, offset := range src.Offsets[first+1 : end+1] {
			offsets[i] = offset + shift
		}
	}
	data := src.SlotData(first, end)
	copy(mem.Extend(&c.Data, len(data)), data)
}

// Reserve makes room for the column to become so many times as long as it is.
func (c *Column) Reserve(factor float64) {
	more := func(length int) int { return int(float64(length) * (factor - 1)) }
	c.Data, c.Offsets = mem.Grow(c.Data, more(len(c.Data))), mem.Grow(c.Offsets, more(len(c.Offsets)))
	c.Def, c.Indexes = mem.Grow(c.Def, more(len(c.Def))), mem.Grow(c.Indexes, more(len(c.Indexes)))
}

// appendNulls appends n slots with the given levels.
func (c *Column) appendNulls(n int, def, rep byte) {
	c.Flatten()
	mem.Fill(c.extendDef(n), def)
	clear(mem.Extend(&c.Data, n*c.Leaf.Width))
	for range n {
		if c.Leaf.Width == 0 {
			c.Offsets = append(c.Offsets, len(c.Data))
		}
		if c.Leaf.MaxRep > 0 {
			c.AppendRep([]byte{rep})
		}
	}
}

// VariableBytes returns the length of all values together, if they vary in length.
func (c *Column) VariableBytes() int {
	switch {
	case c.Leaf.Width > 0:
		return 0
	case c.Dictionary != nil:
		return spans(c.Dictionary.Entries.Offsets, c.Indexes)
	}
	return len(c.SlotData(0, c.Slots()))
}
