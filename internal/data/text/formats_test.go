package text

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"lockstep/internal/data/text/texttest"
)

// tabs has a tab for each space, and a space for each raised dot.
var tabs = strings.NewReplacer(" ", "\t", "·", " ").Replace

const vcfTypes = "chrom:string pos:int64 id:string ref:string alt[]:string qual:double filter[]:string "

func vcf(declared, samples string, records ...string) string {
	text := "##fileformat=VCFv4.2\n"
	for d := range strings.FieldsSeq(declared) {
		parts := strings.Split(d, "/")
		text += "##" + parts[0] + "=<ID=" + parts[1] + `,Description="a, \"b\" >, Type=Flag",Number=` + parts[2] + ",Type=" + parts[3] + ">\n"
	}
	return text + tabs("#CHROM POS ID REF ALT QUAL FILTER INFO"+samples+"\n"+strings.Join(append(records, ""), "\n"))
}

func TestAVCFRecordIsOneRow(t *testing.T) {
	const sites = "1 5 . A . . . "
	check(t, []example{
		{"t.vcf", vcf("INFO/N/1/Integer INFO/F/A/Float INFO/S/1/String INFO/B/0/Flag", "", "01 5 rs1;rs2 A C,<DEL> 1e2 q10;s5 F=0.1,.;S=a,b;B;N=+3", "X 0 . N . . PASS N=.;F=.", sites+"."),
			vcfTypes + "info.N:int64 info.F[]:double info.S:string info.B:boolean genotypes[].sample:string / 01|5|rs1;rs2|A|C;<DEL>|100|q10;s5|3|0.1;~|a,b|true|~~~" +
				" / X|0|~|N|~~~|~|PASS|~|~~~|~|false|~~~ / 1|5|~|A|~~~|~|~~~|~~|~~~~|~~|~~|~~~"},
		{"t.vcf", vcf("FORMAT/GT/1/String FORMAT/AD/R/Integer FORMAT/Q/1/Float", " FORMAT a b·c", sites+". GT:AD:Q 0/1:3,4:.5 ./.", sites+". Q:GT 1:. .:1|1"),
			vcfTypes + "info:which has only NULL genotypes[].sample:string genotypes[].GT:string genotypes[].AD[]:int32 genotypes[].Q:double" +
				" / 1|5|~|A|~~~|~|~~~|~|a;b c|0/1;./.|3,4;~~~|0.5;~ / 1|5|~|A|~~~|~|~~~|~|a;b c|~;1|1|~~~;~~~|1;~"},
		{"t.vcf", vcf("INFO/N/1/Integer INFO/n/1/String", " FORMAT a", sites+"N=1;n=x GT 1") + "\f" + vcf("INFO/N/./Float", " FORMAT b c", sites+"N=1.5,2 DP 7 8"),
			vcfTypes + "info.N[]:double info.n:string genotypes[].sample:string genotypes[].GT:string genotypes[].DP:int32" +
				" / 1|5|~|A|~~~|~|~~~|1|x|a|1|~ / 1|5|~|A|~~~|~|~~~|1.5;2|~|b;c|~;~|7;8"},
		{"t.vcf#types=info.X:int8[]", vcf("", "", sites+"X=1,2"), vcfTypes + "info.X[]:int8 genotypes[].sample:string / 1|5|~|A|~~~|~|~~~|1;2|~~~"},
		{"t.vcf", vcf("INFO/N/1/Integer", ""), vcfTypes + "info.N:int64 genotypes[].sample:string"},

		{"t.vcf", vcf("", "", sites+"X=1"), "error: line 3: the header does not declare the type of info.X: declare it, or add #types=info.X:string"},
		{"t.vcf", vcf("", " FORMAT a", sites+". X 1"), "error: line 3: the header does not declare the type of genotypes.X"},
		{"t.vcf", vcf("INFO/N/1/Integer", "", sites+"N=1.5"), `error: line 4: column "info.N" has the value "1.5"`},
		{"t.vcf", vcf("INFO/N/1/Integer", "", sites+"N=1;N=2"), "error: line 4: INFO has several values for N: add #types=info.N:int64[]"},
		{"t.vcf", vcf("", " FORMAT a", sites+". DP 3000000000"), "error: add #types=genotypes.DP:int64"},
		{"t.vcf", vcf("", " FORMAT a b", sites+". GT 1"), "error: line 3: the record has 10 cells, and the header 11"},
		{"t.vcf", vcf("", " FORMAT a", sites+". GT 1:2"), "error: line 3: a sample has more values"},
		{"t.vcf", vcf("", " FORMAT a a"), `error: line 2: the sample "a" comes twice`},
		{"t.vcf", vcf("INFO/N/1/Integer", "") + "\f" + vcf("INFO/N/0/Flag", ""), "error: info.N is declared both as a flag and as a value"},
		{"t.vcf", tabs(sites + ".\n"), "error: line 1: the header has no line that begins with #CHROM"},
		{"t.vcf#skip=1", vcf("", ""), `error: the format vcf has no option "skip"`},
	})
}

