package parquet

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	parquetgo "github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"

	"lockstep/internal/data/columnar"
	ct "lockstep/internal/data/columnar/columnartest"
	"lockstep/internal/data/columnar/mem"
	"lockstep/internal/data/columnar/safethrift"
)

func TestRandomTablesComeBackUnchanged(t *testing.T) {
	for i := range 30 {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			r := ct.Seeded(t)
			s := ct.RandomSchema(t, r)
			var batches []*columnar.Batch
			var want []string
			for range r.IntN(5) {
				b := ct.RandomBatch(r, s, r.IntN(1<<r.IntN(12)))
				batches, want = append(batches, b), append(want, ct.Spell(b)...)
			}
			data := write(t, s, WriteOptions{Codec: []Codec{Snappy, Zstd, Uncompressed}[i%3], GroupBytes: 1 << (15 + r.IntN(6))}, batches...)
			f := open(t, data)
			ct.Check(t, f.Schema.Differs(s))
			checkRanges(t, r, f, want)
			ct.SameRows(t, libraryRows(t, data), want)
		})
	}
}

func footer(t testing.TB, data []byte) *format.FileMetaData {
	f, err := parquetgo.OpenFile(bytes.NewReader(data), int64(len(data)))
	ct.Check(t, err)
	return f.Metadata()
}

func TestADictionaryIsUsedWhileItPays(t *testing.T) {
	s := columnar.Flat(columnar.Spec{Name: "few", Kind: columnar.Int, Width: 8}, columnar.Spec{Name: "unique", Kind: columnar.Int, Width: 8}, columnar.Spec{Name: "turning", Kind: columnar.Int, Width: 8})
	b := columnar.NewBatch(s)
	for i := range int64(100_000) {
		columnar.AppendValue(&b.Columns[0], i%100)
		columnar.AppendValue(&b.Columns[1], i)
		columnar.AppendValue(&b.Columns[2], max(i, 70_000))
	}
	data := write(t, s, WriteOptions{}, b)
	ct.SameRows(t, libraryRows(t, data), ct.Spell(b))
	for i, c := range footer(t, data).RowGroups[0].Columns {
		if has := c.MetaData.DictionaryPageOffset > 0; has != (i != 1) {
			t.Errorf("column %s has a dictionary: %v", s.Fields[i].Name, has)
		}
	}
	if got := footer(t, data).RowGroups[0].Columns[2].MetaData.Statistics; mem.View[int64](got.MinValue)[0] != 70_000 || mem.View[int64](got.MaxValue)[0] != 99_999 {
		t.Errorf("the bounds miss the dictionary or what follows it: %v", got)
	}
}

func TestBoundsFollowTheLogicalType(t *testing.T) {
	word := func(v uint64) string { return string(binary.LittleEndian.AppendUint64(nil, v)) }
	float := func(v float64) string { return word(math.Float64bits(v)) }
	const none = "no bound"
	for name, c := range map[string]struct {
		leaf            columnar.Leaf
		values          []string
		least, greatest string
	}{
		"signed":    {columnar.Leaf{Kind: columnar.Int, Physical: format.Int64, Width: 8}, []string{word(1), word(1 << 63)}, word(1 << 63), word(1)},
		"unsigned":  {columnar.Leaf{Kind: columnar.Uint, Physical: format.Int64, Width: 8}, []string{word(1), word(1 << 63)}, word(1), word(1 << 63)},
		"zero":      {columnar.Leaf{Kind: columnar.Float, Width: 8}, []string{float(0)}, word(1 << 63), float(0)},
		"NaN":       {columnar.Leaf{Kind: columnar.Float, Width: 8}, []string{float(1), float(math.NaN())}, none, none},
		"NaN first": {columnar.Leaf{Kind: columnar.Float, Width: 8}, []string{float(math.NaN()), float(1)}, none, none},
		"strings":   {columnar.Leaf{Kind: columnar.String}, []string{"é12345678a", "a\x00", "", "é12345678b"}, "", "é12345678b"},
		"long":      {columnar.Leaf{Kind: columnar.String}, []string{"a", strings.Repeat("b", 2*longestBound)}, none, none},
		"decimals":  {columnar.Leaf{Kind: columnar.Decimal}, []string{"\x7f", "\xff\x7f", "\x80", "\x00\x80", "\x00\x00\x01"}, "\xff\x7f", "\x00\x80"},
		"unordered": {columnar.Leaf{Kind: columnar.Other, Width: 12}, []string{"twelve bytes"}, none, none},
	} {
		var column columnar.Column
		var b bounds
		column.Reset(&c.leaf)
		for _, v := range c.values {
			column.AppendBytes([]byte(v))
		}
		b.add(&column)
		least, greatest := b.result(&c.leaf)
		if least == nil && greatest == nil {
			least, greatest = []byte(none), []byte(none)
		}
		if string(least) != c.least || string(greatest) != c.greatest {
			t.Errorf("%s: from %q to %q", name, least, greatest)
		}
	}
}

