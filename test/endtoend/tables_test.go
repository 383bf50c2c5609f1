package endtoend

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lockstep/test/command"
	"lockstep/test/duck"
	"lockstep/test/s3proxy"
	"lockstep/test/s3server"
)

// A tableTrial joins a left table that the test lays out with a plain right
// one, which has the keys k from 0 to 99.
type tableTrial struct {
	*testing.T
	job
}

// onBothStores runs a trial on a directory and on S3.
func onBothStores(t *testing.T, run func(tableTrial)) {
	t.Parallel()
	for name, onS3 := range map[string]bool{"directory": false, "S3": true} {
		t.Run(name, func(t *testing.T) { run(newTableTrial(t, onS3)) })
	}
}

func newTableTrial(t *testing.T, onS3 bool) tableTrial {
	parallel(t)
	j := newJob(t, onS3)
	j.On = []string{"k"}
	write(t, j.Right+"/a.parquet", "SELECT i AS k, 'sample ' || i AS label FROM range(100) t(i)")
	return tableTrial{t, j}
}

// put writes a file of the left table, with the rows i from 0 to 49.
func (c tableTrial) put(name, columns string, options ...string) {
	write(c.T, c.Left+"/"+name, "SELECT "+columns+" FROM range(50) t(i)", options...)
}

func (c tableTrial) putText(name, text string) {
	must(c.T, os.MkdirAll(filepath.Dir(c.Left+"/"+name), 0o755))
	must(c.T, os.WriteFile(c.Left+"/"+name, []byte(text), 0o644))
}

// list returns @FILE for lines that begin with names in the left table.
func (c tableTrial) list(lines ...string) string {
	path := filepath.Join(c.TempDir(), "files.txt")
	must(c.T, os.WriteFile(path, []byte(c.at("")+strings.Join(lines, "\n"+c.at(""))+"\n"), 0o644))
	return "@" + path
}

// declared is list with a line of columns, which are separated by spaces here.
func (c tableTrial) declared(columns string, lines ...string) string {
	list := c.list(lines...)
	text, err := os.ReadFile(list[1:])
	must(c.T, err)
	must(c.T, os.WriteFile(list[1:], fmt.Appendf(nil, "#columns\t%s\n%s", strings.ReplaceAll(columns, " ", "\t"), text), 0o644))
	return list
}

// at returns the URL of a name in the left table.
func (c tableTrial) at(name string) string { return c.url(c.Left) + "/" + name }

// read returns the SQL in which DuckDB reads some files of the left table.
func (c tableTrial) read(options string, names ...string) string {
	for i, name := range names {
		names[i] = duck.Quote(c.Left + "/" + name)
	}
	return fmt.Sprintf("FROM read_parquet([%s], union_by_name = true, %s)", strings.Join(names, ", "), options)
}

func (c tableTrial) join(left, out string, flags ...string) command.Result {
	return command.Run(c.T, c.env(), append([]string{"join", "--left", left, "--right", c.url(c.Right),
		"--on", strings.Join(c.On, ","), "--out", c.url(out), "--workers", "2"}, flags...)...)
}

func (c tableTrial) newOut() string {
	out, err := os.MkdirTemp(filepath.Dir(c.out), "out")
	must(c.T, err)
	return out
}

// joins checks that the table left is joined as if it had the rows of a query.
func (c tableTrial) joins(left, query string, flags ...string) (result command.Result, out string) {
	c.Helper()
	out = c.newOut()
	result = c.join(left, out, flags...)
	if result.Status != 0 {
		c.Fatal(result)
	}
	verified := command.Run(c.T, c.env(), "verify", "--left", left, "--right", c.url(c.Right), "--on", strings.Join(c.On, ","), "--out", c.url(out))
	if verified.Status != 0 {
		c.Error(verified)
	}
	want := c.Join
	want.Left = filepath.Join(c.TempDir(), "want.parquet")
	write(c.T, want.Left, query)
	must(c.T, want.Compare(out))
	columns := func(query string) string {
		return value[string](c.T, "SELECT string_agg(column_name) FROM (DESCRIBE "+query+")")
	}
	if got, want := columns("FROM "+duck.Table(out)), columns("FROM ("+want.Query()+")"); got != want {
		c.Errorf("the columns are %s, not %s", got, want)
	}
	return result, out
}

