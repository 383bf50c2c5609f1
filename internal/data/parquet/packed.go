package parquet

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"unique"

	"github.com/parquet-go/parquet-go/format"

	"lockstep/internal/data/columnar/mem"
)

// A coordinator holds the footers of all of a table's files, so what they say of each leaf is kept packed, in a
// fifth of the memory. See journal/many-files.md.

// records has one of any length for each leaf. It begins with their offsets, of offsetSize bytes each.
type records []byte

const offsetSize = 4

func pack(n int, appendRecord func(dst []byte, leaf int) []byte) records {
	const usualRecord = 64
	packed := make([]byte, n*offsetSize, n*usualRecord)
	for leaf := range n {
		binary.LittleEndian.PutUint32(packed[leaf*offsetSize:], uint32(len(packed)))
		packed = appendRecord(packed, leaf)
	}
	return bytes.Clone(packed)
}

func (r records) at(leaf int) mem.Cursor {
	return mem.Cursor{Rest: r[binary.LittleEndian.Uint32(r[leaf*offsetSize:]):]}
}

func bitsOf(flags ...bool) (bits int64) {
	for i, flag := range flags {
		bits |= int64(mem.Bit(flag)) << i
	}
	return bits
}

func setFlags(bits int64, flags ...*bool) {
	for i, flag := range flags {
		*flag = bits>>i&1 == 1
	}
}

func packChunks(chunks []chunk) records {
	return pack(len(chunks), func(dst []byte, leaf int) []byte {
		c := &chunks[leaf]
		s, ranged := c.statistics, c.rangedByBounds()
		isOwnRange := c.summary != ranged
		dst = mem.AppendNumbers(dst, bitsOf(s.nulls, s.values, s.counted, isOwnRange)|int64(c.physical)<<chunkFlags,
			c.from, c.size(), c.index.from, c.index.size(), int64(c.codec), c.slots, c.summary.Size, c.summary.Encoded, int64(len(s.least)), int64(len(s.greatest)))
		if dst = append(append(dst, s.least...), s.greatest...); isOwnRange {
			dst = mem.AppendNumbers(dst, c.summary.least, c.summary.greatest)
		}
		return dst
	})
}

const chunkFlags = 4

// chunk returns that of a leaf. Its bounds must not be changed.
func (g *Group) chunk(leaf int) (c chunk) {
	in, s := g.chunks.at(leaf), &c.statistics
	var isOwnRange bool
	bits := in.Number()
	setFlags(bits, &s.nulls, &s.values, &s.counted, &isOwnRange)
	c.physical, c.span, c.index = format.Type(bits>>chunkFlags), takeSpan(&in), takeSpan(&in)
	c.codec, c.slots = format.CompressionCodec(in.Number()), in.Number()
	c.summary = ChunkSummary{Bytes: c.size(), Size: in.Number(), Encoded: in.Number()}
	c.expanded = cmp.Or(c.summary.Encoded, math.MaxInt64) // Some writers do not count it.
	if least, greatest := int(in.Number()), int(in.Number()); greatest > 0 {
		s.least, s.greatest = in.Take(least), in.Take(greatest)
	}
	if c.summary = c.rangedByBounds(); isOwnRange {
		c.summary.least, c.summary.greatest = in.Number(), in.Number()
	}
	return c
}

func takeSpan(in *mem.Cursor) span {
	from := in.Number()
	return span{from, from + in.Number()}
}

// firstBounds returns the statistics of a leaf in the first row group, whose bounds are mostly those of its extent.
func (f *File) firstBounds(leaf int) statistics {
	if len(f.Groups) == 0 {
		return statistics{}
	}
	return f.Groups[0].chunk(leaf).statistics
}

// setExtents needs the Groups.
func (f *File) setExtents(extents []extent) {
	blanks := []byte{byte(mem.Bit(f.Rows == 0))}
	for i := range extents {
		blanks = append(blanks, byte(mem.Bit(extents[i].valued)))
	}
	f.blanks = unique.Make(string(blanks))
	f.extents = pack(len(extents), func(dst []byte, leaf int) []byte {
		e, first := &extents[leaf], f.firstBounds(leaf)
		least, most := integerBounds(first.least, first.greatest, f.Schema.Leaves[leaf].Physical)
		asFirst := first.greatest != nil && e.low.value != nil && e.least == least && e.most == most &&
			bytes.Equal(e.low.value, first.least) && bytes.Equal(e.high.value, first.greatest)
		dst = mem.AppendNumbers(dst, bitsOf(asFirst, e.valued, e.someValues, e.someNulls, e.nulls, e.low.exact, e.high.exact, e.varies, e.uncounted, e.inconsistent))
		if asFirst {
			return dst
		}
		dst = mem.AppendNumbers(dst, e.least, e.most)
		for _, b := range [][]byte{e.low.value, e.high.value} {
			dst = append(mem.AppendNumbers(dst, int64(len(b)+mem.Bit(b != nil))), b...)
		}
		return dst
	})
}

// extent returns that of a leaf. Its bounds must not be changed.
func (f *File) extent(leaf int) (e extent) {
	in := f.extents.at(leaf)
	var asFirst bool
	setFlags(in.Number(), &asFirst, &e.valued, &e.someValues, &e.someNulls, &e.nulls, &e.low.exact, &e.high.exact, &e.varies, &e.uncounted, &e.inconsistent)
	if asFirst {
		first := f.firstBounds(leaf)
		e.low.value, e.high.value = first.least, first.greatest
		e.least, e.most = integerBounds(first.least, first.greatest, f.Schema.Leaves[leaf].Physical)
		return e
	}
	e.least, e.most = in.Number(), in.Number()
	e.low.value = in.Take(int(in.Number()) - 1) // which gives nil for -1
	e.high.value = in.Take(int(in.Number()) - 1)
	return e
}
