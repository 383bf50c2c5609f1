package text

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"lockstep/internal/data/text/texttest"
)

// drawCSV returns a file and its rows. Its values are made of some parts, which may look like rows themselves.
func drawCSV(r *rand.Rand, rows int, parts ...string) (text []byte, want []string) {
	text = []byte("n,a,b\n")
	for n := range rows {
		row := fmt.Sprint(n)
		text = append(text, row...)
		for range 2 {
			var value string
			for range 1 + r.IntN(4) {
				value += parts[r.IntN(len(parts))]
			}
			if row += "|" + value; strings.ContainsAny(value, "\",\r\n") {
				value = `"` + strings.ReplaceAll(value, `"`, `""`) + `"`
			}
			text = append(text, ","+value...)
		}
		text, want = append(text, "\r\n"[r.IntN(2):]...), append(want, row)
	}
	return text, want
}

func TestEveryCutGivesEachRowOnce(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for _, parts := range [][]string{{"x", "é"}, {"x", "\n", ",", `"`, "\r\n"}, {"\n"}, {"\n7,a,b\n", "x"}, {"\n7,a,", ",\n", "\n7,"}} {
		text, want := drawCSV(r, 70, parts...)
		for suffix, pack := range texttest.Packings(37) {
			for _, place := range []string{"", "s3://"} {
				table := must(inspect(place+"t.csv"+suffix, pack(text)))
				layout := table.Files[0].Layout
				layout.Positions = table.stored[0].Object.Size
				if layout.Packing != Plain { // As if the sample had not gone beyond the header.
					layout.Body = 30
				}
				for _, ranges := range []int64{1, 2, 7, 60, layout.Positions / int64(1+len(place)+len(suffix))} {
					if got, err := table.rows(ranges); err != nil || !slices.Equal(got, want) {
						t.Fatalf("%q as %q in %d ranges gives %d rows of %d: %v", parts, suffix, ranges, len(got), len(want), err)
					}
				}
			}
		}
	}
}

func TestALateValueOfManyLinesThatLookLikeRowsIsOneValue(t *testing.T) {
	rows, inner := strings.Repeat("1,x\n", 30_000), strings.Repeat("2,y\n", 100_000)
	for suffix, pack := range texttest.Packings(60_000) {
		got, err := must(inspect("t.csv"+suffix, pack([]byte("a,b\n"+rows+"3,\"\n"+inner+"\"\n"+rows)))).rows(9)
		if err != nil || len(got) != 60_001 || got[30_000] != "3|\n"+inner {
			t.Errorf("%q gives %d rows: %v", suffix, len(got), err)
		}
	}
}

// The reader of the second range sees no quote within the limit, and takes the value's lines for rows.
func TestAValueTooLongToBeSeenFromACutFailsTheRangeBefore(t *testing.T) {
	rows := strings.Repeat("1,x\n", 30_000)
	table := must(inspect("t.csv", []byte("a,b\n"+rows+"3,\"\n"+strings.Repeat("2,y\n", longestQuoted)+"4,z\"\n")))
	f := must(table.open(0))
	if _, err := table.scan(f, 0, f.Positions/2); err == nil || !strings.Contains(err.Error(), "line 30002") {
		t.Error(err)
	}
}

// The row after the cut is short, so only the false reading of what follows is valid.
func TestARangeChecksWhereTheNextWillBegin(t *testing.T) {
	before := "a,b\n" + strings.Repeat("1,x\n", 30_000)
	table := must(inspect("t.csv#types=string", []byte(before+"2\n3,y\"\n4,z\n")))
	f := must(table.open(0))
	f.Body, f.Positions = 0, f.Object.Size
	cut := int64(len(before) - 1)
	if second, err := table.scan(f, cut, f.Positions); err != nil || len(second) != 1 {
		t.Fatalf("the second range is meant to be misled, but gives %q: %v", second, err)
	}
	if _, err := table.scan(f, 0, cut); err == nil || !strings.Contains(err.Error(), "line 30002") {
		t.Errorf("the first range gives %v", err)
	}
}

func TestDamageToACompressedFileNeverGivesOtherRows(t *testing.T) {
	text, want := drawCSV(rand.New(rand.NewPCG(2, 2)), 60, "x", "y\n")
	for _, whole := range [][]byte{texttest.Gzip(200, text), texttest.Bgzip(200, text)} {
		table := must(inspect("t.csv.gz", whole))
		table.Files[0].Body = 30
		for at := 2; at < len(whole); at++ {
			if got := describe("t.csv.gz", string(whole[:at])); !strings.HasPrefix(got, "error: t.csv.gz, byte ") {
				t.Fatalf("its first %d bytes give %.100s", at, got)
			}
			damaged := bytes.Clone(whole)
			damaged[at] ^= 1 << (at % 8)
			table.stored[0].Store = &inMemory{data: damaged} // beyond what Inspect has read
			if got, err := table.rows(5); err == nil && !slices.Equal(got, want) || err != nil && !errors.As(err, new(*Error)) {
				t.Fatalf("damage at byte %d gives %d rows: %v", at, len(got), err)
			}
		}
	}
}

func TestTheRangesOfAGzipFileInOrderInflateItOnce(t *testing.T) {
	r := rand.New(rand.NewPCG(3, 3))
	var text []byte
	for range 250_000 {
		text = fmt.Appendf(text, "%d\t%d\n", r.Int64(), r.Int64())
	}
	table := must(inspect("t.tsv.gz#quote=none", texttest.Gzip(50_000, text)))
	holder := table.stored[0].Store.(*inMemory)
	holder.read.Store(0)
	if rows := must(table.rows(8)); len(rows) != 250_000 || holder.read.Load() > int64(len(holder.data))*3/2 {
		t.Errorf("%d rows took %d bytes of %d", len(rows), holder.read.Load(), len(holder.data))
	}
}

