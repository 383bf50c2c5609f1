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
	g.sorted, g.spare = index.SortByHighHalf(g.sorted, g.spare, bits.Len32(uint32(used)))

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
	index.SortByDigit(sorted, singles, max(bits.Len32(uint32(last))-index.DigitBits, 0))
	for i, pair := range sorted[:len(singles)] {
		p.Places[repeated+i], p.Rows[repeated+i] = int32(pair), int32(pair>>32)
	}
	return repeated
}
