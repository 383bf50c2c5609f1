package parquet

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	parquetgo "github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"lockstep/internal/data/columnar"
	ct "lockstep/internal/data/columnar/columnartest"
)

// libraryRows reads a file with parquet-go, which shares no decoder of values with us.
func libraryRows(t testing.TB, data []byte) (rows []string) {
	t.Helper()
	f, err := parquetgo.OpenFile(bytes.NewReader(data), int64(len(data)))
	ct.Check(t, err)
	for _, g := range f.RowGroups() {
		r, buffer := g.Rows(), make([]parquetgo.Row, 64)
		for done := false; !done; {
			n, err := r.ReadRows(buffer)
			done = errors.Is(err, io.EOF)
			if !done {
				ct.Check(t, err)
			}
			for _, row := range buffer[:n] {
				var text []byte
				for _, v := range row {
					text = ct.SpellSlot(text, v.Column(), byte(v.RepetitionLevel()), byte(v.DefinitionLevel()), v.Bytes())
				}
				rows = append(rows, string(text))
			}
		}
		ct.Check(t, r.Close())
	}
	return rows
}

type record struct {
	Flag    bool
	Plain   int64
	Delta   int64    `parquet:",delta"`
	Narrow  int32    `parquet:",delta"`
	Split   float64  `parquet:",split"`
	Few     *string  `parquet:",dict"`
	Lengths string   // delta-coded lengths are the library's default
	Shared  string   `parquet:",delta"`
	Bare    []byte   `parquet:",plain"`
	Fixed   [5]byte  `parquet:",delta"`
	List    []string `parquet:",list"`
	Nested  []struct {
		Numbers []int32
		Note    *string
	}
}

func libraryFile(t testing.TB, r *rand.Rand, rows int, options ...parquetgo.WriterOption) []byte {
	var out bytes.Buffer
	w := parquetgo.NewGenericWriter[record](&out, options...)
	text := func() string { return strings.Repeat("ab", r.IntN(30)) + fmt.Sprint(r.IntN(99)) }
	for range rows {
		v := record{Flag: r.IntN(3) == 0, Plain: r.Int64(), Delta: int64(r.Uint64()) >> r.IntN(64), Split: r.Float64(),
			Lengths: text(), Shared: text(), Bare: []byte(text()), Fixed: [5]byte{1, 2, byte(r.Int())}}
		if r.IntN(4) > 0 {
			v.Narrow, v.Few = int32(r.Uint32()), new(fmt.Sprint(r.IntN(20)))
		}
		for range r.IntN(3) {
			v.List = append(v.List, text())
			v.Nested = append(v.Nested, struct {
				Numbers []int32
				Note    *string
			}{make([]int32, r.IntN(4)), v.Few})
		}
		_, err := w.Write([]record{v})
		ct.Check(t, err)
	}
	ct.Check(t, w.Close())
	return out.Bytes()
}

var libraryCodecs = []compress.Codec{&parquetgo.Uncompressed, &parquetgo.Snappy, &parquetgo.Gzip, &parquetgo.Zstd, &parquetgo.Lz4Raw, &parquetgo.Brotli}

func checkRanges(t *testing.T, r *rand.Rand, f *File, want []string) {
	t.Helper()
	ct.SameRows(t, readRows(t, f, 0, f.Rows, ReadOptions{}), want)
	ct.SameRows(t, readRows(t, f, 0, f.Rows, ReadOptions{Encoded: true}), want)
	for range 4 {
		from := r.Int64N(f.Rows + 1)
		to := from + r.Int64N(f.Rows-from+1)
		for g := range f.Groups {
			for i := range f.Schema.Leaves {
				if r.IntN(3) == 0 {
					forgetIndex(&f.Groups[g], i)
				}
			}
		}
		o := ReadOptions{BatchRows: 1 + r.IntN(900), BatchBytes: 1 << r.IntN(20), Window: 1 << r.IntN(22)}
		ct.SameRows(t, readRows(t, f, from, to, o), want[from:to])
	}
}

func TestReadsEveryCodecEncodingAndPageVersion(t *testing.T) {
	for _, codec := range libraryCodecs {
		for _, version := range []int{1, 2} {
			t.Run(fmt.Sprint(codec, version), func(t *testing.T) {
				t.Parallel()
				r := ct.Seeded(t)
				data := libraryFile(t, r, 1500, parquetgo.Compression(codec), parquetgo.DataPageVersion(version),
					parquetgo.PageBufferSize(4000), parquetgo.MaxRowsPerRowGroup(900))
				checkRanges(t, r, open(t, data), libraryRows(t, data))
			})
		}
	}
}

