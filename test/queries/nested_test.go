package queries_test

import (
	"fmt"
	"strings"
	"testing"

	"lockstep/internal/engine/optimize"
	"lockstep/locksteptest"
)

var nested = map[string]string{
	"t": `SELECT i::INT AS a, (i % 3)::INT AS k, if(i = 7, NULL, [1, 2, NULL, 4, 2][1:i % 6]) AS l, ['x', 'y', 'z' || i][1:i % 4] AS f, MAP {'a': i, 'b' || i: 2} AS m, {'p': i, 'q': {'r': 'z'}} AS st,
		[{'s': 'n' || i % 2, 'g': [i, 1][1:i % 3], 'dp': i * 7 % 5}, NULL, {'s': 'c', 'g': NULL, 'dp': 3}][1:i % 4] AS g FROM range(12) _(i)`,
	"u": "SELECT i AS k, [i, i + 1] AS l FROM range(5) _(i)",
}

func agreesOnNested(t *testing.T, lines string) {
	withTables(t, nested, func(j judge) { j.agreesOnEach(t, lines) })
}

func TestAnUnnestInSelectGivesARowForEachElement(t *testing.T) {
	agreesOnNested(t, `SELECT a, unnest(l) FROM t
		SELECT unnest(l) + a, unnest(f), generate_subscripts(l, 1), unnest(l) FROM t
		SELECT unnest(g), unnest(g).s, l FROM t
		SELECT unnest(g, recursive := true), a + 1 AS b, b + 1 AS c FROM t
		SELECT unnest([l, l], recursive := true), unnest(st), unnest(st, recursive := true), st.* FROM t
		SELECT unnest(NULL) IS NULL, unnest([1, 2])
		SELECT k, unnest(list(a ORDER BY a)) FROM t GROUP BY k HAVING k > 0
		SELECT unnest(arg_max(st, a)) FROM t
		SELECT unnest(l) AS x, count(*) FROM t GROUP BY x
		SELECT DISTINCT unnest(f) FROM t
		SELECT count(*) FROM (SELECT unnest(l) FROM t)
		SELECT * FROM (SELECT a, unnest(l) AS x FROM t) WHERE x > 1 AND a < 9
		SELECT * FROM (SELECT a, unnest(l) AS x FROM t) JOIN u ON x = k
		SELECT a FROM t WHERE a IN (SELECT unnest(l) FROM u WHERE u.k = t.k)
		SELECT a, unnest(l) AS x FROM t ORDER BY x DESC, a LIMIT 7`)
}

func TestAnUnnestInFromJoinsARowWithItsOwnElements(t *testing.T) {
	agreesOnNested(t, `SELECT * FROM t, unnest(l)
		SELECT a, e.s, e.dp, unnest.s FROM t CROSS JOIN unnest(g) e
		SELECT a, c.s, x, n FROM t, unnest(g) AS _(c), unnest(c.g) WITH ORDINALITY AS y(x, n)
		SELECT a, x, n FROM t LEFT JOIN unnest(l) WITH ORDINALITY y(x, n) ON true
		SELECT a, x, n FROM t LEFT JOIN LATERAL unnest(l) WITH ORDINALITY y(x, n) ON x > k AND n < 5
		SELECT a, c.s, x FROM t LEFT JOIN unnest(g) _(c) ON true LEFT JOIN unnest(c.g) y(x) ON true
		SELECT a, x FROM t JOIN unnest(l) y(x) ON x > k WHERE x IN (SELECT k FROM u WHERE k > 1)
		SELECT a, u.k FROM t, u, unnest(t.l) y(x) WHERE x = u.k
		SELECT a, u.k, x FROM t, u, unnest(list_concat(t.l, u.l)) y(x) WHERE t.k = u.k
		SELECT a, u.l FROM t, unnest(l) y(x) LEFT JOIN u ON x = u.k + 1
		SELECT u.k, x FROM u LEFT JOIN (SELECT a, x FROM t, unnest(l) y(x)) ON a = u.k
		SELECT a, x, y FROM t, (SELECT unnest(l) AS x, unnest(f) AS y)
		SELECT a, b, n FROM t, LATERAL (SELECT a + 1 AS b), LATERAL (SELECT count(*) AS n FROM unnest(l) y(x) WHERE x < b)
		SELECT a, x, one FROM t LEFT JOIN (SELECT x, 1 AS one FROM unnest(l) y(x) ORDER BY x DESC LIMIT 2) ON true
		SELECT a, e.key, e.value FROM t, unnest(map_entries(m)) _(e)
		SELECT * FROM range(3), generate_series(1, 2), unnest(['a']) WITH ORDINALITY
		SELECT a, range FROM t, range(k)
		SELECT a FROM t JOIN unnest([1, 5]) y(a) USING (a)
		SELECT a, x FROM t, unnest(l) y(x) WHERE x = 2 AND f[1] = 'x'`)
}

