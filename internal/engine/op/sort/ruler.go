package sort

import (
	"math/bits"

	"lockstep/internal/data/columnar/mem"
)

// A ruler turns keys into numbers that have their order, as an arithmetic coder does. Taken as plain numbers, texts
// would lie in clumps: digits use 10 of a byte's 256 values. It has marks for each position in a key; the last serve for all later ones.
type ruler []marks

// marks give the byte b the stretch from marks[b] to marks[b+1], of 1<<markBits.
type marks [257]uint32

const (
	markBits  = 20
	rulerBits = 62
)

func newRuler(drawn []draw) ruler {
	counts := [][256]int{{}}
	for _, d := range drawn {
		for at, b := range d.key {
			if at = min(at, sampleBytes); at == len(counts) {
				counts = append(counts, [256]int{})
			}
			counts[at][b]++
		}
	}
	r := make(ruler, len(counts))
	for at := range r {
		r[at] = newMarks(&counts[at])
	}
	return r
}

// newMarks gives all bytes that were seen the same stretch. The others get more, the more were seen only once.
func newMarks(counts *[256]int) (m marks) {
	all, seen, once := 0, 0, 0
	for _, n := range counts {
		all, seen, once = all+n, seen+min(n, 1), once+mem.Bit(n == 1)
	}
	const whole = 1 << markBits
	others := len(counts) - seen
	narrow := min(whole*(8*once+1)/(8*all+1)/max(others, 1)+1, whole/len(counts))
	wide := (whole - narrow*others) / max(seen, 1)
	for b, n := range counts {
		m[b+1] = m[b] + uint32(narrow+(wide-narrow)*min(n, 1))
	}
	return m
}

// measure returns a number of rulerBits for a key's bytes from some position on.
func (r ruler) measure(key []byte, from int) (x uint64) {
	for at, rest := from, uint64(1)<<rulerBits; at < len(key) && rest>>markBits > 0; at++ {
		m, b, step := &r[min(at, len(r)-1)], int(key[at]), rest>>markBits
		x, rest = x+step*uint64(m[b]), step*uint64(m[b+1]-m[b])
	}
	return x
}

// A gap is the keys between two that were drawn, or beyond the outermost.
type gap struct {
	// They agree in so many bytes. From there on they measure from low to low+span.
	shared    int
	low, span uint64
}

// gapBefore returns the one before the ith of some keys, which may be one past the last.
func (r ruler) gapBefore(drawn []draw, i int) (g gap) {
	if i > 0 && i < len(drawn) {
		g.shared = len(commonPrefix(drawn[i-1].key, drawn[i].key))
	}
	if i > 0 {
		g.low = r.measure(drawn[i-1].key, g.shared)
	}
	if g.span = 1<<rulerBits - g.low; i < len(drawn) {
		g.span = r.measure(drawn[i].key, g.shared) - g.low
	}
	return g
}

// divide returns how many of the gap's places lie before a key that measures x.
func (g *gap) divide(places, x uint64) uint64 {
	high, low := bits.Mul64(places, x-g.low)
	before, _ := bits.Div64(high, low, g.span+1)
	return before
}

func commonPrefix(a, b []byte) []byte {
	n := 0
	for n < min(len(a), len(b)) && a[n] == b[n] {
		n++
	}
	return a[:n]
}