// The decoder may hold more text at a block's end than one read takes.
func TestABlockOfGzipMayEndWithAnyLengthOfTextUnread(t *testing.T) {
	text, want := drawCSV(rand.New(rand.NewPCG(5, 5)), 20_000, "x", "y", "z")
	for _, block := range []int{20_000, 40_000, 60_000, 90_000} {
		table := must(inspect("t.csv.gz#quote=none", texttest.Gzip(block, text)))
		table.Files[0].Body = 30
		if got, err := table.rows(40); err != nil || !slices.Equal(got, want) {
			t.Errorf("blocks of %d bytes give %d rows of %d: %v", block, len(got), len(want), err)
		}
	}
}

// hints are a job's, by name.
type hints struct{ sync.Map }

func (h *hints) Put(_ context.Context, _, name string, data []byte) { h.Store(name, data) }

func (h *hints) Get(_ context.Context, _, name string) []byte {
	data, _ := h.Load(name)
	return data.([]byte)
}

func (h *hints) List(context.Context, string) (names []string) {
	for name := range h.Range {
		names = append(names, name.(string))
	}
	return names
}

func TestANewWorkerGoesOnInAGzipFileWhereAnotherHasBeen(t *testing.T) {
	r, job := rand.New(rand.NewPCG(4, 4)), new(hints)
	var text []byte
	for range 300_000 {
		text = fmt.Appendf(text, "%d\t%d\n", r.Int64(), r.Int64())
	}
	table := must(inspect("t.tsv.gz#quote=none", texttest.Gzip(50_000, text)))
	holder, positions := table.stored[0].Store.(*inMemory), table.Files[0].Positions
	table.stored[0].Hints = job
	lastThird := func() (rows []string, read int) {
		holder.read.Store(0)
		return must(table.scan(must(table.open(0)), positions*2/3, positions)), int(holder.read.Load())
	}
	first := must(table.scan(must(table.open(0)), 0, positions*2/3))
	rest, read := lastThird()
	if len(first)+len(rest) != 300_000 || read > len(holder.data)/2 {
		t.Errorf("%d and %d rows, the latter from %d bytes of %d", len(first), len(rest), read, len(holder.data))
	}
	for _, data := range job.Range {
		data.([]byte)[100]++
	}
	if again, _ := lastThird(); !slices.Equal(again, rest) {
		t.Error("a damaged bookmark gives other rows")
	}
}

func TestAFileIsSureToHaveItsFirstRows(t *testing.T) {
	text := []byte("a,b\n" + strings.Repeat("1,a long value at first\n", 30_000) + strings.Repeat("2,x\n", 900_000))
	for suffix, pack := range texttest.Packings(20_000) {
		table := must(inspect("t.csv"+suffix, pack(text)))
		if len(table.Files[0].Sure) == 0 {
			t.Errorf("%q is sure of nothing", suffix)
		}
		for _, p := range table.Files[0].Sure {
			if rows := must(table.scan(must(table.open(0)), 0, p.Positions)); int64(len(rows)) < p.Rows {
				t.Errorf("%q has %d rows in %+v", suffix, len(rows), p)
			}
		}
	}
}

// FuzzAnyTextGivesOneAnswerHoweverItIsCut also wants no panic, and no error but an Error from a scan.
func FuzzAnyTextGivesOneAnswerHoweverItIsCut(f *testing.F) {
	formats := strings.Split(sortedKeys(grammars), ", ")
	for format, text := range map[Format]string{
		CSV: "a,b\n1,\"x\n2,y\"\n3,\"\"\"\"\n", TSV: "#c\na\tb\n\n1.5\t2020-01-02 03:04\n", JSONLines: `{"a":[{"b":"\n"},null],"c":{}}` + "\n" + `{"a":[],"d":1e5}`,
		VCF: vcf("INFO/F/A/Float FORMAT/L/./Integer", " FORMAT a b", "1 5 . A C,T 1 q;s F=1,.;DB GT:L 0/1:1,2 .", "1 6 . A . . . . L . 3"),
		BED: tabs("track·a\n1 5 9 n 0 + 5 9 0 2 1,2, 0,2\n"), GTF: tabs("1 h e 1 9 . + 0 a·\"b\";·a·2;\n"), GFF3: tabs("1 h e 1 9 . + 0 a=%3B;a=c\n##FASTA\n>a\nAC\n"),
	} {
		f.Add(uint8(slices.Index(formats, string(format))), text)
	}
	f.Fuzz(func(t *testing.T, format uint8, text string) {
		table, err := inspect("t."+formats[int(format)%len(formats)], []byte(text))
		if err != nil || table.Files[0].Positions == 0 || len(table.Unreadable) > 0 {
			return
		}
		whole, wholeErr := table.rows(1)
		table.Files[0].Positions = int64(min(len(text), 200))
		cut, cutErr := table.rows(table.Files[0].Positions)
		if (wholeErr == nil) != (cutErr == nil) || !slices.Equal(whole, cut) || wholeErr != nil && !errors.As(wholeErr, new(*Error)) {
			t.Errorf("whole it gives %q (%v), and cut %q (%v)", whole, wholeErr, cut, cutErr)
		}
	})
}
