package endtoend

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/apache/arrow-go/v18/arrow/memory"
	"github.com/apache/arrow-go/v18/parquet"
	"github.com/apache/arrow-go/v18/parquet/pqarrow"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"lockstep/internal/programs/verify"
	"lockstep/join"
	"lockstep/locksteptest"
	"lockstep/test/command"
	"lockstep/test/duck"
	"lockstep/test/s3proxy"
	"lockstep/test/s3server"
)

var filters = flag.Int("filters", 16, "how many joins TestRandomFiltersAndPartitionings tries for each of a quarter of the seeds")

// A filterColumn is a column as SQL over a number n from -50 to 50, and some literals in the
// same terms, whose values DuckDB then spells. A # in a spelling stands for such a value.
type filterColumn struct {
	name, value string
	spellings   []string
}

var filterColumns = []filterColumn{
	{"tiny", "n::TINYINT", []string{"#", "#.5", "#.0", "'#'", "#e0", "#e-1", "#000"}},
	{"big", "n * 184467440737095516", []string{"#", "#.5", "'#'", "#0"}},
	{"u32", "(2147483648 + n * 42949672)::UINTEGER", []string{"#", "-#", "#.25", "#e0"}},
	{"u64", "(9223372036854775808 + n * 184467440737095516)::UBIGINT", []string{"#", "-#", "#.5", "'#'"}},
	{"d9", "(n * 0.25)::DECIMAL(9,2)", []string{"#", "#1", "'#'", "#e0", "3", "-3"}},
	{"d18", "(n * 1234567.0001)::DECIMAL(18,4)", []string{"#", "#000001", "0"}},
	{"d38", "(n * 12345678901234567890.5)::DECIMAL(38,10)", []string{"#", "'#'", "0", "-1"}},
	{"f32", "CASE n % 17 WHEN 3 THEN 'nan' WHEN 0 THEN -0.0::FLOAT ELSE (n / 7)::FLOAT END", []string{"#", "#1", "'#'", "#e0", "'#'::FLOAT", "0", "'NaN'", "'-inf'"}},
	{"f64", "CASE n WHEN 3 THEN 'nan' WHEN -20 THEN 'nan' WHEN 50 THEN 'inf' ELSE n / 7 END", []string{"#", "'#'", "#e0", "-0.0", "2", "'nan'::DOUBLE", "'Infinity'"}},
	{"text", "if(n = 0, '', 'a long prefix, ' || chr((128 + n)::INT) || abs(n))", []string{"'#'", "'# '", "'a long prefix, '", "''", "'it''s'", "'é'"}},
	{"bytes", "unhex(printf('%02x00', 128 + n))", []string{"'#'", "'#'::BLOB", "'a'", "''"}},
	{"flag", "n > 10", []string{"#", "'#'"}},
	{"date", "DATE '1970-01-01' + n::INT", []string{"DATE '#'", "'#'", "'#'::DATE", "TIMESTAMP '# 00:00:01'"}},
	{"time", "TIME '12:00:00' + to_milliseconds(n * 1500)", []string{"TIME '#'", "'#'", "'12:00'"}},
	{"ms", "make_timestamp(n * 1500000)::TIMESTAMP_MS", []string{"TIMESTAMP '#'", "'#'", "'1970-01-01 00:00:01.5001'", "DATE '1970-01-01'"}},
	{"ns", "make_timestamp_ns(n * 500)", []string{"'#'", "TIMESTAMP '1970-01-01T00:00:00.000001'", "'1970-01-01'"}},
	{"zoned", "make_timestamptz(n * 1800000000)", []string{"'#'", "TIMESTAMPTZ '#'", "'1970-01-01 05:30:00+05:30'", "'1969-12-31 22:00:00Z'"}},
	{"late", "n::INTEGER", []string{"#"}},                // which the first file lacks
	{"wide", "n::BIGINT", []string{"#", "#.5"}},          // which is narrower in the first file
	{"part", "nullif(file, 2)", []string{"0", "1", "3"}}, // which is in the paths
	// These have a narrower type or a coarser unit in the first file.
	{"scaled", "(n * 0.25)::DECIMAL(20,4)", []string{"#", "#1", "'#'", "3", "-3"}},
	{"doubled", "if(n = 3, 'nan', n / 7)::FLOAT::DOUBLE", []string{"#", "#e0", "'#'::FLOAT", "0.14285715", "'NaN'"}},
	{"finer", "make_timestamp(n * 1500000)", []string{"TIMESTAMP '#'", "'#'", "'1970-01-01 00:00:01.5001'"}},
	{"list", "[n, NULL]", nil},
}

