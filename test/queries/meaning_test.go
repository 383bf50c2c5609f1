package queries_test

import (
	"fmt"
	"strings"
	"testing"

	"lockstep/locksteptest"
	"lockstep/test/duck"
	"lockstep/test/queries"
)

// answers requires that a job succeeds, with what DuckDB gives for another query.
func (j judge) answers(t *testing.T, text, want string) {
	t.Helper()
	job := j.start(t, text, locksteptest.Options{Ranks: 3})
	_, err := job.Wait()
	if err == nil {
		err = queries.Query{Text: want}.Compare(j.db, "FROM "+duck.Table(job.Out))
	}
	if err != nil {
		t.Errorf("%s\n%v", text, err)
	}
}

func TestALimitPicksTheSameRowsWhereverTheyAreUsed(t *testing.T) {
	withTables(t, map[string]string{"t": "SELECT i AS k, md5(i::VARCHAR) AS s, {'x': i, 'm': MAP {i: 1}} AS st FROM range(200000) _(i)"}, func(j judge) {
		for _, some := range []string{
			"SELECT s, count(*) c, max(k) k FROM t GROUP BY s ORDER BY c LIMIT 100",
			"SELECT * FROM t JOIN t u USING (k) WHERE t.st.x <> u.k + 1 LIMIT 100",
		} {
			for text := range strings.Lines(`SELECT count(x.k) FROM a x JOIN a y USING (s)
				SELECT count(*) FROM (SELECT k FROM (SELECT k FROM a UNION ALL SELECT k FROM a WHERE s <> '' UNION ALL SELECT k FROM a WHERE false) GROUP BY k)
				SELECT count(*) FROM (SELECT count(DISTINCT s) m, count(DISTINCT -k) n FROM a GROUP BY k) WHERE m = n
				SELECT count(a.k) + count(*) - 200000 FROM a FULL JOIN t ON a.k = t.k AND a.s <= t.s`) {
				j.answers(t, fmt.Sprintf("WITH a AS (%s) %s", some, text), "SELECT 100")
			}
		}
		j.answers(t, "WITH a AS (SELECT * FROM t ORDER BY s LIMIT 9) SELECT * FROM (SELECT * FROM a LIMIT 4) x JOIN a ON a.st.x = x.k",
			"SELECT *, * FROM t ORDER BY s LIMIT 4")
	})
}

// The last row of t cannot be cast.
func TestRowsThatCannotMatterFailNoQuery(t *testing.T) {
	withTables(t, map[string]string{
		"t": "SELECT i AS k, if(i = 299999, 'x', '1') AS s FROM range(300000) _(i)",
		"u": "SELECT i AS k FROM range(9) _(i)",
	}, func(j judge) {
		for text, want := range map[string]int{
			"SELECT k FROM t WHERE k IN (SELECT k FROM u) AND s::INT = 1":                 9,
			"SELECT k FROM u WHERE k IN (SELECT s::INT FROM t WHERE t.k = u.k)":           1,
			"SELECT k FROM t WHERE s::INT = 1 OR 'all' = 'all'":                           300000,
			"SELECT k FROM t WHERE s::INT IN (SELECT k FROM u LIMIT 0)":                   0,
			"SELECT t.k FROM (SELECT k FROM u WHERE 1 = 2) e LEFT JOIN t ON s::INT = e.k": 0,
			"SELECT u.k FROM (SELECT k FROM u WHERE 1 = 2) e FULL JOIN u USING (k)":       9,
			"SELECT k FROM (SELECT count(*) k FROM u WHERE 1 = 2) JOIN u USING (k)":       1,
			"SELECT u.k FROM u LEFT JOIN t ON u.k = t.k AND 1 = 2":                        9,
			"SELECT k FROM (SELECT t.k FROM t LEFT JOIN u ON s::INT = u.k LIMIT 200000)":  200000,
		} {
			j.answers(t, "SELECT count(k) FROM ("+text+")", fmt.Sprint("SELECT ", want))
		}
	})
}

var rangeSpellings = []string{
	"NOT (a.e < b.s OR a.s > b.e)",
	"NOT a.e <= b.s AND NOT (a.s >= b.e)",
	"greatest(a.s, b.s) <= least(a.e, b.e)",
	"least(a.e, b.e) - greatest(a.s, b.s) > 2",
	"greatest(a.s, b.s) - least(a.e, b.e) < -2",
	"abs(a.s - b.s) < 12",
	"(a.s BETWEEN b.s AND b.e OR b.s BETWEEN a.s AND a.e)",
	"(a.s BETWEEN b.s AND b.e OR a.e BETWEEN b.s AND b.e OR a.s < b.s AND b.e < a.e)",
	"a.s - b.s BETWEEN -3 AND b.e - b.s",
}

func TestARangeMeansTheSameHoweverItIsSpelled(t *testing.T) {
	const table = "SELECT i %% 2 AS c, nullif(i * %d %% 301 - 150, i %% 50 - 25)::%[2]s AS s, if(i %% 31 = 0, NULL, coalesce(s, 0) + i %% 9 - 1)::%[2]s AS e FROM range(600) _(i)"
	withTables(t, map[string]string{"a": fmt.Sprintf(table, 17, "INT"), "b": fmt.Sprintf(table, 23, "BIGINT")}, func(j judge) {
		for _, condition := range rangeSpellings {
			text := "SELECT * FROM a FULL JOIN b ON a.c = b.c AND " + condition
			j.answers(t, text, text)
		}
	})
}