// refuses checks that the table left is refused in one line with these phrases.
func (c tableTrial) refuses(left string, phrases ...string) {
	c.Helper()
	result := c.join(left, c.newOut())
	if result.Status != 2 || strings.Count(result.Stderr, "\n") != 1 {
		c.Errorf("want a refusal in one line from %s", result)
	}
	c.mentions(result.Stderr, phrases...)
}

// bothRefuse checks that verify, too, refuses the table left, whatever the output.
func (c tableTrial) bothRefuse(left string, phrases ...string) {
	c.Helper()
	c.refuses(left, phrases...)
	right := c.url(c.Right)
	verified := command.Run(c.T, c.env(), "verify", "--left", left, "--right", right, "--on", strings.Join(c.On, ","), "--out", right, "--rows-only")
	if verified.Status != 2 {
		c.Errorf("want a refusal from %s", verified)
	}
	c.mentions(verified.Stderr, phrases...)
}

func (c tableTrial) mentions(text string, phrases ...string) {
	c.Helper()
	for _, phrase := range phrases {
		if !strings.Contains(text, phrase) {
			c.Errorf("want %q in: %s", phrase, text)
		}
	}
}

func TestEveryParquetFileIsReadWhateverItsName(t *testing.T) {
	onBothStores(t, func(c tableTrial) {
		read := []string{"a.parquet", "000000_0", "b.pq", "c.PARQUET", "sub/d.bin"}
		for _, name := range append([]string{"_drafts/0/e.parquet", "_drafts/1/e.parquet", ".f.parquet"}, read...) {
			c.put(name, "i AS k, '"+name+"' AS origin")
		}
		c.putText("README", "These are the variants.")
		c.putText("_SUCCESS", "")
		report := filepath.Join(c.TempDir(), "report.json")
		result, _ := c.joins(c.at(""), c.read("hive_partitioning = false", read...), "--report", report)
		c.mentions(result.Stdout, "250 rows in 5 files", "README: not Parquet", "_drafts/: the name begins with _")
		text, err := os.ReadFile(report)
		must(c.T, err)
		c.mentions(string(text), `"files_read":5,"files_skipped":5`, `"reason":"not Parquet"`, "/.f.parquet")

		c.putText("000001_0", "PAR1, and then the writer died")
		c.refuses(c.at(""), "000001_0")
		must(c.T, os.Rename(c.Left+"/000001_0", c.Left+"/.gone"))
		c.putText("g.PQ", "")
		c.refuses(c.at(""), "g.PQ")
	})
}

func TestPartitionsAreColumnsAndKeys(t *testing.T) {
	onBothStores(t, func(c tableTrial) {
		c.put("k=1/chrom=chr1/_day=2024-02-29/batch=007/p.parquet", "i AS pos, 'overruled' AS k")
		c.put("k=2/chrom=a%2Fb%3D100%/_day=1969-12-31/batch=8/p.parquet", "i AS pos, 'overruled' AS k")
		c.put("k=__HIVE_DEFAULT_PARTITION__/chrom=/_day=2024-01-01/batch=8/p.parquet", "i AS pos, 'overruled' AS k")
		c.put("k=3/chrom=__HIVE_DEFAULT_PARTITION__/more/batch=9/_day=__HIVE_DEFAULT_PARTITION__/p.parquet", "i AS pos")
		const rows = `FROM range(50) t(pos), (VALUES (1::BIGINT, 'chr1', DATE '2024-02-29', '007'),
			(2, 'a/b=100%', '1969-12-31', '8'), (3, NULL, NULL, '9')) v(k, chrom, _day, batch)`
		c.joins(c.at(""), rows)
		// Only what lies below the root counts.
		c.On = []string{"pos"}
		write(c.T, c.Right+"/a.parquet", "SELECT i AS pos FROM range(9) t(i)")
		c.joins(c.at("k=3"), "SELECT pos, NULL::VARCHAR AS chrom, 9::BIGINT AS batch, NULL::VARCHAR AS _day FROM range(50) t(pos)")

		c.put("stray.parquet", "i AS pos")
		c.refuses(c.at(""), "partition columns differ", "stray.parquet", "k=1/")
	})
}

