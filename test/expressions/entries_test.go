package expressions_test

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"lockstep/internal/data/columnar"
	ct "lockstep/internal/data/columnar/columnartest"
	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/sql"
	"lockstep/test/duck"
)

// calls has those of each entry that are tried, with ; between them. @ is each of its names, and $ with a letter each column of one of the classes.
var calls = map[expr.Op]string{
	"and": "$b AND $b", "or": "$b OR $b", "not": "NOT $b", "is null": "$x IS NULL;$k ISNULL;$k NOTNULL",
	"=": "$x = $x", "<>": "$x <> $x", "<": "$x < $x", "<=": "$x <= $x", ">": "$x > $x", ">=": "$x >= $x",
	"in": "$x IN ($x, $x);$i NOT IN (1, 2);$s IN ('a', NULL)", "between": "$x BETWEEN $x AND $x",
	"coalesce": "@($x, $x);@($x, $x, $x)", "nullif": "@($x, $x)", "least": "@($x, $x, $x)", "greatest": "@($x, $x, $x)", "[]": "$l[$k];list_extract($l, $k);array_extract($l, 1);list_element($l, 1);struct_extract({a: $k}, 'a')",

	"+": "+$n;$n + $n;$t + $k;$t + INTERVAL 13 MONTH;INTERVAL 25 HOUR + $t", "-": "-$n;$n - $n;$t - $t;$t - $k;$t - INTERVAL 13 MONTH",
	"*": "$n * $n", "/": "$n / $n", "//": "$n // $n;$n // 2", "%": "mod($n, 3);$n % $n;$n % 2",
	"abs": "@($n)", "round": "@($n);@($n, $k);@($n, 1);@($n, -1)",

	"||": "$s || $s || $s;$x || 'a'", "like": "$s LIKE $s;$s LIKE '%b%'", "starts_with": "@($s, $s)", "length": "array_length($l);@($s);@($l)", "lower": "@($s);$s.lower();($s || $s).lower().len()", "upper": "@($s)",
	"substring": "@($s, $k);@($s, $k, $k);@($s, 2, 3)", "replace": "@($s, $s, $s)", "split_part": "@($s, $s, $k)",

	"is distinct from": "$x IS DISTINCT FROM $x;$x IS NOT DISTINCT FROM NULL;$s IS DISTINCT FROM $k;$b IS TRUE;$n IS NOT FALSE", "if": "@($b, $x, $x)",
	"floor": "@($n)", "ceil": "@($n)", "trunc": "@($n);@($n, $k);@($n, 1);@($n, -1)", "sign": "@($n)", "pi": "@()",
	"sqrt": "@($n)", "cbrt": "@($n)", "exp": "@($n);@($f)", "ln": "@($n);@($f)", "log2": "@($n);@($f)", "log10": "@($n);@($f)", "log": "@($n);@($n, $n)",
	"pow": "@($n, $n);@($f, $f)", "**": "$n ** 2;-2 ** $k * 3", "^": "$n ^ 0.5", "gamma": "@($n)", "lgamma": "@($n)", "degrees": "@($n)", "radians": "@($n)",
	"sin": "@($n)", "cos": "@($n)", "tan": "@($n)", "asin": "@($n)", "acos": "@($n)", "atan": "@($n)", "atan2": "@($n, $n)", "sinh": "@($n)", "cosh": "@($n)", "tanh": "@($n)",
	"isnan": "@($n)", "isinf": "@($n);@($t)", "isfinite": "@($n);@($t)", "gcd": "@($i, $i)", "lcm": "@($i, $i)",
	"&": "$i & $i", "|": "$i | $i;$k | 2 + 4 & 3", "xor": "@($i, $i)", "~": "~$i", "<<": "$i << $i;$i << 7", ">>": "$i >> $i;$i::HUGEINT >> 64",

	"concat": "@($x, $x);@($s, 1, NULL)", "concat_ws": "@($s, $s, $s);@('-', $k, $b, $s)", "ends_with": "@($s, $s)", "contains": "@($s, $s);$k IN $l", "strlen": "@($s)",
	"octet_length": "@('a\\x00'::BLOB)", "typeof": "@($x)",
	"list_stddev_samp": "round(@([$k % 9, 2, NULL]), 9)", "list_var_samp": "round(@([$k % 9, 2, 7]), 9)",
	"strpos": `"@"($s, $s);position($s IN $s)`, "left": "@($s, $k);@($s, $i)", "right": "@($s, $k);@($s, $i)",
	"trim": "@($s);@($s, $s);trim(BOTH 'a' FROM $s);trim($s FROM $s)", "ltrim": "@($s);@($s, $s);trim(LEADING 'a' FROM $s)", "rtrim": "@($s);@($s, $s);trim(TRAILING FROM $s)",
	"lpad": "@($s, $k, $s)", "rpad": "@($s, $k, $s)", "repeat": "@($s, $k)", "reverse": "@($s)", "translate": "@($s, $s, $s);@($s, 'abaé', 'éx')",
	"ascii": "@($s)", "unicode": "@($s)", "chr": "@($i)", "hamming": "@($s, $s)", "levenshtein": "@($s, $s)", "md5": "@($x)", "sha256": "@($x)",

	"printf": "@('%d|%5d|%-4d|%+06d|%%', $i, $k, $k, $k);@('%x', $k);@('%f|%8.2f|%-12.3e|%g|%.3g', $m, least($f, 1e30), $f, $n, $f);@('%s|%5s|%-5.2s|', $x, $s, $s)",
	"format": "@('{} {{}}', $x);@('{:.2f}|{:05d}|{:8.1e}', $m, $k, $n)", "nested::VARCHAR": "$l::VARCHAR;CAST([$x, $x] AS VARCHAR);{'a b': [$s], c: $k}::VARCHAR;MAP {1: $x}::VARCHAR",
	"regexp_extract_all":    `@($s, '[a-z]');@($s, '(a)|b', 1);@($s, '^.');@($s, '\pL+')`,
	"regexp_split_to_array": `@($s, 'b');@($s, '[a,]+');@($s, 'A', 'i')`,

	"ilike": "$s ILIKE $s;$s NOT ILIKE 'STRA%'", "like_escape": "$s LIKE $e ESCAPE '!';$s NOT LIKE $s ESCAPE ''", "ilike_escape": "$s ILIKE $e ESCAPE '!'",
	"regexp_matches":    "@($s, $r);@($s, $r, 'i');@($s, $r, 's');@($s, $r, 'l');@($s, $r, 'ism c');$s ~ '^a.$';$s !~ 'b'",
	"regexp_full_match": "@($s, $r);@($s, $r, 'i');$s SIMILAR TO 'a|ab';$s NOT SIMILAR TO '.'",
	"regexp_extract":    "@($s, $r);@($s, $r, 1);@($s, $r, 2, 'i');@($s, 'A', 'i')",
	"regexp_replace":    `@($s, $r, '-');@($s, $r, '<\0\\$>', 'g');@($s, '(a)|(b)', $r, 'g');@($s, '(.)(.)', '\2\1', 'g')`,

	"year": "@($t)", "isoyear": "@($t)", "quarter": "@($t)", "month": "@($t)", "week": "@($t)", "day": "@($t)", "dayofyear": "@($t)", "dayofweek": "@($t)", "isodow": "@($t)",
	"hour": "@($t)", "minute": "@($t)", "second": "@($t)", "millisecond": "@($t)", "microsecond": "@($t)", "decade": "@($t)", "century": "@($t)", "millennium": "@($t)", "epoch": "@($t)",
	"date_part": "@('month', $t);@('epoch', $t)", "date_trunc": forEachUnit("@('#', $t)"), "date_diff": forEachUnit("@('#', $t, $t)") + ";@('day', '2020-01-01', $t)",
	"date_add": "@($t, INTERVAL 1 MONTH)", "last_day": "@($t)", "dayname": "@($t)", "monthname": "@($t)",
	"make_date": "@($i, $k, $k);@(2023, $k, 29)", "make_timestamp": "@($i);@(2024, 2, 29, $k, $k, $f);@(2024, 2, 29, 24, $k, 0)", "to_timestamp": "@($n)", "epoch_ms": "@($t);@($i)", "epoch_us": "@($t)",
	"strftime":     "@($t, '%a %A %w %u %d %-d %b %h %B %m %-m %y %-y %Y %H %-H %I %-I %p %M %-M %S %-S %f %g %n %z %j %-j %U %V %W %c %x %X %T %%');@('%G', $t)",
	"strptime":     "@($p, '%Y-%m-%d');@($p, '%c');@($p, '%x %X.%f');@($p, '%xT%T%z');@($p, '%d/%m/%y');@($p, '%a %b %-d %I:%M %p');@($p, '%B');@($p, '%Y%m%d');@($p, '%S.%g')",
	"try_strptime": "@($p, '%Y-%m-%d');@($s, '%c')",

	"list_value":   "[$x, $x, NULL];[];@(1, 2.5)[$k];$l = [1, 2];$l IN ([1], [], $l);[$k] < [2];coalesce($l, []);[[$k], [], [1, $k]]",
	"string_split": "@($s, $s);@($s, ',')[$k];len(@($s, NULL))", "array_to_string": "@($l, ', ');@([$x, $x], '');@(string_split($s, 'b'), '+')",
	"list_contains": "@($l, $k);@([$x, $x], $x);@($l, ['a']);@($l, 1.5)", "list_position": "@($l, $k);@([$x, $x], $x)",
	"list_sort": "@($l);@([$s, $s, $s]);@([$i, $i, $i])", "list_reverse_sort": "@($l);@([$t, $t, $t])", "list_distinct": "list_sort(@($l));list_sort(@([$s, $s, $s]))",
	"list_count": "@($l)", "list_sum": "@($l);@([$i, $i, $i])", "list_avg": "@($l);@([$k, $k, $k])", "list_min": "@($l);@([$s, $s, $s])", "list_max": "@($l);@([$t, $t, $t])",

	"list_any_value": "@($l)", "list_string_agg": "@([$s, $s])", "list_median": "@($l);@([$k, $k, $k])", "list_bool_and": "@([$b, $b])", "list_bool_or": "@([$b, $b])",
	"list_aggregate": "@($l, 'sum');@([$s, $s, $s], 'string_agg', '|');@([$x, $x], 'first');@($l, 'last');@([$k, $k, $k], 'quantile_cont', 0.3);@($l, 'list')",
	"list_transform": "@($l, lambda x: x);@([$x, $x], lambda x, i: {x: x, i: i});@([$k, $k], lambda x: x + $k);@($l, lambda x, i: $l[i]);" +
		"@(range($k % 5), lambda x: @(range(x), lambda y: x * y + $k));@([1, 2], lambda x: x * 2);[x || $s FOR x IN [$s, 'a'] IF x <> 'a'];[i FOR x, i IN $l IF x IS NULL]",
	"list_reduce": "@([$k, $k, 3], lambda a, x: a // 2 + x // 2);@($l, lambda a, x, i: a + i, 0);@([$s, 'a'], lambda a, x: x || a, $s);@(range($k % 5), lambda a, x: a / (x + 1));" +
		"@([$x, $x], lambda a, x: coalesce(a, x));@(range($k % 4), lambda a, x: list_append(a, @(a, lambda b, y: b + x * y, 1)), [2]::BIGINT[]);@([{d: $k}, {d: 1}], lambda a, x: {d: a.d // 2 + x.d})",
	"list_filter": "@($l, lambda x: x IS NOT NULL);@([$x, $x], lambda x: x = $x);@($l, lambda x, i: i % 2);@([$k, 0], lambda x: x <> 0 AND 7 // x > 1)",
	"list_slice":  "@($l, $k, $k);$l[$k:];$l[:$k];$s[$k:$k];$l[2:-1];$s[$k:]", "text[position]": "$s[$k]",
	"flatten": "@([$l, $l, NULL])", "list_reverse": "@($l)", "range": "@($k % 50);@($k % 50, 7, $k)", "generate_series": "@($k % 50);@($k % 50, 7, $k)",
	"list_concat": "@($l, $l);@($l, NULL, $l);@([$k], [2.5])", "list || list": "$l || $l", "list_append": "@([$x], $x);@($l, $k)", "list_prepend": "@($x, [$x]);@($k, $l)",
	"list_first": "@($l)", "list_last": "@($l)", "list_unique": "@($l)", "list_intersect": "list_sort(@($l, $l));list_sort(@([$s, $s], [$s, 'a']))",
	"list_has_any": "@($l, $l);@([$k, NULL], [$k, 1])", "list_has_all": "@($l, $l);@([$k, $k], [$k, NULL])",
	"struct_pack": "@(a := $x, \"b c\" := 1);{'a': $s, b: [$k]};@(c3).c3", "map": "@([$s, 'a'], [$k, 1]);@($l, $l);MAP {1: $x}",
	"map_entries": "@(MAP {1: $x})", "map_keys": "@(MAP {1: $k, 2: $k})", "map_values": "@(MAP {1: $x, 2: $x})", "cardinality": "@(MAP {1: $k})",
	"map_contains": "@(MAP {1: $k}, $k);contains(MAP {'a': 1}, $s)", "map_extract_value": "@(MAP {1: $x, 2: $x}, $k);MAP {'a': $k}[$s];(MAP {'a': $k}).a",

	"count": "@($x);count(*)", "sum": "@($n);@($b)", "avg": "@($n)", "min": "@($x)", "max": "@($x)", "count_if": "@($b)", "bool_and": "@($b)", "bool_or": "@($b)",
	"var_samp": "@($m);@(c15)", "var_pop": "@($m);@(c15)", "stddev_samp": "@($m)", "stddev_pop": "@($m)", "covar_samp": "@($m, hash % 10);@(id, $m)", "covar_pop": "@($m, hash % 10);@(id, $m)", "corr": "@($m, hash % 10);@(id, $m)", "regr_slope": "@($m, hash % 10);@(id, $m)",
	"median": "@($x)", "quantile_cont": "@($n, 0.3);@($t, 0.77);@($n, 1)", "quantile_disc": "@($x, 0.5);@(id, 0.07);@(id, 0.29);@(id, 0);@($n, 1e0)",
	"any_value": "@($x ORDER BY id % 5, id DESC);@(id ORDER BY $x NULLS FIRST, id)", "first": "@($x ORDER BY -id);@(id ORDER BY $x DESC, id ASC)", "last": "@($x ORDER BY id);@(id ORDER BY $x, id)",
	"arg_min": "@($x, hash);@($x, nullif(id, 0))", "arg_max": "@($x, hash) FILTER (WHERE id < 500)",
	"list": "@($x ORDER BY id);@(id ORDER BY $x DESC NULLS FIRST, id)", "string_agg": "@($x ORDER BY id DESC);@($s, '' ORDER BY $s, id);@($k, ', ' ORDER BY id)",
}

