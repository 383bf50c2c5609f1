package pair

import (
	"math/bits"
	"slices"

	"lockstep/internal/engine/index"
)

// A regrouper puts the matches of one build row next to each other. Where the order of the
// output is ours to choose, a run of equal values takes far fewer bytes than the same values
// scattered.
type regrouper struct{ sorted, spare []uint64 }

// regroup takes pairs in the order of their rows. It sorts them by partner, and moves those whose partner has no
// other match to the end. It returns how many come before them.
func (g *regrouper) regroup(p index.Pairs) (repeated int) {
	n := p.Len()
	if n == 0 {
		return 0
	}
	g.sorted, g.spare = slices.Grow(g.sorted[:0], n+1)[:n], slices.Grow(g.spare[:0], n+1)[:n]
	var used int32
	last := p.Places[n-1]
	for i, partner := range p.Rows {
		g.sorted[i], used = uint64(partner)<<32|uint64(p.Places[i]), used|partner
	}
	for shift := 0; shift < bits.Len32(uint32(used)); shift += digitBits {
		sortByDigit(g.spare, g.sorted, 32+shift)
		g.sorted, g.spare = g.spare, g.sorted
	}

	const nobody = 1<<64 - 1
	sorted, singles, before := append(g.sorted, nobody), g.spare[:0], uint64(nobody)
	for i, pair := range sorted[:n] {
		if pair>>32 == before>>32 || pair>>32 == sorted[i+1]>>32 {
			p.Places[repeated], p.Rows[repeated] = int32(pair), int32(pair>>32)
			repeated++
		} else {
			singles = append(singles, pair)
		}
		before = pair
	}
	// They are gathered fastest in about the order in which they were read.
	sortByDigit(sorted, singles, max(bits.Len32(uint32(last))-digitBits, 0))
	for i, pair := range sorted[:len(singles)] {
		p.Places[repeated+i], p.Rows[repeated+i] = int32(pair), int32(pair>>32)
	}
	return repeated
}

const digitBits = 11

// sortByDigit is one pass of a radix sort.
func sortByDigit(dst, src []uint64, shift int) {
	var next [1 << digitBits]int32
	for _, v := range src {
		next[v>>shift%(1<<digitBits)]++
	}
	at := int32(0)
	for digit, count := range next {
		next[digit], at = at, at+count
	}
	for _, v := range src {
		digit := v >> shift % (1 << digitBits)
		dst[next[digit]] = v
		next[digit]++
	}
}
