package text

import (
	"cmp"
	"encoding/csv"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"unicode/utf8"
)

func TestAFileAsPeopleSaveItGivesWhatACleanOneDoes(t *testing.T) {
	var examples []example
	for _, text := range []string{
		"a,b\n1,x\n2,y\n", "a,b\n1,x\n2,y", "\ufeffa,b\r\n1,x\r\n2,y\r\n", "a,b\r\r\n1,x\r\r\n2,y\r\r\n", "a,b\r1,x\r2,y\r", "a;b\n1;x\n2;y\n", "a\tb\n1\tx\n2\ty\n", "a|b\n1|x\n2|y\n",
		"\"a\",\"b\"\n\"1\",\"x\"\n2, \"y\" \n", " a , b\n 1,x\n2 ,y\n", "a,b\n1,x,\n2,y,\n", "\n\na,b\n\n1,x\n\r\n2,y\n\n\n", "a,b\n1,x\n  \n2,y\n", "sep=;\na;b\n1;x\n2;y\n",
		"# made on Monday, by us\n# it's \"new\na,b\n1,x\n2,y\n", "# one, two\na,b\n1,x\n2,y\n", "Report\na,b\n1,x\n2,y\n", "Report,\n,\na,b\n1,x\n2,y\n", "Report,\n\na,b\n1,x\n2,y\n",
	} {
		examples = append(examples, example{"t.csv", text, "a:int64 b:string / 1|x / 2|y"})
	}
	check(t, examples)
}

func TestWhatIsInDoubtNamesTheOptionThatSettlesIt(t *testing.T) {
	check(t, []example{
		{"t.csv", "Report,,\na,b,c\n1,2,3\n", "error: line 1: the first row has only one value, as a title does. If it is one, add #skip=1"},
		{"t.csv#skip=1", "Report,,\na,b,c\n1,2,3\n", "a:int64 b:int64 c:int64 / 1|2|3"},
		{"t.csv", "May 5, 2020\na,b,c\n1,2,3\n", "error: add #skip=1"},
		{"t.tsv", "a\tb\nr\t1\t2\ns\t3\t4\n", "error: add &names="},
		{"t.tsv#skip=1&names=row,a,b", "a\tb\nr\t1\t2\ns\t3\t4\n", "row:string a:int64 b:int64 / r|1|2 / s|3|4"},
		{"t.csv", "Who,,What,\na,b,c,d\n1,2,3,4\n", "error: line 1: the header seems to have two rows"},
		{"t.csv", "a,b\n1,\n,\n", "error: line 3: the row has only delimiters, as a spreadsheet's empty rows do: add #empty=skip"},
		{"t.csv#empty=skip", "a,b\n1,\n,\n", "a:int64 b:string / 1|~"},
		{"t.csv#empty=keep", "a,b\n1,\n,\n", "a:int64 b:string / 1|~ / ~|~"},
		{"t.csv", "a,b\n1,\n,2\n,\n", "a:int64 b:int64 / 1|~ / ~|2 / ~|~"},
		{"t.csv", "7\n1,2\n3,4\n", "error: add #header=false"},
		{"t.csv", "a,b\n1,2\n#note\n3,4\n", "error: line 3: the row has 1 of 2 cells: \"#note\". If it is a comment, add #comment=#"},
		{"t.csv#comment=#", "a,b\n1,2\n#it's \"a,\"note\n3,4\n", "a:int64 b:int64 / 1|2 / 3|4"},
		{"t.csv", "d\n01/02/2020\n", "error: add #dates=dmy"},
		{"t.csv#dates=mdy", "d\n01/02/2020\n", "d:date / 2020-01-02"},
		{"t.csv#types=d:string", "d\n01/02/2020\n", "d:string / 01/02/2020"},
		{"t.csv", "d,e\n01.02.2020,1/13/2020 3:04\n13.02.2020,\n", "d:date e:timestamp_ntz / 2020-02-01|2020-01-13T03:04:00 / 2020-02-13|~"},
		{"t.csv", "a,b\n1,\"x\"y\n", "error: add #quote=none"},
		{"t.csv#quote=none", "a,b\n1,\"x\"y\n", "a:int64 b:string / 1|\"x\"y"},
		{"t.csv", "a,b\n1,2\n\f3,4\n", "error: seems to have a header"},
		{"t.csv#header=false", "a,b\nc,d\n", "column0:string column1:string / a|b / c|d"},
		{"t.csv#header=true", "2019,2020\n1.5,2\n", "2019:double 2020:int64 / 1.5|2"},
		{"t.txt#delim=space&null=NA", "a b\nNA 1\n2 NA\n", "a:int64 b:int64 / ~|1 / 2|~"},
		{"t.csv#types=a:integer,b:decimal(4,2),string", "a,b,c\n+007,-1.5,1\n", "a:int32 b:decimal(4,2) c:string / 7|-150|1"},
		{"t.csv#types=z:int64", "a,b\n1,2\n", "error: the columns are \"a, b\""},
		{"t.csv#types=a:number", "a,b\n1,2\n", "error: there is no type \"number\""},
		{"t.csv#skip=1&spik=2", "a,b\n1,2\n", "error: there is no option \"spik\""},
	})
}

