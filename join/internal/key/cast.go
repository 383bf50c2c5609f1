package key

import (
	"encoding/binary"
	"fmt"
	"math/big"
	"math/bits"

	"lockstep/internal/columnar"
)

// Cast appends some rows of src to dst, whose type is what columnar.Common gave for
// src's and another. It fails for a time that is too far from 1970 for dst's finer unit.
func Cast(dst, src *columnar.Column, rows []int32) error {
	to, from := dst.Leaf, src.Leaf
	if to.Physical == from.Physical && to.Width == from.Width && decimals(to) == decimals(from) && to.MaxDef == from.MaxDef {
		dst.Gather(src, rows)
		return nil
	}
	factor, number := powerOfTen(decimals(to)-decimals(from)), new(wideNumber)
	for _, row := range rows {
		switch {
		case src.Null(int(row)):
			dst.AppendNull()
		case familyOf(to) == texts:
			dst.AppendBytes(src.Bytes(int(row)))
		default:
			value, fits := number.convert(to, from, factor, src.Bytes(int(row)))
			if !fits {
				return fmt.Errorf("the key %s does not fit in the type of the other table's column %q: join on LEFT=RIGHT, which keeps both columns",
					text(from, src.Bytes(int(row))), to.Path[0])
			}
			dst.AppendBytes(value)
		}
	}
	return nil
}

// convert returns a number or a time as another type stores it. The bytes last until the next call.
func (w *wideNumber) convert(to, from *columnar.Leaf, factor *big.Int, value []byte) (_ []byte, fits bool) {
	w.bytes = resize(w.bytes, max(to.Width, 8))
	v := w.set(from, value)
	if !isInfinite(from, v.Int64()) {
		v.Mul(v, factor)
	}
	if bigEndian(to) {
		if v.BitLen() >= 8*to.Width {
			return nil, false
		}
		if v.Sign() < 0 {
			v.Add(v, w.scratch.Lsh(one, uint(8*to.Width)))
		}
		return v.FillBytes(w.bytes[:to.Width]), true
	}
	word := v.Int64()
	binary.LittleEndian.PutUint64(w.bytes, uint64(word))
	return w.bytes[:to.Width], v.IsInt64() && bits.Len64(uint64(word^word>>63)) < 8*to.Width
}

func powerOfTen(n int) *big.Int { return new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(n)), nil) }