func TestAVCFThatHtslibReadsIsRead(t *testing.T) {
	const sites, row = "1 5 . A . . . ", " / 1|5|~|A|~~~|~|~~~|"
	const noSamples = " genotypes[].sample:string" + row
	check(t, []example{
		{"t.vcf", vcf("INFO/N/1/float", "", sites+"N=1.5"), vcfTypes + "info.N:string" + noSamples + "1.5|~~~"},
		{"t.vcf", vcf("INFO/N/1/Integer", "", sites+"N=1 "), vcfTypes + "info.N:int64" + noSamples + "1|~~~"},
		{"t.vcf", vcf("", " FORMAT a", sites+". DP 7 "), vcfTypes + "info:which has only NULL genotypes[].sample:string genotypes[].DP:int32" + row + "~|a|7"},
		{"t.vcf", vcf("INFO/G/./String INFO/S/1/String", "", sites+"G=a;S=x;G=a;S=y;G=b"), vcfTypes + "info.G[]:string info.S:string" + noSamples + "a;a;b|x,y|~~~"},
		{"t.vcf#types=info.N:int64[]", vcf("INFO/N/1/Integer", "", sites+"N=1;N=2"), vcfTypes + "info.N[]:int64" + noSamples + "1;2|~~~"},
		{"t.vcf", vcf("INFO/G/./String INFO/H/./String", "", sites+"G"), vcfTypes + "info.G[]:string info.H[]:string" + noSamples + "~~|~~~|~~~"},
	})
}

func TestFieldsOfAVCFThatAreNotWantedAreNotParsed(t *testing.T) {
	table := must(inspect("t.vcf", []byte(vcf("INFO/N/1/Integer INFO/M/1/Integer", " FORMAT a b", "1 x . A . x . N=x;M=2;X GT:DP:GQ 0:1:x 1:2"))))
	var leaves []int
	for i, leaf := range table.Schema.Leaves {
		if name := leaf.Path[len(leaf.Path)-1]; name == "M" || name == "DP" {
			leaves = append(leaves, i)
		}
	}
	if rows, err := table.scan(must(table.open(0)), 0, 1, leaves...); err != nil || !slices.Equal(rows, []string{"2|1;2"}) {
		t.Error(rows, err)
	}
}

const (
	gffTypes = "start:int64 end:int64 score:double strand:string "
	gff3     = "seqid:string source:string type:string " + gffTypes + "phase:int64 attributes[].key:string attributes[].value:string"
	gtf      = "seqname:string source:string feature:string " + gffTypes + "frame:int64 attributes[].key:string attributes[].value:string"
	bed3     = "chrom:string chromStart:int64 chromEnd:int64"
)

