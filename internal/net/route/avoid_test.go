package route

import (
	"math/rand/v2"
	"testing"

	"lockstep/internal/proto/wire"
)

// tablesWithout returns those of a grid's ranks that are not absent.
func tablesWithout(ranks int, absent []int) map[wire.Rank]*Table {
	tables := map[wire.Rank]*Table{}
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
	return tables
}

func TestReachesSaysWhetherAFrameArrivesWhoeverIsAbsent(t *testing.T) {
	for ranks := 3; ranks <= 11; ranks++ {
		for set := range 1 << ranks {
			var absent []int
			for r := range ranks {
				if set>>r&1 == 1 {
					absent = append(absent, r)
				}
			}
			tables := tablesWithout(ranks, absent)
			isAbsent := func(r wire.Rank) bool { return tables[r] == nil }
			for from, table := range tables {
				for to := range tables {
					last, at := from, table.Next(to)
					for at != to && !isAbsent(at) {
						last, at = at, tables[at].NextAlong(table.Shared(last, at), to)
					}
					if there, back := table.Reaches(from, to, isAbsent), table.Reaches(to, from, isAbsent); there != (at == to) || back != there {
						t.Fatalf("without %v of %d, a frame from %d to %d gets to %d; Reaches says %t, and %t of the way back", absent, ranks, from, to, at, there, back)
					}
				}
			}
		}
	}
}

func TestEveryPairIsWithinThreeHopsWhenRanksAreAbsent(t *testing.T) {
	for _, ranks := range []int{500, 1000} {
		tables := tablesWithout(ranks, rand.New(rand.NewPCG(uint64(ranks), 0)).Perm(ranks)[:ranks*3/10])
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

func TestAReplyReturnsByItsRequestsCorner(t *testing.T) {
	grid := NewTopology(23, true)
	for caller := range grid.Ranks {
		for server := range grid.Ranks {
			there, back := NewTable(grid, caller).NextFor(wire.Request, server), NewTable(grid, server).NextFor(wire.Reply, caller)
			if grid.Shared(caller, server) == Apart && there != back {
				t.Errorf("rank %d calls rank %d by %d, and is answered by %d", caller, server, there, back)
			}
		}
	}
}
