package planner

import (
	"testing"

	"lockstep"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/skew"
)

// mainJob returns a step whose ranks each have a share of the main job, on a platform.
func mainJob(t *testing.T, ranks int, on lockstep.Limits) *step {
	h := rehearse(t, ranks, on.Memory, [2]int{skew.Build: ranks / 2, skew.Probe: 3 * ranks})
	on.Lifetime, on.SlowStore = h.saved.Lifetime, !on.Directory
	h.saved.Limits = on
	p, err := resumeStep(&h.saved)
	must(t, err)
	p.job.Plan, p.Estimates.Output = PlanLookup, 0.9*float64(p.Sides[skew.Probe].Rows)
	p.Sides[skew.Probe].Pilot = pilotSample{Rows: pilotRows, Distinct: 0.45 * pilotRows, Singles: 0.36 * pilotRows, KeyBytes: 8}
	p.Sides[skew.Probe].Packed, p.Sides[skew.Build].Packed, p.Sides[skew.Build].KeyBytes = 45, 40, 8
	p.tables[skew.Probe].Stored, p.tables[skew.Build].Stored = 45, 40
	return p
}

func TestZstandardIsChosenOnlyWhereTheLinkIsTheLimit(t *testing.T) {
	const mbit = 1e6 / 8
	lambda := func(memory int64) lockstep.Limits { return lockstep.Lambda{}.Limits(lockstep.Job{Memory: memory}) }
	for name, c := range map[string]struct {
		ranks           int
		on              lockstep.Limits
		want, withProse string
	}{
		"a flat link":                 {16, lockstep.Limits{Memory: 8 * plan.GiB, LinkRate: 625 * mbit}, "zstd", "zstd"},
		"a burst for most of it":      {16, lockstep.Limits{Memory: 8 * plan.GiB, LinkRate: 625 * mbit, LinkBurst: 300 * plan.MiB, SharedCores: 32}, "zstd", "snappy"},
		"half a burst and many cores": {4, lockstep.Limits{Memory: 8 * plan.GiB, LinkRate: 625 * mbit, LinkBurst: 150 * plan.MiB, Cores: 4.63}, "zstd", "zstd"},
		"few cores":                   {16, lockstep.Limits{Memory: 2 * plan.GiB, LinkRate: 625 * mbit, Cores: 1.16}, "zstd", "zstd"},
		"too few cores":               {16, lockstep.Limits{Memory: 1 * plan.GiB, LinkRate: 625 * mbit, Cores: 0.58}, "zstd", "snappy"},
		"few cores on a slow link":    {16, lockstep.Limits{Memory: 2 * plan.GiB, LinkRate: 120 * mbit, Cores: 1.16}, "zstd", "zstd"},
		"a machine's few cores":       {16, lockstep.Limits{Memory: 8 * plan.GiB, LinkRate: 625 * mbit, SharedCores: 8}, "zstd", "snappy"},
		"a fast link":                 {16, lockstep.Limits{Memory: 8 * plan.GiB, LinkRate: 2400 * mbit}, "zstd", "snappy"},
		"a very fast link":            {16, lockstep.Limits{Memory: 8 * plan.GiB, LinkRate: 25000 * mbit}, "snappy", "snappy"},
		"a link that is not known":    {16, lockstep.Limits{Memory: 8 * plan.GiB}, "snappy", "snappy"},
		"an output that crosses none": {16, lockstep.Limits{Memory: 8 * plan.GiB, LinkRate: 120 * mbit, Directory: true}, "snappy", "snappy"},
		"Lambda's grid":               {1000, lambda(8 * plan.GiB), "zstd", "zstd"},
		"Lambda's small functions":    {1000, lambda(2 * plan.GiB), "zstd", "snappy"},
	} {
		for prose, want := range []string{c.want, c.withProse} {
			p := mainJob(t, c.ranks, c.on)
			p.tables[skew.Probe].Prose, p.tables[skew.Probe].Fields[0].Stored = make([]int, prose), 85
			if p.choose(); p.job.Output.Codec != want {
				t.Errorf("with %s and %d columns of prose it is %s: %s", name, prose, p.job.Output.Codec, p.job.Output.CodecReason)
			}
		}
	}
}

func TestALittleProseDoesNotCostTheWholeOutputItsZstandard(t *testing.T) {
	p := mainJob(t, 16, lockstep.Limits{Memory: 8 * plan.GiB, LinkRate: 625e6 / 8, LinkBurst: 300 * plan.MiB, SharedCores: 32, SharedStore: true})
	p.tables[skew.Probe].Prose, p.tables[skew.Probe].Fields[0].Stored = []int{0}, 20
	if p.choose(); p.job.Output.Codec != "zstd" {
		t.Errorf("it is %s: %s", p.job.Output.Codec, p.job.Output.CodecReason)
	}
}
