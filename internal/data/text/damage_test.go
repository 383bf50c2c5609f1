package text

import (
	"slices"
	"strings"
	"testing"

	"lockstep/internal/data/text/texttest"
)

func TestALastLineWithNoEndFailsWhereWritersEndIt(t *testing.T) {
	const cut = "the last line has no end, so the file seems cut short: copy it again, or if it is whole, add #lastline=whole"
	check(t, []example{
		{"t.bed", tabs("1 5 9\n1 300 45"), "error: line 2: " + cut},
		{"t.bed#lastline=whole", tabs("1 5 9\n1 30 45"), bed3 + " / 1|5|9 / 1|30|45"},
		{"t.bed", tabs(strings.Repeat("1 5 9\n", 50_000) + "1 300 45"), "error: line 50001: " + cut},
		{"t.vcf", strings.TrimSuffix(vcf("", "", "1 5 . A . . . DP=56"), "\n"), "error: line 3: " + cut},
		{"t.vcf", strings.TrimSuffix(vcf("", " FORMAT a"), "\n"), "error: line 2: " + cut},
		{"t.gtf", tabs("1 h exon 1 9 . + 0 level·2"), "error: line 1: " + cut},
		{"t.gff3", tabs("c . CDS 1 9 . - 2 ID=a"), "error: line 1: " + cut},
	})
}

func TestCSVThatStopsInALineAtTheEndOfABlockIsCut(t *testing.T) {
	const cut = "the last line has no end, so the file seems cut short"
	whole := "k,depth\n" + strings.Repeat("1,\"x\"\n", 3) + strings.Repeat("2,5678\n", 60_000)
	for _, size := range []int{3 * diskBlock, 101 * diskBlock} {
		for name, want := range map[string]bool{"t.csv": true, "t.csv#lastline=whole": false} {
			if got := describe(name, whole[:size]); strings.Contains(got, cut) != want {
				t.Errorf("%s of %d bytes gives %.200s", name, size, got)
			}
		}
	}
	block := whole[:3*diskBlock]
	if got := describe("t.csv", "k,depth\n1,2\n", block); !strings.Contains(got, cut) {
		t.Errorf("beside a file that ends its line: %.200s", got)
	}
	for i, sound := range [][]string{{block + "8"}, {block[:len(block)-1] + "\n"}, {"k,depth\n1,2", block}} {
		if got := describe("t.csv", sound...); !strings.HasPrefix(got, "k:int64 depth:string / ") {
			t.Errorf("table %d gives %.200s", i, got)
		}
	}
}

func TestAHoleOfZerosFails(t *testing.T) {
	const damaged = "it has zero bytes in place of text"
	rows, hole := strings.Repeat("1,x\n", 30_000), strings.Repeat("\x00", 512)
	check(t, []example{
		{"t.csv", "a,b\n" + rows + "2,y" + hole + "y\n" + rows, "error: line 30002: " + damaged},
		{"t.csv#comment=#", "a,b\n" + rows + "#" + hole + "y\n" + rows, "error: line 30002: " + damaged},
		{"t.csv", "a,b\n" + rows + "2,y\x00", "error: line 30002: " + damaged},
	})
	records := slices.Repeat([]string{"1 5 . A . . . . GT 0"}, 5000)
	records[4000] += hole
	table := must(inspect("t.vcf", []byte(vcf("", " FORMAT a", records[:3000]...))))
	text := []byte(vcf("", " FORMAT a", records...))
	table.stored[0].Store, table.stored[0].Object.Size = &inMemory{data: text}, int64(len(text))
	if _, err := table.scan(must(table.open(0)), 0, table.Files[0].Positions, 0); err == nil || !strings.Contains(err.Error(), damaged) {
		t.Errorf("its sites give %v", err)
	}
}

func TestACompressedFileWithNoBytesIsCutShort(t *testing.T) {
	check(t, []example{{"t.bed.gz", "", "error: it is cut short"}, {"t.jsonl.BGZ", `{"a":1}` + "\f", "error: it is cut short"}})
}

func TestAFlawInADamagedGzipFileIsBlamedOnTheDamage(t *testing.T) {
	packed := texttest.Gzip(1<<16, []byte("a,b\n1\n"+strings.Repeat("1,x\n", 300_000)))
	packed[len(packed)-gzipTrailer]++
	if got := describe("t.csv.gz", string(packed)); !strings.Contains(got, "it is damaged") {
		t.Errorf("%.200s", got)
	}
}

func TestAColumnThatIsNotReadMayBeInAnotherEncoding(t *testing.T) {
	table := must(inspect("t.csv", []byte("a,b,c\n1,é,caf\xe9\n")))
	f := must(table.open(0))
	if rows, err := table.scan(f, 0, 1, 0, 1); err != nil || !slices.Equal(rows, []string{"1|é"}) {
		t.Error(rows, err)
	}
	if _, err := table.scan(f, 0, 1, 2); err == nil || !strings.Contains(err.Error(), "not UTF-8") {
		t.Error(err)
	}
}
