package faults

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"

	"lockstep/test/duck"
	"lockstep/test/promises"
	"lockstep/test/s3proxy"
	"lockstep/test/trial"
)

// Tries more joins. Off for its time; `make more-faults` turns it on.
var everyLeftover = flag.Bool("every-leftover", false, "run each leftover-* and buckets-* scenario for each of its joins, not only for one")

// A leftoverJob is a lookup in one round whose links are so slow that a rank which loses a
// few seconds does better to leave its rows to the others.
type leftoverJob struct {
	how, topology string
	// A sorted job has unique build keys, and joins in round 1. Any other samples its heavy keys first.
	sorted bool
	// With around, filters leave out some row groups and some rows, and the output is partitioned.
	around bool
	// spared, if set, reports whether no rank had a reason to leave its rows after all.
	spared func(*harness) bool
}

var leftoverFlags = []string{"--plan", "lookup", "--rounds", "0", "--link-rate", "8mbit"}

// leftoverFaults make rows change rank.
func leftoverFaults() map[string]scenario {
	var jobs []leftoverJob
	for i := range 12 {
		jobs = append(jobs, leftoverJob{how: []string{"inner", "left", "right", "full", "semi", "anti"}[i%6], topology: []string{"full", "grid"}[(i+i/6)%2], sorted: i%4 < 2 || i == 3})
	}
	all := map[string]scenario{}
	for i, j := range jobs {
		stories := j.stories()
		names := slices.Sorted(maps.Keys(stories))
		ofAll := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return strings.HasSuffix(name, "-next-round") })
		for k, name := range names {
			if at := slices.Index(ofAll, name); *everyLeftover || at == i || at < 0 && (k+i)%4 == 0 {
				if name == "all-workers-killed-late" {
					all[j.name(name+"-and-one-stays-late")] = j.scenario(j.allKilledAndOneStaysLate())
				}
				all[j.name(name)] = j.scenario(stories[name])
			}
		}
	}
	for _, j := range []leftoverJob{{how: "right", topology: "full", sorted: true}, {how: "full", topology: "grid"}} {
		all[j.name("a-takeover-forgets-who-left")] = j.forgottenLeaving()
	}
	// A worker that is late has other files that are durable already, and must give those up too.
	for i, story := range []string{"a-worker-is-late", "deaths-as-it-is-dealt"} {
		j := leftoverJob{how: []string{"full", "anti"}[i], topology: "grid", sorted: i == 0, around: true}
		all[j.name("filtered-and-partitioned-"+story)] = j.scenario(j.stories()[story])
	}
	for _, j := range []leftoverJob{{how: "inner", topology: "full", sorted: true}, {how: "full", topology: "grid"}} {
		all[j.name("through-the-store-a-worker-is-late")] = j.scenario(j.stories()["a-worker-is-late"]).with("--exchange", "store")
	}
	return all
}

func (j leftoverJob) name(story string) string {
	return fmt.Sprintf("leftover-%s-%s-join-on-the-%s", story, j.how, map[string]string{"full": "mesh", "grid": "grid"}[j.topology])
}

func (j leftoverJob) round() int {
	if j.sorted {
		return 1
	}
	return 2
}