func TestAGlobOrAListChoosesFiles(t *testing.T) {
	onBothStores(t, func(c tableTrial) {
		for _, name := range []string{"chrom=1/a.parquet", "chrom=1/b.parquet", "chrom=2/a.parquet", "chrom=X/a.parquet", "odd[1]/_c"} {
			c.put(name, "i AS k, '"+name+"' AS origin")
		}
		const hive = "hive_partitioning = true"
		c.joins(c.at("chrom=[12]/a*.parquet"), c.read(hive, "chrom=[12]/a*.parquet"))
		c.joins(c.at("**/a.parquet"), c.read(hive, "**/a.parquet"))
		c.joins(c.at("chrom=*"), c.read(hive, "chrom=*/*"))
		c.joins(c.at("chrom=1/*.parquet"), c.read(hive, "chrom=1/*"))
		c.refuses(c.at("*.orc"), "*.orc", "no Parquet files")

		lines := []string{"odd[1]/_c\tchrom=Y\tlane=2\tsite=a%09b", "chrom=X/a.parquet\tlane=-1\tsite=__HIVE_DEFAULT_PARTITION__"}
		_, out := c.joins(c.list(lines...), `FROM range(50) t(k),
			(VALUES ('odd[1]/_c', 'Y', 2::BIGINT, 'a' || chr(9) || 'b'), ('chrom=X/a.parquet', 'X', -1, NULL)) v(origin, chrom, lane, site)`)
		// The lines make the job, and not the name of the file that has them.
		c.mentions(c.join(c.list(lines...), out).Stdout, "finished already")
		if result := c.join(c.list(lines[0]), out); result.Status != 2 {
			c.Errorf("another list was taken for the same job: %s", result)
		}
		c.refuses(c.list("chrom=1/a.parquet", "chrom=1/a"), "chrom=1/a does not exist")
		c.refuses(c.list("chrom=1/a.parquet", "chrom=1"), "listed twice")
	})
}

func TestFilesThatArePickedOutOfATableKeepItsPartitions(t *testing.T) {
	onBothStores(t, func(c tableTrial) {
		const a, b = "run=7/v/year=2024/chrom=chr21", "run=7/v/year=2024/chrom=chr22"
		c.put(a+"/lane=1/p.parquet", "i AS k")
		c.put(b+"/lane=2/p.parquet", "i AS k")
		rows := func(values string) string {
			return "SELECT k, 2024::BIGINT AS year, chrom, lane::BIGINT AS lane FROM range(50) t(k), (VALUES " + values + ") v(chrom, lane)"
		}
		c.joins(c.list(a, b+"/lane=2/p.parquet"), rows("('chr21', 1), ('chr22', 2)"))
		c.joins(c.at(a+"/lane=1/*.parquet"), rows("('chr21', 1)"))
		// A line's own values win, and a list that declares its columns takes none from its paths.
		c.joins(c.list(a+"\tlane=5\tchrom=X", b+"/*/p*"), rows("('X', 5), ('chr22', 2)"))
		c.joins(c.declared("k", a+"/lane=1/p.parquet", b+"/lane=2"), "SELECT k FROM range(50) t(k), range(2)")
	})
}

func TestTheSummarySaysThatARootIsNotAColumn(t *testing.T) {
	c := newTableTrial(t, false)
	c.put("chrom=chr21/p.parquet", "i AS k")
	for _, name := range []string{"chrom=chr21", "chrom=chr21/p.parquet"} {
		result, _ := c.joins(c.at(name), "FROM range(50) t(k)")
		c.mentions(result.Stdout, "chrom=chr21 in its path is not a column", "glob", "@FILE")
	}
	if result := c.join(c.at("chrom=chr21/*"), c.newOut()); result.Status != 0 || strings.Contains(result.Stdout, "not a column") {
		t.Error(result)
	}
}

