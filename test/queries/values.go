package queries

import (
	"regexp"
	"slices"
	"strings"
)

// A value is an expression that can be an operand as it is.
type value struct {
	text     string
	class    class
	constant bool // It may be one, as an alias may.
}

var literals = map[class][]string{
	integer:   {"0", "1", "2", "3", "7", "(-1)", "300", "1_000", "3000000000"},
	number:    {"0.5", "1.25", "(-2.0)", ".75", "2e0", "1", "'nan'::DOUBLE"},
	text:      {"'chr1'", "'a'", "''", "','", "'it''s'", "'É'"},
	boolean:   {"TRUE", "false"},
	date:      {"DATE '2024-02-29'", "'2023-12-31'::date"},
	timestamp: {"TIMESTAMP '2024-02-29 00:00:00'", "CAST('2024-01-01 12:30:00' AS datetime)"},
}

// In a template, $ and a class's letter stand for a value of it, and $x for one of a class that is drawn once for the template.
// A template in parentheses may lose them.
var templates = map[class][]string{
	integer: {
		"($i + $i)", "($i - $i * $i)", "($i // $i)", "($i % $i + $i)", "(- $i)", "(+ $i)", "abs($i)", "length($s)", "LENGTH($l)", "($d - $d)", "$l[1]", "$l[-1]", "$l[$i::INT]",
		"($r).position", "$r['Position']", "extract(year FROM $d)", "extract('month' FROM $t)", "EXTRACT(dow FROM $d)", "extract(hours FROM $t)",
		"CAST($n AS integer)", "$i::BIGINT", "$b::int", "$i::int2",
		"TRY_CAST($s AS INT)", "strpos($s, $s)", "position('r' IN $s)", "($i & 6)", "($i | $i + 1)", "sign($n)", "year($d)", "date_diff('month', $d, $d)", "levenshtein($s, $s)",
		"len(string_split($s, 'r'))", "list_max([$i, $i])",
		"list_sum(list_transform($l, lambda e, p: e * p + $i))", "len([e FOR e IN $l IF e < $i])", "({a: $x, b: $i}).b", "($l || [$i])[2:][-1]",
	},
	number: {
		"($n + $n)", "($n * $n)", "($i - $n)", "($n / $i)", "($i / 4)", "(- $n * $i)", "abs($n)", "round($n)", "round($n, 1)",
		"$i::DOUBLE", "CAST($i AS DECIMAL(18, 2))", "$n::real", "CAST($n AS double precision)", "$i::numeric",
		"floor($n)", "ceil($n)", "trunc($n)", "sqrt(abs($n))", "($i ** 2)", "TRY_CAST($s AS DOUBLE)",
	},
	text: {
		"($s || $s)", "('chr' || $i + 1)", "lower($s)", "UPPER($s)", "substring($s, 2)", "substring($s FROM 1 FOR 3)", "replace($s, 'chr', $s)", "split_part($s, ',', 1)",
		"$i::VARCHAR", "CAST($d AS text)",
		"concat($s, $i, $s)", "concat_ws('-', $s, $s)", "left($s, 2)", "trim($s, 'c1')", "lpad($s, 4, '0')", "reverse($s)", "translate($s, 'chr', 'CH')", "md5($s)",
		"regexp_extract($s, '([a-z]+)(.)', 2)", "regexp_replace($s, '[ar]', '-', 'g')", "strftime($t, '%Y-%m')", "monthname($d)", "array_to_string(list_sort([$s, $s]), '+')",
	},
	boolean: {
		"($x = $x)", "($x <> $x)", "($x != $x)", "($x < $x)", "($x >= $x)", "($i <= $n)", "($i + 1 > $i)", "($d < $t)", "($d > '2024-02-01')", "($x IS NULL)", "($x IS NOT NULL)",
		"($x = $x IS NULL)", "($r IS NULL)", "($l = $l)", "($b AND $b)", "($b OR $b AND $b)", "($b or $b or $b)", "(NOT $b)", "(NOT $x = $x AND $b)",
		"($x IN ($x, $x))", "($i NOT IN (1, 2, $i))", "($i IN (1, NULL))", "($x BETWEEN $x AND $x)", "($i NOT BETWEEN 1 AND $i + 2 OR $b)", "($b = $i IN (1, 2))",
		"($s LIKE 'chr_')", "($s NOT LIKE '%' || $s)", "starts_with($s, $s)",
		"($x IS DISTINCT FROM $x)", "($x IS NOT DISTINCT FROM $x)", "($b IS NOT TRUE)", "($s ILIKE 'CHR%')", "($s ~ '[0-9]+')", "contains($s, $s)", "isnan($n)", "list_contains([$x, $x], $x)",
		"list_has_any($l, [$i, 1])",
	},
	date:      {"($d + 30)", "$t::DATE", "last_day($d)"},
	timestamp: {"($d + INTERVAL 1 MONTH)", "($d - interval '90' day)", "($t + INTERVAL '1 year')", "($t - INTERVAL 36 HOURS)", "(INTERVAL 2 week + $d)", "$d::timestamp", "date_trunc('week', $t)"},
}

var anyClass = []string{
	"coalesce($x, $x)", "nullif($x, $x)", "least($x, $x)", "GREATEST($x, $x, $x)", "COALESCE(NULL, $x)", "if($b, $x, $x)", "ifnull($x, $x)",
	"CASE WHEN $b THEN $x END", "CASE WHEN $b THEN $x WHEN $b THEN NULL ELSE $x END", "CASE $i WHEN 1 THEN $x WHEN $i THEN $x ELSE $x END",
}

