package queries_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lockstep/locksteptest"
	"lockstep/test/duck"
	"lockstep/test/queries"
)

var tagged = map[string]string{
	"t": `SELECT i AS id, i % 4 AS k, i * 7 % 22 AS n, ['x', 'y', 'z', 'w', 'v'][i % 5 + 1] AS tag, [30 - i, 0, 7 * i] AS l, 'a,' || i % 2 AS s,
		MAP {'A': i, 'a': 100} AS m, {'Dp': i % 3} AS st, DATE '2020-01-01' + 40 * i::INT AS d FROM range(22) _(i)`,
	"u": "SELECT i AS id, i AS k, 'g' || i AS name FROM range(4) _(i)",
}

var twoRanks = locksteptest.Options{Ranks: 2}

// refuses requires that a job is refused, with some words in its reason.
func (j judge) refuses(t *testing.T, text, words string) {
	t.Helper()
	if result, err := j.start(t, text, twoRanks).Wait(); err == nil || result.Status != "refused" || !strings.Contains(err.Error(), words) {
		t.Errorf("%s\nended with %v, and should be refused with %q", text, err, words)
	}
}

func TestExpressionsThatDifferAreNotTakenForOne(t *testing.T) {
	withTables(t, tagged, func(j judge) {
		j.answersEach(t, twoRanks, `SELECT sum(len(list_filter(l, lambda x: x > 2))) AS a, sum(len(list_filter(l, lambda x, i: i > 2))) AS b FROM t
			SELECT id, unnest([x - 1 FOR x IN l]) AS a, unnest([i - 1 FOR x, i IN l]) AS b FROM t
			SELECT id, max(list_transform(l, lambda x: x)) OVER () AS a, max(list_transform(l, lambda x, i: i)) OVER () AS b FROM t
			SELECT sum(m.A) AS a, sum(m.a) AS b, sum(list_sum([e.A FOR e IN [m]])) AS c, sum(list_sum([e.a FOR e IN [m]])) AS d FROM t
			SELECT count_if(n < ANY(l)) AS a, count_if(n > ANY(l)) AS b, count_if(n < ALL(l)) AS c, count_if(n < ANY(l[:1])) AS d FROM t
			SELECT max((SELECT 'a' FROM u LIMIT 1)) AS a, max((SELECT 'A' FROM u LIMIT 1)) AS b FROM t`)
		j.answers(t, "SELECT max((SELECT max(m.A) FROM t)), max((SELECT max(m.a) FROM t)), max((SELECT {A: 1})), max((SELECT {a: 1})) FROM t", "SELECT 21, 100, {'A': 1}, {'a': 1}")
	})
}

func TestAnExpressionIsTheSameHoweverItIsSpelled(t *testing.T) {
	withTables(t, tagged, func(j judge) {
		j.answers(t, "SELECT st.DP, count(*) FROM t GROUP BY st.dp", "SELECT st.dp, count(*) FROM t GROUP BY ALL") // DuckDB wants one spelling.
		j.answersEach(t, twoRanks, `SELECT 0 = ANY(l[:1]) AS has, count(*) AS n FROM t GROUP BY 0 = any( l [ :1 ] )
			SELECT DISTINCT 7 = ANY(l) AS has FROM t ORDER BY 7 = ANY(l)
			SELECT (SELECT max(name) FROM u WHERE u.id = t.k) AS g, count(*) AS n FROM t GROUP BY (SELECT max( name ) FROM u /* again */ WHERE u.id=t.k)
			SELECT 1 AS version, k, lag(count(*), 1) OVER (ORDER BY k) AS before, k::TINYINT + 1 AS next FROM t GROUP BY 1, 2
			SELECT 'year' AS unit, k, date_trunc('year', max(d)) AS last FROM t GROUP BY unit, ROLLUP (k)
			SELECT 1 AS v, count(*) AS n FROM t GROUP BY ROLLUP (v)`)
	})
}

func TestSharedRowsAreNotKnownByTheirPlaceInTheText(t *testing.T) {
	withTables(t, tagged, func(j judge) {
		j.answersEach(t, twoRanks, strings.ReplaceAll(`SELECT n/(SELECT count(*) FROM t WHERE t.k <= z.k) AS share, rank() OVER (ORDER BY k) AS place FROM #
			SELECT DISTINCT ON (k) n-(SELECT count(*) FROM t WHERE t.k < z.k) AS ahead, k FROM #
			SELECT true=EXISTS(FROM u) AS found, k, rank() OVER (ORDER BY k) AS place FROM #`, "#", "(SELECT k, count(*) AS n FROM t GROUP BY k) z"))
	})
}

func TestMembersThatDifferInCaseKeepTheirValues(t *testing.T) {
	withTables(t, map[string]string{"t": "SELECT {'AF': 1, 'QF': 9} AS info"}, func(j judge) {
		stored, err := os.ReadFile(j.files["t"]) // DuckDB would not write both names.
		must(t, err)
		must(t, os.WriteFile(j.files["t"], bytes.ReplaceAll(stored, []byte("QF"), []byte("af")), 0o600))
		for _, items := range []string{"info.AF, info.af", `info."AF", info['af']`, "info.*", "unnest(info)", "sum(info.AF), sum(info.af)"} {
			j.answers(t, "SELECT "+items+" FROM t", "SELECT 1, 9")
		}
		j.refuses(t, "SELECT info.Af FROM t", `both "AF" and "af"`)
	})
}

