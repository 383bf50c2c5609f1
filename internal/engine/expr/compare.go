package expr

import (
	"cmp"
	"math"
	"math/bits"
	"strings"

	"github.com/zeebo/xxh3"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/mem"
)

// orderedBits turns the bits of a float into an integer that has its order, and back.
func orderedBits(x int64) int64 { return x ^ int64(uint64(x>>63)>>1) }

// floatKey is orderedBits of a float. All NaNs are one, above infinity.
func floatKey(f float64) int64 {
	if math.IsNaN(f) {
		f = math.NaN()
	}
	return orderedBits(int64(math.Float64bits(f)))
}

// comparisonKey is floatKey, with one key for both zeros.
func comparisonKey(f float64) int64 {
	key := floatKey(f)
	return key - key>>63
}

// compareValues returns -1, 0 or 1 for two values of one type. NULL, also inside a struct or a list, equals itself and comes last.
func compareValues(a *vector, i int, b *vector, j int) int {
	switch {
	case a.isNull(i) || b.isNull(j):
		return mem.Bit(a.isNull(i)) - mem.Bit(b.isNull(j))
	case a.kind.isFloat():
		return cmp.Compare(comparisonKey(a.floats()[i]), comparisonKey(b.floats()[j]))
	case a.kind.isBytes():
		return strings.Compare(a.text(i), b.text(j))
	case a.kind == Struct:
		for member := range a.children {
			if order := compareValues(a.children[member], i, b.children[member], j); order != 0 {
				return order
			}
		}
		return 0
	case a.kind == List:
		m, n := a.ends[i]-a.starts[i], b.ends[j]-b.starts[j]
		for k := range min(m, n) {
			if order := compareValues(a.children[0], a.starts[i]+k, b.children[0], b.starts[j]+k); order != 0 {
				return order
			}
		}
		return cmp.Compare(m, n)
	}
	return a.exact(i).compare(b.exact(j))
}

// comparer returns the comparison that is true for some outcomes.
//
//go:noinline
func comparer(accepted byte) operation {
	var truth [4]int64 // by order + 1
	for i := range truth {
		truth[i] = int64(accepted >> i & 1)
	}
	return func(out *vector, args []*vector) {
		a, b, results, truth := args[0], args[1], out.ints, truth
		switch {
		case a.kind.isBytes() && truth[0] == truth[2]:
			for i := range results {
				results[i] = truth[mem.Bit(a.text(i) == b.text(i))&1]
			}
		case a.kind.isBytes(), a.kind.isNested(), a.isWide(), b.isWide():
			for i := range results {
				results[i] = truth[compareValues(a, i, b, i)+1]
			}
		case a.kind.isFloat():
			xs, ys := a.floats()[:len(results)], b.floats()[:len(results)]
			for i := range results {
				x, y := xs[i], ys[i]
				order := mem.Bit(x >= y) + mem.Bit(x > y)
				if math.IsNaN(x + y) {
					order = compareValues(a, i, b, i) + 1
				}
				results[i] = truth[order&3]
			}
		default:
			xs, ys := a.ints[:len(results)], b.ints[:len(results)]
			for i := range results {
				results[i] = truth[(mem.Bit(xs[i] >= ys[i])+mem.Bit(xs[i] > ys[i]))&3]
			}
		}
	}
}

func (c compiler) distinct(e *Expr) kernel {
	differs := comparer(less | greater)
	return strict(e.Type, func(out *vector, args []*vector) {
		differs(out, args)
		for i, null := range out.null {
			if null != 0 {
				out.ints[i] = int64(mem.Bit(args[0].isNull(i) != args[1].isNull(i)))
			}
		}
		out.null = out.null[:0]
	}, c.compileAll(e.Args)...)
}

// in looks the value up among the constants of a list, and then compares it with the rest.
// It compiles each operand once, or lists within lists would double the work at each level.
func (c compiler) in(e *Expr) kernel {
	var open subset
	var values *vector
	var others, tests []kernel
	value, constants, picked := c.compile(e.Args[0]), newVector(e.Args[0].Type), new(vector)
	for item := range e.items {
		if !item.isConstant() || item.Type.Kind.isNested() {
			others = append(others, c.compile(item))
		} else if k := (compiler{folding: true}).compile(item); try(func() { values = k(nil, All(1)) }) != nil || values.isNull(0) {
			others = append(others, k)
		} else {
			constants.append(values)
		}
	}
	// The first test has all the rows, and computes the value for the later ones.
	next := func(columns []columnar.Column, rows []int32) *vector { values = value(columns, rows); return values }
	again := func([]columnar.Column, []int32) *vector { return picked.pick(values, open.places) }
	if constants.n > 0 {
		tests, next = append(tests, strict(e.Type, memberOf(constants, c.chunks.spareSlots()), next)), again
	}
	truth, isEqual := newVector(e.Type), comparer(equal)
	for _, other := range others {
		tests, next = append(tests, strictInto(truth, isEqual, next, other)), again
	}
	if len(tests) == 1 {
		return tests[0]
	}
	return logic(OpOr, tests, &open)
}

// memberOf returns the test for being one of some values, which are not nested or NULL.
// Their hash table is so empty that a search seldom goes beyond one slot.
func memberOf(set *vector, leastSlots int) operation {
	const spread = 0x9e3779b97f4a7c15
	type slot struct {
		key   int64
		place int // in set, plus one
	}
	var room []int64
	const mostSpare = 1 << 15 // beyond those that keep a third of a large table empty
	shift := 64 - bits.Len(uint(max(min(4*set.n, set.n*3/2+mostSpare), leastSlots-1)))
	table := make([]slot, 1<<(64-shift)+set.n+1) // It does not wrap around.
	for i, key := range hashKeys(set, &room) {
		at := uint64(key) * spread >> shift
		for table[at].place != 0 && compareValues(set, i, set, table[at].place-1) != 0 {
			at++
		}
		table[at] = slot{key, i + 1}
	}
	return func(out *vector, args []*vector) {
		v, results := args[0], out.ints
		keyIsValue := !v.kind.isBytes() && !v.isWide() && !set.isWide()
		for i, key := range hashKeys(v, &room) {
			at := uint64(key) * spread >> (shift & 63)
			if keyIsValue && table[at+1].place == 0 {
				results[i] = int64(mem.Bit(table[at].key == key) & mem.Bit(table[at].place != 0))
				continue
			}
			for table[at].place != 0 && (table[at].key != key || compareValues(v, i, set, table[at].place-1) != 0) {
				at++
			}
			results[i] = int64(mem.Bit(table[at].place != 0))
		}
	}
}

// hashKeys returns numbers that are equal for equal values.
func hashKeys(v *vector, room *[]int64) []int64 {
	keys := mem.Resize(room, v.n)
	switch {
	case v.kind.isBytes():
		for i := range keys {
			keys[i] = int64(xxh3.HashString(v.text(i)))
		}
	case v.kind.isFloat():
		for i, f := range v.floats() {
			keys[i] = comparisonKey(f)
		}
	default:
		return v.ints
	}
	return keys
}