// classes says which of edgeColumns each letter stands for.
var classes = map[byte]func(t expr.Type, column int) bool{
	'x': func(_ expr.Type, column int) bool { return column < len(columns) },
	'b': ofKinds(expr.Boolean, expr.Boolean), 'n': ofKinds(expr.TinyInt, expr.Double), 'i': ofKinds(expr.TinyInt, expr.UBigInt),
	's': ofKinds(expr.Varchar, expr.Varchar), 't': ofKinds(expr.Date, expr.Time), 'l': ofKinds(expr.List, expr.List),
	'k': func(_ expr.Type, column int) bool { return column == 3 }, // small integers
	// Numbers that a double holds, with their squares. DuckDB's variances of others are mostly the errors of rounding.
	'm': func(_ expr.Type, column int) bool { return slices.Contains([]int{1, 3, 4, 7, 10, 13, 17}, column) },
	'f': special(0), 'e': special(1), 'r': special(2), 'p': special(3),
}

func ofKinds(first, last expr.Kind) func(expr.Type, int) bool {
	return func(t expr.Type, column int) bool { return first <= t.Kind && t.Kind <= last && column < len(columns) }
}

func special(nth int) func(expr.Type, int) bool {
	return func(_ expr.Type, column int) bool { return column == len(columns)+nth }
}

