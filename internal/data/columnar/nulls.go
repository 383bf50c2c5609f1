package columnar

import "lockstep/internal/data/columnar/mem"

// A page holds only the values that are present, and a Column has a slot for
// each null. The loops that convert between them have no branch on the level,
// since nulls come at random.

// Spread moves the last values of c apart, to make a slot for each of levels.
func (c *Column) Spread(levels []byte, present int) {
	width, top, added := c.Leaf.Width, c.Leaf.MaxDef, len(levels)-present
	if width == 0 {
		mem.Extend(&c.Offsets, added)
		offsets := c.Offsets[len(c.Offsets)-len(levels)-1:]
		for i := len(levels); i > present; i-- {
			offsets[i] = offsets[present]
			present -= mem.Bit(levels[i-1] == top)
		}
		return
	}
	mem.Extend(&c.Data, added*width)
	data := c.Data[len(c.Data)-len(levels)*width:]
	switch width {
	case 1:
		mem.Spread(data, levels, top, present, 0)
	case 4:
		mem.Spread(mem.View[uint32](data), levels, top, present, 0)
	case 8:
		mem.Spread(mem.View[uint64](data), levels, top, present, 0)
	default:
		for i := len(levels) - 1; i >= present; i-- {
			slot := data[i*width : (i+1)*width]
			if levels[i] == top {
				present--
				copy(slot, data[present*width:])
			} else {
				clear(slot)
			}
		}
	}
}

// SpreadIndexes is Spread for the last of c.Indexes, which has room for the nulls already.
// They get the entry null.
func (c *Column) SpreadIndexes(levels []byte, present int, null int32) {
	mem.Spread(c.Indexes[len(c.Indexes)-len(levels):], levels, c.Leaf.MaxDef, present, null)
}

// Present returns the values in a range of slots that are not null, as a
// column without levels whose Offsets need not start at 0. It shares memory
// with c and with scratch.
func (c *Column) Present(first, end int, scratch *Column) Column {
	levels, width, top := c.Levels(first, end), c.Leaf.Width, c.Leaf.MaxDef
	if c.Dictionary != nil {
		indexes := c.Indexes[first:end]
		if levels != nil {
			packed := mem.Resize(&scratch.Indexes, len(indexes))
			indexes = packed[:mem.Compact(packed, indexes, levels, top)]
		}
		return Column{Leaf: c.Leaf, Dictionary: c.Dictionary, Indexes: indexes}
	}
	if width == 0 {
		offsets := c.Offsets[first : end+1]
		if levels != nil {
			packed := mem.Resize(&scratch.Offsets, len(offsets))
			packed[0] = offsets[0]
			offsets = packed[:1+mem.Compact(packed[1:], offsets[1:], levels, top)]
		}
		return Column{Leaf: c.Leaf, Data: c.Data, Offsets: offsets}
	}
	data := c.SlotData(first, end)
	if levels == nil {
		return Column{Leaf: c.Leaf, Data: data}
	}
	packed, n := mem.Resize(&scratch.Data, len(data)), 0
	switch width {
	case 1:
		n = mem.Compact(packed, data, levels, top)
	case 4:
		n = mem.Compact(mem.View[uint32](packed), mem.View[uint32](data), levels, top)
	case 8:
		n = mem.Compact(mem.View[uint64](packed), mem.View[uint64](data), levels, top)
	default:
		for i, level := range levels {
			copy(packed[n*width:], data[i*width:(i+1)*width])
			n += mem.Bit(level == top)
		}
	}
	return Column{Leaf: c.Leaf, Data: packed[:n*width]}
}
