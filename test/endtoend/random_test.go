package endtoend

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/apache/arrow-go/v18/arrow/memory"
	"github.com/apache/arrow-go/v18/parquet"
	"github.com/apache/arrow-go/v18/parquet/compress"
	"github.com/apache/arrow-go/v18/parquet/pqarrow"

	"lockstep/test/duck"
)

var (
	firstSeed = flag.Uint64("seed", 0, "the first seed of TestRandomTables")
	seeds     = flag.Uint64("seeds", 16, "how many seeds TestRandomTables tries")
)

func TestRandomTables(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		workers := workerCounts[seed%4]
		t.Run(fmt.Sprintf("seed=%d,workers=%d", seed, workers), func(t *testing.T) {
			parallel(t)
			d := schemaGenerator{rand.New(rand.NewPCG(seed, 0))}
			j, _ := d.tables(t)
			for _, plan := range []string{"shuffle", "lookup"} {
				j.run(t, workers, "--plan", plan, "--overwrite")
				j.readBack(t)
			}
		})
	}
}

// readBack has pyarrow, pandas and Polars read the output. They must find in it what DuckDB does.
func (j job) readBack(t *testing.T) {
	t.Helper()
	const python = "../../build/python/bin/python"
	if _, err := os.Stat(python); err != nil && os.Getenv("CI") == "" {
		t.Log("only DuckDB read the output: make install-python installs the other readers")
		return
	}
	if output, err := exec.CommandContext(t.Context(), python, "../interop/readers.py", j.out).CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, output)
	}
}

// A schemaGenerator draws schemas, as SQL expressions over a row number i and a key number k.
type schemaGenerator struct{ *rand.Rand }

func pick[T any](d schemaGenerator, choices ...T) T { return choices[d.IntN(len(choices))] }

// tables writes two tables with up to three keys, and returns their inner join
// and the expressions of each table's columns, which end in " AS name".
func (d schemaGenerator) tables(t *testing.T) (j job, columns [2][]string) {
	j = newJob(t, d.IntN(3) == 0)
	for i := range 1 + d.IntN(3) {
		name := fmt.Sprint("k", i)
		j.On = append(j.On, name)
		for side, key := range d.key(i) {
			columns[side] = append(columns[side], d.nullable(key, "i")+" AS "+name)
		}
	}
	keys := 300 + d.IntN(3000)
	for side, dir := range []string{j.Left, j.Right} {
		for i := range d.IntN(6) {
			columns[side] = append(columns[side], fmt.Sprintf("%s AS c%d", d.value("i", 3), i))
		}
		d.Shuffle(len(columns[side]), func(a, b int) { columns[side][a], columns[side][b] = columns[side][b], columns[side][a] })
		query := fmt.Sprintf("SELECT %s FROM (SELECT i, (hash(i, %d) %% %d)::BIGINT AS k FROM range(%%s) t(i))",
			strings.Join(columns[side], ", "), side, keys)
		t.Log(query)
		d.writeTable(t, dir, query)
	}
	return j, columns
}

// key returns a key column for each side. Equal k give equal keys. Only the
// first has many values, so that the others may be of narrow types.
func (d schemaGenerator) key(position int) [2]string {
	both := func(s string) [2]string { return [2]string{s, s} }
	cast := func(s string, types ...string) [2]string {
		return [2]string{"(" + s + ")::" + pick(d, types...), "(" + s + ")::" + pick(d, types...)}
	}
	choices := [][2]string{
		cast("k - 150", "SMALLINT", "INTEGER", "BIGINT"),
		cast("k", "USMALLINT", "UINTEGER", "UBIGINT", "SMALLINT", "BIGINT"),
		cast("k + 4000000000", "UINTEGER", "UBIGINT", "BIGINT"),
		cast("(k - 150) * 0.25", "DECIMAL(9,2)", "DECIMAL(18,4)", "DECIMAL(30,2)", "DECIMAL(38,20)"),
		both("repeat('é', k % 40) || if(k = 0, '', k::VARCHAR)"),
		both(`encode(k::VARCHAR) || '\x00\xFF'::BLOB`),
		both("DATE '1969-12-01' + k::INT"),
		both("TIME '00:00:00' + to_seconds(k)"),
		cast("TIMESTAMP '1969-12-31 23:58:00' + to_seconds(k)", "TIMESTAMP", "TIMESTAMP_MS", "TIMESTAMP_NS"),
		both("md5(k::VARCHAR)::UUID"),
	}
	if position > 0 {
		choices = append(choices, both("k % 2 = 0"), cast("k % 100", "TINYINT", "UTINYINT", "BIGINT"))
	}
	return pick(d, choices...)
}