// filterTable writes a table in which most columns rise or fall, so that row groups have
// narrow bounds. It also writes the same rows to one plain file, for DuckDB.
func (d schemaGenerator) filterTable(t *testing.T, dir string, rows int) (plain string) {
	var columns []string
	for _, c := range filterColumns {
		n := pick(d, "(i * 101 // ROWS - 50)", "(50 - i * 101 // ROWS)", "((hash(i) % 101)::BIGINT - 50)")
		value := pick(d, "%s", "if(hash(i, 1) %% 9 = 0, NULL, %s)", "if(i // 200 %% 3 = 0, NULL, %s)")
		switch c.name {
		case "late":
			value = "if(file = 0, NULL, %s)"
		case "part":
			value = "%s"
		}
		columns = append(columns, fmt.Sprintf("(SELECT "+value+" FROM (SELECT %s AS n)) AS %s", c.value, n, c.name))
	}
	plain = filepath.Join(t.TempDir(), "plain.parquet")
	query := "SELECT nullif(hash(i, ROWS) % 900, 0)::BIGINT AS k, " + strings.Join(columns, ", ") + ", file FROM (SELECT i, i * 4 // ROWS AS file FROM range(ROWS) t(i)) ORDER BY i"
	all := "CREATE TABLE t AS " + strings.ReplaceAll(query, "ROWS", fmt.Sprint(rows))
	statements := []string{all, copyTo(plain, "SELECT * EXCLUDE (file, part, late), late, part FROM t")}
	var paths []string
	for file, value := range []string{"0", "1", "__HIVE_DEFAULT_PARTITION__", "3"} {
		paths = append(paths, fmt.Sprintf("%s/part=%s/a.parquet", dir, value))
		must(t, os.MkdirAll(filepath.Dir(paths[file]), 0o755))
		own := "* EXCLUDE (file, part)"
		if file == 0 {
			own = "* EXCLUDE (file, part, late) REPLACE (wide::SMALLINT AS wide, scaled::DECIMAL(6,2) AS scaled, doubled::FLOAT AS doubled, finer::TIMESTAMP_MS AS finer)"
		}
		statements = append(statements, copyTo(paths[file], fmt.Sprintf("SELECT %s FROM t WHERE file = %d", own, file)))
	}
	must(t, duck.Exec(statements...))
	for _, path := range paths {
		d.rewriteInSmallGroups(t, path)
	}
	return plain
}

// rewriteInSmallGroups also gives the file statistics of one of the kinds that writers have left.
func (d schemaGenerator) rewriteInSmallGroups(t *testing.T, path string) {
	data, err := os.ReadFile(path)
	must(t, err)
	table, err := pqarrow.ReadTable(t.Context(), bytes.NewReader(data), nil, pqarrow.ArrowReadProperties{}, memory.DefaultAllocator)
	must(t, err)
	defer table.Release()
	var rewritten bytes.Buffer
	must(t, pqarrow.WriteTable(table, &rewritten, pick[int64](d, 40, 97), parquet.NewWriterProperties(parquet.WithDictionaryDefault(d.IntN(2) == 0)), pqarrow.DefaultWriterProps()))

	must(t, os.WriteFile(path, rewritten.Bytes(), 0o644))
	changeFooter(t, path, func(footer *format.FileMetaData) {
		footer.CreatedBy = "parquet-cpp-arrow version 27.0.0" // or no statistic would be used
		for _, g := range footer.RowGroups {
			for i := range g.Columns {
				d.spoilStatistics(&g.Columns[i].MetaData)
			}
		}
	})
}

