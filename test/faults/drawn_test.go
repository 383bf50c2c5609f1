package faults

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"lockstep/test/promises"
	"lockstep/test/s3proxy"
	"lockstep/test/trial"
)

var (
	// Tries many combinations. Off, as too slow for `make test`; `make drawn` turns it on. See journal/independent-review.md,
	// where 7 of 8 such jobs caught one bug that was planted.
	drawnRuns = flag.Uint64("drawn", 0, "also run this many jobs whose tables, kind of join, flags and faults are drawn from a seed")
	firstSeed = flag.Uint64("seed", 0, "the first seed of those")
	// Tables of half that size spill into over a dozen parts. `make spilling` gives it 10, which is slow. See journal/spilling-reviewed.md.
	timesMemory = flag.Float64("times-memory", 0.5, "the size of each table of a job that spills, over the memory of all its workers")
)

// drawnFaults join hard tables while workers die, and then resume, roll back or overwrite.
func drawnFaults() map[string]scenario {
	all := map[string]scenario{}
	for seed := *firstSeed; seed < *firstSeed+*drawnRuns; seed++ {
		all[fmt.Sprint("drawn-", seed)] = drawJob(seed)
		all[fmt.Sprint("drawn-query-", seed)] = drawQuery(seed)
		all[fmt.Sprint("drawn-spilled-", seed)] = drawSpill(seed)
		if seed%2 == 0 {
			all[fmt.Sprint("drawn-leftover-", seed)] = drawLeftover(seed)
		} else {
			all[fmt.Sprint("drawn-buckets-", seed)] = drawAroundSavedBuckets(seed)
		}
	}
	return all
}

// A drawnJob is what a seed has chosen.
type drawnJob struct {
	draws
	ranks, probeRounds int
}

func drawJob(seed uint64) scenario {
	d := draws{rand.New(rand.NewPCG(seed, 1))}
	j := drawnJob{draws: d, ranks: []int{2, 5, 8, 13}[d.IntN(4)], probeRounds: []int{0, 2, 3, 5}[d.IntN(4)]}
	tables, memory, linkRate := d.tables(), d.pick("128MiB", "256MiB", "1GiB"), "80mbit"
	if j.ranks == 2 {
		memory = "1GiB"
	}
	lifetime, s3 := "15m", d.oneIn(2)
	// These have draws of their own, so that a seed's other choices stay as they were.
	around := draws{rand.New(rand.NewPCG(seed, 3))}
	tables.shape.LeftWhere, tables.shape.RightWhere = around.filter(), around.filter()
	if tables.shape.LeftColumns == nil && around.oneIn(3) {
		tables.shape.PartitionBy = []string{"day"}
	}
	switch d.IntN(10) {
	case 0:
		tables, memory, linkRate, j.ranks = d.overflowingTables(), "128MiB", "400mbit", workers
	case 1: // The build then takes several rounds, and workers hand over.
		lifetime, s3, memory, linkRate, j.ranks = "15s", true, "256MiB", "12mbit", 3
	}
	sc := scenario{tables: tables.make, s3: s3}
	story := d.pick("runs", "runs", "resumes", "loses checkpoints", "loses uploads", "is throttled", "overwrites")
	switch story {
	case "resumes":
		j.ranks, j.probeRounds = workers, max(j.probeRounds, 3)
	case "loses checkpoints":
		j.probeRounds = max(j.probeRounds, 3)
	case "loses uploads", "is throttled":
		sc.s3 = true
	}
	sc.flags = []string{
		"--workers", strconv.Itoa(j.ranks), "--rounds", strconv.Itoa(j.probeRounds), "--memory", memory, "--link-rate", linkRate,
		"--plan", d.pick("lookup", "lookup", "shuffle", "shuffle", "auto"), "--topology", d.pick("full", "grid"), "--compress", d.pick("on", "off"),
		"--nat", d.pick("cone", "cone", "cone=70,symmetric=30"), "--exchange", d.pick("direct", "direct", "direct", "direct", "store"),
		"--recovery", d.pick("confined", "confined", "confined", "round"), "--lifetime", lifetime,
	}
	if sc.s3 && memory == "1GiB" && d.oneIn(2) {
		sc = sc.with("--cloud", "aws")
	}
	play := map[string]func(*harness) trial.Result{
		"runs": j.run, "resumes": j.resume, "loses checkpoints": j.loseCheckpoints, "loses uploads": j.loseUploads,
		"is throttled": j.throttle, "overwrites": j.overwrite,
	}[story]
	sc.script = func(s *harness) {
		result := play(s)
		s.requireUnmatchedRows(result)
		if len(s.injections()) == 0 {
			s.Error("no fault was injected")
		}
		replays := s.count(func(e promises.Event) bool { return e.Kind == "began" && e.Reason == "replay" })
		s.Logf("%s, %s: %d faults, %d replacements, %d replays, %d rollbacks, %d builds given up, %d rounds; S3 %t %s",
			tables.shape.How, story, trial.Distinct(s.injections()), result.Replacements, replays, s.rollbacks(), result.Notes.BuildsGivenUp, result.Saved,
			sc.s3, strings.Join(sc.flags, " "))
	}
	return sc
}

