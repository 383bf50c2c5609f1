package queries_test

import (
	"fmt"
	"strings"
	"testing"

	"lockstep"
	"lockstep/locksteptest"
	"lockstep/test/queries"
)

// answersEach runs each line as a job, and compares it with DuckDB.
func (j judge) answersEach(t *testing.T, options locksteptest.Options, lines string) {
	t.Helper()
	for text := range strings.Lines(lines) {
		text = strings.TrimSpace(text)
		ordered := strings.Contains(text[strings.LastIndex(text, ")")+1:], "ORDER BY")
		if outcome := j.run(t, queries.Query{Text: text, Ordered: ordered}, options, nil); outcome != same {
			t.Errorf("%s\n%s", text, outcome)
		}
	}
}

func TestAnOffsetLeavesOutTheFirstRows(t *testing.T) {
	withTables(t, map[string]string{"t": "SELECT hash(i) % 1000003 AS a, i FROM range(200000) _(i)"}, func(j judge) {
		j.answersEach(t, locksteptest.Options{Ranks: 3}, `SELECT * FROM t ORDER BY a, i LIMIT 7 OFFSET 3
			SELECT * FROM t ORDER BY a, i OFFSET 123456 ROWS
			SELECT * FROM t ORDER BY a, i OFFSET 199998 LIMIT 5
			SELECT * FROM t WHERE i < 9 ORDER BY a, i LIMIT ALL OFFSET 50
			SELECT * FROM t ORDER BY a, i LIMIT 0 OFFSET 5
			SELECT count(*), count(DISTINCT i) FROM (SELECT i FROM t OFFSET 150000)
			SELECT count(*) FROM (SELECT i FROM t LIMIT 10 OFFSET 199995)
			SELECT * FROM (SELECT * FROM t ORDER BY a, i LIMIT 10 OFFSET 2) LIMIT 3 OFFSET 8
			SELECT * FROM (SELECT * FROM t ORDER BY a, i LIMIT 10 OFFSET 2) OFFSET 20
			SELECT * FROM (SELECT * FROM t ORDER BY a, i OFFSET 199990) WHERE i % 2 = 0
			WITH w AS (SELECT i FROM t OFFSET 100000) SELECT count(*) FROM w x JOIN w y USING (i)`)
	})
}

func TestAStarExcludesAndReplacesColumns(t *testing.T) {
	withTables(t, small, func(j judge) {
		for text := range strings.Lines(`SELECT * EXCLUDE (A, st, l) FROM t JOIN u USING (k)
			SELECT * EXCLUDE (u.a, st, l) FROM t JOIN u ON t.k = u.k
			SELECT u.* EXCLUDE a, t.s FROM t JOIN u USING (k)
			SELECT * EXCLUDE k FROM u FULL JOIN v USING (k)
			SELECT * REPLACE (-a AS A) FROM u ORDER BY a
			SELECT * REPLACE (-a AS a) FROM u ORDER BY a + 0
			SELECT * REPLACE k AS a FROM u WHERE a > 3
			SELECT * EXCLUDE (st, l, s, d, b) REPLACE (sum(a) AS a) FROM t GROUP BY ALL`) {
			j.expect(t, same, text)
		}
	})
}

