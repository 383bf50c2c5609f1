package planner

import (
	"testing"
	"time"

	"lockstep"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/skew"
)

// The answers for its heavy keys fill any wave, so each round has as many waves as it may.
func TestALookupWithManySmallWavesGetsFewerRowsAndWavesAtEachOverrun(t *testing.T) {
	h := withFixedCosts(t, 0, 0)
	h.change(t, func(p *step) { p.job.Plan = PlanLookup })
	for h.plan.Label != "probe" {
		_, err := h.next(t)
		must(t, err)
		h.change(t, func(p *step) {
			p.Estimates.HeavyRows[skew.Build], p.Outgrown = p.passed(skew.Build), p.budget().Room(p.saved.Memory)
		})
	}
	first := h.task().Work[0]
	last := first
	for range 3 {
		must(t, h.take(front.Replan(t.Context(), &h.saved)))
		next := h.task().Work[0]
		if next.Rows > last.Rows*2/3 {
			t.Errorf("a round of %d rows is tried again with %d", last.Rows, next.Rows)
		}
		last = next
	}
	if len(last.Makers) > len(first.Makers)/2 {
		t.Errorf("the first try had %d waves, and the last has %d", len(first.Makers), len(last.Makers))
	}
}

func TestAWaveTakesASlowLinkOnlySecondsAndStillFillsAPart(t *testing.T) {
	p := onSlowLinks(t, 0, 20).Step
	p.Plan = PlanLookup
	if size := p.waveBytes(p.rest(probing)) / (1 << 20); size < 6 || size > 12 {
		t.Errorf("a wave has %.0f MiB", size)
	}
}

func TestALongShareHasSeveralWavesEvenIfNoneIsFetchedAhead(t *testing.T) {
	p := onSlowLinks(t, 0, 20).Step
	p.Plan, p.saved.LinkRate, p.tables[skew.Probe].Partial = PlanLookup, 0, true
	p.tables[skew.Probe].Columns, p.Sides[skew.Probe].Columns = 700, 700
	all := p.rest(probing)
	if seconds, waves := p.workSeconds(all), p.inWaves(all).waves; p.wantsSmallWaves() || seconds < 40 || seconds/float64(waves) > 15 {
		t.Errorf("%.0f s have %d waves", seconds, waves)
	}
}

func TestOnlyARoundThatSealsItsWavesGetsMoreThanALifeCanDo(t *testing.T) {
	for name, c := range map[string]struct {
		change  func(*step)
		surplus bool
	}{
		"a lookup":                         {func(*step) {}, true},
		"a shuffle":                        {func(p *step) { p.Plan = PlanShuffle }, false},
		"after a round that counted none":  {func(p *step) { p.Progress.Stalled = 1 }, false},
		"with row groups that fill a life": {func(p *step) { p.Pace.Slowdown = 100 }, false},
	} {
		p := onSlowLinks(t, 5*time.Minute, 200).Step
		p.Plan, p.Pace.Slowdown = PlanLookup, 1
		c.change(p)
		all := p.rest(probing)
		if lives := p.Pace.Slowdown * p.workSeconds(all.part(p.rounds(all))) / p.life(); lives > 1 != c.surplus {
			t.Errorf("%s: a round is to take %.2f lives", name, lives)
		}
	}
}

func TestALookupWhoseFixedCostsFillALifeFailsSoonToo(t *testing.T) {
	h := withFixedCosts(t, 0, 0)
	h.change(t, func(p *step) { p.job.Plan = PlanLookup })
	var err error
	for rounds := 0; err == nil && !h.plan.Commit; rounds++ {
		if h.plan.Label == "probe" {
			h.fixed = 0.8 * h.saved.Lifetime.Seconds()
		}
		if _, err = h.next(t); rounds == 60 {
			t.Fatalf("it goes on with rounds of %d rows", h.task().Work[0].Rows)
		}
	}
}

// Each wave would fetch its dictionaries and large pages again, and still not be fetched ahead.
func TestARowGroupThatIsTooLargeToFetchAheadIsNotCutIntoWavesForThat(t *testing.T) {
	const ranks = 16
	p := mainJob(t, ranks, lockstep.Limits{Memory: 8 * plan.GiB})
	p.choose()
	probe := p.tables[skew.Probe]
	probe.Stored, probe.Catalog.Groups, probe.Catalog.Files = 20*probe.Stored, probe.Catalog.Groups[:2*ranks], probe.Catalog.Files[:1]
	if waves := p.inWaves(p.rest(joining)).waves; waves > 2 {
		t.Errorf("two row groups have %d waves", waves)
	}
}
