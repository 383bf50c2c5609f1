package where

import (
	"encoding/binary"
	"math"
	"math/big"
	"strconv"
	"time"

	"github.com/parquet-go/parquet-go/format"

	"lockstep/internal/data/columnar"
)

// A keyBuffer holds the key of an integer. It has room for 38 digits, and more.
type keyBuffer [17]byte

// A keyFunc returns a value's sort key, which may lie in the buffer or in the value.
type keyFunc func(buffer *keyBuffer, value []byte) []byte

var little = binary.LittleEndian

// keyFuncOf returns nil if a leaf's values have no order.
func keyFuncOf(leaf *columnar.Leaf) keyFunc {
	switch kind, narrow := leaf.Kind, leaf.Width == 4; {
	case leaf.Physical == format.Int96:
		return func(b *keyBuffer, v []byte) []byte {
			const julianEpoch, microsInDay = 2440588, 86400e6
			return b.signed((int64(int32(little.Uint32(v[8:])))-julianEpoch)*microsInDay + int64(little.Uint64(v))/1000)
		}
	case kind == columnar.Other:
		return nil
	case kind == columnar.Float && narrow:
		return func(b *keyBuffer, v []byte) []byte { return b.float(float64(math.Float32frombits(little.Uint32(v)))) }
	case kind == columnar.Float:
		return func(b *keyBuffer, v []byte) []byte { return b.float(math.Float64frombits(little.Uint64(v))) }
	case kind == columnar.Uint && narrow:
		return func(b *keyBuffer, v []byte) []byte { return b.integer(0, uint64(little.Uint32(v))) }
	case kind == columnar.Uint:
		return func(b *keyBuffer, v []byte) []byte { return b.integer(0, little.Uint64(v)) }
	case leaf.Physical == format.Int32:
		return func(b *keyBuffer, v []byte) []byte { return b.signed(int64(int32(little.Uint32(v)))) }
	case leaf.Physical == format.Int64:
		return func(b *keyBuffer, v []byte) []byte { return b.signed(int64(little.Uint64(v))) }
	case kind == columnar.Decimal:
		return (*keyBuffer).decimal
	}
	return func(_ *keyBuffer, v []byte) []byte { return v }
}

// keyFuncAs is keyFuncOf(own) for partition values that are held in another type, in which they are spelled the same.
// Only the slot of a NULL can fail to parse, and its key is not used.
func keyFuncAs(own, held *columnar.Leaf) keyFunc {
	switch {
	case held.Kind == columnar.Bool:
		return func(b *keyBuffer, v []byte) []byte { return strconv.AppendBool(b[:0], v[0] != 0) }
	case held.Kind == columnar.String && own.Kind == columnar.Int:
		return func(b *keyBuffer, v []byte) []byte {
			n, _ := strconv.ParseInt(string(v), 10, 64)
			return b.signed(n)
		}
	case held.Kind == columnar.String && own.Kind == columnar.Date:
		return func(b *keyBuffer, v []byte) []byte {
			const secondsInDay = 24 * 60 * 60
			day, _ := time.Parse(time.DateOnly, string(v))
			return b.signed(day.Unix() / secondsInDay)
		}
	}
	return keyFuncOf(held) // An integer has the same key in any width.
}

// integer returns the key of a number in 128 bits: big-endian two's complement with the sign inverted.
func (b *keyBuffer) integer(high int64, low uint64) []byte {
	b[0] = byte(high>>63) ^ 0x80
	binary.BigEndian.PutUint64(b[1:], uint64(high))
	binary.BigEndian.PutUint64(b[9:], low)
	return b[:]
}

func (b *keyBuffer) signed(n int64) []byte { return b.integer(n>>63, uint64(n)) }

// decimal takes big-endian two's complement of any length.
func (b *keyBuffer) decimal(v []byte) []byte {
	b.signed(0)
	if len(v) > 0 {
		b.signed(int64(int8(v[0])))
	}
	v = v[max(len(v)-16, 0):]
	copy(b[len(b)-len(v):], v)
	return b[:]
}

// float makes the two zeros equal, and all NaNs equal and above infinity.
func (b *keyBuffer) float(f float64) []byte {
	magnitude := int64(math.Float64bits(math.Abs(f)))
	switch {
	case math.IsNaN(f):
		magnitude = math.MaxInt64
	case f < 0:
		magnitude = -magnitude
	}
	return b.signed(magnitude)
}

var nanKey = new(keyBuffer).float(math.NaN())

// fractionKey returns the key of a number among integers. If it is none itself, its key lies between those of two.
func fractionKey(n *big.Rat) []byte {
	var b keyBuffer
	floor, offset := new(big.Int).Div(n.Num(), n.Denom()), new(big.Int).Lsh(big.NewInt(1), uint(8*len(b)-1))
	key := floor.Add(floor, offset).FillBytes(b[:])
	if n.IsInt() {
		return key
	}
	return after(key)
}