func TestAnAggregateBelongsToTheQueryWhoseColumnsItReads(t *testing.T) {
	withTables(t, tagged, func(j judge) {
		j.answersEach(t, twoRanks, `SELECT 'x' = ANY(array_agg(tag)) AS found, 3 < ALL(list(n)) AS every FROM t
			SELECT k, 7 = ANY([min(n), max(n), 7 * min(k)]) AS at_an_end FROM t GROUP BY ALL
			SELECT n FROM t GROUP BY n HAVING 'x' = ANY(list(tag))
			SELECT (SELECT sum(t.n) FROM unnest([1]) AS u(x)) AS total FROM t
			SELECT k, (SELECT sum(t.n) + count(*) + max(x) FROM unnest(list(id)) AS u(x)) AS total FROM t GROUP BY k
			SELECT (SELECT max((SELECT y + x + min(t.k + 1) FROM unnest([1]) AS v(y))) FROM unnest([1, 2]) AS u(x)) AS deep FROM t
			SELECT id, (SELECT count(*) FILTER (k = ANY(l)) FROM unnest(l)) AS a, (SELECT sum((SELECT max(y + k) FROM unnest(l) v(y))) FROM unnest([1])) AS b FROM t
			SELECT id, 2 = ANY([count(*)]) AS inner_count, (SELECT sum(t.n) FILTER (x > 1) FROM unnest(l) AS u(x)) AS own FROM t`)
		j.refuses(t, "SELECT id FROM t WHERE (SELECT sum(t.n) FROM unnest(l)) > 3", "an aggregate can be only in")
	})
}

func TestASubqueryMayBeUsedThroughItsAlias(t *testing.T) {
	withTables(t, tagged, func(j judge) {
		for _, subquery := range []string{
			"EXISTS (SELECT 1 FROM t u WHERE u.k = t.k AND u.id < t.id)", "n IN (SELECT n + 1 FROM t u WHERE u.id < t.id)",
			"EXISTS (SELECT 1 FROM t u WHERE u.k < t.k GROUP BY n)", "k IN (SELECT id * 2 FROM u)",
		} {
			for _, not := range []string{"", "NOT "} {
				j.answers(t, fmt.Sprintf("SELECT id, %s AS c FROM t WHERE %sc", subquery, not), fmt.Sprintf("SELECT id, %s FROM t WHERE %s(%[1]s)", subquery, not))
			}
		}
	})
}

func TestASubqueryMayUseAnAliasOrAGroup(t *testing.T) {
	withTables(t, tagged, func(j judge) {
		j.answersEach(t, twoRanks, `SELECT [k, 1] AS pair, 2 = ANY(pair) AS has, (SELECT max(x + pair[1]) FROM unnest(l) e(x)) AS most FROM t WHERE 3 <> ALL(pair)
			SELECT k + 1 AS next, (SELECT max(name) FROM u WHERE u.k = t.k + 1) AS name FROM t GROUP BY k + 1
			SELECT (SELECT count(*) FROM u WHERE u.k = st.dp) AS n FROM t GROUP BY st.dp
			SELECT '1' = ANY(string_split(s, ',')) AS has FROM t GROUP BY string_split(s, ',')`)
		j.refuses(t, "SELECT (SELECT max(name) FROM u WHERE u.k = t.k + 2) FROM t GROUP BY k + 1", `"k" must be in GROUP BY`)
		j.refuses(t, "SELECT '1' = ANY(string_split(s, ';')) FROM t GROUP BY string_split(s, ',')", `"s" must be in GROUP BY`)
	})
}

func TestAJoinAfterACommaHasItsOwnNames(t *testing.T) {
	withTables(t, tagged, func(j judge) {
		j.answersEach(t, twoRanks, `SELECT t.id, name, u.id AS entry FROM t, unnest(['g' || t.id % 3]) AS g(name) NATURAL JOIN u
			SELECT count(*) FROM t, range(3) AS r(id) JOIN u USING (id)
			SELECT count(*) FROM t, unnest(l) AS g(k) JOIN (SELECT k AS j FROM u) ON k = j AND n > 3
			SELECT id, c FROM t, generate_series(1, t.k) AS c`)
		j.refuses(t, "SELECT k FROM t, unnest(l) AS g(k) JOIN (SELECT k AS j FROM u) ON k = j", "ambiguous")
	})
}

