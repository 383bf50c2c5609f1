package columnar

import (
	"math"
	"unsafe"

	"lockstep/internal/data/columnar/mem"
)

// Gather appends the given rows of src, which may repeat. Of a dictionary vector
// it moves only the indexes, unless c already has flat rows or the dictionary is Lent.
func (c *Column) Gather(src *Column, rows []int32) {
	if c.Leaf.MaxRep > 0 {
		c.gatherLists(src, rows)
	} else {
		c.gatherSlots(src, rows)
	}
}

func (c *Column) gatherLists(src *Column, rows []int32) {
	total := spans(src.Starts, rows)
	if total > longList*len(rows) || len(src.Rep) > math.MaxInt32 {
		for _, row := range rows {
			c.AppendSlots(src, src.Starts[row], src.Starts[row+1])
		}
		return
	}
	// Each slot follows the one before, except that the first of a list jumps. A list has no indexes, so their room is free.
	slots, ends := mem.Resize(&c.Indexes, total), mem.Extend(&c.Starts, len(rows))
	clear(slots)
	at, next := 0, 0
	for i, row := range rows {
		first, end := src.Starts[row], src.Starts[row+1]
		slots[at], at, next = int32(first-next), at+end-first, end
		ends[i] = len(c.Rep) + at
	}
	slot := int32(-1)
	for i, jump := range slots {
		slot += 1 + jump
		slots[i] = slot
	}
	c.Indexes = c.Indexes[:0]
	gatherFixed(mem.Extend(&c.Rep, total), src.Rep, slots)
	c.gatherSlots(src, slots)
}

func (c *Column) gatherSlots(src *Column, slots []int32) {
	if len(src.Def) > 0 {
		gatherFixed(c.extendDef(len(slots)), src.Def, slots)
	} else {
		c.AppendDef(nil, len(slots))
	}
	switch d := src.Dictionary; {
	case len(slots) == 0:
	case d == nil:
		c.Flatten()
		c.GatherValues(src, slots)
	case d.Lent:
		c.Flatten()
		gatherFixed(mem.Resize(&c.Indexes, len(slots)), src.Indexes, slots)
		c.GatherValues(&d.Entries, c.Indexes)
		c.Indexes = c.Indexes[:0]
	default:
		gatherFixed(mem.Extend(&c.Indexes, len(slots)), src.Indexes, slots)
		c.SettleIndexes(d, len(slots))
	}
}

// GatherValues appends the values of the given slots, and no levels. Both columns are flat.
func (c *Column) GatherValues(src *Column, slots []int32) {
	width := c.Leaf.Width
	dst := mem.Extend(&c.Data, width*len(slots))
	switch width {
	case 0:
		c.Data = mem.GatherStrings(c.Data, mem.Extend(&c.Offsets, len(slots)), src.Data, src.Offsets, slots)
	case 1:
		gatherFixed(dst, src.Data, slots)
	case 4:
		gatherFixed(mem.View[uint32](dst), mem.View[uint32](src.Data), slots)
	case 8:
		gatherFixed(mem.View[uint64](dst), mem.View[uint64](src.Data), slots)
	case 16:
		gatherFixed(mem.View[[2]uint64](dst), mem.View[[2]uint64](src.Data), slots)
	default:
		for i, slot := range slots {
			copy(dst[i*width:], src.Bytes(int(slot)))
		}
	}
}

func gatherFixed[T any](dst, src []T, slots []int32) {
	// From a large source, each step's values are prefetched during the one before.
	const step, large = 64, 1 << 20
	if len(src)*int(unsafe.Sizeof(src[0])) > large {
		for ; len(slots) > step; dst, slots = dst[step:], slots[step:] {
			mem.Prefetch(src, slots[step:min(2*step, len(slots))])
			gatherAtHand(dst, src, slots[:step])
		}
	}
	gatherAtHand(dst, src, slots)
}

func gatherAtHand[T any](dst, src []T, slots []int32) {
	dst, i := dst[:len(slots)], 0
	for ; i < len(slots)-3; i += 4 {
		to, from := dst[i:i+4:i+4], slots[i:i+4:i+4]
		to[0], to[1], to[2], to[3] = src[from[0]], src[from[1]], src[from[2]], src[from[3]]
	}
	for ; i < len(slots); i++ {
		dst[i] = src[slots[i]]
	}
}
