package expr

import (
	"math"
	"strconv"

	"lockstep/internal/data/columnar/mem"
)

// caster returns a cast that castable allows.
func caster(from, to Type) operation {
	switch {
	case from.Kind == Null:
		null := oneNull(to)
		var places []int32
		return func(out *vector, _ []*vector) {
			clear(mem.Resize(&places, out.n))
			out.pick(null, places)
		}
	case to.JSON && from.Kind == Varchar && !from.JSON:
		return checkedJSON
	case from.Equal(to), from.Kind == Varchar && to.Kind == Varchar:
		return func(out *vector, args []*vector) { out.pick(args[0], All(out.n)) }
	case from.JSON:
		return jsonCaster(to)
	case to.Kind.isNested():
		return nestedCaster(from, to)
	case to.Kind == Varchar:
		return building(func(dst []byte, args []*vector, i int) []byte { return appendText(dst, args[0], i, from) })
	case to.Kind.isBytes():
		return building(func(dst []byte, args []*vector, i int) []byte {
			dst, ok := parseBytes(dst, args[0].text(i), to.Kind)
			if !ok {
				failCast(args[0], i, from, to)
			}
			return dst
		})
	}
	castOne := valueCaster(from, to)
	checked := func(out *vector, args []*vector) {
		for i := range out.present {
			if !castOne(out, args[0], i) {
				failCast(args[0], i, from, to)
			}
		}
	}
	switch digits := to.Scale - from.Scale; {
	case !from.Kind.isExact():
	case to.Kind == Double:
		return func(out *vector, args []*vector) {
			if !dividesExactly(args[0].magnitude(), from.Scale) {
				checked(out, args)
				return
			}
			results, power := out.floats(), floatPowers[from.Scale]
			for i, x := range args[0].ints[:len(results)] {
				results[i] = float64(x) / power
			}
		}
	case to.Kind.isExact() && digits >= 0 && (from.Kind.isUnsigned() || !to.Kind.isUnsigned()):
		safe := spanOf(to).safe
		return func(out *vector, args []*vector) {
			bound, results, factor := args[0].magnitude()*floatPowers[digits], out.ints, int64(powersOfTen[digits].low)
			if bound >= safe {
				checked(out, args)
				return
			}
			for i, x := range args[0].ints[:len(results)] {
				results[i] = x * factor
			}
			out.bound = bound
		}
	}
	return checked
}

// tryCaster is caster with NULL for each value that fails. The type is not nested.
func tryCaster(from, to Type) operation {
	if !from.JSON && !to.Kind.isBytes() {
		castOne := valueCaster(from, to)
		return func(out *vector, args []*vector) {
			for i := 0; i < out.n; i++ { // Few casts fail by a panic, which is too slow for a column that is half dots.
				if try(func() {
					for ; i < out.n; i++ {
						if !out.isNull(i) && !castOne(out, args[0], i) {
							out.nulls()[i] = 1
						}
					}
				}) != nil {
					out.nulls()[i] = 1
				}
			}
		}
	}
	cast, one, result, all, null := caster(from, to), []*vector{new(vector)}, newVector(to), newVector(to), oneNull(to)
	return func(out *vector, args []*vector) {
		all.clear()
		for i := range out.n {
			if one[0].pick(args[0], All(i + 1)[i:]); try(func() { cast.apply(result, one) }) == nil {
				all.append(result)
			} else {
				all.append(null)
			}
		}
		out.pick(all, All(out.n))
	}
}

// floatPowers has the floats that are nearest to the powers of ten, as those of math.Pow10 are not all.
var floatPowers = func() (powers [309]float64) {
	for i := range powers {
		powers[i] = must(strconv.ParseFloat("1e"+strconv.Itoa(i), 64))
	}
	return powers
}()

// exactPowers is the greatest power of ten that a double holds exactly.
const exactPowers = 22

func failCast(v *vector, i int, from, to Type) {
	fail("the %v %s cannot be cast to %v", from, describe(v, i, from), to)
}

