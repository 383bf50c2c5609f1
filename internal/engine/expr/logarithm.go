package expr

import (
	"math"
	"math/big"
	"sync"
)

// Package math's logarithms and powers miss exact results: its Log10(1e15) is 14.999999999999998, so that floor(log10(p)) would be wrong.
// These carry about 64 bits and round once, so they nearly always give the nearest double, as C's do.

// A pair is the sum of a double and a much smaller one.
type pair struct{ high, low float64 }

func pairOf(x *big.Float) (p pair) {
	p.high, _ = x.Float64()
	p.low, _ = new(big.Float).Sub(x, big.NewFloat(p.high)).Float64()
	return p
}

// exactProduct and exactTotal lose nothing. A conversion keeps the compiler from fusing two operations.
func exactProduct(x, y float64) pair {
	high := float64(x * y)
	return pair{high, math.FMA(x, y, -high)}
}

func exactTotal(x, y float64) pair {
	high := x + y
	part := high - x
	return pair{high, (x - (high - part)) + (y - part)}
}

func (p pair) times(q pair) pair {
	product := exactProduct(p.high, q.high)
	return pair{product.high, product.low + (p.high*q.low + p.low*q.high)}
}

// tableSteps is how many entries the tables have from 1 to 2.
const tableSteps = 128

type logTables struct {
	inverses             [2 * tableSteps]float64 // about tableSteps/i
	logs                 [2 * tableSteps]pair    // of 1/inverses[i]
	powers               [tableSteps]pair        // 2^(i/tableSteps)
	ln2, toLog2, toLog10 pair
}

var logarithms = sync.OnceValue(func() *logTables {
	number := func(x float64) *big.Float { return new(big.Float).SetPrec(128).SetFloat64(x) }
	ln := func(x float64) *big.Float { // by the series of 2 atanh((x-1)/(x+1))
		term, sum := number(x), number(0)
		term.Quo(term.Sub(term, number(1)), number(0).Add(number(x), number(1)))
		square := number(0).Mul(term, term)
		for n := 1.0; term.Sign() != 0 && term.MantExp(nil) > -120; n += 2 {
			sum.Add(sum, number(0).Quo(term, number(n/2)))
			term.Mul(term, square)
		}
		return sum
	}
	t := &logTables{ln2: pairOf(ln(2)), toLog2: pairOf(number(0).Quo(number(1), ln(2))), toLog10: pairOf(number(0).Quo(number(1), ln(10)))}
	for i := tableSteps * 3 / 4; i <= tableSteps*3/2; i++ {
		t.inverses[i] = tableSteps / float64(i)
		t.logs[i] = pairOf(number(0).Neg(ln(t.inverses[i])))
	}
	root, power := number(2), number(1)
	for n := 1; n < tableSteps; n *= 2 {
		root.Sqrt(root)
	}
	for i := range t.powers {
		t.powers[i] = pairOf(power)
		power.Mul(power, root)
	}
	return t
})

func hasLogarithm(x float64) bool { return 0 < x && x <= math.MaxFloat64 }

// log returns the natural logarithm of a number that hasLogarithm.
func (t *logTables) log(x float64) pair {
	exponent := int64(0)
	if x < 0x1p-1022 {
		x, exponent = x*0x1p64, -64
	}
	bits := int64(math.Float64bits(x))
	shift := (bits - int64(math.Float64bits(0.75))) >> 52
	z := math.Float64frombits(uint64(bits - shift<<52)) // from 0.75 to 1.5
	i := uint8(int(z*tableSteps + 0.5))
	near := exactProduct(z, t.inverses[i])
	r := near.high - 1
	square := exactProduct(r, -0.5*r)
	rest := r * r * r * ((1.0/3 - r/4) + r*r*((1.0/5-r/6)+r*r*((1.0/7-r/8)+r*r/9)))
	k := float64(exponent + shift)
	whole := exactProduct(k, t.ln2.high)
	a := exactTotal(whole.high, t.logs[i].high)
	b := exactTotal(a.high, r)
	c := exactTotal(b.high, square.high)
	low := (whole.low + k*t.ln2.low + t.logs[i].low) + (a.low + b.low + c.low) + (square.low + near.low*(1-r+r*r)) + rest
	high := c.high + low
	return pair{high, low - (high - c.high)}
}

// scaledLog returns the logarithm of any number, times a factor.
func (t *logTables) scaledLog(x float64, factor pair) float64 {
	if !hasLogarithm(x) {
		return math.Log(x)
	}
	p := t.log(x).times(factor)
	return p.high + p.low
}

func (t *logTables) exp(x pair) float64 {
	if !(math.Abs(x.high) < 750) { // The result is 0, infinite or NaN.
		return math.Exp(x.high)
	}
	k := math.RoundToEven(x.high * (tableSteps / math.Ln2))
	r := math.FMA(k, -t.ln2.high/tableSteps, x.high) + (x.low - k*(t.ln2.low/tableSteps))
	power, exponent := t.powers[int(k)&(tableSteps-1)], int(k)>>7
	result := power.high + (power.low + power.high*(r+r*r*((0.5+r/6)+r*r*((1.0/24+r/120)+r*r/720))))
	if max(exponent, -exponent) > 1000 {
		return math.Ldexp(result, exponent)
	}
	return result * math.Float64frombits(uint64(exponent+1023)<<52)
}

func (t *logTables) pow(x, y float64) float64 {
	switch {
	case y == 2:
		return x * x
	case !hasLogarithm(math.Abs(x)) || !(math.Abs(y) < 0x1p900) || x < 0 && y != math.Trunc(y):
		return math.Pow(x, y)
	}
	result := t.exp(t.log(math.Abs(x)).times(pair{high: y}))
	if x < 0 && y/2 != math.Trunc(y/2) {
		return -result
	}
	return result
}
