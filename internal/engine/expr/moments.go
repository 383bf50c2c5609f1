package expr

import (
	"encoding/binary"
	"math"
	"math/big"
	"math/bits"
	"unsafe"

	"lockstep/internal/data/columnar/mem"
)

// Variances and correlations come from sums of values and of their products. In doubles, the difference of such sums
// cancels all digits, and the usual cure, Welford's, depends on the order of the rows. These sums are exact instead.

func momentAggregates() []aggregate {
	entry := func(name Op, values int, meaning Treatment, about string, result func(*moments) (float64, bool), aliases ...Op) aggregate {
		return aggregate{
			Entry:  Entry{Name: name, Aliases: aliases, Usage: string(name) + [...]string{1: "(x)", 2: "(y, x)"}[values], About: about, Meaning: meaning},
			values: values, bind: bindDoubles, states: "moments", size: FixedState,
			start: func(*Aggregate) (accumulator, Type) {
				return &momentSums{width: 3*values - 1, result: result}, Type{Kind: Blob}
			},
		}
	}
	// These divide by the number of rows, less so many.
	variance := func(less int64, finish func(float64) float64) func(*moments) (float64, bool) {
		return func(m *moments) (float64, bool) {
			if m.count == 1 {
				return 0, less == 0
			}
			return finish(m.perRow(m.centred(ofY, ofY, ofYY), less)), true
		}
	}
	covariance := func(less int64) func(*moments) (float64, bool) {
		return func(m *moments) (float64, bool) { return m.perRow(m.centred(ofY, ofX, ofXY), less), m.count > less }
	}
	same := func(x float64) float64 { return x }
	return []aggregate{
		entry("var_samp", 1, Computes, "", variance(1, same), "variance"),
		entry("var_pop", 1, Computes, "", variance(0, same)),
		entry("stddev_samp", 1, KeepsUnit, "", variance(1, math.Sqrt), "stddev"),
		entry("stddev_pop", 1, KeepsUnit, "", variance(0, math.Sqrt)),
		entry("covar_samp", 2, Computes, "", covariance(1)),
		entry("covar_pop", 2, Computes, "", covariance(0)),
		entry("corr", 2, Computes, "NaN if either is constant", func(m *moments) (float64, bool) {
			both, product := m.centred(ofY, ofX, ofXY), m.centred(ofY, ofY, ofYY)
			sign := float64(both.Sign())
			return sign * math.Sqrt(m.ratio(both.Mul(both, both), product.Mul(product, m.centred(ofX, ofX, ofXX)))), true
		}),
		entry("regr_slope", 2, Computes, "Of the line of least squares", func(m *moments) (float64, bool) {
			return m.ratio(m.centred(ofY, ofX, ofXY), m.centred(ofX, ofX, ofXX)), true
		}),
	}
}

func bindDoubles(a *Aggregate) (err error) {
	for _, arg := range a.Args {
		if castCost(arg, Double) == never {
			return errTypes
		}
	}
	a.Type.Kind = Double
	a.Args, err = castAll(a.Type, a.Args)
	return err
}

// A productSum adds products of two doubles, whatever their order, as a floatSum does. All products lie on one long
// fixed-point number, which is cut into digits of 64 bits. It keeps the sums of the highest digit that any product reaches and of
// the three below. So it loses nothing of a product that is at least 2^-64 of the largest.
type productSum struct {
	digits [4]int128 // from the highest
	top    int64
}

// A factor is a double, as magnitude times 2^(exponent-factorBias).
type factor struct {
	magnitude      uint64
	exponent, sign int64 // The sign is all ones or zero.
}

const factorBias = 1075

var one = factorOf(1)

func factorOf(f float64) factor {
	b := math.Float64bits(f)
	exponent := int64(b >> 52 & 0x7ff)
	return factor{b&(1<<52-1) | uint64(mem.Bit(exponent != 0))<<52, max(exponent, 1), int64(b) >> 63}
}

func (s *productSum) raise(top int64) {
	if by := int(min(top-s.top, int64(len(s.digits)))); by > 0 {
		copy(s.digits[by:], s.digits[:])
		clear(s.digits[:by])
	}
	s.top = top
}

