package expr

import (
	"math"
	"slices"
)

// exactArithmetic returns an operation on integers or decimals. The operands
// have been cast so that it is the same for both: on the digits, without the point.
func exactArithmetic(e *Expr) operation {
	limits, checked := spanOf(e.Type), checkedArithmetic(e)
	return func(out *vector, args []*vector) {
		a, b := args[0], args[len(args)-1]
		if uncheckedArithmetic(e, out, a, b, limits.safe) {
			return
		}
		for i := range out.present {
			x, ok := checked(a.exact(i), b.exact(i))
			if !ok || !limits.has(x) {
				if len(args) == 1 || e.Op == "round" {
					fail("overflow: %s(%s) does not fit in %v", e.Op, describe(a, i, e.Args[0].Type), e.Type)
				}
				fail("overflow: %s %s %s does not fit in %v; CAST an operand to a wider type", describe(a, i, e.Args[0].Type), e.Op, describe(b, i, e.Args[1].Type), e.Type)
			}
			out.setExact(i, x)
		}
	}
}

// uncheckedArithmetic does the work in 64 bits, if the operands' magnitudes show that no result is beyond safe.
func uncheckedArithmetic(e *Expr, out, a, b *vector, safe float64) (done bool) {
	results := out.ints
	xs, ys, m, n := a.ints[:len(results)], b.ints[:len(results)], a.magnitude(), b.magnitude()
	switch {
	case e.Op == OpSubtract && e.Type.Kind.isUnsigned():
		return false
	case e.Op == OpAdd && m+n < safe:
		out.bound = m + n
		for i := range results {
			results[i] = xs[i] + ys[i]
		}
	case e.Op == OpSubtract && m+n < safe:
		out.bound = m + n
		keep := -int64(len(e.Args) - 1) // -y is 0-y.
		for i := range results {
			results[i] = xs[i]&keep - ys[i]
		}
	case e.Op == OpMultiply && m*n < safe:
		out.bound = m * n
		for i := range results {
			results[i] = xs[i] * ys[i]
		}
	case e.Op == "abs" && m < safe:
		for i := range results {
			results[i] = max(xs[i], -xs[i])
		}
	case (e.Op == OpQuotient || e.Op == OpRemainder) && m < safe && !b.isWide() && !slices.Contains(ys, 0):
		isQuotient := e.Op == OpQuotient
		for i := range results {
			if isQuotient {
				results[i] = xs[i] / ys[i]
			} else {
				results[i] = xs[i] % ys[i]
			}
		}
	default:
		return false
	}
	return true
}

func failDivision() { fail("division by zero; to get NULL instead, divide by nullif(divisor, 0)") }

// checkedArithmetic returns the operation for one row. If it has one operand, it gets that twice.
func checkedArithmetic(e *Expr) func(x, y int128) (_ int128, ok bool) {
	switch {
	case e.Op == OpAdd:
		return int128.add
	case e.Op == OpSubtract && len(e.Args) == 1:
		return func(x, _ int128) (int128, bool) { return int128{}.sub(x) }
	case e.Op == OpSubtract:
		return int128.sub
	case e.Op == OpMultiply:
		return int128.mul
	case e.Op == "abs":
		return func(x, _ int128) (int128, bool) { return x.abs().withSign(1) }
	case e.Op == "round":
		scale := e.Args[0].Type.Scale
		return func(x, y int128) (int128, bool) {
			digits := min(int(y.low)*(len(e.Args)-1), scale)
			x, _ = x.shift(digits - scale)
			return x.shift(e.Type.Scale - digits)
		}
	}
	return func(x, y int128) (int128, bool) {
		if y.isZero() {
			failDivision()
		}
		quotient, remainder, ok := x.divide(y)
		if e.Op == OpRemainder {
			return remainder, true
		}
		return quotient, ok
	}
}

// floatArithmetic computes in 64 bits. Rounding that to 32 gives what computing in 32 would.
//
//go:noinline
func floatArithmetic(e *Expr) operation {
	needsDivisor := e.Op == OpQuotient || e.Text == ofDecimals
	return func(out *vector, args []*vector) {
		results, last := out.floats(), args[len(args)-1]
		xs, ys := args[0].floats()[:len(results)], last.floats()[:len(results)]
		each := func(f func(x, y float64) float64) { // The compiler inlines both.
			for i := range results {
				results[i] = f(xs[i], ys[i])
			}
		}
		switch op := e.Op; {
		case op == OpAdd:
			each(func(x, y float64) float64 { return x + y })
		case op == OpSubtract && len(args) == 1:
			each(func(x, _ float64) float64 { return -x })
		case op == OpSubtract:
			each(func(x, y float64) float64 { return x - y })
		case op == OpMultiply:
			each(func(x, y float64) float64 { return x * y })
		case op == OpDivide, op == OpQuotient:
			each(func(x, y float64) float64 { return x / y })
		case op == OpRemainder:
			each(floatRemainder)
		case op == "abs":
			each(func(x, _ float64) float64 { return math.Abs(x) })
		case len(args) == 1:
			each(func(x, _ float64) float64 { return math.Round(x) })
		default:
			for i := range out.present {
				results[i] = roundFloat(xs[i], int(last.ints[i]))
			}
		}
		for i := 0; needsDivisor && i < len(ys); i++ {
			if ys[i] == 0 && !out.isNull(i) {
				failDivision()
			}
		}
		for i := 0; out.kind == Float && i < len(results); i++ {
			results[i] = float64(float32(results[i]))
		}
	}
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