func changeFooter(t *testing.T, path string, change func(*format.FileMetaData)) {
	data, err := os.ReadFile(path)
	must(t, err)
	end := len(data) - 8
	start := end - int(binary.LittleEndian.Uint32(data[end:]))
	var footer format.FileMetaData
	must(t, thrift.Unmarshal(new(thrift.CompactProtocol), bytes.Clone(data[start:end]), &footer))
	change(&footer)
	encoded, err := thrift.Marshal(new(thrift.CompactProtocol), &footer)
	must(t, err)
	data = binary.LittleEndian.AppendUint32(append(data[:start], encoded...), uint32(len(encoded)))
	must(t, os.WriteFile(path, append(data, "PAR1"...), 0o644))
}

func (d schemaGenerator) spoilStatistics(m *format.ColumnMetaData) {
	s := &m.Statistics
	switch kind, cut := d.IntN(6), 1+d.IntN(16); {
	case kind == 0:
		s.Min, s.Max, s.MinValue, s.MaxValue = nil, nil, nil, nil
	case kind == 1: // The older fields go by signed bytes and numbers, so they may be false in any other order.
		s.Min, s.Max, s.MinValue, s.MaxValue = s.MinValue, s.MaxValue, nil, nil
		if m.Type == format.ByteArray || m.Type == format.FixedLenByteArray || strings.HasPrefix(m.PathInSchema[0], "u") {
			s.Max = s.Min
		}
	case kind == 2 && m.Type == format.ByteArray && min(len(s.MinValue), len(s.MaxValue)) > cut && s.MaxValue[cut-1] < 0xff:
		s.MinValue, s.MaxValue = s.MinValue[:cut], append(bytes.Clone(s.MaxValue[:cut-1]), s.MaxValue[cut-1]+1)
	case kind == 2 && m.Type == format.Double && s.MinValue != nil:
		s.MinValue = binary.LittleEndian.AppendUint64(nil, 0x7ff8<<48) // a NaN
	}
}

// A filterGenerator draws expressions.
type filterGenerator struct {
	schemaGenerator
	values map[string][]string // by column, as DuckDB spells them
}

func newFilterGenerator(t *testing.T, d schemaGenerator) filterGenerator {
	var lists []string
	for _, c := range filterColumns {
		lists = append(lists, fmt.Sprintf(`'"%s": ["' || string_agg(replace((%s)::VARCHAR, '\', '\\'), '", "' ORDER BY n) || '"]'`, c.name, c.value))
	}
	g := filterGenerator{schemaGenerator: d}
	text := value[string](t, "SELECT concat_ws(', ', "+strings.Join(lists, ", ")+") FROM (SELECT n, 0 AS file FROM range(-50, 51) t(n))")
	must(t, json.Unmarshal([]byte("{"+text+"}"), &g.values))
	return g
}

func (g filterGenerator) literal(c filterColumn) string {
	spelling, value := pick(g.schemaGenerator, c.spellings...), pick(g.schemaGenerator, g.values[c.name]...)
	switch {
	case g.IntN(20) == 0:
		return "NULL"
	case value == "nan" || value == "inf":
		spelling = "'#'"
	case strings.Contains(spelling, "'"):
		value = strings.ReplaceAll(value, "'", "''")
	}
	return strings.ReplaceAll(spelling, "#", value)
}

func (g filterGenerator) expression(depth int) string {
	d := g.schemaGenerator
	if depth > 0 && d.IntN(3) > 0 {
		return fmt.Sprintf(pick(d, "%s AND %s", "%s or %s", "(%s OR %s)", "NOT (%s AND %s)", "not (%s OR %s)", "NOT %s OR %s"), g.expression(depth-1), g.expression(depth-1))
	}
	c := pick(d, filterColumns...)
	name, not := pick(d, c.name, strings.ToUpper(c.name), `"`+c.name+`"`), pick(d, "", " NOT")
	operator := pick(d, "=", "<>", "!=", "<", "<=", ">", ">=")
	switch kind := d.IntN(8); {
	case kind == 0 || c.spellings == nil:
		return name + " IS" + not + " NULL"
	case kind == 1:
		return fmt.Sprintf("%s%s BETWEEN %s AND %s", name, not, g.literal(c), g.literal(c))
	case kind == 2:
		return fmt.Sprintf("%s%s IN (%s, %s,%s)", name, not, g.literal(c), g.literal(c), g.literal(c))
	case kind == 3:
		return fmt.Sprintf("%s %s %s", g.literal(c), operator, name)
	case kind == 4 && c.name == "flag":
		return name
	}
	return fmt.Sprintf("%s %s %s", name, operator, g.literal(c))
}

