package queries_test

import (
	"fmt"
	"strings"
	"testing"

	"lockstep/locksteptest"
	"lockstep/test/duck"
	"lockstep/test/queries"
)

func TestStringsThatGrowGreatlyAreAnsweredUnlessOneRowHasNoRoom(t *testing.T) {
	withTables(t, map[string]string{"t": "SELECT i AS id, i % 7 AS k, md5(i::VARCHAR) AS s FROM range(400) _(i)"}, func(j judge) {
		small, long := locksteptest.Options{Ranks: 1, Memory: 128 << 20}, "'"+strings.Repeat("x", 20_000)+"'"
		grown := "replace(s, 'a', " + long + ")"
		for _, text := range []string{
			"SELECT id, CASE WHEN id > 100 THEN " + long + " ELSE s END x, CASE WHEN id > 200 THEN " + grown + " END y FROM t",
			"SELECT id FROM t WHERE length(" + grown + ") > 60000",
			"SELECT k, max(" + grown + ") x, sum(length(" + grown + ")) FILTER (WHERE " + grown + " > '8') y FROM t GROUP BY k",
			"SELECT length(" + grown + ") x, count(*) n FROM t GROUP BY x",
			"SELECT id FROM t ORDER BY " + grown + " DESC LIMIT 5",
		} {
			job := j.start(t, text, small)
			_, err := job.Wait()
			if err == nil {
				err = queries.Query{Text: text}.Compare(j.db, "FROM "+duck.Table(job.Out))
			}
			if err != nil {
				t.Errorf("%.40s: %.300v", text, err)
			}
		}
		for _, values := range []string{
			"length(replace(" + grown + ", 'x', " + long + "))",
			each(9, "replace("+grown+", 'x', s || '%d')", ", "),
		} {
			if _, err := j.start(t, "SELECT "+values+" FROM t WHERE id < 9", small).Wait(); !strings.Contains(fmt.Sprint(err), "more memory") {
				t.Errorf("%.40s: got %v", values, err)
			}
		}
	})
}

// The ranks of such bounds have room for only a sample of their values.
func TestARangeJoinOnManyLongStringsIsExact(t *testing.T) {
	withTables(t, map[string]string{
		"t": "SELECT i AS id, i // 400 AS k, repeat('x', 500) || (10000 + i // 2) AS p FROM range(9000) _(i)",
		"u": "SELECT i AS id, i // 200 AS k, repeat('x', 500) || (10000 + i) AS a, repeat('x', 500) || (10000 + i + i % 4) AS b FROM range(4000) _(i)",
	}, func(j judge) {
		for _, condition := range []string{"a < p AND p < b", "p BETWEEN a AND b", "p > a AND b >= p"} {
			text := "SELECT t.id x, u.id y FROM t LEFT JOIN u ON t.k = u.k AND " + condition
			if got, err := j.compare(queries.Query{Text: text}); err != nil {
				t.Errorf("%s: %s: %v", condition, got, err)
			}
		}
	})
}
