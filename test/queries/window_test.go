package queries_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"lockstep/locksteptest"
	"lockstep/test/queries"
)

// events has a unique id, keys p and o that repeat, and values x, f and s with NULLs.
func events(rows int) map[string]string {
	return map[string]string{"t": fmt.Sprintf(`SELECT i AS id, CASE WHEN i %% 10 < 7 THEN 'big' WHEN i %% 10 < 9 THEN NULL ELSE 'p' || i %% 7 END AS p,
		nullif(CASE WHEN i %% 3 = 0 THEN 50 ELSE hash(i) %% %d END, 3)::INT AS o, if(hash(i, 1) %% 4 = 0 OR i // 900 = 2, NULL, (hash(i, 2) %% 100)::INT) AS x,
		x / 4 AS f, 's' || x AS s, DATE '2024-01-31' + o AS d, [x, o] AS l FROM range(%d) _(i)`, rows/4, rows)}
}

func TestWindowsAreAsInDuckDB(t *testing.T) {
	withTables(t, events(60), func(j judge) {
		const lines = `SELECT id, row_number() OVER w, rank() OVER w, dense_rank() OVER w, percent_rank() OVER w, cume_dist() OVER w, ntile(4) OVER w FROM t WINDOW w AS (PARTITION BY p ORDER BY o DESC NULLS FIRST, id)
			SELECT id, rank() OVER (ORDER BY o), rank_dense() OVER (PARTITION BY p ORDER BY o), cume_dist() OVER (ORDER BY o), percent_rank() OVER (), ntile(100) OVER (ORDER BY id) FROM t
			SELECT id, lag(x) OVER w, lead(s, 2, 'none') OVER w, lag(l, -1) OVER w, lag(x, 0) OVER w, lag(x, 2, id IGNORE NULLS) OVER w, lead(f RESPECT NULLS) OVER w FROM t WINDOW w AS (PARTITION BY p ORDER BY id)
			SELECT id, first_value(x) OVER w, last_value(x IGNORE NULLS) OVER w, nth_value(s, 3) OVER (w ROWS BETWEEN 1 PRECEDING AND 4 FOLLOWING), last(x) OVER w FROM t WINDOW w AS (ORDER BY o, id)
			SELECT id, count(*) OVER (), sum(x) OVER (PARTITION BY p), x / avg(x) OVER (PARTITION BY p, o > 9), median(x) OVER (PARTITION BY p), max(s) FILTER (x < 50) OVER (ORDER BY o) FROM t
			SELECT id, sum(f) OVER (ORDER BY id ROWS 3 PRECEDING), min(s) OVER (ORDER BY id ROWS BETWEEN 2 FOLLOWING AND 5 FOLLOWING), count(x) OVER (ORDER BY id ROWS BETWEEN 1 PRECEDING AND 3 PRECEDING) FROM t
			SELECT id, sum(x) OVER (ORDER BY o RANGE BETWEEN 2 PRECEDING AND 1.5 FOLLOWING), count(*) OVER (PARTITION BY p ORDER BY o DESC RANGE 3 PRECEDING), max(x) OVER (ORDER BY f RANGE BETWEEN CURRENT ROW AND 2 FOLLOWING) FROM t
			SELECT id, count(*) OVER (ORDER BY d RANGE BETWEEN INTERVAL 1 MONTH PRECEDING AND INTERVAL 1 DAY PRECEDING) AS a, sum(x) OVER (ORDER BY o GROUPS BETWEEN 1 PRECEDING AND 1 FOLLOWING) FROM t
			SELECT id, list(x) OVER (ORDER BY id ROWS 2 PRECEDING), string_agg(s, '+') OVER (PARTITION BY p ORDER BY id), median(x) OVER (ORDER BY id ROWS 5 PRECEDING), var_samp(x) OVER (ORDER BY id ROWS 4 PRECEDING), arg_max(id, id * 7 % 61) OVER (ORDER BY id ROWS 4 PRECEDING) FROM t
			SELECT id, sum(x) OVER (ORDER BY id ROWS BETWEEN 2 PRECEDING AND 2 FOLLOWING EXCLUDE CURRENT ROW), min(s) OVER (ORDER BY o RANGE UNBOUNDED PRECEDING EXCLUDE GROUP), median(x) OVER (ORDER BY o GROUPS BETWEEN 1 PRECEDING AND 1 FOLLOWING EXCLUDE TIES) FROM t
			SELECT id, avg(x) OVER (PARTITION BY p ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING EXCLUDE CURRENT ROW), count(*) OVER (ORDER BY o GROUPS BETWEEN 1 FOLLOWING AND 2 FOLLOWING EXCLUDE TIES), max(x) OVER (ORDER BY o RANGE CURRENT ROW EXCLUDE NO OTHERS) FROM t
			SELECT id, first_value(x IGNORE NULLS) OVER (w ROWS BETWEEN CURRENT ROW AND 3 FOLLOWING EXCLUDE CURRENT ROW), nth_value(s, 3) OVER (w ROWS BETWEEN 2 PRECEDING AND 2 FOLLOWING EXCLUDE GROUP), last_value(o) OVER (ORDER BY o GROUPS 1 PRECEDING EXCLUDE GROUP) FROM t WINDOW w AS (ORDER BY id)
			SELECT id, count(DISTINCT x) OVER (PARTITION BY p), sum(DISTINCT x % 5) FILTER (id > 9) OVER (ORDER BY o) FROM t
			SELECT p, sum(x), rank() OVER (ORDER BY sum(x)), sum(sum(x)) OVER () FROM t GROUP BY ROLLUP (p) HAVING count(*) > 1
			SELECT * FROM t QUALIFY row_number() OVER (PARTITION BY p ORDER BY x DESC, id) <= 2
			SELECT p, x, rank() OVER (PARTITION BY p ORDER BY x) AS r FROM t WHERE id > 5 QUALIFY r = 1 AND p <> 'p1'
			SELECT * FROM (SELECT id, p, count(*) OVER (PARTITION BY p) AS n FROM t) WHERE p = 'big' AND id < 20
			SELECT DISTINCT p, max(x) OVER (PARTITION BY p) FROM t
			SELECT unnest(l), row_number() OVER (ORDER BY id) FROM t
			SELECT count(*), sum(n) FROM (SELECT row_number() OVER () AS n FROM t)
			SELECT id, sum(x) OVER (ORDER BY id) FROM t WHERE id < 0
			FROM t SELECT DISTINCT ON (p) p, id ORDER BY p, x DESC, id
			SELECT p, id FROM t ORDER BY ALL DESC
			SELECT id FROM t ORDER BY sum(x) OVER (PARTITION BY p), id LIMIT 5`
		for text := range strings.Lines(lines) {
			if got, err := j.compare(queries.Query{Text: text}); got != same {
				t.Errorf("%s\n%s: %v", text, got, err)
			}
		}
		j.answersEach(t, locksteptest.Options{Ranks: 3}, lines)
	})
}

