package expr

import (
	"math"
	"slices"
	"unicode"
)

// An unchecked operation does the work in 64 bits, if the operands' magnitudes show that no result is beyond safe.
type unchecked func(out, a, b *vector, safe float64) (done bool)

// exactly returns an operation on integers or decimals. The operands have been cast so that it is the same for both:
// on the digits, without the point. If there is one operand, both functions get it twice. The first may be nil.
func exactly(fast unchecked, checked func(x, y int128) (_ int128, ok bool)) maker {
	return func(e *Expr) operation {
		limits := spanOf(e.Type)
		return func(out *vector, args []*vector) {
			a, b := args[0], args[len(args)-1]
			if fast != nil && fast(out, a, b, limits.safe) {
				return
			}
			for i := range out.present {
				x, ok := checked(a.exact(i), b.exact(i))
				if !ok || !limits.has(x) {
					if len(args) == 1 || unicode.IsLetter(rune(e.Op[0])) {
						fail("overflow: %s(%s) does not fit in %v", e.Op, describe(a, i, e.Args[0].Type), e.Type)
					}
					fail("overflow: %s %s %s does not fit in %v; CAST an operand to a wider type", describe(a, i, e.Args[0].Type), e.Op, describe(b, i, e.Args[1].Type), e.Type)
				}
				out.setExact(i, x)
			}
		}
	}
}

func addWords(out, a, b *vector, safe float64) bool {
	bound := a.magnitude() + b.magnitude()
	if bound >= safe {
		return false
	}
	results := out.ints
	xs, ys := a.ints[:len(results)], b.ints[:len(results)]
	for i := range results {
		results[i] = xs[i] + ys[i]
	}
	out.bound = bound
	return true
}

func subtractWords(out, a, b *vector, safe float64) bool {
	bound := a.magnitude() + b.magnitude()
	if bound >= safe || out.kind.isUnsigned() {
		return false
	}
	results := out.ints
	xs, ys := a.ints[:len(results)], b.ints[:len(results)]
	for i := range results {
		results[i] = xs[i] - ys[i]
	}
	out.bound = bound
	return true
}

func negateWords(out, a, _ *vector, safe float64) bool {
	if a.magnitude() >= safe || out.kind.isUnsigned() {
		return false
	}
	results := out.ints
	for i, x := range a.ints[:len(results)] {
		results[i] = -x
	}
	out.bound = a.magnitude()
	return true
}

func multiplyWords(out, a, b *vector, safe float64) bool {
	bound := a.magnitude() * b.magnitude()
	if bound >= safe {
		return false
	}
	results := out.ints
	xs, ys := a.ints[:len(results)], b.ints[:len(results)]
	for i := range results {
		results[i] = xs[i] * ys[i]
	}
	out.bound = bound
	return true
}

func absWords(out, a, _ *vector, safe float64) bool {
	if a.magnitude() >= safe {
		return false
	}
	results := out.ints
	for i, x := range a.ints[:len(results)] {
		results[i] = max(x, -x)
	}
	return true
}

// dividing returns // or %.
func dividing(isQuotient bool) maker {
	return exactly(func(out, a, b *vector, safe float64) bool {
		results := out.ints
		xs, ys := a.ints[:len(results)], b.ints[:len(results)]
		if a.magnitude() >= safe || b.isWide() || slices.Contains(ys, 0) {
			return false
		}
		for i := range results {
			if isQuotient {
				results[i] = xs[i] / ys[i]
			} else {
				results[i] = xs[i] % ys[i]
			}
		}
		return true
	}, func(x, y int128) (int128, bool) {
		if y.isZero() {
			failDivision()
		}
		quotient, remainder, ok := x.divide(y)
		if isQuotient {
			return quotient, ok
		}
		return remainder, true
	})
}

func failDivision() { fail("division by zero; to get NULL instead, divide by nullif(divisor, 0)") }

