package zpage

import (
	"encoding/binary"

	"github.com/klauspost/compress/huff0"

	"lockstep/internal/data/columnar/mem"
)

const (
	// Fewer literals than this do not pay for a table.
	leastCoded = 256
	// Bytes are left as they are unless codes make them this much smaller, since a reader would lose more time than it gains.
	worthCoding = 0.96
	// A table is made again after so many bytes, or once it does this much worse than it did at first.
	tableLife, tableDecay = 4 << 20, 1.03

	longestCode = 11 // bits, which is the format's limit
	// noCode is the length of a code that a byte lacks. Its low bits are zero, so a kernel can add it like any other, and notice it at the end.
	noCode = 1 << 20
)

type huffmanTable struct {
	codes [256]struct{ code, bits uint32 }
	// These are the two bytes of each code with its length from bit 12, or zero.
	low, high [256]byte
}

// A literalCoder keeps its Huffman table from block to block, so that bytes are seldom counted.
type literalCoder struct {
	table       *huffmanTable
	seen        [256]bool
	description []byte  // of the table; empty if the bytes are better left as they are
	described   bool    // the open frame has the description
	ratio       float64 // what the table made of the bytes that it was built for
	life        int     // bytes until it is made again
}

// learn makes the table for some literals.
func (c *literalCoder) learn(literals []byte, library *huff0.Scratch) {
	counts := count(literals)
	weights := counts
	for b, n := range counts { // A byte that has been seen keeps a code, or each of its returns would cost a table.
		c.seen[b] = c.seen[b] || n > 0
		weights[b] = max(n, uint32(mem.Bit(c.seen[b])))
	}
	c.description, c.described, c.life = c.description[:0], false, tableLife
	if library.TableLog = longestCode; library.BuildCTable(&weights) != nil { // All bytes are equal, which says little of the next block's.
		c.life = 0
		return
	}
	if c.ratio = float64(library.EstimateSize(&counts)) / float64(len(literals)); c.ratio > worthCoding {
		return
	}
	if description, err := library.AppendTable(c.description); err == nil { // Some tables of over 128 codes have no description.
		c.description = description
		c.assignCodes(library)
	}
}

func count(literals []byte) (counts [256]uint32) {
	var lanes [4][256]uint32 // A run of one byte would otherwise wait for each of its additions.
	for ; len(literals) >= 4; literals = literals[4:] {
		lanes[0][literals[0]]++
		lanes[1][literals[1]]++
		lanes[2][literals[2]]++
		lanes[3][literals[3]]++
	}
	for _, b := range literals {
		lanes[0][b]++
	}
	for b := range counts {
		counts[b] = lanes[0][b] + lanes[1][b] + lanes[2][b] + lanes[3][b]
	}
	return counts
}

// assignCodes copies the library's table. It does not export its codes, but the format derives them from their lengths.
func (c *literalCoder) assignCodes(library *huff0.Scratch) {
	if c.table == nil {
		c.table = new(huffmanTable)
	}
	var ofLength, next [longestCode + 1]uint32
	// The size of bytes that come 8, 128, 2048... times has their lengths as its hexadecimal digits.
	const digits = 6
	for first := 0; first < len(c.table.codes); first += digits {
		var counts [256]uint32
		some := c.table.codes[first:min(first+digits, len(c.table.codes))]
		for i := range some {
			counts[first+i] = uint32(8*mem.Bit(c.seen[first+i])) << (4 * i)
		}
		lengths := uint32(library.EstimateSize(&counts))
		for i := range some {
			if some[i].code, some[i].bits = 0, noCode; c.seen[first+i] {
				some[i].bits = lengths >> (4 * i) & 15
				ofLength[some[i].bits]++
			}
		}
	}
	for n, code := longestCode, uint32(0); n > 0; n-- {
		next[n], code = code, (code+ofLength[n])>>1
	}
	for b := range c.table.codes {
		e := &c.table.codes[b]
		if e.bits != noCode {
			e.code = next[e.bits]
			next[e.bits]++
		}
		c.table.low[b], c.table.high[b] = byte(e.code), byte(e.code>>8|e.bits<<4)
	}
}

