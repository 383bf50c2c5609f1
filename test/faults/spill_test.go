package faults

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"lockstep/test/duck"
	"lockstep/test/promises"
	"lockstep/test/trial"
)

// spillFaults join tables that do not fit in their workers' memory. The first seeds have each kind of join and each story.
func spillFaults() map[string]scenario {
	all := map[string]scenario{}
	for seed := range uint64(len(spillKinds)) {
		sc := drawSpill(seed)
		// Such a one makes 25,000 requests, and takes a third of hangTimeout when it has the server to itself.
		sc.needsCores = sc.s3 && slices.Contains(sc.flags, "store")
		all[fmt.Sprint("spilled-", spillKinds[seed])] = sc
	}
	return all
}

var (
	spillKinds   = []string{"inner", "left", "right", "full", "semi", "anti"}
	spillStories = []string{"runs", "resumes", "loses spools", "resumes", "is throttled"}
)

// hotKeys each have a tenth of the rows of a table, which is more than a worker has room for. Their conditions are on row i of n.
var hotKeys = []struct{ key, inLeft, inRight string }{
	{"-1", "i % 10 = 1", "i IN (2, 70002)"},
	{"-2", "i IN (2, 70002)", "i % 10 = 1"},
	{"-3", "false", "i BETWEEN 3 AND n // 10"},
	{"-4", "i BETWEEN 3 AND n // 10", "false"},
	{"NULL", "i % 10 = 3", "i % 10 = 3"},
}

// spillingTables each have about so many bytes, and rows without a partner. Keys are long, so that they do not fit even by themselves.
func (d draws) spillingTables(how string, bytes int) hardTables {
	const rowBytes, mostGroups = 400, 700 // With thousands, a file's footer is too large for these workers, and the job is refused.
	var inLeft, inRight strings.Builder
	for _, hot := range hotKeys {
		if !d.oneIn(3) {
			fmt.Fprintf(&inLeft, " WHEN %s THEN %s", hot.inLeft, hot.key)
			fmt.Fprintf(&inRight, " WHEN %s THEN %s", hot.inRight, hot.key)
		}
	}
	both := "false" // Its pairs would be too many.
	if how == "semi" || how == "anti" {
		both = "i % 10 = 5"
	}
	table := func(hot, otherwise string) string {
		return fmt.Sprintf(`SELECT repeat(md5(k::VARCHAR), 5) AS sample_id, nullif(i %% 7, 3)::SMALLINT AS day, i AS id, repeat(md5(i::VARCHAR), 6) AS payload, if(i %% 5 = 0, NULL, [i, NULL]) AS list
			FROM (SELECT i, %[1]d AS n, CASE WHEN %[2]s THEN -5%[3]s ELSE %[4]s END AS k FROM range(%[1]d) t(i))`, bytes/rowBytes*(10+d.IntN(4))/10, both, hot, otherwise)
	}
	h := hardTables{left: table(inLeft.String(), "(hash(i) % n)::BIGINT"), right: table(inRight.String(), "n // 3 + i")}
	groupRows := []int{10_000, 2048}[d.IntN(2)]
	if h.options = fmt.Sprint("ROW_GROUP_SIZE ", groupRows); bytes/rowBytes/groupRows > mostGroups {
		h.options += fmt.Sprint(", FORMAT parquet, ROW_GROUPS_PER_FILE ", mostGroups)
	}
	h.shape = duck.Join{How: how, LeftWhere: d.filter(), RightWhere: d.filter()}
	if d.oneIn(3) {
		h.shape.PartitionBy = []string{"day"}
	}
	return h
}

func drawSpill(seed uint64) scenario {
	const memory = 64 << 20
	d := draws{rand.New(rand.NewPCG(seed, 4))}
	how, story := spillKinds[seed%uint64(len(spillKinds))], spillStories[seed%uint64(len(spillStories))]
	j := drawnJob{draws: d, ranks: 2 + d.IntN(3), probeRounds: spillRounds - 2}
	sc := scenario{tables: d.spillingTables(how, int(*timesMemory*float64(j.ranks*memory))).make, s3: d.oneIn(2) || story == "is throttled"}
	sc.computes = true
	sc.longer = time.Duration(*timesMemory) * hangTimeout
	sc.flags = []string{
		"--workers", strconv.Itoa(j.ranks), "--memory", strconv.Itoa(memory), "--rounds", d.pick("0", "2"), "--link-rate", d.pick("400mbit", "4gbit"),
		"--plan", d.pick("lookup", "shuffle", "auto", "auto"), "--exchange", d.pick("direct", "direct", "store"), "--recovery", d.pick("confined", "confined", "round"),
	}
	play := map[string]func(*harness) trial.Result{"runs": j.run, "resumes": j.resumeOnOthers, "loses spools": j.loseCheckpoints, "is throttled": j.throttle}[story]
	sc.script = func(s *harness) {
		s.Logf("%s, %s; S3 %t %s", how, story, sc.s3, strings.Join(sc.flags, " "))
		result := play(s)
		s.requireUnmatchedRows(result)
		s.requireTidy()
		if result.Notes.Spilled.Rows == 0 || len(s.injections()) == 0 {
			s.Errorf("%d rows were spilled, and %d faults injected", result.Notes.Spilled.Rows, len(s.injections()))
		}
		if verdict, err := s.Judge(); err == nil && verdict.Unread != 0 { // Both tables have rows in every part.
			s.Errorf("%d rows were spilled and never read", verdict.Unread)
		}
		for _, r := range s.runs {
			if ended, _ := r.Wait(); strings.Contains(ended.Messages, "for using more than") {
				s.Errorf("a worker was killed for its memory:\n%s", ended.Messages)
			}
		}
		s.Logf("%d rows spilled, %d faults, %d replacements, %d rollbacks, %d builds given up, %d rounds",
			result.Notes.Spilled.Rows, trial.Distinct(s.injections()), result.Replacements, s.rollbacks(), result.Notes.BuildsGivenUp, result.Saved)
	}
	return sc
}

// spillRounds is how many rounds such a job has at least.
const spillRounds = 6

// resumeOnOthers twice kills everything, within a step or between two, and goes on with other workers.
func (j drawnJob) resumeOnOthers(s *harness) trial.Result {
	var flags []string
	for _, round := range []int{1 + j.IntN(3), 4 + j.IntN(spillRounds-4)} {
		r, kind := s.start(flags...), j.pick("began", "stepped", "finished", "saved")
		_, err := r.Await(func(e promises.Event) bool { return e.Kind == kind && e.Round >= round })
		s.check(err)
		s.kill(r)
		ranks := strconv.Itoa(1 + j.IntN(6))
		flags = []string{"--workers", ranks, "--concurrency", ranks, "--memory", j.pick("64MiB", "64MiB", "96MiB", "1GiB")}
	}
	return s.succeed(s.startWith(j.faults(), flags...))
}