func TestASubqueryOverARowsOwnListIsAValueOfThatRow(t *testing.T) {
	agreesOnNested(t, `SELECT a, (SELECT count(*) FROM unnest(l) y(x) WHERE x > k), (SELECT sum(x + a) + k FROM unnest(l) y(x)), (SELECT count(x) FROM unnest(l) y(x)) FROM t
		SELECT a FROM t WHERE EXISTS (SELECT 1 FROM unnest(g) y(c) WHERE c.dp > 2 AND NOT EXISTS (SELECT 1 FROM unnest(c.g) z(x) WHERE x = a))
		SELECT a, k IN (SELECT unnest(l)), k = ANY(l), k <> ALL(l), k < ANY(l), k >= ALL(SELECT x FROM unnest(l) y(x) WHERE x > 0), nullif(k, 1) = ANY(l) FROM t
		SELECT a, (SELECT c.s FROM unnest(g) y(c) WHERE c.dp = 3 AND c.s = 'c'), (SELECT x FROM unnest(l) y(x) ORDER BY x DESC LIMIT 1 OFFSET 1) AS second FROM t
		SELECT a, ARRAY(SELECT x + a FROM unnest(l) y(x) WHERE x > 1 ORDER BY x) AS v, ARRAY(SELECT DISTINCT x FROM unnest(l) y(x) ORDER BY 1 NULLS FIRST) AS w FROM t
		SELECT a, (SELECT count(DISTINCT x) + max(n) FILTER (x = 2) FROM unnest(l) WITH ORDINALITY y(x, n)) AS v, (SELECT string_agg(x, '-' ORDER BY x DESC) FROM unnest(f) y(x)) FROM t
		SELECT a, (SELECT sum(x * c.dp) FROM unnest(g) y(c), unnest(c.g) z(x)) AS v, (SELECT count(*) FROM unnest(g) y(c) LEFT JOIN unnest(c.g) z(x) ON true) AS w FROM t
		SELECT a, (SELECT count(*) FROM unnest(l) y(x) JOIN unnest([2, 4]) z(x) USING (x)) AS v, (SELECT max(x) FROM unnest(l) y(x) HAVING count(*) > 2) FROM t
		SELECT a, (SELECT max(x || y) FROM (SELECT unnest(l) AS x, unnest(f) AS y)) AS v FROM t
		SELECT l, (SELECT sum(x) FROM unnest(l) y(x)), sum((SELECT count(*) FROM unnest(f))) FROM t GROUP BY l
		SELECT k FROM u WHERE EXISTS (SELECT 1 FROM t WHERE t.k = u.k AND a = ANY(u.l))
		SELECT a FROM t WHERE a = ANY([1, 2]) OR a = ANY(SELECT k + 7 FROM u)
		SELECT list_transform(l, lambda x: x + k), m['a'], m.a, m['b3'], count(*) FROM t GROUP BY ALL
		SELECT list_filter(g, lambda c: c.dp > k), [c.g[1] FOR c IN g], l::BIGINT[], ARRAY[a, k] FROM t`)
}

