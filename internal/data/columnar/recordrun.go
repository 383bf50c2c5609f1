package columnar

import (
	"encoding/binary"
	"unsafe"

	"lockstep/internal/data/columnar/mem"
)

// recordSlack is how far beyond a record's end its readers may load.
const recordSlack = mostLetters + 8

// A recordRun is a few records that are being read, cell after cell.
//
// Only skip may be given records that nobody has checked. The rest loads without testing bounds. That is safe since
// data has recordSlack, and a RowStore takes no record unless it has a whole head and skip finds its tails to fill the rest.
type recordRun struct {
	data []byte
	n    int
	// Each record begins at its start, and has the next cell's tail at its cursor.
	starts, cursors [runRows]int
	tags            [runRows]uint64
	indexes         [runRows]int32
}

// readTags returns those of a cell, and the greatest.
func (s *recordRun) readTags(c *cell) (tags []uint64, most uint64) {
	tags = s.tags[:s.n]
	data, shift, mask := unsafe.Add(unsafe.Pointer(unsafe.SliceData(s.data)), c.tagAt), c.shift&7, uint64(1)<<c.bits-1
	for i, start := range s.starts[:len(tags)] {
		tag := *(*uint64)(unsafe.Add(data, start)) >> shift & mask
		tags[i], most = tag, max(most, tag)
	}
	return tags, most
}

// escaped returns the value that follows an escape in a record, and moves past it. It is nil if there is none, or the cell cannot have it.
func (s *recordRun) escaped(c *cell, i int) []byte {
	in := mem.Cursor{Rest: s.data[min(s.cursors[i], len(s.data)):]}
	v := in.Take(int(in.Number()))
	if width := c.leaf.Width; in.Failed || c.kind == rangeCell && len(v) > 8 || c.kind == listCell && width > 0 && len(v) != width {
		return nil
	}
	s.cursors[i] = len(s.data) - len(in.Rest)
	return v
}

// skip moves past a cell's tails, and reports whether its tags and escapes are valid.
func (s *recordRun) skip(c *cell) (ok bool) {
	if c.kind == fixedCell && c.tags == 1<<c.bits {
		return true
	}
	tags, most := s.readTags(c)
	cursors, nulls := s.cursors[:len(tags)], uint64(c.leaf.MaxDef)
	switch c.kind {
	case lengthCell:
		for i, tag := range tags {
			cursors[i] += int(max(tag, nulls) - nulls)
		}
	case spelledCell:
		forms := c.spelling.forms
		for i, tag := range tags {
			if tag < uint64(len(forms)) {
				cursors[i] += int(forms[tag].tail)
			}
		}
	}
	for i := 0; i < len(tags) && most >= c.tags; i++ {
		if tags[i] >= c.tags && (tags[i] != c.escape || s.escaped(c, i) == nil) {
			return false
		}
	}
	return true
}

// take appends a cell's values to a column.
func (s *recordRun) take(dst *Column, c *cell) {
	if c.bits == 0 {
		s.takeValues(dst, c)
		return
	}
	tags, most := s.readTags(c)
	if nulls := uint64(c.leaf.MaxDef); nulls > 0 {
		levels := dst.extendDef(len(tags))[:len(tags)]
		for i, tag := range tags {
			levels[i] = byte(min(tag, nulls))
		}
	}
	switch c.kind {
	case fixedCell:
		s.takeValues(dst, c)
	case lengthCell:
		s.takeLengths(dst, tags)
	case spelledCell:
		s.takeSpelled(dst, c, tags)
	case listCell:
		s.takeListed(dst, c, tags)
	case rangeCell:
		if values := mem.Extend(&dst.Data, len(tags)*c.leaf.Width); c.leaf.Width == 4 {
			takeRange(s, mem.View[int32](values), c, most)
		} else {
			takeRange(s, mem.View[int64](values), c, most)
		}
	}
}

