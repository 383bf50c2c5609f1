package expr

import (
	"math"
	"sync/atomic"
	"unsafe"

	"lockstep/internal/data/columnar/mem"
)

// A vector holds one value for each of some rows, in the form that kernels work on. There are few
// forms, so that each kernel is written once: all exact numbers, dates, times and booleans are int64s.
//
// The number in the place of a NULL can be any, and must cause no error. Its string or list is any valid one.
// The members of a NULL struct are NULL.
type vector struct {
	kind Kind
	n    int
	null []byte  // 1 for a NULL. It may be empty if there is none
	ints []int64 // or the bits of float64s
	high []int64 // the upper halves of 128-bit numbers. It may be empty if all fit in ints, whatever the type
	// A string is a range of data, and a list a range of the only child.
	starts, ends []int
	data         []byte
	children     []*vector
	bound        float64 // see magnitude; 0 until it is known
}

// reset makes room for n values, none of them NULL. It leaves data and children alone.
func (v *vector) reset(kind Kind, n int) {
	v.kind, v.n, v.null, v.high, v.bound = kind, n, v.null[:0], v.high[:0], 0
	if v.hasRanges() {
		mem.Resize(&v.starts, n)
		mem.Resize(&v.ends, n)
	} else if kind != Struct {
		mem.Resize(&v.ints, n)
	}
}

// newVector returns an empty vector.
func newVector(t Type) *vector {
	v := &vector{kind: t.Kind}
	for _, child := range t.Children {
		v.children = append(v.children, newVector(child))
	}
	return v
}

// clear empties a vector that is appended to.
func (v *vector) clear() {
	v.reset(v.kind, 0)
	v.data = v.data[:0]
	for _, child := range v.children {
		child.clear()
	}
}

func (v *vector) hasRanges() bool   { return v.kind.isBytes() || v.kind == List || v.kind == Map }
func (v *vector) isNull(i int) bool { return len(v.null) > 0 && v.null[i] != 0 }
func (v *vector) isWide() bool      { return len(v.high) > 0 }

// nulls returns a byte for each value, which may be changed.
func (v *vector) nulls() []byte {
	if len(v.null) == 0 {
		clear(mem.Resize(&v.null, v.n))
	}
	return v.null
}

// addNulls makes v NULL wherever other is.
func (v *vector) addNulls(other *vector) {
	if len(v.null) == 0 {
		v.null = append(v.null, other.null...)
		return
	}
	for i, null := range other.null {
		v.null[i] |= null
	}
}

// present yields the places of the values that are not NULL.
func (v *vector) present(yield func(int) bool) {
	for i := range v.n {
		if !v.isNull(i) && !yield(i) {
			return
		}
	}
}

// floats returns a Float's values too as float64s.
func (v *vector) floats() []float64 {
	return unsafe.Slice((*float64)(unsafe.Pointer(unsafe.SliceData(v.ints))), len(v.ints))
}

// text returns a string that is valid only for as long as the vector is.
func (v *vector) text(i int) string {
	return unsafe.String(unsafe.SliceData(v.data), len(v.data))[v.starts[i]:v.ends[i]]
}

func (v *vector) bytes(i int) []byte { return v.data[v.starts[i]:v.ends[i]] }

func (v *vector) exact(i int) int128 {
	if v.isWide() {
		return int128{v.high[i], uint64(v.ints[i])}
	}
	return wide(v.ints[i])
}

func (v *vector) setExact(i int, x int128) {
	v.ints[i] = int64(x.low)
	if v.isWide() || !x.isNarrow() {
		v.highs()[i] = x.high
	}
}

func (v *vector) highs() []int64 {
	if !v.isWide() {
		v.high = appendSigns(v.high, v.ints)
	}
	return v.high
}

func appendSigns(dst, ints []int64) []int64 {
	for _, x := range ints {
		dst = append(dst, x>>63)
	}
	return dst
}

// magnitude returns a number that no exact value exceeds, whatever its sign. From those
// of its operands a kernel can tell that nothing overflows, and then checks no row.
func (v *vector) magnitude() float64 {
	if v.isWide() {
		return math.Inf(1)
	}
	if v.bound == 0 {
		var all int64
		for _, x := range v.ints {
			all |= x ^ x>>63
		}
		v.bound = float64(all) + 1
	}
	return v.bound
}

