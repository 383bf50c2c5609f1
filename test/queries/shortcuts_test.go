package queries_test

import (
	"strings"
	"testing"

	"lockstep/locksteptest"
	"lockstep/test/duck"
	"lockstep/test/queries"
)

// These are for the ways that the engine takes only with large tables, which drawn queries do not have.

// measured compares a query's answer with DuckDB's, and returns its steps and how many rows it has read of a table.
func (j judge) measured(t *testing.T, text, table string) (steps, rows float64) {
	t.Helper()
	job := j.start(t, text, locksteptest.Options{Ranks: 3})
	result, err := job.Wait()
	must(t, err)
	if err := j.checkOutput(queries.Query{Text: text}, "FROM "+duck.Table(job.Out)); err != nil {
		t.Errorf("%s\n%v", text, err)
	}
	for _, input := range result.Notes["inputs"].([]any) {
		if input := input.(map[string]any); input["table"] == table {
			pruned, _ := input["rows_pruned"].(float64)
			rows += input["rows"].(float64) - pruned
		}
	}
	return result.Notes["steps_done"].(float64), rows
}

// The first conjuncts drop few rows, so the filter changes their order as it goes. Only that on k keeps the cast from a bad row.
func TestAFilterGivesTheSameRowsInWhateverOrderItTests(t *testing.T) {
	withTables(t, map[string]string{"t": `SELECT i, nullif(hash(i) % 50, 7)::INT AS a, nullif(hash(i, 1) % 50, 9)::INT AS b, (hash(i, 2) % 9)::BIGINT - 4 AS k,
		if(k = 0, 'x', k::VARCHAR) AS s, nullif(['red', 'green', 'a long name'][1 + i % 3], if(i > 200000, 'red', '')) AS c FROM range(300000) _(i)`}, func(j judge) {
		for condition := range strings.Lines(`a < 49 AND c <> 'green' AND b >= a AND i % 1000 < 3
			a <> b AND k <> 0 AND s::INT = 3 AND b = 1
			c = 'red' AND a < 5 OR c LIKE 'a%' AND (b = a OR k < i - 299990) OR a IS NULL
			a = 3 AND c = 'red' AND b < 9 OR c = 'red' AND a = 3 AND k > 2
			a > b
			k = 0 OR s::INT > 3 OR NOT (a > b OR c = 'green')`) {
			j.answersEach(t, locksteptest.Options{Ranks: 1}, "SELECT c, count(*), sum(i), sum(a) FROM t WHERE "+strings.TrimSpace(condition)+" GROUP BY c")
		}
	})
}

// big has five row groups, in the order of k, d and s. The keys of small are in the first, but for one in the fourth.
func TestTheKeysOfASmallTableRuleOutRowGroups(t *testing.T) {
	const all, group = 600_000, 122_880
	withTables(t, map[string]string{
		"big":   "SELECT nullif(i // 10, 5)::INT AS k, DATE '1900-01-01' + (i // 10)::INT AS d, printf('%07d', i // 10) AS s, i FROM range(600000) _(i)",
		"small": "SELECT nullif(if(i = 0, 40000, i), 8) AS k, DATE '1900-01-01' + k::INT AS d, printf('%07d', k) AS s, i % 2 AS odd FROM range(20) _(i)",
	}, func(j judge) {
		for text, want := range map[string]float64{
			"SELECT count(*), sum(i) FROM big JOIN small USING (k)":                                                    2 * group,
			"SELECT sum(i) FROM big WHERE d IN (SELECT d FROM small WHERE odd = 1) AND i > 3":                          group,
			"SELECT s, n FROM small LEFT JOIN (SELECT s, count(*) AS n FROM big GROUP BY s) USING (s)":                 2 * group,
			"SELECT count(*) FROM big JOIN small USING (k) WHERE odd > i % 1 AND small.s LIKE '%x'":                    0,
			"SELECT count(*), count(odd) FROM big LEFT JOIN small USING (k)":                                           all,
			"SELECT count(*) FROM big ANTI JOIN small USING (k)":                                                       all,
			"SELECT count(*) FROM (FROM big ORDER BY i DESC LIMIT 9) JOIN small USING (k)":                             all,
			"SELECT count(*) FROM big JOIN (SELECT -k AS k FROM small UNION ALL SELECT 59999) USING (k)":               all,
			"SELECT count(*) FROM small a LEFT JOIN small b ON a.k = b.k + 1 JOIN big ON big.k = coalesce(b.k, 59999)": all,
		} {
			if _, rows := j.measured(t, text, "big"); rows != want {
				t.Errorf("%s\nreads %.0f rows of big, and not %.0f", text, rows, want)
			}
		}
		// The two uses are alike but for the row groups that are left of them.
		j.measured(t, `WITH w AS (SELECT k, count(*) AS n FROM big GROUP BY k)
			SELECT sum(n) FROM w JOIN small USING (k) WHERE odd = 1 UNION ALL SELECT sum(n) FROM w JOIN small USING (k) WHERE odd = 0`, "big")
	})
}