func TestThePartitionNULLIsNullUnlessItIsAmongStrings(t *testing.T) {
	c := newTableTrial(t, false)
	c.put("k=1/day=NULL/p.parquet", "i AS pos")
	c.put("k=NULL/day=2024-02-29/p.parquet", "i AS pos")
	write(t, c.Right+"/a.parquet", "SELECT unnest([1, NULL])::BIGINT AS k")
	const rows = "SELECT pos, 1::BIGINT AS k, %s AS day FROM range(50) t(pos)"
	c.joins(c.at(""), fmt.Sprintf(rows, "NULL::DATE"))
	c.joins(c.declared("pos k:int64 day:date", ""), fmt.Sprintf(rows, "NULL::DATE"))
	c.joins(c.at("k=1/*"), fmt.Sprintf(rows, "NULL::VARCHAR"))
	c.joins(c.declared("pos k day", "k=1\tk=1"), fmt.Sprintf(rows, "NULL::VARCHAR"))
	c.joins(c.declared("pos k day:string", "k=1\tk=1"), fmt.Sprintf(rows, "'NULL'"))

	c.put("k=2/day=Monday/p.parquet", "i AS pos")
	c.bothRefuse(c.at(""), "day=NULL", "declare")
	c.joins(c.declared("pos k day", ""), fmt.Sprintf(rows, "'NULL'"))

	// A file that stores the column shows which is meant.
	c.put("stored/day=NULL/p.parquet", "1::BIGINT AS k, NULL::VARCHAR AS day")
	c.put("stored/day=Monday/p.parquet", "1::BIGINT AS k, 'Monday' AS day")
	c.joins(c.at("stored"), c.read("hive_partitioning = false", "stored/*/*"))
}

func TestAFileThatALinkListsTwiceIsRefused(t *testing.T) {
	c := newTableTrial(t, false)
	c.put("v1/a.parquet", "i AS k")
	must(t, os.Symlink("v1", c.Left+"/latest"))
	must(t, os.Symlink("v1/a.parquet", c.Left+"/b.parquet"))
	for _, left := range []string{c.list("v1", "latest"), c.list("v1/a.parquet", "b.parquet"), c.at("*/a.parquet")} {
		c.bothRefuse(left, "twice", "v1/a.parquet")
	}
	c.joins(c.list("latest"), "FROM range(50) t(k)")
}

func TestVariantsThatAreShreddedDifferentlyAreRefused(t *testing.T) {
	c := newTableTrial(t, false)
	c.put("a.parquet", "i AS k, {'AF': i, 'DP': 1}::VARIANT AS info")
	c.put("b.parquet", "i AS k, {'DP': 2, 'AF': -i}::VARIANT AS info")
	c.joins(c.at(""), c.read("hive_partitioning = false", "*.parquet"))
	for _, other := range []string{"{'af': i, 'DP': 1}", "{'DP': 1}"} {
		c.put("b.parquet", "i AS k, "+other+"::VARIANT AS info")
		c.bothRefuse(c.at(""), `"info"`, "AF", "a.parquet", "b.parquet")
		c.refuses(c.at(""), "leave that column out", "writeShredding.enabled=false")
	}
}

func TestSparkMaySpellItsURLsItsOwnWay(t *testing.T) {
	c := newTableTrial(t, true)
	c.put("a", "i AS k")
	out, report := c.url(c.newOut()), filepath.Join(t.TempDir(), "run.json")
	job := []string{"--left", c.at("a"), "--right", c.url(c.Right), "--on", "k", "--out", out}
	for _, args := range [][]string{append([]string{"join", "--workers", "2", "--report", report}, job...), append([]string{"verify"}, job...), {"status", "--out", out}} {
		for i := range args {
			args[i] = strings.Replace(args[i], "s3://", "s3a://", 1)
		}
		if result := command.Run(t, c.env(), args...); result.Status != 0 {
			t.Fatal(result)
		}
	}
	written, err := os.ReadFile(report)
	must(t, err)
	c.mentions(string(written), `"source":"`+c.at("a"))
}

