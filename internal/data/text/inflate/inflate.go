// Package inflate decodes deflate (RFC 1951) from one buffer into another, a block at a time. All that it keeps
// between two blocks is a position in bits, so a caller can note one and go on from there.
//
// Inflating is most of the work of reading a few fields of a compressed file, and the libraries
// for Go read their input a byte at a time. journal/text-files.md has the timings.
package inflate

import (
	"encoding/binary"
	"errors"
)

// The errors. After ErrInput or ErrRoom, the block can go on with more of that.
var (
	ErrInput   = errors.New("the compressed bytes end too early")
	ErrRoom    = errors.New("the text is longer than it should be")
	ErrCorrupt = errors.New("the compressed bytes are not valid")
)

// Window is how far back in the output a match can begin.
const Window = 32 << 10

// A Decoder is ready at the beginning of a block once its Bit is set.
type Decoder struct {
	// Bit is the position in the input. Whoever drops input must lower it.
	Bit int
	// Final says that the last block that was begun is the stream's last.
	Final bool

	// A block that has begun is coded, or has some bytes stored that are still to be copied.
	coded  bool
	stored int

	symbols   [symbolEntries]entry
	distances [distanceEntries]entry
}

// Reset moves to a block's beginning.
func (d *Decoder) Reset(bit int) { d.Bit, d.Final, d.coded, d.stored = bit, false, false, 0 }

// Block goes on to the end of a block. It writes out from an offset on, and may spoil all the rest. The text before must be there, as far back as Window.
func (d *Decoder) Block(out []byte, at int, in []byte) (end int, err error) {
	if !d.coded && d.stored == 0 {
		if err := d.begin(in); err != nil {
			return at, err
		}
	}
	if d.coded {
		at, err = d.decode(out, d.hurry(out, at, in), in)
		d.coded = err != nil
		return at, err
	}
	n := copy(out[at:], in[d.Bit/8:min(len(in), d.Bit/8+d.stored)])
	switch d.Bit, d.stored, at = d.Bit+8*n, d.stored-n, at+n; {
	case d.stored == 0:
		return at, nil
	case at == len(out):
		return at, ErrRoom
	}
	return at, ErrInput
}

// peek returns at least 57 bits from a position on. Those beyond the input are zero.
func peek(in []byte, bit int) uint64 {
	if bit/8+8 <= len(in) {
		return binary.LittleEndian.Uint64(in[bit>>3:]) >> (bit & 7)
	}
	var last [8]byte
	copy(last[:], in[min(bit/8, len(in)):])
	return binary.LittleEndian.Uint64(last[:]) >> (bit & 7)
}

// decode goes through a coded block. It consumes only what it writes.
func (d *Decoder) decode(out []byte, at int, in []byte) (_ int, err error) {
	bit, bits := d.Bit, 8*len(in)
	defer func() { d.Bit = bit }()
	for {
		word := peek(in, bit)
		symbol := lookUp(d.symbols[:], symbolBits, word)
		next := bit + symbol.bits()
		if symbol&(literal|special) == 0 {
			rest := word >> symbol.bits()
			far := lookUp(d.distances[:], distanceBits, rest)
			length, distance := symbol.number(word), far.number(rest)
			switch next += far.bits(); {
			case next > bits:
				return at, ErrInput
			case distance == 0 || distance > at:
				return at, ErrCorrupt
			case length > len(out)-at:
				return at, ErrRoom
			}
			for from, end := at-distance, at+length; at < end; {
				at += copy(out[at:end], out[from:at])
			}
			bit = next
			continue
		}
		switch {
		case next > bits:
			return at, ErrInput
		case symbol&endOfBlock != 0:
			bit = next
			return at, nil
		case symbol&special != 0:
			return at, ErrCorrupt
		case at == len(out):
			return at, ErrRoom
		}
		out[at], at, bit = byte(symbol>>valueShift), at+1, next
	}
}