func TestRowGroupWritersShareOneFile(t *testing.T) {
	r := ct.Seeded(t)
	s := ct.RandomSchema(t, r)
	var out bytes.Buffer
	w, err := NewWriter(&out, s, WriteOptions{GroupBytes: 20_000})
	ct.Check(t, err)
	var want []string
	var running sync.WaitGroup
	for range 4 {
		b := ct.RandomBatch(r, s, 1000)
		want = append(want, ct.Spell(b)...)
		running.Go(func() {
			if err := w.NewRowGroupWriter().Write(b); err != nil {
				t.Error(err)
			}
		})
	}
	running.Wait()
	ct.Check(t, w.Close())
	if rows, size := w.Written(); rows != 4000 || size != int64(out.Len()) {
		t.Errorf("written: %d rows, %d of %d bytes", rows, size, out.Len())
	}
	ct.SameRows(t, slices.Sorted(slices.Values(libraryRows(t, out.Bytes()))), slices.Sorted(slices.Values(want)))
}

func TestRowGroupsStayNearTheirSize(t *testing.T) {
	r := ct.Seeded(t)
	s := columnar.Flat(columnar.Spec{Name: "n", Kind: columnar.Uint, Width: 8})
	b := columnar.NewBatch(s)
	for range 100_000 {
		columnar.AppendValue(&b.Columns[0], r.Uint64())
	}
	groups := open(t, write(t, s, WriteOptions{GroupBytes: 100_000}, b)).Groups
	for _, g := range groups[:len(groups)-1] {
		if g.Bytes < 75_000 || g.Bytes > 125_000 {
			t.Errorf("a row group of %d bytes", g.Bytes)
		}
	}
}

func TestAFailedWriteFailsTheFile(t *testing.T) {
	s := columnar.Flat(columnar.Spec{Name: "n", Kind: columnar.Int, Width: 8})
	in, out := io.Pipe()
	go func() { _, _ = io.CopyN(io.Discard, in, 10); in.CloseWithError(errStore) }()
	w, err := NewWriter(out, s, WriteOptions{})
	ct.Check(t, err)
	ct.Check(t, w.Write(ct.RandomBatch(ct.Seeded(t), s, 100)))
	if err := w.Close(); !errors.Is(err, errStore) {
		t.Error(err)
	}
}