// With so little memory, the large partition is cut into dozens of segments, and so is its largest group of peers.
func TestAPartitionMayBeLargerThanAWorker(t *testing.T) {
	withTables(t, events(12_000), func(j judge) {
		r := rand.New(rand.NewPCG(1, 2))
		for i, calls := range []string{
			"rank() OVER w, dense_rank() OVER w, percent_rank() OVER w, cume_dist() OVER w, sum(x) OVER w, min(s) OVER (w RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING)",
			"row_number() OVER u, ntile(7) OVER u, lag(s) OVER u, lead(l, 3) OVER u, first_value(x) OVER u, nth_value(x, 5) OVER u, dense_rank() OVER u",
			"last_value(x IGNORE NULLS) OVER byId, lead(x, 2 IGNORE NULLS) OVER byId, nth_value(x, 2 IGNORE NULLS) OVER (byId ROWS BETWEEN 3 FOLLOWING AND UNBOUNDED FOLLOWING)",
			"sum(f) OVER (u ROWS BETWEEN 20 PRECEDING AND 3 FOLLOWING), max(x) OVER (u ROWS BETWEEN UNBOUNDED PRECEDING AND 2 PRECEDING), median(x) OVER (u ROWS 4 PRECEDING), var_pop(x) OVER u",
			"count(*) OVER (w RANGE BETWEEN 9 PRECEDING AND 2 FOLLOWING), sum(x) OVER (w RANGE BETWEEN 2 FOLLOWING AND 4 FOLLOWING), first_value(o) OVER (w RANGE 5 PRECEDING), dense_rank() OVER w",
			"sum(x) OVER (w GROUPS BETWEEN 3 PRECEDING AND 1 PRECEDING), last_value(o) OVER (w GROUPS BETWEEN CURRENT ROW AND 2 FOLLOWING), nth_value(o, 3) OVER (w GROUPS CURRENT ROW)",
			"median(x) OVER (PARTITION BY p), count(DISTINCT x) OVER (PARTITION BY p), avg(f) OVER ()",
			"lag(x) OVER (PARTITION BY id // 3 ORDER BY id)",
			"sum(x) OVER (w RANGE BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING EXCLUDE GROUP), count(x) OVER (w GROUPS BETWEEN 1 PRECEDING AND 1 FOLLOWING EXCLUDE TIES), " +
				"nth_value(o, 2) OVER (w GROUPS BETWEEN CURRENT ROW AND 2 FOLLOWING EXCLUDE GROUP), sum(x) OVER (w RANGE 2 PRECEDING EXCLUDE CURRENT ROW)",
			"cume_dist() OVER w", // No frame has the segments cut where their peers end.
		} {
			q := queries.Query{Text: "SELECT id, " + calls + " FROM t WINDOW w AS (PARTITION BY p ORDER BY o), u AS (PARTITION BY p ORDER BY o DESC, id), byId AS (ORDER BY id)"}
			options := locksteptest.Options{Ranks: []int{1, 3, 5}[i%3], Memory: scarceMemory}
			if outcome := j.run(t, q, options, drawKills(r, options.Ranks)); outcome != same {
				t.Errorf("%s: %s", calls, outcome)
			}
		}
	})
}

