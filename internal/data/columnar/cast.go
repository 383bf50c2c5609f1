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

// signs reports whether l is the signed integer with as many bits as an unsigned one, and so holds only half of its values.
// Delta and Iceberg have no unsigned types. Their libraries declare such a column as signed, and leave its files as they are.
func (l *Leaf) signs(from *Leaf) bool {
	return l.Kind == Int && from.Kind == Uint && l.Bits == from.Bits
}

// casts reports whether both are leaves, and t can be given own's values. Beyond what Unite
// does, that is so where Delta and Iceberg let a file's type differ from its table's.
func casts(t, own *node) bool {
	if t.form() != Value || own.form() != Value {
		return false
	}
	var to, from Leaf
	_, _ = to.describe(&t.SchemaElement), from.describe(&own.SchemaElement) // their schemas have been checked
	isBytes := func(l Leaf) bool { return l.Kind == String || l.Kind == Binary || l.Kind == UUID }
	switch {
	case t.holds(own), to.signs(&from):
		return true
	case isBytes(to):
		return isBytes(from) && (to.Width == 0 || to.Width == from.Width)
	case to.Kind == Timestamp:
		return from.Kind == Timestamp || from.Kind == Date || from.Physical == format.Int96
	case to.Kind == Decimal:
		return from.wholeDigits() >= 0 && from.wholeDigits() <= to.wholeDigits() && from.Scale <= to.Scale
	case to.Kind == Float:
		return to.Width == 8 && from.Bits > 0 && from.Bits <= 32
	}
	return to.Kind == Time && from.Kind == Time
}

// Cast appends src's slots to c, whose type is declared, or was made of src's and another by Unite or Common. It stops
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
		case to.Kind == Float && from.Kind != Float:
			binary.LittleEndian.PutUint64(out, math.Float64bits(float64(int64(readNumber(from, value).low))))
		case to.Unit > 0 && from.Unit < to.Unit:
			ticks, fits := to.ticksOf(from, value)
			if !fits || !(int128{ticks >> 63, uint64(ticks)}).put(to, out) {
				return slot, false
			}
		case to.Kind == Float:
			binary.LittleEndian.PutUint64(out, math.Float64bits(float64(math.Float32frombits(binary.LittleEndian.Uint32(value)))))
		case to.Width == 0:
			c.Data = append(c.Data, value...)
		default:
			n, fits := readNumber(from, value), true
			if !from.IsInfinite(int64(n.low)) {
				n, fits = n.shift(digits)
			}
			if !fits || !n.put(to, out) || to.signs(from) && n.low>>(to.Bits-1) != 0 {
				return slot, false
			}
		}
		if to.Width == 0 {
			c.Offsets = append(c.Offsets, len(c.Data))
		}
	}
	return 0, true
}

// ticksOf returns a date, an INT96 or a finer time in l's unit. It drops the finer digits, as Delta's and Iceberg's readers do.
func (l *Leaf) ticksOf(from *Leaf, stored []byte) (ticks int64, fits bool) {
	const nanosInDay, julianDayOf1970 = 86400e9, 2440588
	var days int64
	switch {
	case from.Physical == format.Int96:
		days, ticks = int64(int32(binary.LittleEndian.Uint32(stored[8:])))-julianDayOf1970, int64(binary.LittleEndian.Uint64(stored))/l.Unit
	case from.Kind == Date:
		days = int64(readNumber(from, stored).low)
	default:
		if ticks = int64(readNumber(from, stored).low); !from.IsInfinite(ticks) {
			ticks /= l.Unit / from.Unit
		}
		return ticks, true
	}
	inDay := nanosInDay / l.Unit
	return days*inDay + ticks, math.Abs(float64(days)*float64(inDay)+float64(ticks)) < math.MaxInt64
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
