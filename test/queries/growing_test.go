package queries_test

import (
	"fmt"
	"strings"
	"testing"

	"lockstep/locksteptest"
	"lockstep/test/duck"
	"lockstep/test/queries"
)

// spilledRows requires that a query on small workers has DuckDB's answer, and returns how many rows it has spilled.
func (j judge) spilledRows(t *testing.T, q queries.Query, o locksteptest.Options) (rows float64) {
	t.Helper()
	outcome := j.run(t, q, o, func(job *locksteptest.Job) {
		result, _ := job.Wait()
		spilled, _ := result.Notes["spilled"].(map[string]any)
		rows, _ = spilled["rows"].(float64)
	})
	if outcome != same {
		t.Errorf("%.200s: %s", q.Text, outcome)
	}
	return rows
}

func TestASortDividesRowsThatItsFirstSamplesCannotTellApart(t *testing.T) {
	withTables(t, map[string]string{
		"alike": "SELECT i AS k, repeat(md5((i % 2)::VARCHAR), 2000) AS s FROM range(200) _(i)",
		"rare":  "SELECT if(i % 500 = 7, 7, i) AS k, if(i % 500 = 7, repeat(md5('x'), 1000), '') AS s FROM range(40000) _(i)",
	}, func(j judge) {
		j.spilledRows(t, queries.Query{Text: "SELECT k FROM alike ORDER BY s, k", Ordered: true}, locksteptest.Options{Ranks: 1, Memory: scarceMemory})
		j.spilledRows(t, queries.Query{Text: "SELECT * FROM rare ORDER BY k", Ordered: true}, locksteptest.Options{Ranks: 2, Memory: scarceMemory})
	})
}

func TestGroupsOfManySumsDoNotSpillOnceForEachRow(t *testing.T) {
	const rows = 9000
	withTables(t, map[string]string{"t": fmt.Sprintf("SELECT nullif(hash(i) %% 600, 0)::INT AS k, (i %% 9 / 4)::FLOAT AS x, (i %% 60)::INT AS g FROM range(%d) _(i)", rows)}, func(j judge) {
		text := "SELECT k" + each(60, ", sum(x) FILTER (WHERE g = %[1]d) c%[1]d", "") + " FROM t GROUP BY k"
		if spilled := j.spilledRows(t, queries.Query{Text: text}, locksteptest.Options{Ranks: 2, Memory: scarceMemory}); spilled > rows/2 {
			t.Errorf("it spilled %v rows", spilled)
		}
	})
}

// each formats the numbers below n.
func each(n int, format, between string) string {
	texts := make([]string, n)
	for i := range texts {
		texts[i] = fmt.Sprintf(format, i)
	}
	return strings.Join(texts, between)
}

func TestLongListsOfEveryFormHaveAllTheirItems(t *testing.T) {
	withTables(t, map[string]string{"t": `SELECT nullif(i, 5) AS k, i || '"\é' AS s, (i / 4)::DECIMAL(9, 2) AS x, DATE '2000-01-01' + i::INT AS d FROM range(3000) _(i)`}, func(j judge) {
		for _, condition := range []string{
			"k IN (" + each(600, "%d1", ",") + ", 99999999999, -1, x)",
			"k NOT IN (" + each(600, "%d", ",") + ", NULL)",
			"s IN (" + each(600, `'%d"\é'`, ",") + ", '')",
			"x IN (" + each(600, "%d.25", ",") + ", 7)",
			"d IN (" + each(600, "DATE '2%03d-02-01'", ",") + ", '2000-01-09')",
			each(600, "k + 1 = %d3", " OR "),
		} {
			text := fmt.Sprintf("SELECT k, %[1]s AS c FROM t UNION ALL SELECT k, true FROM t WHERE %[1]s", condition)
			j.answers(t, text, text)
		}
	})
}

