package columnar

import (
	"encoding/binary"
	"errors"

	"lockstep/internal/data/columnar/mem"
)

// A frame is any number of blocks, so frames can be concatenated. It carries no schema and
// no checksum: both ends know the schema, and the link has a checksum of its own.
//
//	block:  uvarint rows (not 0), then each column
//	   or:  0, uvarint length, then a packed block (see pack.go)
//	column: if repeated: uvarint slots, then a repetition level for each
//	        a byte: withLevels, plus the bytes in a length (1 or 4) if values vary
//	        if withLevels: a definition level for each slot
//	        if values vary: a length for each slot
//	        the values
const withLevels = 0x80

var errFrame = errors.New("a frame of rows is malformed")

// Frame appends to dst a frame of rows from to to. Frames may be concatenated into one.
func (b *Batch) Frame(dst []byte, from, to int) []byte {
	if from == to {
		return dst
	}
	dst = binary.AppendUvarint(dst, uint64(to-from))
	var scratch Column
	for i := range b.Columns {
		c, first, end := b.Columns[i].Flat(from, to, &scratch)
		dst = c.frame(dst, first, end)
	}
	return dst
}

func (c *Column) frame(dst []byte, from, to int) []byte {
	first, end := c.SlotRange(from, to)
	if c.Leaf.MaxRep > 0 {
		dst = append(binary.AppendUvarint(dst, uint64(end-first)), c.Rep[first:end]...)
	}
	flags := len(dst)
	if levels := c.Levels(first, end); levels != nil {
		dst = append(append(dst, withLevels), levels...)
	} else {
		dst = append(dst, 0)
	}
	if c.Leaf.Width == 0 {
		offsets := c.Offsets[first : end+1]
		if putLengths(mem.Extend(&dst, end-first), offsets) < 1<<8 {
			dst[flags] |= 1
		} else {
			dst = dst[:len(dst)-(end-first)]
			putLengths(mem.View[uint32](mem.Extend(&dst, 4*(end-first))), offsets)
			dst[flags] |= 4
		}
	}
	return append(dst, c.SlotData(first, end)...)
}

// putLengths returns the bits that are set in any length.
func putLengths[T uint8 | uint32](dst []T, offsets []int) (bits int) {
	at, ends := offsets[0], offsets[1:len(dst)+1]
	for i, end := range ends {
		dst[i] = T(end - at)
		bits |= end - at
		at = end
	}
	return bits
}

// AppendFrame checks a frame and appends a copy of its rows. After an error b must be Reset.
func (b *Batch) AppendFrame(frame []byte) error {
	b.Flatten()
	for in := (mem.Cursor{Rest: frame}); len(in.Rest) > 0; {
		if in.Rest[0] != 0 {
			b.appendBlock(&in)
		} else {
			in.Take(1)
			in.Failed = !b.appendPacked(in.Take(in.Count()))
		}
		if in.Failed {
			return errFrame
		}
	}
	return nil
}

func (b *Batch) appendBlock(in *mem.Cursor) {
	if len(b.Columns) == 0 {
		in.Failed = true
	}
	rows := in.Count()
	for i := 0; i < len(b.Columns) && !in.Failed; i++ {
		if !b.Columns[i].appendBlock(in, rows) {
			in.Failed = true
		}
	}
}

func (c *Column) appendBlock(in *mem.Cursor, rows int) bool {
	slots := rows
	if c.Leaf.MaxRep > 0 {
		slots = in.Count()
		levels := in.Take(slots)
		if !startRows(levels, rows, c.Leaf.MaxRep) {
			return false
		}
		c.AppendRep(levels)
	}
	flags := in.Take(1)
	if in.Failed {
		return false
	}
	var levels []byte
	if flags[0]&withLevels != 0 {
		levels = in.Take(slots)
		if !mem.AllAtMost(levels, c.Leaf.MaxDef) {
			return false
		}
	}
	c.AppendDef(levels, slots)
	size := slots * c.Leaf.Width
	switch lengthSize := flags[0] &^ withLevels; {
	case size > 0 && lengthSize == 0:
	case size == 0 && lengthSize == 1:
		size = AppendOffsets(c, in.Take(slots))
	case size == 0 && lengthSize == 4:
		size = AppendOffsets(c, mem.View[uint32](in.Take(4*slots)))
	default:
		return false
	}
	values := in.Take(size)
	copy(mem.Extend(&c.Data, len(values)), values)
	return true
}

// startRows reports whether levels are the repetition levels of so many whole rows.
func startRows(levels []byte, rows int, limit byte) bool {
	return len(levels) > 0 && levels[0] == 0 && mem.Count(levels, 0) == rows && mem.AllAtMost(levels, limit)
}

// AppendOffsets adds slots of the given lengths, whose data is not there yet, and returns their sum.
func AppendOffsets[T uint8 | uint32](c *Column, lengths []T) int {
	end, ends := len(c.Data), mem.Extend(&c.Offsets, len(lengths))
	ends = ends[:len(lengths)]
	for i, n := range lengths {
		end += int(n)
		ends[i] = end
	}
	return end - len(c.Data)
}
