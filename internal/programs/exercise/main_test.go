package main

import (
	"fmt"
	"testing"

	"lockstep"
	"lockstep/locksteptest"
)

func TestEveryCollectiveGivesEveryRankTheRightResult(t *testing.T) {
	// This is enough for the ring on 64 ranks.
	size := []byte("270000")
	var kills []locksteptest.Kill
	for i := range collectives {
		kills = append(kills, locksteptest.Kill{Rank: lockstep.Rank(i % 7), Round: i + 1})
	}
	for _, o := range []locksteptest.Options{
		{Ranks: 1, Args: size},
		{Ranks: 2, Args: []byte("600000"), Memory: 1 << 20}, // several batches for a pair, and more than the replay buffer holds
		{Ranks: 7, Args: size},
		{Ranks: 7, Args: size, Topology: lockstep.TopologyGrid, Kills: kills},
		{Ranks: 7, Args: size, Exchange: lockstep.ExchangeStore},
		{Ranks: 64, Args: size, Topology: lockstep.TopologyGrid},
	} {
		t.Run(fmt.Sprint(o.Ranks, o.Topology, o.Exchange), func(t *testing.T) {
			t.Parallel()
			result, err := locksteptest.Run(t, exercise, o).Wait()
			if err != nil || result.RowsOut != int64(o.Ranks*len(collectives)) || result.RoundsRedone > 0 {
				t.Errorf("%d results were right, and %d rounds redone: %v", result.RowsOut, result.RoundsRedone, err)
			}
		})
	}
}
