package schedule

import (
	"cmp"
	"slices"

	"lockstep/internal/engine/plan"
)

// A Seal is a plan.Seal from some Worker of a Rank. A later worker has a higher number.
type Seal struct {
	plan.Seal
	Rank   int
	Worker uint64
}

// cover chooses which of some seals count, of one share and one kind of work. It returns those, and the units that they have.
// isFit, unless it is nil, says which may.
//
// It takes the largest, then the largest that does not overlap it, and so on. That leaves nothing out if seals are nested or apart, as they
// mostly are. If not, the dealer sees the same gap and has it done. Of two equal seals the later counts, which is a saved fill or an ended file.
func cover(seals []*Seal, isFit func(*Seal) bool) (chosen []*Seal, units plan.Ranges) {
	seals = slices.DeleteFunc(slices.Clone(seals), func(s *Seal) bool { return isFit != nil && !isFit(s) })
	slices.Reverse(seals)
	slices.SortStableFunc(seals, func(a, b *Seal) int { return cmp.Compare(b.Units.Len(), a.Units.Len()) })
	for _, s := range seals {
		if !units.Meets(s.Units) {
			chosen, units = append(chosen, s), units.Union(s.Units)
		}
	}
	return chosen, units
}