func TestFeaturesHaveTheColumnsOfTheirSpecifications(t *testing.T) {
	check(t, []example{
		{"t.bed", tabs("browser·position·1:1-9\ntrack·name=\"a·b\"\n#chrom start end\n01 5 9\n··\ntrack·name=c\ntracker 0 3\r\n"), bed3 + " / 01|5|9 / tracker|0|3"},
		{"t.bed", "chrom start  end name\n1  5 9 007\n", bed3 + " name:string / 1|5|9|007"},
		{"t.bed", "", bed3},
		{"t.bed", tabs("1 5 9 L1#a·\"b 0 . 5 9 0,0,0 2 1,2, 0,2 x\n"), bed3 + " name:string score:int64 strand:string thickStart:int64 thickEnd:int64 itemRgb:string blockCount:int64 " +
			"blockSizes[]:int64 blockStarts[]:int64 column12:string / 1|5|9|L1#a \"b|0|~|5|9|0,0,0|2|1;2|0;2|x"},
		{"t.bed#names=c,s,e,depth&types=depth:double", tabs("1 5 9 .5\n"), "c:string s:int64 e:int64 depth:double / 1|5|9|0.5"},
		{"t.bed", tabs("1 5 9\n1 5\n"), "error: line 2: the row has 2 of 3 cells"},
		{"t.bed", tabs("1 5 x\n"), `error: line 1: column "chromEnd" has the value "x"`},

		{"t.gtf", tabs("#!build·x\n1 h exon 1 9 . + 0 gene_id·\"g;1\";·tag·\"a\";·level·2;·tag·\"b\";·level·3;·tag·\"\";·#·note\n1 . gene 1 9 1.5 . . .\n"),
			gtf + " / 1|h|exon|1|9|~|+|0|gene_id;tag;level|g;1;a,b,;2,3 / 1|~|gene|1|9|1.5|~|~|~~|~~~"},
		{"t.gtf", tabs("1 h exon 1 9 . + 0 gene_id·\"g\n"), "error: line 1: the quotes of the attribute \"gene_id\" do not pair"},
		{"t.gtf", tabs("1 h exon 1 9 . + 0 ID=g\n"), "error: add #format=gff3"},
		{"t.gff", tabs("1 h exon 1 9 . + 0 gene_id·\"g\"\n"), "error: add #format=gtf"},
		{"t.gff3", tabs("##gff-version·3\nc%3E1 . CDS 1 9 . - 2 ID=a%3Bb%2;Parent=p,q;·Note=5%·%C3%A9;\n###\n##FASTA\n>c one\nACGT\nacgt*\n"),
			gff3 + " / c>1|~|CDS|1|9|~|-|2|ID;Parent;Note|a;b%2;p,q;5% é"},
		{"t.gff3", tabs("c . CDS 1 9 . - 2 .\nchrX\n"), "error: line 2: the row has 1 of 9 cells"},
	})
}

func TestOnlyTwoNamesMakeAHeaderOfBED(t *testing.T) {
	check(t, []example{
		{"t.bed", tabs("1   a\n1 5 9 b\n"), bed3 + " name:string / 1|~|~|a / 1|5|9|b"},
		{"t.bed", tabs("Report   \n1 5 9 b\n"), bed3 + " name:string / 1|5|9|b"},
		{"t.bed", tabs("1  \n1 5 9\n"), "error: line 1: the first row has no positions"},
		{"t.bed", tabs("1 NA NA\n1 5 9\n"), `error: line 1: column "chromStart" has the value "NA"`},
		{"t.bed", tabs("1 unplaced unplaced\n1 5 9\n"), `error: line 1: column "chromStart"`},
		{"t.bed", tabs("chr start_hg38 end_hg38\n1 5 9\n"), bed3 + " / 1|5|9"},
		{"t.bed", tabs("track name=a\ntrack 5 1e+05\n"), bed3 + " / track|5|100000"},
		{"t.bed", tabs("1 5 1.23457e+06\n"), `error: column "chromEnd" has the value "1.23457e+06"`},
	})
}

func TestAnAttributeOfGTFKeepsAllItsValues(t *testing.T) {
	const feature, row = "1 h exon 1 9 . + 0 ", gtf + " / 1|h|exon|1|9|~|+|0|"
	check(t, []example{
		{"t.gtf", tabs(feature + `x·"a"·"b";·y·"c","d",·"e";·z·"f"·w·"g"` + "\n"), row + "x;y;z;w|a,b;c,d,e;f;g"},
		{"t.gtf", tabs(feature + `product·"5"·UTR·x";` + "\n"), `error: the quotes of the attribute "product" do not pair`},
	})
}

func TestASequenceOnOneLineIsNotHeld(t *testing.T) {
	text := []byte(tabs("c . CDS 1 9 . - 2 ID=a\n##FASTA\n>c\n") + strings.Repeat("ACGT", LongestRow/4+1) + "\n>d\nAC")
	for _, ranges := range []int64{1, 3} {
		if rows, err := must(inspect("t.gff3", text)).rows(ranges); err != nil || len(rows) != 1 {
			t.Errorf("%d ranges give %q: %v", ranges, rows, err)
		}
	}
	long := strings.Repeat("ACGT", 1<<20)
	check(t, []example{{"t.gff3", tabs("c . CDS 1 9 . - 2 s=" + long + "\n"), gff3 + " / c|~|CDS|1|9|~|-|2|s|" + long}})
}

