package estimate

import (
	"errors"
	"testing"
	"time"

	"lockstep/internal/limits"
	"lockstep/internal/report"
)

const gigabyte = 1 << 30

var lambda = limits.Limits{Memory: 8 * gigabyte, LinkRate: limits.LambdaLinkRate, Lambda: true, SlowStore: true}

// copying returns the estimates for a job that reads and writes so many bytes, and
// holds a tenth of them in memory.
func copying(p limits.Limits, bytes int64) func(int) (*report.Estimate, error) {
	return func(workers int) (*report.Estimate, error) {
		share := bytes / int64(workers)
		if share/10 > p.Memory {
			return nil, errors.New("it does not fit")
		}
		return Model{Limits: p, Ranks: workers}.Job(Work{Rounds: 1, Memory: share / 10, Phases: []Phase{{Read: share, Written: share, CPU: time.Duration(5 * share)}}}), nil
	}
}

func TestWorkersFollowTheDataAndThePlatform(t *testing.T) {
	machine := limits.Limits{Memory: 8 * gigabyte, SharedCores: 32, SharedMemory: 64 * gigabyte}
	for name, c := range map[string]struct {
		limits.Limits
		quota       int
		bytes       int64
		least, most int // zero for a refusal
	}{
		"a small job gets one":                {lambda, 1000, 1 << 20, 1, 1},
		"a gigabyte gets some":                {lambda, 1000, gigabyte, 8, 50},
		"a large job gets the quota":          {lambda, 1000, 320 * gigabyte, 1000, 1000},
		"but none that would start too late":  {lambda, 4000, 320 * gigabyte, 800, 1400},
		"one machine gets enough for its CPU": {machine, 128, 100 * gigabyte, 13, 32},
		"too much for the quota":              {lambda, 10, 1000 * gigabyte, 0, 0},
		"too much for the machine":            {machine, 128, 1000 * gigabyte, 0, 0},
	} {
		if n, err := Workers(c.Limits, c.quota, copying(c.Limits, c.bytes)); n < c.least || n > c.most || (err != nil) != (n == 0) {
			t.Errorf("%s: got %d workers and %v", name, n, err)
		}
	}
}

func TestWorkersGetTheMemoryThatTheyShouldHaveIfTheQuotaAllows(t *testing.T) {
	for quota, want := range map[int]int{10: 4, 3: 3} {
		n, err := Workers(lambda, quota, func(workers int) (*report.Estimate, error) {
			return &report.Estimate{Seconds: 1, MemoryNeeded: 4 * lambda.Memory / int64(workers)}, nil
		})
		if n != want {
			t.Errorf("with a quota of %d: got %d workers and %v, not %d", quota, n, err, want)
		}
	}
}

func TestTheBusiestResourceSetsAPhasesTime(t *testing.T) {
	const second = int64(linkUse * limits.LambdaLinkRate)
	for name, c := range map[string]struct {
		phase Phase
		grid  bool
	}{
		"both ways at once":          {phase: Phase{Read: 10 * second, Written: 10 * second}},
		"peers share with the store": {phase: Phase{Read: 4 * second, Exchanged: 6 * second}},
		"the grid has two hops":      {phase: Phase{Exchanged: 5 * second}, grid: true},
		"cores":                      {phase: Phase{Read: 1, CPU: 10 * busyCores * time.Second}},
	} {
		if got := (Model{Limits: lambda, Ranks: 100, Grid: c.grid}).Job(Work{Phases: []Phase{c.phase}}).WorkSeconds; got < 9.99 || got > 10.01 {
			t.Errorf("%s: %.2f s, not 10", name, got)
		}
	}
}

func TestTheBurstIsSpentOnceAndRefillsWhileTheLinkIsIdle(t *testing.T) {
	const second = int64(linkUse * limits.LambdaLinkRate)
	m := Model{Limits: limits.Limits{LinkRate: limits.LambdaLinkRate, LinkBurst: 4 * second}, Ranks: 1}
	read, write := Phase{Read: 10 * second}, Phase{Written: 10 * second}
	for want, phases := range map[float64][]Phase{6: {read}, 16: {read, read}, 18: {read, write, read}} {
		if got := m.Job(Work{Phases: phases}).WorkSeconds; got < want-0.01 || got > want+0.01 {
			t.Errorf("%.2f s, not %v", got, want)
		}
	}
}

func TestAnExchangeThroughTheStoreWaitsAndPaysForItsRequests(t *testing.T) {
	work := Work{Rounds: 1, Phases: []Phase{{AllToAlls: 7, Exchanged: 1}}}
	direct, stored := Model{Limits: lambda, Ranks: 1000, Grid: true}.Job(work), Model{Limits: lambda, Ranks: 1000, Grid: true, ViaStore: true}.Job(work)
	// Each all-to-all takes 30,000 reads, of which S3 answers 5,500 a second, and 10,000 writes.
	if dollars := stored.S3 - direct.S3; stored.WorkSeconds < 38 || stored.WorkSeconds > 58 || direct.WorkSeconds > 1 || dollars < 0.43 || dollars > 0.44 {
		t.Errorf("it takes %.0f s, against %.0f, and $%.2f more", stored.WorkSeconds, direct.WorkSeconds, dollars)
	}
}

func TestAnExchangeThroughAQuickStoreStillKeepsTheRoutesPace(t *testing.T) {
	work := Work{Rounds: 1, Phases: []Phase{{AllToAlls: 7, Exchanged: 1}}}
	if seconds := (Model{Ranks: 1000, Grid: true, ViaStore: true}).Job(work).WorkSeconds; seconds < 38 {
		t.Errorf("it takes %.0f s", seconds)
	}
}

// A planner takes the difference for the time that a smaller round would save.
func TestWorkAddsToTheTimeOfAnExchangeThroughTheStoreHoweverLittleItIs(t *testing.T) {
	for _, on := range []limits.Limits{{}, lambda} {
		m := Model{Limits: on, Ranks: 1000, ViaStore: true}
		if m.Round([]Phase{{AllToAlls: 1, CPU: time.Second}}) <= m.Round([]Phase{{AllToAlls: 1}}) {
			t.Errorf("it does not with %+v", on)
		}
	}
}
