package fit

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"math/big"

	"github.com/google/uuid"
	"github.com/parquet-go/parquet-go/format"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/mem"
)

var (
	errNull  = errors.New("a NULL where the table says NOT NULL")
	errValue = errors.New("a value that is too large or too precise for the table's type")
)

// fill makes dst the table's form of src. What differs is put in own, which is empty and has the table's leaf.
func (o *origin) fill(dst, own, src *columnar.Column) error {
	if o.absent {
		o.fillAbsent(own, src)
		*dst = *own
	} else {
		*dst = *src
		levels := src.Levels(0, src.Slots())
		dst.Leaf, dst.Def = own.Leaf, mem.Extend(&own.Def, len(levels))
		for i, level := range levels {
			dst.Def[i] = o.levels[level]
		}
	}
	if bytes.IndexByte(dst.Def, forbidden) >= 0 {
		return errNull
	}
	if o.convert == nil {
		return nil
	}
	width := cmp.Or(own.Leaf.Width, uuidLength) // No other conversion makes a string.
	own.Data = mem.Grow(own.Data, width*src.Slots())
	for slot := range src.Slots() {
		if src.Null(slot) {
			clear(mem.Extend(&own.Data, own.Leaf.Width))
		} else {
			value := mem.Extend(&own.Data, width)
			if clear(value); !o.convert(value, src.Bytes(slot)) {
				return errValue
			}
		}
		if own.Leaf.Width == 0 {
			mem.Extend(&own.Offsets, 1)[0] = len(own.Data)
		}
	}
	*dst = columnar.Column{Leaf: own.Leaf, Data: own.Data, Offsets: own.Offsets, Def: dst.Def, Rep: src.Rep, Starts: src.Starts}
	return nil
}

// fillAbsent gives c a NULL for each slot of a sibling that begins a new parent.
func (o *origin) fillAbsent(c, sibling *columnar.Column) {
	for slot := range sibling.Slots() {
		def, rep := sibling.Leaf.MaxDef, byte(0)
		if len(sibling.Def) > 0 {
			def = sibling.Def[slot]
		}
		if len(sibling.Rep) > 0 {
			rep = sibling.Rep[slot]
		}
		if rep > o.rep {
			continue
		}
		c.Def = append(c.Def, o.levels[min(int(def), len(o.levels)-1)])
		if c.Leaf.MaxRep > 0 {
			c.AppendRep([]byte{rep})
		}
	}
	if clear(mem.Extend(&c.Data, c.Leaf.Width*len(c.Def))); c.Leaf.Width == 0 {
		clear(mem.Extend(&c.Offsets, len(c.Def)))
	}
}

// A conversion stores a value in another type, and reports whether that holds it exactly.
type conversion func(dst, value []byte) bool

// converter is not ok if the leaves' values mean different things. Its conversion is nil if every value can stay as it is.
func converter(from, to *columnar.Leaf) (_ conversion, ok bool) {
	switch {
	case isExact(from) && isExact(to):
		if from.Scale > to.Scale {
			return nil, false
		}
		return exactConverter(from, to), true
	case from.Physical == format.Int96:
		return fromInt96, to.Kind == columnar.Timestamp
	case from.Kind == columnar.Binary && to.Kind == columnar.UUID:
		return nil, from.StoresLike(to)
	case from.Kind == columnar.UUID && to.Kind == columnar.String:
		return spellUUID, true
	case from.Kind != to.Kind:
		return nil, false
	case to.Kind == columnar.Timestamp && to.UTC != from.UTC && to.UTC != from.Zoned:
		return nil, false
	case from.StoresLike(to):
		return nil, true
	case to.Kind == columnar.Float:
		return toDouble, to.Width == 8
	case from.Unit > to.Unit:
		return scaler(from, from.Unit/to.Unit, math.MinInt64, math.MaxInt64), true
	case from.Unit < to.Unit:
		return func(dst, value []byte) bool {
			n, ticks := integer(from, value), to.Unit/from.Unit
			putInteger(dst, n/ticks)
			return n%ticks == 0
		}, true
	}
	return nil, false
}

const uuidLength = 36 // as text

func spellUUID(dst, value []byte) bool {
	copy(dst, uuid.UUID(value).String())
	return true
}

func isExact(l *columnar.Leaf) bool { return l.Bits > 0 || l.Kind == columnar.Decimal }

