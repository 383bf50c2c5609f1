package route

import (
	"math/rand/v2"
	"testing"

	"lockstep/internal/proto/wire"
)

func TestEveryPairIsWithinThreeHopsWhenRanksAreAbsent(t *testing.T) {
	for _, ranks := range []int{500, 1000} {
		absent, tables := rand.New(rand.NewPCG(uint64(ranks), 0)).Perm(ranks)[:ranks*3/10], map[wire.Rank]*Table{}
		for r := range wire.Rank(ranks) {
			tables[r] = NewTable(NewTopology(ranks, true), r)
		}
		for _, r := range absent {
			delete(tables, wire.Rank(r))
		}
		for _, table := range tables {
			for r := range wire.Rank(ranks) {
				if table.Avoid(r, tables[r] == nil); tables[r] != nil && table.Shared(table.self, r) != Apart {
					table.Up(r, 0)
				}
			}
		}
		var byHops [4]int
		for from := range tables {
			for to := range tables {
				hops := 1
				for last, at := from, tables[from].Next(to); at != to; hops++ {
					if tables[at] == nil || hops == 3 {
						t.Fatalf("a frame from %d to %d is at %d after %d hops", from, to, at, hops)
					}
					last, at = at, tables[at].NextAlong(tables[at].Shared(last, at), to)
				}
				byHops[hops]++
			}
		}
		if share := float64(byHops[3]) / float64(len(tables)*len(tables)); share > 0.11 {
			t.Errorf("of %d ranks, %.2f of the pairs take a detour, and only about 0.09 lack a corner", ranks, share)
		}
	}
}