var edgeColumns = slices.Concat(columns, [][2]string{
	{"DOUBLE", "1e-310|5e-8|0.001|0.3|0.99999999|1|1.00000001|2|3|-3|8|10|-30|22|59.9999999|60|709.7|-745|1000|1e15|1e23|1e300"},
	{"VARCHAR", "a!%b|a!_|!%|%!%%|!!|!a%|%!_%|_!%_|A!%B|%"},
	{"VARCHAR", `a|^a|b$|(a)(b)?|b*|.|^.$|\d+|\pL+|[[:upper:]]|\b|(?i)STRA|(?P<x>é)|(|a{2,1}|\2\1|\3|\|\s|ab??|`},
	{"VARCHAR", "2024-02-29|2023-02-29| 24-2-9 |2024-02-29 12:30:45|2024-02-29  1:2:3|2024-02-29 24:00:00|2024-02-29 12:30:45.5|2024-02-29T23:59:59+02|2024-02-29T23:59:59-0230|" +
		"2024-02-29T23:59:59+02:30|2024-02-29T23:59:59Z|31/12/69|1/1/68|Mon jan 5 12:05 am|Sun Dec 31 1:05 PM|january|Jan|20240229|1.05|infinity|EPOCH||12024-01-01"},
})

func forEachUnit(template string) string {
	var all []string
	for unit := range strings.FieldsSeq("millennium century decade year quarter month week day hours minute second milliseconds microsecond") {
		all = append(all, strings.ReplaceAll(template, "#", unit))
	}
	return strings.Join(all, ";")
}