// In these, # and a letter stand for the same value each time, so that no tie is left. @ is where a FILTER goes, if not at the end.
var aggregates = map[class][]string{
	integer: {"count(*)", "COUNT($x)", "count(DISTINCT $x)", "sum($i)", "min($i)", "max($i)",
		"sum(DISTINCT $i)", "count_if($b)", "bool_or($b)@::INT", "quantile_disc($i, 0.3)", "len(list($x ORDER BY $i + 1)@)", "len(array_agg(DISTINCT $x)@)", "arg_max(#i, #i)"},
	number: {"sum($n)", "avg($n)", "AVG($i)", "max($n)", "median($i)", "quantile_cont($n::DOUBLE, 0.25)", "var_pop($i % 7)"},
	text:   {"min($s)", "string_agg(#s, '+' ORDER BY lower(#s) DESC, #s || '')", "string_agg(DISTINCT #s ORDER BY #s || '')", "median($s)"},
	date:   {"max($d)", "last(#d ORDER BY #d + 1)"},
}

func (g *Generator) class() class {
	return pick(g, integer, integer, integer, number, number, text, text, boolean, date, timestamp)
}

func ofClass(values []value, c class) []value {
	return slices.DeleteFunc(slices.Clone(values), func(v value) bool { return v.class != c })
}

// operand draws an expression of a class from literals and some values.
func (g *Generator) operand(c class, from []value, depth int) string {
	own, before := ofClass(from, c), g.used
	if depth > 0 && templates[c] != nil && !g.oneIn(3) {
		template, x := pick(g, templates[c]...), g.class()
		if g.oneIn(5) {
			template, x = pick(g, anyClass...), c
		}
		lacks := func(c class) bool { return strings.Contains(template, "$"+string(c)) && len(ofClass(from, c)) == 0 }
		if !lacks(record) && !lacks(list) {
			// DuckDB folds a constant that is NULL as it binds, and the function around that then has another type.
			filled := g.fill(template, x, from, depth-1)
			if !mayBeNull.MatchString(template) || g.used > before {
				return filled
			}
		}
	}
	if len(own) == 0 || literals[c] != nil && g.oneIn(6) {
		return pick(g, literals[c]...)
	}
	v := pick(g, own...)
	if !v.constant {
		g.used++
	}
	return v.text
}

var mayBeNull = regexp.MustCompile(`CASE|NULL|nullif|TRY_|[/%] `)

var placeholder = regexp.MustCompile(`\$.`)

func (g *Generator) fill(template string, x class, from []value, depth int) string {
	return placeholder.ReplaceAllStringFunc(strings.ReplaceAll(template, "$x", "$"+string(x)), func(p string) string { return g.operand(class(p[1]), from, depth) })
}

// expression is an operand without the parentheses around it.
func (g *Generator) expression(c class, from []value) string {
	operand, open := g.operand(c, from, g.IntN(3)), 0
	for i, r := range operand {
		if open += strings.Count(string(r), "(") - strings.Count(string(r), ")"); open == 0 && i < len(operand)-1 || operand[0] != '(' {
			return operand
		}
	}
	return operand[1 : len(operand)-1]
}

// condition is mostly one that some rows pass.
func (g *Generator) condition(from []value) string {
	return g.fill(pick(g, "$b", "($b OR $b)", "$x <= $x", "$i < 4", "$x IS NOT NULL"), g.class(), from, g.IntN(3))
}

func (g *Generator) aggregate(from []value) value {
	c := pick(g, integer, integer, integer, number, number, text, date)
	call := g.fill(pick(g, aggregates[c]...), g.class(), from, g.IntN(2))
	call = strings.ReplaceAll(call, "#"+string(c), g.operand(c, from, g.IntN(2)))
	call, rest, _ := strings.Cut(call, "@")
	if g.oneIn(4) {
		call += " FILTER (WHERE " + g.condition(from) + ")"
	}
	return value{text: call + rest, class: c}
}

// equality draws one between two sets of columns, of which each has an integer.
func (g *Generator) equality(left, right []value) string {
	l := pick(g, left...)
	if len(ofClass(right, l.class)) == 0 {
		l = pick(g, ofClass(left, integer)...)
	}
	a, b := l.text, pick(g, ofClass(right, l.class)...).text
	if l.class == integer {
		a += pick(g, "", "", "", " + 1", " // 2")
	}
	return pick(g, a+" = "+b, b+" = "+a)
}

// In these, # and a letter stand for the same value each time, so that no order among ties shows.
var windows = map[class][]string{
	integer: {
		"rank() OVER (@ ORDER BY $x)", "dense_rank() OVER (@ ORDER BY $x DESC NULLS FIRST, $i)", "count(*) OVER (@)", "sum($i) OVER (@ ORDER BY $x)", "count(DISTINCT $x) OVER (@)",
		"max($i) OVER (@ ORDER BY $i // 2 RANGE BETWEEN 3 PRECEDING AND 1 FOLLOWING)", "count($x) OVER (@ ORDER BY $x GROUPS BETWEEN 1 FOLLOWING AND 2 FOLLOWING)",
		"first_value(#i IGNORE NULLS) OVER (@ ORDER BY #i DESC)",
	},
	number: {"avg($n) OVER (@)", "cume_dist() OVER (@ ORDER BY $x)", "median($i) OVER (@)"},
	text:   {"min($s) OVER (@ ORDER BY $x RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING)"},
}

func (g *Generator) window(from []value) value {
	c := pick(g, integer, integer, integer, number, text)
	call := strings.Replace(pick(g, windows[c]...), "@", pick(g, "", "PARTITION BY $x", "PARTITION BY $i, $b"), 1)
	return value{text: strings.ReplaceAll(g.fill(call, g.class(), from, g.IntN(2)), "#i", g.operand(integer, from, 0)), class: c}
}