// drawLeftover makes a rank leave its rows among other faults, and may then lose a file.
func drawLeftover(seed uint64) scenario {
	d := draws{rand.New(rand.NewPCG(seed, 2))}
	job := leftoverJob{how: d.pick(kinds...), topology: d.pick("full", "grid"), sorted: d.oneIn(2), around: seed%4 == 0}
	j := drawnJob{draws: d, ranks: []int{6, 8, 13}[d.IntN(3)], probeRounds: []int{0, 0, 2, 3}[d.IntN(4)]}
	faults, losesAFile := j.faults(), d.oneIn(3)
	// The store never takes rank 5's first file of probe rows, whichever worker writes it.
	// That is in a later probe round if the rank was late in the build, and so has no work in the first.
	round := job.round()
	if j.probeRounds > 0 {
		round = 3
	}
	var wrote atomic.Bool
	job.spared = func(s *harness) bool { // Only an earlier fault can make it absent when the round is planned.
		return !wrote.Load() && slices.ContainsFunc(s.hits(), func(h hit) bool { return h.rank == 5 && h.from < round })
	}
	sc := job.scenario(scenario{script: func(s *harness) {
		var lost atomic.Bool
		var stalled firstValue
		released := make(chan struct{})
		defer close(released)
		s.Proxy.SetRule(func(r s3proxy.Record) s3proxy.Fault {
			for later := range max(j.probeRounds, 1) {
				if file := fmt.Sprintf("part-00005-%04d-0-", round+later); r.Op == "part" && strings.Contains(withoutPosition(r.Key), file) && stalled.is(file) {
					wrote.Store(true)
					<-released
				}
			}
			if losesAFile && r.Op == "complete" && strings.Contains(r.Key, "/part-") && !lost.Swap(true) {
				s.LoseUpload(r)
			}
			return s3proxy.None
		})
		s.succeed(s.startWith(faults))
	}})
	return sc.with("--workers", strconv.Itoa(j.ranks), "--rounds", strconv.Itoa(j.probeRounds), "--compress", d.pick("on", "off"),
		"--nat", d.pick("cone", "cone=70,symmetric=30"), "--exchange", d.pick("direct", "direct", "direct", "store"))
}

// needNoFlags has, by the table that is held, the joins beside the inner one whose output needs none of its match flags.
var needNoFlags = map[string][]string{"left": {"right"}, "right": {"left", "semi", "anti"}}

// hadAFault reports whether the lab, the store or the end of a command may have disturbed the job.
func (s *harness) hadAFault() bool {
	return len(s.runs) > 1 || len(trial.Injections(s.events())) > 0 || s.Proxy != nil && s.Proxy.HasRule()
}

func (s *harness) requireUnmatchedRows(result trial.Result) {
	s.Helper()
	want, err := s.data.Unmatched()
	s.check(err)
	if notes := result.Notes; notes.FlagsLost != "" { // Only the table that is held has flags.
		if how := s.data.How(); how != "inner" && !slices.Contains(needNoFlags[notes.BuildSide], how) {
			s.Errorf("a %s join that holds the %s table has given up its match flags: %s", how, notes.BuildSide, notes.FlagsLost)
		}
		if !s.hadAFault() {
			s.Errorf("match flags were given up without a fault: %s", notes.FlagsLost)
		}
		if notes.BuildSide == "left" && notes.Unmatched.Left == trial.NotCounted {
			want.Left = trial.NotCounted
		} else if notes.BuildSide == "right" && notes.Unmatched.Right == trial.NotCounted {
			want.Right = trial.NotCounted
		}
	}
	if result.Notes.Unmatched != want {
		s.Errorf("the report has %+v rows without a partner, and DuckDB %+v", result.Notes.Unmatched, want)
	}
}

