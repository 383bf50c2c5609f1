package pairs_test

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"lockstep/internal/engine/plan"
	"lockstep/join"
)

func oneOf[T any](r *rand.Rand, all ...T) T { return all[r.IntN(len(all))] }

func oneIn(r *rand.Rand, n int) bool { return r.IntN(n) == 0 }

// A table has the columns id (the row's number), k (the key), g (a number below 1,000) and some others. Values are in DuckDB's SQL, of id.
type table struct {
	rows, groupRows, files int
	key                    string
	others                 []string
}

// A job is a join or a query of a large and a small table, with the settings of its first run.
type job struct {
	aim          path
	large, small table
	// how is empty if the query reads only the large table. then is groups, sorts, windows or empty.
	how, then   kind
	largeIsLeft bool
	isSQL       bool
	// These are for SQL. twice adds a full join, so that a step with a broadcast has buckets too. It comes second, unless first is set.
	condition, twice, first bool
	limit                   int
	// largeWhere and smallWhere are filters.
	largeWhere, smallWhere string

	plan      join.PlanKind
	minRounds int
	compress  join.Compression
	ranks     int
	memory    int64
	// tinyBuffers gives a few rows many batches, pages and pieces, as a large job has. smallRounds may give a table several passes.
	tinyBuffers, smallRounds bool
}

// scarce leaves a worker's sets the least room that there is, 1 MiB, and its readers under half of that.
const scarce = 34 * plan.MiB

// drawJob returns one that should take a route. All that the route leaves open is drawn, so it may take others too.
func drawJob(r *rand.Rand, aim route) *job {
	j := &job{
		aim: aim.path, how: aim.kind, largeIsLeft: oneIn(r, 2), isSQL: oneIn(r, 2), condition: oneIn(r, 4),
		plan: oneOf(r, join.PlanLookup, join.PlanShuffle), minRounds: 1 + r.IntN(3), compress: oneOf(r, join.CompressOn, join.CompressOff),
		ranks: oneOf(r, 3, 4, 4, 5), memory: oneOf[int64](r, 128*plan.MiB, plan.GiB), tinyBuffers: oneIn(r, 2), smallRounds: oneIn(r, 4),
		large: table{rows: 2048 * (6 + r.IntN(10)), groupRows: oneOf(r, 2048, 4096), files: oneOf(r, 1, 1, 4), others: texts(r.IntN(2))},
		small: table{rows: 6000 + r.IntN(3000), groupRows: 2048, files: oneOf(r, 1, 3), others: texts(r.IntN(2))},
	}
	if oneIn(r, 4) {
		j.largeWhere = "g >= 150"
	}
	if oneIn(r, 4) {
		j.smallWhere = "g < 800"
	}
	// Each table has keys that the other lacks, and some more than once.
	j.large.key, j.small.key = drawn(r, 9000), "3000 + "+drawn(r, 9000)
	if !slices.Contains(joins, aim.kind) {
		j.how, j.then, j.isSQL = "", aim.kind, true
		j.limit = oneOf(r, 0, 0, 50, 20_000)
		j.large.rows = oneOf(r, j.large.rows, 90_000) // Only many rows are sorted by several ranks.
	}
	j.shape(r)
	j.large.key = fmt.Sprintf("if(id %% 53 = 7, NULL, %s)", j.large.key)
	j.small.key = fmt.Sprintf("if(id %% 47 = 5, NULL, %s)", j.small.key)
	keyType := oneOf(r, "BIGINT", "BIGINT", "VARCHAR")
	for _, t := range []*table{&j.large, &j.small} {
		t.key = fmt.Sprintf("(%s)::BIGINT::%s", t.key, keyType)
	}
	return j
}

// drawn returns a number below n that looks random.
func drawn(r *rand.Rand, n int) string {
	return fmt.Sprintf("(hash(id + %d) %% %d)::BIGINT", r.Uint32(), n)
}

