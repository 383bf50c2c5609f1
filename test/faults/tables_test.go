package faults

import (
	"fmt"
	"math/rand/v2"
	"strings"

	"lockstep/test/duck"
	"lockstep/test/trial"
)

// Options for DuckDB's COPY.
const (
	largeGroups = "ROW_GROUP_SIZE_BYTES '8MB'"
	smallGroups = "ROW_GROUP_SIZE 2048"
)

// The rows of the two tables that are drawn. Either may be the left one.
const largeRows, smallRows = 600_000, 150_000

// A keyPattern gives some rows of the large and of the small table a key of their own.
// Its conditions are on a row's number i, and on h, which is even from 0 to 9,999.
type keyPattern struct{ key, inLarge, inSmall string }

// A key that a table has in only one row is seen by one rank in one round, so
// every other rank and round depends on a notice or a match flag.
var keyPatterns = []keyPattern{
	{"-1", "h < 1500", "i = 77"},
	{"-2", "h BETWEEN 1500 AND 2500", "false"},
	{"-3", "i = 5", "h < 1500"},
	{"-4", "false", "h BETWEEN 1500 AND 2500"},
	{"-5", "h BETWEEN 2600 AND 2609", "h BETWEEN 2600 AND 2639"},
	{"-6", "i BETWEEN 1000 AND 40000", "i IN (3, 70000, 149999)"},
	{"-7", "i = 599999", "i BETWEEN 1000 AND 12000"},
	{"-100 - i % 37", "i % 20011 = 9", "h BETWEEN 3000 AND 5000"},
	{"-200 - i % 41", "h BETWEEN 3000 AND 5000", "i % 5003 = 9"},
	{"NULL", "h > 8500", "false"},
	{"NULL", "false", "h > 8000"},
}

// hardTables are two tables with heavy keys, NULL keys and rows without a partner on either side.
type hardTables struct {
	left, right, options string
	shape                duck.Join
}

func (h hardTables) make(f *trial.Fixture, name string) (*trial.Data, error) {
	return f.FromSQLAs(h.shape, name, h.left, h.right, h.options)
}

// draws makes choices from a seed.
type draws struct{ *rand.Rand }

func (d draws) pick(choices ...string) string { return choices[d.IntN(len(choices))] }

func (d draws) oneIn(n int) bool { return d.IntN(n) == 0 }

var kinds = []string{"inner", "left", "right", "full", "full", "semi", "anti"}

func (d draws) tables() hardTables {
	var inLarge, inSmall strings.Builder
	for _, p := range keyPatterns {
		if d.oneIn(3) {
			continue
		}
		fmt.Fprintf(&inLarge, " WHEN %s THEN %s", p.inLarge, p.key)
		fmt.Fprintf(&inSmall, " WHEN %s THEN %s", p.inSmall, p.key)
	}
	key := d.pick("k", "k", "'key ' || k")
	table := func(rows int, patterns, otherwise, payload, order string) string {
		return fmt.Sprintf(`SELECT %s AS sample_id, nullif(abs(k) %% 7, 3)::SMALLINT AS day, i AS id, %s AS payload, if(i %% 5 = 0, NULL, [i, NULL]) AS list
			FROM (SELECT i, CASE WHEN false THEN 0%s ELSE %s END AS k FROM (SELECT i, hash(i, %d) %% 10000 AS h FROM range(%d) t(i))) ORDER BY %s`,
			key, payload, patterns, otherwise, d.Uint32(), rows, order)
	}
	const narrow, wide = "left(md5(i::VARCHAR), 12)", "repeat(md5(i::VARCHAR), 5)"
	large := table(largeRows, inLarge.String(), "(hash(i) % 300000)::BIGINT", narrow, d.pick("i", "k", "hash(i)"))
	small := table(smallRows, inSmall.String(), d.pick("200000 + i", "250000 + i // 2"), d.pick(narrow, wide), d.pick("i", "k", "hash(i)"))
	h := hardTables{left: large, right: small, options: d.pick("ROW_GROUP_SIZE 30000", smallGroups), shape: d.shape()}
	if d.oneIn(2) {
		h.left, h.right = small, large
	}
	return h
}

func (d draws) shape() duck.Join {
	j := duck.Join{How: d.pick(kinds...), On: strings.Split(d.pick("sample_id", "sample_id=sample_id", "sample_id,day", "day=day,sample_id"), ",")}
	columns := func() []string { return strings.Split(d.pick("id", "payload,sample_id", "list,id,day"), ",") }
	if d.oneIn(4) {
		j.LeftColumns = columns()
	}
	if d.oneIn(4) && j.How != "semi" && j.How != "anti" {
		j.RightColumns = columns()
	}
	return j
}

// filter returns none, or one that keeps most rows of either table. Some rule out row groups in the middle of a file.
func (d draws) filter() string {
	return d.pick("", "", "", "day <> 5 OR day IS NULL", "id NOT BETWEEN 50000 AND 95000", "NOT (list IS NULL AND payload < '8')", "day IN (0, 1, 2, 4) OR id > 100000")
}

// overflowingTables have a key that outgrows a worker of 128 MiB, so that a build is given up.
// Keys with a single large row then get grids too, most of whose lines know them only by notice.
func (d draws) overflowingTables() hardTables {
	h := hardTables{
		left: fmt.Sprintf(`SELECT nullif(i, %s) AS sample_id, repeat(md5(i::VARCHAR), 2) AS v FROM range(3000000) t(i) WHERE i %% 3 > 0`, d.pick("7", "8")),
		right: `SELECT if(i % 2000 = 0, 7, i + 10) AS sample_id,
			CASE WHEN i % 2000 = 0 THEN repeat(md5(i::VARCHAR), 8000) WHEN i % 6000 = 1 OR i % 20000 = 3 THEN repeat(md5(i::VARCHAR), 16000) ELSE 'small' END AS s
			FROM range(400000) t(i)`,
		options: largeGroups, shape: duck.Join{How: d.pick(kinds...)},
	}
	if d.oneIn(2) {
		h.left, h.right = h.right, h.left
	}
	return h
}
