package launch

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"lockstep/internal/net/route"
	"lockstep/internal/proto/wire"
)

func hostsOfGrid(machines, ranks int) *hosts {
	h := newHosts(nil)
	for i := range machines {
		h.all = append(h.all, fmt.Sprint(i))
	}
	h.grid = route.NewTopology(ranks, true)
	return h
}

func TestHostsAreFilledEvenlyByTheGridsColumns(t *testing.T) {
	for _, c := range []struct{ machines, ranks int }{{63, 1000}, {34, 1000}, {33, 1024}, {17, 136}, {3, 101}, {200, 101}} {
		h, columns := hostsOfGrid(c.machines, c.ranks), map[string][]wire.Rank{}
		for r := range wire.Rank(c.ranks) {
			columns[h.pick(r, 0)] = append(columns[h.pick(r, 0)], r%h.grid.Columns)
		}
		least, rows := c.ranks/c.machines, c.ranks/int(h.grid.Columns)
		for host, its := range columns {
			n := len(its)
			if slices.Sort(its); n < least || n > least+1 || len(slices.Compact(its)) > n/rows+2 {
				t.Errorf("%+v: host %s has %d ranks, in the columns %v", c, host, n, its)
			}
		}
	}
}

func TestADeadHostsColumnIsSpread(t *testing.T) {
	for machines := 30; machines < 70; machines++ {
		h, inherited := hostsOfGrid(machines, 1000), map[string]int{}
		h.avoid("5")
		for r := range h.grid.Ranks {
			if home, _ := h.seat(r); home == 5 {
				inherited[h.pick(r, 0)]++
			}
		}
		if inherited["5"] > 0 || slices.Max(slices.Collect(maps.Values(inherited))) > 2 {
			t.Errorf("of %d hosts, these get its ranks: %v", machines, inherited)
		}
	}
}