func TestAListMayDeclareItsColumns(t *testing.T) {
	c := newTableTrial(t, false)
	c.put("a", "i AS k, i::INTEGER AS depth")
	c.joins(c.declared("batch:string k a%3Ab:double depth:int64 lane:int8 ok:boolean", "a\tbatch=12\tlane=-3\tok=true"),
		`SELECT '12' AS batch, k, NULL::DOUBLE AS "a:b", k AS depth, (-3)::TINYINT AS lane, true AS ok FROM range(50) t(k)`)
	for columns, phrase := range map[string]string{
		"k lane": `"depth"`, "k depth lane more": `"more"`, "k depth:int16 lane": `"depth"`, "k depth:date lane": `"depth"`,
		"k depth lane:int8": "lane", "k depth lane:double": "lane", "k depth lane:long": "long",
	} {
		c.bothRefuse(c.declared(columns, "a\tlane=128"), phrase)
	}
}

func TestAListMayBeLongerThanACommandLine(t *testing.T) {
	c := newTableTrial(t, false)
	c.put("first", "i AS k")
	var lines []string
	for i := range 1000 {
		lines = append(lines, fmt.Sprintf("%0200d", i))
		must(t, os.Link(c.Left+"/first", c.Left+"/"+lines[i]))
	}
	c.joins(c.list(lines...), "SELECT k FROM range(50) t(k), range(1000)")
}

func TestATableWithALogIsRefusedButItsLiveFilesAreNot(t *testing.T) {
	onBothStores(t, func(c tableTrial) {
		for _, name := range []string{"delta/c=1/dead.parquet", "delta/c=1/live.parquet", "iceberg/data/c=1/a.parquet", "plain/a.parquet"} {
			c.put(name, "i AS k")
		}
		c.putText("delta/_delta_log/00000000000000000000.json", "{}")
		c.putText("iceberg/metadata/00001-1b2c.metadata.json", "{}")
		c.putText("plain/metadata/notes.json", "{}")
		for _, name := range []string{"", "delta", "delta/c=1", "delta/c=*/*.parquet", "delta/**/*.parquet", "d*/c=1/*"} {
			c.refuses(c.at(name), "delta is a Delta table", "@FILE")
		}
		for _, name := range []string{"iceberg", "iceberg/data", "iceberg/data/c=1/*.parquet", "iceberg/d*"} {
			c.refuses(c.at(name), "iceberg is an Iceberg table", "@FILE")
		}
		if c.server == nil {
			must(c.T, os.Symlink(c.Left+"/delta/c=1", c.Left+"/link"))
			c.refuses(c.at("link"), "Delta table")
		}
		c.joins(c.list("delta/c=1/live.parquet\tc=1"), "SELECT k, 1::BIGINT AS c FROM range(50) t(k)")
		c.joins(c.at("*/a.parquet"), "FROM range(50) t(k)")
	})
}

func TestFilesAreReadByColumnName(t *testing.T) {
	c := newTableTrial(t, false)
	c.put("a.parquet", "i::TINYINT AS k, NULL AS note, -i::INT AS n, {x: i::INT} AS s, [i::SMALLINT, NULL] AS l")
	c.put("b.parquet", "[i] AS l, 'b' || i AS note, i::INT AS K, (i + 4000000000)::UINTEGER AS n, i / 2 AS added")
	c.put("c.parquet", "if(i % 2 = 0, {y: 'y', x: i}, NULL) AS s, i AS k, NULL::DOUBLE AS note, [{z: i}] AS deep")
	c.put("d.parquet", "'no key' AS note")
	c.joins(c.at(""), c.read("hive_partitioning = false", "*.parquet"))

	c.put("e.parquet", "i AS k, 'half' AS added")
	c.refuses(c.at(""), `column "added" is DOUBLE in one and STRING`, "b.parquet and", "e.parquet")
}

