package zpage

import (
	"bytes"
	"encoding/binary"
	"slices"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/mem"
)

// Repeats adds the entries of a dictionary that some indexes name, in the plain encoding. An entry is spelled out the first time,
// and is a match from then on. So unlike in a page of indexes, a value that comes only once pays for no index.
// An entry has at least 4 bytes in that encoding, and at most LongestValue.
func (f *Frame) Repeats(indexes []int32, entries *columnar.Column) {
	width := entries.Leaf.Width
	if width == 0 {
		f.repeatStrings(indexes, entries)
		return
	}
	p := f.patternOf(indexes, entries.Slots(), width)
	var done patternBlock
	for _, b := range p.blocks {
		f.entries.Reset(entries.Leaf)
		f.entries.GatherValues(entries, p.fresh[done.fresh:b.fresh])
		f.block(f.entries.Data, p.sections[done.sections:b.sections], &f.column.values)
		done = b
	}
	f.place += uint32(len(indexes) * width)
}

// A pattern is the matches that some indexes give among values of one width. They are the same for
// all such columns of a join's partners, unless their NULLs differ, so a Frame keeps the last ones.
type pattern struct {
	indexes []int32
	width   int

	fresh    []int32 // the entries, as they are spelled out
	sections []byte  // of sequences
	blocks   []patternBlock
}

// A patternBlock says where a block ends in its pattern's slices.
type patternBlock struct{ fresh, sections int }

func (f *Frame) patternOf(indexes []int32, entries, width int) *pattern {
	is := func(p *pattern) bool {
		return p.width == width && bytes.Equal(mem.Bytes(p.indexes), mem.Bytes(indexes))
	}
	p := &f.patterns[0]
	if !is(p) {
		f.patterns[0], f.patterns[1] = f.patterns[1], f.patterns[0]
	}
	if is(p) {
		return p
	}
	*p = pattern{append(p.indexes[:0], indexes...), width, p.fresh[:0], p.sections[:0], p.blocks[:0]}
	places, place, size := mem.Resize(&f.places, entries), uint32(1), uint32(width) // where each was last, which is never 0
	clear(places)
	for some := range slices.Chunk(indexes, blockBytes/width) {
		// The loads are in a loop of their own, in which nothing waits for them.
		before := mem.Resize(&f.before, len(some))
		for i, index := range some {
			before[i], places[index] = places[index], place+uint32(i)*size
		}
		n := len(p.fresh)
		sequences, fresh := findRepeats(mem.Resize(&f.found, len(some)), mem.Extend(&p.fresh, len(some)), some, before, place, size)
		p.fresh, p.sections = p.fresh[:n+len(fresh)], f.sequences.append(p.sections, sequences)
		p.blocks, place = append(p.blocks, patternBlock{len(p.fresh), len(p.sections)}), place+uint32(len(some))*size
	}
	return p
}

// findRepeats divides values of one size, which begin at a place, into those that were somewhere before and the rest.
func findRepeats(sequences []sequence, fresh, indexes []int32, before []uint32, place, size uint32) ([]sequence, []int32) {
	n, pending := 0, uint32(0)
	indexes = indexes[:len(before)]
	for i, was := range before {
		isNew := mem.Bit(was == 0)
		sequences[i-n], fresh[n] = sequence{pending, size, place - was}, indexes[i]
		n, pending, place = n+isNew, (pending+size)&-uint32(isNew), place+size
	}
	return sequences[:len(before)-n], fresh[:n]
}

// repeatStrings is Repeats for strings. A new one may still begin like an earlier one.
func (f *Frame) repeatStrings(indexes []int32, entries *columnar.Column) {
	type entry struct{ place, size uint32 }
	offsets, data := entries.Offsets, entries.Data[:cap(entries.Data)]
	known := mem.View[entry](mem.Bytes(mem.Resize(&f.places, 2*entries.Slots())))
	for i := range known {
		known[i] = entry{0, uint32(lengthBytes + offsets[i+1] - offsets[i])}
	}
	for some := range slices.Chunk(indexes, valuesAtOnce) {
		items, place := mem.Resize(&f.items, len(some)), f.place
		for i, index := range some {
			e := &known[index]
			items[i] = item{e.size, place - e.place, e.size}
			e.place, place = place, place+e.size
		}
		texts, n, start := mem.Resize(&f.texts, len(some)), 0, uint32(0)
		place = f.place
		for i, it := range items {
			isNew := mem.Bit(it.offset == place)
			texts[n] = text{start: start, place: place, item: uint32(i)}
			n, place, start = n+isNew, place+it.size, start+it.size&-uint32(isNew)
		}
		plain := mem.Resize(&f.plain, int(start)+slack)
		for i := range texts[:n] {
			t := &texts[i]
			from, length := offsets[some[t.item]], items[t.item].size-lengthBytes
			binary.LittleEndian.PutUint32(plain[t.start:], length)
			mem.CopyValue(plain[t.start+lengthBytes:], data[from:], int(length))
			t.slot = slotOf(plain[t.start+lengthBytes:], length)
		}
		f.addItems(items, f.matchTexts(plain[:start], texts[:n], items))
	}
}
