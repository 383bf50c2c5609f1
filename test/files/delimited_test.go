package files

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lockstep/internal/data/text/texttest"
	"lockstep/test/duck"
)

// drawn gives rows of every type that DuckDB finds, with NULLs, and with strings that have quotes, delimiters and lines that look like rows.
func drawn(rows, seed int) string {
	return fmt.Sprintf(`SELECT i AS id, (h %% 5000)::BIGINT AS k, CASE WHEN h %% 11 > 0 THEN (h %% 2000001)::BIGINT / 7 - 1e5 END AS x, h %% 2 = 0 AS flag,
		DATE '1969-01-01' + (h %% 30000)::INT AS day, TIMESTAMP '2020-01-01' + to_microseconds((h %% 99999999999999)::BIGINT) AS seen, TIME '00:00' + to_seconds((h %% 86400)::INT) AS clock,
		(TIMESTAMP '2020-01-01' + to_seconds((h %% 99999999)::INT))::TIMESTAMPTZ AS instant, lpad((h %% 1000)::VARCHAR, 4, '0') AS code,
		['plain', 'é "q"', 'a,b;c' || chr(9), chr(10) || '1,2,3.5,true,2020-01-01,,,,0001,x' || chr(10), NULL][(h %% 5)::INT + 1] || i AS note
		FROM (SELECT i, hash(i, %d) AS h FROM range(%d) t(i))`, seed, rows)
}

func (p place) export(name, query, options string) string {
	p.write(name, nil)
	p.must(duck.Exec(fmt.Sprintf("COPY (%s) TO %s (%s)", query, duck.Quote(p.path(name)), options)))
	return "SELECT * FROM read_csv(" + duck.Quote(p.path(name)) + ", parallel = false)" // It cannot divide every file that has quoted line ends.
}

// pack writes a file again in each packing, and returns all their names.
func (p place) pack(name string) (names []string) {
	text := p.read(name)
	for suffix, pack := range texttest.Packings(60_000) {
		p.write(name+suffix, pack(text))
		names = append(names, name+suffix)
	}
	return slices.Sorted(slices.Values(names))
}

func TestDrawnFilesGiveDuckDBsRows(t *testing.T) {
	for i, c := range []struct{ name, options string }{{"t.csv", "FORMAT csv"}, {"t.tsv", "DELIMITER '\t'"}, {"u.csv", "DELIMITER ';', FORCE_QUOTE *, HEADER false"}} {
		t.Run(c.name, func(t *testing.T) {
			p := newPlace(t, i == 1)
			want := p.export(c.name, drawn(60_000, i), c.options)
			for _, name := range p.pack(c.name) {
				p.gives(want, "sql", "--table", "t="+p.url(name), "--workers", "5", "SELECT * FROM t")
			}
		})
	}
}

func TestJoinsOfTextAreExactWhileWorkersDie(t *testing.T) {
	for i, c := range []struct{ how, plan, left, right string }{
		{"inner", "lookup", ".bgz", ".gz"}, {"full", "shuffle", "", ".bgz"}, {"left", "lookup", ".gz", ""}, {"anti", "shuffle", ".gz", ".gz"},
	} {
		t.Run(c.how, func(t *testing.T) {
			p := newPlace(t, i%2 == 0)
			left := p.export("l.csv", drawn(80_000, 7), "FORMAT csv")
			right := p.export("r.tsv", "SELECT 2 * i AS k, 'name ' || i AS name FROM range(40000) t(i)", "DELIMITER '\t'")
			_, _ = p.pack("l.csv"), p.pack("r.tsv")
			o := p.gives(fmt.Sprintf("SELECT * FROM (%s) %s JOIN (%s) USING (k)", left, c.how, right), append(p.dying(),
				"join", "--left", p.url("l.csv"+c.left), "--right", p.url("r.tsv"+c.right), "--on", "k", "--how", c.how, "--plan", c.plan, "--workers", "4", "--rounds", "4")...)
			if o.Replacements == 0 {
				t.Error("no worker was replaced")
			}
		})
	}
}

func TestQueriesOfText(t *testing.T) {
	p := newPlace(t, false)
	with := "WITH t AS (" + p.export("t.csv", drawn(100_000, 3), "FORMAT csv") + ") "
	p.pack("t.csv")
	for i, query := range []string{
		"SELECT count(*) AS n FROM t", "SELECT code, count(note) AS n, max(day) AS last FROM t WHERE x > 0 GROUP BY code", "SELECT id, note FROM t ORDER BY x DESC, id LIMIT 7",
		"SELECT count(*) AS n FROM (SELECT * FROM t LIMIT 5000)", "SELECT count(*) AS n FROM (SELECT * FROM t LIMIT 99999)", "SELECT a.id, b.code FROM t a JOIN t b ON a.k = b.id WHERE b.flag",
	} {
		p.gives(with+query, "sql", "--table", "t="+p.url("t.csv"+[]string{".gz", "", ".bgz"}[i%3]), "--workers", "3", query)
	}
}