// Making all 250 billion pairs would outlast the test.
func TestALimitStopsAJoinFromMakingMorePairs(t *testing.T) {
	withTables(t, map[string]string{"t": "SELECT i AS k, 1 AS c FROM range(500000) _(i)"}, func(j judge) {
		for _, join := range []string{
			"JOIN t b USING (c)",
			"FULL JOIN t b USING (c)",
			"LEFT JOIN t b ON a.c = b.c AND a.k <> b.k",
			"JOIN t b USING (c) WHERE (a.k + b.k) % 1000 = 1",
		} {
			j.answers(t, "SELECT count(*) FROM (SELECT x, y FROM (SELECT a.k x, b.k y FROM t a "+join+" LIMIT 5000) WHERE x + y >= 0 GROUP BY ALL)", "SELECT 5000")
		}
	})
}

func TestALimitCutsShortAJoinWhosePairsGoOnToAnother(t *testing.T) {
	withTables(t, map[string]string{"t": "SELECT i AS k, 1 AS c FROM range(300000) _(i)", "s": "SELECT i AS k, 1 AS c FROM range(1500) _(i)"}, func(j judge) {
		const pairs = "SELECT a.k x, b.k y, d.k z FROM t a JOIN t b USING (c) "
		for rows, want := range map[string]int{
			pairs + "LEFT JOIN t d ON d.k = (a.k + b.k) // 2": 5000,
			pairs + "JOIN t d ON d.k = (a.k + b.k) // 2":      5000,
			// These need all the pairs.
			"SELECT a.k x, b.k y, d.k z FROM s a JOIN s b USING (c) JOIN s d ON d.k = (a.k + b.k) // 2 AND d.k % 1499 = 0": 4,
			"SELECT k x, k y, k z FROM s ANTI JOIN (SELECT a.k + b.k k FROM s a JOIN s b USING (c)) u USING (k)":           0,
		} {
			text := "SELECT count(*) n FROM (SELECT DISTINCT * FROM (" + rows + " LIMIT 5000) WHERE z = (x + y) // 2)"
			job := j.start(t, text, locksteptest.Options{Ranks: 2, Memory: 96 << 20})
			_, err := job.Wait()
			must(t, err)
			must(t, j.checkOutput(queries.Query{Text: fmt.Sprintf("SELECT %d::BIGINT n", want)}, "FROM "+duck.Table(job.Out)))
		}
	})
}

func TestAClauseThatWouldFillAWorkerIsRefusedUnlessItsValuesAreInAList(t *testing.T) {
	withTables(t, map[string]string{"t": "SELECT i AS k FROM range(9) _(i)"}, func(j judge) {
		small := locksteptest.Options{Ranks: 1, Memory: scarceMemory}
		if _, err := j.start(t, "SELECT k FROM t WHERE "+each(4000, "k = %d", " OR "), small).Wait(); !strings.Contains(fmt.Sprint(err), "more memory") {
			t.Errorf("got %v", err)
		}
		j.spilledRows(t, queries.Query{Text: "SELECT k FROM t WHERE k IN (" + each(20_000, "%d", ",") + ")"}, small)
	})
}

func TestWhatAListComputesCountsAmongTheTermsOfItsClause(t *testing.T) {
	withTables(t, map[string]string{"t": "SELECT i AS k FROM range(9) _(i)"}, func(j judge) {
		small := locksteptest.Options{Ranks: 1, Memory: scarceMemory}
		for _, condition := range []string{
			"k IN (" + each(4000, "k + %d", ",") + ")",
			"k IN (" + each(20_000, "1 + %d", ",") + ")",
			each(4, "("+each(1000, "k = %d%%[1]d", " OR ")+") IN (true, k > 3)", " AND "),
		} {
			if _, err := j.start(t, "SELECT k FROM t WHERE "+condition, small).Wait(); !strings.Contains(fmt.Sprint(err), "more memory") {
				t.Errorf("%.40s: got %v", condition, err)
			}
		}
		shortLists := each(20, "k + %d IN ("+each(200, "%d", ",")+")", " OR ")
		j.spilledRows(t, queries.Query{Text: "SELECT k FROM t WHERE " + shortLists}, small)
	})
}
