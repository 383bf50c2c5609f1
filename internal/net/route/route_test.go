package route

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/proto/wire"
)

// newMet returns the table of a rank that heard of all its neighbours at time 0.
func newMet(ranks int, grid bool, self wire.Rank) *Table {
	t := NewTable(NewTopology(ranks, grid), self)
	for _, r := range t.Neighbours() {
		t.Meet(wire.Peer{Rank: r, Incarnation: 1}, 0)
	}
	return t
}

func expectUnreachable(t *testing.T, table *Table, now time.Duration, want ...wire.Rank) {
	t.Helper()
	var got []wire.Rank
	for _, p := range table.Report(now, func(wire.Rank) time.Duration { return 4 * time.Second }).Unreachable {
		got = append(got, p.Rank)
	}
	if !slices.Equal(got, want) {
		t.Fatalf("at %v the unreachable ranks are %v, not %v", now, got, want)
	}
}

func TestTheGridJoinsAnyNumberOfRanksInTwoHops(t *testing.T) {
	for ranks := range wire.Rank(130) {
		grid := NewTopology(int(ranks), true)
		for from := range ranks {
			for to := range ranks {
				if grid.Shared(from, to) != Apart {
					continue
				}
				first, second := grid.corners(from, to)
				for _, corner := range []wire.Rank{first, second} {
					if corner >= ranks || grid.Shared(from, corner) == Apart || grid.Shared(corner, to) == Apart {
						t.Fatalf("of %d ranks, %d reaches %d through %d", ranks, from, to, corner)
					}
				}
			}
		}
	}
}

func TestAFrameTakesTheSecondCornerOnlyWhileTheFirstIsOutOfReach(t *testing.T) {
	table := newMet(9, true, 8)
	expect := func(want wire.Rank) {
		t.Helper()
		if got := table.Next(0); got != want {
			t.Fatalf("the frame goes to rank %d, not %d", got, want)
		}
	}
	expect(6)
	table.Up(2, 0)
	expect(2)
	table.Up(6, 0)
	expect(6)
	table.Meet(wire.Peer{Rank: 6, Incarnation: 2}, 0)
	expect(2)
}

func TestNobodyIsReportedWhileRoutesAreStillComing(t *testing.T) {
	table := newMet(100, false, 0)
	var now time.Duration
	for r := wire.Rank(1); r < 99; r++ {
		now += 3 * time.Second
		expectUnreachable(t, table, now)
		table.Up(r, now)
	}
	expectUnreachable(t, table, now+5*time.Second, 99)
}

func TestAStreamOfReplacementsHidesNoFailure(t *testing.T) {
	table := newMet(3, false, 0)
	var now time.Duration
	for incarnation := range wire.Incarnation(10) {
		table.Meet(wire.Peer{Rank: 1, Incarnation: 2 + incarnation}, now)
		now += time.Second
		table.Up(1, now)
	}
	expectUnreachable(t, table, now, 2)
}

func TestAReplacementGetsTheWholeTimeout(t *testing.T) {
	table := newMet(2, false, 0)
	expectUnreachable(t, table, 5*time.Second, 1)
	table.Meet(wire.Peer{Rank: 1, Incarnation: 2}, 5*time.Second)
	expectUnreachable(t, table, 9*time.Second)
	expectUnreachable(t, table, 10*time.Second, 1)
}

func TestTheRingHasEveryRankAndOnlyNeighboursFollowEachOther(t *testing.T) {
	for ranks := 1; ranks <= 200; ranks++ {
		for _, grid := range []bool{false, true} {
			topology := NewTopology(ranks, grid)
			ring := topology.Ring()
			if len(ring) != ranks || len(slices.Compact(slices.Sorted(slices.Values(ring)))) != ranks {
				t.Fatalf("%+v has the ring %v", topology, ring)
			}
			for i, r := range ring {
				if next := ring[(i+1)%ranks]; int(r) >= ranks || topology.Shared(r, next) == Apart && ranks != 3 {
					t.Fatalf("in %+v, %d follows %d", topology, next, r)
				}
			}
		}
	}
}
