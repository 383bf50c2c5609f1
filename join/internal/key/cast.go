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
	c := caster{from: from, factor: powerOfTen(decimals(to) - decimals(from)), stored: make([]byte, max(to.Width, 8))}
	for _, row := range rows {
		switch {
		case src.Null(int(row)):
			dst.AppendNull()
		case familyOf(to) == texts:
			dst.AppendBytes(src.Bytes(int(row)))
		default:
			value, fits := c.convert(to, src.Bytes(int(row)))
			if !fits {
				return fmt.Errorf("the key %s does not fit in the type of the other table's column %q: join on LEFT=RIGHT, which keeps both columns",
					text(from, src.Bytes(int(row))), to.Path[0])
			}
			dst.AppendBytes(value)
		}
	}
	return nil
}

// A caster converts numbers and times.
type caster struct {
	from   *columnar.Leaf
	factor *big.Int
	number wideNumber
	stored []byte
}

// convert returns a value as another type stores it. The bytes last until the next call.
func (c *caster) convert(to *columnar.Leaf, value []byte) (_ []byte, fits bool) {
	v := c.number.set(c.from, value)
	if !isInfinite(c.from, v.Int64()) {
		v.Mul(v, c.factor)
	}
	if bigEndian(to) {
		if v.BitLen() >= 8*to.Width {
			return nil, false
		}
		if v.Sign() < 0 {
			v.Add(v, c.number.scratch.Lsh(one, uint(8*to.Width)))
		}
		return v.FillBytes(c.stored[:to.Width]), true
	}
	word := v.Int64()
	binary.LittleEndian.PutUint64(c.stored, uint64(word))
	return c.stored[:to.Width], v.IsInt64() && bits.Len64(uint64(word^word>>63)) < 8*to.Width
}

func powerOfTen(n int) *big.Int { return new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(n)), nil) }