func TestManyFilesAreOneTable(t *testing.T) {
	p := newPlace(t, true)
	p.write("d/lab=a/1.csv", []byte("k,x\n1,5\n"))
	p.write("d/lab=a/2.csv", []byte("k,x\n"))
	p.write("d/lab=b/1.tsv.gz", texttest.Bgzip(9, []byte("X\tk\tnote\n1.5\t2\tnew\n")))
	p.write("d/lab=b/1.tsv.gz.tbi", []byte("an index"))
	p.write("d/README.txt", []byte("about it"))
	const all = "SELECT * FROM (VALUES (1::BIGINT, 5::DOUBLE, NULL, 'a'), (2, 1.5, 'new', 'b'))"
	query := func(table string) []string {
		return []string{"sql", "--table", "t=" + table, "--workers", "2", "SELECT * FROM t"}
	}
	p.gives(all, query(p.url("d"))...)
	p.gives("SELECT '1', 5::BIGINT, 'a'", query(p.url("d/*/*.csv#types=k:string"))...)
	p.write("list", []byte("#columns\tx:double\tk:string\tz:date\n"+p.url("d/lab=a/1.csv")+"\n"))
	p.gives("SELECT 5::DOUBLE, '1', NULL::DATE", query("@"+p.path("list#header=true"))...)
	for name, words := range map[string]string{"1 (1).csv": "is a copy of", "1.csv.gz": "compressed copy", "3.csv.zst": "is not in the format", "3.csv.part": "unfinished"} {
		p.write("d/lab=a/"+name, p.read("d/lab=a/1.csv"))
		p.fails(words, query(p.url("d"))...)
		p.remove("d/lab=a/" + name)
	}
}

func TestNoFileIsLeftOutOrCountedTwiceByItsName(t *testing.T) {
	const row, object = "k\n1\n", `{"k": 1}` + "\n"
	for _, c := range []struct {
		table string
		files map[string]string
		words string // or else it has two rows
	}{
		{"d/night*.txt*", map[string]string{"night1.txt.gz": row, "night2.txt": row}, ""},
		{"d", map[string]string{"night1.json.gz": object, "night2.json": object, "README.json": "about it"}, ""},
		{"d", map[string]string{"e-0.json.gz": object, "e-1.json.gz": object, "manifest.json": object}, ""},
		{"d", map[string]string{"a.txt.gz": row, "b.txt": row}, "such as *.txt* for both"},
		{"d/*.txt*", map[string]string{"a.txt.gz": row, "b.txt": row}, ""},
		{"d/*.txt", map[string]string{"a.txt": row, "changelog.txt": row, "README.txt": row}, ""},
		{"d#format=csv", map[string]string{"a": row, "b.dat": row, "README.md": "about\nit\n"}, ""},
		{"d", map[string]string{"part-00000.json": object, "part-00001.json": object, "_SUCCESS": ""}, ""},
		{"d/*.csv", map[string]string{"part-00000.csv": "", "part-00001.csv": "1\n1\n", "_SUCCESS": ""}, ""},
		{"d", map[string]string{"a.csv.gz": row, "a.csv.bgz": row}, "compressed copy"},
		{"d", map[string]string{"a.CSV": row, "a.CSV.GZ": row}, "compressed copy"},
		{"d", map[string]string{"a.csv": row, "b.csv.lzo": row}, "is not in the format"},
		{"d", map[string]string{"a.json": object}, "#format=jsonl"},
	} {
		t.Run(c.table, func(t *testing.T) {
			p := newPlace(t, false)
			for name, text := range c.files {
				data := []byte(text)
				if strings.HasSuffix(strings.ToLower(name), "gz") {
					data = texttest.Bgzip(99, data)
				}
				p.write("d/"+name, data)
			}
			if query := []string{"sql", "--table", "t=" + p.url(c.table), "--workers", "1", "SELECT * FROM t"}; c.words == "" {
				p.gives("SELECT 1::BIGINT FROM range(2)", query...)
			} else {
				p.fails(c.words, query...)
			}
		})
	}
}

func TestALimitGivesNoRowsOfADamagedGzipFile(t *testing.T) {
	p := newPlace(t, false)
	p.export("t.csv", "SELECT i, md5(i::VARCHAR) AS hash FROM range(200000) t(i)", "FORMAT csv")
	packed := texttest.Gzip(1<<16, p.read("t.csv"))
	packed[len(packed)-8]++ // Its checksum is now that of other text.
	p.write("t.csv.gz", packed)
	p.fails("it is damaged", "sql", "--table", "t="+p.url("t.csv.gz"), "--workers", "2", "SELECT * FROM t LIMIT 5")
}