func roundExactly(e *Expr) operation {
	scale := e.Args[0].Type.Scale
	return exactly(nil, func(x, y int128) (int128, bool) {
		digits := min(int(y.low)*(len(e.Args)-1), scale)
		x, _ = x.shift(digits - scale)
		return x.shift(e.Type.Scale - digits)
	})(e)
}

// inFloats returns an operation that computes in 64 bits. Rounding that to 32 gives what computing in 32 would.
// The three slices have one length. If there is one operand, the loop gets it twice.
func inFloats(loop func(results, xs, ys []float64)) maker {
	return fixed(func(out *vector, args []*vector) {
		results := out.floats()
		loop(results, args[0].floats()[:len(results)], args[len(args)-1].floats()[:len(results)])
		narrowFloats(out)
	})
}

func narrowFloats(out *vector) {
	if out.kind == Float {
		for i, f := range out.floats() {
			out.floats()[i] = float64(float32(f))
		}
	}
}

// eachFloat is small, so that the compiler inlines both it and f.
func eachFloat(results, xs, ys []float64, f func(x, y float64) float64) {
	xs, ys = xs[:len(results)], ys[:len(results)]
	for i := range results {
		results[i] = f(xs[i], ys[i])
	}
}

func addFloats(r, xs, ys []float64) {
	eachFloat(r, xs, ys, func(x, y float64) float64 { return x + y })
}
func subtractFloats(r, xs, ys []float64) {
	eachFloat(r, xs, ys, func(x, y float64) float64 { return x - y })
}
func negateFloats(r, xs, ys []float64) {
	eachFloat(r, xs, ys, func(x, _ float64) float64 { return -x })
}
func multiplyFloats(r, xs, ys []float64) {
	eachFloat(r, xs, ys, func(x, y float64) float64 { return x * y })
}
func divideFloats(r, xs, ys []float64) {
	eachFloat(r, xs, ys, func(x, y float64) float64 { return x / y })
}
func modFloats(r, xs, ys []float64) { eachFloat(r, xs, ys, floatRemainder) }
func absFloats(r, xs, ys []float64) {
	eachFloat(r, xs, ys, func(x, _ float64) float64 { return math.Abs(x) })
}
func roundFloats(r, xs, ys []float64) {
	eachFloat(r, xs, ys, func(x, _ float64) float64 { return math.Round(x) })
}

// needingDivisor returns an operation on floats that fails for a divisor of zero.
func needingDivisor(op operation) operation {
	return func(out *vector, args []*vector) {
		for i, y := range args[1].floats() {
			if y == 0 && !out.isNull(i) {
				failDivision()
			}
		}
		op(out, args)
	}
}

func roundFloatsTo(out *vector, args []*vector) {
	results, xs := out.floats(), args[0].floats()
	for i := range out.present {
		results[i] = roundFloat(xs[i], int(args[1].ints[i]))
	}
	narrowFloats(out)
}

// floatRemainder leaves it to the processor to make a NaN, as C does. Its sign shows in a cast to VARCHAR.
func floatRemainder(x, y float64) float64 {
	if r := math.Mod(x, y); !math.IsNaN(r) {
		return r
	}
	return x * y * 0 / y
}

func roundFloat(x float64, digits int) float64 {
	power := math.Inf(1)
	if n := max(digits, -digits); n < len(floatPowers) {
		power = floatPowers[n]
	} else if digits < 0 && isFinite(x) {
		return 0
	}
	scaled := float64(x * power)
	whole := math.Round(scaled)
	if digits <= exactPowers && math.Abs(whole-scaled) == 0.5 && math.FMA(x, power, -scaled)*x < 0 { // Only the product's rounding made it a half.
		whole = math.Trunc(scaled)
	}
	rounded := whole / power
	if digits < 0 {
		rounded = math.Round(x/power) * power
	}
	if !isFinite(rounded) {
		return x
	}
	return rounded
}

func isFinite(f float64) bool { return math.Abs(f) <= math.MaxFloat64 }