func TestStringsOfJSONKeepTheirText(t *testing.T) {
	dates := strings.Repeat(`{"v":"2024-01-05"}`+"\n", 60_000)
	check(t, []example{
		{"t.jsonl", `{"v":"2024.1.5","w":"1001/1/5","x":"1.13.2020","t":"10:30"}`, "v:string w:string x:string t:time / 2024.1.5|1001/1/5|1.13.2020|1970-01-01T10:30:00"},
		{"t.jsonl#dates=mdy", `{"x":"1/2/2020"}`, "x:date / 2020-01-02"},
		{"t.jsonl", dates[:len(dates)/2] + `{"v":"2024.1.5"}` + "\n" + dates + dates, `error: line 30001: column "v"`},
		{"t.jsonl", `{"s.x":1,"s":{"x":"a"}}` + "\n" + `{"s.x":"b"}`, `s.x:string s.x:string / 1|a / "b"|~~`},
	})
}

func TestObjectsWhoseKeysAreEachRareAreMaps(t *testing.T) {
	var text string
	for i := range 30 {
		text += fmt.Sprintf(`{"calls":{"S%d":{"G%d":1}}}`+"\n", i, i%20)
	}
	if got := describe("t.jsonl", text); !strings.HasPrefix(got, "calls[].key:string calls[].value[].key:string calls[].value[].value:int64 / S0|G0|1 / ") {
		t.Errorf("%.200s", got)
	}
}

func TestSequencesAfterFeaturesAreNoRowsWhereverTheFileIsCut(t *testing.T) {
	feature := tabs("c . CDS 1 9 . - 2 ID=a\n")
	for text, isValid := range map[string]bool{feature + feature + "##FASTA\n>c\nACGT\nACGT\n\nACGT\n": true, feature + "#\n\nchrX\n" + feature: false, "#\nchrX\n": false} {
		table := must(inspect("t.gff3", []byte(strings.Replace(text, "chrX", "#hrX", 1))))
		table.stored[0].Store = &inMemory{data: []byte(text)}
		table.Files[0].Positions = int64(len(text))
		for ranges := range int64(len(text)) {
			if rows, err := table.rows(1 + ranges); (err == nil) != isValid || isValid && len(rows) != 2 {
				t.Errorf("%q in %d ranges gives %q: %v", text, 1+ranges, rows, err)
			}
		}
	}
}

func TestALineOfJSONIsOneRow(t *testing.T) {
	many := strings.Repeat(`{"a":1,"s":{"x":[1]}}`+"\n", 60_000)
	late := func(line string) string { return many[:len(many)/2] + line + "\n" + many + many }
	check(t, []example{
		{"t.jsonl", `{"a":1,"b":"é\n\ud83d\ude00"}` + "\r\n \n" + `{ "c" : true , "\u0061" : 2.5 }` + "\nnull\n" + `{"a":NaN}`, "a:double b:string c:boolean / 1|é\n😀|~ / 2.5|~|true / ~|~|~ / NaN|~|~"},
		{"t.ndjson", `{"l":[[1,null],[],null],"s":{"x":[{"y":"5"}]}}` + "\n" + `{"l":[],"s":{}}`, "l[][]:int64 s.x[].y:string / 1,~;~~;~~~|5 / ~~~~|~~~~"},
		{"t.jsonl", `{"m":1,"n":null,"e":{},"d":"2020-01-02"}` + "\n" + `{"m": {"x": [1, "y"]}}`, `m:string n:string e[].key:string e[].value:string d:date / 1|~|~|~~|2020-01-02 / {"x":[1,"y"]}|~|~~|~~~|~`},
		{"t.jsonl#types=a:string,b:int32,s.y:json", `{"a":1,"b":"2","s":{"x":1}}`, "a:string b:int32 s.x:int64 s.y:string / 1|2|1|~"},
		{"t.jsonl", late(`{"a":1.5}`), `error: line 30001: column "a" has the value "1.5", which does not fit its type, int64: add #types=a:double`},
		{"t.jsonl", late(`{"a":"1"}`), `error: line 30001: column "a"`},
		{"t.jsonl", late(`{"s":5}`), `error: line 30001: column "s" has the value "5", unlike those that its type goes by: add #types=s:json`},
		{"t.jsonl", late(`{"s":{"y":5}}`), `error: line 30001: the key "s.y" is in none of the rows that the columns go by: add #types=s.y:json`},
		{"t.jsonl", `{"a":1,"a":2}`, "error: line 1: the key \"a\" comes twice"},
		{"t.jsonl", "{\"a\":1}\n{\"a\":", "error: line 2: the JSON is cut short"},
		{"t.jsonl", `{"a":1,}`, "error: line 1: the JSON is not valid"},
		{"t.jsonl", `{"a":01}`, "error: line 1: the JSON is not valid"},
		{"t.jsonl", `{"a":"\q"}`, "error: line 1: the JSON is not valid"},
		{"t.jsonl", `{"a":1} {"a":2}`, "error: line 1: each line must be one JSON object"},
		{"t.json", `[{"a":1}]`, "error: line 1: each line must be one JSON object"},
		{"t.jsonl", `{"a":` + strings.Repeat("[", 1<<20), "error: line 1: the JSON is nested more than 64 deep"},
		{"t.jsonl", "{}", "error: has no keys"},
	})
}

