package sql

import (
	"errors"
	"fmt"
	"reflect"
	"strings"
	"testing"

	"lockstep/internal/data/columnar"
)

// What a query means is held to DuckDB in test/queries.

var schema = columnar.Flat(
	columnar.Spec{Name: "n", Kind: columnar.Int, Width: 8, Nullable: true}, columnar.Spec{Name: "f", Kind: columnar.Float, Width: 8},
	columnar.Spec{Name: "s", Kind: columnar.String}, columnar.Spec{Name: "day", Kind: columnar.Date}, columnar.Spec{Name: "at", Kind: columnar.Timestamp},
)

func bind(text string) (*Query, error) {
	s, err := Parse(text)
	if err != nil {
		return nil, err
	}
	return s.Bind(map[string]*columnar.Schema{"t": schema, "u": schema, "v": schema, "w": schema})
}

// refusals has queries, in which ^ marks the place of the fault, and a part of what is said of each.
var refusals = map[string]string{
	"^":                                                          "expected WITH or SELECT",
	"^DELETE FROM t":                                             "expected WITH or SELECT",
	"SELECT 1 FROM^":                                             "a table",
	"SELECT ^*":                                                  "no columns",
	"VALUES (1), ^(1, 2)":                                        "same number",
	"VALUES (1), (^'a')":                                         "cannot be cast",
	"SELECT n FROM t; ^SELECT 1":                                 "only one query",
	"SELECT ^'a FROM t":                                          "not closed",
	"SELECT n FROM t ^/* /* */":                                  "not closed",
	`SELECT ^"" FROM t`:                                          "empty",
	"SELECT '^\xe9' FROM t":                                      "UTF-8",
	"^\xff\xfeS\x00":                                             "UTF-16",
	"SELECT ^0x10 FROM t":                                        "a number",
	"SELECT ^e'a' FROM t":                                        "type",
	"SELECT 'a'\r\n  ^'b' FROM t":                                "FROM",
	"SELECT 'é',\r^at FROM t":                                    "double quotes",
	"SELECT n ^year FROM t":                                      "expected AS",
	"SELECT n IS ^MAYBE FROM t":                                  "NOT, NULL, TRUE, FALSE or DISTINCT FROM",
	"SELECT n ^-> 2 FROM t":                                      "operator",
	"SELECT 1 < n ^< 3 FROM t":                                   "parentheses",
	"SELECT ^regexp_matches(s, '(') FROM t":                      "missing closing",
	"SELECT ^strftime(day, '%Q') FROM t":                         "%Y",
	"SELECT ^date_trunc(s, day) FROM t":                          "constant",
	"SELECT ^repeat('a', 1000000000000) FROM t":                  "the limit",
	"SELECT ^f(g(n), x -> 1), F(1), h(n) FROM t":                 `Also not supported: the function "g" and the function "h"`,
	"SELECT ^f(n) FROM t PIVOT (x), u ASOF JOIN v ON g(n)":       `the function "g". At line 1, column 20, "PIVOT"`,
	"SELECT s[1:2^:3] FROM t":                                    `"]"`,
	"SELECT n::INT^[1] FROM t":                                   "FROM",
	"SELECT n::^JSON FROM t":                                     "VARCHAR",
	"SELECT ^entropy(n) FROM t":                                  "docs/functions.md",
	"SELECT ^lower(n) FROM t":                                    "BIGINT",
	"SELECT ^first(n) FROM t":                                    "ORDER BY",
	"SELECT ^quantile_cont(n, f) FROM t":                         "from 0 to 1",
	"SELECT ^string_agg(s, s) FROM t":                            "constant",
	"SELECT ^list(DISTINCT n ORDER BY s) FROM t":                 "only by its argument",
	"SELECT sum(^max(n)) FROM t":                                 "within another",
	"SELECT * ^RENAME (n AS m) FROM t":                           "list the columns",
	"SELECT * EXCLUDE (^m) FROM t":                               "n, f, s, day and at",
	"SELECT * REPLACE (^1 AS n) FROM t JOIN u ON t.n = u.n":      "one column",
	"SELECT ^INTERVAL 1 DAY FROM t":                              "added to a date",
	"SELECT day + INTERVAL ^(n) DAY FROM t":                      "whole number",
	"SELECT ^colour FROM t":                                      "n, f, s, day and at",
	"SELECT ^t FROM t":                                           "whole row",
	"SELECT ^current_date FROM t":                                "literal",
	"SELECT s AS user FROM t WHERE ^user=''":                     "another alias",
	"SELECT (^SELECT * FROM u) FROM t":                           "one column",
	"SELECT ^s, count(*) FROM t":                                 "GROUP BY",
	"SELECT n FROM ^x":                                           "t, u, v and w",
	"SELECT n FROM ^'a.parquet'":                                 "a table's name",
	"SELECT n FROM ^read_parquet('a')":                           "with --table",
	"SELECT n FROM t WHERE rank() OVER () ^= 1":                  "use QUALIFY",
	"SELECT sum(n) OVER ^w FROM t":                               "no window is called",
	"SELECT sum(^rank() OVER ()) OVER () FROM t":                 "cannot be in a window",
	"SELECT lag(n, ^n) OVER (ORDER BY n) FROM t":                 "the same for all rows",
	"SELECT sum(n) OVER (ORDER BY n RANGE ^-1 PRECEDING) FROM t": "not negative",
	"SELECT ^sum(DISTINCT n) OVER (RANGE UNBOUNDED PRECEDING EXCLUDE TIES) FROM t": "EXCLUDE",
	"SELECT ^count(DISTINCT n) OVER (ROWS 1 PRECEDING) FROM t":                     "must begin with UNBOUNDED",
	"SELECT n FROM t WHERE unnest([n]) ^= 1":                                       "put it in FROM",
	"SELECT ^(SELECT 1 FROM unnest([n]) x GROUP BY x) FROM t":                      "cannot have GROUP BY",
	"SELECT n FROM t ^FULL JOIN unnest([n]) ON true":                               "LEFT JOIN",
	"SELECT abs(x := ^n) FROM t":                                                   "this kind of argument",
	"SELECT n FROM t ^USING SAMPLE 5":                                              "WHERE",
	"SELECT GROUPING(^s) FROM t GROUP BY CUBE (n)":                                 "in GROUP BY",
	"SELECT n FROM t ORDER BY ^2":                                                  "from 1 to 1",
	"SELECT n FROM t LIMIT 5 OFFSET ^n":                                            "a whole number",
	"SELECT n FROM t LIMIT 5^%":                                                    "the end",
	"SELECT DISTINCT n FROM t ORDER BY ^s":                                         "must be selected",
	"WITH ^RECURSIVE x AS (SELECT 1) FROM x":                                       "before it",
	"SELECT * FROM t ^ASOF JOIN u USING (n)":                                       "SEMI and ANTI",
	"SELECT n FROM t WHERE ^(n, s) NOT IN (SELECT n, s FROM u)":                    "use NOT EXISTS",
	"SELECT ^(n, s) FROM t":                                                        "can only be compared",
	"SELECT * FROM t ^POSITIONAL JOIN u":                                           "SEMI and ANTI",
	"VALUES (^(SELECT 1))":                                                         "use a SELECT",
	"SELECT ^s FROM t JOIN u USING (n)":                                            "ambiguous",

	"SELECT * FROM t ^JOIN u ON t.n IN (SELECT n FROM v WHERE v.s = u.s)":           "one side",
	"SELECT n // 10, count(*) FROM t GROUP BY ALL HAVING ^n > 0":                    "GROUP BY",
	"SELECT n FROM t WHERE 1 = 1 AND day ^> '2024-13-01'":                           "cannot be cast",
	"SELECT n FROM t UNION ALL ^SELECT n, s FROM u":                                 "number of columns",
	"SELECT ^(SELECT n FROM u WHERE u.f < t.f) FROM t GROUP BY f":                   "only in equalities",
	"SELECT (SELECT n FROM u WHERE u.s = ^t.s) FROM t GROUP BY n":                   "GROUP BY",
	"SELECT n FROM t GROUP BY ^CUBE (n, n, n, n, n, n, n, n, n, n, n, n, n)":        "the limit",
	"SELECT n FROM t WHERE n IN (^SELECT * FROM u)":                                 "one column",
	"SELECT 1 FROM t JOIN t v ON ^EXISTS (SELECT * FROM u WHERE u.n > t.n)":         "only in equalities",
	"SELECT n FROM t WHERE n IN (SELECT ^t.n FROM u)":                               "outer query",
	"SELECT n FROM t WHERE n IN (SELECT n FROM u WHERE u.s = t.s ^LIMIT 1)":         "LIMIT",
	"SELECT f FROM t GROUP BY f HAVING 1 ^IN (SELECT max(n) FROM u WHERE f <= t.f)": "only in equalities",
}