// edgeTable has each of edgeColumns three times. The first two copies have every pair of its values and NULL.
func edgeTable(t *testing.T) *table {
	const side = 24
	var selected []string
	for nth, place := range []string{fmt.Sprint("id % ", side), fmt.Sprint("id // ", side), "(hash(id) % 1000)::BIGINT"} {
		for i, c := range edgeColumns {
			values := []string{"NULL"}
			for value := range strings.SplitSeq(c[1], "|") {
				values = append(values, duck.Quote(value))
			}
			if len(values) > side {
				t.Fatalf("column %d has too many values", i)
			}
			selected = append(selected, fmt.Sprintf("[%s][1 + %s %% %d]::%s AS c%d", strings.Join(values, ", "), place, len(values), c[0], nth*len(edgeColumns)+i))
		}
	}
	tb := &table{db: openDuck(t), dir: t.TempDir()}
	tb.load(t, fmt.Sprintf("SELECT %s, hash(id) AS hash, id FROM range(%d) _(id)", strings.Join(selected, ", "), side*side), func(b *columnar.Batch) { tb.batch = b })
	run(t, tb.db, "PRAGMA disable_optimizer")
	return tb
}

var placeholder = regexp.MustCompile(`\$[a-z]`)

// filled returns a call for each choice of a column for each of its letters.
func (tb *table) filled(template string) (all []string) {
	first := placeholder.FindString(template)
	if first == "" {
		return []string{template}
	}
	for i, t := range expr.TypesOf(tb.schema)[:len(edgeColumns)] {
		if !classes[first[1]](t, i) {
			continue
		}
		text := template
		for strings.Contains(text, first) {
			nth := len(chosenColumn.FindAllString(text, -1)) % 3
			text = strings.Replace(text, first, fmt.Sprint("c", nth*len(edgeColumns)+i), 1)
		}
		all = append(all, tb.filled(text)...)
	}
	return all
}

