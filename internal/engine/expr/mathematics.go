package expr

import (
	"cmp"
	"math"
	"slices"
	"strconv"

	"lockstep/internal/data/columnar/mem"
)

// None of the functions of doubles fails. Outside its domain each gives NaN or an infinity.
func mathematicalFunctions() []function {
	ln, log2, log10 := logarithm(func(*logTables) pair { return pair{high: 1} }), logarithm(func(t *logTables) pair { return t.toLog2 }), logarithm(func(t *logTables) pair { return t.toLog10 })
	all := []function{
		rounding("floor", nil, math.Floor, func(remainder int128) int64 { return remainder.high >> 63 }),
		rounding("ceil", []Op{"ceiling"}, math.Ceil, func(remainder int128) int64 { return int64(mem.Bit(remainder.compare(int128{}) > 0)) }),
		{
			Entry: Entry{Name: "trunc", Usage: "trunc(x[, digits])", About: "Rounds towards zero", Meaning: KeepsUnit},
			forms: append(numeric(1, truncateExactly, ofFloat(math.Trunc)), withDigits(numeric(1, truncateExactly, fixed(truncateFloats)))...),
			digits: func(args []*Expr, types []Type) error {
				err := roundedDigits(args, types)
				types[0].Precision = args[0].Type.Precision
				return err
			},
			rounds: true, fails: neverFails,
		},
		{
			Entry: Entry{Name: "sign", Usage: "sign(x)", Meaning: Computes},
			forms: giving(TinyInt, without(numeric(1, fixed(signs), fixed(signs)), isDecimal)), fails: neverFails,
		},
		ofDoubles("sqrt", inFloats(func(r, xs, ys []float64) { eachFloat(r, xs, ys, func(x, _ float64) float64 { return math.Sqrt(x) }) })),
		ofDoubles("cbrt", ofFloat(math.Cbrt)),
		powerFunction("pow", "pow(x, y)", "power"), powerFunction("**", "x ** y"), powerFunction("^", "x ^ y"),
		ofDoubles("exp", inFloats(func(r, xs, _ []float64) {
			for t, i := logarithms(), 0; i < len(r); i++ {
				r[i] = t.exp(pair{high: xs[i]})
			}
		})),
		ofDoubles("ln", ln), ofDoubles("log2", log2), ofDoubles("log10", log10),
		{
			Entry: Entry{Name: "log", Usage: "log([base, ]x)", About: "The base is 10 unless it is given", Meaning: Computes},
			forms: append(formOf(log10, Double, Double), formOf(inFloats(func(r, bases, xs []float64) {
				for t, i := logarithms(), 0; i < len(r); i++ {
					r[i] = t.scaledLog(xs[i], t.toLog10) / t.scaledLog(bases[i], t.toLog10)
				}
			}), Double, Double, Double)...),
			fails: neverFails,
		},
		ofDoubles("gamma", ofFloat(math.Gamma)),
		ofDoubles("lgamma", ofFloat(func(x float64) float64 {
			if math.IsInf(x, 0) {
				return math.Inf(1)
			}
			if x != 0 && math.Abs(x) < 0x1p-1022 { // math.Log is wrong for these.
				return -logarithms().log(math.Abs(x)).high
			}
			x, _ = math.Lgamma(x)
			return x
		})),
		{
			Entry: Entry{Name: "pi", Usage: "pi()", Meaning: Expands},
			expand: taking(0, 0, func(Builder, []*Expr) (*Expr, error) {
				return constant(Type{Kind: Double}, strconv.FormatFloat(math.Pi, 'g', -1, 64)), nil
			}),
		},
		ofDoubles("degrees", ofFloat(func(x float64) float64 { return x * (180 / math.Pi) })),
		ofDoubles("radians", ofFloat(func(x float64) float64 { return x * (math.Pi / 180) })),
		ofDoubles("sin", ofFloat(math.Sin)), ofDoubles("cos", ofFloat(math.Cos)), ofDoubles("tan", ofFloat(math.Tan)),
		ofDoubles("asin", ofFloat(math.Asin)), ofDoubles("atan", ofFloat(math.Atan)),
		ofDoubles("acos", ofFloat(func(x float64) float64 { return math.Atan2(math.Sqrt((1-x)*(1+x)), x) })), // math.Acos loses half its digits near 1.
		{
			Entry: Entry{Name: "atan2", Usage: "atan2(y, x)", Meaning: Computes},
			forms: formOf(inFloats(func(r, ys, xs []float64) { eachFloat(r, ys, xs, atan2) }), Double, Double, Double), fails: neverFails,
		},
		ofDoubles("sinh", ofFloat(math.Sinh)), ofDoubles("cosh", ofFloat(math.Cosh)), ofDoubles("tanh", ofFloat(math.Tanh)),
		classifying("isnan", math.IsNaN, nil),
		classifying("isinf", func(x float64) bool { return math.IsInf(x, 0) }, isInfinite),
		classifying("isfinite", isFinite, func(x int64, k Kind) bool { return !isInfinite(x, k) }),
		ofWideIntegers("gcd", greatestDivisor),
		ofWideIntegers("lcm", func(x, y int128) (int128, bool) {
			divisor, _ := greatestDivisor(x, y)
			if x.isZero() || y.isZero() {
				return int128{}, true
			}
			y, _, _ = y.divide(divisor)
			product, ok := x.mul(y)
			product, fits := product.abs().withSign(1)
			return product, ok && fits
		}),
	}
	return append(all, bitFunctions()...)
}

