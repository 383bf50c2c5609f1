package sort

import "lockstep/internal/data/columnar/mem"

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
	counts := make([][256]int, 1)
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
