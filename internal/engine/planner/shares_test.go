package planner

import (
	"slices"
	"testing"

	"lockstep"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/skew"
	"lockstep/internal/engine/split"
)

func TestTheMainJobHasSmallWavesOnAnyLinkAndASmallerFirst(t *testing.T) {
	const mbit = 1e6 / 8
	for _, on := range []lockstep.Limits{{LinkRate: 625 * mbit}, {LinkRate: 625 * mbit, LinkBurst: 300 * plan.MiB}, {LinkRate: 2400 * mbit}} {
		on.Memory = 8 * plan.GiB
		p := mainJob(t, 16, on)
		p.choose()
		share := p.Sides[skew.Probe].Splits(16)[3]
		waves := p.morsels(skew.Probe, share, p.inWaves(p.rest(joining)))
		if all, err := split.Union(waves); err != nil || !slices.Equal(all, []split.Span{share}) {
			t.Errorf("the waves of %v are %v", share, waves)
		}
		if usual := waves[len(waves)/2].Rows(); float64(usual)*p.tables[skew.Probe].Stored > 1.5*largestWave || waves[0].Rows() > usual*2/3 {
			t.Errorf("with %+v the waves are %v", on, waves)
		}
	}
}