func (j leftoverJob) stories() map[string]scenario {
	round := j.round()
	of5 := func(kind, what string) string {
		return fmt.Sprintf(`{"on": {"event": %q, "round": %d, "rank": 5}, %s}`, kind, round, what)
	}
	// A share has one seal. So the first comes before anything is dealt, and the eighth is of a dealt morsel.
	afterSeal := func(nth int, what string) string { return onNth("sealed", round, nth, what) }
	// No worker of rank 5 can finish in these, so its rows change rank however soon a successor comes.
	stalled := func(faults ...string) scenario {
		return scenario{faults: faults, script: func(s *harness) {
			defer j.holdUploadsOfRank5(s)()
			s.succeed(s.start())
		}}
	}
	killedLate, next := afterSeal(1, `"do": "kill", "ranks": [5]`), oneRound{round: round + 1}
	killCoordinator := `"do": "kill", "role": "coordinator"`
	// Workers that come together rightly keep their rows. So rank 5's must come while the other deaths are still unnoticed.
	othersVanish := of5("evicted", `"do": "kill-silently", "ranks": [0, 1, 2, 3, 4, 6, 7]`)
	late := stalled()
	late.calm = true
	stories := map[string]scenario{
		"a-worker-vanishes-early":      stalled(of5("shuffled", vanishSelf)),
		"a-worker-is-killed-late":      stalled(killedLate),
		"all-workers-killed-late":      stalled(killedLate, othersVanish),
		"a-worker-is-late":             late,
		"a-link-is-slow":               {faults: []string{of5("shuffled", `"do": "slow", "self": true, "rate": "800kbit"`)}},
		"cut-off-from-the-store":       {faults: []string{of5("shuffled", `"do": "cut-off", "self": true, "from": ["store"]`)}},
		"a-late-worker-wakes":          stalled(afterSeal(1, `"do": "freeze", "ranks": [5], "for": "1500ms"`)),
		"a-replaced-worker-wakes":      stalled(afterSeal(1, `"do": "freeze", "ranks": [5], "for": "4s"`)),
		"deaths-as-it-is-dealt":        stalled(killedLate, afterSeal(workers-1, `"at": "200ms", "do": "kill", "ranks": [1]`), afterSeal(workers, killSelf), afterSeal(workers+1, vanishSelf), on("finished", round, killSelf)),
		"takeovers-as-it-is-dealt":     stalled(killedLate, afterSeal(workers, killCoordinator), on("accepted", round, killSelf)),
		"owners-die-as-it-is-replaced": stalled(of5("shuffled", vanishSelf), on("fencing", round, `"at": "300ms", "every": "700ms", "times": 5, "do": "kill"`)),
		"resumed-as-it-is-dealt": {script: func(s *harness) {
			defer j.holdUploadsOfRank5(s)()
			r, wait := s.startHeld(hold{event: "sealed", round: round})
			wait()
			s.kill(r)
			s.succeed(s.start())
		}},
	}
	if j.needsFlags() { // Rank 5 gets no other worker, so another round must tell its buckets the keys again.
		frozen := func(faults ...string) scenario {
			return scenario{faults: append(faults, of5("shuffled", freezeSelf)), flags: noSpareQuota}
		}
		stories["deaths-in-the-next-round"] = frozen(next.kill(1, "began"), next.kill(2, "shuffled"), next.kill(3, "stepped"), next.kill(4, "finished"))
		stories["takeovers-in-the-next-round"] = frozen(on("opened", round+1, killSelf), onNth("accepted", round+1, 2, killSelf))
		resumed := frozen()
		resumed.script = func(s *harness) {
			r, wait := s.startHeld(hold{event: "began", round: round + 1})
			wait()
			s.kill(r)
			s.succeed(s.start())
		}
		stories["resumed-in-the-next-round"] = resumed
	}
	return stories
}

// allKilledAndOneStaysLate lets no worker of rank 5 finish the round, so rows change rank however the deaths are noticed.
func (j leftoverJob) allKilledAndOneStaysLate() scenario {
	return scenario{faults: []string{on("sealed", j.round(), `"do": "kill", "share": 1`)}, script: func(s *harness) {
		defer j.holdUploadsOfRank5(s)()
		s.succeed(s.start())
	}}
}

// forgottenLeaving has the others seal their shares while ranks 5 and 6 have new workers. Rank 5's then dies with the
// coordinator, and the others as the next one deals. So some seals are forgotten, and some outlive their workers.
func (j leftoverJob) forgottenLeaving() scenario {
	round, others := j.round(), workers-2
	sealed := func(nth int, what string) string { return onNth("sealed", round, nth, `"do": "kill", `+what) }
	return j.withTables(scenario{faults: []string{
		fmt.Sprintf(`{"on": {"event": "shuffled", "round": %d, "rank": 5}, "do": "kill-silently", "ranks": [5, 6]}`, round),
		sealed(others, `"role": "coordinator"`), sealed(others, `"ranks": [0, 5]`),
		onNth("opened", round, 2, `"at": "300ms", "do": "kill", "ranks": [0, 1, 2, 3, 4, 6, 7]`),
	}, script: func(s *harness) {
		released := make(chan struct{})
		defer close(released)
		s.Proxy.SetRule(func(r s3proxy.Record) s3proxy.Fault {
			if j.isOutputOfRank5(r) || r.Op == "put" && strings.Contains(r.Key, fmt.Sprintf("/state/5/%d.", round)) && s.count(func(e promises.Event) bool { return e.Kind == "took_over" }) < 2 {
				<-released
			}
			return s3proxy.None
		})
		result := s.succeed(s.start())
		s.requireUnmatchedRows(result)
		s.requireTidy()
		s.requireLeftover(j, result)
		if result.Redone > 0 {
			s.Errorf("%d rounds were redone", result.Redone)
		}
	}})
}