// These joins run in the test's own process, so that there can be many.
func TestRandomFiltersAndPartitionings(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+(*seeds+3)/4; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			parallel(t)
			d := schemaGenerator{rand.New(rand.NewPCG(seed, 7))}
			left, right, g := t.TempDir(), t.TempDir(), newFilterGenerator(t, d)
			j := duck.Join{Left: d.filterTable(t, left, pick(d, 800, 2000)), Right: d.filterTable(t, right, 1200), On: []string{"k"}}
			for i := range *filters {
				j.How, j.LeftWhere, j.RightWhere = kinds[(int(seed)+i/2)%len(kinds)], g.expression(d.IntN(3)), pick(d, "", g.expression(d.IntN(3)))
				j.LeftColumns = pick(d, nil, []string{"text", "k"})
				j.PartitionBy = nil
				if j.LeftColumns == nil {
					j.PartitionBy = pick(d, nil, []string{pick(d, "tiny", "u64", "u32", "big", "text", "date", "late")}, []string{"part", "flag"})
				}
				if j.How != "semi" && j.How != "anti" && j.LeftColumns == nil && d.IntN(4) == 0 {
					j.PartitionBy = []string{"flag_1", "part_1"}
				}
				if slices.Contains(j.PartitionBy, "text") {
					j.LeftWhere = "(" + j.LeftWhere + ") AND (text <> '' OR text IS NULL)"
				}
				args, err := json.Marshal(join.Args{
					Left: left, Right: right, On: j.On, How: join.Kind(j.How), LeftColumns: j.LeftColumns, LeftWhere: j.LeftWhere, RightWhere: j.RightWhere,
					Plan: []join.PlanKind{join.PlanShuffle, join.PlanLookup}[i%2], MinRounds: pick(d, 0, 0, 2), PartitionBy: j.PartitionBy,
				})
				must(t, err)
				run := locksteptest.Run(t, join.Program, locksteptest.Options{Args: args, Ranks: 1 + d.IntN(4)})
				_, err = run.Wait()
				if err == nil {
					err = j.Compare(run.Out)
				}
				if err == nil {
					_, err = verify.Check(t.Context(), verify.Job{
						Left: left, Right: right, Out: run.Out, On: j.On, How: verify.Kind(j.How), LeftColumns: j.LeftColumns, LeftWhere: j.LeftWhere, RightWhere: j.RightWhere,
						PartitionBy: j.PartitionBy,
					})
				}
				if err != nil {
					t.Errorf("%q: %v", j.Flags(), err)
				}
				must(t, os.RemoveAll(run.Out))
			}
		})
	}
}

func TestAFilterForOneChromosomeReadsATenthOfTheTable(t *testing.T) {
	t.Parallel()
	const variants = `SELECT 'chr' || (1 + i // 40000) AS chrom, i % 40000 AS pos, (hash(i) % 1000)::BIGINT AS sample_id,
		md5(i::VARCHAR) || md5((-i)::VARCHAR) AS allele FROM range(960000) t(i)`
	for _, layout := range []string{"sorted", "partitioned"} {
		t.Run(layout, func(t *testing.T) {
			parallel(t)
			j := newJob(t, true)
			if layout == "sorted" {
				write(t, j.Left+"/a.parquet", variants+" ORDER BY chrom, pos", "ROW_GROUP_SIZE 8192")
			} else {
				write(t, j.Left, variants, "PARTITION_BY chrom")
			}
			write(t, j.Right+"/a.parquet", "SELECT i AS sample_id, i % 7 AS population FROM range(1000) t(i)")
			j.On, j.LeftWhere = []string{"sample_id"}, "chrom = 'chr21'"
			all := value[int64](t, "SELECT sum(size)::BIGINT FROM read_blob("+duck.Quote(j.Left+"/**")+")")
			var requests []s3proxy.Record
			// One worker has nobody to make a second copy, so the limit always holds for all that it asks for.
			for _, workers := range []string{"1", "4"} {
				for _, plan := range []string{"shuffle", "lookup"} {
					proxy, err := s3proxy.Start(j.server.Endpoint, nil)
					must(t, err)
					path := filepath.Join(t.TempDir(), "report.json")
					summary := command.Succeed(t, s3server.Env(proxy.Endpoint), j.args("join", "--workers", workers, "--plan", plan, "--overwrite", "--report", path)...)
					proxy.Close()
					asked, covered := bytesRead(proxy.Records(), "variants/")
					again := workDoneAgain(t, path)
					requests = append(requests, proxy.Records()...)
					t.Logf("by %s on %s workers, %d of %d bytes were asked for, and %d covered; work done again: %d", plan, workers, asked, all, covered, again)
					// For such work, each of the 4 workers may read the chromosome, one of 24, once more.
					if asked == 0 || covered > all/10 || asked > all/10+again*4*all/24 || !strings.Contains(summary.Stdout, "the filter keeps 40,000 rows") {
						t.Error(summary)
					}
					command.Succeed(t, j.env(), j.args("verify")...)
				}
			}
			if sent, firsts := len(requests), len(slices.DeleteFunc(requests, s3proxy.Record.IsRepeat)); sent > firsts*3/2 {
				t.Errorf("%d calls took %d requests", firsts, sent)
			}
		})
	}
}

