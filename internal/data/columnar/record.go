package columnar

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"unsafe"

	"lockstep/internal/data/columnar/mem"
)

// So few rows stay in the nearest cache while each column is put in them or taken from them.
const runRows = 128

// A RowPacker holds the scratch space for making records. The zero value is ready.
type RowPacker struct {
	heads []byte
	// tails has those of a few rows, for each column that has any. Those of strings with no code are in the batch's own memory.
	tails   []Column
	own     []Column
	flat    Column
	records Column      // of the last View
	known   []knownTags // by cell
	tags    [runRows]uint64
}

var errLargeRow = errors.New("a row is too large to hold")

// Pack appends all of b's rows to the first columns of dst, which are those of a packed batch. After an error they are of no use.
func (p *RowPacker) Pack(l *Layout, dst []Column, b *Batch) error {
	for i := range l.cells {
		if c := &l.cells[i]; c.kind == apartCell {
			src := &b.Columns[c.source]
			dst[c.at].AppendSlots(src, 0, src.Slots())
			dst[c.at].Flatten()
		}
	}
	if l.record == nil {
		return nil
	}
	return p.packRecords(l, &dst[len(l.leaves)-1], b)
}

// View appends to dst the columns of a packed batch with b's rows. They share memory with b and with p.
func (p *RowPacker) View(l *Layout, dst []Column, b *Batch) ([]Column, error) {
	for i := range l.cells {
		if c := &l.cells[i]; c.kind == apartCell {
			dst = append(dst, b.Columns[c.source])
		}
	}
	if l.record == nil {
		return dst, nil
	}
	p.records.Reset(l.record)
	err := p.packRecords(l, &p.records, b)
	return append(dst, p.records), err
}

func (p *RowPacker) packRecords(l *Layout, records *Column, b *Batch) error {
	mem.Resize(&p.own, len(l.cells))
	for i := range mem.Resize(&p.known, len(l.cells)) {
		p.known[i].follow(&l.cells[i], b)
	}
	for from, rows := 0, b.Rows(); from < rows; from += runRows {
		n := min(runRows, rows-from)
		clear(mem.Resize(&p.heads, n*l.head+mem.ShortValue))
		p.tails = p.tails[:0]
		for i := range l.cells {
			if c := &l.cells[i]; c.kind != apartCell && !p.put(c, l.head, &b.Columns[c.source], from, from+n, &p.own[i], p.known[i].tags) {
				return errLargeRow
			}
		}
		p.assemble(records, l.head, n)
	}
	clear(p.tails[:cap(p.tails)])
	return nil
}

// put fills one cell of the heads from some rows of src, and notes their tails, for which it may use own.
func (p *RowPacker) put(c *cell, head int, src *Column, from, to int, own *Column, known []uint16) (ok bool) {
	tags, nulls := p.tags[:to-from], uint64(c.leaf.MaxDef)
	if len(known) > 0 && lookUpTags(tags, known, src.Indexes[from:to], src.Levels(from, to), c.leaf.MaxDef) {
		p.putTags(c, head, tags, src.Levels(from, to))
		return true
	}
	if c.kind == lengthCell {
		src, from, to = src.Flat(from, to, own)
	} else {
		src, from, to = src.Flat(from, to, &p.flat)
	}
	switch c.kind {
	case fixedCell:
		putValues(p.heads[c.at:], head, src.SlotData(from, to), c.leaf.Width)
		for i := range tags {
			tags[i] = nulls
		}
	case lengthCell:
		offsets := src.Offsets[from : to+1]
		for i := range tags {
			if tags[i] = nulls + uint64(offsets[i+1]-offsets[i]); tags[i] >= c.tags {
				return false
			}
		}
		if offsets[0] < offsets[len(tags)] {
			p.tails = append(p.tails, Column{Data: src.Data, Offsets: offsets})
		}
	default:
		if c.code(tags, src, from, own); len(own.Data) > 0 {
			p.tails = append(p.tails, *own)
		}
	}
	p.putTags(c, head, tags, src.Levels(from, to))
	return true
}

// knownTags are those of a dictionary's entries in a listCell, plus 1. One that would escape has 0.
type knownTags struct {
	of   *Dictionary
	cell *cell
	tags []uint16
}

// follow finds them for a cell's column of a batch, if that is a vector with fewer entries than rows.
func (k *knownTags) follow(c *cell, b *Batch) {
	d := b.Columns[c.source].Dictionary
	if c.kind != listCell || d == nil || d.Len() > b.Rows() {
		k.of, k.tags = nil, k.tags[:0]
		return
	}
	if k.of != d || k.cell != c {
		k.of, k.cell, k.tags = d, c, k.tags[:0]
	}
	for entry := len(k.tags); entry < d.Len(); entry++ {
		k.tags = append(k.tags, *c.slotOf(d.Entries.Bytes(entry)))
	}
}