func TestARefusalHasItsPlaceAndSaysWhatIsSupported(t *testing.T) {
	for marked, want := range refusals {
		before, after, _ := strings.Cut(marked, "^")
		lines := strings.Split(strings.ReplaceAll(before, "\r\n", "\r"), "\r")
		_, err := bind(before + after)
		if e, ok := errors.AsType[*Error](err); !ok || e.Line != len(lines) || e.Column != 1+len([]rune(lines[len(lines)-1])) || !strings.Contains(e.Reason, want) {
			t.Errorf("%s: %v", marked, err)
		}
	}
}

func TestARefusalShowsItsLineWithACaret(t *testing.T) {
	_, err := bind("SELECT n\r\n\tFROM t WHERE s = '" + strings.Repeat("é", 70) + "\x1b' AND nope\r\nLIMIT 1")
	want := `line 2, column 97: there is no column "nope" here; there are n, f, s, day and at` +
		"\n    ..." + strings.Repeat("é", 53) + " ' AND nope\n    " + strings.Repeat(" ", 63) + "^"
	if fmt.Sprint(err) != want {
		t.Errorf("it is\n%v\nand not\n%s", err, want)
	}
}

func TestAFileAsUsersSaveItIsTheSameQuery(t *testing.T) {
	want, err := bind("SELECT n + 1, '--;' FROM t WHERE s = '/*'")
	if err != nil {
		t.Fatal(err)
	}
	for _, text := range []string{
		"\uFEFF-- it's nightly\r\nSELECT n + 1,\r\n\t'--;',\r\nFROM t -- all\rWHERE s = '/*';\r\n-- the end",
		"/* a /* nested */ comment */select n/**/+\u00A01,'--;'from\u200Bt where(s='/*') ; ;\n",
	} {
		if got, err := bind(text); !reflect.DeepEqual(got, want) {
			t.Errorf("%q differs (error %v)", text, err)
		}
	}
}