// Short counts take a quicker way than other values, and records take another if no sample is wanted.
func TestEachWayThroughAVCFGivesTheSame(t *testing.T) {
	r := rand.New(rand.NewPCG(5, 5))
	values := []string{"0", "7", "007", "12345678", "123456789", "-3", ".", "", "1,22", "1,.,3", ".,.", "4,", "0,1,2,3,4,5,6,7,8,9"}
	var records []string
	for pos := range 300 {
		record := fmt.Sprintf("1 %d . A . . . DP=%d DP:AD:GT", pos, pos)
		for range 700 {
			record += " " + strings.Join([]string{values[r.IntN(8)], values[r.IntN(len(values))], "0/1"}[:3-pos%2*r.IntN(3)], ":")
		}
		records = append(records, record)
	}
	samples := " FORMAT"
	for i := range 700 {
		samples += fmt.Sprint(" s", i)
	}
	text := []byte(vcf("", samples, records...))
	all := must(must(inspect("t.vcf", text)).rows(3))
	if wide := must(must(inspect("t.vcf#types=genotypes.DP:int64,genotypes.AD:int64[]", text)).rows(1)); !slices.Equal(all, wide) {
		t.Error("counts of 32 and of 64 bits differ")
	}
	for suffix, pack := range texttest.Packings(30_000) {
		table := must(inspect("t.vcf"+suffix, pack(text)))
		f, sites := must(table.open(0)), []string{}
		for part := range int64(5) {
			sites = append(sites, must(table.scan(f, part*f.Positions/5, (part+1)*f.Positions/5, 0, 1, 2, 3, 4, 5, 6, 7))...)
		}
		if !slices.EqualFunc(all, sites, func(row, site string) bool { return strings.HasPrefix(row, site+"|") }) {
			t.Errorf("%q gives other sites", suffix)
		}
	}
	for bad, want := range map[string]string{"DP=200\tDP:AD:GT\t": "line 203: the record has", "DP=x\tDP:AD:GT": `line 203: column "info.DP"`} {
		table := must(inspect("t.vcf", []byte(strings.Replace(string(text), "DP=200\tDP:AD:GT", bad, 1))))
		if _, err := table.scan(must(table.open(0)), 100, table.Files[0].Positions, 7); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want %s, not %v", want, err)
		}
	}
}

func TestTheKernelFindsTheCellsThatItsTwinDoes(t *testing.T) {
	r := rand.New(rand.NewPCG(6, 6))
	for range 2000 {
		text := make([]byte, 400)
		for i, kinds := 0, 2+r.IntN(40); i < len(text); i++ {
			text[i] = byte(r.IntN(kinds) * 128 / 3)
		}
		from := r.Int32N(399)
		part, got, want := extent{from, from + 1 + r.Int32N(400-from)}, make([]extent, 400), make([]extent, 400)
		n, next := findEnds(got, text, part, 3, 0, 42)
		if m, after := findEndsInGo(want, text, part, 3, 0, 42); n != m || next != after || !slices.Equal(got, want) {
			t.Fatalf("they differ on %v of %x", part, text)
		}
	}
}
