package planner

import (
	"slices"
	"testing"

	"lockstep"
	"lockstep/internal/data/text"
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

func TestWavesAreSmallOnlyWhereTheUplinkIsTheLimitAndRequestsAreNot(t *testing.T) {
	const mbit = 1e6 / 8
	for name, c := range map[string]struct {
		ranks       int
		on          lockstep.Limits
		matching    float64
		least, most float64 // MB
	}{
		"a flat link":    {1000, lockstep.Limits{LinkRate: 625 * mbit}, 0.9, 22, 32},
		"a slower link":  {16, lockstep.Limits{LinkRate: 60 * mbit}, 0.9, 22, 32},
		"the burst":      {1000, lockstep.Limits{LinkRate: 625 * mbit, LinkBurst: 300 * plan.MiB}, 0.9, 40, 100},
		"a fast link":    {1000, lockstep.Limits{LinkRate: 3000 * mbit}, 0.9, 40, 100},
		"many ranks":     {4000, lockstep.Limits{LinkRate: 625 * mbit}, 0.9, 40, 100},
		"a small output": {1000, lockstep.Limits{LinkRate: 625 * mbit}, 0.1, 40, 100},
	} {
		c.on.Memory = 8 * plan.GiB
		p := mainJob(t, c.ranks, c.on)
		p.Estimates.Output = c.matching * float64(p.Sides[skew.Probe].Rows)
		p.choose()
		if w := p.inWaves(p.rest(joining)); w.waveRows()*p.tables[skew.Probe].Stored < c.least*1e6 || w.waveRows()*p.tables[skew.Probe].Stored > c.most*1e6 {
			t.Errorf("%s: %d waves of %.0f rows", name, w.waves, w.waveRows())
		}
	}
}

func TestAFillHasMoreMorselsOnASlowLinkAmongFewRanks(t *testing.T) {
	const mbit = 1e6 / 8
	for name, c := range map[string]struct {
		ranks int
		rate  int64
		finer bool
	}{"a slow link": {16, 8 * mbit, true}, "a brisk one": {16, 200 * mbit, false}, "many ranks": {1000, 8 * mbit, false}} {
		p := mainJob(t, c.ranks, lockstep.Limits{LinkRate: c.rate, Memory: 8 * plan.GiB})
		if n := p.finerMorsels(skew.Probe, p.Sides[skew.Probe].Splits(c.ranks)[3], 1); n > 1 != c.finer {
			t.Errorf("%s: %d morsels", name, n)
		}
	}
}

func TestAPortionTakesWholeFilesIfTheyCanOnlyBeReadFromTheirStart(t *testing.T) {
	side := &mainJob(t, 16, lockstep.Limits{Memory: 8 * plan.GiB}).Sides[skew.Probe]
	files, rows := side.table.Catalog.Files, side.Offsets()
	for i := range files {
		files[i].Text = &text.Layout{Packing: text.Gzip}
	}
	for part, last := range map[float64]int{0.3: 0, 1.3: 0, 1.7: 1} {
		if got := side.Front(rows.All(), part*rows.Bytes(files[0].Span), 0); got.To != files[last].To {
			t.Errorf("%v files end at %d, and not at %d", part, got.To, files[last].To)
		}
	}
}