// pick makes v the given values of src, whose strings and lists it shares. It cannot be appended to.
func (v *vector) pick(src *vector, places []int32) *vector {
	v.kind, v.n, v.data, v.bound = src.kind, len(places), src.data, src.bound
	gather(&v.null, src.null, places)
	gather(&v.ints, src.ints, places)
	gather(&v.high, src.high, places)
	gather(&v.starts, src.starts, places)
	gather(&v.ends, src.ends, places)
	if v.kind != Struct {
		v.children = src.children
		return v
	}
	for i, member := range src.children {
		if i == len(v.children) {
			v.children = append(v.children, new(vector))
		}
		v.children[i].pick(member, places)
	}
	return v
}

// gather makes dst the given elements of src, or empty if src is.
func gather[T any](dst *[]T, src []T, places []int32) []T {
	if len(src) == 0 {
		places = nil
	}
	out := mem.Resize(dst, len(places))[:len(places)]
	for i, place := range places {
		out[i] = src[place]
	}
	return out
}

// append copies all of src.
func (v *vector) append(src *vector) { v.appendRange(src, 0, src.n) }

func (v *vector) appendRange(src *vector, from, to int) {
	if len(src.null) > 0 {
		v.null = append(v.nulls(), src.null[from:to]...)
	} else if len(v.null) > 0 {
		clear(mem.Extend(&v.null, to-from))
	}
	switch {
	case v.kind == Struct:
		for i, member := range v.children {
			member.appendRange(src.children[i], from, to)
		}
	case v.kind.isBytes():
		starts, ends, at := mem.Extend(&v.starts, to-from), mem.Extend(&v.ends, to-from), len(v.data)
		for i := range starts {
			starts[i], at = at, at+src.ends[from+i]-src.starts[from+i]
			ends[i] = at
		}
		v.data = mem.Grow(v.data, at-len(v.data))[:at]
		for i, start := range starts {
			copy(v.data[start:], src.text(from+i))
		}
	case v.hasRanges():
		for i, elements := from, v.children[0]; i < to; i++ {
			v.starts = append(v.starts, elements.n)
			elements.appendRange(src.children[0], src.starts[i], src.ends[i])
			v.ends = append(v.ends, elements.n)
		}
	default:
		if src.isWide() {
			v.high = append(v.highs(), src.high[from:to]...)
		} else if v.isWide() {
			v.high = appendSigns(v.high, src.ints[from:to])
		}
		v.ints = append(mem.Grow(v.ints, to-from), src.ints[from:to]...)
	}
	v.n, v.bound = v.n+to-from, 0
}

// oneNull returns a vector of one NULL.
func oneNull(t Type) *vector {
	v := new(vector)
	v.reset(t.Kind, 1)
	v.nulls()[0] = 1
	clear(v.starts)
	clear(v.ends)
	for _, child := range t.Children {
		v.children = append(v.children, oneNull(child))
	}
	return v
}

// size returns the bytes that the values take.
func (v *vector) size() int {
	n := len(v.null) + len(v.data) + 8*(len(v.ints)+len(v.high)+2*len(v.starts))
	for _, child := range v.children {
		n += child.size()
	}
	return n
}

// counting holds 0, 1, 2... Rows that lie in it are known to be consecutive without a look at them.
var counting atomic.Pointer[[]int32]

// All returns the rows 0 to n-1, which the caller must not change. Kernels are fastest on them, or on a part of them.
func All(n int) []int32 {
	if rows := counting.Load(); rows != nil && len(*rows) >= n {
		return (*rows)[:n:n]
	}
	const usual = 1 << 16
	rows := make([]int32, max(2*n, usual))
	for i := range rows {
		rows[i] = int32(i)
	}
	counting.Store(&rows)
	return rows[:n:n]
}

func areConsecutive(rows []int32) bool {
	all := counting.Load()
	return all != nil && len(rows) > 0 && int(rows[0]) < len(*all) && &(*all)[rows[0]] == &rows[0]
}