func (j leftoverJob) withTables(sc scenario) scenario {
	tables := hardTables{
		left: `SELECT i AS id, CASE WHEN hash(i, 1) % 10 = 0 THEN NULL WHEN hash(i, 1) % 10 = 1 THEN 30001 WHEN i % 50021 = 7 THEN 30002 + i % 3 ELSE hash(i) % 60000 END::BIGINT AS sample_id,
			unhex(md5(i::VARCHAR) || md5((-i)::VARCHAR)) AS digest FROM range(600000) t(i) ORDER BY `,
		right:   `SELECT nullif(%s, 30010) AS sample_id, left(md5(i::VARCHAR), 8) AS payload FROM range(30000, 70000) t(i) ORDER BY i`,
		options: "ROW_GROUP_SIZE 10000", shape: duck.Join{How: j.how},
	}
	if j.around {
		tables.left = strings.Replace(tables.left, "i AS id,", "i AS id, nullif(i // 25000 % 5, 3) AS lane,", 1)
		tables.shape.PartitionBy = []string{"lane"}
		tables.shape.LeftWhere, tables.shape.RightWhere = `id NOT BETWEEN 95000 AND 125000 AND digest < '\xF0'`, "payload >= '1'"
	}
	// A key that the probe table has in a few rows has its match flag set by few ranks.
	order, key := "hash(i, 2)", "if(i % 5 = 0, 30003, i)"
	if j.sorted {
		order, key = "i", "i"
	}
	tables.left, tables.right = tables.left+order, fmt.Sprintf(tables.right, key)
	sc.s3, sc.tables, sc.flags = true, tables.make, slices.Concat(leftoverFlags, []string{"--topology", j.topology}, sc.flags)
	return sc
}

// scenario requires of a story that rows change rank, and that no round is redone.
func (j leftoverJob) scenario(sc scenario) scenario {
	play := sc.script
	sc = j.withTables(sc)
	sc.script = func(s *harness) {
		if play == nil {
			s.succeed(s.start())
		} else {
			play(s)
		}
		result, _ := s.runs[len(s.runs)-1].Wait()
		s.requireUnmatchedRows(result)
		if j.spared == nil || !j.spared(s) {
			s.requireLeftover(j, result)
		} else if verdict, err := s.Judge(); err == nil {
			s.Logf("no rank had to leave its rows: rounds %q, left by %v", verdict.Labels, verdict.Left)
		}
		s.requireTidy()
		if result.Redone > s.rollbacks() {
			s.Errorf("%d rounds were redone", result.Redone)
		}
		if j.sorted {
			s.requireOrder()
		}
	}
	return sc
}

// requireLeftover requires that others did some of a rank's share, by the log and by the report. A join that needs no match flags
// must have had no further round for that, unless its coordinator was lost too, or the work may have outlived three workers.
func (s *harness) requireLeftover(j leftoverJob, result trial.Result) {
	s.Helper()
	verdict, err := s.Judge()
	s.check(err)
	s.Logf("rounds %q, left by %v, told in %v", verdict.Labels, verdict.Left, verdict.Told)
	reported := slices.ContainsFunc(result.Notes.SecondCopies.Work, func(c trial.SecondCopy) bool { return c.What == "share" })
	if len(verdict.Left) == 0 || !reported {
		s.Errorf("no rows changed rank: the report has %+v", result.Notes.SecondCopies)
	}
	if !j.needsFlags() && (verdict.Told != nil || verdict.Saved > j.round() && len(s.runs) == 1 && result.Takeovers == 0 && result.Replacements < 3) {
		s.Errorf("a join that needs no match flags had the rounds %q", verdict.Labels)
	}
}

// needsFlags reports whether the output has rows of the smaller table by themselves.
func (j leftoverJob) needsFlags() bool { return j.how == "right" || j.how == "full" }

// requireOrder requires that id never falls in the files of a directory, taken in order of name. Rows without one come last.
func (s *harness) requireOrder() {
	s.Helper()
	falls, err := duck.Value[int64](fmt.Sprintf(`SELECT count(*) FILTER (place < before) FROM (
		SELECT coalesce(id, 1e18) AS place, lag(place) OVER (PARTITION BY parse_dirpath(filename) ORDER BY filename, file_row_number) AS before
		FROM read_parquet(%s, filename = true, file_row_number = true))`, duck.Quote(s.Out+"/**/*.parquet")))
	s.check(err)
	if falls > 0 {
		s.Errorf("the output's order is broken in %d places", falls)
	}
}

func (j leftoverJob) holdUploadsOfRank5(s *harness) (release func()) {
	released := make(chan struct{})
	s.Proxy.SetRule(func(r s3proxy.Record) s3proxy.Fault {
		if j.isOutputOfRank5(r) {
			<-released
		}
		return s3proxy.None
	})
	return func() { close(released) }
}

// isOutputOfRank5 reports whether a request uploads rows for any of its workers in the round that joins.
// In a partitioned output only its first file counts, so that the others become durable.
func (j leftoverJob) isOutputOfRank5(r s3proxy.Record) bool {
	name := fmt.Sprintf("part-00005-%04d-", j.round())
	if j.around {
		name += "0-"
	}
	return r.Op == "part" && strings.Contains(withoutPosition(r.Key), name)
}

// withoutPosition takes the first row out of the name of a lookup's file. It also writes the
// number of a rank's first file in a partitioned output as that of its first file in any other.
func withoutPosition(key string) string {
	key = strings.Replace(key, "-000000-", "-0-", 1)
	if before, after, ok := strings.Cut(key, "part-at"); ok {
		_, rest, _ := strings.Cut(after, "-")
		return before + "part-" + rest
	}
	return key
}
