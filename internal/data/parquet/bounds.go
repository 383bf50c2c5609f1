package parquet

import (
	"bytes"
	"cmp"

	"github.com/parquet-go/parquet-go/format"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/mem"
)

// Longer bounds are left out of the footer.
const longestBound = 1024

// bounds follows the least and greatest value of a chunk, in the order of its logical type.
type bounds struct {
	least, greatest []byte // nil before the first value; cut one byte past longestBound
	unordered       bool
}

// add takes values without nulls.
func (b *bounds) add(values *columnar.Column) {
	leaf := values.Leaf
	integer := leaf.Physical == format.Int32 || leaf.Physical == format.Int64
	narrow := leaf.Width == 4
	switch {
	case values.Slots() == 0 || b.unordered:
	case leaf.Kind == columnar.Other, leaf.Kind == columnar.Null:
		b.unordered = true
	case leaf.Kind == columnar.Bool:
		addNumbers[uint8](b, values)
	case leaf.Kind == columnar.Float && narrow:
		addNumbers[float32](b, values)
	case leaf.Kind == columnar.Float:
		addNumbers[float64](b, values)
	case leaf.Kind == columnar.Uint && narrow:
		addNumbers[uint32](b, values)
	case leaf.Kind == columnar.Uint:
		addNumbers[uint64](b, values)
	case integer && narrow:
		addNumbers[int32](b, values)
	case integer:
		addNumbers[int64](b, values)
	case leaf.Kind == columnar.Decimal:
		b.addDecimals(values)
	default:
		b.addStrings(values)
	}
}

// Ascend reports whether none of a column's first n values is less than one before it. They have no nulls.
func Ascend(values *columnar.Column, n int) bool {
	var b bounds
	var one columnar.Column
	for i := range n {
		one.Reset(values.Leaf)
		one.Data = append(one.Data, values.Bytes(i)...)
		if b.add(&one); !b.unordered && !bytes.Equal(b.greatest, one.Data) {
			return false
		}
	}
	return true
}

func (b *bounds) begin(values *columnar.Column) {
	if b.least == nil {
		b.least, b.greatest = setBound([]byte{}, values.Bytes(0)), setBound([]byte{}, values.Bytes(0))
	}
}

// setBound copies v to dst, cut short if it is too long to be a bound.
func setBound(dst, v []byte) []byte { return append(dst[:0], v[:min(len(v), longestBound+1)]...) }

func addNumbers[T columnar.Number](b *bounds, values *columnar.Column) {
	b.begin(values)
	least, greatest := mem.View[T](b.least)[0], mem.View[T](b.greatest)[0]
	for _, v := range columnar.Values[T](values) {
		if v >= least && v <= greatest {
			continue
		}
		switch {
		case v < least:
			least = v
		case v > greatest:
			greatest = v
		default: // a NaN, whose place readers disagree on
			b.unordered = true
			return
		}
	}
	mem.View[T](b.least)[0], mem.View[T](b.greatest)[0] = least, greatest
}

func (b *bounds) addStrings(values *columnar.Column) {
	b.begin(values)
	var buffer [256]int32
	for first, n := 0, values.Slots(); first < n; first += len(buffer) {
		end := min(first+len(buffer), n)
		var doubtful []int32
		if values.Leaf.Width == 0 {
			doubtful = mem.NotBetween(buffer[:], values.Data, values.Offsets[first:end+1], b.least, b.greatest)
		} else {
			doubtful = b.notBetween(buffer[:0], values, first, end)
		}
		for _, i := range doubtful {
			if v := values.Bytes(first + int(i)); bytes.Compare(v, b.least) < 0 {
				b.least = setBound(b.least, v)
			} else if bytes.Compare(v, b.greatest) > 0 {
				b.greatest = setBound(b.greatest, v)
			}
		}
	}
}

// notBetween is mem.NotBetween for values of one width.
func (b *bounds) notBetween(dst []int32, values *columnar.Column, first, end int) []int32 {
	low, high := mem.Head(b.least), mem.Head(b.greatest)
	for i := first; i < end; i++ {
		if h := mem.Head(values.Bytes(i)); h <= low || h >= high {
			dst = append(dst, int32(i-first))
		}
	}
	return dst
}

func (b *bounds) addDecimals(values *columnar.Column) {
	b.begin(values)
	for i := range values.Slots() {
		switch v := values.Bytes(i); {
		case len(v) == 0 || len(v) > longestBound:
			b.unordered = true
			return
		case compareSigned(v, b.least) < 0:
			b.least = setBound(b.least, v)
		case compareSigned(v, b.greatest) > 0:
			b.greatest = setBound(b.greatest, v)
		}
	}
}

// compareSigned compares big-endian two's complement numbers of any lengths.
func compareSigned(a, b []byte) int {
	if len(a) < len(b) {
		return -compareSigned(b, a)
	}
	signA, signB := int8(a[0])>>7, int8(b[0])>>7
	if signA != signB {
		return cmp.Compare(signA, signB)
	}
	for ; len(a) > len(b); a = a[1:] {
		if a[0] != byte(signB) {
			return cmp.Compare(a[0], byte(signB))
		}
	}
	return bytes.Compare(a, b)
}

// result returns the bounds as a footer has them, or nil.
func (b *bounds) result(leaf *columnar.Leaf) (least, greatest []byte) {
	if b.least == nil || b.unordered || max(len(b.least), len(b.greatest)) > longestBound {
		return nil, nil
	}
	if leaf.Kind == columnar.Float {
		// The two zeros compare equal, so a bound of zero must cover both.
		signZero(b.least, 0x80)
		signZero(b.greatest, 0)
	}
	return b.least, b.greatest
}

func signZero(float []byte, sign byte) {
	last := len(float) - 1
	if mem.Count(float[:last], 0) == last && float[last]&0x7f == 0 {
		float[last] = sign
	}
}