func TestWhatIsPlannedAlikeIsComputedOnce(t *testing.T) {
	withTables(t, small, func(j judge) {
		const with = "WITH w AS (SELECT k, sum(a) AS n FROM t GROUP BY k) "
		once, _ := j.measured(t, with+"SELECT * FROM w x JOIN w y ON x.n < y.n JOIN w z ON y.n < z.n", "")
		apart, _ := j.measured(t, with+"SELECT * FROM w x JOIN w y ON x.n < y.n JOIN w z ON y.n < z.n WHERE y.k > 0 AND z.k > 1", "")
		if once >= apart {
			t.Errorf("it takes %.0f steps, and %.0f with a filter for each use", once, apart)
		}
		const depth = 5
		text := "SELECT k FROM t WHERE a = 1"
		for range depth {
			text = "SELECT k FROM t WHERE a = 2 OR k NOT IN (" + text + ")"
		}
		if steps, _ := j.measured(t, text, ""); steps > 4*depth {
			t.Errorf("NOT IN takes %.0f steps at a depth of %d", steps, depth)
		}
		j.measured(t, "SELECT max(a) FROM t UNION ALL SELECT max(a) FROM u UNION ALL SELECT max(B) FROM t UNION ALL SELECT max(a) FROM t WHERE k = 1", "")
	})
}

// The kept side has rows that are alike, NULLs in its key and in its bounds, and both zeros. With so little memory, holding the other side would spill.
func TestAnOuterJoinWithAConditionHoldsItsSmallerSide(t *testing.T) {
	withTables(t, map[string]string{
		"calls": "SELECT i, nullif(i % 5, 4) AS chrom, nullif(hash(i) % 100000, 3)::INT AS pos FROM range(150000) _(i)",
		"genes": "SELECT i AS gene, nullif(i // 2 % 7, 2) AS chrom, nullif(i // 2 * 900 % 120000, 1800)::INT AS start, [0.0, -0.0::DOUBLE][1 + i % 2] AS zero FROM range(300) _(i)",
	}, func(j judge) {
		for text := range strings.Lines(`SELECT gene, count(i), count(*) FROM genes g LEFT JOIN calls c ON g.chrom = c.chrom AND pos BETWEEN start AND start + 9 GROUP BY gene
			SELECT gene, i FROM calls c RIGHT JOIN genes g ON pos < start - 119000
			SELECT count(gene), count(i), count(*) FROM genes g FULL JOIN calls c ON g.chrom = c.chrom AND abs(pos - start) < 2
			SELECT gene, i FROM genes g LEFT JOIN calls c ON g.chrom = c.chrom AND pos BETWEEN start AND start + 9 AND pos / zero > 0`) {
			job := j.start(t, text, locksteptest.Options{Ranks: 2, Memory: scarceMemory})
			result, err := job.Wait()
			must(t, err)
			if err := j.checkOutput(queries.Query{Text: text}, "FROM "+duck.Table(job.Out)); err != nil {
				t.Errorf("%s\n%v", text, err)
			}
			if spilled := result.Notes["spilled"].(map[string]any)["rows"]; spilled != 0.0 {
				t.Errorf("%s\nspills %v rows", text, spilled)
			}
		}
	})
}