// ofFloat is for a function that takes far longer than a call.
func ofFloat(f func(float64) float64) maker {
	return inFloats(func(results, xs, _ []float64) {
		for i, x := range xs {
			results[i] = f(x)
		}
	})
}

func ofDoubles(name Op, kernel maker) function {
	return function{Entry: Entry{Name: name, Usage: string(name) + "(x)", Meaning: Computes}, forms: formOf(kernel, Double, Double), fails: neverFails}
}

func logarithm(factor func(*logTables) pair) maker {
	return inFloats(func(results, xs, _ []float64) {
		t := logarithms()
		for by, i := factor(t), 0; i < len(xs); i++ {
			results[i] = t.scaledLog(xs[i], by)
		}
	})
}

func powerFunction(name Op, usage string, aliases ...Op) function {
	return function{
		Entry: Entry{Name: name, Aliases: aliases, Usage: usage, Meaning: Computes}, fails: neverFails,
		forms: formOf(inFloats(func(r, xs, ys []float64) {
			for t, i := logarithms(), 0; i < len(r); i++ {
				r[i] = t.pow(xs[i], ys[i])
			}
		}), Double, Double, Double),
	}
}

// atan2 keeps the sign of y, which math.Atan2 loses if y/x is too small for a double.
func atan2(y, x float64) float64 { return math.Copysign(math.Atan2(y, x), y) }

// giving sets the result of each form.
func giving(result Kind, forms []form) []form {
	for i := range forms {
		forms[i].result = result
	}
	return forms
}

// rounding returns floor or ceil. Step says what a remainder adds to a quotient that was rounded towards zero.
func rounding(name Op, aliases []Op, float func(float64) float64, step func(remainder int128) int64) function {
	exact := func(e *Expr) operation {
		return exactly(nil, func(x, _ int128) (int128, bool) {
			quotient, remainder, _ := x.divide(powersOfTen[e.Args[0].Type.Scale])
			return quotient.add(wide(step(remainder)))
		})(e)
	}
	return function{
		Entry: Entry{Name: name, Aliases: aliases, Usage: string(name) + "(x)", Meaning: KeepsUnit},
		forms: without(numeric(1, exact, ofFloat(float)), Kind.isInteger), digits: roundedDigits, rounds: true, fails: neverFails,
	}
}

func truncateExactly(e *Expr) operation {
	scale := e.Args[0].Type.Scale
	return exactly(nil, func(x, y int128) (int128, bool) {
		digits := min(int(y.low)*(len(e.Args)-1), scale)
		if scale-digits > mostDigits {
			return int128{}, true
		}
		x, _, _ = x.divide(powersOfTen[scale-digits])
		return x.shift(e.Type.Scale - digits)
	})(e)
}

func truncateFloats(out *vector, args []*vector) {
	for i := range out.present {
		x, digits := args[0].floats()[i], int(args[1].ints[i])
		power := math.Inf(1)
		if n := max(digits, -digits); n < len(floatPowers) {
			power = floatPowers[n]
		}
		result := math.Trunc(x*power) / power
		if digits < 0 {
			result = math.Trunc(x/power) * power
		}
		if out.floats()[i] = result; !isFinite(result) {
			out.floats()[i] = x
		}
	}
	narrowFloats(out)
}

