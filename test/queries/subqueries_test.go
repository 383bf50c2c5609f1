package queries_test

import (
	"fmt"
	"strings"
	"testing"

	"lockstep"
	"lockstep/locksteptest"
)

// agreesOnEach compares each line with DuckDB: its tree, its plan, and its output on one worker and on several.
func agreesOnEach(t *testing.T, lines string) {
	withTables(t, small, func(j judge) { j.agreesOnEach(t, lines) })
}

func (j judge) agreesOnEach(t *testing.T, lines string) {
	for text := range strings.Lines(lines) {
		if !strings.Contains(text, "ORDER BY") {
			j.expect(t, same, text)
		}
	}
	if !t.Failed() {
		j.answersEach(t, locksteptest.Options{Ranks: 1}, lines)
		j.answersEach(t, locksteptest.Options{Ranks: 3}, lines)
		j.answersEach(t, locksteptest.Options{Ranks: 2, Exchange: lockstep.ExchangeStore}, lines)
	}
}

func TestAJoinNeedsNoEquality(t *testing.T) {
	agreesOnEach(t, `SELECT t.a, u.a FROM t, u
		SELECT count(*) FROM t CROSS JOIN u, v
		SELECT t.a, u.a, e FROM t, v, u WHERE t.k = u.k AND e < t.a
		SELECT t.a, u.a FROM t LEFT JOIN u ON t.a BETWEEN u.a AND u.k + 2
		SELECT t.a, u.a FROM t FULL JOIN u ON t.a > u.a + 5
		SELECT t.a, u.a FROM t RIGHT JOIN u ON t.a = u.a OR t.k = u.k
		SELECT a FROM t ANTI JOIN v ON v.k > t.a
		SELECT a FROM t SEMI JOIN v ON e > 0
		SELECT a, e FROM t LEFT JOIN v ON false
		SELECT t.a, u.a FROM t, u WHERE (t.k = u.k AND t.a > 7) OR (u.a < 4 AND u.k = t.k)
		SELECT t.a, u.a FROM t LEFT JOIN u ON t.k = u.k OR (t.k = u.k AND t.a > 7)`)
}

func TestASubqueryStandsForAValue(t *testing.T) {
	agreesOnEach(t, `SELECT a FROM t WHERE a > (SELECT avg(a) FROM u)
		SELECT a, (SELECT max(a) FROM u), (SELECT a FROM u WHERE k = 2), (SELECT a FROM u WHERE k = 99), (SELECT 1), (SELECT NULL) + a n FROM t
		SELECT (SELECT count(*) FROM t), (SELECT st FROM t WHERE a = 3), (SELECT l FROM t WHERE a = 3), ((SELECT 1) UNION (SELECT 1)) AS one
		SELECT a, (SELECT count(*) FROM v WHERE v.k = u.k), (SELECT count(*) + 1 FROM v WHERE v.k = u.k HAVING count(*) < 1) FROM u
		SELECT a, (SELECT e FROM v WHERE v.k = t.k AND t.a > 3), (SELECT 7 FROM v WHERE v.k = t.k) FROM t
		SELECT a, (SELECT DISTINCT x.k FROM t x WHERE x.k = u.k) FROM u
		SELECT a, (SELECT s FROM t WHERE t.k = u.k ORDER BY b LIMIT 1), (SELECT s FROM t ORDER BY b DESC LIMIT 1) FROM u
		SELECT a, (SELECT sum(a) FROM t WHERE t.k = u.k GROUP BY a // 6 ORDER BY count(*), 1 DESC LIMIT 1) FROM u
		SELECT a FROM t WHERE a = (SELECT max(a) FROM t x WHERE x.k = t.k)
		SELECT a FROM t WHERE b > 12 AND a = (SELECT max(a) FROM t x WHERE x.k = t.k)
		SELECT a FROM t WHERE (SELECT count(*) FROM u WHERE (u.k = t.k AND u.a > 3) OR (u.k = t.k AND u.a < 1)) = 0
		SELECT k, sum(a), (SELECT e FROM v WHERE v.k = t.k) FROM t GROUP BY k HAVING sum(a) > (SELECT sum(a) / 5 FROM t)
		SELECT sum((SELECT max(e) + 1 FROM v WHERE v.k = t.k)), (SELECT min(a) FROM u) FROM t WHERE a > 99
		SELECT (SELECT count(*) FROM u WHERE u.k = t.k) n, count(*) FROM t WHERE n < 5 GROUP BY ALL
		SELECT a, (SELECT count(*) + (SELECT max(k) FROM v) FROM t WHERE t.k = u.k AND t.a > (SELECT min(e) FROM v WHERE v.k = t.k)) FROM u
		SELECT t.a, u.a FROM t LEFT JOIN u ON t.k = u.k AND u.a > (SELECT min(k) FROM v) AND t.a IN (SELECT k FROM v)
		SELECT (SELECT a FROM t WHERE t.a // 2 = x.k) FROM (VALUES (77)) x(k)
		SELECT (SELECT count(*) FROM t JOIN u USING (k) LEFT JOIN v w ON w.e = t.a, (SELECT * FROM v) y CROSS JOIN v), (WITH w AS (SELECT 1 AS x) SELECT w.* FROM w EXCEPT SELECT 2)
		SELECT a FROM t ORDER BY (SELECT max(e) + max(k) FROM v WHERE v.k = t.k), a`)
}

