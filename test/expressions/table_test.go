// Package expressions_test holds package expr to DuckDB: the types, values and errors of drawn expressions and aggregates.
package expressions_test

import (
	"context"
	"database/sql"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lockstep/internal/data/columnar"
	ct "lockstep/internal/data/columnar/columnartest"
	"lockstep/internal/data/parquet"
	"lockstep/internal/engine/expr"
	"lockstep/store"
	"lockstep/test/duck"
)

// columns has each type, and the values that its rows are drawn from besides NULL.
var columns = [][2]string{
	{"BOOLEAN", "true|false"},
	{"TINYINT", "0|1|-1|2|-3|5|127|-128"},
	{"SMALLINT", "0|1|-1|3|-15|250|32767|-32768"},
	{"INTEGER", "0|1|-1|2|3|-2|-7|4|9"},
	{"INTEGER", "0|1|-1|45|1000000|-46341|2147483647|-2147483648"},
	{"BIGINT", "0|1|-1|2|-5|3037000500|9007199254740993|9223372036854775807|-9223372036854775808"},
	{"UTINYINT", "0|1|2|100|255"},
	{"USMALLINT", "0|1|7|65535"},
	{"UINTEGER", "0|1|3|2147483648|4294967295"},
	{"UBIGINT", "0|1|5|9223372036854775808|18446744073709551615"},
	{"DECIMAL(4,1)", "0|1|0.5|-2.5|1.5|999.9|-999.9"},
	{"DECIMAL(15,2)", "0|1|0.05|0.07|-1.55|24|104949.50|9999999999999.99"},
	{"DECIMAL(18,9)", "0|-1|0.000000001|123456789.987654321|-999999999.999999999"},
	{"DECIMAL(25,4)", "0|1|-0.5|2.5|12345.6789"},
	{"DECIMAL(38,10)", "0|1|-0.5|1844674407.3709551616|-1234567890123456789012.3456789012|9999999999999999999999999999.9999999999"},
	{"FLOAT", "0|-0.0|1|0.1|2.5|-3.5|16777216|3860772.75|91648224|3e38|1e-40|nan|inf|-inf"},
	{"DOUBLE", "0|-0.0|1|0.05|2.5|-1.005|1e15|1e16|0.0001|9223372036854775808|1.7e308|5e-324|nan|inf|-inf"},
	{"DOUBLE", "0|1|0.5|-2.25|0.1|123456.789|1e-7"},
	{"VARCHAR", "|a|A|ab|abab|chr1|a,b,,c|héllo|Straße|İǅΣ|日本語|😀é|a%b|a_|%|_%b|%b%"},
	{"VARCHAR", "0|1|-7| 12 |1.5|-0.5|1e2|1_000|0x1F|.5|5.|1e|--1|300|99999999999999999999|nan|-inf|true|No|t"},
	{"VARCHAR", `2024-02-29|2023-02-29|1999-1-5|2024/03/01|2024-02-29 12:30:45.5|2024-02-29T23:59:59+02|1969-12-31 23:59:59|12:30:45|infinity|a\x00|00112233-4455-6677-8899-aabbccddeeff`},
	{"BLOB", `|a|ab|\x00|\xFF\x27`},
	{"UUID", "00112233-4455-6677-8899-aabbccddeeff|ffffffff-0000-0000-0000-000000000001"},
	{"DATE", "1970-01-01|1969-12-31|2024-02-29|2023-01-31|2021-01-03|2000-12-31|0001-01-01|0044-03-15 (BC)|300000-01-01|infinity|-infinity"},
	{"DATE", "1994-01-01|1995-03-15|1998-12-01|2024-02-29"},
	{"TIMESTAMP", "1970-01-01|2024-02-29|2024-02-29 12:30:45.5|1969-12-31 23:59:59.999999|2023-03-31 01:02:03|9999-12-31 23:00:00|infinity|-infinity"},
	{"TIMESTAMP_NS", "2024-02-29|2024-02-29 12:30:45.123456789|1969-12-31 23:59:59.9999995|2262-01-01|infinity"},
	{"TIMESTAMPTZ", "2024-02-29|2024-02-29 12:30:45.5+02|1969-12-31 23:59:59.25|2023-01-31 23:00:00|infinity"},
	{"TIME", "00:00:00|12:30:45|23:59:59.999999|24:00:00"},
	{"INTEGER[]", "[]|[1]|[1,2]|[1,NULL]|[NULL]|[3,2,1]"},
	{"BIGINT[]", "[]|[1]|[1,2]|[1,NULL,4]"},
	{"VARCHAR[][]", "[]|[[]]|[[a],[]]|[[a,ab],NULL,[NULL,A]]|[NULL]"},
	{"STRUCT(contig VARCHAR, pos INTEGER)", "{contig: chr1, pos: 1}|{contig: chr1, pos: 2}|{contig: NULL, pos: 1}|{contig: a, pos: NULL}"},
	{"STRUCT(contig VARCHAR, pos DOUBLE)", "{contig: chr1, pos: 1}|{contig: chr1, pos: nan}|{contig: NULL, pos: NULL}"},
	{"STRUCT(xs DECIMAL(22,2)[], s STRUCT(d DATE))[]", "[]|[NULL]|[{xs: [1.5,NULL], s: {d: 2024-02-29}},{xs: NULL, s: NULL}]|[{xs: [], s: {d: NULL}},{xs: [99999999999999999999], s: NULL}]"},
	{"TIMESTAMPTZ_NS", "2024-02-29|2024-02-29 12:30:45.123456789+02|1969-12-31 23:59:59.9999995|2262-01-01|infinity"},
}