func TestValuesAreATableAndASelectNeedsNoFrom(t *testing.T) {
	withTables(t, small, func(j judge) {
		var many []string
		for i := range 5000 {
			many = append(many, fmt.Sprintf("(%d, 'gene%d')", i, i%70))
		}
		lines := `SELECT 1 + 1, 'a' AS b
			SELECT count(*), max(2) WHERE false
			VALUES (1, 'a', NULL), (2.5, NULL, DATE '2024-02-29') ORDER BY 1 DESC
			SELECT count(*) FROM (VALUES (1), (NULL), ('3'))
			SELECT s, name FROM t LEFT JOIN (VALUES (1, 'one'), (2, 'two'), (2, 'deux')) n(k, name) USING (k) WHERE name IS DISTINCT FROM 'one'
			SELECT * FROM VALUES (1, 2), (30, 4) n(k) FULL JOIN v USING (k)
			WITH w(k) AS (VALUES (0), (3)) SELECT a FROM t WHERE k IN (SELECT k FROM w) AND a IN (VALUES (3), (4), (5)) UNION ALL SELECT 99 UNION ALL VALUES (7)
			SELECT g, sum(k) FROM (VALUES ` + strings.Join(many, ", ") + `) n(k, g) ANTI JOIN t USING (k) GROUP BY g`
		j.answersEach(t, locksteptest.Options{Ranks: 1}, lines)
		j.answersEach(t, locksteptest.Options{Ranks: 4}, lines)
		j.answersEach(t, locksteptest.Options{Ranks: 3, Exchange: lockstep.ExchangeStore}, lines)
	})
}

func TestListsAreMadeComparedAndWritten(t *testing.T) {
	withTables(t, map[string]string{"t": "SELECT i, [i % 3, i % 5] AS l, nullif('a;b' || i % 7, 'a;b3') AS s FROM range(20000) _(i)"}, func(j judge) {
		j.answersEach(t, locksteptest.Options{Ranks: 3}, `SELECT i, l FROM t WHERE l = [1, 2] OR l IN ([0, 0], [])
			SELECT count(*) FROM t WHERE l > [1] AND l <= [2, 1]
			SELECT i, string_split(s, ';'), [s, NULL], [l, [i]], ['x'], list_reverse_sort(l), list_sum(l) FROM t
			SELECT string_split(s, ';') AS parts, array_to_string(list_sort(list(DISTINCT i % 4)), '') FROM t WHERE list_contains(l, 1) GROUP BY ALL
			SELECT name, count(*) FROM t JOIN (VALUES ([1, 1], 'ones'), ([], 'none')) n(l, name) USING (l) GROUP BY name`)
	})
}

func TestRowsInParenthesesAreComparedAndCounted(t *testing.T) {
	agreesOnEach(t, `SELECT a FROM t WHERE (k, a) IN (SELECT k, a + 1 FROM u)
		SELECT (k, a) = (1, 0), (k, a) < (2, 9), (k, a) IN ((1, 0), (NULL, 9)), (k, a) NOT IN ((2, 3)) FROM u
		SELECT count(DISTINCT (k, a // 8)), count((k, a)) FROM u
		SELECT t.a FROM t JOIN u ON (t.k, t.a // 3) = (u.k, u.a // 3)`)
}

func TestOtherSpellingsOfClauses(t *testing.T) {
	agreesOnEach(t, `SELECT * FROM u NATURAL JOIN v
		SELECT * FROM t NATURAL LEFT JOIN u
		SELECT k, a FROM u UNION ALL BY NAME SELECT e, K FROM v UNION BY NAME SELECT 'x' AS s, 1 AS a
		SELECT k FROM t EXCEPT ALL SELECT k FROM u EXCEPT ALL SELECT 1
		SELECT nullif(k, 0) FROM t INTERSECT ALL (SELECT k FROM u UNION ALL SELECT k FROM u)
		SELECT count(*) FROM (SELECT 1 FROM range(10000) EXCEPT ALL SELECT 1 FROM t)
		WITH w AS MATERIALIZED (FROM t), x AS NOT MATERIALIZED (FROM w) SELECT n: a + 1, s.upper() FROM x
		SELECT a FROM t ORDER BY a OFFSET 1 ROW FETCH FIRST 2 ROWS ONLY
		SELECT k, percentile_cont(0.3) WITHIN GROUP (ORDER BY a), quantile_disc(a, [0.1, 0.9]) FILTER (k > 0) FROM t GROUP BY k
		SELECT approx_count_distinct(k), approx_quantile(a, 0) FROM t`)
}
