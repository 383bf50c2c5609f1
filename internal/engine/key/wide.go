package key

import (
	"encoding/binary"
	"math/big"

	"github.com/parquet-go/parquet-go/format"

	"lockstep/internal/data/columnar"
)

var (
	one               = big.NewInt(1)
	nanosecondsPerDay = big.NewInt(86_400e9)
)

// wideNumber is room for arithmetic on numbers of any size, which stops
// allocating once it has grown.
type wideNumber struct {
	value, scratch big.Int
	bytes          []byte
}

// set reads a stored value as a count of the leaf's units.
func (w *wideNumber) set(l *columnar.Leaf, stored []byte) *big.Int {
	v := &w.value
	switch {
	case l.BigEndian():
		v.SetBytes(stored)
		if len(stored) > 0 && int8(stored[0]) < 0 {
			v.Sub(v, w.scratch.Lsh(one, uint(8*len(stored))))
		}
	case l.Physical == format.Int96:
		const julianDayOf1970 = 2_440_588
		day := int64(int32(binary.LittleEndian.Uint32(stored[8:]))) - julianDayOf1970
		v.Mul(w.scratch.SetInt64(day), nanosecondsPerDay)
		v.Add(v, w.scratch.SetInt64(int64(binary.LittleEndian.Uint64(stored))))
	default:
		var padded [8]byte
		copy(padded[:], stored)
		bits, spare := binary.LittleEndian.Uint64(padded[:]), 64-8*len(stored)
		if l.Kind == columnar.Uint {
			return v.SetUint64(bits)
		}
		v.SetInt64(int64(bits<<spare) >> spare)
	}
	return v
}

// canonical returns a stored value in the common unit, as a sign and the
// shortest magnitude, and whether it is a whole number of those units. The
// bytes last until the next call.
func (w *wideNumber) canonical(p *component, stored []byte) ([]byte, bool) {
	v := w.set(p.leaf, stored)
	if p.leaf.IsInfinite(v.Int64()) {
		return nil, false // the other table has INT96, which has no infinity
	}
	if p.divisor.Cmp(one) > 0 {
		if v.QuoRem(v, p.divisor, &w.scratch); w.scratch.Sign() != 0 {
			return nil, false
		}
	}
	w.bytes = resize(w.bytes, 1+(v.BitLen()+7)/8)
	w.bytes[0] = byte(v.Sign())
	v.FillBytes(w.bytes[1:])
	return w.bytes, true
}