func signs(out *vector, args []*vector) {
	v := args[0]
	for i := range out.ints {
		if !v.kind.isFloat() {
			out.ints[i] = int64(v.exact(i).compare(int128{}))
		} else {
			out.ints[i] = int64(mem.Bit(v.floats()[i] > 0) - mem.Bit(v.floats()[i] < 0))
		}
	}
}

// classifying returns a test of floats, and of dates and timestamps unless time is nil.
func classifying(name Op, float func(float64) bool, time func(int64, Kind) bool) function {
	forms := giving(Boolean, numeric(1, nil, fixed(func(out *vector, args []*vector) {
		for i, x := range args[0].floats() {
			out.ints[i] = int64(mem.Bit(float(x)))
		}
	})))
	for k := Date; k <= TimestampTZ && time != nil; k++ {
		forms = append(forms, formOf(fixed(func(out *vector, args []*vector) {
			for i, x := range args[0].ints {
				out.ints[i] = int64(mem.Bit(time(x, k)))
			}
		}), Boolean, k)...)
	}
	return function{Entry: Entry{Name: name, Usage: string(name) + "(x)", Meaning: Computes}, forms: forms, fails: neverFails}
}

func ofWideIntegers(name Op, f func(x, y int128) (int128, bool)) function {
	return function{
		Entry: Entry{Name: name, Usage: string(name) + "(a, b)", Meaning: Computes}, fails: mayFail,
		forms: append(formOf(exactly(nil, f), BigInt, BigInt, BigInt), formOf(exactly(nil, f), HugeInt, HugeInt, HugeInt)...),
	}
}

func greatestDivisor(x, y int128) (_ int128, ok bool) {
	for !y.isZero() {
		_, remainder, _ := x.divide(y)
		x, y = y, remainder
	}
	return x.abs().withSign(1)
}

func bitFunctions() []function {
	entry := func(name Op, usage string, operands int, kernel maker, fails func(*Expr) bool) function {
		return function{Entry: Entry{Name: name, Usage: usage, Meaning: Computes}, forms: without(numeric(operands, kernel, nil), isDecimal), fails: fails}
	}
	bitwise := func(name Op, usage string, f func(x, y int64) int64) function {
		return entry(name, usage, 2, fixed(func(out *vector, args []*vector) {
			a, b := args[0], args[1]
			for i := range out.ints {
				out.ints[i] = f(a.ints[i], b.ints[i])
			}
			for i := 0; (a.isWide() || b.isWide()) && i < out.n; i++ {
				out.highs()[i] = f(a.exact(i).high, b.exact(i).high)
			}
		}), neverFails)
	}
	return []function{
		bitwise("&", "a & b", func(x, y int64) int64 { return x & y }),
		bitwise("|", "a | b", func(x, y int64) int64 { return x | y }),
		bitwise("xor", "xor(a, b)", func(x, y int64) int64 { return x ^ y }),
		entry("~", "~a", 1, func(e *Expr) operation {
			ones, _ := spanOf(e.Type).greatest.add(spanOf(e.Type).least)
			return exactly(nil, func(x, _ int128) (int128, bool) { return ones.sub(x) })(e)
		}, neverFails),
		entry("<<", "a << bits", 2, exactly(nil, func(x, y int128) (_ int128, ok bool) {
			ok = x.high >= 0 && y.high >= 0
			for n := cmp.Or(uint64(y.high)<<8, y.low); ok && n > 0 && !x.isZero(); n-- {
				x, ok = x.add(x)
			}
			return x, ok
		}), mayFail),
		entry(">>", "a >> bits", 2, shiftRight, neverFails),
	}
}

// shiftRight gives 0 for a shift that is negative, or as wide as the type.
func shiftRight(e *Expr) operation {
	k := e.Type.Kind
	width := uint64(8) << max(slices.Index([]Kind{TinyInt, SmallInt, Integer, BigInt, HugeInt}, k), int(k)-int(UTinyInt))
	return exactly(nil, func(x, y int128) (int128, bool) {
		switch n := y.low; {
		case y.high != 0 || n >= width:
			return int128{}, true
		case n >= 64:
			return wide(x.high >> (n - 64)), true
		default:
			return int128{x.high >> n, x.low>>n | uint64(x.high)<<(64-n)}, true
		}
	})(e)
}
