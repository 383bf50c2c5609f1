package queries_test

import (
	"strings"
	"testing"

	"lockstep/locksteptest"
	"lockstep/test/queries"
)

// No two rows of t have the same n, and a gene's best row is not its first.
var scored = map[string]string{
	"t": "SELECT i AS id, i % 7 AS gene, i * 7919 % 10007 AS n, [i, -i] AS l FROM range(5000) _(i)",
	"u": "SELECT i AS gene, 'g' || i AS name FROM range(5) _(i)",
}

// answersInOrder takes lines of a query, => and one that DuckDB answers in the same order whatever its plan. Both can read ranked.
func (j judge) answersInOrder(t *testing.T, lines string) {
	t.Helper()
	const with = "WITH ranked AS (FROM t ORDER BY n DESC) "
	for line := range strings.Lines(lines) {
		text, want, _ := strings.Cut(line, "=>")
		job := j.start(t, with+text, locksteptest.Options{Ranks: 3})
		_, err := job.Wait()
		if err == nil {
			err = queries.Query{Text: with + want, Ordered: true}.Compare(j.db, "FROM '"+job.Out+"/*.parquet'")
		}
		if err != nil {
			t.Errorf("%s\n%v", text, err)
		}
	}
}

func TestASubquerysOrderLastsToALimitAndToTheOutput(t *testing.T) {
	withTables(t, scored, func(j judge) {
		for _, limit := range []string{"", " LIMIT 9 OFFSET 1"} {
			j.answersInOrder(t, strings.ReplaceAll(`SELECT id FROM ranked WHERE gene IN (SELECT gene FROM u)# => SELECT id FROM t WHERE gene < 5 ORDER BY n DESC#
				SELECT id, (SELECT name FROM u WHERE u.gene = r.gene) FROM ranked r WHERE n > (SELECT avg(gene) FROM t)# => SELECT id, name FROM t LEFT JOIN u USING (gene) WHERE n > 2 ORDER BY n DESC#
				SELECT id, (SELECT count(*) FROM u WHERE u.gene < r.gene) FROM (FROM ranked LIMIT 99) r# => SELECT id, least(gene, 5) FROM (FROM ranked LIMIT 99) ORDER BY n DESC#
				SELECT id, name FROM ranked JOIN u USING (gene)# => SELECT id, name FROM t JOIN u USING (gene) ORDER BY n DESC#
				SELECT id, count(*) OVER () FROM ranked# => SELECT id, 5000 FROM t ORDER BY n DESC#
				SELECT x FROM ranked, unnest(l) e(x) SEMI JOIN (FROM range(-98, 99)) ON x = range# => SELECT unnest(l) FROM (FROM t WHERE id < 99 ORDER BY n DESC)#
				SELECT DISTINCT id // 100 FROM ranked# => SELECT id // 100 FROM t GROUP BY ALL ORDER BY max(n) DESC#
				SELECT name FROM (FROM u ORDER BY gene DESC) UNION ALL SELECT 'and' UNION ALL SELECT id FROM ranked# => SELECT unnest(['g4', 'g3', 'g2', 'g1', 'g0', 'and'] || list(id::VARCHAR ORDER BY n DESC)) FROM t#`, "#", limit))
		}
		j.answersInOrder(t, `SELECT id FROM u JOIN ranked USING (gene) LIMIT 3 => SELECT id FROM t WHERE gene < 5 ORDER BY n DESC LIMIT 3
			SELECT DISTINCT id FROM (FROM ranked LIMIT 99) JOIN u USING (gene) LIMIT 3 => SELECT id FROM t WHERE gene < 5 ORDER BY n DESC LIMIT 3
			SELECT id FROM u JOIN ranked USING (gene) UNION ALL SELECT -1 LIMIT 3 => SELECT id FROM t WHERE gene < 5 ORDER BY n DESC LIMIT 3
			, top AS (SELECT id FROM ranked LIMIT 50) SELECT id FROM top WHERE id IN (FROM top) LIMIT 9 => SELECT id FROM t ORDER BY n DESC LIMIT 9`)
	})
}

