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
)

// milestoneFaults kill workers of a lookup once every rank has saved its partition in the round.
// They use the jobs of leftoverFaults, and -every-leftover runs each story with each.
func milestoneFaults() map[string]scenario {
	jobs := []leftoverJob{
		{how: "full", topology: "grid"}, {how: "right", topology: "full", sorted: true, around: true}, {how: "anti", topology: "grid", around: true},
		{how: "right", topology: "grid"}, {how: "full", topology: "full", sorted: true, around: true},
	}
	all := map[string]scenario{}
	for i, j := range jobs {
		stories := milestoneStories(j.round())
		for k, name := range slices.Sorted(maps.Keys(stories)) {
			if *everyLeftover || k%len(jobs) == i {
				story := stories[name]
				sc := j.withTables(scenario{faults: story.faults, script: func(s *harness) { story.play(s, j) }})
				all[strings.Replace(j.name(name), "leftover", "milestone", 1)] = sc.with(story.flags...)
			}
		}
	}
	return all
}

// drawMilestone has faults fall around the milestone of a lookup of hard tables. Nothing holds the job, so few may resume.
func drawMilestone(seed uint64) scenario {
	d := draws{rand.New(rand.NewPCG(seed, 4))}
	tables, ranks := d.tables(), []int{3, 8, 13}[d.IntN(3)]
	tables.shape.LeftWhere, tables.shape.RightWhere = d.filter(), d.filter()
	fault := func(kind string, nth, within int) string {
		what := d.pick(`"do": "kill"`, `"do": "kill", "count": 2`, `"do": "kill-silently"`, `"do": "kill", "role": "coordinator"`, `"do": "freeze", "for": "4s"`)
		return fmt.Sprintf(`{"on": {"event": %q, "nth": %d}, "at": "%dms", %s}`, kind, nth, d.IntN(within), what)
	}
	faults := []string{
		fmt.Sprintf(`{"on": {"event": "passed", "nth": %d}, "do": "kill"}`, ranks-d.IntN(4)/3),
		fault("passed", ranks, 500), fault("resumed", 1, 50), fault("resumed", 1, 1000), fault("resumed", 2, 300), fault("accepted", ranks+1, 100),
	}
	return scenario{tables: tables.make, s3: d.oneIn(2), flags: []string{
		"--workers", strconv.Itoa(ranks), "--plan", "lookup", "--rounds", d.pick("0", "0", "0", "2"), "--memory", d.pick("256MiB", "1GiB"), "--link-rate", "10mbit",
		"--topology", d.pick("full", "grid"), "--exchange", d.pick("direct", "direct", "store"),
	}, script: func(s *harness) {
		result := s.succeed(s.startWith(faults))
		s.requireUnmatchedRows(result)
		s.Logf("%s: %d replacements, %d resumes, %d redone", tables.shape.How, result.Replacements,
			s.count(func(e promises.Event) bool { return e.Kind == "resumed" }), result.Redone)
	}}
}

// In a milestoneStory the store takes no output until enough workers have resumed, so the round cannot end before.
type milestoneStory struct {
	faults, flags []string
	resumes       int
	// redone is a part of the reason for which the round must be redone. Without one, it must not be.
	redone string
	// damage is done to rank 1's milestone as it is first read.
	damage func(path string) error
	// With replay, rank 1 may finish once all have passed the milestone.
	replay bool
}

func milestoneStories(round int) map[string]milestoneStory {
	at := func(kind string, nth int, what string) string {
		return fmt.Sprintf(`{"on": {"event": %q, "round": %d, "nth": %d}, %s}`, kind, round, nth, what)
	}
	kill := func(ranks string) string { return `"do": "kill", "ranks": [` + ranks + `]` }
	death, takeover := at("passed", workers, kill("1")), at("resumed", 1, `"do": "kill", "role": "coordinator"`)
	// The next coordinator never hears of rank 2's milestone, so its replacement needs what rank 1's has skipped.
	forgotten, viaStore := []string{death, takeover, at("resumed", 1, kill("2"))}, []string{"--exchange", "store"}
	return map[string]milestoneStory{
		"a-death-and-its-replacements":  {resumes: 3, faults: []string{death, at("resumed", 1, killSelf), at("resumed", 2, vanishSelf)}},
		"several-deaths":                {resumes: 3, faults: []string{at("passed", workers, kill("0, 4, 7"))}},
		"all-workers-killed":            {resumes: workers, faults: []string{at("passed", workers, `"do": "kill", "share": 1`)}},
		"deaths-through-the-store":      {resumes: 2, faults: []string{at("passed", workers, kill("1, 6"))}, flags: viaStore},
		"before-it-has-registered":      {resumes: 1, faults: []string{at("passed", workers, `"do": "freeze", "role": "rendezvous", "for": "3s"`), death}},
		"corrupt":                       {resumes: 1, faults: []string{death}, damage: flipByte, redone: "is corrupt"},
		"gone":                          {resumes: 1, faults: []string{death}, damage: os.Remove, redone: "is gone"},
		"known-after-a-takeover":        {resumes: 2, faults: []string{death, takeover, at("passed", 2*workers, kill("2"))}},
		"forgotten-in-a-takeover":       {resumes: 1, faults: forgotten, redone: "began at a milestone"},
		"forgotten-through-the-store":   {resumes: 1, faults: forgotten, redone: "began at a milestone", flags: viaStore},
		"a-finished-rank-replays-later": {resumes: 2, faults: []string{at("accepted", 1, kill("1, 5"))}, replay: true},
	}
}

func (m milestoneStory) play(s *harness, j leftoverJob) {
	count := func(kind, reason string) int {
		return s.count(func(e promises.Event) bool {
			return e.Kind == kind && e.Round == j.round() && strings.Contains(e.Reason, reason)
		})
	}
	passed, resumed := make(chan struct{}), make(chan struct{})
	releaseRank1, releaseAll := sync.OnceFunc(func() { close(passed) }), sync.OnceFunc(func() { close(resumed) })
	defer releaseRank1()
	defer releaseAll()
	var once sync.Once
	s.Proxy.SetRule(func(r s3proxy.Record) s3proxy.Fault {
		switch {
		case r.Op == "part" && m.replay && strings.Contains(withoutPosition(r.Key), "part-00001-"):
			<-passed
		case r.Op == "part":
			<-resumed
		case r.Op == "get" && m.damage != nil && strings.Contains(r.Key, "/state/1/"):
			once.Do(func() {
				if err := m.damage(filepath.Join(s.Out, r.Key[strings.Index(r.Key, "_lockstep/"):])); err != nil {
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
	for range m.resumes {
		s.await(r, "resumed", j.round())
	}
	releaseAll()

	result := s.succeed(r)
	if want := min(len(m.redone), 1); result.Redone != want || count("redone", m.redone) != want {
		s.Errorf("%d rounds were redone, and %d of them for %q", result.Redone, count("redone", m.redone), m.redone)
	}
	if m.replay {
		s.requireReplay()
	}
	s.requireUnmatchedRows(result)
	s.requireTidy()
	if j.sorted {
		s.requireOrder()
	}
}
