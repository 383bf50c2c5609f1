package columnar

import (
	"bytes"
	"fmt"
	"math/bits"
	"slices"

	"github.com/parquet-go/parquet-go/format"

	"lockstep/internal/data/columnar/mem"
)

// A Layout says how some columns of a row are packed into one value, a record. Fetching a row of a large Batch misses the
// processor's caches once or twice for each column, and a record's cells lie together. With learnt Codes it is also
// about as small as a compressed row. So a row is packed once, and those bytes are sent, saved, held and sent again.
//
//	record: the head, which has one size in all rows, then a tail for each column that needs one, in order
//	head:   each column's tag, from the lowest bit on; then the values that have a fixed width and no code
//	tag:    a NULL's definition level, or the leaf's MaxDef plus what the code makes of the value, or all ones
//	tail:   after all ones, which is the escape: uvarint length, then the value; of a number, its distance from the base
//	        else of a string with an alphabet: its letters, in whole bytes
//	        else of a string with no code, whose tag is its length: its bytes
//
// A packed batch has the columns that are apart, as repeated ones always are, and then the records if there are any.
// Its frames are like any other's, but must be checked. Goroutines may share a Layout. See journal/packed-rows.md.
type Layout struct {
	cells []cell
	head  int // bytes
	// growth is the most bytes that a row has in a batch beyond those of its record.
	growth int
	leaves []*Leaf // of a packed batch
	record *Leaf   // the last of those, or nil
}

type cellKind uint8

const (
	apartCell   cellKind = iota
	fixedCell            // a value of a fixed width, as it is
	lengthCell           // a value of any length, as it is
	rangeCell            // see Code.Bits
	listCell             // see Code.List
	spelledCell          // see Code.Alphabet
)

// A cell is one column of a Layout.
type cell struct {
	kind   cellKind
	leaf   *Leaf
	source int // the column in the batches that are packed
	// at is where in the head a fixedCell's value is, and where in a packed batch an apartCell's column is.
	at int
	// The tag has so many bits, from some bit of a byte of the head.
	tagAt       int
	shift, bits uint8
	// The tags below tags are valid, and so is the escape. One that cannot escape has a number that no tag equals.
	tags, escape uint64

	base     int64
	list     *Column // by tag, so with the NULLs first
	longest  int
	slots    []uint16 // the tags of the list, plus 1, by slotOf
	spelling *spelling
}

const noEscape = 1<<64 - 1

// A lengthCell's tag has so many bits.
const lengthBits = 32

// NewLayout returns that of some columns of a schema. codes has one for each of them, or is empty.
func NewLayout(s *Schema, columns []int, codes []Code) (*Layout, error) {
	if len(codes) == 0 {
		codes = make([]Code, len(columns))
	} else if len(codes) != len(columns) {
		return nil, fmt.Errorf("there are %d codes for %d columns", len(codes), len(columns))
	}
	leaves := make([]*Leaf, len(columns))
	for i, column := range columns {
		if leaves[i] = &s.Leaves[column]; !codes[i].Fits(leaves[i]) {
			return nil, fmt.Errorf("column %v cannot have its code", leaves[i].Path)
		}
	}
	return newLayout(leaves, columns, codes), nil
}

// PlainLayout is NewLayout with no codes.
func PlainLayout(s *Schema, columns []int) *Layout {
	l, _ := NewLayout(s, columns, nil) // The zero Code fits any leaf.
	return l
}

