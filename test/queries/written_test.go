package queries_test

import (
	dbsql "database/sql"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"lockstep/locksteptest"
	"lockstep/test/duck"
	"lockstep/test/queries"
)

// withTables makes tables from queries, by name.
func withTables(t *testing.T, tables map[string]string, use func(judge)) {
	t.Parallel()
	must(t, duck.Session(func(db *dbsql.DB) error {
		files := map[string]string{}
		for name, query := range tables {
			files[name] = filepath.Join(t.TempDir(), name+".parquet")
			_, err := db.Exec(fmt.Sprintf("CREATE TABLE %s AS %s; COPY %[1]s TO %[3]s", name, query, duck.Quote(files[name])))
			must(t, err)
		}
		use(newJudge(t, db, files))
		return nil
	}))
}

func (j judge) expect(t *testing.T, want, text string) {
	t.Helper()
	if got, err := j.compare(queries.Query{Text: text, Ordered: strings.Contains(text, "ORDER BY")}); got != want {
		t.Errorf("%s\n%s: %v", text, got, err)
	}
}

var small = map[string]string{
	"t": "SELECT (i % 4)::INT AS k, i::INT AS a, 20 - i AS B, 'x' || i AS s, {'x': -i, 'Y': {'year': i}} AS st, [{'x': i}] AS l, DATE '2024-01-31' + i::INT AS d FROM range(12) _(i)",
	"u": "SELECT nullif(i, 3) + 1 AS K, (i * 3)::INT AS a FROM range(6) _(i)",
	"v": "SELECT (i * 2)::SMALLINT AS k, i % 2 AS e FROM range(5) _(i)",
}