// Testing all 250 billion pairs would outlast the test.
func TestNoSpellingOfARangeTestsEveryPair(t *testing.T) {
	const table = "SELECT 1 AS c, (i * 100)::INT AS s, s + 5 AS e FROM range(500000) _(i)"
	withTables(t, map[string]string{"a": table, "b": table + " UNION ALL SELECT 2, 0, 2147483647"}, func(j judge) {
		for _, condition := range append([]string{"a.s BETWEEN b.s - 1 AND b.e + 1"}, rangeSpellings...) {
			j.answers(t, "SELECT count(b.s) FROM a LEFT JOIN b ON a.c = b.c AND "+condition, "SELECT 500000")
		}
		j.answers(t, "SELECT count(*) FROM a WHERE s IN (SELECT e + 95 FROM b WHERE a.c = b.c)", "SELECT 499999")
		for _, further := range []string{"a.s > b.s", "-a.s < -b.s"} {
			j.answers(t, "SELECT count(*) FROM a WHERE s IN (SELECT s * 2 FROM b WHERE a.c = b.c AND "+further+")", "SELECT 249999")
		}
	})
}

func TestJSONStaysJSONUntilItIsCastOrComputedWith(t *testing.T) {
	withTables(t, map[string]string{"t": "SELECT i AS k, nullif(i % 3, 0)::JSON AS js, {'a': [js]} AS st, i::VARCHAR AS s FROM range(9) _(i)"}, func(j judge) {
		for text := range strings.Lines(`SELECT js, st, count(DISTINCT k) n FROM t GROUP BY ALL
			SELECT js, st.a[1] e, CASE WHEN k > 3 THEN js END c, upper(js) u, js || 'x' x, js::VARCHAR v, js::INT n FROM t WHERE js <> '2'
			SELECT js, st FROM t UNION ALL SELECT js, st FROM t UNION ALL SELECT NULL, NULL FROM t
			WITH a AS (SELECT * FROM t ORDER BY js, k LIMIT 5) SELECT js, b.st FROM a JOIN a b USING (js)
			SELECT a.js, b.k FROM t a JOIN t b ON a.js = b.s`) {
			if outcome := j.run(t, queries.Query{Text: text}, locksteptest.Options{Ranks: 2}, nil); outcome != same {
				t.Errorf("%s: %s", text, outcome)
			}
		}
		job := j.start(t, "SELECT coalesce(js, '{') c, js FROM t UNION ALL SELECT js, s FROM t", locksteptest.Options{Ranks: 1})
		if _, err := job.Wait(); err == nil || !strings.Contains(err.Error(), "cast the JSON to VARCHAR") { // DuckDB fails too.
			t.Errorf("text that is no JSON gave %v", err)
		}
		const cast = "SELECT coalesce(js::VARCHAR, '{') c, js::VARCHAR js FROM t UNION ALL SELECT js::VARCHAR, s FROM t"
		if outcome := j.run(t, queries.Query{Text: cast}, locksteptest.Options{Ranks: 1}, nil); outcome != same {
			t.Errorf("%s: %s", cast, outcome)
		}
	})
}

func TestAKeyIsNotComputedIfTheOtherSideHasNoRows(t *testing.T) {
	withTables(t, map[string]string{
		"t": "SELECT (2147483647 - i)::INT AS n FROM range(3000) _(i)", "u": "SELECT i::INT AS k FROM range(9) _(i)", "none": "SELECT 1 AS k LIMIT 0",
	}, func(j judge) {
		for _, other := range []string{"none", "(SELECT k FROM u WHERE k * k = 2)", "(SELECT k FROM u JOIN t ON k = n)"} {
			for _, kind := range []string{"SEMI", "ANTI", "INNER", "FULL"} {
				text := fmt.Sprintf("SELECT n FROM t %s JOIN %s o ON ", kind, other)
				j.answers(t, text+"n + 1 = k + 1", text+"n = k")
			}
		}
	})
}

// A sum of floats has the same bits however it is made. Which of 0 and -0 stands for a group depends on the order of its rows.
func TestBothHalvesOfAFullJoinWithAConditionSeeTheSameGroups(t *testing.T) {
	withTables(t, map[string]string{
		"t": "SELECT hash(i) % 20000 AS k, if(hash(i, 1) % 2 = 0, '0', '-0')::DOUBLE AS zero, exp(hash(i, 2) % 60) AS x FROM range(300000) _(i)",
	}, func(j judge) {
		const groups = "(SELECT k, zero::VARCHAR AS z, sum(x) AS total FROM t GROUP BY k, zero)"
		for _, condition := range []string{"a.total = b.total", "a.z = b.z"} {
			j.answers(t, "SELECT count(a.k), count(b.k) FROM "+groups+" a FULL JOIN "+groups+" b ON a.k = b.k AND (a.k + b.k = 1 OR "+condition+")", "SELECT 20000, 20000")
		}
	})
}