func (s *productSum) add(x, y factor) {
	high, low := bits.Mul64(x.magnitude, y.magnitude)
	if high|low == 0 {
		return
	}
	top, shift, sign := (x.exponent+y.exponent)>>6+2, uint(x.exponent+y.exponent)&63, uint64(x.sign^y.sign)
	if top > s.top {
		s.raise(top)
	}
	at := uint(s.top - top)
	for _, digit := range [...]uint64{high >> 1 >> (63 - shift), high<<shift | low>>1>>(63-shift), low << shift} {
		if at >= uint(len(s.digits)) {
			break
		}
		sum := &s.digits[at]
		var carry uint64
		sum.low, carry = bits.Add64(sum.low, digit^sign, sign&1)
		sum.high += int64(sign + carry)
		at++
	}
}

func (s *productSum) merge(t productSum) {
	top := max(s.top, t.top)
	s.raise(top)
	t.raise(top)
	for i, digit := range t.digits {
		s.digits[i], _ = s.digits[i].add(digit)
	}
}

// The places of a group's sums. With one argument, which is y, it has only the first two.
const ofY, ofYY, ofX, ofXX, ofXY = 0, 1, 2, 3, 4

// momentSums is the accumulator. Where groups are many, most states have one row. So sums are begun only at the second.
type momentSums struct {
	byGroup[momentState]
	sums   []productSum // width for each group that has them
	width  int
	result func(*moments) (_ float64, ok bool)
	group  moments
}

type momentState struct {
	rows     int64
	y, x     float64 // of the first row, until it has sums
	sums     int32   // one more than their place
	infinite bool    // or NaN
}

func (a *momentSums) resize(groups int) {
	if a.byGroup.resize(groups); groups == 0 {
		a.sums = a.sums[:0]
	}
}

func (a *momentSums) size() int {
	return a.byGroup.size() + len(a.sums)*int(unsafe.Sizeof(productSum{}))
}

// sumsOf begins them if there are none.
func (a *momentSums) sumsOf(s *momentState) []productSum {
	if s.sums == 0 {
		s.sums = int32(len(a.sums)/a.width + 1)
		sums := mem.Extend(&a.sums, a.width)
		if clear(sums); s.rows > 0 {
			s.addProducts(sums, s.y, s.x)
		}
	}
	return a.sums[int(s.sums-1)*a.width:][:a.width]
}

func (a *momentSums) add(s *momentState, y, x float64) {
	if s.rows == 0 {
		s.y, s.x = y, x
	} else {
		s.addProducts(a.sumsOf(s), y, x)
	}
	s.rows++
}

func (s *momentState) addProducts(sums []productSum, first, second float64) {
	y, x := factorOf(first), factorOf(second)
	if max(x.exponent, y.exponent) == 0x7ff {
		s.infinite = true
		return
	}
	sums[ofY].add(y, one)
	if sums[ofYY].add(y, y); len(sums) > ofXY {
		sums[ofX].add(x, one)
		sums[ofXX].add(x, x)
		sums[ofXY].add(x, y)
	}
}

func (a *momentSums) update(v *vector, groups []int32) {
	ys, xs := v, v
	if v.kind == Struct {
		ys, xs = v.children[0], v.children[1]
	}
	for i, g := range groups {
		if !ys.isNull(i) && !xs.isNull(i) {
			a.add(&a.states[g], ys.floats()[i], xs.floats()[i])
		}
	}
}

// partial gives twice the rows, plus 1 if any is infinite. Then come the values of one row, or the sums as varints.
func (a *momentSums) partial(out *vector, groups []int32) {
	data := out.data[:0]
	for i, g := range groups {
		s := &a.states[g]
		out.starts[i], data = len(data), binary.AppendVarint(data, s.rows<<1|int64(mem.Bit(s.infinite)))
		if s.rows == 1 {
			data = binary.LittleEndian.AppendUint64(data, math.Float64bits(s.y))
			if a.width > ofXY {
				data = binary.LittleEndian.AppendUint64(data, math.Float64bits(s.x))
			}
		}
		for j := 0; s.rows > 1 && j < a.width; j++ {
			sum := &a.sumsOf(s)[j]
			data = binary.AppendVarint(data, sum.top)
			for _, digit := range sum.digits {
				data = binary.AppendVarint(binary.AppendVarint(data, digit.high), int64(digit.low))
			}
		}
		out.ends[i] = len(data)
	}
	out.data = data
}