func TestASubqueryOfSeveralRowsFailsTheJob(t *testing.T) {
	withTables(t, small, func(j judge) {
		for _, text := range []string{"SELECT a FROM t WHERE a = (SELECT k FROM v)", "SELECT (SELECT k FROM t WHERE t.k = u.k) FROM u"} {
			if _, err := j.start(t, text, locksteptest.Options{Ranks: 3}).Wait(); !strings.Contains(fmt.Sprint(err), "stands for one value") || !j.fails(text) {
				t.Errorf("%s: %v", text, err)
			}
		}
	})
}

func TestInAndExistsAreValuesWithTheirNulls(t *testing.T) {
	agreesOnEach(t, `SELECT a FROM t WHERE k NOT IN (SELECT k FROM u)
		SELECT a FROM u WHERE k NOT IN (SELECT k FROM v)
		SELECT a, a IN ((SELECT max(k) FROM v), 3) x, a NOT IN ((SELECT min(k) FROM v) + 1) y FROM u
		SELECT a, a IN (((SELECT k FROM v))) x, a IN ((SELECT k FROM v) UNION (SELECT 3) ORDER BY 1 LIMIT 2) y FROM u
		SELECT a FROM u WHERE k NOT IN (SELECT k FROM v WHERE e > 5)
		SELECT a FROM u WHERE k NOT IN (SELECT nullif(a, 4) FROM t WHERE t.k = u.a // 4)
		SELECT a FROM u WHERE k NOT IN (SELECT nullif(a, 4) FROM t WHERE t.a < u.a)
		SELECT a FROM u WHERE k NOT IN (SELECT max(a) FROM t WHERE t.k = u.a)
		SELECT k IN (SELECT k FROM v), k NOT IN (SELECT k FROM v WHERE false), a IN (SELECT k FROM u), NULL IN (SELECT 1) FROM u
		SELECT k, k IN (SELECT nullif(a, 4) FROM t WHERE t.k = u.a // 4), k IN (SELECT count(*) FROM t WHERE t.k = u.k HAVING min(a) > 1) FROM u
		SELECT a FROM t WHERE a = 1 OR a IN (SELECT k FROM v) OR NOT EXISTS (SELECT * FROM u WHERE u.k = t.k)
		SELECT EXISTS (SELECT * FROM v), EXISTS (SELECT 1 FROM v WHERE e > 1), EXISTS (SELECT 1 FROM v WHERE u.a > 3) FROM u
		SELECT a FROM t WHERE EXISTS (SELECT 1 FROM v) AND EXISTS (SELECT 1 FROM u WHERE u.a < t.a)
		SELECT k, count(*) FROM t GROUP BY k HAVING sum(a) IN (SELECT a FROM u) OR EXISTS (SELECT 1 FROM v WHERE v.k = t.k + 5)
		SELECT a, a NOT IN (SELECT k FROM v ORDER BY k LIMIT 2) FROM t`)
}

func TestSetOperationsTakeNullsAsEqual(t *testing.T) {
	agreesOnEach(t, `SELECT k FROM t UNION SELECT k FROM u UNION DISTINCT SELECT NULL ORDER BY k DESC LIMIT 4
		SELECT k FROM u INTERSECT SELECT nullif(k, 0) FROM t
		SELECT k, 'a' FROM u EXCEPT SELECT nullif(k, 0), 'a' FROM t
		SELECT k FROM t UNION ALL SELECT k FROM t INTERSECT SELECT k FROM v
		SELECT a FROM t EXCEPT SELECT k FROM u EXCEPT SELECT k FROM v UNION ALL SELECT 7 UNION SELECT 1.5 UNION ALL SELECT 7
		SELECT a FROM t UNION SELECT 1.5 UNION SELECT s FROM t
		SELECT a FROM t UNION SELECT 1.5 UNION ALL SELECT s FROM t
		SELECT a FROM t UNION ALL SELECT 1.5 UNION SELECT s FROM t
		SELECT count(*) FROM ((SELECT st, l FROM t) INTERSECT (SELECT st, l FROM t WHERE k = 1))`)
}

