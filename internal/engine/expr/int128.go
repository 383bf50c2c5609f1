package expr

import (
	"cmp"
	"math"
	"math/big"
	"math/bits"
	"strconv"
)

// An int128 holds any exact number, in two's complement.
type int128 struct {
	high int64
	low  uint64
}

func wide(x int64) int128 { return int128{x >> 63, uint64(x)} }

var powersOfTen = func() (powers [mostDigits + 1]int128) {
	powers[0] = wide(1)
	for i := range mostDigits {
		powers[i+1], _ = powers[i].mul(wide(10))
	}
	return powers
}()

func (x int128) isNarrow() bool { return x.high == int64(x.low)>>63 }
func (x int128) isZero() bool   { return x == int128{} }

func (x int128) compare(y int128) int {
	if x.high != y.high {
		return cmp.Compare(x.high, y.high)
	}
	return cmp.Compare(x.low, y.low)
}

func (x int128) add(y int128) (_ int128, ok bool) {
	low, carry := bits.Add64(x.low, y.low, 0)
	sum, _ := bits.Add64(uint64(x.high), uint64(y.high), carry)
	high := int64(sum)
	return int128{high, low}, (x.high^high)&(y.high^high) >= 0
}

func (x int128) sub(y int128) (_ int128, ok bool) {
	low, borrow := bits.Sub64(x.low, y.low, 0)
	high := x.high - y.high - int64(borrow)
	return int128{high, low}, (x.high^y.high)&(x.high^high) >= 0
}

// withSign takes x to have no sign, and negates it if sign is negative.
func (x int128) withSign(sign int64) (_ int128, ok bool) {
	if sign >= 0 || x.isZero() {
		return x, x.high >= 0
	}
	x, _ = int128{}.sub(x)
	return x, x.high < 0
}

// abs returns a number without a sign, as the least one needs.
func (x int128) abs() int128 {
	if x.high < 0 {
		x, _ = int128{}.sub(x)
	}
	return x
}

func (x int128) mul(y int128) (_ int128, ok bool) {
	a, b := x.abs(), y.abs()
	if b.high != 0 {
		a, b = b, a
	}
	high, low := bits.Mul64(a.low, b.low)
	over, middle := bits.Mul64(uint64(a.high), b.low)
	high, carry := bits.Add64(high, middle, 0)
	product, ok := int128{int64(high), low}.withSign(x.high ^ y.high)
	return product, ok && b.high == 0 && over|carry == 0
}

// divide truncates towards zero. Y is not zero.
func (x int128) divide(y int128) (quotient, remainder int128, ok bool) {
	if a, b := x.abs(), y.abs(); b.high == 0 {
		quotient.high = int64(uint64(a.high) / b.low)
		quotient.low, remainder.low = bits.Div64(uint64(a.high)%b.low, a.low, b.low)
	} else {
		q, r := new(big.Int).QuoRem(x.big(), y.big(), new(big.Int))
		quotient, remainder = int128{}.shiftIn(q.Bytes()), int128{}.shiftIn(r.Bytes())
	}
	quotient, ok = quotient.withSign(x.high ^ y.high)
	remainder, _ = remainder.withSign(x.high)
	return quotient, remainder, ok
}

// shift multiplies x by a power of ten. If that is negative, halves are rounded away from zero.
func (x int128) shift(digits int) (_ int128, ok bool) {
	switch {
	case digits == 0:
		return x, true
	case digits > mostDigits || digits < -mostDigits:
		return int128{}, digits < 0 || x.isZero()
	case digits > 0:
		return x.mul(powersOfTen[digits])
	}
	quotient, remainder, _ := x.divide(powersOfTen[-digits])
	if rest, _ := powersOfTen[-digits].sub(remainder.abs()); remainder.abs().compare(rest) >= 0 {
		return quotient.add(wide(x.high>>63 | 1))
	}
	return quotient, true
}

// shiftIn appends big-endian bytes to the low end of x.
func (x int128) shiftIn(bytes []byte) int128 {
	for _, b := range bytes {
		x = int128{x.high<<8 | int64(x.low>>56), x.low<<8 | uint64(b)}
	}
	return x
}

func (x int128) big() *big.Int {
	n := big.NewInt(x.high)
	return n.Add(n.Lsh(n, 64), new(big.Int).SetUint64(x.low))
}

// float may round twice, if x is not narrow.
func (x int128) float() float64 {
	if x.isNarrow() {
		return float64(int64(x.low))
	}
	return float64(x.low) + float64(x.high)*0x1p64
}

// wholeFloat converts a float that has no fraction.
func wholeFloat(f float64) (_ int128, ok bool) {
	size := math.Abs(f)
	high := math.Floor(size / 0x1p64)
	x, _ := int128{int64(high), uint64(size - high*0x1p64)}.withSign(int64(math.Float64bits(f)))
	return x, size < 0x1p127
}

func (x int128) appendText(dst []byte) []byte {
	if x.isNarrow() {
		return strconv.AppendInt(dst, int64(x.low), 10)
	}
	return x.big().Append(dst, 10)
}

// A span is the exact numbers that a type holds.
type span struct {
	least, greatest int128
	// safe is a magnitude below which a number fits both the type and 64 bits, if its sign is
	// allowed. It leaves room for the rounding of magnitudes.
	safe float64
}

func spanOf(t Type) (s span) {
	switch k := t.Kind; {
	case k == Decimal:
		s.greatest, _ = powersOfTen[t.Precision].sub(wide(1))
		s.least, _ = s.greatest.withSign(-1)
	case k == HugeInt:
		s.least, s.greatest = int128{math.MinInt64, 0}, int128{math.MaxInt64, math.MaxUint64}
	case k.isUnsigned():
		s.greatest.low = math.MaxUint64 >> (64 - 8<<(k-UTinyInt))
	default:
		least := int64(-1) << (8<<(k-TinyInt) - 1)
		s.least, s.greatest = wide(least), wide(^least)
	}
	s.safe = min(s.greatest.float(), 0x1p63) * (1 - 0x1p-32)
	return s
}

func (s *span) has(x int128) bool { return s.least.compare(x) <= 0 && x.compare(s.greatest) <= 0 }
