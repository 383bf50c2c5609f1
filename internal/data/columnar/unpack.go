package columnar

import (
	"bytes"
	"encoding/binary"
	"sync"

	"github.com/parquet-go/bitpack"
	"github.com/parquet-go/parquet-go/format"

	"lockstep/internal/data/columnar/codec"
	"lockstep/internal/data/columnar/mem"
)

// unpacker reads what a packer wrote.
type unpacker struct {
	mem.Cursor
	room int // bytes that the block may still expand to

	numbers        []int64
	indexes        []int32
	lengths        []uint32
	levels, padded []byte
	entries        Column
}

var unpackers = sync.Pool{New: func() any { return new(unpacker) }}

func (b *Batch) appendPacked(block []byte) bool {
	u := unpackers.Get().(*unpacker)
	defer unpackers.Put(u)
	u.Cursor, u.room = mem.Cursor{Rest: block}, len(block)*maxExpansion
	rows := u.quantity()
	for i := range b.Columns {
		if rows == 0 || !u.column(&b.Columns[i], rows) || u.Failed {
			return false
		}
	}
	return len(bytes.TrimLeft(u.Rest, "\x00")) == 0 && !u.Failed
}

// quantity takes a number of things that each need a byte or more of room.
func (u *unpacker) quantity() int {
	v, n := binary.Uvarint(u.Rest)
	if n <= 0 || v > uint64(u.room) {
		u.Failed = true
		return 0
	}
	u.Rest = u.Rest[n:]
	return int(v)
}

func (u *unpacker) spend(n int) bool {
	if n < 0 || n > u.room {
		return false
	}
	u.room -= n
	return !u.Failed
}

func (u *unpacker) column(c *Column, rows int) bool {
	slots := rows
	if c.Leaf.MaxRep > 0 {
		slots = u.quantity()
		levels := unpackNumbers(u, mem.Resize(&u.levels, slots))
		if !startRows(levels, rows, c.Leaf.MaxRep) {
			return false
		}
		c.AppendRep(levels)
	}
	if !u.spend(slots * (c.Leaf.Width + OffsetSize*mem.Bit(c.Leaf.Width == 0))) {
		return false
	}
	levels := unpackNumbers(u, mem.Resize(&u.levels, slots))
	present := mem.Count(levels, c.Leaf.MaxDef)
	if present == slots {
		levels = nil
	}
	c.AppendDef(levels, slots)
	if !mem.AllAtMost(levels, c.Leaf.MaxDef) || !u.presentValues(c, present) {
		return false
	}
	if levels != nil {
		c.Spread(levels, present)
	}
	return true
}

func (u *unpacker) presentValues(c *Column, n int) bool {
	entries := u.quantity()
	if entries == 0 {
		return u.values(c, n)
	}
	room := u.room
	u.entries.Reset(c.Leaf)
	if entries > n || !u.values(&u.entries, entries) {
		return false
	}
	u.room = room // the entries are counted as they are used
	indexes, size := unpackNumbers(u, mem.Resize(&u.indexes, n)), 0
	for _, i := range indexes {
		if uint(i) >= uint(entries) {
			return false
		}
		if c.Leaf.Width == 0 {
			size += u.entries.Offsets[i+1] - u.entries.Offsets[i]
		}
	}
	if !u.spend(size) {
		return false
	}
	c.GatherValues(&u.entries, indexes)
	return true
}

func (u *unpacker) values(c *Column, n int) bool {
	size := n * c.Leaf.Width
	switch c.Leaf.Width {
	case 1:
		unpackNumbers(u, mem.Extend(&c.Data, size))
	case 4:
		unpackNumbers(u, mem.View[int32](mem.Extend(&c.Data, size)))
	case 8:
		unpackNumbers(u, mem.View[int64](mem.Extend(&c.Data, size)))
	case 0:
		size = AppendOffsets(c, unpackNumbers(u, mem.Resize(&u.lengths, n)))
		return u.spend(size) && u.bytes(c, size)
	default:
		return u.bytes(c, size)
	}
	return !u.Failed
}

func (u *unpacker) bytes(c *Column, size int) bool {
	if len(u.Rest) > 0 && u.Rest[0] == 0 {
		u.Take(1)
		c.Data = append(c.Data, u.Take(size)...)
		return !u.Failed
	}
	data, err := codec.Expand(format.Zstd, u.padded, u.Take(u.Count()), size)
	u.padded, c.Data = data, append(c.Data, data...)
	return err == nil && !u.Failed
}

// unpackNumbers fills dst and returns it, zeroed if the data is bad.
func unpackNumbers[T integer](u *unpacker, dst []T) []T {
	least, n := binary.Varint(u.Rest)
	width := 0
	if n > 0 && n < len(u.Rest) {
		width = int(u.Rest[n])
	}
	u.Take(n + 1)
	packed := u.Take((len(dst)*width + 7) / 8)
	u.Failed = u.Failed || n <= 0 || width > 64
	if u.Failed {
		clear(dst)
		return dst
	}
	if width == 0 {
		for i := range dst {
			dst[i] = T(least)
		}
		return dst
	}
	if cap(packed) < len(packed)+bitpack.PaddingInt64 {
		u.padded = append(append(u.padded[:0], packed...), make([]byte, bitpack.PaddingInt64)...)
		packed = u.padded[:len(packed)]
	}
	above := mem.Resize(&u.numbers, len(dst))
	bitpack.Unpack(above, packed[:len(packed)+bitpack.PaddingInt64], uint(width))
	for i, v := range above {
		dst[i] = T(v + least)
	}
	return dst
}