// lookUpTags reports whether no value has to escape.
func lookUpTags(tags []uint64, known []uint16, indexes []int32, levels []byte, top byte) bool {
	var all uint64
	for i, entry := range indexes[:len(tags)] {
		tags[i] = uint64(known[entry]) - 1
	}
	for i, level := range levels {
		tags[i] &= -uint64(mem.Bit(level == top))
	}
	for _, tag := range tags {
		all |= tag
	}
	return int64(all) >= 0
}

// putTags puts one cell's into the heads. Those of NULLs do not count.
func (p *RowPacker) putTags(c *cell, head int, tags []uint64, levels []byte) {
	nulls := uint64(c.leaf.MaxDef)
	for i, level := range levels {
		tags[i] = uint64(level) + (tags[i]-nulls)&-uint64(mem.Bit(level == c.leaf.MaxDef))
	}
	for i := 0; i < len(tags) && c.bits > 0; i++ {
		word := p.heads[i*head+c.tagAt:]
		binary.LittleEndian.PutUint64(word, binary.LittleEndian.Uint64(word)|tags[i]<<(c.shift&7))
	}
}

func putValues(heads []byte, head int, values []byte, width int) {
	switch width {
	case 4:
		putFixed(heads, head, mem.View[uint32](values))
	case 8:
		putFixed(heads, head, mem.View[uint64](values))
	default:
		for i := range len(values) / width {
			copy(heads[i*head:], values[i*width:][:width])
		}
	}
}

func putFixed[T uint32 | uint64](heads []byte, head int, values []T) {
	for i, v := range values {
		*(*T)(unsafe.Pointer(&heads[i*head])) = v
	}
}

// code finds the tags and the tails of src's values from some row on. What it makes of a NULL does not count, and has no tail.
func (c *cell) code(tags []uint64, src *Column, from int, tails *Column) {
	tails.Data = tails.Data[:0]
	if c.kind == rangeCell && c.inRange(tags, src, from) {
		return
	}
	ends := mem.Resize(&tails.Offsets, len(tags)+1)
	ends[0] = 0
	for i := range tags {
		v := src.Bytes(from + i)
		var ok bool
		var distance [8]byte
		switch {
		case src.Null(from + i):
			ok = true
		case c.kind == listCell:
			slot := *c.slotOf(v)
			tags[i], ok = uint64(slot)-1, slot != 0
		case c.kind == spelledCell:
			tags[i], ok = c.spelling.spell(&tails.Data, v)
		default:
			d := number(v) - c.base
			zigzag := uint64(d<<1 ^ d>>63)
			binary.LittleEndian.PutUint64(distance[:], zigzag)
			v, ok = distance[:(bits.Len64(zigzag)+7)/8], uint64(d) < c.tags-uint64(c.leaf.MaxDef)
		}
		if !ok {
			tags[i], tails.Data = c.escape, append(binary.AppendUvarint(tails.Data, uint64(len(v))), v...)
		}
		ends[i+1] = len(tails.Data)
	}
}

// inRange sets the tags of numbers, and reports whether none has to escape.
func (c *cell) inRange(tags []uint64, src *Column, from int) bool {
	if values := src.SlotData(from, from+len(tags)); c.leaf.Width == 4 {
		distances(tags, mem.View[int32](values), c.base)
	} else {
		distances(tags, mem.View[int64](values), c.base)
	}
	for i, level := range src.Levels(from, from+len(tags)) {
		tags[i] &= -uint64(mem.Bit(level == c.leaf.MaxDef))
	}
	most, nulls := uint64(0), uint64(c.leaf.MaxDef)
	for i, d := range tags {
		most, tags[i] = max(most, d), d+nulls
	}
	return most < c.tags-nulls
}

func distances[T int32 | int64](tags []uint64, values []T, base int64) {
	for i, v := range values[:len(tags)] {
		tags[i] = uint64(int64(v) - base)
	}
}

// assemble appends the heads of a few rows, each with its tails.
func (p *RowPacker) assemble(records *Column, head, rows int) {
	if records.Leaf.Width > 0 {
		copy(mem.Extend(&records.Data, rows*head), p.heads)
		return
	}
	at, size := len(records.Data), rows*head
	for i := range p.tails {
		size += p.tails[i].Offsets[rows] - p.tails[i].Offsets[0]
	}
	records.Data = mem.Grow(records.Data, size+mem.ShortValue)[:at+size]
	to, ends := records.Data[:cap(records.Data)], mem.Extend(&records.Offsets, rows)
	for row := range ends {
		mem.CopyValue(to[at:], p.heads[row*head:], head)
		at += head
		for i := range p.tails {
			t := &p.tails[i]
			from, n := t.Offsets[row], t.Offsets[row+1]-t.Offsets[row]
			mem.CopyValue(to[at:], t.Data[from:cap(t.Data)], n)
			at += n
		}
		ends[row] = at
	}
}
