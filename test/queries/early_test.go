package queries_test

import (
	"strings"
	"testing"
)

// t has enough rows to be grouped before a join. Both tables have NULL keys and keys that the other lacks, u has each key
// twice, and the one row of t whose n would overflow has no partner.
func TestGroupingBeforeAJoinChangesNoAnswer(t *testing.T) {
	withTables(t, map[string]string{
		"t": `SELECT nullif(i % 500, 77) AS k, 'k' || k AS name, if(i = 3, 2147483647, if(k % 7 = 0, NULL, i % 1001 - 300))::INT AS n,
			(i % 997 / 100)::DECIMAL(9,2) AS d, 's' || i % 991 AS s FROM range(2200000) _(i)`,
		"u": "SELECT nullif(i // 2 + 20, 99)::INT AS k, 'k' || k AS name, i % 900 AS g FROM range(1000) _(i)",
	}, func(j judge) {
		for text := range strings.Lines(`SELECT g, count(*), count(n), sum(n), sum(d), min(s), max(n) FROM u LEFT JOIN t USING (k) GROUP BY g
			SELECT g, count(*) FILTER (WHERE n > 699), sum(d) FILTER (WHERE n IS NULL), min(d) FROM t JOIN u USING (k, name) GROUP BY g
			SELECT t.k, count(*), count(s) FILTER (WHERE n IS NULL) FROM t RIGHT JOIN u ON t.k = u.k GROUP BY ALL
			SELECT t.name, count(*), count(t.name) FROM t RIGHT JOIN u ON t.name = u.name GROUP BY ALL HAVING max(n) > 0
			SELECT u.name, t.n % 2 AS odd, t.n, sum(d), count(*) FROM u LEFT JOIN (SELECT k, n // 500 AS n, d FROM t) t USING (k) GROUP BY ALL
			SELECT DISTINCT name, g FROM t JOIN u USING (name)
			SELECT * FROM u FULL JOIN (SELECT g AS k, max(n) AS m FROM u JOIN t USING (k) GROUP BY g) USING (k)
			SELECT count(DISTINCT g), count(*), sum(n) FROM u LEFT JOIN t USING (k)
			SELECT g, count(*) FILTER (WHERE n IS NULL) FROM u LEFT JOIN t USING (k) GROUP BY g
			SELECT g, sum(coalesce(n, 1)) FROM u LEFT JOIN t USING (k) GROUP BY g
			SELECT g, count(*) FROM u FULL JOIN t USING (k) GROUP BY g
			SELECT g, sum(n * 2) FROM u JOIN t USING (k) GROUP BY g
			SELECT g, sum(g), count(n) FROM u JOIN t USING (k) GROUP BY g`) {
			j.answers(t, text, text)
		}
	})
}
