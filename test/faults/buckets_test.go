package faults

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"lockstep/test/promises"
	"lockstep/test/s3proxy"
	"lockstep/test/trial"
)

// bucketFaults play the milestone stories with a lookup, whose ranks save their buckets in mid-round.
// They use the jobs of leftoverFaults, and -every-leftover runs each story with each.
func bucketFaults() map[string]scenario {
	jobs := []leftoverJob{
		{how: "full", topology: "grid"}, {how: "right", topology: "full", sorted: true, around: true}, {how: "anti", topology: "grid", around: true},
		{how: "right", topology: "grid"}, {how: "full", topology: "full", sorted: true, around: true},
	}
	all := map[string]scenario{}
	for i, j := range jobs {
		stories := milestoneStories(j.round(), "began", workers)
		// Rank 1's successor may have nothing to tell the next coordinator, and rank 2's needs only what rank 2 has told it.
		stories["known-after-a-takeover"].faults[2] = `{"on": {"event": "passed", "rank": 2, "nth": 2}, "do": "kill", "ranks": [2]}`
		stories["a-finished-rank-replays-later"].faults[0] = on("sealed", j.round(), `"at": "100ms", "do": "kill", "ranks": [1, 5]`)
		for k, name := range slices.Sorted(maps.Keys(stories)) {
			if *everyLeftover || k%len(jobs) == i {
				story := stories[name]
				sc := j.withTables(scenario{faults: story.faults, script: func(s *harness) { story.play(s, j) }})
				all[strings.Replace(j.name(name), "leftover", "buckets", 1)] = sc.with(story.flags...)
			}
		}
	}
	return all
}

// drawAroundSavedBuckets has faults fall as a lookup of hard tables saves its buckets, and as successors come. Nothing holds the job, so few may.
func drawAroundSavedBuckets(seed uint64) scenario {
	d := draws{rand.New(rand.NewPCG(seed, 4))}
	tables, ranks := d.tables(), []int{3, 8, 13}[d.IntN(3)]
	tables.shape.LeftWhere, tables.shape.RightWhere = d.filter(), d.filter()
	fault := func(kind string, nth, within int) string {
		what := d.pick(`"do": "kill"`, `"do": "kill", "count": 2`, `"do": "kill-silently"`, `"do": "kill", "role": "coordinator"`, `"do": "freeze", "for": "4s"`)
		return fmt.Sprintf(`{"on": {"event": %q, "nth": %d}, "at": "%dms", %s}`, kind, nth, d.IntN(within), what)
	}
	faults := []string{
		fmt.Sprintf(`{"on": {"event": "passed", "nth": %d}, "do": "kill"}`, ranks-d.IntN(4)/3),
		fault("passed", ranks, 500), fault("started", ranks+1, 50), fault("started", ranks+1, 1000), fault("started", ranks+2, 300), fault("accepted", ranks+1, 100),
	}
	return scenario{tables: tables.make, s3: d.oneIn(2), flags: []string{
		"--workers", strconv.Itoa(ranks), "--plan", "lookup", "--rounds", d.pick("0", "0", "0", "2"), "--memory", d.pick("256MiB", "1GiB"), "--link-rate", "10mbit",
		"--topology", d.pick("full", "grid"), "--exchange", d.pick("direct", "direct", "store"),
	}, script: func(s *harness) {
		result := s.succeed(s.startWith(faults))
		s.requireUnmatchedRows(result)
		s.Logf("%s: %d replacements, %d redone", tables.shape.How, result.Replacements, result.Redone)
	}}
}

func (m milestoneStory) play(s *harness, j leftoverJob) {
	count := func(kind, reason string) int {
		return s.count(func(e promises.Event) bool {
			return e.Kind == kind && e.Round == j.round() && strings.Contains(e.Reason, reason)
		})
	}
	passed, replaced := make(chan struct{}), make(chan struct{})
	releaseRank1, releaseAll := sync.OnceFunc(func() { close(passed) }), sync.OnceFunc(func() { close(replaced) })
	defer releaseRank1()
	defer releaseAll()
	var once sync.Once
	s.Proxy.SetRule(func(r s3proxy.Record) s3proxy.Fault {
		switch {
		case r.Op == "part" && m.replay && strings.Contains(withoutPosition(r.Key), "part-00001-"):
			<-passed
		case r.Op == "part" && !strings.HasSuffix(r.Key, "/create-once"):
			<-replaced
		case r.Op == "get" && m.damage != "" && strings.Contains(r.Key, "/state/1/"):
			once.Do(func() {
				damage := map[string]func(string) error{"corrupt": flipByte, "gone": os.Remove}[m.damage]
				if err := damage(filepath.Join(s.Out, r.Key[strings.Index(r.Key, "_lockstep/"):])); err != nil {
					s.Error(err)
				}
			})
		}
		return s3proxy.None
	})
	r := s.start()
	for range workers {
		s.await(r, "passed", j.round())
	}
	releaseRank1()
	for range m.successors {
		s.await(r, "began", j.round())
	}
	s.check(r.Until(func() bool {
		return trial.Distinct(s.injections()) >= len(m.faults) && (m.damage == "" || count("redone", "") > 0)
	}))
	releaseAll()

	result := s.succeed(r)
	saved := map[string]bool{}
	for _, e := range s.events() {
		if e.Kind == "passed" && e.Round == j.round() && e.Rank == 1 && result.Takeovers > 0 {
			saved["rank 1's, which may be forgotten before its successor asks"] = true
		} else if e.Kind == "passed" && e.Round == j.round() {
			saved[e.Checkpoint[0].Key] = true
		}
	}
	// Through the store a successor replays the whole round.
	if m.redone == "" && m.flags == nil && len(saved) != workers {
		s.Errorf("buckets were saved %d times, so a successor did not use its predecessor's", len(saved))
	}
	// Buckets that a takeover has forgotten are fetched again.
	if want := min(len(m.damage), 1); result.Redone != want || count("redone", m.redone) != want {
		s.Errorf("%d rounds were redone, and %d of them for %q", result.Redone, count("redone", m.redone), m.redone)
	}
	if m.replay {
		s.requireSealOfTheDead()
	}
	s.requireUnmatchedRows(result)
	s.requireTidy()
	if j.sorted {
		s.requireOrder()
	}
}
