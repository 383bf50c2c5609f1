// Package zpage writes a Parquet page as a Zstandard frame (RFC 8878), from what is known of its values.
//
// A general compressor spends most of its time looking for matches at every byte. But a page's writer knows where each
// value begins, and often which values repeat. So nothing here searches, and the cost is about Snappy's.
// Text that repeats words within its values still needs a search. See journal/zstd-from-known-matches.md.
//
//	frame.go      a frame and its blocks
//	values.go     which matches the values of a page give
//	repeats.go    the same for values that a dictionary has numbered
//	literals.go   Huffman codes for the bytes that no match covers
//	sequences.go  the matches, in the format's codes
//	fse.go        the tables for those codes
//	snappy.go     the same matches of strings in Snappy's format
//
// Five kernels are in assembly for amd64. Each has a twin in Go that gives the same bytes.
package zpage

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"

	"github.com/klauspost/compress/huff0"

	"lockstep/internal/data/columnar/mem"
)

// LargestPage is the most that a frame may hold. A reader needs a window of that size, and Trino's allows no more.
const LargestPage = 8 << 20

// blockBytes is the most that a block stands for. The format allows 128 KiB, also after compressing. Ours stay below that
// even if they grow, since a match replaces at least 4 bytes and costs under 7.
const blockBytes = 64 << 10

// slack is how far a kernel may read or write past the end of a buffer.
const slack = 64

// A Column is what one column keeps from page to page. Its zero value is ready for use.
type Column struct{ levels, values literalCoder }

// A Frame is a page that is being compressed. Its methods add the page's bytes in order.
type Frame struct {
	out    []byte
	column *Column
	// A place counts bytes through all the pages that this Frame has been used for, so that the matcher need not be cleared.
	// The open page began at first, has reached place, and ends at end.
	first, place, end uint32

	matcher   matcher
	sequences sequenceCoder
	huffman   huff0.Scratch
	scratch
}

// spares are as many as have been in use at once. A sync.Pool would hold one for each core, and lose them with their megabytes of scratch.
var spares struct {
	sync.Mutex
	frames []*Frame
}

func (f *Frame) release() {
	spares.Lock()
	defer spares.Unlock()
	spares.frames = append(spares.frames, f)
}

func spareFrame() (f *Frame) {
	spares.Lock()
	defer spares.Unlock()
	last := len(spares.frames) - 1
	if last < 0 {
		return &Frame{place: 1}
	}
	f, spares.frames = spares.frames[last], spares.frames[:last]
	return f
}

func takeFrame(size int) *Frame {
	if size > LargestPage {
		panic("zpage: the page is too large")
	}
	f := spareFrame()
	if f.place > 1<<31 {
		f.matcher, f.place = matcher{}, 1
	}
	f.first, f.end = f.place, f.place+uint32(size)
	return f
}

// Begin starts to append a frame to dst. The page has size bytes, at most LargestPage, and begins with some levels.
func Begin(dst []byte, c *Column, levels []byte, size int) *Frame {
	const magic, withContentSize, leastWindowLog = 0xfd2fb528, 2 << 6, 17
	f := takeFrame(size)
	windowLog := max(bits.Len(uint(max(size, 1)-1)), leastWindowLog)
	dst = append(binary.LittleEndian.AppendUint32(dst, magic), withContentSize, byte(windowLog-10)<<3)
	f.out, f.column = binary.LittleEndian.AppendUint32(dst, uint32(size)), c
	c.levels.described, c.values.described = false, false
	f.unmatched(levels, &c.levels)
	return f
}

// End returns dst with the frame. The Frame must not be used again.
func (f *Frame) End() []byte {
	if f.place != f.end {
		panic("zpage: the page is not of the size that its frame was begun with")
	}
	out := append(f.out, 1, 0, 0) // an empty last block
	f.out, f.column = nil, nil
	f.release()
	return out
}

// Bytes adds some in which no match is known.
func (f *Frame) Bytes(b []byte) { f.unmatched(b, &f.column.values) }

func (f *Frame) unmatched(b []byte, c *literalCoder) {
	f.place += uint32(len(b))
	for part := range slices.Chunk(b, blockBytes) {
		f.block(part, noSequences, c)
	}
}

// An item is one value of a plain page, of some size. Its first match bytes equal those offset earlier, and the rest are literals.
// match is 0 or at least 4.
type item struct{ match, offset, size uint32 }

// A sequence is some literals and the match that follows them.
type sequence struct{ literals, match, offset uint32 }

// addItems adds values, none of which is longer than LongestValue, given the literals of all.
func (f *Frame) addItems(items []item, literals []byte) {
	for len(items) > 0 {
		sequences := mem.Resize(&f.found, len(items))
		var n, taken int
		var size, matched, pending uint32
		for _, it := range items {
			if size+it.size > blockBytes {
				break
			}
			// Whether a value has a match cannot be predicted, so there is no branch on it.
			sequences[n] = sequence{pending, it.match, it.offset}
			hasMatch := mem.Bit(it.match != 0)
			n, pending = n+hasMatch, pending&uint32(hasMatch-1)+it.size-it.match
			taken, size, matched = taken+1, size+it.size, matched+it.match
		}
		f.section = f.sequences.append(f.section[:0], sequences[:n])
		f.block(literals[:size-matched], f.section, &f.column.values)
		f.place, items, literals = f.place+size, items[taken:], literals[size-matched:]
	}
}

var noSequences = []byte{0}

// block takes the literals as they are, and the section of sequences.
func (f *Frame) block(literals, sequences []byte, c *literalCoder) {
	const headerBytes, rawBlock, compressedBlock = 3, 0, 2
	start, kind := len(f.out), compressedBlock
	out, isCoded := c.appendCoded(append(f.out, 0, 0, 0), literals, &f.huffman)
	switch {
	case isCoded:
		out = append(out, sequences...)
	case len(sequences) > len(noSequences):
		out = append(appendRawLiterals(out, literals), sequences...)
	default:
		out, kind = append(mem.Grow(out, len(literals)), literals...), rawBlock
	}
	header := kind<<1 | (len(out)-start-headerBytes)<<3
	out[start], out[start+1], out[start+2] = byte(header), byte(header>>8), byte(header>>16)
	f.out = out
}

// A bitWriter appends bits to a buffer, the lowest first. The buffer's length is its room, which must exceed what is written by 8 bytes.
type bitWriter struct {
	buffer []byte
	at     int    // the byte that is being filled
	held   uint64 // the bits of that byte, and how many it has
	n      uint64
}

// newBitWriter continues dst, with room for so many bytes.
func newBitWriter(dst []byte, room int) bitWriter {
	return bitWriter{buffer: mem.Grow(dst, room+slack)[:len(dst)+room+slack], at: len(dst)}
}

// put writes n bits, at most 56. v has no others.
func (w *bitWriter) put(v, n uint64) {
	held, n := w.held|v<<(w.n&7), w.n+n
	binary.LittleEndian.PutUint64(w.buffer[w.at:], held)
	w.at, w.held, w.n = w.at+int(n>>3), held>>(n&56), n&7
}

// bytes returns all that has been written, with the last byte filled up.
func (w *bitWriter) bytes() []byte { return w.buffer[:w.at+mem.Bit(w.n > 0)] }