// bytesRead adds up the ranges of the first tries under a prefix, and counts the bytes that any try covered.
func bytesRead(records []s3proxy.Record, prefix string) (asked, covered int64) {
	ranges := map[string][][2]int64{}
	for _, r := range records {
		var first, last int64
		if n, _ := fmt.Sscanf(r.Range, "bytes=%d-%d", &first, &last); n == 2 && strings.HasPrefix(r.Key, prefix) {
			ranges[r.Key] = append(ranges[r.Key], [2]int64{first, last + 1})
			if !r.IsRepeat() {
				asked += last + 1 - first
			}
		}
	}
	for _, ofFile := range ranges {
		slices.SortFunc(ofFile, func(a, b [2]int64) int { return cmp.Compare(a[0], b[0]) })
		var end int64
		for _, r := range ofFile {
			covered, end = covered+max(r[1]-max(r[0], end), 0), max(end, r[1])
		}
	}
	return asked, covered
}

// workDoneAgain counts a report's pieces of work that were done twice for a worker's lateness, as on a busy machine.
func workDoneAgain(t *testing.T, path string) int64 {
	type work struct{ Why string }
	var r struct {
		Replacements int64
		Notes        struct {
			SecondCopies struct{ Work []work } `json:"second_copies"`
		}
	}
	data, err := os.ReadFile(path)
	must(t, err)
	must(t, json.Unmarshal(data, &r))
	return r.Replacements + int64(len(slices.DeleteFunc(r.Notes.SecondCopies.Work, func(w work) bool { return w.Why == "declined" }))) // The other reasons go by the clock.
}

func TestAFilterIsPartOfTheJob(t *testing.T) {
	parallel(t)
	j := newJob(t, false)
	write(t, j.Left+"/a.parquet", "SELECT i AS k, md5(i::VARCHAR)::UUID AS id FROM range(100) t(i)")
	write(t, j.Right+"/a.parquet", "SELECT i AS k FROM range(70, 107) t(i)")
	j.On, j.LeftWhere, j.RightWhere = []string{"k"}, "id > '80000000-0000-0000-0000-000000000000' OR k = 80", "k <> 90"
	if dry := command.Succeed(t, nil, j.args("join", "--dry-run")...); !strings.Contains(dry.Stdout, "keeps about 36 rows") {
		t.Error(dry)
	}
	j.run(t, 2)
	command.Succeed(t, nil, j.args("verify", "--workers", "2")...)
	j.RightWhere = "k < 80"
	if result, _ := j.attempt(t, 2); result.Status != 2 {
		t.Errorf("the output was taken for that of another filter: %s", result)
	}
	if result := command.Run(t, nil, j.args("verify")...); result.Status != 1 {
		t.Error(result)
	}
	j.RightWhere = "k < 80 AND OR"
	for _, args := range [][]string{j.args("join", "--overwrite"), j.args("join", "--overwrite", "--dry-run"), j.args("verify")} {
		if result := command.Run(t, nil, args...); result.Status != 2 || !strings.Contains(result.Stderr, "right table, at position 12") {
			t.Error(result)
		}
	}
}