func TestBadInputFailsTheJobWithItsPlace(t *testing.T) {
	p := newPlace(t, false)
	rows := strings.Repeat("1,2\n", 150_000)
	whole := []byte("a,b\n" + rows + rows)
	gzip, bgzip := texttest.Gzip(1<<20, whole), texttest.Bgzip(60_000, whole)
	for name, c := range map[string]struct {
		data  []byte
		words string
	}{
		"late.csv":    {[]byte("a,b\n" + rows[:300_000] + "1.5,2\n" + rows + rows + rows + rows), `late.csv, line 75002: column "a" has the value "1.5"`},
		"short.csv":   {append(whole, "1"...), "short.csv, line 300002: the row has 1 of 2 cells"},
		"cut.csv.gz":  {gzip[:len(gzip)-3], "cut.csv.gz, byte " + fmt.Sprint(len(gzip)-3) + ": it is cut short"},
		"last.csv.gz": {bgzip[:len(bgzip)-len(texttest.LastBlock)], "it lacks the last block"},
	} {
		p.write(name, c.data)
		p.fails(c.words, "sql", "--table", "t="+p.url(name), "--workers", "3", "SELECT sum(a) FROM t")
	}
}

// The rows are estimated from the first, which here are 200 times as long as the rest, or as short.
func TestAnEstimateThatIsFarOffCostsOnlyTime(t *testing.T) {
	for name, length := range map[string]string{"long-first": "CASE WHEN i < 9000 THEN 2000 ELSE 1 END FROM range(2000000)", "short-first": "CASE WHEN i < 25000 THEN 1 ELSE 2000 END FROM range(45000)"} {
		t.Run(name, func(t *testing.T) {
			p := newPlace(t, false)
			left := p.export("l.csv", "SELECT i AS k, repeat('x', n) AS pad FROM (SELECT i, "+strings.Replace(length, " FROM", " AS n FROM", 1)+" t(i))", "FORMAT csv")
			right := p.export("r.csv", "SELECT 3 * i AS k, i AS v FROM range(30000) t(i)", "FORMAT csv")
			for _, sides := range [][4]string{{"l.csv", "r.csv", left, right}, {"r.csv", "l.csv", right, left}} {
				o := p.gives(fmt.Sprintf("SELECT * FROM (%s) JOIN (%s) USING (k)", sides[2], sides[3]),
					"join", "--left", p.url(sides[0]), "--right", p.url(sides[1]), "--on", "k", "--workers", "2", "--memory", "256MiB")
				if o.Replacements > 0 {
					t.Errorf("%d workers were replaced", o.Replacements)
				}
			}
		})
	}
}

func TestWorkersLeaveEachOtherBookmarksInAGzipFileUntilTheJobEnds(t *testing.T) {
	p := newPlace(t, false)
	want := p.export("t.csv", "SELECT i, md5(i::VARCHAR) AS hash FROM range(400000) t(i)", "FORMAT csv")
	whole := texttest.Gzip(1<<16, p.read("t.csv"))
	job := []string{"sql", "--table", "t=" + p.url("t.csv.gz"), "--workers", "2", "--rounds", "3", "SELECT * FROM t"}
	bookmarks := func() int {
		found, err := filepath.Glob(p.path("out/_lockstep/*/state/hints/*/*"))
		p.must(err)
		return len(found)
	}
	p.write("t.csv.gz", whole[:len(whole)-1])
	if p.fails("it is cut short", job...); bookmarks() == 0 {
		t.Error("the rounds before the last have left none")
	}
	p.write("t.csv.gz", whole)
	if p.gives(want, append(p.dying(), job...)...); bookmarks() > 0 {
		t.Error("a finished job has left some")
	}
}

func TestAFilterLeavesOutTheFilesOfOtherPartitions(t *testing.T) {
	p := newPlace(t, false)
	p.write("d/n=1/a.csv", []byte("k,x\n1,1.5\n2,\n"))
	p.write("d/n=__HIVE_DEFAULT_PARTITION__/a.csv", []byte("k,x\n3,2.5\n"))
	cut := texttest.Gzip(1<<16, []byte("k,x\n"+strings.Repeat("4,1\n", 500_000)))
	p.write("d/n=2/cut.csv.gz", cut[:len(cut)-1])
	p.write("r.csv", []byte("k\n1\n2\n3\n4\n"))
	for where, keys := range map[string]string{"n < 2 AND x > 1": "[1]", "n IS NULL": "[3]", "n = 1 AND x IS NULL": "[2]", "n = 7": "[]"} {
		want := "SELECT unnest(" + keys + "::BIGINT[])"
		p.gives(want, "sql", "--table", "t="+p.url("d"), "--workers", "1", "SELECT k FROM t WHERE "+where)
		p.gives(want, "join", "--left", p.url("d"), "--right", p.url("r.csv"), "--on", "k", "--workers", "1", "--left-columns", "k", "--left-where", where)
	}
	p.fails("it is cut short", "sql", "--table", "t="+p.url("d"), "--workers", "1", "SELECT k FROM t WHERE n = 1 OR x > 9")
}
