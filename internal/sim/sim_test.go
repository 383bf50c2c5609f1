package sim

import (
	"flag"
	"runtime"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/report/event"
)

var (
	seeds = flag.Uint64("seeds", 300, "how many seeds to run")
	first = flag.Uint64("first", 1, "the first seed")
	// Off, since it tries one seed only. Set it to debug a seed that failed. No gain measured; see journal/simulator.md.
	seed = flag.Uint64("seed", 0, "replay this seed alone, with its events")
)

func ranksOf(seed uint64) int {
	switch {
	case seed%2000 == 0:
		return 1000
	case seed%100 == 0:
		return 64
	}
	return 1 + int(seed%9)
}

func sparesOf(seed uint64) int { return 1 + int(seed/9%3) + ranksOf(seed)/40 }

func TestSeeds(t *testing.T) {
	runSeeds(t, func(seed uint64) setup { return setup{newRing, ranksOf(seed), 0} }, slowEvicted)
}

func TestSeedsWithSpares(t *testing.T) {
	runSeeds(t, func(seed uint64) setup { return setup{newRing, ranksOf(seed), sparesOf(seed)} }, event.Waiting, rebound, slowEvicted)
}

func withLookup(seed uint64) setup {
	// Every pair of ranks has streams, so a thousand would take too long.
	const mostRanks = 25
	return setup{newLookup, min(ranksOf(seed), mostRanks), int(seed/27%2) * sparesOf(seed)}
}

func TestSeedsWithWorkThatChangesRank(t *testing.T) {
	runSeeds(t, withLookup, event.Waiting, rebound, leftReplaced, leftLate, sparseRound, event.Resumed, slowEvicted)
}

// runSeeds requires that some run has each of the usual kinds of event, and of those given.
func runSeeds(t *testing.T, setupOf func(seed uint64) setup, kinds ...event.Kind) {
	if *seed != 0 {
		if w := simulate(*seed, setupOf(*seed), t.Logf); w.violation != nil {
			t.Fatal(w.violation)
		}
		return
	}
	var (
		g         errgroup.Group
		mu        sync.Mutex
		seen      = map[event.Kind]int{}
		forwarded int
	)
	g.SetLimit(runtime.GOMAXPROCS(0))
	for seed := *first; seed < *first+*seeds && !t.Failed(); seed++ {
		g.Go(func() error {
			w := simulate(seed, setupOf(seed), nil)
			if w.violation != nil {
				t.Errorf("seed %d, %d ranks: %v", seed, w.config.Ranks, w.violation)
			}
			for _, kind := range []event.Kind{heldUpEvicted, alikeEvicted} {
				if w.seen[kind] > 0 {
					t.Errorf("seed %d, %d ranks: %d workers were %s", seed, w.config.Ranks, w.seen[kind], kind)
				}
			}
			mu.Lock()
			defer mu.Unlock()
			forwarded += w.forwarded
			for kind, n := range w.seen {
				seen[kind] += n
			}
			return nil
		})
	}
	_ = g.Wait()
	t.Log(seen, forwarded, "frames forwarded")
	if forwarded == 0 {
		t.Error("no frame was forwarded")
	}
	for _, kind := range append(kinds, event.Adopted, event.Evicted, event.Rejected, event.Redone, event.RolledBack, event.Retired) {
		if seen[kind] == 0 && !t.Failed() {
			t.Errorf("no run had an event %q, so the faults are too mild", kind)
		}
	}
}

func TestASeedDecidesTheWholeRun(t *testing.T) {
	for seed := range uint64(30) {
		for _, s := range []setup{{newRing, 5, 0}, {newRing, 5, 1}, {newLookup, 5, 1}} {
			a, b := simulate(seed, s, nil), simulate(seed, s, nil)
			if a.steps != b.steps || a.now != b.now {
				t.Errorf("seed %d took %d steps to %v, and then %d to %v", seed, a.steps, a.now, b.steps, b.now)
			}
		}
	}
}