// value returns a column of any type, whose values vary with the expression n.
func (d schemaGenerator) value(n string, depth int) string {
	h := fmt.Sprintf("(hash(%s, %d) %% %d)::BIGINT", n, d.IntN(1000), pick[int64](d, 3, 500, 1<<62))
	if depth > 0 && d.IntN(3) == 0 {
		x := fmt.Sprint("x", depth)
		inner := func() string { return d.value(n+" + 1000003 * "+x, depth-1) }
		return d.nullable(pick(d,
			fmt.Sprintf("[%s FOR %s IN range(%s %% 4)]", inner(), x, h),
			fmt.Sprintf("{'a': %s, 'b': %s}", d.value(n, depth-1), d.value(n, depth-1)),
			fmt.Sprintf("map_from_entries([{'k': 'key ' || %[2]s, 'v': %[1]s} FOR %[2]s IN range(%[3]s %% 3)])", inner(), x, h),
		), n)
	}
	return d.nullable(strings.ReplaceAll(pick(d,
		"# % 2 = 0", "(# % 256 - 128)::TINYINT", "(# % 65536)::USMALLINT", "(# % 4294967296)::UINTEGER",
		"(# % 4294967296 - 2147483648)::INTEGER", "-#", "#::UBIGINT * 4", "(# / 7)::FLOAT",
		"[# / 7, 'nan'::DOUBLE, '-inf'::DOUBLE, -0.0::DOUBLE][# % 4 + 1]",
		"(# % 9999 * -0.01)::DECIMAL(4,2)", "(# % 999999999 * 0.001)::DECIMAL(18,3)", "-#::DECIMAL(38,10)",
		"repeat('ü' || #, # % 9)", "unhex(md5(#::VARCHAR))", "md5(#::VARCHAR)::UUID", "DATE '1900-01-01' + (# % 99999)::INT",
		"TIME '00:00:00' + to_microseconds(# % 86400000000)", "make_timestamp(# % 4000000000000000)",
		"make_timestamp_ns(#)", "make_timestamptz(# % 4000000000000000)", "to_days((# % 999)::INT)",
	), "#", h), n)
}

func (d schemaGenerator) nullable(value, n string) string {
	return fmt.Sprintf("CASE WHEN hash(%s, %d) %% 100 >= %d THEN %s END", n, d.IntN(1000), pick(d, 0, 0, 5, 40), value)
}

// writeTable cuts a table into uneven files, each written in its own way. The
// query has a %s where a range's bounds go.
func (d schemaGenerator) writeTable(t *testing.T, dir, query string) {
	must(t, os.MkdirAll(dir, 0o755))
	var paths, statements []string
	for i, from := 0, 0; i < 4; i++ {
		to := from + pick(d, 0, 1, d.IntN(500), d.IntN(9000))
		paths = append(paths, fmt.Sprintf("%s/%d.parquet", dir, i))
		statements = append(statements, copyTo(paths[i], strings.Replace(query, "range(%s)", fmt.Sprintf("range(%d, %d)", from, to), 1),
			"COMPRESSION "+pick(d, "uncompressed", "snappy", "gzip", "zstd", "brotli", "lz4_raw"),
			"PARQUET_VERSION "+pick(d, "V1", "V2"), "ROW_GROUP_SIZE "+pick(d, "2048", "122880")))
		from = to
	}
	must(t, duck.Exec(statements...))
	// Arrow reads neither of these types back as itself.
	if d.IntN(2) == 0 && !strings.Contains(query, "UUID") && !strings.Contains(query, "to_days") {
		for _, path := range paths {
			d.rewriteWithArrow(t, path)
		}
	}
}

// rewriteWithArrow brings in a second writer, and the pages of version 2 that DuckDB never writes.
// Arrow ends some of them in the middle of a row, although the format forbids it.
func (d schemaGenerator) rewriteWithArrow(t *testing.T, path string) {
	data, err := os.ReadFile(path)
	must(t, err)
	table, err := pqarrow.ReadTable(t.Context(), bytes.NewReader(data), nil, pqarrow.ArrowReadProperties{}, memory.DefaultAllocator)
	must(t, err)
	defer table.Release()
	var rewritten bytes.Buffer
	must(t, pqarrow.WriteTable(table, &rewritten, pick[int64](d, 97, 1<<20), parquet.NewWriterProperties(
		parquet.WithDataPageVersion(parquet.DataPageV2), parquet.WithDataPageSize(pick[int64](d, 1<<10, 1<<20)),
		parquet.WithDictionaryDefault(d.IntN(2) == 0),
		parquet.WithCompression(pick(d, compress.Codecs.Uncompressed, compress.Codecs.Snappy, compress.Codecs.Zstd)),
	), pqarrow.DefaultWriterProps()))
	must(t, os.WriteFile(path, rewritten.Bytes(), 0o644))
}
