package columnar

import (
	"bytes"
	"encoding/binary"
	"math/bits"

	"github.com/parquet-go/bitpack"
	"github.com/parquet-go/parquet-go/format"

	"lockstep/internal/data/columnar/codec"
	"lockstep/internal/data/columnar/mem"
)

// A general compressor finds little in a few hundred rows, so a compressed
// block treats each column by itself. Records have been made small already, and are left as they are.
//
//	packed:  uvarint rows, then each column, then any number of zeros
//	column:  if repeated: uvarint slots, numbers (repetition levels)
//	         numbers (definition levels)
//	         uvarint 0, values (those that are not null)
//	     or:  uvarint entries, values (the entries), numbers (indexes)
//	values:  of 1, 4 or 8 bytes: numbers. Else bytes, after numbers (lengths) if those vary
//	numbers: varint least, a byte of width, each number less the least in that many bits
//	bytes:   uvarint 0, the bytes; or uvarint length, the bytes compressed with Zstandard

const (
	// A block expands to this many times its size at most, which limits what a
	// damaged one can allocate. One that would do better is padded.
	maxExpansion = 1 << 10
	// So many values are tried in a dictionary before the rest.
	dictionaryTrial = 64
)

// Packer holds the scratch space for compressing frames. The zero value is ready.
type Packer struct {
	numbers          []int64
	present, flat    Column
	encoder          DictionaryEncoder
	block, compacted []byte
}

// Frame returns all of b's rows as a new frame. Compressing pays where the link
// is slower than the cores.
func (p *Packer) Frame(b *Batch, compress bool) []byte {
	if compress {
		if frame := p.pack(b, b.Size()); frame != nil {
			return frame
		}
	}
	p.block = b.Frame(p.block[:0], 0, b.Rows())
	return bytes.Clone(p.block)
}

// pack returns b's rows as one compressed block, or nil if it does not pay.
func (p *Packer) pack(b *Batch, plainSize int) []byte {
	p.block = binary.AppendUvarint(p.block[:0], uint64(b.Rows()))
	for i := range b.Columns {
		p.column(&b.Columns[i])
	}
	p.block = append(p.block, make([]byte, max(2*b.Size()/maxExpansion+1-len(p.block), 0))...)
	if len(p.block) > plainSize-plainSize/16 {
		return nil
	}
	const trailer = 32 // so that adding a short one does not copy the frame
	frame := make([]byte, 1, 1+binary.MaxVarintLen32+len(p.block)+trailer)
	return append(binary.AppendUvarint(frame, uint64(len(p.block))), p.block...)
}

func (p *Packer) column(c *Column) {
	if c.Leaf.MaxRep > 0 {
		p.block = binary.AppendUvarint(p.block, uint64(c.Slots()))
		packNumbers(p, c.Rep)
	}
	if len(c.Def) > 0 {
		packNumbers(p, c.Def)
	} else {
		packNumbers(p, []byte{c.Leaf.MaxDef}) // equal numbers take no bits, however many
	}
	values := c.Present(0, c.Slots(), &p.present)
	if !p.index(&values) {
		p.block = append(p.block, 0)
		flat, _, _ := values.Flat(0, values.Slots(), &p.flat)
		p.values(flat)
		return
	}
	p.block = binary.AppendUvarint(p.block, uint64(p.encoder.Len()))
	p.values(p.encoder.Entries())
	packNumbers(p, p.encoder.Indexes)
}

// index reports whether a dictionary pays, and if so has filled it.
func (p *Packer) index(values *Column) bool {
	n, d := values.Slots(), &p.encoder
	if n == 0 || values.Leaf.Width == 1 || values.Leaf.isRecord {
		return false
	}
	d.dictionary.table, d.Limits = d.dictionary.table[:0], DictionaryLimits{Entries: CachedEntries, Bytes: CachedBytes}
	d.Reset(values.Leaf)
	tried := min(n, dictionaryTrial)
	trial, rest := values.Present(0, tried, nil), values.Present(tried, n, nil)
	return d.Add(&trial, &p.flat) && 4*d.Len() <= 3*tried && d.Add(&rest, &p.flat) && 2*d.Len() <= n
}

func (p *Packer) values(c *Column) {
	n := c.Slots()
	switch c.Leaf.Width {
	case 1:
		packNumbers(p, c.Data)
	case 4:
		packNumbers(p, mem.View[int32](c.Data))
	case 8:
		packNumbers(p, mem.View[int64](c.Data))
	case 0:
		lengths := mem.View[uint32](mem.Resize(&p.compacted, 4*n))
		putLengths(lengths, c.Offsets)
		packNumbers(p, lengths)
		fallthrough
	default:
		data := c.SlotData(0, n)
		if len(data) >= 256 && !c.Leaf.isRecord {
			p.compacted = codec.Compress(format.Zstd, p.compacted[:0], data)
			if len(p.compacted) < len(data) {
				p.block = append(binary.AppendUvarint(p.block, uint64(len(p.compacted))), p.compacted...)
				return
			}
		}
		p.block = append(append(p.block, 0), data...)
	}
}

type integer interface {
	uint8 | int32 | uint32 | int64
}

func packNumbers[T integer](p *Packer, numbers []T) {
	var least, greatest int64
	if len(numbers) > 0 {
		least, greatest = int64(numbers[0]), int64(numbers[0])
	}
	for _, v := range numbers {
		least, greatest = min(least, int64(v)), max(greatest, int64(v))
	}
	width := bits.Len64(uint64(greatest - least))
	p.block = append(binary.AppendVarint(p.block, least), byte(width))
	if width == 0 {
		return
	}
	above := mem.Resize(&p.numbers, len(numbers))
	for i, v := range numbers {
		above[i] = int64(v) - least
	}
	packed := mem.Extend(&p.block, (len(numbers)*width+7)/8+bitpack.PaddingInt64)
	clear(packed)
	bitpack.Pack(packed, above, uint(width))
	p.block = p.block[:len(p.block)-bitpack.PaddingInt64]
}