func TestRowsThatShareAPartnerAreWrittenOnce(t *testing.T) {
	const repeated, single = 40_000, 30_000
	r := ct.Seeded(t)
	s := columnar.Flat(columnar.Spec{Name: "unique", Kind: columnar.Uint, Width: 8, Nullable: true}, columnar.Spec{Name: "few", Kind: columnar.String})
	partners, b := columnar.NewBatch(s), columnar.NewBatch(s)
	partners.Columns[0].AppendNull()
	partners.Columns[1].AppendBytes(nil)
	rows := slices.Repeat([]int32{0}, 100_000) // pages of nulls alone come first
	for i := range int32(repeated + single) {
		columnar.AppendValue(&partners.Columns[0], r.Uint64())
		partners.Columns[1].AppendBytes([]byte{byte(r.IntN(3))})
		rows = append(rows, slices.Repeat([]int32{1 + i}, 1+5*mem.Bit(i < repeated))...)
	}
	for i := range b.Columns {
		ct.Refer(&b.Columns[i], &partners.Columns[i], rows)
	}
	data := write(t, s, WriteOptions{Codec: Uncompressed}, b)
	ct.SameRows(t, libraryRows(t, data), ct.Spell(b))
	for i, limit := range []int64{(8+4)*repeated + 8*single + 20_000, int64(len(rows)) / 4} {
		if size := footer(t, data).RowGroups[0].Columns[i].MetaData.TotalCompressedSize; size > limit {
			t.Errorf("column %s takes %d bytes, more than %d", s.Fields[i].Name, size, limit)
		}
	}
}

// fastparquet misreads differences of over 28 bits, so a page that has one stays plain.
func TestIntegersThatLieCloseAreDeltaCodedUnlessSomeJump(t *testing.T) {
	r := ct.Seeded(t)
	s := columnar.Flat(columnar.Spec{Name: "wraps", Kind: columnar.Int, Width: 4}, columnar.Spec{Name: "jumps", Kind: columnar.Uint, Width: 8, Nullable: true})
	for _, jump := range []int32{1 << 27, 1 << 28, math.MinInt32} {
		for _, rows := range []int{1, 2, 33, 129, 130, 257, 50_000} {
			b, narrow, wide := columnar.NewBatch(s), int32(math.MaxInt32-999), r.Uint64()
			for i := range rows {
				narrow, wide = narrow+1+r.Int32N(50), wide-r.Uint64N(1<<20)
				if i%1000 == 999 {
					narrow, wide = narrow+jump, wide+uint64(jump)
				}
				columnar.AppendValue(&b.Columns[0], narrow)
				columnar.AppendValue(&b.Columns[1], wide)
			}
			data := write(t, s, WriteOptions{Codec: Uncompressed}, b)
			ct.SameRows(t, libraryRows(t, data), ct.Spell(b))
			ct.SameRows(t, readRows(t, open(t, data), 0, int64(rows), ReadOptions{}), ct.Spell(b))
			isSafe := jump == 1<<27 || rows < 1000
			if isSafe && len(data) > 1000+5*rows {
				t.Errorf("%d rows take %d bytes", rows, len(data))
			}
			for _, c := range footer(t, data).RowGroups[0].Columns {
				if !isSafe && slices.Contains(c.MetaData.Encoding, format.DeltaBinaryPacked) {
					t.Errorf("%s is delta-coded with jumps of %d", c.MetaData.PathInSchema, jump)
				}
			}
		}
	}
}

// test/interop shows fastparquet losing the strings of a column whose pages differ in this.
func TestEveryPageOfStringsUsesADictionary(t *testing.T) {
	s := columnar.Flat(columnar.Spec{Name: "unique", Kind: columnar.String}, columnar.Spec{Name: "turning", Kind: columnar.String})
	b := columnar.NewBatch(s)
	for i := range int64(300_000) {
		b.Columns[0].AppendBytes(strconv.AppendInt(nil, i, 10))
		b.Columns[1].AppendBytes(strconv.AppendInt(nil, max(i, 100_000), 10))
	}
	for _, groupBytes := range []int{64 << 10, 64 << 20} {
		data := write(t, s, WriteOptions{GroupBytes: groupBytes}, b)
		ct.SameRows(t, readRows(t, open(t, data), 0, int64(b.Rows()), ReadOptions{}), ct.Spell(b))
		for _, g := range open(t, data).Groups {
			for _, c := range chunksOf(g) {
				for pages := data[c.from:c.to]; len(pages) > 0; {
					var h format.PageHeader
					n, err := safethrift.Decode(pages, &h)
					ct.Check(t, err)
					if h.Type == format.DataPage && h.DataPageHeader.V.Encoding != format.RLEDictionary {
						t.Fatalf("a page in the group from row %d is %v", g.First, h.DataPageHeader.V.Encoding)
					}
					pages = pages[n+int(h.CompressedPageSize):]
				}
			}
		}
	}
}

