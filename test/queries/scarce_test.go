package queries_test

import (
	"context"
	dbsql "database/sql"
	"fmt"
	"math/rand/v2"
	"regexp"
	"sync"
	"testing"
	"time"

	"lockstep"
	"lockstep/locksteptest"
	"lockstep/test/duck"
	"lockstep/test/queries"
)

// scarceMemory leaves a worker's sets the least room that there is, 1 MiB. One large table does not fit in that.
const scarceMemory = 34 << 20

var millionRows = regexp.MustCompile(`"(operator_cardinality|intermediate_rows)": *\d{7}`)

// isModest reports whether DuckDB answers a query without making a million rows on the way.
func (j judge) isModest(t *testing.T, q queries.Query) bool {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	var name, profile string
	err := j.db.QueryRowContext(ctx, "EXPLAIN (ANALYZE, FORMAT JSON) "+q.Text).Scan(&name, &profile)
	return err == nil && !millionRows.MatchString(profile)
}

// drawKills returns what kills some workers of a job, at drawn times, unless it ends before.
func drawKills(r *rand.Rand, ranks int) func(*locksteptest.Job) {
	r = rand.New(rand.NewPCG(r.Uint64(), 0))
	return func(job *locksteptest.Job) {
		for range max(r.IntN(8)-4, 0) {
			rank := lockstep.Rank(r.IntN(ranks))
			defer time.AfterFunc(time.Duration(r.Int64N(int64(time.Second))), func() { job.Kill(rank) }).Stop()
		}
		_, _ = job.Wait() // The caller judges it.
	}
}

// Small tables are all broadcast. These need sets of buckets, chains of them, sampled sorts and spills.
func TestDrawnQueriesAreAnsweredWithTooLittleMemoryAndDeaths(t *testing.T) {
	const each = 15
	var mu sync.Mutex
	seen := map[string]uint64{}
	t.Cleanup(func() {
		if t.Log(seen); seen[same] < each/3**seeds || min(seen["spilled"], seen["lost a worker"]) < *seeds/4 {
			t.Error("too few queries were compared in full, spilled, or lost a worker")
		}
		requireFewExcuses(t, seen)
	})
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			must(t, duck.Session(func(db *dbsql.DB) error {
				g, r := queries.NewLarge(seed), rand.New(rand.NewPCG(seed, 0))
				files, err := g.Load(db, t.TempDir())
				must(t, err)
				j := newJudge(t, db, files)
				for i := range each {
					q, options := g.Query(), locksteptest.Options{Ranks: []int{1, 3, 8}[i%3], Memory: scarceMemory}
					if r.IntN(6) == 0 {
						options.Exchange = lockstep.ExchangeStore
					}
					kill := drawKills(r, options.Ranks)
					t.Run(fmt.Sprint(i), func(t *testing.T) {
						if j.checkRefusal(t, q) || !j.isModest(t, q) {
							t.Skip("it is rightly refused, or DuckDB fails or makes too many rows")
						}
						var result lockstep.Result
						outcome := j.run(t, q, options, func(job *locksteptest.Job) {
							kill(job)
							result, _ = job.Wait()
						})
						mu.Lock()
						defer mu.Unlock()
						seen[outcome]++
						seen["lost a worker"] += uint64(min(result.Replacements, 1))
						if spilled, _ := result.Notes["spilled"].(map[string]any); spilled != nil && spilled["rows"] != 0.0 {
							seen["spilled"]++
						}
					})
				}
				return nil
			}))
		})
	}
}