func TestGroupingSetsEachGiveTheirGroups(t *testing.T) {
	agreesOnEach(t, `SELECT k, a // 6, sum(b), count(*), GROUPING(k, a // 6) FROM t GROUP BY ROLLUP (k, a // 6)
		SELECT k, a > 5 AS big, avg(a), count(DISTINCT k), median(a) FILTER (a > 2), count(*), grouping_id(k) FROM u GROUP BY CUBE (1, big)
		SELECT k, avg(a), avg(a * 0.37) FILTER (k > 1), avg(a::FLOAT), avg(nullif(k, 2)) FROM u GROUP BY ROLLUP (k)
		SELECT k, count(*), max(s) FROM t WHERE a > 99 GROUP BY ROLLUP (k)
		SELECT k, count(*), avg(1), list(a ORDER BY a) FROM t WHERE a > 99 GROUP BY GROUPING SETS ((), k, ())
		SELECT k, s, d, min(a) FROM t GROUP BY k, GROUPING SETS ((s, d), (k), ROLLUP ((s, k), d))
		SELECT k FROM u GROUP BY ROLLUP (k) HAVING k IS NULL
		SELECT count(*) FROM t GROUP BY ()
		SELECT k, GROUPING(k) FROM t GROUP BY (k, s), (a + 1) * 2
		SELECT k, (SELECT e FROM v WHERE v.k = t.k) FROM t GROUP BY ROLLUP (k)
		SELECT k, sum(a) FROM u GROUP BY ROLLUP (k) ORDER BY GROUPING(k) DESC, k`)
}

// The tables are large enough for the subquery's rows to be reduced to the outer query's keys.
func TestASubqueryThatSkipsUnwantedKeysKeepsItsAnswer(t *testing.T) {
	tables := map[string]string{
		"facts": "SELECT nullif(i % 5000, 7) AS k, hash(i) % 1000 AS x FROM range(1200000) _(i)",
		"parts": "SELECT nullif(i, 107) AS k, i % 100 AS j, CASE WHEN i % 100 = 7 THEN '1' ELSE 'a' END AS s FROM range(6000) _(i)",
	}
	withTables(t, tables, func(j judge) {
		j.answersEach(t, locksteptest.Options{Ranks: 3}, `SELECT k, (SELECT count(*) FROM facts f WHERE f.k = p.k) FROM parts p WHERE j = 7 AND s::INT = 1
			SELECT count(*) FROM facts f JOIN parts p USING (k) WHERE j = 8 AND x > (SELECT avg(x) FROM facts WHERE k = f.k)
			SELECT count(n) FROM parts a LEFT JOIN (SELECT k FROM parts WHERE j = 8) b USING (k) JOIN (SELECT k, sum(x) n FROM facts GROUP BY k) g ON g.k = a.k
			SELECT count(n) FROM (SELECT k FROM parts WHERE j = 8) RIGHT JOIN (SELECT k, sum(x) n FROM facts GROUP BY k) USING (k)`)
	})
}

func TestAnExistsByOneComparisonNeedsOnlyTheExtremes(t *testing.T) {
	const table = "SELECT nullif(i %% 4, 3) AS c, if(c = 2, 50, nullif(i * %d %% %d, 40)) AS x, x::VARCHAR AS s, if(x = 9, 'nan'::DOUBLE, x) AS f FROM range(%d) _(i)"
	withTables(t, map[string]string{"a": fmt.Sprintf(table, 1, 101, 404), "b": fmt.Sprintf(table, 3, 61, 300)}, func(j judge) {
		for _, condition := range []string{"a.x < b.x", "b.x <= a.x - 30", "b.s > a.s AND a.c = 1", "a.f >= b.f", "a.f < b.f", "a.x <> b.x", "a.x > b.x AND b.x > 999"} {
			for _, kind := range []string{"SEMI JOIN b ON ", "ANTI JOIN b ON a.c = b.c AND "} {
				j.answers(t, "SELECT * FROM a "+kind+condition, "SELECT * FROM a "+kind+condition)
			}
		}
	})
}