const tableRows = 60

func openDuck(t testing.TB) *sql.DB {
	db, err := sql.Open("duckdb", "?threads=1&autoinstall_known_extensions=false")
	ct.Check(t, err)
	db.SetMaxOpenConns(1)
	t.Cleanup(func() { db.Close() })
	run(t, db, "SET TimeZone = 'UTC'")
	return db
}

func run(t testing.TB, db *sql.DB, statement string) {
	t.Helper()
	_, err := db.Exec(statement)
	ct.Check(t, err)
}

// A table is the same rows in DuckDB, as t, and in a batch. The last column is id, the number of the row.
type table struct {
	db     *sql.DB
	dir    string
	schema *columnar.Schema
	batch  *columnar.Batch
}

func drawTable(t *testing.T, r *rand.Rand) *table {
	tb := &table{db: openDuck(t), dir: t.TempDir()}
	var selected []string
	for i, c := range columns {
		// Some columns have only their first values or no NULL, so that kernels take their fast paths.
		values, drawn := strings.Split(c[1], "|"), []string{}
		values = values[:min(len(values), 1+r.IntN(3*len(values)))]
		for hasNulls := r.IntN(4) > 0; len(drawn) < tableRows; {
			if drawn = append(drawn, duck.Quote(pick(r, values...))); hasNulls && r.IntN(8) == 0 {
				drawn[len(drawn)-1] = "NULL"
			}
		}
		selected = append(selected, fmt.Sprintf("unnest([%s])::%s AS c%d", strings.Join(drawn, ", "), c[0], i))
	}
	tb.load(t, fmt.Sprintf("SELECT %s, unnest(range(%d)) AS id", strings.Join(selected, ", "), tableRows), func(b *columnar.Batch) { tb.batch = b })
	// Its optimizer drops some operands, and their errors with them.
	run(t, tb.db, "PRAGMA disable_optimizer")
	return tb
}

// load makes the table t of a query's rows, and passes them on in batches, by way of a Parquet file.
func (tb *table) load(t testing.TB, query string, take func(*columnar.Batch)) {
	path := filepath.Join(tb.dir, "t.parquet")
	run(t, tb.db, fmt.Sprintf("COPY (%s) TO %s; CREATE TABLE t AS FROM %[2]s", query, duck.Quote(path)))
	data, err := os.ReadFile(path)
	ct.Check(t, err)
	file := openBytes(t, data)
	reader := file.Read(t.Context(), 0, file.Rows, parquet.ReadOptions{Encoded: true})
	defer reader.Close()
	tb.schema = file.Schema
	for rows := 0; rows < int(file.Rows); {
		b := columnar.NewBatch(file.Schema)
		ct.Check(t, reader.Next(b))
		rows += b.Rows()
		take(b)
	}
}

type oneObject struct {
	store.Store
	data []byte
}

func (oneObject) URL(string) string { return "t.parquet" }

func (o oneObject) ReadAt(_ context.Context, _ store.Object, p []byte, offset int64) error {
	copy(p, o.data[offset:])
	return nil
}

func openBytes(t testing.TB, data []byte) *parquet.File {
	file, err := parquet.Open(t.Context(), oneObject{data: data}, store.Object{Size: int64(len(data))})
	ct.Check(t, err)
	return file
}

// save writes a batch, and returns the SQL that reads it with its file_row_number.
func (tb *table) save(t *testing.T, s *columnar.Schema, b *columnar.Batch) string {
	file, err := os.CreateTemp(tb.dir, "*.parquet")
	ct.Check(t, err)
	defer file.Close()
	w, err := parquet.NewWriter(file, s, parquet.WriteOptions{})
	ct.Check(t, err)
	ct.Check(t, w.Write(b))
	ct.Check(t, w.Close())
	return fmt.Sprintf("read_parquet(%s, file_row_number = true)", duck.Quote(file.Name()))
}

// typeOf returns the type that DuckDB gives an expression.
func (tb *table) typeOf(text string) (name string, err error) {
	err = tb.db.QueryRow("SELECT column_type FROM (DESCRIBE SELECT " + text + " FROM t)").Scan(&name)
	return strings.ReplaceAll(name, `"`, ""), err
}

func pick[T any](r *rand.Rand, from ...T) T { return from[r.IntN(len(from))] }

func (tb *table) rows() []int32 { return expr.All(tb.batch.Rows()) }
