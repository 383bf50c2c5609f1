package queries_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"lockstep/test/duck"
)

func TestEveryZoneHasDuckDBsOffsets(t *testing.T) {
	withTables(t, map[string]string{
		"t": `SELECT day || ' 02:30:00 ' || name AS s FROM pg_timezone_names(), unnest(['1700-01-01', '1916-07-01', '1960-07-01', '2024-03-31', '2024-11-03', '2027-01-15', '2090-07-01']) _(day)
			WHERE name NOT LIKE 'SystemV/%'`,
	}, func(j judge) {
		j.answersEach(t, twoRanks, "SELECT s, epoch(s::TIMESTAMPTZ) AS a, epoch(lower(s)::TIMESTAMPTZ) AS b FROM t")
	})
}

func TestDrawnSpellingsAreCastAsInDuckDB(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 0))
	one := func(choices string) string {
		all := strings.Split(choices, "|")
		return all[r.IntN(len(all))]
	}
	var rows []string
	for range 4000 {
		day := one(`2021-03-04|2021-03-04|2021/3/4|2021\03\04|2021 03 04|2021-03/04|1-02-03|-44-03-15|0044-03-15 (BC)|0-01-01 (bc)|2021-02-30|2021-03-041|002021-03-04`) + one("T| | |  |\t|T |")
		clock := one("08:15|08:15:|08:|8:5:7|008:15:07|08:15:07|08:15:07|08:15:07.|08:15:07.25|08:15:.5|24:00:00|24:00:01|08:60|08||")
		rows = append(rows, "("+duck.Quote(one("|| ")+one(day+"|"+day+"|")+clock+one("||||Z|+02| +02|-0230|+02:30:15|+0230:15|+2|+16| UTC| Asia/Tokyo|  UTC|x")+one("||| |  "))+")")
	}
	for text := range strings.SplitSeq("epoch|-epoch| inf| inf |infinity |-infinity|infi|0x2A|0x2A | 0x2A|0x_2A|0x2_A|0b11 |0b1_1|-0x2A| 42 |4_2", "|") {
		rows = append(rows, "("+duck.Quote(text)+")")
	}
	withTables(t, map[string]string{"t": "SELECT DISTINCT s FROM (VALUES " + strings.Join(rows, ", ") + ") _(s)"}, func(j judge) {
		for _, to := range []string{"DATE", "TIME", "TIMESTAMP", "TIMESTAMPTZ", "INTEGER"} {
			j.answersEach(t, twoRanks, fmt.Sprintf("SELECT s, TRY_CAST(s AS %s)::VARCHAR AS value FROM t", to))
		}
	})
}

func TestQuantilesOfDecimalsAndTimesAreRoundedAsInDuckDB(t *testing.T) {
	withTables(t, map[string]string{
		"t": `SELECT i // 3 AS g, (i * i % 2999 / 100 - 9)::DECIMAL(9, 2) AS price, price::DECIMAL(30, 2) AS wide, make_timestamp(5000000000000000000 + i * i % 2999) AS far FROM range(6000) _(i)`,
		"u": "SELECT unnest(['-infinity', 'infinity', '2001-01-01'])::TIMESTAMP AS time",
	}, func(j judge) {
		j.answersEach(t, twoRanks, `SELECT g, quantile_cont(price, 0.95) AS a, quantile_cont(wide, 0.95) AS b, quantile_cont(far, 0.3) AS c FROM t GROUP BY g
			SELECT quantile_cont(time, 0.75) AS a, median(time) FILTER (time <> '2001-01-01') AS b, quantile_cont(time::DATE, 0.25) AS c FROM u`)
	})
}

func TestARangeWithAnOffsetThatIsAFloatGoesByFloats(t *testing.T) {
	withTables(t, map[string]string{"t": "SELECT 9007199254740992 + i AS x FROM range(9) _(i)"}, func(j judge) {
		for _, frame := range []string{"1e0 PRECEDING AND CURRENT ROW", "CURRENT ROW AND 0e0 FOLLOWING", "1e0 PRECEDING AND 1 FOLLOWING"} {
			j.answersEach(t, twoRanks, "SELECT x, count(*) OVER w AS n, rank() OVER w AS place FROM t WINDOW w AS (ORDER BY x RANGE BETWEEN "+frame+")")
		}
	})
}

func TestRoundedPeersHaveTheirOwnFramesInWhateverOrderTheyCome(t *testing.T) {
	withTables(t, map[string]string{"t": "SELECT i AS id, 9007199254740992 + i * 37 % 101 AS x FROM range(101) _(i)"}, func(j judge) {
		for _, window := range []string{"x RANGE BETWEEN 1e0 PRECEDING AND 1 FOLLOWING", "x DESC RANGE BETWEEN 1 PRECEDING AND 4e0 FOLLOWING"} {
			j.answersEach(t, twoRanks, "SELECT id, count(*) OVER w AS n, sum(id) OVER w AS ids FROM t WINDOW w AS (ORDER BY "+window+")")
		}
	})
}

func TestZonedTimesBCAreTruncatedAsInDuckDB(t *testing.T) {
	withTables(t, map[string]string{
		"t": "SELECT make_date(year, 6, 15)::TIMESTAMPTZ AS time FROM unnest([-1000, -999, -100, -99, -43, -10, -9, -8, 0, 1, 9, 10, 100, 2024]) _(year)",
	}, func(j judge) {
		var items []string
		for _, unit := range []string{"quarter", "year", "decade", "century", "millennium"} {
			items = append(items, fmt.Sprintf("date_trunc('%s', a.time), date_diff('%[1]s', a.time, b.time)", unit))
		}
		j.answersEach(t, twoRanks, "SELECT a.time, b.time, "+commas(items)+" FROM t a, t b")
	})
}

func TestCornersOfFunctions(t *testing.T) {
	withTables(t, map[string]string{
		"t":     "SELECT i AS id, range(i % 2) AS l, ['5%', '5e', '5ex', '5E'][i + 1] AS s FROM range(4) _(i)",
		"spans": "SELECT INTERVAL 1 DAY AS span",
		"times": "SELECT unnest([make_timestamp(-9223372036854775807 - 1), '-infinity', '2001-02-03']) AS time",
	}, func(j judge) {
		j.answersEach(t, twoRanks, `SELECT s, s ILIKE '5E%' ESCAPE 'E' AS a, s ILIKE '5e%' ESCAPE 'E' AS b, s NOT ILIKE '5EE' ESCAPE 'e' AS c FROM t`)
		j.answers(t, "SELECT id, list_contains(l, NULL::BIGINT) FROM t", "SELECT id, if(id % 2 = 0, false, NULL) FROM t")
		j.answers(t, "SELECT id FROM (SELECT id, l, 9 AS x FROM t WHERE id = 1 UNION ALL BY NAME SELECT id, l FROM t) WHERE NOT list_contains(l, x)", "VALUES (1), (0), (2)")
		j.answers(t, "SELECT count(*) FROM times WHERE time::DATE = DATE '-infinity'", "SELECT 1")
		j.answers(t, "SELECT epoch_us(to_timestamp(-9223372036854.775808))", "SELECT -9223372036854775808")
		j.refuses(t, "SELECT typeof(span) FROM spans", "typeof is not supported")
	})
}
