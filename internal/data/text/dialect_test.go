package text

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func TestAStrayQuoteDoesNotMakeOneColumn(t *testing.T) {
	check(t, []example{
		{"t.txt", "a\tb\n1\t\"big\" one\n", "a:int64 b:string / 1|\"big\" one"},
		{"t.csv", "a;b\n1;\"big\" one\n", "error: line 2: a quoted value has more text after its closing quote. If quotes are ordinary characters here, add #quote=none"},
		{"t.csv", "a;b\n1;x\n2;\"big", "error: line 3: a quote is not closed"},
		{"t.csv", "a;\"b\n1;x\n", "error: line 1: a quote is not closed"},
		{"t.tsv", "\"a\"\t\"b\"\n1\t\"x\"\n2\t\"bi", "error: line 3: a quote is not closed"},
		{"t.tsv", "a\tb\n1\t\"\n2\t\"\n", "error: quotes join lines that could each be a row"},
		{"t.tsv#quote=%22", "a\tb\n1\t\"\n2\t\"\n", "a:int64 b:string / 1|\n2\t"},
		{"t.csv", "\"Big\" report\na,b\n1,x\n", "a:int64 b:string / 1|x"},
	})
}

func TestALineWithAHashIsDroppedOnlyIfItIsNoHeader(t *testing.T) {
	const asks = "error: line 1: the line may be a comment, or begin the table. If it is a comment, add #skip=1 to the table's name, and otherwise #skip=0"
	check(t, []example{
		{"t.csv", "# chrom,pos\nX,5\n1,3\n", "# chrom:string pos:int64 / X|5 / 1|3"},
		{"t.csv", "# id,p\n1,NA\n2,0.5\n", "# id:int64 p:string / 1|NA / 2|0.5"},
		{"t.tsv", "#id\tsite\nS1\tliver\t\nS2\tlung\t\n", "#id:string site:string / S1|liver / S2|lung"},
		{"t.txt", "#id\tgenes\nS1\tA,B,C\nS2\tD,E,F\n", "#id:string genes:string / S1|A,B,C / S2|D,E,F"},
		{"t.txt", "# sample\nS1\nS2\n", asks},
		{"t.txt#skip=0", "# sample\nS1\nS2\n", "# sample:string / S1 / S2"},
		{"t.csv", "##id,site\nS1,liver\nS2,lung\n", asks},
		{"t.csv", "# one, two\nid,site\nS1,liver\n", asks},
		{"t.csv#skip=1", "# one, two\nid,site\nS1,liver\n", "id:string site:string / S1|liver"},
		{"t.csv#comment=#", "#a,b;c\n", "error: it is empty"},
		{"t.csv#header=false", "#a,\nb,1\nc,2\n", asks},
		{"t.csv#comment=#", "#id,site\nS1,liver\n#note\nS2,lung\n", "error: add #header=false&names="},
		{"t.csv#comment=#&header=false&names=id,site", "#id,site\nS1,liver\n#note\nS2,lung\n", "id:string site:string / S1|liver / S2|lung"},
	})
}

func TestALineWithOneCellIsDroppedOnlyIfItIsATitle(t *testing.T) {
	check(t, []example{
		{"t.csv", "gt\nA|G\nC|T\n", "error: If the file has one column, add #delim=tab"},
		{"t.csv", "gt\n0|1\n1|1\n", "error: If the file has one column, add #delim=tab"},
		{"t.csv#delim=tab", "gt\nA|G\nC|T\n", "gt:string / A|G / C|T"},
		{"t.tsv", "x\nr1\tA\nr2\tB\n", "error: add #skip=1 to the table's name. If it lacks a name, add &header=false&names="},
		{"t.tsv#skip=1&header=false&names=row,x", "x\nr1\tA\nr2\tB\n", "row:string x:string / r1|A / r2|B"},
		{"t.csv", "Report\n\na;b\nx;y\n", "a:string b:string / x|y"},
		{"t.tsv", "Report\na\tb\tc\nx\ty\tz\n", "a:string b:string c:string / x|y|z"},
	})
}