func TestColumnsWithoutAnAliasHaveDuckDBsNames(t *testing.T) {
	withTables(t, nil, func(j judge) {
		for text := range strings.Lines(`SELECT *, range, a.range, e.unnest FROM range(3) a, unnest([1]) e
			SELECT * FROM range(3) a JOIN range(2) b USING (range)
			SELECT (WITH c AS (SELECT 1) SELECT * FROM c), (3).ifnull(5), {'_2': 1, '_a': 2, '_2a': 3, '_': 4, '__2': 5}
			SELECT (SELECT max(k) FROM (VALUES (1), (2)) v(k)), (SELECT max(k) FROM VALUES (1), (2) v(k)), 1 IN (VALUES (1), (2))`) {
			j.expect(t, same, text)
		}
	})
}

func TestWhatAListCannotAnswerIsRefused(t *testing.T) {
	withTables(t, tagged, func(j judge) {
		j.refuses(t, "SELECT (SELECT count(*) FROM unnest(l) a(x) JOIN unnest(l) b(y) ON t.id IN (SELECT k FROM u)) FROM t", "a subquery that reads a table")
		j.refuses(t, "SELECT unnest([l, l], recursive := true), unnest(l) FROM t", "beside another unnest")
		j.refuses(t, "SELECT unnest(flatten([l, l])), unnest([l, l], recursive := true) FROM t", "beside another unnest")
		j.answersEach(t, twoRanks, `SELECT unnest([{'a': k}, {'a': n}], recursive := true), unnest(l) AS x FROM t
			SELECT unnest(own) AS x, label FROM (SELECT unnest([l, l[2:]]) AS own, unnest(l) AS label FROM t)`)
	})
}

func TestAColumnThatFilesTypeDifferentlyIsRefusedWhereverItIsRead(t *testing.T) {
	withTables(t, nil, func(j judge) {
		j.files["t"] = t.TempDir()
		for name, list := range map[string]string{"a": "[1, 2]", "b": "[{'x': 1}]"} {
			_, err := j.db.Exec(fmt.Sprintf("COPY (SELECT 1 AS id, %s AS l) TO %s", list, duck.Quote(filepath.Join(j.files["t"], name+".parquet"))))
			must(t, err)
		}
		for text := range strings.Lines(`SELECT count(*) FROM t, unnest(l)
			SELECT count(*) FROM (SELECT id, unnest(l) FROM t)
			SELECT count(*) FROM (FROM t) WHERE 1 = ANY(l)
			SELECT count(*) FROM (FROM t UNION ALL SELECT 2, [3]), unnest(l)
			SELECT count(*) FROM (SELECT DISTINCT * FROM t)
			SELECT id FROM t WHERE id IN (SELECT l FROM t)
			SELECT l[1], l.x, list_sum(l) FROM t
			SELECT * FROM t UNION ALL SELECT 2, NULL`) {
			j.refuses(t, text, "b.parquet")
		}
		j.answers(t, "WITH w AS (FROM t UNION ALL FROM t) SELECT sum(id) FROM w WHERE EXISTS (FROM t)", "SELECT 4")
		job := j.start(t, "DESCRIBE t", twoRanks)
		_, err := job.Wait()
		must(t, err)
		described := "SELECT column_type, extra LIKE '%b.parquet%' FROM " + duck.Table(job.Out)
		must(t, queries.Query{Text: "VALUES ('INTEGER', NULL), ('UNREADABLE', true)"}.Compare(j.db, described))
	})
}

func TestACollationIsKeptOrRefused(t *testing.T) {
	withTables(t, nil, func(j judge) {
		const schema = `{"type": "struct", "fields": [{"name": "k", "type": "integer", "nullable": true, "metadata": {}},
			{"name": "gene", "type": "string", "nullable": true, "metadata": {"__COLLATIONS": {"gene": "spark.UTF8_LCASE"}}}]}`
		j.files["t"] = filepath.Join(t.TempDir(), "t.parquet")
		_, err := j.db.Exec(fmt.Sprintf("COPY (SELECT 1 AS k, unnest(['BRCA1', 'brca1', 'TP53']) AS gene) TO %s (KV_METADATA {'org.apache.spark.sql.parquet.row.metadata': '%s'})",
			duck.Quote(j.files["t"]), schema))
		must(t, err)
		for text, want := range map[string]string{
			"SELECT count(*) FROM t a JOIN t b ON (a.gene, a.k) = (b.gene, b.k)":                              "SELECT 5",
			"SELECT count(DISTINCT (gene, k)), count_if((gene, k) IN (('Brca1', 1), ('x', 2))) FROM t":        "SELECT 2, 2",
			"SELECT count(*), (SELECT count(*) FROM t z WHERE z.gene = t.gene) FROM t GROUP BY ROLLUP (gene)": "VALUES (1, 1), (2, 2), (3, 0)",
			"SELECT count(*), len(list(gene::VARCHAR)) FROM t WHERE gene::VARCHAR IN ['BRCA1']":               "SELECT 1, 1",
		} {
			j.answers(t, text, want)
		}
		for _, value := range []string{"gene IN ['BRCA1']", "'BRCA1' = ANY([gene])", "MAP {'BRCA1': 1}[gene]", "{'g': gene}.g = 'BRCA1'", "list(gene)"} {
			j.refuses(t, "SELECT "+value+" FROM t", "collation")
		}
	})
}