var chosenColumn = regexp.MustCompile(`\bc\d+`)

func TestEveryEntryIsAsInDuckDBOnEdgeValues(t *testing.T) {
	for _, section := range expr.Catalogue() {
		t.Run(section.Title, func(t *testing.T) {
			t.Parallel()
			tb := edgeTable(t)
			for _, entry := range section.Entries {
				t.Run(string(entry.Name), func(t *testing.T) { tb.compareEntry(t, entry) })
			}
		})
	}
}

func (tb *table) compareEntry(t *testing.T, entry expr.Entry) {
	if calls[entry.Name] == "" {
		t.Fatal("it has no calls to try")
	}
	for n, name := range append([]expr.Op{entry.Name}, entry.Aliases...) {
		tried := false
		for template := range strings.SplitSeq(calls[entry.Name], ";") {
			if n > 0 && (tried || !strings.Contains(template, "@") && !strings.HasPrefix(template, string(name)+"(")) {
				continue
			}
			compared := 0
			var refusal error
			for _, text := range tb.filled(strings.ReplaceAll(template, "@", string(name))) {
				statement, err := sql.Parse("SELECT " + text + " FROM t")
				ct.Check(t, err)
				q, err := statement.Bind(map[string]*columnar.Schema{"t": tb.schema})
				if refusal = cmp.Or(refusal, err); err != nil {
					continue
				}
				if compared++; n > 0 && compared > 3 {
					break
				}
				if difference := tb.compareCall(t, text, q); difference != "" {
					t.Errorf("%s: %.1500s", text, difference)
				}
			}
			if tried = true; compared == 0 {
				t.Errorf("%s is refused for every type: %v", template, refusal)
			}
		}
		if !tried {
			t.Errorf("no call has the name %s", name)
		}
	}
}