// The segments do not fit at once either, so several steps use one set of summaries.
func TestSegmentsAreSpilled(t *testing.T) {
	withTables(t, events(60_000), func(j judge) {
		j.answersEach(t, locksteptest.Options{Ranks: 1, Memory: scarceMemory}, "SELECT id, count(x) OVER w, rank() OVER w, sum(x) OVER w FROM t WINDOW w AS (ORDER BY o)")
	})
}

func TestAWindowsTiesGoByTheValuesOfTheRows(t *testing.T) {
	withTables(t, events(12_000), func(j judge) {
		for _, options := range []locksteptest.Options{{Ranks: 2}, {Ranks: 3, Memory: scarceMemory}} {
			for text, want := range map[string]string{
				"SELECT x, s, row_number() OVER (ORDER BY p) AS n, lag(x) OVER (ORDER BY p) AS b FROM t": "SELECT x, s, row_number() OVER w AS n, lag(x) OVER w AS b FROM t WINDOW w AS (ORDER BY p, x, s)",
				// Each use reads other columns, by which the ties would go another way.
				"WITH r AS (SELECT id, x, row_number() OVER (ORDER BY p) AS n FROM t) SELECT count(*) AS n FROM (SELECT id, n FROM r) JOIN t USING (id) JOIN (SELECT x, n FROM r) b USING (n) WHERE t.x = b.x": "SELECT count(x) AS n FROM t",
			} {
				job := j.start(t, text, options)
				_, err := job.Wait()
				must(t, err)
				must(t, j.checkOutput(queries.Query{Text: want}, "FROM '"+job.Out+"/*.parquet'"))
			}
		}
	})
}

// The table is large enough for the rows behind each partition's first to be dropped before the sort.
func TestTheFirstRowsOfPartitionsAreFoundAmongNulls(t *testing.T) {
	withTables(t, events(100_000), func(j judge) {
		j.answersEach(t, locksteptest.Options{Ranks: 2}, `SELECT * FROM t QUALIFY row_number() OVER (PARTITION BY p, id // 900 ORDER BY x DESC, id) = 1
			SELECT id, dense_rank() OVER w FROM t WINDOW w AS (PARTITION BY id // 30 ORDER BY s NULLS FIRST) QUALIFY rank() OVER w <= 1
			SELECT id, count(*) OVER (w ROWS BETWEEN 1 PRECEDING AND 3 FOLLOWING) FROM t WINDOW w AS (PARTITION BY p ORDER BY id) QUALIFY rank() OVER w < 2
			SELECT DISTINCT ON (p) p, id FROM t ORDER BY p, l DESC, id`)
	})
}