func nestedCaster(from, to Type) operation {
	var casts []operation
	for i, child := range to.Children {
		casts = append(casts, caster(from.Children[i], child))
	}
	own := newVector(from) // The operand may have elements that are in none of its lists, and must cause no error.
	return func(out *vector, args []*vector) {
		own.clear()
		own.append(args[0])
		copy(out.starts, own.starts)
		copy(out.ends, own.ends)
		for i, cast := range casts {
			cast.apply(out.children[i], own.children[i:i+1])
		}
	}
}

// valueCaster returns the cast of one value to a boolean, a number or a time.
func valueCaster(from, to Type) func(out, v *vector, i int) (ok bool) {
	switch {
	case to.Kind == Interval: // dateArithmetic reads its text.
		return func(_, _ *vector, _ int) bool { return true }
	case to.Kind == Boolean:
		return func(out, v *vector, i int) bool {
			truth, ok := toBoolean(v, i)
			out.ints[i] = int64(mem.Bit(truth))
			return ok
		}
	case to.Kind.isFloat():
		return func(out, v *vector, i int) (ok bool) {
			out.floats()[i], ok = toFloat(v, i, from.Scale, to.Kind)
			return ok
		}
	case to.Kind.isExact():
		limits := spanOf(to)
		return func(out, v *vector, i int) bool {
			x, ok := toExact(v, i, &from, &to)
			out.setExact(i, x)
			return ok && limits.has(x)
		}
	case from.Kind == Varchar:
		return func(out, v *vector, i int) (ok bool) {
			out.ints[i], ok = parseTime(v.text(i), to.Kind)
			return ok
		}
	}
	return func(out, v *vector, i int) bool {
		out.ints[i] = castTime(v.ints[i], from.Kind, to.Kind)
		return to.Kind.hasDate() || !isInfinite(v.ints[i], from.Kind)
	}
}

func toBoolean(v *vector, i int) (truth, ok bool) {
	switch {
	case v.kind == Varchar:
		return parseBoolean(v.text(i))
	case v.kind.isFloat():
		return v.floats()[i] != 0, true
	}
	return !v.exact(i).isZero(), true
}

// toFloat returns the nearest Float or Double.
func toFloat(v *vector, i, scale int, to Kind) (_ float64, ok bool) {
	switch {
	case v.kind == Varchar:
		return parseFloat(v.text(i), to.floatBits())
	case v.kind == Float:
		return v.floats()[i], true
	case v.kind == Double:
		f := float64(float32(v.floats()[i]))
		return f, isFinite(f) == isFinite(v.floats()[i])
	}
	x := v.exact(i)
	switch n := int64(x.low); { // A quotient of two exact floats is rounded only once.
	case !x.isNarrow():
	case to == Float && (scale == 0 || max(n, ^n) < 1<<24 && scale <= 10):
		return float64(float32(n) / float32(floatPowers[scale])), true
	case to == Double && dividesExactly(math.Abs(float64(n)), scale):
		return float64(n) / floatPowers[scale], true
	}
	text := strconv.AppendInt(append(x.appendText(make([]byte, 0, 48)), 'e'), int64(-scale), 10)
	return must(strconv.ParseFloat(string(text), to.floatBits())), true
}

// dividesExactly reports whether a decimal's digits and its power of ten are both exact as doubles, or no division is needed.
func dividesExactly(magnitude float64, scale int) bool {
	return scale == 0 && magnitude <= 1<<63 || magnitude < 1<<53 && scale <= exactPowers
}

func toExact(v *vector, i int, from, to *Type) (_ int128, ok bool) {
	switch {
	case from.Kind == Varchar:
		return parseExact(v.text(i), to)
	case from.Kind.isFloat() && to.Kind == Decimal:
		f := math.Round(v.floats()[i] * floatPowers[to.Scale])
		x, ok := wholeFloat(f)
		return x, ok && math.Abs(f) < floatPowers[to.Precision]
	case from.Kind.isFloat():
		return wholeFloat(math.RoundToEven(v.floats()[i]))
	}
	return v.exact(i).shift(to.Scale - from.Scale)
}