// Each of these has a rule of its own in DuckDB, which drawn queries seldom meet.
func TestCornersOfDuckDBsRules(t *testing.T) {
	withTables(t, small, func(j judge) {
		for text := range strings.Lines(`SELECT a + 10 AS a FROM t WHERE a > 5
			SELECT a + 1 z, a + 100 z, z + 1 FROM t WHERE z > 105
			SELECT sum(a) + 10 AS a FROM t GROUP BY k HAVING a > 25
			SELECT sum(a) + 10 AS a FROM t GROUP BY a HAVING a > 5
			SELECT sum(a) + 10 AS a FROM t GROUP BY k HAVING sum(a) > 15
			SELECT a + 10 AS a FROM t GROUP BY a + 10 HAVING a + 10 = 21
			SELECT count(*) t FROM t HAVING t > 1
			SELECT 1, sum(b) FROM t WHERE false GROUP BY ALL
			SELECT 1, sum(b) FROM t WHERE false GROUP BY 1
			SELECT 1 FROM t GROUP BY ALL
			SELECT 1 FROM t HAVING true
			SELECT a FROM t WHERE ('' = '' OR d >= ''::DATE) AND NOT ('all' <> 'all' AND a > 'all')
			SELECT 1 FROM t ORDER BY sum(a)
			SELECT 1 z, z + 1::TINYINT FROM t
			SELECT 1 z, z + 1::TINYINT FROM t GROUP BY z
			SELECT -a AS a FROM t ORDER BY a
			SELECT -a AS a FROM t ORDER BY a + 0
			SELECT -a AS a FROM t alias ORDER BY alias.a
			SELECT b AS a, * FROM t ORDER BY a
			SELECT st.x FROM (SELECT st, a AS x FROM t) ORDER BY x
			SELECT u.k FROM v LEFT JOIN u USING (k) ORDER BY k
			SELECT k, u.k FROM v FULL JOIN u USING (k) ORDER BY k, 1
			SELECT *, u.k FROM v FULL JOIN u USING (k) ORDER BY k, 1
			SELECT DISTINCT k FROM t ORDER BY -k
			SELECT k, v.k, u.k, v.*, u.*, * FROM v RIGHT JOIN u USING (k)
			SELECT * FROM v FULL JOIN v x USING (k) JOIN u USING (k)
			SELECT * FROM v JOIN u USING (k) FULL JOIN v x USING (k)
			SELECT k FROM v FULL JOIN u USING (k) GROUP BY u.k, v.k
			SELECT k FROM u, t JOIN v USING (k, k) WHERE u.a = t.a
			SELECT k FROM u, t SEMI JOIN v USING (k) WHERE u.a = t.a
			SELECT st.x, st.k, st.y.YEAR, (t.st).Y.year, l[1].X, t.l[1]['x'] FROM t JOIN u st USING (k)
			SELECT a, a, a AS a_1, a, 5 "A", FROM t
			SELECT * FROM (SELECT a, a FROM t) x(b)
			WITH t AS (SELECT a FROM t), w(b) AS (SELECT a, a FROM t), unused AS (SELECT nope FROM t) SELECT * FROM w
			WITH w AS (SELECT k FROM u) SELECT * FROM (WITH u AS (SELECT e AS k FROM v) SELECT * FROM w JOIN u USING (k))
			SELECT * FROM ((SELECT a FROM t) UNION ALL (SELECT k FROM u) ORDER BY 1 LIMIT 5) x
			SELECT a FROM t UNION ALL SELECT 1.5 FROM u UNION ALL SELECT s FROM t
			SELECT s FROM t UNION ALL (SELECT a FROM t UNION ALL SELECT 1.5 FROM u)
			(SELECT a FROM t) ORDER BY b
			SELECT a FROM t WHERE EXISTS (SELECT 1 AS b FROM v WHERE k = t.k AND e = b)
			SELECT a FROM t WHERE NOT NOT EXISTS (SELECT * FROM u WHERE u.k = t.k AND t.a BETWEEN u.a AND u.a + 4 AND b > 15)
			SELECT a FROM t WHERE a IN (SELECT max(a) FROM t x WHERE x.k = t.k)
			SELECT a FROM t WHERE 0 IN ((SELECT count(*) FROM v WHERE v.k = t.k))
			SELECT a FROM t WHERE NOT EXISTS (SELECT 1 FROM v WHERE v.k = t.k HAVING max(e) = 0)
			SELECT a FROM u WHERE EXISTS (SELECT 1 FROM t WHERE t.k = u.k GROUP BY a // 6 HAVING sum(a) > 16)
			SELECT - -1, -(1), +1, -.5, 5., 1e3, 007, -2147483648, -a::INT, 2*-a, a<-1, a==1, NULL, 'it''s', a = 1 IS NULL FROM t
			SELECT a::Dec(5), a::VARCHAR(3), a::Double, d::TIMESTAMP WITH TIME ZONE, TIMESTAMP WITHOUT TIME ZONE '2024-01-01', time '10:00:00' FROM t
			SELECT d + INTERVAL 1 SECOND, d + INTERVAL '-2' minutes, d + INTERVAL 1 QUARTER, extract(Doy FROM d), extract(weeks FROM d) FROM t`) {
			j.expect(t, same, text)
		}
		for text := range strings.Lines(`SELECT z + 1, a AS z FROM t
			SELECT a + 1 z FROM t GROUP BY z + 1
			SELECT k + 10 AS a FROM t GROUP BY a
			SELECT a t FROM t GROUP BY t
			SELECT a + sum(b) FROM t GROUP BY ALL
			SELECT a z FROM t GROUP BY a HAVING sum(z) > 1
			SELECT t.a FROM t JOIN u USING (k) GROUP BY t.a HAVING a > 1
			SELECT t.a, u.a FROM t JOIN u USING (k) ORDER BY a
			SELECT * FROM t JOIN u ON t.k = u.k JOIN v USING (k)
			SELECT u.a FROM t SEMI JOIN u USING (k)
			SELECT st AS q, q.x FROM t
			SELECT a FROM t WHERE s IN (SELECT k FROM u)
			SELECT a FROM t ORDER BY 'a'`) {
			j.expect(t, bothRefuse, text)
		}
	})
}