// fastparquet takes a page of no bytes for the rest of its chunk.
func TestALongUncompressedChunkOfNullsHasNoDictionary(t *testing.T) {
	s := columnar.Flat(columnar.Spec{Name: "words", Kind: columnar.String, Nullable: true}, columnar.Spec{Name: "numbers", Kind: columnar.Int, Width: 8, Nullable: true})
	b := columnar.NewBatch(s)
	for range 300_000 {
		b.Columns[0].AppendNull()
		b.Columns[1].AppendNull()
	}
	data := write(t, s, WriteOptions{Codec: Uncompressed}, b)
	ct.SameRows(t, libraryRows(t, data), ct.Spell(b))
	ct.SameRows(t, readRows(t, open(t, data), 0, int64(b.Rows()), ReadOptions{}), ct.Spell(b))
	for _, c := range footer(t, data).RowGroups[0].Columns {
		if c.MetaData.DictionaryPageOffset != 0 {
			t.Errorf("%s has an empty dictionary", c.MetaData.PathInSchema)
		}
	}
}

func TestAnUncompressedChunkHasNoDictionaryIfItsValuesAfterTheNullsUseNone(t *testing.T) {
	s := columnar.Flat(columnar.Spec{Name: "numbers", Kind: columnar.Int, Width: 8, Nullable: true})
	for _, values := range []int64{10, 100_000} {
		b := columnar.NewBatch(s)
		for range 300_000 {
			b.Columns[0].AppendNull()
		}
		for i := range values {
			columnar.AppendValue(&b.Columns[0], i*i)
		}
		data := write(t, s, WriteOptions{Codec: Uncompressed}, b)
		ct.SameRows(t, libraryRows(t, data), ct.Spell(b))
		ct.SameRows(t, readRows(t, open(t, data), 300_003, int64(b.Rows()), ReadOptions{}), ct.Spell(b)[300_003:])
		if footer(t, data).RowGroups[0].Columns[0].MetaData.DictionaryPageOffset != 0 {
			t.Errorf("with %d values, it has an empty dictionary", values)
		}
	}
}

// test/interop shows Polars failing on such pages.
func TestARequiredMemberOfANullableStructIsNotDeltaCoded(t *testing.T) {
	number := parquetgo.Leaf(parquetgo.Int64Type)
	point := parquetgo.Optional(parquetgo.Group{"optional": parquetgo.Optional(number), "required": number})
	var empty bytes.Buffer
	ct.Check(t, parquetgo.NewWriter(&empty, parquetgo.NewSchema("", parquetgo.Group{"point": point})).Close())
	s := open(t, empty.Bytes()).Schema
	b := columnar.NewBatch(s)
	for i := range int64(10_000) {
		columnar.AppendValue(&b.Columns[0], i)
		columnar.AppendValue(&b.Columns[1], i)
	}
	for i, c := range footer(t, write(t, s, WriteOptions{}, b)).RowGroups[0].Columns {
		if is := slices.Contains(c.MetaData.Encoding, format.DeltaBinaryPacked); is != (i == 0) {
			t.Errorf("%s is delta-coded: %v", s.Leaves[i].Name(), is)
		}
	}
}

func TestAVectorKeepsItsDictionaryWhileEntriesAreStillNew(t *testing.T) {
	r := ct.Seeded(t)
	s := columnar.Flat(columnar.Spec{Name: "n", Kind: columnar.Uint, Width: 8})
	entries, b := columnar.NewBatch(s), columnar.NewBatch(s)
	for range 10_000 {
		columnar.AppendValue(&entries.Columns[0], r.Uint64())
	}
	ct.Refer(&b.Columns[0], &entries.Columns[0], ct.RandomRows(200_000, entries.Rows(), r.Int32N))
	if size := len(write(t, s, WriteOptions{}, b)); size > 3*b.Rows() {
		t.Errorf("%d rows take %d bytes", b.Rows(), size)
	}
}