// The outer rows repeat, and have NULLs and both zeros.
func TestASubqueryMayCompareWithTheOuterQueryInAnyWay(t *testing.T) {
	withTables(t, map[string]string{
		"calls": "SELECT i, nullif(i % 4, 3) AS chrom, nullif(i * 37 % 200, 74)::INT AS pos, 's' || i % 5 AS s FROM range(300) _(i)",
		"genes": "SELECT i AS gene, nullif(i // 2 % 5, 2) AS chrom, nullif(i // 2 * 11, 33)::INT AS start, [0.0, -0.0::DOUBLE][1 + i % 2] AS zero FROM range(40) _(i)",
	}, func(j judge) {
		const within = "FROM calls c WHERE c.chrom = g.chrom AND pos BETWEEN start AND start + 30"
		j.agreesOnEach(t, strings.ReplaceAll(`SELECT *, (SELECT count(*) @) AS n, (SELECT max(s) @ AND gene > 3) AS m FROM genes g
			SELECT gene, (SELECT count(*) FROM calls WHERE pos < start OR start IS NULL) AS n FROM genes WHERE gene % 3 > 0
			SELECT gene FROM genes g WHERE gene < (SELECT count(DISTINCT s) * 5 @) AND gene NOT IN (SELECT max(i) % 9 @ GROUP BY s)
			SELECT gene, (SELECT i FROM calls c WHERE c.chrom = g.chrom AND pos >= start ORDER BY pos, i LIMIT 1) AS next FROM genes g
			SELECT gene, EXISTS (SELECT 1 @) AS has, gene IN (SELECT nullif(i % 40, 1) @) AS among, (SELECT DISTINCT c.chrom @) AS one FROM genes g
			SELECT gene, (SELECT sum(i) @ HAVING count(*) > 9) AS n FROM genes g WHERE gene = 1 OR NOT EXISTS (SELECT 1 @ AND s = 's1' AND i < 99)
			SELECT chrom, sum((SELECT count(*) @)) AS n FROM genes g GROUP BY chrom
			SELECT chrom, (SELECT count(*) @) AS n FROM (SELECT chrom, min(start) AS start FROM genes GROUP BY chrom) g
			WITH w AS (SELECT gene, (SELECT count(*) @) AS n FROM (FROM genes ORDER BY gene LIMIT 9) g) SELECT a.gene, b.n FROM w a JOIN w b ON a.n = b.gene + 9
			SELECT gene, (SELECT count(*) @ AND i > (SELECT min(gene) * 9 FROM genes o WHERE o.start > c.pos)) AS n FROM genes g`, "@", within))
		j.answers(t, "SELECT sum((SELECT count(*) FROM calls WHERE (pos + 1) / zero > 0)) FROM genes", "SELECT 20 * count(pos) FROM calls")
		// The domain reads fewer columns of the window's rows, by which its ties would go another way.
		j.answers(t, `SELECT count(*), sum(gene) FROM (SELECT -gene AS gene, start, row_number() OVER () AS n FROM genes)
			WHERE (SELECT count(*) FROM calls WHERE i < n + coalesce(start, 0) * 0) = n`, "SELECT 40, -780")
	})
}

func TestCornersOfUnequalCorrelations(t *testing.T) {
	agreesOnEach(t, `SELECT k, (SELECT count(*) FROM t WHERE t.a < u.K) AS n FROM u
		SELECT a, (SELECT count(*) FROM u WHERE u.a < t.a) AS n FROM t WHERE n > 2 AND a NOT IN (SELECT k FROM v)
		SELECT (SELECT count(*) FROM u WHERE u.a < t.a) AS n, count(*) FROM t GROUP BY ALL
		SELECT a, sum((SELECT max(u.a) FROM u WHERE u.a < t.st.Y.year AND t.s <> 'x' || u.K)) OVER (PARTITION BY k) AS n FROM t
		SELECT a, e, (SELECT min(x.d) FROM t x WHERE x.d > t.d + e::INT) AS next FROM t LEFT JOIN v USING (k)
		SELECT y.x, (SELECT count(*) FROM u WHERE u.a > y.x) AS n FROM t, unnest(l) AS _(y)
		SELECT a, (SELECT a FROM u WHERE u.a > t.a AND u.a < t.a + 3) AS one, (SELECT avg(a) FROM u WHERE u.a <> t.B) AS mean FROM t
		SELECT k FROM (SELECT k FROM t UNION SELECT k FROM v) w WHERE EXISTS (SELECT 1 FROM u WHERE u.a > w.k GROUP BY a % 2 HAVING count(*) > 2)
		SELECT a FROM t WHERE EXISTS (SELECT 1 FROM u WHERE u.K = t.k AND (SELECT count(*) FROM v WHERE v.k < u.a) > 1)
		SELECT a, (SELECT count(*) FROM u WHERE u.a < t.a) AS n FROM t WHERE false`)
}