func TestWhatPicksAmongRowsFollowsASubquerysOrder(t *testing.T) {
	withTables(t, scored, func(j judge) {
		j.answersInOrder(t, `SELECT DISTINCT ON (gene) gene, id FROM ranked ORDER BY gene => SELECT gene, arg_max(id, n) FROM t GROUP BY 1 ORDER BY 1
			SELECT any_value(id), arg_max(id, id % 2), list(id) FROM ranked GROUP BY ROLLUP (gene) ORDER BY gene => SELECT arg_max(id, n), arg_max(id, (id % 2, n)), list(id ORDER BY n DESC) FROM t GROUP BY ROLLUP (gene) ORDER BY gene
			SELECT first_value(id) OVER (GROUPS 1 PRECEDING), count(*) OVER (ROWS 2 PRECEDING EXCLUDE TIES), max(id) OVER (ROWS 2 PRECEDING EXCLUDE GROUP), first_value(id) OVER (GROUPS BETWEEN 1 FOLLOWING AND 2 FOLLOWING) FROM ranked LIMIT 3 => SELECT arg_max(id, n), 1, NULL, NULL FROM t, range(3) GROUP BY range
			SELECT first(id), last(id), first({'a': n}).a FROM ranked GROUP BY gene ORDER BY gene => SELECT arg_max(id, n), arg_min(id, n), max(n) FROM t GROUP BY gene ORDER BY gene
			SELECT (SELECT id FROM ranked r WHERE r.gene = u.gene LIMIT 1) FROM u ORDER BY gene => SELECT arg_max(id, n) FROM t WHERE gene < 5 GROUP BY gene ORDER BY gene
			SELECT (SELECT string_agg(id) FROM ranked r WHERE r.gene <= u.gene) FROM u ORDER BY gene => SELECT string_agg(id ORDER BY n DESC) FROM t JOIN u ON t.gene <= u.gene GROUP BY u.gene ORDER BY u.gene
			SELECT row_number() OVER (), rank() OVER (), lag(id) OVER w, any_value(id) OVER w FROM ranked WINDOW w AS (PARTITION BY gene) => SELECT row_number() OVER (ORDER BY n DESC), 1, lag(id) OVER w, first(id) OVER w FROM t WINDOW w AS (PARTITION BY gene ORDER BY n DESC) ORDER BY n DESC`)
	})
}

func TestTheElementsOfOneListKeepTheirOrder(t *testing.T) {
	withTables(t, scored, func(j judge) {
		j.answersInOrder(t, `SELECT list(x), any_value(x), (SELECT string_agg(y) FROM unnest(['b', 'a']) v(y)) FROM unnest([3, 1, 2]) e(x) => SELECT [3, 1, 2], 3, 'b,a'
			SELECT x, row_number() OVER () FROM unnest([3, 1, 2]) e(x) ORDER BY x => VALUES (1, 2), (2, 3), (3, 1)
			SELECT (SELECT string_agg(DISTINCT x, '/') FROM unnest([9, gene, NULL, 9, -1]) e(x)), ARRAY(SELECT DISTINCT unnest([9, gene, 9])) FROM u WHERE gene = 2 => SELECT '9/2/-1', [9, 2]`)
	})
}

func TestTheElementsOfTiedRowsStayTogether(t *testing.T) {
	withTables(t, scored, func(j judge) {
		j.answersInOrder(t, strings.ReplaceAll(`SELECT string_agg(e, '') FROM # => SELECT repeat('abc', 5)
			SELECT string_agg(e, '') FROM (FROM # LIMIT 7) => SELECT 'abcabca'
			SELECT e FROM # WHERE e IN (SELECT unnest(['a', 'c'])) => SELECT unnest(string_split(repeat('ac', 5), ''))`,
			"#", "(SELECT unnest(['a', 'b', 'c']) AS e FROM (FROM u ORDER BY gene // 9))"))
	})
}

// Whichever way the ties of a subquery's order are decided, all that follows it must agree.
func TestTiedRowsHaveOneOrderForAllThatFollowsIt(t *testing.T) {
	withTables(t, scored, func(j judge) {
		j.answersInOrder(t, strings.ReplaceAll(`SELECT DISTINCT first(n) = last(n), last(n) = list(n)[-1], last(id) = list(id)[-1], first(id) = list(id)[1] FROM # GROUP BY gene => SELECT false, true, true, true
			SELECT DISTINCT first(n) = last(n) FROM # GROUP BY gene => SELECT false
			SELECT place FROM (SELECT n, row_number() OVER () AS place FROM # LIMIT 3 OFFSET 900) WHERE n >= 0 => FROM range(901, 904)
			SELECT a, b FROM (SELECT n, row_number() OVER (PARTITION BY gene) AS a, row_number() OVER () AS b FROM # LIMIT 3) WHERE n >= 0 => SELECT range, range FROM range(1, 4)
			SELECT (SELECT last(x) FROM unnest([gene, 9, 1]) e(x)) FROM u LIMIT 1 => SELECT 1`, "#", "(FROM t ORDER BY gene)"))
	})
}

func TestTheTiesOfAnAggregateGoByItsWindowsOrder(t *testing.T) {
	withTables(t, tagged, func(j judge) {
		j.answersEach(t, twoRanks, "SELECT id, arg_max(id, k) OVER w AS a, list(id ORDER BY k) OVER w AS b FROM t WINDOW w AS (ORDER BY n DESC ROWS 9 PRECEDING)")
	})
}

func TestTheAggregatesOfAWindowPickTheSameRows(t *testing.T) {
	withTables(t, map[string]string{"t": "FROM (VALUES (1, 'ann', 30, 5), (1, 'bob', 20, 5), (1, 'cy', 10, 5)) _(site, sample, depth, quality)"}, func(j judge) {
		for _, window := range []string{"PARTITION BY site", "PARTITION BY site ORDER BY quality"} {
			j.answers(t, "SELECT DISTINCT list(sample) OVER w, list(depth) OVER w, arg_max(sample, quality) OVER w, arg_max(depth, quality) OVER w FROM t WINDOW w AS ("+window+")",
				"SELECT ['ann', 'bob', 'cy'], [30, 20, 10], 'ann', 30")
		}
	})
}