// Neighbours are alike in some columns and not in others, and some differ only in being NULL.
func TestRunsOfRowsFindTheirGroups(t *testing.T) {
	withTables(t, map[string]string{"t": `SELECT i, (i // 7 % 9000)::INT AS a, if(i // 5 % 4 = 0, NULL, i // 600 % 2) AS b, 'a long name ' || (i // 11 % 3000) AS s,
		[0.0, -0.0::DOUBLE, 'nan'::DOUBLE, NULL][1 + i // 9 % 4] AS f FROM range(100000) _(i)`}, func(j judge) {
		j.answersEach(t, locksteptest.Options{Ranks: 2}, `SELECT a, b, sum(i) FROM t GROUP BY ALL
			SELECT s, a // 2 AS half, sum(i) FROM t WHERE i % 4 > 0 GROUP BY ALL
			SELECT a, count(*), sum(i) FROM t GROUP BY a, f
			SELECT name, count(*), sum(i) FROM t JOIN (SELECT i // 2 AS k, nullif('a name ' || i % 9001, 'a name 7') AS name FROM t WHERE i < 20000) ON k = i * 7919 % 10000 GROUP BY ALL
			SELECT b, a % 3 AS c, count(DISTINCT s), sum(i), avg(a) FROM t GROUP BY ROLLUP (b, c)
			SELECT b, count(DISTINCT a), sum(DISTINCT a) FROM t WHERE i < 0 GROUP BY ROLLUP (b)`)
	})
}

func TestAListThatAllRowsHaveIsUnfoldedAsItWas(t *testing.T) {
	withTables(t, small, func(j judge) {
		const lines = `SELECT a, (SELECT list(s ORDER BY a) FROM t)[a], len((SELECT list(k) FROM u)) FROM t
			SELECT a FROM t WHERE list_contains((SELECT list(K) FROM u), a)
			SELECT a, (SELECT l FROM t WHERE a = 3) AS one, (SELECT l FROM t WHERE a < 0) AS none FROM u
			SELECT e, x FROM v, unnest((SELECT [{'f': [-0.0::DOUBLE, NULL], 's': 'a' || chr(1) || max(s), 'd': min(d), 'n': sum(a) * -1.5}, NULL] FROM t)) AS _(x)`
		j.answersEach(t, locksteptest.Options{Ranks: 2}, lines)
	})
}

// few is joined first with the table that the text joins to many. Each has NULL keys, keys twice, and keys that the others lack.
func TestAJoinMayGoToATableWithEqualKeys(t *testing.T) {
	withTables(t, map[string]string{
		"many":  "SELECT i, nullif(i % 90, 3) AS k, i % 2 AS j FROM range(9000) _(i)",
		"few":   "SELECT nullif(i // 2 * 3, 9) AS k, i // 5 % 2 AS j FROM range(70) _(i)",
		"other": "SELECT nullif(i // 2 * 2, 6) AS k, i // 3 % 2 AS j, i AS x FROM range(200) _(i)",
	}, func(j judge) {
		j.answersEach(t, locksteptest.Options{Ranks: 2}, `SELECT i, x FROM many JOIN few USING (k, j) LEFT JOIN other USING (k, j) WHERE coalesce(x, 0) < 50
			SELECT i, x FROM many m LEFT JOIN other o USING (k, j) JOIN few f ON f.k = m.k
			SELECT i FROM many m ANTI JOIN other o USING (k) JOIN few f ON f.k = m.k
			SELECT i, f.j FROM many m LEFT JOIN few f ON f.k = m.k SEMI JOIN other o ON o.k = m.k`)
	})
}
