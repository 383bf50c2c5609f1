package shuffle

import (
	"slices"
	"testing"
)

func TestTheSecondMakersOfOneMachinesRanksAreOnManyOthersAndNoneHasTwoMorsels(t *testing.T) {
	const ranks = 1000
	f := &Filling{seating: newSeating(ranks, nil)}
	for name, machineOf := range map[string]func(int) int{"in turns": func(rank int) int { return rank % 50 }, "in blocks": func(rank int) int { return rank / 20 }} {
		inherited, seconds := map[[2]int]int{}, map[int]bool{}
		for maker := range ranks {
			makers, morsel := f.makersOf(maker, 0)
			order := slices.Collect(makers.Of(morsel))
			pair := [2]int{machineOf(maker), machineOf(order[1])}
			if inherited[pair]++; order[0] != maker || seconds[order[1]] || inherited[pair] > 5 {
				t.Fatalf("%s: rank %d's makers are %v, and that machine has %d of its machine's morsels", name, maker, order[:2], inherited[pair])
			}
			seconds[order[1]] = true
		}
	}
}
