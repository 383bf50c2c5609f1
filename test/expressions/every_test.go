package expressions_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"lockstep/internal/data/columnar"
	"lockstep/internal/engine/sql"
	"lockstep/test/duck"
)

// edges are more types and values than those that are drawn.
var edges = [][2]string{
	{"JSON", `{"gene": "BRCA1"}|{"by": "Müller"}|"a\\b"|"12"|12|1.5|2.5|true|null|"2024-01-02"|[1, 2]|false|0|-0.5|1e2| 7 |0.15|"1.5"|"true"|9007199254740993|1.23456789015|"\u00e9"|""`},
	{"JSON", `[1e16, 1.5e21, 1e-6, 1e-7, -0, -0.0, 2.50, 1e999, false]|{"1e2 \/": "\u00e9\ud83d\ude00\u000a\u001f\u0022\\u0041\t"}`},
	{"JSON[]", `[]|["é"]|[null, {"a": 1}]`},
	{"TIMESTAMP_NS", "1969-12-31 23:59:59.999999999|2024-02-29 23:59:59.9999995|2024-02-29 23:59:59.9999994|1969-12-31 23:59:59.0000005|2024-03-01 05:00:00.000000999|1677-09-22|-infinity"},
	{"TIMESTAMPTZ_NS", "1969-12-31 23:59:59.999999999|2024-02-29 23:59:59.9999995|2024-02-29 23:59:59.9999994|1969-12-31 23:59:59.0000005|2024-03-01 05:00:00.000000999|1677-09-22|-infinity"},
	{"TIMESTAMPTZ", "2024-03-01 05:00:00|2024-03-31 20:00:00|2024-01-30 20:00:00|1582-10-10|0001-01-01|0044-03-15 (BC) 12:00:00|0001-12-31 (BC) 12:00:00|294000-01-01|-infinity"},
	{"TIMESTAMP", "2024-03-01 05:00:00|2024-03-31 20:00:00|2024-01-30 20:00:00|1582-10-10|0001-01-01|0044-03-15 (BC) 12:00:00|294000-01-01"},
	{"TIME_NS", "00:00:00|12:30:45.1234565|23:59:59.999999999"},
	{"VARCHAR", "2024-01-02 10:00:00 CET|2024-07-02 00:30:00 Europe/Berlin|2024-01-02 23:00:00 America/New_York|2024-01-02 23:00:00 +0200|2024-01-02 23:00:00 -02:30|" +
		"2024-03-31 02:30:00 Europe/Berlin|2024-10-27 02:30:00 Europe/Berlin|2024-03-10 02:30:00 America/New_York|2024-11-03 01:30:00 America/New_York|" +
		"2024-01-02 10:00:00 Nowhere|2024-07-02 10:00:00 EST|2024-07-02 10:00:00 PST|2024-07-02 10:00:00 CEST|2024-01-02 10:00:00 Local|2024-01-02 10:00:00 europe/berlin|1800-01-02 10:00:00 GMT|" +
		"2024-01-02 10:00:00+02 CET|2024-01-02 10:00:00+02:00:30|2024-01-02 10:00:00 UTC+2|2024-01-02 10:00:00 Z|2024-01-02 CET|2024-01-02 10:00 CET|10:00:00 CET|10:00:00+02|" +
		"2024-01-02 24:00:00|2024-01-02 10:00:60|2024-01-02 10|2024-01-02 10:00:00.|2024-01-02 23:59:59.9999999|20240102|2024-01-02 25:00:00|2024-01-02Z|2024-01-02+02|2024-01-02 10:00:00+2|24-1-2|2024-01-02 10:00:00 PM|2024-01-02t10:00:00z"},
	{"VARCHAR", "2024-07-02 10:00:00 " + strings.ReplaceAll("ACT AET AGT ART AST BET BST CAT CNT CST CTT EAT ECT IET IST JST MIT NET NST PLT PNT PRT SST VST "+ //nolint:misspell // a zone's name
		"MST HST EET cet PDT EST5EDT GMT-05:30 UTC+0 Etc/GMT+2 US/Pacific AMERICA/NEW_YORK Japan localtime", " ", "|2024-07-02 10:00:00 ")},
	{"VARCHAR", "+1|-0|1e-2|2.5|3.5|-2.5|127.5|1E+2|0b11|-0x1|1,5|1 000|+.5|.|-|+|1e400|1e-400|Infinity|+inf|NaN| true|TRUE|on|y|0.0|00012|１|1__0|1_0.5|1.e1|1e1.5|0x|255.4|-0.4"},
}