func newLayout(leaves []*Leaf, sources []int, codes []Code) *Layout {
	l, bit, varies := &Layout{cells: make([]cell, len(leaves))}, 0, false
	for i, leaf := range leaves {
		c := &l.cells[i]
		*c = cell{leaf: leaf, source: sources[i], tagAt: bit / 8, shift: uint8(bit % 8), escape: noEscape}
		if codes[i].Apart || leaf.MaxRep > 0 {
			c.at, l.leaves = len(l.leaves), append(l.leaves, leaf)
			continue
		}
		l.growth += c.adopt(&codes[i]) + mem.Bit(leaf.MaxDef > 0) + OffsetSize*mem.Bit(leaf.Width == 0)
		bit, varies = bit+int(c.bits), varies || c.kind != fixedCell
	}
	l.head = (bit + 7) / 8
	for i := range l.cells {
		if c := &l.cells[i]; c.kind == fixedCell {
			c.at, l.head = l.head, l.head+c.leaf.Width
		}
	}
	if l.head > 0 {
		if l.record = (&Leaf{Path: []string{"record"}, Physical: format.FixedLenByteArray, Kind: Binary, Width: l.head, isRecord: true}); varies {
			l.record.Physical, l.record.Width = format.ByteArray, 0
		}
		l.leaves = append(l.leaves, l.record)
	}
	return l
}

// adopt makes c spell values by a code. It returns by how many bytes a value can be longer than what a record has of it.
func (c *cell) adopt(code *Code) (growth int) {
	nulls := uint64(c.leaf.MaxDef)
	switch {
	case len(code.Alphabet) > 0:
		c.kind, c.spelling = spelledCell, newSpelling(code, int(nulls))
		c.tags, growth = uint64(len(c.spelling.forms)), c.spelling.growth()
	case len(code.List) > 0:
		c.kind, c.tags, c.list = listCell, nulls+uint64(len(code.List)), new(Column)
		c.slots = make([]uint16, 8<<bits.Len(uint(len(code.List))))
		c.list.Reset(c.leaf)
		for level := range c.leaf.MaxDef {
			c.list.appendNulls(1, level, 0)
		}
		for i, v := range code.List {
			c.list.AppendBytes(v)
			*c.slotOf(v) = uint16(int(nulls) + i + 1)
		}
		c.longest = c.list.longest()
		growth = c.longest
	case code.Bits > 0:
		c.kind, c.tags, c.base, growth = rangeCell, 1<<code.Bits-1, code.Base, c.leaf.Width
	case c.leaf.Width > 0:
		c.kind, c.tags, c.bits = fixedCell, nulls+1, uint8(bits.Len64(nulls))
		return 0
	default:
		c.kind, c.tags, c.bits = lengthCell, 1<<lengthBits, lengthBits
		return -lengthBits / 8
	}
	c.bits = uint8(bits.Len64(c.tags))
	c.escape = 1<<c.bits - 1
	return growth - int(c.bits)/8
}

// slotOf returns the slot that has a value of the list, or else a free one.
func (c *cell) slotOf(v []byte) *uint16 {
	const word = 8
	head := mem.Head(v)
	for i := (head + mem.Head(v[max(len(v)-word, 0):])>>3) * 0x9e3779b97f4a7c15 >> 52; ; i++ {
		slot := &c.slots[i&uint64(len(c.slots)-1)]
		if *slot == 0 {
			return slot
		}
		if listed := c.list.Bytes(int(*slot - 1)); len(listed) == len(v) && mem.Head(listed) == head && (len(v) <= word || bytes.Equal(listed, v)) {
			return slot
		}
	}
}

// plainWidth returns the bytes that the head has for c beside its tag.
func (c *cell) plainWidth() int {
	if c.kind == fixedCell {
		return c.leaf.Width
	}
	return 0
}

// NewBatch returns an empty packed batch, with more columns for some leaves.
func (l *Layout) NewBatch(more ...*Leaf) *Batch {
	leaves := slices.Concat(l.leaves, more)
	b := &Batch{Columns: make([]Column, len(leaves))}
	for i, leaf := range leaves {
		b.Columns[i].Reset(leaf)
	}
	return b
}

// Growth returns the most bytes that a row has in a batch beyond those that it has in a packed one.
func (l *Layout) Growth() int { return l.growth }

// Columns returns how many a packed batch has.
func (l *Layout) Columns() int { return len(l.leaves) }

// Apart returns where a packed batch has a column of the schema as it is, if it does.
func (l *Layout) Apart(column int) (place int, ok bool) {
	for i := range l.cells {
		if c := &l.cells[i]; c.source == column && c.kind == apartCell {
			return c.at, true
		}
	}
	return 0, false
}