// texts returns so many of about 20 bytes, which do not repeat.
func texts(n int) (all []string) {
	for i := range n {
		all = append(all, fmt.Sprintf("hash(id * 100 + %d)::VARCHAR", i))
	}
	return all
}

// shape gives a job the tables and the settings that its aim needs. Some paths also take a rank's word: see faults.force.
func (j *job) shape(r *rand.Rand) {
	switch j.aim {
	case earlyGrouping: // Millions of rows have few keys.
		if j.how == "" {
			j.how = oneOf(r, inner, left, right)
		}
		j.isSQL, j.then, j.condition, j.largeWhere, j.tinyBuffers = true, groups, false, "", false
		j.largeIsLeft = j.how == right || j.how == inner && j.largeIsLeft
		keys := oneOf(r, 2000, 5000) // Few keys are always broadcast.
		j.large = table{rows: 2_200_000, groupRows: 1 << 17, files: 1, key: "2900 + " + drawn(r, keys)}
		j.small.key, j.small.rows = fmt.Sprint("3000 + id % ", keys), keys+r.IntN(500)
	case sifting: // Few rows match, and the small table's keys can be broadcast though its rows cannot.
		j.isSQL, j.memory, j.smallWhere, j.condition = true, scarce, "", j.condition && j.how == inner
		j.largeIsLeft = j.how == right || j.how == inner && j.largeIsLeft
		j.large.rows, j.large.key = 60_000, drawn(r, 50_000)
		j.small.rows, j.small.key, j.small.others = 2000, drawn(r, 60_000), texts(9)
	case mirroring:
		j.isSQL, j.plan = false, join.PlanLookup
		j.largeIsLeft = j.largeIsLeft || j.how == semi || j.how == anti
	case slabs: // The dictionaries of all columns do not fit together.
		j.memory, j.largeIsLeft, j.large.groupRows, j.large.files, j.large.others = scarce, true, 1<<15, 1, nil
		for range 6 {
			j.large.others = append(j.large.others, fmt.Sprintf("repeat(md5(%s::VARCHAR), 2)", drawn(r, 1500)))
		}
		j.large.rows = 12_000
	case heavyKeys: // One key is heavy in each table, and one in both.
		j.large.key = fmt.Sprintf("CASE WHEN id %% 3 = 0 THEN 1 WHEN id %% 9000 = 1 THEN 2 WHEN id %% 100 = 2 THEN 3 ELSE 4 + %s END", j.large.key)
		j.small.key = fmt.Sprintf("CASE WHEN id %% 3 = 0 THEN %d WHEN id %% 3000 = 1 THEN %d WHEN id %% 40 = 2 THEN 3 ELSE %s END",
			oneOf(r, 2, 2, -2), oneOf(r, 1, 1, -1), j.small.key)
		if j.isSQL {
			j.memory, j.largeWhere, j.smallWhere = scarce, "", ""
		}
	case broadcast: // The small table's rows are never given by themselves. A full join with a condition becomes two such joins.
		if j.twice = j.how != "" && !oneIn(r, 4); j.how == "" {
			j.how = oneOf(r, inner, left, right, semi, anti)
		}
		j.first = oneIn(r, 2) || j.how == full
		j.isSQL, j.largeIsLeft, j.condition = true, j.how != right, j.condition || j.how == full
	case spill:
		if oneIn(r, 2) { // Otherwise it comes as a surprise.
			j.memory, j.small.others, j.large.others = scarce, texts(12), texts(10)
			j.ranks, j.small.rows, j.large.rows = 3, 14_000, 20_000
		}
	case segments:
		j.memory, j.large.rows = scarce, 20_000
	case unnesting:
		j.isSQL, j.memory = true, oneOf(r, j.memory, scarce)
	case fallBack:
		if j.plan, j.condition = join.PlanLookup, j.condition && j.how == inner; j.isSQL {
			j.memory = scarce
		}
	}
}