func forms() (all []string) {
	for to := range strings.FieldsSeq("BOOLEAN TINYINT SMALLINT INTEGER BIGINT HUGEINT UTINYINT USMALLINT UINTEGER UBIGINT DECIMAL(4,1) DECIMAL(18,0) DECIMAL(38,10) " +
		"FLOAT DOUBLE VARCHAR BLOB UUID DATE TIMESTAMP TIMESTAMP_NS TIMESTAMPTZ TIMESTAMPTZ_NS TIME TIME_NS") {
		all = append(all, "c0::"+to, "TRY_CAST(c0 AS "+to+")")
	}
	for part := range strings.FieldsSeq("millennium century decade year isoyear quarter month week day doy dow isodow hour minute second millisecond microsecond epoch") {
		all = append(all, "extract("+part+" FROM c0)")
	}
	for text := range strings.SplitSeq("1 month 12 hours|1 month 1 day|1 month -1 day -12 hours|-1 year 1 microsecond|1 month -1 day 12 hours|1 month -12 hours|-1 month 36 hours|2000 years", "|") {
		all = append(all, "c0 + INTERVAL '"+text+"'", "c0 - INTERVAL '"+text+"'")
	}
	return append(all, strings.Split(`-c0;abs(c0);round(c0);round(c0, 1);round(c0, -1);NOT c0;lower(c0);upper(c0);length(c0);substring(c0, 2, 3);replace(c0, '"', 'x');`+
		`split_part(c0, '"', 2);starts_with(c0, '{"');c0 LIKE '%"%';'x' || c0;c0 || c0;c0 = c0::VARCHAR;c0 = '12';c0 < c0;c0 + c0;c0 - c0;c0 * c0;c0 + 1;c0 = 12;`+
		`coalesce(c0, c0::VARCHAR);coalesce(c0::VARCHAR, c0);coalesce(c0, '1');least(c0, c0);nullif(c0, '12');c0[1];c0[1] || 'x';CASE WHEN c0 THEN 1 END`, ";")...)
}

func TestEveryCastAndFunctionOnEveryValueIsAsInDuckDB(t *testing.T) {
	for _, c := range slices.Concat(columns, edges) {
		t.Run(c[0], func(t *testing.T) {
			t.Parallel()
			values := slices.Repeat([]string{"NULL"}, tableRows)
			for i, value := range strings.Split(c[1], "|") {
				values[i] = duck.Quote(value)
			}
			tb := &table{db: openDuck(t), dir: t.TempDir()}
			tb.load(t, fmt.Sprintf("SELECT unnest([%s])::%s AS c0, unnest(range(%d)) AS id", strings.Join(values, ", "), c[0], tableRows), func(b *columnar.Batch) { tb.batch = b })
			run(t, tb.db, "PRAGMA disable_optimizer")
			compared := 0
			for _, text := range forms() {
				q, err := must(sql.Parse("SELECT " + text + " FROM t")).Bind(map[string]*columnar.Schema{"t": tb.schema})
				if err != nil {
					continue
				}
				compared++
				difference := tb.compareExpression(t, term{"(" + text + ")", q.Root.(*sql.Project).Values[0]})
				if difference != "" {
					t.Errorf("%s: %s", text, difference)
				}
			}
			if compared == 0 {
				t.Error("everything was refused")
			}
		})
	}
}