// extremes returns the least and the greatest stored number of an integer or a decimal.
func extremes(l *columnar.Leaf) (least, greatest *big.Int) {
	one, least := big.NewInt(1), new(big.Int)
	switch l.Kind {
	case columnar.Decimal:
		greatest = new(big.Int).Sub(powerOfTen(l.Precision), one)
		return least.Neg(greatest), greatest
	case columnar.Int:
		least.Lsh(big.NewInt(-1), uint(l.Bits-1))
		return least, new(big.Int).Not(least)
	}
	return least, new(big.Int).Sub(new(big.Int).Lsh(one, uint(l.Bits)), one)
}

func exactConverter(from, to *columnar.Leaf) conversion {
	low, high := extremes(from)
	least, greatest := extremes(to)
	factor := powerOfTen(to.Scale - from.Scale)
	switch {
	case from.StoresLike(to) && low.Cmp(least) >= 0 && high.Cmp(greatest) <= 0:
		return nil
	case !from.BigEndian() && !to.BigEndian():
		return scaler(from, factor.Int64(), least.Int64(), greatest.Int64())
	}
	return func(dst, value []byte) bool {
		n := number(from, value)
		if n.Mul(n, factor); n.Cmp(least) < 0 || n.Cmp(greatest) > 0 {
			return false
		}
		if to.BigEndian() {
			putBigEndian(dst, n)
		} else {
			putInteger(dst, n.Int64())
		}
		return true
	}
}

// scaler multiplies integers of up to 8 bytes, whose products must lie in a range.
func scaler(from *columnar.Leaf, factor, least, greatest int64) conversion {
	if least, greatest = least/factor, greatest/factor; from.Kind == columnar.Uint {
		least = 0
	}
	return func(dst, value []byte) bool {
		n := integer(from, value)
		putInteger(dst, n*factor)
		return least <= n && n <= greatest
	}
}

func integer(l *columnar.Leaf, value []byte) int64 {
	switch {
	case len(value) == 8:
		return int64(binary.LittleEndian.Uint64(value))
	case len(value) == 1:
		return int64(value[0])
	case l.Kind == columnar.Uint:
		return int64(binary.LittleEndian.Uint32(value))
	}
	return int64(int32(binary.LittleEndian.Uint32(value)))
}

func putInteger(dst []byte, n int64) {
	if len(dst) == 8 {
		binary.LittleEndian.PutUint64(dst, uint64(n))
	} else {
		binary.LittleEndian.PutUint32(dst, uint32(n))
	}
}

// number is integer for any width.
func number(l *columnar.Leaf, value []byte) *big.Int {
	n := new(big.Int)
	switch {
	case l.Kind == columnar.Uint:
		return n.SetUint64(uint64(integer(l, value)))
	case !l.BigEndian():
		return n.SetInt64(integer(l, value))
	case len(value) > 0 && int8(value[0]) < 0:
		return n.Sub(n.SetBytes(value), new(big.Int).Lsh(big.NewInt(1), uint(8*len(value))))
	}
	return n.SetBytes(value)
}

// putBigEndian stores n in two's complement.
func putBigEndian(dst []byte, n *big.Int) {
	if n.Sign() < 0 {
		n = new(big.Int).Add(n, new(big.Int).Lsh(big.NewInt(1), uint(8*len(dst))))
	}
	n.FillBytes(dst)
}

func toDouble(dst, value []byte) bool {
	binary.LittleEndian.PutUint64(dst, math.Float64bits(float64(math.Float32frombits(binary.LittleEndian.Uint32(value)))))
	return true
}

const microsInHour, microsInDay = 3600e6, 24 * 3600e6

// fromInt96 makes microseconds of Spark's timestamps, which are the nanoseconds of a day and then its Julian number.
func fromInt96(dst, value []byte) bool {
	const julianDayOf1970, mostDays = 2_440_588, math.MaxInt64/int64(microsInDay) - 1
	nanos, day := int64(binary.LittleEndian.Uint64(value)), int64(int32(binary.LittleEndian.Uint32(value[8:])))-julianDayOf1970
	putInteger(dst, day*microsInDay+nanos/1000)
	return nanos%1000 == 0 && max(day, -day) <= mostDays && max(nanos, -nanos) <= 1000*microsInDay
}