func TestProjectionKeepsTheOrderAskedFor(t *testing.T) {
	f := open(t, libraryFile(t, ct.Seeded(t), 300))
	var want []string
	ct.Check(t, eachBatch(f, 7, 200, ReadOptions{}, func(b *columnar.Batch) {
		want = append(want, ct.Spell(&columnar.Batch{Columns: []columnar.Column{b.Columns[11], b.Columns[12], b.Columns[1]}})...)
	}))
	ct.SameRows(t, readRows(t, f, 7, 200, ReadOptions{Fields: []int{11, 1}}), want)
}

// numbered returns a file of one large row group whose first column counts the rows.
func numbered(t testing.TB, rows int) []byte {
	s := columnar.Flat(columnar.Spec{Name: "n", Kind: columnar.Int, Width: 8}, columnar.Spec{Name: "few", Kind: columnar.Int, Width: 8})
	b := columnar.NewBatch(s)
	for i := range int64(rows) {
		columnar.AppendValue(&b.Columns[0], i)
		columnar.AppendValue(&b.Columns[1], i%9)
	}
	return write(t, s, WriteOptions{Codec: Uncompressed, GroupBytes: 1 << 30, Basic: true}, b)
}

func TestASliceOfALargeRowGroupFetchesLittle(t *testing.T) {
	data := numbered(t, 1_000_000)
	for _, indexed := range []bool{true, false} {
		m := &memoryStore{data: data}
		f, err := m.open()
		ct.Check(t, err)
		for i := range f.Schema.Leaves {
			if !indexed {
				forgetIndex(&f.Groups[0], i)
			}
		}
		next := int64(800_000)
		ct.Check(t, eachBatch(f, next, next+30_000, ReadOptions{}, func(b *columnar.Batch) {
			for i, n := range columnar.Values[int64](&b.Columns[0]) {
				if few := columnar.Values[int64](&b.Columns[1])[i]; n != next || few != n%9 {
					t.Fatalf("row %d is %d, %d", next, n, few)
				}
				next++
			}
		}))
		if next != 830_000 || m.bytes.Load() > int64(len(data)/3) {
			t.Errorf("indexed %v: reached row %d and fetched %d of %d bytes", indexed, next, m.bytes.Load(), len(data))
		}
	}
}

func TestSmallRowGroupsShareARequest(t *testing.T) {
	m := &memoryStore{data: libraryFile(t, ct.Seeded(t), 200, parquetgo.MaxRowsPerRowGroup(10))}
	f, err := m.open()
	ct.Check(t, err)
	readRows(t, f, 0, f.Rows, ReadOptions{})
	if n := m.requests.Load(); n != 2 {
		t.Errorf("%d requests for the footer and 20 small row groups", n)
	}
}

func TestALargeCellInADictionaryDoesNotSwellABatch(t *testing.T) {
	s := columnar.Flat(columnar.Spec{Name: "cell", Kind: columnar.Binary})
	b, cell := columnar.NewBatch(s), bytes.Repeat([]byte{7}, 200<<10)
	for range 100 {
		b.Columns[0].AppendBytes(cell)
	}
	f, rows := open(t, write(t, s, WriteOptions{Codec: Uncompressed}, b)), 0
	if f.Groups[0].Bytes > 1<<20 || f.Groups[0].Size < 100*200<<10 {
		t.Fatalf("the cells take %d bytes in the file and are said to take %d in memory", f.Groups[0].Bytes, f.Groups[0].Size)
	}
	ct.Check(t, eachBatch(f, 0, f.Rows, ReadOptions{BatchBytes: 1 << 20}, func(b *columnar.Batch) {
		rows += b.Rows()
		if b.Size() > 3<<19 {
			t.Errorf("a batch of %d bytes", b.Size())
		}
	}))
	if rows != 100 {
		t.Errorf("%d rows", rows)
	}
}

func TestTheStoresErrorsAreNotBlamedOnTheFile(t *testing.T) {
	data := numbered(t, 100_000)
	for request := range int64(5) {
		f, err := (&memoryStore{data: data, failFrom: request + 1}).open()
		if err == nil {
			err = eachBatch(f, 10, f.Rows, ReadOptions{Window: 1}, func(*columnar.Batch) {})
		}
		if _, corrupt := errors.AsType[*CorruptError](err); corrupt || !errors.Is(err, errStore) || !strings.Contains(err.Error(), "table.parquet") {
			t.Errorf("when request %d fails: %v", request+1, err)
		}
	}
}

func TestReadingEndsWithItsContext(t *testing.T) {
	f := open(t, numbered(t, 100_000))
	ctx, cancel := context.WithCancel(t.Context())
	r, b := f.Read(ctx, 0, f.Rows, ReadOptions{}), columnar.NewBatch(f.Schema)
	defer r.Close()
	ct.Check(t, r.Next(b))
	cancel()
	if err := r.Next(b); !errors.Is(err, context.Canceled) {
		t.Error(err)
	}
}

