package route

import (
	"testing"
)

func TestTheRosterShowsWhoCanCarryTheRest(t *testing.T) {
	for name, c := range map[string]struct {
		ranks, coneEvery  int
		grid              bool
		relays            float64
		crowded, suffices bool
	}{
		"all cones need no relay":          {ranks: 32, coneEvery: 1, suffices: true},
		"half forward for the other half":  {ranks: 32, coneEvery: 2, suffices: true},
		"two cones leave it to the relays": {ranks: 32, coneEvery: 16, relays: 20, crowded: true, suffices: true},
		"which may be too small":           {ranks: 32, coneEvery: 16, relays: 10, crowded: true},
		"no frame crosses a relay twice":   {ranks: 100, coneEvery: 1000, grid: true, relays: 1e9, crowded: true},
	} {
		capacity := Capacity{Topology: NewTopology(c.ranks, c.grid), Symmetric: make([]bool, c.ranks), AllUpTo: 16, Helpers: 8, Tolerated: 2}
		for r := range c.ranks {
			capacity.Symmetric[r] = (r+1)%c.coneEvery != 0
		}
		if crowded, suffices := capacity.Crowded(Row, 0), capacity.RelaysSuffice(c.relays); crowded != c.crowded || suffices != c.suffices {
			t.Errorf("%s: crowded=%t, and suffices=%t", name, crowded, suffices)
		}
	}
}