func TestAFilterCannotReadAColumnOnWhoseTypeTheFilesDisagree(t *testing.T) {
	parallel(t)
	j := newJob(t, false)
	write(t, j.Left+"/a.parquet", "SELECT i AS k, i AS odd FROM range(10) t(i)")
	write(t, j.Left+"/b.parquet", "SELECT i AS k, 'x' AS odd FROM range(10) t(i)")
	write(t, j.Right+"/a.parquet", "SELECT i AS k FROM range(10) t(i)")
	j.On, j.LeftColumns = []string{"k"}, []string{"k"}
	for _, j.LeftWhere = range []string{"odd = 1", "odd IS NULL", "odd IS NOT NULL"} {
		for _, args := range [][]string{j.args("join", "--workers", "2"), j.args("join", "--dry-run"), j.args("verify")} {
			if result := command.Run(t, nil, args...); result.Status != 2 || !strings.Contains(result.Stderr, "b.parquet") {
				t.Error(result)
			}
		}
	}
}

func TestRowsThatAreCombinedAreFilteredFirst(t *testing.T) {
	parallel(t)
	j := newJob(t, false)
	write(t, j.Left+"/a.parquet", "SELECT i % 500 AS k, i FROM range(20000) t(i)")
	write(t, j.Right+"/a.parquet", "SELECT nullif(i % 300, 7) AS k, hash(i) % 100 AS score FROM range(30000) t(i)")
	j.On, j.RightWhere = []string{"k"}, "score = 0"
	for _, j.How = range []string{"semi", "anti"} {
		for _, plan := range []string{"shuffle", "lookup"} {
			j.run(t, 3, "--overwrite", "--plan", plan)
		}
	}
}

func TestLiteralsAreRoundedAsDuckDBDoes(t *testing.T) {
	parallel(t)
	d, j := schemaGenerator{rand.New(rand.NewPCG(*firstSeed, 8))}, newJob(t, false)
	// Rounded to a double first, each of these would become the float below it.
	literals := []string{"16777217.0000000001", "1.00000005960464477539062500000001", "144115196665790465", "1267650675786093127411026624513.0"}
	for range 2000 {
		digits := fmt.Sprintf("%018d%018d", d.Int64N(1e18)>>d.IntN(60), d.Int64N(1e18))[d.IntN(36):]
		point := d.IntN(len(digits))
		literals = append(literals, pick(d, "", "-")+digits[:point]+"."+digits[point:])
	}
	rows := "(" + strings.Join(literals, "::#), (") + "::#)"
	write(t, j.Left+"/a.parquet", "SELECT row_number() OVER () AS k, f FROM (VALUES "+strings.ReplaceAll(rows, "#", "FLOAT")+") t(f)")
	write(t, j.Right+"/a.parquet", "SELECT row_number() OVER () AS k, f FROM (VALUES "+strings.ReplaceAll(rows, "#", "DOUBLE")+") t(f)")
	j.On, j.LeftWhere = []string{"k"}, "f IN ("+strings.Join(literals, ",")+")"
	j.RightWhere = j.LeftWhere
	if r := j.run(t, 1); r.RowsOut != int64(len(literals)) {
		t.Errorf("%d of %d literals equal themselves", r.RowsOut, len(literals))
	}
}

// The runs of row groups that are left are fetched ahead, and in the build table each goes to one rank.
func TestFilesWhoseMiddleIsPruned(t *testing.T) {
	parallel(t)
	j := newJob(t, true)
	write(t, j.Left+"/a.parquet", "SELECT i % 50000 AS k, i // 2048 % 3 AS lane, md5(i::VARCHAR) AS p FROM range(200000) t(i)", "ROW_GROUP_SIZE 2048")
	write(t, j.Right+"/a.parquet", "SELECT i AS k, i // 4096 % 2 AS odd FROM range(24576) t(i)", "ROW_GROUP_SIZE 2048")
	j.On, j.How, j.LeftWhere, j.RightWhere = []string{"k"}, "full", "lane <> 1", "odd = 1 AND k <> 5000"
	for _, plan := range []string{"shuffle", "lookup"} {
		j.run(t, 3, "--overwrite", "--plan", plan)
	}
}