func TestBooleansInRuns(t *testing.T) {
	var out bytes.Buffer
	w := parquetgo.NewWriter(&out, parquetgo.NewSchema("", parquetgo.Group{"flag": parquetgo.Encoded(parquetgo.Leaf(parquetgo.BooleanType), &parquetgo.RLE)}))
	var want []string
	for i := range 1000 {
		v := parquetgo.BooleanValue(i < 304 || i%3 == 0).Level(0, 0, 0)
		_, err := w.WriteRows([]parquetgo.Row{{v}})
		ct.Check(t, err)
		want = append(want, string(ct.SpellSlot(nil, 0, 0, 0, v.Bytes())))
	}
	ct.Check(t, w.Close())
	checkRanges(t, ct.Seeded(t), open(t, out.Bytes()), want)
}

func TestAPageThatDoesNotFitIsRefused(t *testing.T) {
	f := open(t, numbered(t, 200_000))
	ct.Check(t, eachBatch(f, 0, f.Rows, ReadOptions{PageBytes: 4 * largestPage}, func(*columnar.Batch) {}))
	if err := eachBatch(f, 0, f.Rows, ReadOptions{PageBytes: largestPage / 4}, func(*columnar.Batch) {}); !errors.Is(err, ErrLargePages) {
		t.Error(err)
	}
}

// Version 1 pages may end in the middle of a row, though ours never do.
func TestRowsThatSpanPages(t *testing.T) {
	r := ct.Seeded(t)
	s, err := columnar.NewSchema([]format.SchemaElement{
		{NumChildren: thrift.New[int32](1)},
		{Name: "list", Type: thrift.New(format.Int64), RepetitionType: thrift.New(format.Repeated)},
	})
	ct.Check(t, err)
	var out bytes.Buffer
	w, err := NewWriter(&out, s, WriteOptions{})
	ct.Check(t, err)
	b, groups := ct.RandomBatch(r, s, 300), w.NewRowGroupWriter()
	for first, all := 0, &b.Columns[0]; first < all.Slots(); {
		end, piece := min(all.Slots(), first+1+r.IntN(5)), columnar.NewBatch(s).Columns[0]
		piece.AppendSlots(all, first, end)
		piece.Starts, first = []int{0, end - first}, end
		groups.columns[0].write(&piece, 0, 1)
		groups.columns[0].endPage(true)
	}
	groups.rows = b.Rows()
	ct.Check(t, w.Close())
	f, want := open(t, out.Bytes()), ct.Spell(b)
	forgetIndex(&f.Groups[0], 0)
	for from := range f.Rows {
		to := min(from+9, f.Rows)
		ct.SameRows(t, readRows(t, f, from, to, ReadOptions{BatchRows: 4}), want[from:to])
	}
}

func TestColumnsWhosePagesDoNotFitTogetherAreReadOneAtATime(t *testing.T) {
	r := ct.Seeded(t)
	s := ct.RandomSchema(t, r)
	for len(s.Leaves) < 200 {
		s = s.Concat(columnar.Flat(columnar.Spec{Name: "n", Kind: columnar.Int, Width: 8}, columnar.Spec{Name: "s", Kind: columnar.String, Nullable: true}))
	}
	b := ct.RandomBatch(r, s, 500)
	f := open(t, write(t, s, WriteOptions{Codec: Uncompressed, GroupBytes: 2 << 20}, b))
	f.Groups[0].Size /= 10 // as when a dictionary hides it
	reader := f.Read(t.Context(), 3, 490, ReadOptions{PageBytes: 300_000, BatchRows: 7})
	defer reader.Close()
	var rows []string
	for got := columnar.NewBatch(s); len(rows) < 487; rows = append(rows, ct.Spell(got)...) {
		ct.Check(t, reader.Next(got))
	}
	ct.SameRows(t, rows, ct.Spell(b)[3:490])
	if reader.slab == nil || !errors.Is(reader.Next(columnar.NewBatch(s)), io.EOF) {
		t.Error("the pages fitted, or the rows go on")
	}
}

func TestSchemasSurviveMarshalling(t *testing.T) {
	s := open(t, libraryFile(t, ct.Seeded(t), 1)).Schema
	again, err := columnar.ParseSchema(s.Marshal())
	ct.Check(t, err)
	if !reflect.DeepEqual(s, again) {
		t.Errorf("%v became %v", s, again)
	}
}

func chunksOf(g Group) (chunks []chunk) {
	for leaf := range int(binary.LittleEndian.Uint32(g.chunks)) / offsetSize {
		chunks = append(chunks, g.chunk(leaf))
	}
	return chunks
}

// forgetIndex makes it seem that a chunk has no index of its pages.
func forgetIndex(g *Group, leaf int) {
	chunks := chunksOf(*g)
	chunks[leaf].index = span{}
	g.chunks = packChunks(chunks)
}