// faults are triggered by the nth event of a kind, so they need no round's number.
// Most are kills, since those need no timeout and so fall closest to each other.
func (j drawnJob) faults() []string {
	const forAWhile = `, "for": "5s"`
	faults := []string{on(j.pick("began", "stepped", "finished"), 0, killSelf)}
	for range 3 + j.IntN(5) {
		nth := 1 + j.IntN(j.ranks*(j.probeRounds+2))
		faults = append(faults, fmt.Sprintf(`{"on": {"event": %q, "nth": %d}, "at": "%dms", %s}`,
			j.pick("began", "shuffled", "stepped", "finished", "accepted"), nth, j.IntN(2)*j.IntN(150), j.pick(
				killSelf, killSelf, killSelf, killSelf, `"do": "kill"`, `"do": "kill", "count": 2`, `"do": "kill", "share": 0.5`, `"do": "kill", "share": 0.5`,
				vanishSelf, freezeSelf+forAWhile, `"do": "cut-off", "self": true`+forAWhile, `"do": "cut-off", "from": ["peers"]`+forAWhile,
				`"do": "lose", "loss": 0.2`+forAWhile, `"do": "flush"`, `"do": "duplicate"`, `"do": "kill", "role": "coordinator"`,
			)))
	}
	return append(faults, fmt.Sprintf(`{"on": {"event": "sealed", "nth": %d}, %s}`, len(faults), killSelf))
}

func (j drawnJob) run(s *harness) trial.Result { return s.succeed(s.startWith(j.faults())) }

// resume kills everything in a probe round, and may damage what was saved. The job keeps its number of workers.
func (j drawnJob) resume(s *harness) trial.Result {
	s.killEverything(4 + j.IntN(2))
	for range j.IntN(3) {
		j.damageOne(s, append(s.state(), s.staged()...))
	}
	return s.succeed(s.startWith(j.faults(), "--workers", "auto"))
}

func (j drawnJob) damageOne(s *harness, paths []string) {
	if len(paths) == 0 {
		return
	}
	path := paths[j.IntN(len(paths))]
	s.Damaged(s.keyOf(path))
	_ = []func(string) error{os.Remove, flipByte}[j.IntN(2)](path) // A job that is running may have removed it.
}

// loseCheckpoints damages some under a running job, so that workers live through a rollback.
func (j drawnJob) loseCheckpoints(s *harness) trial.Result {
	round := 2 + j.IntN(j.probeRounds-1)
	r := s.startWith(append(j.faults(), on("began", round+2, `"do": "kill", "share": 0.5`)))
	s.await(r, "saved", round)
	for range 3 {
		j.damageOne(s, s.state())
	}
	return s.succeed(r)
}

// loseUploads destroys one of the first files that are published.
func (j drawnJob) loseUploads(s *harness) trial.Result {
	var mu sync.Mutex
	first, before := firstTime(), j.IntN(j.ranks*max(j.probeRounds, 1))
	s.Proxy.SetRule(func(r s3proxy.Record) s3proxy.Fault {
		mu.Lock()
		defer mu.Unlock()
		if r.Op == "complete" && strings.Contains(r.Key, "/part-") && first(r.Key) {
			if before == 0 {
				s.LoseUpload(r)
			}
			before--
		}
		return s3proxy.None
	})
	return s.succeed(s.startWith(append(j.faults(), on("rolled_back", 0, `"at": "100ms", "do": "kill"`))))
}

func (j drawnJob) throttle(s *harness) trial.Result {
	s.Proxy.SetRule(s3proxy.Random(j.Uint64(), 0.15, s3proxy.Unavailable))
	return j.run(s)
}

// overwrite finds another kind of join of the same tables in its location, which it must not take for its own.
func (j drawnJob) overwrite(s *harness) trial.Result {
	other := "left"
	if s.data.How() == other {
		other = "right"
	}
	data, err := s.data.As(other)
	s.check(err)
	name := s.Name()[len("TestFaults/"):]
	earlier, err := data.NewJobAt(name+".earlier", name, s.s3, s.flags...)
	s.check(err)
	s.Cleanup(func() { earlier.Close(s.Failed()) })
	r, err := earlier.Start(s.ctx, "")
	s.check(err)
	s.succeed(r)
	_, err = earlier.Judge()
	s.check(err)

	refused, err := s.data.NewJobAt(name+".refused", name, s.s3, s.flags...)
	s.check(err)
	s.Cleanup(func() { refused.Close(s.Failed()) })
	r, err = refused.Start(s.ctx, "")
	s.check(err)
	s.end(r, 2)

	s.Overwrite()
	return j.run(s)
}