func TestNumbersAndTimesTakeTheWidestTypeOfTheirFiles(t *testing.T) {
	c := newTableTrial(t, false)
	const when = "if(i = 7, 'infinity', TIMESTAMP '1960-01-01' + to_microseconds(i * 1001))"
	c.put("a.parquet", "i AS k, (i / 7)::FLOAT AS x, (-i / 8)::DECIMAL(5, 2) AS d, [nullif(-i, -3)::DECIMAL(18, 0)] AS ds, "+when+" AS at")
	c.put("b.parquet", "i AS k, i / 7 AS x, (i / 8)::DECIMAL(12, 3) AS d, [(-i / 4)::DECIMAL(30, 19)] AS ds, "+when+"::TIMESTAMP_NS AS at")
	c.put("c.parquet", "i AS k, "+when+"::TIMESTAMP_MS AS at")
	c.joins(c.at(""), fmt.Sprintf(`SELECT k, x::DOUBLE AS x, d::DECIMAL(12, 3) AS d, ds::DECIMAL(37, 19)[] AS ds, "at"::TIMESTAMP_NS AS "at" FROM '%s/a.parquet'
		UNION ALL BY NAME FROM '%[1]s/b.parquet' UNION ALL BY NAME SELECT k, "at"::TIMESTAMP_NS AS "at" FROM '%[1]s/c.parquet'`, c.Left))

	c.put("c.parquet", "i AS k, TIMESTAMP '9999-12-31' AS at")
	if result := c.join(c.at(""), c.newOut()); result.Status == 0 || !strings.Contains(result.Stderr, "finer unit") {
		t.Error(result)
	}
	c.put("c.parquet", "i AS k, TIMESTAMPTZ '2000-01-01' AS at")
	c.bothRefuse(c.at(""), `"at"`, "c.parquet")
}

func TestFilesMayDisagreeInAColumnThatIsNotRead(t *testing.T) {
	c := newTableTrial(t, false)
	c.put("a.parquet", "i AS note, i AS k, {x: i} AS s, -i AS n")
	c.put("b.parquet", "[i] AS note, i AS k, {x: 'x'} AS s, i AS n")
	c.put("c.parquet", "'c' AS note, i AS k")
	run := func(flags ...string) (joined, verified command.Result) {
		out := c.newOut()
		return c.join(c.at(""), out, flags...), command.Run(t, nil, append([]string{"verify", "--left", c.Left, "--right", c.Right, "--on", "k", "--out", out}, flags...)...)
	}
	if joined, verified := run("--left-columns", "n,k"); !strings.Contains(joined.Stdout, "Committed 150 rows") || verified.Status != 0 {
		t.Error(joined, verified)
	}
	if joined, verified := run("--left-columns", "s"); joined.Status != 2 || verified.Status != 2 {
		t.Error(joined, verified)
	}
	c.bothRefuse(c.at(""), `"note"`, "a.parquet", "b.parquet")
	c.On = []string{"note=k"}
	c.bothRefuse(c.at(""), `"note"`, "a.parquet", "b.parquet")
}

func TestAPartitionColumnThatIsAKeyTakesTheOtherTablesType(t *testing.T) {
	c := newTableTrial(t, false)
	for _, k := range []string{"1", "2", "NULL"} {
		c.put("k="+k+"/p.parquet", "i AS pos")
	}
	for _, kind := range []string{"VARCHAR", "SMALLINT"} {
		write(t, c.Right+"/a.parquet", "SELECT unnest(['1', '2', '3'])::"+kind+" AS k UNION ALL SELECT TRY_CAST('NULL' AS "+kind+")")
		c.joins(c.at(""), "SELECT pos, unnest([1, 2, NULL])::"+kind+" AS k FROM range(50) t(pos)")
	}
	c.put("k=70000/p.parquet", "i AS pos")
	c.joins(c.at(""), "SELECT pos, unnest([1, 2, NULL, 70000])::BIGINT AS k FROM range(50) t(pos)")
	write(t, c.Right+"/a.parquet", "SELECT '1' AS k")
	c.bothRefuse(c.declared("pos k:int64", ""), "cannot be compared")
}