// appendCoded appends a block's section of literals, or reports that they are better left as they are.
func (c *literalCoder) appendCoded(dst, literals []byte, library *huff0.Scratch) (_ []byte, ok bool) {
	if len(literals) < leastCoded {
		return dst, false
	}
	isFresh := c.life <= 0
	if isFresh {
		c.learn(literals, library)
	}
	for c.life -= len(literals); len(c.description) > 0; isFresh = true {
		out, streams, complete := c.section(dst, literals)
		if dst = out[:len(dst)]; isFresh || complete && float64(streams) < tableDecay*c.ratio*float64(len(literals)) {
			if !complete || len(out)-len(dst) >= len(literals) {
				break
			}
			c.described = true
			return out, true
		}
		c.learn(literals, library)
	}
	return dst, false
}

// section appends the literals in the present table's codes, as four streams. It returns about the bytes of the codes
// themselves, and whether every literal had one.
func (c *literalCoder) section(dst, literals []byte) (out []byte, streams int, complete bool) {
	const headerBytes, withTable, withLastTable, longSizes, jumpBytes, padding = 5, 2, 3, 3 << 2, 6, 4
	out, kind := append(dst, make([]byte, headerBytes)...), uint64(withLastTable)
	if !c.described {
		out, kind = append(out, c.description...), withTable
	}
	jumps, quarter, lengths := len(out), (len(literals)+3)/4, uint64(0)
	out = append(out, make([]byte, jumpBytes)...)
	for i := range 4 {
		some := literals[i*quarter : min((i+1)*quarter, len(literals))]
		w, whole := newBitWriter(out, 2*len(some)), len(some)-len(some)%codesAtOnce
		for j := len(some) - 1; j >= whole; j-- { // A stream is read from its end.
			e := c.table.codes[some[j]]
			lengths |= uint64(e.bits)
			w.put(uint64(e.code), uint64(e.bits%noCode))
		}
		lengths |= huffman(&w, some[:whole], c.table)
		if w.put(1, 1); i < 3 {
			binary.LittleEndian.PutUint16(w.buffer[jumps+2*i:], uint16(len(w.bytes())-len(out)))
		}
		out = w.bytes()
	}
	header := kind | longSizes | uint64(len(literals))<<4 | uint64(len(out)-len(dst)-headerBytes)<<22
	binary.LittleEndian.PutUint32(out[len(dst):], uint32(header))
	out[len(dst)+4] = byte(header >> 32)
	return out, len(out) - jumps - jumpBytes - padding, lengths < noCode
}

// So many of the longest codes fit in a word, beside the bits of a byte that is not full.
const codesAtOnce = 5

// huffmanInGo writes the codes of some bytes, the last first. Their number is a multiple of codesAtOnce.
// It returns at least noCode if one had none.
func huffmanInGo(w *bitWriter, src []byte, table *huffmanTable) (lengths uint64) {
	buffer, at, held, n := w.buffer, w.at, w.held, w.n
	for ; len(src) >= codesAtOnce; src = src[:len(src)-codesAtOnce] {
		b := (*[codesAtOnce]byte)(src[len(src)-codesAtOnce:])
		e4, e3, e2, e1, e0 := &table.codes[b[4]], &table.codes[b[3]], &table.codes[b[2]], &table.codes[b[1]], &table.codes[b[0]]
		held, n = held|uint64(e4.code)<<(n&63), n+uint64(e4.bits)
		held, n = held|uint64(e3.code)<<(n&63), n+uint64(e3.bits)
		held, n = held|uint64(e2.code)<<(n&63), n+uint64(e2.bits)
		held, n = held|uint64(e1.code)<<(n&63), n+uint64(e1.bits)
		held, n = held|uint64(e0.code)<<(n&63), n+uint64(e0.bits)
		binary.LittleEndian.PutUint64(buffer[at:], held)
		at, held, lengths, n = at+int(n>>3&7), held>>(n&56), lengths|n, n&7
	}
	w.at, w.held, w.n = at, held, n
	return lengths
}

func appendRawLiterals(dst, literals []byte) []byte {
	const longSize = 3 << 2
	n := len(literals)
	return append(append(mem.Grow(dst, 3+n), byte(longSize|n<<4), byte(n>>4), byte(n>>12)), literals...)
}