func TestCellsBecomeValues(t *testing.T) {
	check(t, []example{
		{"t.csv", "1,x\n2,y\n", "column0:int64 column1:string / 1|x / 2|y"},
		{"t.csv", "a,,a,A\n1,2,3,4\n", "a:int64 column1:int64 a_1:int64 A_2:int64 / 1|2|3|4"},
		{"t.tsv", "##x\n#a\tb\n1\t2\n", "#a:int64 b:int64 / 1|2"},
		{"t.tsv", "name\nSmith, J\nRoe, R\n", "name:string / Smith, J / Roe, R"},
		{"t.tsv", "a\tb\n\"big\" one\t5\"\n", "a:string b:string / \"big\" one|5\""},
		{"t.csv", "a\n1\n\n2\n", "a:int64 / 1 / ~ / 2"},
		{"t.csv", "a,b\n", "a:string b:string"},
		{"t.csv", "a,b\n1,\"x\"\"\r\n,y\"\n,\"\"\n3,5\" d\n", "a:int64 b:string / 1|x\"\r\n,y / ~|~ / 3|5\" d"},
		{"t.csv", "a,b\n1,\"x\\\"y\\\\\"\n", "a:int64 b:string / 1|x\"y\\"},
		{"t.csv", "a,b\n1,'x,y'\n", "a:int64 b:string / 1|x,y"},
		{"t.csv", "a,b,c,d,e\n007,+5,0x1F,1e999,9007199254740993\n1,1,1,1,1.5\n", "a:string b:string c:string d:string e:string / 007|+5|0x1F|1e999|9007199254740993 / 1|1|1|1|1.5"},
		{"t.csv", "a,b,c\nT,-.5,-9223372036854775809\nno,nan,1\n", "a:boolean b:double c:decimal(38,0) / true|-0.5|ffffffffffffffff7fffffffffffffff / false|NaN|00000000000000000000000000000001"},
		{"t.csv", "a,b,c\n2020-02-29,3:04:05.5,2020-01-02T03:04:05-01:30\n", "a:date b:time c:timestamp / 2020-02-29|1970-01-01T03:04:05.5|2020-01-02T04:34:05"},
		{"t.csv", "a,b\n2021-02-29,2020-01-02 03:04:05.0000001\n", "a:string b:string / 2021-02-29|2020-01-02 03:04:05.0000001"},
		{"t.csv", "a,b\n1,\n\fB;c;a\n2;x;1.5\n", "a:double b:int64 c:string / 1|~|~ / 1.5|2|x"},
	})
}

func TestAValueIsANumberOnlyIfItIsSpeltAsOne(t *testing.T) {
	check(t, []example{
		{"t.csv", "a,b,c,d\n1_12345,1e-400,0e-400,1_0.5\n", "a:string b:string c:double d:string / 1_12345|1e-400|0|1_0.5"},
		{"t.csv#types=a:double", "a\n1_0\n", `error: column "a" has the value "1_0"`},
		{"t.csv#types=a:float", "a\n1_0\n", `error: column "a" has the value "1_0"`},
		{"t.csv#types=a:double", "a\n1e-400\n-Infinity\n", "a:double / 0 / -Inf"},
		{"t.vcf", vcf("", "", "1 5 . A . 1_0 . ."), `error: column "qual" has the value "1_0"`},
	})
}

func TestNamesAreLaidOverTheHeaders(t *testing.T) {
	check(t, []example{{"t.csv#names=s", "id,age,kg\na,31,70\n\fid,kg,age\nb,80,42\n", "s:string age:int64 kg:int64 / a|31|70 / b|42|80"}})
}

