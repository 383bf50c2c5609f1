package columnar

import (
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/parquet-go/parquet-go/format"

	"lockstep/internal/data/columnar/mem"
)

// Decimals returns how many of a value's digits come after the point, for a time that of seconds.
func (l *Leaf) Decimals() int {
	const ofNanoseconds = 9
	switch {
	case l.Kind == Decimal:
		return l.Scale
	case l.Physical == format.Int96:
		return ofNanoseconds
	case l.Kind == Time || l.Kind == Timestamp:
		n := ofNanoseconds
		for unit := l.Unit; unit > 1; unit /= 10 {
			n--
		}
		return n
	}
	return 0
}

// IsInfinite reports whether a stored value is a timestamp's infinity or minus
// infinity, which DuckDB writes as the same number in every unit.
func (l *Leaf) IsInfinite(stored int64) bool {
	return (stored == math.MaxInt64 || stored == -math.MaxInt64) && l.Kind == Timestamp
}

// BigEndian reports whether a number is stored as bytes, and not as one of Parquet's integers.
func (l *Leaf) BigEndian() bool {
	return l.Physical == format.ByteArray || l.Physical == format.FixedLenByteArray
}

// StoresLike reports whether a value that both leaves can hold has the same bytes in each.
func (l *Leaf) StoresLike(other *Leaf) bool {
	return l.Physical == other.Physical && l.Width == other.Width && l.Decimals() == other.Decimals()
}

// Cast appends src's slots to c, whose type Unite or Common made of src's and another. It stops
// at a value that does not fit, such as a time too far from 1970 for c's finer unit, and returns its slot.
func (c *Column) Cast(src *Column) (misfit int, ok bool) {
	to, from := c.Leaf, src.Leaf
	c.AppendDef(src.Def, src.Slots())
	if to.MaxRep > 0 {
		c.AppendRep(src.Rep)
	}
	digits := to.Decimals() - from.Decimals()
	for slot := range src.Slots() {
		value, out := src.Bytes(slot), mem.Extend(&c.Data, to.Width)
		switch {
		case src.Null(slot):
			clear(out)
		case to.Kind == Float:
			binary.LittleEndian.PutUint64(out, math.Float64bits(float64(math.Float32frombits(binary.LittleEndian.Uint32(value)))))
		case to.Width == 0:
			c.Data = append(c.Data, value...)
		default:
			n, fits := readNumber(from, value), true
			if !from.IsInfinite(int64(n.low)) {
				n, fits = n.shift(digits)
			}
			if !fits || !n.put(to, out) {
				return slot, false
			}
		}
		if to.Width == 0 {
			c.Offsets = append(c.Offsets, len(c.Data))
		}
	}
	return 0, true
}

// An int128 holds any decimal of up to 38 digits, in two's complement.
type int128 struct {
	high int64
	low  uint64
}

func readNumber(l *Leaf, stored []byte) (n int128) {
	switch {
	case l.BigEndian():
		if len(stored) > 0 && int8(stored[0]) < 0 {
			n = int128{-1, math.MaxUint64}
		}
		for _, b := range stored {
			n = int128{n.high<<8 | int64(n.low>>56), n.low<<8 | uint64(b)}
		}
		return n
	case l.Width == 8:
		n.low = binary.LittleEndian.Uint64(stored)
	case l.Kind == Uint:
		n.low = uint64(binary.LittleEndian.Uint32(stored))
	default:
		n.low = uint64(int32(binary.LittleEndian.Uint32(stored)))
	}
	if l.Kind != Uint {
		n.high = int64(n.low) >> 63
	}
	return n
}

// shift multiplies n by a power of ten, if there is room.
func (n int128) shift(digits int) (_ int128, ok bool) {
	for range digits {
		if n.high >= math.MaxInt64/10 || n.high <= math.MinInt64/10 {
			return n, false
		}
		carry, low := bits.Mul64(n.low, 10)
		n = int128{10*n.high + int64(carry), low}
	}
	return n, true
}

// put stores n in a leaf of 4, 8 or 16 bytes, if it fits.
func (n int128) put(l *Leaf, out []byte) bool {
	word := int64(n.low)
	switch l.Width {
	case 4:
		binary.LittleEndian.PutUint32(out, uint32(word))
		return n.high == word>>63 && word == int64(int32(word))
	case 8:
		binary.LittleEndian.PutUint64(out, n.low)
		return n.high == word>>63
	}
	binary.BigEndian.PutUint64(out, uint64(n.high))
	binary.BigEndian.PutUint64(out[8:], n.low)
	return true
}