func TestKeywordsAreReadAsDuckDBReadsThem(t *testing.T) {
	withTables(t, small, func(j judge) {
		var keywords string
		must(t, j.db.QueryRow("SELECT string_agg(DISTINCT keyword_name, ' ') FROM duckdb_keywords()").Scan(&keywords))
		for word := range strings.FieldsSeq(keywords) {
			j.expect(t, same, fmt.Sprintf("SELECT x.%s + 1 FROM (SELECT k AS %[1]s FROM v) x", word))
			for _, text := range []string{"SELECT k # FROM v", `SELECT # - 1 FROM (SELECT k AS "#" FROM v)`, "SELECT * FROM v # JOIN u USING (k)"} {
				text = strings.ReplaceAll(text, "#", word)
				lacking := word == "isnull" || word == "notnull" || word == "asof" || word == "all" || word == "between"
				if outcome, err := j.compare(queries.Query{Text: text}); outcome == "" || outcome == weRefuse && !lacking {
					t.Errorf("%s\n%v", text, err)
				}
			}
		}
	})
}

// These have TPC-H's types, and values that leave each query some rows. $N stands for a number below N.
var tpch = map[string]string{
	"region":   "i::INT r_regionkey, ['ASIA', 'AMERICA'][1 + i] r_name FROM range(2)",
	"nation":   "i::INT n_nationkey, ['FRANCE', 'GERMANY', 'BRAZIL'][1 + i] n_name, (i // 2)::INT n_regionkey FROM range(3)",
	"supplier": "i s_suppkey, (i % 3)::INT s_nationkey FROM range(10)",
	"part":     "i p_partkey, ['dark green', 'red'][1 + $2] p_name, ['PROMO TIN', 'ECONOMY ANODIZED STEEL', 'LARGE'][1 + $3] p_type FROM range(20)",
	"partsupp": "i // 10 ps_partkey, i % 10 ps_suppkey, ($999 / 100)::DECIMAL(15,2) ps_supplycost FROM range(200)",
	"customer": `i c_custkey, 'c' || i c_name, 'a' c_address, $3::INT c_nationkey, 'p' c_phone, i::DECIMAL(15,2) c_acctbal,
		['BUILDING', 'MACHINERY'][1 + $2] c_mktsegment, '' c_comment FROM range(60)`,
	"orders": `i o_orderkey, $50 o_custkey, i::DECIMAL(15,2) o_totalprice, DATE '1993-01-01' + $1499::INT o_orderdate,
		['1-URGENT', '2-HIGH', '5-LOW'][1 + $3] o_orderpriority, 0 o_shippriority, ['special requests', ''][1 + $2] o_comment FROM range(400)`,
	"lineitem": `$400 l_orderkey, $20 l_partkey, $10 l_suppkey, $50::DECIMAL(15,2) l_quantity, ($99991 / 100)::DECIMAL(15,2) l_extendedprice,
		($11 / 100)::DECIMAL(15,2) l_discount, ($9 / 100)::DECIMAL(15,2) l_tax, ['R', 'A', 'N'][1 + $3] l_returnflag, ['F', 'O'][1 + $2] l_linestatus,
		DATE '1993-01-01' + $2200::INT l_shipdate, l_shipdate + $30::INT l_commitdate, l_shipdate + $31::INT l_receiptdate,
		['MAIL', 'SHIP', 'AIR', 'RAIL'][1 + $4] l_shipmode FROM range(4000)`,
}

func TestTPCHIsBoundAndAnswered(t *testing.T) {
	tables := map[string]string{}
	for name, columns := range tpch {
		tables[name] = "SELECT " + regexp.MustCompile(`\$(\d+)`).ReplaceAllString(columns, "(hash(hash(i, $1)) % $1)::BIGINT") + " _(i)"
	}
	withTables(t, tables, func(j judge) {
		for _, n := range []int{1, 3, 4, 5, 6, 7, 8, 9, 10, 12, 13, 14, 18} {
			text, err := os.ReadFile(fmt.Sprintf("testdata/tpch/%02d.sql", n))
			must(t, err)
			j.expect(t, same, string(text))
			q := queries.Query{Text: string(text), Ordered: strings.Contains(string(text), "ORDER BY")}
			if outcome := j.run(t, q, locksteptest.Options{Ranks: 3}, nil); outcome != same {
				t.Errorf("query %d is not answered: %s", n, outcome)
			}
			var rows int
			if err := j.db.QueryRow("SELECT count(#1) FROM (" + string(text) + ")").Scan(&rows); rows == 0 {
				t.Errorf("query %d has no rows to compare (error %v)", n, err)
			}
		}
	})
}
