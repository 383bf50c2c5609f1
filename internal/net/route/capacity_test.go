package route

import "testing"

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
		"a store that is needed takes all":   {ranks: 100, coneEvery: 7, grid: true, relays: 0.1, byStore: 7, crowded: true},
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