// outline spells a tree's joins, each with how many keys and further conditions it has.
func outline(node Node) string {
	switch n := node.(type) {
	case *Project:
		return outline(n.Input)
	case *Filter:
		return "filter " + outline(n.Input)
	case *Join:
		return fmt.Sprintf("(%s %s:%d+%d %s)", outline(n.Left), n.Kind, len(n.LeftKeys), len(n.Condition.Conjuncts()), outline(n.Right))
	}
	return node.(*Scan).Table
}

func TestEveryEqualityBetweenTwoSidesIsAKey(t *testing.T) {
	for from, want := range map[string]string{
		"t, u WHERE (t.n = u.n AND t.f < u.f) OR (t.s > u.s AND u.n = t.n)":                         "(t inner:1+1 u)",
		"t FULL JOIN u USING (n, s)":                                                                "(t full:2+0 u)",
		"t LEFT JOIN u ON 'chr' || u.s = t.s AND t.n BETWEEN u.n AND u.f AND t.n = 1 AND t.n = t.f": "(t left:1+4 u)",
		"t, u, v WHERE u.n = v.n AND (v.s = t.s AND t.f < u.f) AND v.day = u.day AND t.n = 1":       "filter ((t inner:1+0 v) inner:2+1 u)",
		"t, u, v, w WHERE t.n + u.n = v.n + w.n AND t.s = u.s AND v.s = w.s":                        "((t inner:1+0 u) inner:1+0 (v inner:1+0 w))",
		"t WHERE NOT EXISTS (SELECT * FROM u WHERE s = t.s AND n > t.n AND n > 0)":                  "(t anti:1+1 filter u)",
		"t WHERE n IN (SELECT n FROM u WHERE s = t.s) AND s IN (SELECT s FROM v)":                   "((t semi:2+0 u) semi:1+0 v)",
	} {
		if q, err := bind("SELECT 1 FROM " + from); err != nil {
			t.Error(err)
		} else if got := outline(q.Root); got != want {
			t.Errorf("%s is %s, not %s", from, got, want)
		}
	}
}

// steps repeats a text, in which # is the step's number and @ is the one before.
func steps(text string, n int) string {
	var all strings.Builder
	for i := range n {
		all.WriteString(strings.ReplaceAll(strings.ReplaceAll(text, "@", fmt.Sprint(i)), "#", fmt.Sprint(i+1)))
	}
	return all.String()
}

func nested(before, inner, after string, n int) string {
	return strings.Repeat(before, n) + inner + strings.Repeat(after, n)
}