func (tb *table) compareCall(t *testing.T, text string, q *sql.Query) (difference string) {
	var name string
	if tb.db.QueryRow("SELECT column_name FROM (DESCRIBE SELECT "+text+" FROM t)").Scan(&name) == nil && name != q.Names[0] {
		return fmt.Sprintf("its column is called %s, and DuckDB's %s", q.Names[0], name)
	}
	selected := q.Root.(*sql.Project)
	if a, ok := selected.Input.(*sql.Aggregate); ok {
		return tb.compareEdgeGroups(t, text, a.Calls[0].Aggregate)
	}
	e := selected.Values[0]
	return cmp.Or(tb.compareExpression(t, term{"(" + text + ")", e}), tb.checkClaims(t, e))
}

// checkClaims tests what the optimizer is told of an expression.
func (tb *table) checkClaims(t *testing.T, e *expr.Expr) string {
	if !e.MayFail() && tb.fails(t, e) {
		return "it fails, and its entry says that it cannot"
	}
	var nulls []*expr.Expr
	for _, arg := range e.Args {
		nulls = append(nulls, must(expr.Call(expr.OpIsNull, arg)))
	}
	switch e.Nulls() {
	case expr.NoOperand:
		return ""
	case expr.FirstOperand:
		nulls = nulls[:1]
	case expr.AnyOperand:
		nulls = []*expr.Expr{must(expr.Call(expr.OpOr, nulls...))}
	}
	wrong := must(expr.Compile(expr.And(append(nulls, must(expr.Call(expr.OpNot, must(expr.Call(expr.OpIsNull, e)))))...), tb.schema))
	for _, row := range tb.rows() {
		if rows, _ := wrong.Select(nil, tb.batch, []int32{row}); len(rows) > 0 {
			return "it is not NULL where its entry says, for" + tb.spellRow(t, int(row), e.Columns())
		}
	}
	return ""
}

// compareEdgeGroups tries large groups, and small ones that have few of the values or none.
func (tb *table) compareEdgeGroups(t *testing.T, text string, a *expr.Aggregate) string {
	for _, groups := range []int{1, 24, 203, 400} {
		if difference := tb.compareAggregate(t, text, chosenColumn.FindString(text), a, groups); difference != "" {
			return fmt.Sprintf("in %d groups, %s", groups, difference)
		}
		var results [2][]string
		for i := range results {
			rows, result := slices.Clone(tb.rows()), columnar.NewBatch(columnar.SchemaOf(a.Type.Field("v")))
			if i > 0 {
				slices.Reverse(rows)
			}
			if tb.aggregate(t, a, groups, rows, 1+6*i, result) == nil {
				results[i] = ct.Spell(result)
			}
		}
		if !slices.Equal(results[0], results[1]) {
			return fmt.Sprintf("in %d groups, it depends on the order of the rows", groups)
		}
	}
	return ""
}
