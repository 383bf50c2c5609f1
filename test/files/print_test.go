package files

import (
	"strings"
	"testing"

	"lockstep/test/command"
	"lockstep/test/duck"
)

func (p place) printed(table, format, query string) command.Result {
	return command.Run(p, nil, "sql", "--workers", "1", "--table", "t="+p.url(table), "--format", format, query)
}

func TestTimesWithAZoneAndIntervalsArePrintedAsDuckDBSpellsThem(t *testing.T) {
	p := newPlace(t, false)
	p.export("t.parquet", "SELECT TIMETZ '09:30:00.5+00' AS a, [INTERVAL 3 DAY, INTERVAL '14 months 1 day 25:00:01.25', INTERVAL 0 DAY] AS b", "FORMAT parquet")
	const want = `{"a":"09:30:00.5+00","b":["3 days","1 year 2 months 1 day 25:00:01.25","00:00:00"]}` + "\n"
	if got := p.printed("t.parquet", "jsonl", "FROM t"); got.Stdout != want {
		t.Error(got)
	}
}

func TestWhatIsPrintedIsReadBackAsItsRows(t *testing.T) {
	p := newPlace(t, false)
	for i, rows := range []string{
		`SELECT * FROM (VALUES (9::BIGINT, 'a\b'), (NULL, 'c' || chr(9) || chr(10)), (10, '\N'), (11, NULL)) v(depth, path)`,
		"SELECT unnest(['A|G', 'C|T']) AS gt",
	} {
		p.export("t.parquet", rows, "FORMAT parquet")
		for _, format := range []string{"csv", "tsv"} {
			name := string(rune('a'+i)) + "." + format
			p.write(name, []byte(p.printed("t.parquet", format, "FROM t").Stdout))
			p.gives("FROM "+duck.Quote(p.path("t.parquet")), "sql", "--workers", "1", "--table", "t="+p.url(name), "FROM t")
		}
	}
}

func TestATableTellsNULLFromTextThatLooksLikeIt(t *testing.T) {
	p := newPlace(t, false)
	p.write("t.csv", []byte("a\n1\n"))
	if got := p.printed("t.csv", "table", "SELECT unnest([NULL, 'NULL', '''NULL''']) AS a FROM t"); !strings.Contains(got.Stdout, "\nNULL\n'NULL'\n''NULL''\n") {
		t.Error(got)
	}
}

func TestMessagesEscapeTheControlCharactersOfAFile(t *testing.T) {
	const clearScreen, escaped = "\x1b[2J", `\u001b[2J`
	p := newPlace(t, false)
	p.write("d/t.csv", []byte("a,"+clearScreen+"\n1,2\n"))
	p.write("d/"+clearScreen+".md", nil)
	p.write("t.vcf", []byte("#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\n1\t5\t.\tA\t.\t.\t.\t"+clearScreen+"=1\n"))
	for _, got := range []command.Result{p.printed("d", "csv", "SELECT b FROM t"), p.printed("d", "csv", "SELECT a FROM t"), p.printed("t.vcf", "csv", "FROM t")} {
		if strings.Contains(got.Stderr, clearScreen) || !strings.Contains(got.Stderr, escaped) {
			t.Errorf("%q", got.Stderr)
		}
	}
}

func TestLinesAboveATableAreReported(t *testing.T) {
	p := newPlace(t, false)
	p.write("t.csv", []byte("# made today\nReport\na,b\n1,2\n"))
	if got := p.printed("t.csv", "csv", "FROM t"); got.Stdout != "a,b\n1,2\n" || !strings.Contains(got.Stderr, "t.csv: the title or comments above its table, up to line 2") {
		t.Error(got)
	}
}
