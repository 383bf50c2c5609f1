package faults

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"

	"lockstep/test/trial"
)

// The tables of queries have a hot key, rows without a partner, and a few intervals that span their chromosome.
const (
	queriedVariants = `SELECT i AS id, if(i % 10 < 3, 7, hash(i) % 330000)::BIGINT AS sample_id, 'chr' || i % 3 AS chrom, (hash(i + 1) % 9000000)::INT AS pos, md5((i % 450000)::VARCHAR) AS allele FROM range(600000) t(i)`
	queriedSamples  = `SELECT i AS sample_id, 'chr' || i % 3 AS chrom, if(i < 2, 0, i * 30)::INT AS start, if(i < 2, 9000000, i * 30 + i % 50)::INT AS stop, md5((i % 200000)::VARCHAR) AS name FROM range(300000) t(i)`
)

// Each query has several steps. Between them they have chains of lookups, ranges, groups, unions, a limit that is used twice, and sampled sorts.
var severalSteps = []string{
	`SELECT allele, count(*) AS n, min(a.name) AS least_name, count(b.name) AS named FROM variants v JOIN samples a USING (sample_id) LEFT JOIN samples b ON b.sample_id = v.id
		GROUP BY allele ORDER BY n, allele`,
	`SELECT id, s.sample_id, name FROM variants v FULL JOIN samples s ON v.chrom = s.chrom AND pos BETWEEN start AND stop ORDER BY name, id, s.sample_id`,
	`WITH top AS (SELECT sample_id, count(DISTINCT allele) AS n FROM variants GROUP BY ALL ORDER BY n DESC, sample_id LIMIT 100000)
		SELECT name, n FROM samples JOIN top USING (sample_id) UNION ALL SELECT allele, id FROM variants ANTI JOIN top USING (sample_id) ORDER BY 1, 2`,
}

var queryStories = []string{"runs", "resumes", "loses-spools", "crawls"}

// queryFaults has each story and each query, with and without the memory that it needs.
func queryFaults() map[string]scenario {
	all := map[string]scenario{}
	for seed, story := range queryStories {
		all["query-"+story] = drawQuery(uint64(seed))
	}
	return all
}

func drawQuery(seed uint64) scenario {
	d := draws{rand.New(rand.NewPCG(seed, 5))}
	query, story := seed%uint64(len(severalSteps)), queryStories[seed%uint64(len(queryStories))]
	j := drawnJob{draws: d, ranks: []int{3, 5, 8}[d.IntN(3)], probeRounds: spillRounds - 2}
	memory := "1GiB"
	if seed%5 > 0 && seed%5 < 3 {
		j.ranks, memory = 3, "64MiB"
	}
	sc := scenario{s3: d.oneIn(2), computes: true, tables: func(f *trial.Fixture, name string) (*trial.Data, error) {
		data, err := f.FromSQL(name, queriedVariants, queriedSamples, "ROW_GROUP_SIZE 10000")
		if err != nil {
			return data, err
		}
		return data.Queried(severalSteps[query])
	}}
	sc.flags = []string{
		"--workers", strconv.Itoa(j.ranks), "--memory", memory, "--rounds", "0", "--link-rate", "400mbit", "--topology", d.pick("full", "grid"),
		"--plan", d.pick("lookup", "shuffle", "auto", "auto"), "--exchange", d.pick("direct", "direct", "direct", "store"), "--recovery", d.pick("confined", "confined", "round"),
	}
	if story == "resumes" { // With enough memory it would have too few rounds to be stopped twice.
		sc = sc.with("--rounds", "4")
	}
	play := map[string]func(*harness) trial.Result{"runs": j.runSteps, "resumes": j.resumeOnOthers, "loses-spools": j.loseCheckpoints, "crawls": j.crawl}[story]
	sc.script = func(s *harness) {
		s.Logf("query %d %s; S3 %t %s", query, story, sc.s3, strings.Join(sc.flags, " "))
		result := play(s)
		s.requireTidy()
		if len(s.injections()) == 0 {
			s.Error("no fault was injected")
		}
		for _, r := range s.runs {
			if ended, _ := r.Wait(); strings.Contains(ended.Messages, "for using more than") {
				s.Errorf("a worker was killed for its memory:\n%s", ended.Messages)
			}
		}
		s.Logf("%d faults, %d replacements, %d takeovers, %d rollbacks, %d rounds", trial.Distinct(s.injections()), result.Replacements, result.Takeovers, s.rollbacks(), result.Saved)
	}
	return sc
}

// runSteps also kills the coordinator and half of the workers between rounds, where a step may end.
func (j drawnJob) runSteps(s *harness) trial.Result {
	return s.succeed(s.startWith(append(j.faults(),
		on("saved", 1+j.IntN(4), `"do": "kill", "role": "coordinator"`), on("saved", 1+j.IntN(4), `"do": "kill", "share": 0.5`))))
}

// crawl gives one worker a slow link and freezes another, so that their work is done twice or left to others.
func (j drawnJob) crawl(s *harness) trial.Result {
	return s.succeed(s.startWith([]string{
		on("began", 1+j.IntN(3), fmt.Sprintf(`"do": "slow", "ranks": [%d], "rate": "5mbit", "for": "20s"`, j.IntN(j.ranks))),
		on("began", 2+j.IntN(3), freezeSelf+`, "for": "`+j.pick("2s", "8s")+`"`),
	}))
}