// growing has ways in which a query can grow, each with a size that is bound and one that is refused.
var growing = map[string]struct {
	fits, passes int
	text         func(n int) string
}{
	"list":        {140000, 200000, func(n int) string { return "SELECT n FROM t WHERE n IN (0" + steps(",#", n) + ")" }},
	"ors":         {50000, 200000, func(n int) string { return "SELECT n=0" + steps(" OR n=#", n) + " FROM t" }},
	"aggregates":  {50000, 200000, func(n int) string { return "SELECT 1" + steps(",sum(n+#)", n) + " FROM t" }},
	"same names":  {100000, 600000, func(n int) string { return "SELECT n" + steps(",n", n) + " FROM t ORDER BY n" + steps(",n", n) }},
	"parentheses": {900, 400000, func(n int) string { return "SELECT " + nested("(", "n", ")", n) + " FROM t" }},
	"sum":         {900, 400000, func(n int) string { return "SELECT n" + steps("+n", n) + " FROM t" }},
	"casts":       {900, 100000, func(n int) string { return "SELECT n" + steps("::INT", n) + " FROM t" }},
	"nots":        {900, 200000, func(n int) string { return "SELECT " + steps("NOT ", n) + "n FROM t" }},
	"queries":     {900, 400000, func(n int) string { return nested("(", "SELECT n FROM t", ")", n) }},
	"sources":     {900, 400000, func(n int) string { return "SELECT n FROM " + nested("(", "t JOIN u USING (n)", ")", n) }},
	"subqueries":  {255, 256, func(n int) string { return nested("SELECT * FROM (", "SELECT n FROM t", ")", n) }},
	"joins":       {255, 30000, func(n int) string { return "SELECT * FROM t" + steps(" FULL JOIN t t# USING (n)", n) }},
	"commas": {255, 20000, func(n int) string {
		return "SELECT * FROM t t0" + steps(",t t#", n) + " WHERE true" + steps(" AND t@.n=t#.n", n)
	}},
	"unions":   {255, 30000, func(n int) string { return "SELECT n FROM t" + steps(" UNION ALL SELECT n FROM t", n) }},
	"stars":    {10, 60, func(n int) string { return nested("SELECT *,* FROM (", "SELECT n FROM t", ")", n) }},
	"aliases":  {10, 100, func(n int) string { return "SELECT n a0" + steps(",a@+a@ a#", n) + " FROM t" }},
	"nullifs":  {10, 100, func(n int) string { return "SELECT " + nested("nullif(", "n", ",1)", n) + " FROM t" }},
	"betweens": {10, 100, func(n int) string { return "SELECT " + nested("(", "true", " BETWEEN false AND true)", n) + " FROM t" }},
	"cases": {10, 100, func(n int) string {
		return "SELECT " + nested("CASE ", "n", " WHEN 1 THEN 2 WHEN 2 THEN 1 END", n) + " FROM t"
	}},
	"with": {5, 100, func(n int) string {
		return "WITH w0 AS (SELECT n FROM t)" + steps(",w# AS (SELECT n FROM w@ UNION ALL SELECT n FROM w@)", n) + fmt.Sprint("SELECT n FROM w", n)
	}},
}

func TestAQueryPastALimitIsRefused(t *testing.T) {
	for name, g := range growing {
		if _, err := bind(g.text(g.fits)); err != nil {
			t.Errorf("%s: %v", name, err)
		}
		if _, err := bind(g.text(g.passes)); !strings.Contains(fmt.Sprint(err), "the limit") {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func BenchmarkLimits(b *testing.B) {
	for name, g := range growing {
		for _, n := range []int{g.fits, g.passes} {
			b.Run(fmt.Sprint(name, "=", n), func(b *testing.B) {
				for text := g.text(n); b.Loop(); {
					bind(text)
				}
			})
		}
	}
}

func FuzzQuery(f *testing.F) {
	for marked := range refusals {
		f.Add(strings.ReplaceAll(marked, "^", ""))
	}
	for _, g := range growing {
		f.Add(g.text(2))
	}
	f.Add("SELECT substring(s FROM 1 FOR 2) x, extract(year FROM day - INTERVAL '3' DAY), round(sum(CAST(f AS DECIMAL(9, 2))) FILTER (WHERE n > 1.5), 1) FROM t GROUP BY ALL ORDER BY x DESC")
	f.Fuzz(func(t *testing.T, text string) {
		q, err := bind(text)
		if e, ok := errors.AsType[*Error](err); err != nil && (!ok || e.Line < 1 || !strings.HasSuffix(e.Error(), "^")) {
			t.Fatal(err)
		}
		if err == nil && (len(q.Names) == 0 || len(q.Names) != len(q.Root.Columns())) {
			t.Fatalf("%d columns are called %q", len(q.Root.Columns()), q.Names)
		}
	})
}