func TestBadInputNamesItsPlace(t *testing.T) {
	rows := "a,b\n" + strings.Repeat("1,2.5\n", 100_000)
	late := func(row string) string { return rows + row + strings.Repeat(rows[4:], 3) }
	check(t, []example{
		{"t.csv", late("1.5,2\n"), `error: t.csv, line 100002: column "a" has the value "1.5", which does not fit its type, int64: add #types=a:double`},
		{"t.csv", late("007,2\n"), `error: line 100002: column "a" has the value "007", which does not fit its type, int64: add #types=a:string`},
		{"t.csv", late("1,9007199254740993\n"), `error: line 100002: column "b"`},
		{"t.csv", late("1\n"), "error: line 100002: the row has 1 of 2 cells"},
		{"t.csv", late("1,2,3\n"), "error: line 100002: the row has more cells"},
		{"t.csv", late("1,\"2\n"), "error: line 100002: a quote is not closed"},
		{"t.csv", late("1,\xe9\n"), "error: line 100002: the text is not UTF-8"},
		{"t.csv", "a,b\n1,2\n3\n", "error: line 3: the row has 1 of 2 cells"},
		{"t.csv", "a,b\n3\n", "error: line 2: the row has 1 of 2 cells"},
		{"t.csv", "a,b\n1,\"x\n", "error: line 2: a quote is not closed"},
		{"t.csv#types=a:int8", "a\n128\n", "error: line 2"},
		{"t.csv#types=a:decimal(3,1)", "a\n1.25\n", "error: line 2"},
		{"t.csv", strings.Repeat(",", 1<<20), "error: line 1: the row has more than 100000 cells"},
		{"t.csv", "", "error: it is empty"},
		{"t.csv", "\n\n", "error: it is empty"},
		{"t.csv", "\xff\xfea\x00", "error: UTF-16"},
		{"t.csv", "a,b\n1,\"" + strings.Repeat("x\n", longestQuoted) + "\"\n", "error: not within 2 MiB"},
		{"t.csv", "a,b\n" + strings.Repeat("x", LongestRow+1), "error: line 2: the row is longer than 64 MiB"},
	})
}

func TestOddValuesAtTheEndOfASortedFileDecideItsTypes(t *testing.T) {
	got := describe("t.csv", "chrom,note\n"+strings.Repeat("1,\n", 100_000)+"X,5\n")
	if !strings.HasPrefix(got, "chrom:string note:string / 1|~") || !strings.HasSuffix(got, "/ X|5") {
		t.Errorf("%.200s", got)
	}
}

func TestADoubleIsTheNearest(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for range 200_000 {
		text := strconv.FormatFloat(r.NormFloat64()*math.Pow(10, float64(r.IntN(24)-12)), "fe"[r.IntN(2)], r.IntN(18), 64)
		if got, ok := parseFloat([]byte(text), false); !ok || math.Float64bits(got) != math.Float64bits(must(strconv.ParseFloat(text, 64))) {
			t.Fatalf("%s is read as %v (%v)", text, got, ok)
		}
	}
}

// The library changes CRLF within quotes, and knows no NULL, so neither is compared.
func FuzzWhatTheStandardLibraryReadsGivesItsCells(f *testing.F) {
	f.Add("a,\"b\"\"\n,\",\n\n1,,\"\"\n")
	f.Fuzz(func(t *testing.T, text string) {
		records, err := csv.NewReader(strings.NewReader(text)).ReadAll()
		if err != nil || len(records) == 0 || len(records[0]) < 2 || !utf8.ValidString(text) || strings.ContainsAny(text, "\r\x00\\\ufeff") || strings.HasPrefix(text, "BZh") {
			return
		}
		var want []string
		for _, cells := range records {
			for i := range cells {
				cells[i] = cmp.Or(cells[i], "~")
			}
			want = append(want, strings.Join(cells, "|"))
		}
		table, err := inspect("t.csv#delim=,&quote=\"&header=false&skip=0&empty=keep&types=string", []byte(text))
		if err != nil {
			t.Fatal(err)
		}
		if got, err := table.rows(3); err != nil || !slices.Equal(got, want) {
			t.Errorf("%q gives %q, not %q: %v", text, got, want, err)
		}
	})
}
