package route

import (
	"math/rand/v2"
	"slices"
	"testing"

	"lockstep/internal/proto/wire"
)

func TestTheRosterShowsWhoCanCarryTheRest(t *testing.T) {
	for name, c := range map[string]struct {
		ranks, coneEvery  int
		grid              bool
		relays, byStore   float64
		crowded, suffices bool
	}{
		"all cones need no relay":            {ranks: 32, coneEvery: 1, byStore: 4, suffices: true},
		"half forward for the other half":    {ranks: 32, coneEvery: 2, byStore: 4, suffices: true},
		"two cones leave it to the relays":   {ranks: 32, coneEvery: 16, relays: 20, byStore: 4, crowded: true, suffices: true},
		"or to the store if those are small": {ranks: 32, coneEvery: 16, relays: 2, byStore: 4, crowded: true},
		"a quarter leave it to good relays":  {ranks: 32, coneEvery: 4, relays: 20, byStore: 9, crowded: true, suffices: true},
		"but not to slower ones":             {ranks: 32, coneEvery: 4, relays: 3, byStore: 9, suffices: true},
		"a store that is needed takes all":   {ranks: 100, coneEvery: 7, grid: true, relays: 0.1, byStore: 5, crowded: true},
		"cones that beat it keep all":        {ranks: 100, coneEvery: 7, grid: true, relays: 0.1, byStore: 7, suffices: true},
		"no frame crosses a relay twice":     {ranks: 100, coneEvery: 1000, grid: true, relays: 1e9, byStore: 9, crowded: true},
	} {
		capacity := Capacity{Topology: NewTopology(c.ranks, c.grid), Symmetric: make([]bool, c.ranks), AllUpTo: 16, Helpers: 8}
		for r := range c.ranks {
			capacity.Symmetric[r] = (r+1)%c.coneEvery != 0
		}
		if suffices := capacity.Balance(c.relays, c.byStore); capacity.Crowded(Row, 0) != c.crowded || suffices != c.suffices {
			t.Errorf("%s: crowded=%t, and suffices=%t", name, capacity.Crowded(Row, 0), suffices)
		}
	}
}

func TestCallsBurdenAllConesAlikeAndRepliesReturnByTheirCorners(t *testing.T) {
	const ranks, cones = 1000, 150
	c := &Capacity{Topology: NewTopology(ranks, true), Symmetric: slices.Repeat([]bool{true}, ranks), AllUpTo: 16, Helpers: 8}
	for _, r := range rand.New(rand.NewPCG(1, 2)).Perm(ranks)[:cones] {
		c.Symmetric[r] = false
	}
	c.Balance(20, 8)
	tables := make([]*Table, ranks)
	for r := range tables {
		tables[r] = NewTable(c.Topology, wire.Rank(r))
		tables[r].Capacity = c
	}
	legs, all := map[*line]float64{}, 0.0 // between two symmetric ranks
	for from := range wire.Rank(ranks) {
		for to := range from {
			corner := tables[from].NextFor(wire.Request, to)
			if back := tables[to].NextFor(wire.Reply, from); corner != to && back != corner {
				t.Fatalf("rank %d calls %d by %d, which replies by %d", from, to, corner, back)
			}
			for _, end := range []wire.Rank{from, to} {
				if end != corner && c.Symmetric[end] && c.Symmetric[corner] {
					legs[c.line(c.Shared(end, corner), end)]++
					all++
				}
			}
		}
	}
	for l, n := range legs {
		if mean := all / (2 * cones); n > 1.5*mean*max(l.cones, 1) {
			t.Errorf("a line with %v cones has %v legs to forward, where a cone's mean is %.0f", l.cones, n, mean)
		}
	}
}