// DuckDB happens to keep that order too, but does not promise it.
func TestAnAggregateOverARowsOwnListFollowsItsOrder(t *testing.T) {
	withTables(t, nested, func(j judge) {
		j.answers(t, "SELECT a, (SELECT list(-x) FROM unnest(l) y(x)) AS v, ARRAY(SELECT -x FROM unnest(l) y(x) LIMIT 2) AS w, list_transform(l, x -> -x) AS arrow FROM t",
			"SELECT a, nullif([-x FOR x IN l], []) AS v, coalesce([-x FOR x IN l[:2]], []) AS w, [-x FOR x IN l] AS arrow FROM t")
		j.answersEach(t, locksteptest.Options{Ranks: 1}, "SELECT a, (SELECT regr_slope(x, n) FROM unnest(l) WITH ORDINALITY y(x, n) HAVING count(*) > 1) AS v FROM t")
	})
}

func TestAConditionFailsOnNoRowThatHasNoElements(t *testing.T) {
	withTables(t, nested, func(j judge) {
		j.answers(t, "SELECT a, x FROM t, unnest(l) y(x) WHERE 6 // (a % 6) > 1", "SELECT a, x FROM t, unnest(l) y(x) WHERE a % 6 < 4")
	})
}

func TestLongListsAreUnnestedInLittleMemory(t *testing.T) {
	tables := map[string]string{"t": "SELECT i AS a, repeat('x', 2000) || i AS wide, [{'s': 's' || j, 'dp': (i + j) % 50} FOR j IN range(3000)] AS g FROM range(40) _(i)"}
	withTables(t, tables, func(j judge) {
		j.answersEach(t, locksteptest.Options{Ranks: 2, Memory: 64 << 20}, `SELECT c.s, max(wide), sum(c.dp) FROM t, unnest(g) _(c) WHERE c.dp < 3 GROUP BY ALL
			SELECT a, list_sum([g[i].dp FOR i IN range(1, 3000)]), len(list_filter(g, lambda c: c.dp > a)) FROM t`)
		_, err := j.start(t, "SELECT len(range(a * 1000000000)) FROM t", locksteptest.Options{Ranks: 1}).Wait()
		if !strings.Contains(fmt.Sprint(err), "give the workers more memory") {
			t.Errorf("a list of billions: %v", err)
		}
	})
}

func TestOnlyTheMembersOfElementsThatAreUsedAreRead(t *testing.T) {
	withTables(t, nested, func(j judge) {
		const s, g, dp = "[0 0 0]", "[0 0 1]", "[0 0 2]"
		for text, want := range map[string]string{
			"SELECT c.dp FROM t, unnest(g) _(c)":                                                  dp,
			"SELECT count(*) FROM t, unnest(g) _(c)":                                              s,
			"SELECT c.s, st.p FROM t, unnest(g) _(c) WHERE c.dp > 1":                              "[0 0] [1 0 0] [1 0 2]",
			"SELECT (SELECT max(c.g[1]) FROM unnest(g) _(c) WHERE c.dp > 1) FROM t":               g + " " + dp,
			"SELECT sum(len(list_filter(g, lambda c: len(c.g) > 1))) FROM t":                      "[0 0 1 0]",
			"SELECT count(*) FROM t WHERE EXISTS (SELECT 1 FROM unnest(g) _(c) WHERE c.s = 'n1')": s,
			"SELECT g, c.dp FROM t, unnest(g) _(c)":                                               "",
			"SELECT list_filter(g, lambda c: c.dp > 1) FROM t":                                    "",
			"SELECT [c.dp + y.a FOR c IN x.g] AS v FROM t x JOIN t y ON x.a = y.k + 1":            "",
		} {
			bound, err := j.bind(text)
			must(t, err)
			result, err := optimize.Plan(bound, j.schemas, func(scans []*optimize.Scan) error {
				for _, s := range scans {
					s.Rows, s.FieldBytes = 12, func(int) float64 { return 8 }
				}
				return nil
			})
			if must(t, err); fmt.Sprint(result.Scans[0].Members) != "["+want+"]" {
				t.Errorf("%s reads %v, not %s", text, result.Scans[0].Members, want)
			}
			j.answersEach(t, locksteptest.Options{Ranks: 2}, text)
		}
	})
}