func TestRivalReadingsNameTheOptionThatDecides(t *testing.T) {
	check(t, []example{
		{"t.csv", "1,5;2,5\n3,5;4,5\n", "error: the rows may have 3 cells or 2, by their delimiter: add #delim=%2C to the table's name, or #delim=;"},
		{"t.csv#header=false", "s,case,12|7|30|4\n", "error: add #delim=| to the table's name, or #delim=%2C"},
		{"t.csv#header=false", "s,case,12;7;30;4\n", "error: add #delim=; to the table's name, or #delim=%2C"},
		{"t.csv", "1;a;2,5\n2;b;3,5\n", "column0:int64 column1:string column2:string / 1|a|2,5 / 2|b|3,5"},
		{"t.csv", "1,a;b\n2,c;d\n", "column0:int64 column1:string / 1|a;b / 2|c;d"},
		{"t.txt", "1\t5\ta,b\n2\t6\tc,d\n", "column0:int64 column1:int64 column2:string / 1|5|a,b / 2|6|c,d"},
		{"t.csv", "X,5\n1,3\n2,4\n", "error: line 1: the first row may be a header, but has numbers where the others do: add #header=false"},
		{"t.csv", "Ann,liver\nBo,lung\nCy,liver\n", "error: line 1: the first row may be a header, but is like the rows below it: add #header=false"},
		{"t.txt", "rs12\nrs345\nrs6\n", "error: add #header=false"},
		{"t.csv", "1,2\nX,NA\n2,4\n", "error: add #header=false"},
	})
}

func TestTheLineEndIsTheFirstOutsideQuotes(t *testing.T) {
	wide := strings.Repeat("n", 2*firstStep)
	check(t, []example{
		{"t.csv", "a,b\r1,\"x\ny\"\r2,z\r", "a:int64 b:string / 1|x\ny / 2|z"},
		{"t.csv", "\"a\nc\",b\r1,x\r", "a\nc:int64 b:string / 1|x"},
		{"t.csv", wide + ",b\r1,x\r", wide + ":int64 b:string / 1|x"},
		{"t.csv", "a,b\r1,x\r2,y\n", "error: some lines end in a carriage return, and others in a line feed"},
		{"t.bed", tabs("1 5 9\r1 6 9\n"), "error: some lines end in a carriage return"},
	})
}

func TestQuotesAndEscapesAreUndone(t *testing.T) {
	rows := func(n int) string { return strings.Repeat("1,\"a, b\"\n", n) }
	const escaped = `7,"say \"hi\", ok"` + "\n"
	for name, text := range map[string]string{"t.csv": rows(3000) + escaped, "u.csv": rows(50_000) + escaped, "t.csv#escape=backslash": rows(30_000) + escaped + rows(90_000)} {
		if got := describe(name, "a,b\n"+text); !strings.Contains(got, ` / 7|say "hi", ok`) {
			t.Errorf("%s gives %.200s", name, got)
		}
	}
	check(t, []example{
		{"t.csv", "a,b\n" + rows(30_000) + escaped + rows(90_000), "error: add #escape=backslash"},
		{"t.csv", "a,b\n1,'S1'\n2,'S2'\n", "a:int64 b:string / 1|S1 / 2|S2"},
		{"t.csv", "a,b\n1,'S1'\n2,x\n3,y\n", "a:int64 b:string / 1|'S1' / 2|x / 3|y"},
		{"t.tsv", "a\tb\n9\tx\\\\y\\tz\n\\N\t\\\\N\n", "a:int64 b:string / 9|x\\y\tz / ~|\\N"},
		{"t.tsv", "a\tb\n9\tC:\\data\\new\n\\N\t\\N\n", "a:int64 b:string / 9|C:\\data\\new / ~|~"},
		{"t.tsv#null=", "a\tb\n9\t\\N\n", "a:int64 b:string / 9|\\N"},
		{"t.tsv#quote=none&escape=backslash", "a\tb\n9\tx\\\\y\n", "a:int64 b:string / 9|x\\y"},
	})
}

func TestALateCellThatContradictsGuessedQuotesFails(t *testing.T) {
	late := func(first, row, odd string) string {
		return first + strings.Repeat(row, 30_000) + odd + strings.Repeat(row, 90_000)
	}
	const nulls, escapes, asks = "a\tb\n1\t\\N\n", "a\tb\n\\N\tx\\ny\n", "error: line 30003: the text has \\N as a database's dump does"
	check(t, []example{
		{"t.csv", late("a,b\n", "1,'007'\n", "2,\"x\"\n"), "error: line 30002: this value is in double quotes, which the first rows do not seem to use: add #quote=%22"},
		{"t.tsv", late(nulls, "1\tx\n", "2\t\"x\"\"y\"\n"), asks},
		{"t.tsv", late(nulls, "1\tx\n", "2\ta\\temp\n"), asks},
		{"t.tsv", late(escapes, "1\tx\n", "2\ta\\data\n"), asks},
		{"t.tsv", nulls + "2\tC:\\temp\n", "a:int64 b:string / 1|~ / 2|C:\\temp"},
		{"t.csv", "a,b\n1,'x'\n2,'y'\n3,'\"z\", w'\n", "a:int64 b:string / 1|x / 2|y / 3|\"z\", w"},
	})
	for option, want := range map[string]string{"#null=%5CN": `2|a\temp`, "#quote=none&escape=backslash": "2|a\temp"} {
		if got := describe("t.tsv"+option, late(nulls, "1\tx\n", "2\ta\\temp\n")); !strings.Contains(got, want) || !strings.Contains(got, "/ 1|~ /") {
			t.Errorf("%s gives %.200s", option, got)
		}
	}
}

