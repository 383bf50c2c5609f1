// Package queries draws tables and SQL queries from a seed, and compares an answer with DuckDB's.
//
//	g := queries.New(seed)
//	g.Load(db, dir)          // makes the tables in DuckDB, and writes each to dir/NAME.parquet
//	q := g.Query()           // as often as you like
//	q.Compare(db, "FROM "+duck.Table(out))
//
// A query has one right answer, but for the rounding of floats. It may fail on the data, by an overflow or a bad cast.
package queries

import (
	"database/sql"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"regexp"
	"strings"

	"lockstep/test/duck"
)

// A class is a family of types whose values can be compared.
type class byte

// Each is the letter that stands for a value of it in a template.
const integer, number, text, boolean, date, timestamp, record, list class = 'i', 'n', 's', 'b', 'd', 't', 'r', 'l'

// variants has the types of each class, as values of a small number n.
var variants = map[class][]string{
	integer: {"n::TINYINT", "n::SMALLINT", "n::INTEGER", "n::INTEGER", "n::BIGINT", "n::BIGINT", "abs(n)::UINTEGER", "abs(n)::UBIGINT", "if(n = 5, 2147483647, n)::INTEGER"},
	number: {
		"(n / 4)::DOUBLE", "(n / 2)::FLOAT", "CASE n WHEN 1 THEN 'nan' WHEN 4 THEN 'inf' ELSE n / 2 END",
		"(n / 2)::DECIMAL(4,1)", "(n / 4)::DECIMAL(15,2)", "(n / 2)::DECIMAL(30,6)",
	},
	text:      {"'chr' || n", "['', 'a', 'A,b', 'é_ß%', '12', 'chr1', 'it''s'][1 + abs(n) % 7]"},
	boolean:   {"n % 2 = 0"},
	date:      {"DATE '2024-01-31' + (n * 29)::INTEGER"},
	timestamp: {"TIMESTAMP '2024-01-31 00:00:00' + to_hours(n * 348)"},
	record:    {"{'contig': 'chr' || n % 2, 'Position': nullif(n, 2)::INTEGER}"},
	list:      {"[n, NULL, 1][1:abs(n) % 4]"},
}

// A column is a name as it must be written, quotes and all.
type column struct {
	name  string
	class class
}

// Every table has the first of these, and some of the others.
var pool = []column{
	{"k", integer}, {"id", integer}, {"Pos", integer}, {`"end"`, integer}, {"year", integer}, {"k_1", integer}, {"qual", number}, {"value", number}, {`"a b"`, number},
	{"chrom", text}, {"filter", text}, {"größe", text}, {"flag", boolean}, {"date", date}, {"seen", timestamp}, {"locus", record}, {"alleles", list},
}

type table struct {
	name    string
	columns []column
}

// A Generator has some tables, and draws queries of them.
type Generator struct {
	*rand.Rand
	stored   []table
	contents []string // a query for each

	// These are of the query that is being drawn.
	tables   []table // with its WITH tables
	careless bool
	used     int // how many columns have been put in expressions
	names    int // how many have been made up
	// respellings has the joins that differ in Query.UsingKept, each with its text there.
	respellings [][2]string
}

// New draws tables of at most fewRows, in which values repeat.
func New(seed uint64) *Generator { return generator(seed, 0, 1, 7, 12, 12, 20, 20, 30, 30, fewRows) }

// NewLarge draws tables of up to manyRows. Beyond fewRows a value is rare or NULL, so that a join on it stays small.
func NewLarge(seed uint64) *Generator {
	return generator(seed, fewRows, manyRows/5, manyRows, manyRows, manyRows)
}

const fewRows, manyRows = 40, 30_000

func generator(seed uint64, sizes ...int) *Generator {
	g := &Generator{Rand: rand.New(rand.NewPCG(seed, 43))}
	for _, name := range []string{"calls", "Samples", "genes"} {
		t, values, rare := table{name: name}, []string{}, []string{}
		for _, i := range g.Perm(len(pool)) {
			if c := pool[i]; i == 0 || g.oneIn(2) {
				n := fmt.Sprintf("((hash(i, %d) %% if(i < %d, %d, %d))::BIGINT - 2)", g.Uint32(), fewRows, pick(g, 4, 8, 20), manyRows)
				isNull := fmt.Sprintf("hash(%d, i) %% 100 < %d", g.Uint32(), pick(g, 0, 0, 10, 10, 10, 40, 40, 100))
				value, spelled := smallNumber.ReplaceAllLiteralString(pick(g, variants[c.class]...), n), g.anyCase(c.name)
				values = append(values, fmt.Sprintf("if(%s, NULL, try(%s)) AS v%d", isNull, value, i))
				rare = append(rare, fmt.Sprintf("if(i < %d OR count(*) OVER (PARTITION BY v%d) < 10, v%[2]d, NULL) AS %s", fewRows, i, spelled))
				t.columns = append(t.columns, c)
			}
		}
		g.stored = append(g.stored, t)
		g.contents = append(g.contents, fmt.Sprintf("SELECT %s FROM (SELECT i, %s FROM range(%d) t(i)) ORDER BY i",
			strings.Join(rare, ", "), strings.Join(values, ", "), pick(g, sizes...)))
	}
	return g
}

var smallNumber = regexp.MustCompile(`\bn\b`)

// Load makes the tables in a database and in a directory, and returns their files by name.
// Queries use the former, since DuckDB loses NaNs when it skips a file's row groups.
func (g *Generator) Load(db *sql.DB, dir string) (map[string]string, error) {
	files := map[string]string{}
	for i, t := range g.stored {
		files[t.name] = filepath.Join(dir, t.name+".parquet")
		if _, err := db.Exec(fmt.Sprintf("CREATE OR REPLACE TABLE %s AS %s; COPY %[1]s TO %[3]s (ROW_GROUP_SIZE 2048)", t.name, g.contents[i], duck.Quote(files[t.name]))); err != nil {
			return nil, err
		}
	}
	return files, nil
}

func pick[T any](g *Generator, choices ...T) T { return choices[g.IntN(len(choices))] }

func (g *Generator) oneIn(n int) bool { return g.IntN(n) == 0 }

// anyCase may put the letters of ASCII in upper case.
func (g *Generator) anyCase(name string) string {
	if !g.oneIn(5) {
		return name
	}
	return strings.Map(func(r rune) rune {
		if 'a' <= r && r <= 'z' {
			r += 'A' - 'a'
		}
		return r
	}, name)
}