func TestWorkersShareARowGroupOfLargePages(t *testing.T) {
	c := newTableTrial(t, false)
	write(t, c.Right+"/a.parquet", "SELECT i * 97 AS k FROM range(9000) t(i)")
	const rows = "SELECT i AS k, nullif(hash(i) >> 1, hash(i - i % 2) >> 1)::HUGEINT::DECIMAL(30) AS d, md5(i::VARCHAR) AS s, [i, i % 3] AS l FROM range(700000) t(i)"
	write(t, c.Left+"/a.parquet", rows, "ROW_GROUP_SIZE 1000000")
	c.joins(c.at(""), rows, "--workers", "3")
}

func TestASemiJoinMayHoldLeftRowsWithLists(t *testing.T) {
	c := newTableTrial(t, false)
	c.put("a.parquet", "i * 3 AS k, [i] AS l, [i / 2] AS m")
	write(t, c.Right+"/a.parquet", "SELECT i AS k FROM range(10000) t(i)")
	c.How = "semi"
	c.run(t, 2, "--plan", "lookup")
}

func TestARenamedColumnIsNotSplitInTwo(t *testing.T) {
	c := newTableTrial(t, false)
	c.put("a.parquet", "i AS k, i AS depth", "FIELD_IDS {k: 1, depth: 2}")
	c.put("b.parquet", "i AS k, i AS coverage", "FIELD_IDS {k: 1, coverage: 2}")
	c.refuses(c.at(""), `"depth"`, `"coverage"`, "renamed")
}

func TestATableGivenTwiceIsRefused(t *testing.T) {
	t.Parallel()
	for _, verb := range []string{"join", "verify"} {
		result := command.Run(t, nil, verb, "--left", "a", "--left", "b", "--right", "c", "--on", "k", "--out", t.TempDir(), "--workers", "1")
		if result.Status != 2 || !strings.Contains(result.Stderr, "@FILE") || !strings.Contains(result.Stderr, "glob") {
			t.Error(result)
		}
	}
}

func TestPlanningTakesOneRequestForEachFile(t *testing.T) {
	const files = 300
	c := newTableTrial(t, true)
	c.put("first.parquet", "i AS k")
	var names []string
	for i := range files {
		names = append(names, fmt.Sprint("part-", i))
		must(t, os.Link(c.Left+"/first.parquet", c.Left+"/"+names[i]))
	}
	for _, left := range []string{c.at(""), c.list(names...)} {
		proxy, err := s3proxy.Start(c.server.Endpoint, io.Discard)
		must(t, err)
		t.Cleanup(proxy.Close)
		// A key that does not exist ends the job as soon as the tables are known.
		result := command.Run(t, s3server.Env(proxy.Endpoint),
			"join", "--left", left, "--right", c.url(c.Right), "--on", "absent", "--out", t.TempDir(), "--workers", "1")
		c.mentions(result.Stderr, `no column "absent"`)
		// A slow request may be sent again.
		if n := len(proxy.Records()); n > files*3/2 {
			t.Errorf("%s took %d requests", left, n)
		}
	}
}

func TestAPartitionColumnThatEveryFileStoresKeepsItsType(t *testing.T) {
	c := newTableTrial(t, false)
	c.put("chrom=1/lane=7/passed=true/a.parquet", "i AS k, '1' AS chrom, 7::SMALLINT AS lane, true AS passed")
	c.put("chrom=__HIVE_DEFAULT_PARTITION__/lane=8/passed=false/a.parquet", "i AS k, NULL::VARCHAR AS chrom, 8::SMALLINT AS lane, false AS passed")
	c.joins(c.at(""), c.read("hive_partitioning = false", "**/*.parquet"))

	for path, column := range map[string]string{"chrom=X/lane=9": `"chrom"`, "chrom=2/lane=3": `"lane"`, "chrom=__HIVE_DEFAULT_PARTITION__/lane=9": `"chrom"`} {
		moved := path + "/passed=true/a.parquet"
		c.put(moved, "i AS k, '2' AS chrom, 9::SMALLINT AS lane, true AS passed")
		c.refuses(c.at(""), column, moved)
		must(t, os.Remove(c.Left+"/"+moved))
	}
}