func TestTextThatMayBeADumpWithNoNullInItsSampleAsks(t *testing.T) {
	const asks = "may be an escape, as in a database's dump or in what Lockstep prints. If it is, add #quote=none&escape=backslash to the table's name, and otherwise #escape=none"
	late := func(value string) string {
		return "a\tb\n" + strings.Repeat("1\tx\n", 30_000) + "2\t" + value + "\n" + strings.Repeat("1\tx\n", 90_000)
	}
	const ab, escaped = "a:int64 b:string / ", "a\tb\n1\tx\\\\y\\tz\n"
	check(t, []example{
		{"t.tsv", escaped, "error: " + asks},
		{"t.tsv", late(`x\ny`), "error: line 30002: a backslash in the value `x\\ny` " + asks},
		{"t.tsv", late(`\N`), "error: " + asks},
		{"t.tsv#quote=none&escape=backslash", escaped, ab + "1|x\\y\tz"},
		{"t.tsv#escape=none", escaped, ab + `1|x\\y\tz`},
		{"t.tsv#null=NA", escaped, ab + `1|x\\y\tz`},
		{"t.tsv", escaped + "2\tC=C\\Cl\n", ab + `1|x\\y\tz / 2|C=C\Cl`},
		{"t.tsv", escaped + "\fa\tb\n2\t\"q\"\n", ab + `1|x\\y\tz / 2|q`},
		{"t.csv", "a,b\n1,x\\ny\n", ab + `1|x\ny`},
	})
	for cell, value := range map[string]string{`C:\temp`: `C:\temp`, `\\host\share`: `\\host\share`, `"x\ny"`: `x\ny`} {
		if got := describe("t.tsv", late(cell)); !strings.Contains(got, "/ 2|"+value+" /") {
			t.Errorf("%s gives %.200s", cell, got)
		}
	}
	for _, own := range []string{`\\nas\runs\tumor.bam`, `data\normal.bam`, `\temp\run.vcf.gz`, `..\runs\`, `%TEMP%\run`, `{"a":"x\ny"}`} {
		check(t, []example{{"t.tsv", "a\tb\n1\t" + own + "\n", ab + "1|" + own}})
	}
	for _, printed := range []string{`\\\\nas\\runs`, `data\\normal.bam`, `\\temp\\run`, `a.txt\nb.txt`, `{"a":"x\\ny"}`, `{\n"a":1}`} {
		check(t, []example{{"t.tsv", "a\tb\n1\t" + printed + "\n", "error: " + asks}})
	}
	table := must(inspect("t.tsv", []byte(escaped)))
	if rows, err := table.scan(must(table.open(0)), 0, 1, 0); err != nil || len(rows) != 1 {
		t.Errorf("the other column gives %v, %v", rows, err)
	}
}

func TestTheFilesOfATableAreReadAlike(t *testing.T) {
	check(t, []example{
		{"t.csv", "a,b\n1,'x,y'\n\fa,b\n2,'z'\n3,\n4,\n", "a:int64 b:string / 1|x,y / 2|z / 3|~ / 4|~"},
		{"t.csv", "a,b\n1,\"x\\\"y\"\n\fa,b\n2,\"z\\\\\"\n", "a:int64 b:string / 1|x\"y / 2|z\\"},
		{"t.tsv", "a\tb\n\\N\tx\n\fa\tb\n2\tz\\\\\n", "a:int64 b:string / ~|x / 2|z\\"},
		{"t.csv", "a,b;c\n1,x\n\fa,b;c\n2;y\n", "error: seem to have different delimiters"},
		{"t.csv", "Ann,liver\nBo,lung\n\fCy,skin\nDi,bone\n", "error: have no name in common, so they may be no headers: add #header=false"},
		{"finished/t.csv", "\f1,5\n\f\f2,6\n", "column0:int64 column1:int64 / 1|5 / 2|6"},
		{"finished/t.csv", "\f", "error: it is empty"},
		{"t.csv", "\f1,5\n", "error: it is empty"},
	})
}

// A sheet is a drawn table, as some program saves it.
type sheet struct {
	header                 []string
	rows                   [][]string
	suffix, delimiter, end string
	quote, escape          string
	quotesAll              bool
}

func pick[T any](r *rand.Rand, from ...T) T { return from[r.IntN(len(from))] }

func drawSheet(r *rand.Rand) *sheet {
	s := &sheet{delimiter: pick(r, ",", ",", "\t", "\t", ";", "|"), end: pick(r, "\n", "\n", "\r\n", "\r"), quote: `"`, escape: pick(r, `"`, `\`), quotesAll: r.IntN(4) == 0}
	if s.suffix = pick(r, "csv", "txt"); s.delimiter == "\t" {
		s.suffix = pick(r, "tsv", "txt")
	}
	s.rows = make([][]string, 2+r.IntN(8))
	width := 1 + r.IntN(4)
	if width == 1 && s.suffix == "csv" { // Nothing else would show its delimiter.
		s.delimiter = ","
	}
	for i := range width {
		s.header = append(s.header, pick(r, "id", "site", "read depth")+fmt.Sprint(i))
		values := pick(r, []string{"1", "22", "305"}, []string{"1", "2", "X"}, []string{"0.5", "12", "NA"}, []string{"1_123", "11_23"}, []string{"liver", "left lung", "it's"},
			[]string{"A|G", "C|T"}, []string{"0|1", "1|1"}, []string{"A,B,C", "D,E,F"}, []string{"q10;s5", "PASS"}, []string{"plain", `say "hi"`, "two\nlines"})
		for n := range s.rows {
			s.rows[n] = append(s.rows[n], pick(r, values...))
		}
	}
	return s
}

func (s *sheet) line(cells []string) string {
	cells = slices.Clone(cells)
	for i, cell := range cells {
		if s.quotesAll && cell[0] != '#' || strings.ContainsAny(cell, s.delimiter+s.quote+"\n") {
			cells[i] = s.quote + strings.ReplaceAll(cell, s.quote, s.escape+s.quote) + s.quote
		}
	}
	return strings.Join(cells, s.delimiter) + s.end
}

func (s *sheet) text() string {
	text := s.line(s.header)
	for _, row := range s.rows {
		text += s.line(row)
	}
	return text
}

// flaws change a sheet, and return its text and how many lines of that lie above the table.
var flaws = []func(r *rand.Rand, s *sheet) (text string, above int){
	func(_ *rand.Rand, s *sheet) (string, int) { return s.text(), 0 },
	func(_ *rand.Rand, s *sheet) (string, int) { return "\ufeff" + strings.TrimSuffix(s.text(), s.end), 0 },
	func(r *rand.Rand, s *sheet) (string, int) { // The header begins like a comment.
		s.header[0] = pick(r, "#", "# ", "##") + "id" // Several words alone are one.
		return s.text(), 0
	},
	func(r *rand.Rand, s *sheet) (string, int) {
		return pick(r, "# made today", "# by us, today", "## v2; see a|b") + s.end + s.text(), 1
	},
	func(r *rand.Rand, s *sheet) (string, int) { // A title, which above one column could not be told from its name.
		if len(s.header) == 1 {
			return s.text(), 0
		}
		gap := r.IntN(2)
		return pick(r, "Report", "All samples") + strings.Repeat(s.end, 1+gap) + s.text(), 1 + gap
	},
	func(r *rand.Rand, s *sheet) (string, int) { // A quote that the writer did not escape.
		stray, row := pick(r, `"big" one`, `5" wide`), pick(r, s.rows...)
		cell := &row[r.IntN(len(row))]
		*cell, s.quotesAll = "STRAY", false
		text := s.text()
		*cell = stray
		return strings.Replace(text, "STRAY", stray, 1), 0
	},
	func(_ *rand.Rand, s *sheet) (string, int) { // It is cut within quotes.
		return s.text() + strings.Repeat("1"+s.delimiter, len(s.header)-1) + `"cu`, 0
	},
	func(_ *rand.Rand, s *sheet) (string, int) { return s.text() + strings.Repeat("\x00", 512), 0 },
}

func TestADrawnFileWithOneFlawGivesItsTableOrARefusal(t *testing.T) {
	const draws = 4000
	r, refused := rand.New(rand.NewPCG(7, 7)), make([]int, len(flaws))
	for i := range draws {
		s, flaw := drawSheet(r), i%len(flaws)
		text, above := flaws[flaw](r, s)
		table, err := inspect("t."+s.suffix+"#types=string", []byte(text))
		var got, want []string
		if err == nil {
			got, err = table.rows(1)
		}
		if err != nil {
			refused[flaw]++
			continue
		}
		for _, row := range s.rows {
			want = append(want, strings.Join(row, "|"))
		}
		var names []string
		for _, field := range table.Schema.Fields {
			names = append(names, field.Name)
		}
		if leftOut := table.Files[0].LeftOut(); !slices.Equal(got, want) || !slices.Equal(names, s.header) || leftOut != above {
			t.Errorf("t.%s with %q gives %q over %q, and reports %d lines", s.suffix, text, names, got, leftOut)
		}
	}
	// Only one column whose values have a delimiter leaves a doubt in a file with no flaw.
	if most := draws / len(flaws) / 10; refused[0] > most {
		t.Errorf("refused, by flaw: %v", refused)
	}
	t.Log(refused)
}