func (a *momentSums) merge(v *vector, groups []int32) {
	for i, g := range groups {
		s, data := &a.states[g], v.bytes(i)
		next := func() int64 {
			x, n := binary.Varint(data)
			data = data[n:]
			return x
		}
		switch head := next(); head >> 1 {
		case 0:
		case 1:
			a.add(s, math.Float64frombits(binary.LittleEndian.Uint64(data)), math.Float64frombits(binary.LittleEndian.Uint64(data[len(data)-8:])))
		default:
			sums := a.sumsOf(s)
			s.rows, s.infinite = s.rows+head>>1, s.infinite || head&1 != 0
			for j := range sums {
				sum := productSum{top: next()}
				for k := range sum.digits {
					sum.digits[k] = int128{next(), uint64(next())}
				}
				sums[j].merge(sum)
			}
		}
	}
}

func (a *momentSums) absorb(into, from []int32) {
	for i, g := range into {
		switch s, other := &a.states[g], &a.states[from[i]]; other.rows {
		case 0:
		case 1:
			a.add(s, other.y, other.x)
		default:
			sums := a.sumsOf(s)
			s.rows, s.infinite = s.rows+other.rows, s.infinite || other.infinite
			for j, sum := range a.sumsOf(other) {
				sums[j].merge(sum)
			}
		}
	}
}

func (a *momentSums) finish(out *vector, groups []int32) {
	for i, g := range groups {
		s, m, ok, kept := a.states[g], &a.group, false, len(a.sums)
		if s.rows > 0 {
			m.sums = a.sumsOf(&s)
			m.count, m.infinite, m.used = s.rows, s.infinite, 0
			out.floats()[i], ok = a.result(m)
		}
		if a.sums = a.sums[:kept]; !ok {
			out.nulls()[i] = 1
		}
	}
}

// moments finishes one group. Its numbers are so long that a result is rounded only once.
type moments struct {
	count    int64
	infinite bool
	sums     []productSum

	numbers [16]big.Float
	used    int
	whole   big.Int
	bytes   [8 * (len(productSum{}.digits) + 1)]byte
}

// number returns one that is not in use.
func (m *moments) number() *big.Float {
	const precision = 768 // for the product of two sums
	m.used++
	return m.numbers[m.used-1].SetPrec(precision)
}

func (m *moments) sum(place int) *big.Float {
	s := &m.sums[place]
	sign := int64(1)
	for { // If the sum is negative, it is added up again with the other sign.
		var carry int128
		for i := len(s.digits) - 1; i >= 0; i-- {
			if sign > 0 {
				carry, _ = carry.add(s.digits[i])
			} else {
				carry, _ = carry.sub(s.digits[i])
			}
			binary.BigEndian.PutUint64(m.bytes[8*(i+1):], carry.low)
			carry = wide(carry.high)
		}
		if binary.BigEndian.PutUint64(m.bytes[:], carry.low); carry.high == 0 {
			break
		}
		sign = -1
	}
	x := m.number().SetInt(m.whole.SetBytes(m.bytes[:]))
	if sign < 0 {
		x.Neg(x)
	}
	return x.SetMantExp(x, 64*(int(s.top)+1-len(s.digits))-2*factorBias)
}

// centred returns the sum of the products of two values' distances from their means, times the count.
func (m *moments) centred(first, second, products int) *big.Float {
	all, means := m.sum(products), m.sum(first)
	all.Mul(all, m.number().SetInt64(m.count))
	return all.Sub(all, means.Mul(means, m.sum(second)))
}

func (m *moments) perRow(centred *big.Float, less int64) float64 {
	rows := m.number().SetInt64(m.count)
	return m.ratio(centred, rows.Mul(rows, m.number().SetInt64(m.count-less)))
}

func (m *moments) ratio(x, y *big.Float) float64 {
	if m.infinite || y.Sign() == 0 {
		return math.NaN()
	}
	f, _ := m.number().SetPrec(53).Quo(x, y).Float64()
	return f
}
