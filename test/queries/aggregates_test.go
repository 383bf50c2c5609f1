package queries_test

import (
	"strings"
	"testing"

	"lockstep/locksteptest"
	"lockstep/test/duck"
	"lockstep/test/queries"
)

// In this, g is very uneven and sometimes NULL, and i decides every order.
var measurements = map[string]string{"t": `SELECT i, nullif(floor(log2(1 + hash(i) % 3000))::INT, 3) AS g, i // 3 AS k, nullif(hash(i, 1) % 50, 7)::INT AS depth,
	(hash(i, 2) % 1000003) / 7 - 9000 AS x, 's' || hash(i, 3) % 40 AS s, (hash(i, 4) % 9999)::DECIMAL(22,2) AS price FROM range(60000) _(i)`}

const aggregateQueries = `SELECT g, median(x), quantile_cont(x, 0.1), quantile_disc(x, 0.9), median(depth), median(s), median(price), count(*) FROM t GROUP BY g
	SELECT median(x), quantile_disc(depth, 0.25) FILTER (WHERE x > 0), median(DISTINCT depth), stddev(x), corr(x, depth), var_pop(depth) FROM t
	SELECT k, median(x), list(s ORDER BY i DESC), string_agg(depth, '-' ORDER BY i), arg_max(s, i), last(depth ORDER BY i), stddev(depth) FROM t GROUP BY k
	SELECT g, list(DISTINCT s ORDER BY s DESC), string_agg(DISTINCT depth, ';' ORDER BY depth) FILTER (WHERE x > 0), sum(DISTINCT depth), avg(DISTINCT depth), bool_or(x > 0) FROM t GROUP BY g
	SELECT g, count_if(depth > 9), bool_and(depth >= 0), count(DISTINCT s), arg_min(x, i), list(DISTINCT depth ORDER BY -depth) FROM t GROUP BY g
	SELECT depth, md5(string_agg(s ORDER BY i)), len(list(x)), any_value(depth + 1), corr(DISTINCT g, g * g) FROM t GROUP BY depth
	SELECT median(x), list(s), string_agg(s), stddev(x), first(x ORDER BY i), any_value(s), count_if(true), bool_or(true) FROM t WHERE i < 0
	SELECT a.s, median(b.x), count(*) FROM t a LEFT JOIN t b ON a.i = b.k GROUP BY a.s`

func TestAggregatesAreAnsweredOnAnyNumberOfWorkers(t *testing.T) {
	withTables(t, measurements, func(j judge) {
		j.answersEach(t, locksteptest.Options{Ranks: 1}, aggregateQueries)
		j.answersEach(t, locksteptest.Options{Ranks: 5}, aggregateQueries)
	})
}

func TestAggregatesAreAnsweredWithTooLittleMemory(t *testing.T) {
	withTables(t, measurements, func(j judge) {
		j.answersEach(t, locksteptest.Options{Ranks: 2, Memory: scarceMemory}, aggregateQueries)
	})
}

// DuckDB takes rows as they come, so it needs the order that we give them spelled out.
func TestTiesAreDecidedByTheValuesAndAlikeInAllCalls(t *testing.T) {
	withTables(t, measurements, func(j judge) {
		for ours, theirs := range map[string]string{
			"list(depth), string_agg(s), list(x)":            "list(depth ORDER BY depth, s, x), string_agg(s ORDER BY depth, s, x), list(x ORDER BY depth, s, x)",
			"string_agg(depth), string_agg(DISTINCT depth)":  "string_agg(depth ORDER BY depth), string_agg(DISTINCT depth ORDER BY depth)",
			"arg_max(s, depth // 9), arg_max(x, depth // 9)": "first(s ORDER BY depth // 9 DESC, s, x), first(x ORDER BY depth // 9 DESC, s, x)",
			"any_value(x), any_value(s), any_value(depth)":   "min(x), min(s), min(depth)",
		} {
			for _, ranks := range []int{1, 4} {
				job := j.start(t, "SELECT "+ours+" FROM t GROUP BY k % 100", locksteptest.Options{Ranks: ranks})
				_, err := job.Wait()
				must(t, err)
				if err := (queries.Query{Text: "SELECT " + theirs + " FROM t GROUP BY k % 100"}).Compare(j.db, "FROM "+duck.Table(job.Out)); err != nil {
					t.Errorf("%s on %d ranks: %.300v", ours, ranks, err)
				}
			}
		}
	})
}

func TestAListThatNoWorkerHasRoomForFailsTheJobAndSaysSo(t *testing.T) {
	withTables(t, map[string]string{"t": "SELECT md5(i::VARCHAR) AS s FROM range(300000) _(i)"}, func(j judge) {
		_, err := j.start(t, "SELECT string_agg(s) FROM t", locksteptest.Options{Ranks: 2, Memory: 96 << 20}).Wait()
		if err == nil || !strings.Contains(err.Error(), "one group") || !strings.Contains(err.Error(), "more memory") {
			t.Error(err)
		}
	})
}

// A worker has room for 40,000 values or so.
func TestAQuantileOfAGroupThatNoWorkerHasRoomForIsExact(t *testing.T) {
	withTables(t, map[string]string{
		"t": `SELECT i, CASE i % 10 WHEN 0 THEN i % 5000 WHEN 1 THEN 7 END AS g, 's' || i % 2 AS s, nullif(hash(i) % 1000003, 5) / 7 - 9000 AS x,
			(hash(i, 1) % 3)::INT AS few, DATE '2000-01-01' + (i // 100)::INT AS day FROM range(500000) _(i)`,
		"u": "SELECT i * 2 AS i FROM range(200000) _(i)",
	}, func(j judge) {
		lines := `SELECT median(x), quantile_disc(x, 0), quantile_cont(x, 1), quantile_cont(i, 0.999), count(*) FROM t
			SELECT g, s, median(x), quantile_disc(few, 0.333), median(day), median(i) FILTER (WHERE g > 100), max(x) FROM t GROUP BY ALL
			SELECT few, median(x) FROM t JOIN u USING (i) GROUP BY few
			SELECT i // 4, median(x) FROM t WHERE few = 0 GROUP BY ALL`
		j.answersEach(t, locksteptest.Options{Ranks: 3, Memory: scarceMemory}, lines)
	})
}