func TestAWriterLetsGoOfARowGroupWriterThatIsClosed(t *testing.T) {
	schema := columnar.Flat(columnar.Spec{Name: "n", Kind: columnar.Int, Width: 8})
	b := columnar.NewBatch(schema)
	columnar.AppendValue(&b.Columns[0], int64(1))
	w, err := NewWriter(io.Discard, schema, WriteOptions{})
	if err != nil {
		t.Fatal(err)
	}
	groups := w.NewRowGroupWriter()
	err = errors.Join(groups.Write(b), groups.Close())
	if rows, _ := w.Written(); err != nil || rows != 1 || len(w.groupWriters) > 0 {
		t.Errorf("it has written %d rows and holds %d row group writers: %v", rows, len(w.groupWriters), err)
	}
}

// A reader holds a dictionary whole, and may be a worker with far less memory than the writer.
func TestADictionaryOfStringsDoesNotGrowWithTheRowGroup(t *testing.T) {
	s := columnar.Flat(columnar.Spec{Name: "text", Kind: columnar.String})
	for copies, most := range map[int]int{1: maxUselessBytes, 3: maxDictionaryBytes} {
		b := columnar.NewBatch(s)
		for i := range copies * 2 * most / 100 {
			b.Columns[0].AppendBytes(fmt.Appendf(nil, "%0100d", i/copies))
		}
		data := write(t, s, WriteOptions{GroupBytes: 256 << 20}, b)
		var h format.PageHeader
		_, err := safethrift.Decode(data[len(magic):], &h)
		ct.Check(t, err)
		if size := int(h.UncompressedPageSize); h.Type != format.DictionaryPage || size < most || size > most*3/2 {
			t.Errorf("with %d copies of each string, the first page is a %v of %d bytes", copies, h.Type, size)
		}
	}
}

// DuckDB before 1.3 goes on with its delta decoder, and returns other numbers.
func TestNoPlainValuesFollowDeltasInAChunk(t *testing.T) {
	const rows = 120_000
	r := rand.New(rand.NewPCG(1, 2))
	s := columnar.Flat(
		columnar.Spec{Name: "outlier", Kind: columnar.Int, Width: 8, Nullable: true}, columnar.Spec{Name: "spreads", Kind: columnar.Int, Width: 4},
		columnar.Spec{Name: "steady", Kind: columnar.Int, Width: 8},
	)
	for _, codec := range []Codec{Uncompressed, Snappy, Zstd} {
		b := columnar.NewBatch(s)
		for i := range int64(rows) {
			columnar.AppendValue(&b.Columns[0], i+int64(mem.Bit(i == rows/2))<<40)
			columnar.AppendValue(&b.Columns[1], int32(i)+int32(mem.Bit(i > rows*3/4))*r.Int32())
			columnar.AppendValue(&b.Columns[2], i)
		}
		data := write(t, s, WriteOptions{Codec: codec, Unique: map[string]bool{"outlier": true, "spreads": true, "steady": true}}, b)
		ct.SameRows(t, libraryRows(t, data), ct.Spell(b))
		f := open(t, data)
		ct.SameRows(t, readRows(t, f, rows/3, rows, ReadOptions{Window: 1 << 10}), ct.Spell(b)[rows/3:])
		for i, c := range chunksOf(f.Groups[0]) {
			deltas := false
			for in := (pageStream{view: data[c.from:c.to]}); !in.ended(); {
				h, _, err := in.header()
				ct.Check(t, err)
				_, err = in.take(int(h.CompressedPageSize))
				ct.Check(t, err)
				isDelta := h.DataPageHeader.V.Encoding == format.DeltaBinaryPacked
				if deltas && !isDelta {
					t.Errorf("with %s, %q has a plain page after deltas", codec, s.Fields[i].Name)
				}
				deltas = isDelta
			}
			if want := i != 1; deltas != want {
				t.Errorf("with %s, the last page of %q is delta-coded: %v", codec, s.Fields[i].Name, deltas)
			}
		}
	}
}