func (s *recordRun) takeValues(dst *Column, c *cell) {
	width, starts := c.leaf.Width, s.starts[:s.n]
	values, from := mem.Extend(&dst.Data, width*len(starts)), s.data[c.at:]
	switch width {
	case 1:
		takeFixed(values, from, starts)
	case 4:
		takeFixed(mem.View[uint32](values), from, starts)
	case 8:
		takeFixed(mem.View[uint64](values), from, starts)
	case 16:
		takeFixed(mem.View[[2]uint64](values), from, starts)
	default:
		for i, start := range starts {
			copy(values[i*width:], from[start:start+width])
		}
	}
}

func takeFixed[T any](dst []T, data []byte, starts []int) {
	dst = dst[:len(starts)]
	for i, start := range starts {
		dst[i] = *(*T)(unsafe.Pointer(&data[start]))
	}
}

func takeRange[T int32 | int64](s *recordRun, values []T, c *cell, most uint64) {
	tags, nulls := s.tags[:len(values)], uint64(c.leaf.MaxDef)
	base := uint64(c.base) - nulls
	for i, tag := range tags {
		values[i] = T((tag + base) & -uint64(mem.Bit(tag >= nulls)))
	}
	for i := 0; i < len(tags) && most == c.escape; i++ {
		if tags[i] == c.escape {
			var distance [8]byte
			copy(distance[:], s.escaped(c, i))
			zigzag := binary.LittleEndian.Uint64(distance[:])
			values[i] = T(c.base + (int64(zigzag>>1) ^ -int64(zigzag&1)))
		}
	}
}

func (s *recordRun) takeLengths(dst *Column, tags []uint64) {
	at, nulls := len(dst.Data), uint64(dst.Leaf.MaxDef)
	ends, end := mem.Extend(&dst.Offsets, len(tags))[:len(tags)], at
	for i, tag := range tags {
		end += int(max(tag, nulls) - nulls)
		ends[i] = end
	}
	dst.Data = mem.Grow(dst.Data, end-at+mem.ShortValue)[:end]
	to, from, cursors := dst.Data[:cap(dst.Data)], s.data[:cap(s.data)], s.cursors[:len(ends)]
	for i, end := range ends {
		mem.CopyValue(to[at:], from[cursors[i]:], end-at)
		cursors[i], at = cursors[i]+end-at, end
	}
}

func (s *recordRun) takeSpelled(dst *Column, c *cell, tags []uint64) {
	ends := mem.Extend(&dst.Offsets, len(tags))
	for i := 0; i < len(tags); i++ {
		data := mem.Grow(dst.Data, (len(tags)-i)*spelledRoom)
		if n := c.spelling.read(data, len(data), ends[i:], tags[i:], s.data, s.cursors[i:]); n > 0 {
			i += n
			data = data[:ends[i-1]]
		}
		if i < len(tags) {
			v := s.escaped(c, i)
			data = append(mem.Grow(data, len(v)), v...)
			ends[i] = len(data)
		}
		dst.Data = data
	}
}

func (s *recordRun) takeListed(dst *Column, c *cell, tags []uint64) {
	if d := dst.Dictionary; d != nil {
		indexes := mem.Extend(&dst.Indexes, len(tags))[:len(tags)]
		for i, tag := range tags {
			if indexes[i] = int32(tag); tag == c.escape {
				v := s.escaped(c, i)
				indexes[i], d.Longest = int32(d.Len()), max(d.Longest, len(v))
				d.Entries.AppendBytes(v)
			}
		}
		return
	}
	from := 0
	for i, tag := range tags {
		if s.indexes[i] = int32(tag); tag == c.escape {
			dst.GatherValues(c.list, s.indexes[from:i])
			v := s.escaped(c, i)
			if dst.Data, from = append(mem.Grow(dst.Data, len(v)), v...), i+1; c.leaf.Width == 0 {
				dst.Offsets = append(dst.Offsets, len(dst.Data))
			}
		}
	}
	dst.GatherValues(c.list, s.indexes[from:len(tags)])
}
