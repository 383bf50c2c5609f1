package parquet

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	library "github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"

	"lockstep/internal/data/columnar"
	ct "lockstep/internal/data/columnar/columnartest"
)

// A passage takes a file's first row group to a new file.
type passage struct {
	schema   *columnar.Schema // of the table and the new file; the file's if nil
	options  WriteOptions
	slack    float64
	endEarly bool // after the first batch
}

// run also returns the columns that were to be copied.
func (p passage) run(t *testing.T, f *File) (_ []byte, copied []string, _ error) {
	if p.schema == nil {
		p.schema = f.Schema
	}
	view, err := f.View(p.schema, nil)
	ct.Check(t, err)
	var out bytes.Buffer
	w, err := NewWriter(&out, p.schema, p.options)
	ct.Check(t, err)
	gw, r := w.NewRowGroupWriter(), view.ReadStored(t.Context(), &f.Groups[0], ReadOptions{Encoded: true, BatchRows: 700})
	defer r.Close()
	from := make([]int, len(p.schema.Leaves))
	for i := range from {
		from[i] = i
	}
	ct.Check(t, gw.Copy(r.Stored(), from, p.slack))
	for i, leaf := range p.schema.Leaves {
		if gw.copying.column(i) != nil {
			copied = append(copied, leaf.Name())
		}
	}
	for b := columnar.NewBatch(p.schema); ; {
		if err := r.Next(b); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return out.Bytes(), copied, err
		}
		ct.Check(t, gw.Write(b))
		if p.endEarly {
			ct.Check(t, gw.Flush())
		}
	}
	ct.Check(t, w.Close())
	return out.Bytes(), copied, nil
}

func footerOf(t *testing.T, data []byte) *format.FileMetaData {
	f, err := library.OpenFile(bytes.NewReader(data), int64(len(data)))
	ct.Check(t, err)
	return f.Metadata()
}

func TestACopiedChunkHasTheRowsAndStatisticsOfAnEncodedOne(t *testing.T) {
	r, copies := ct.Seeded(t), 0
	for range 200 {
		s, codec := ct.RandomSchema(t, r), []Codec{Snappy, Zstd, Uncompressed}[r.IntN(3)]
		b := ct.RandomBatch(r, s, 1+r.IntN(6000))
		f := open(t, write(t, s, WriteOptions{Codec: codec, Basic: r.IntN(2) == 0, Plain: r.IntN(3) == 0, GroupBytes: 256 << 10 << r.IntN(8)}, b))
		p := passage{options: WriteOptions{Codec: codec, Plain: r.IntN(3) == 0}, slack: math.MaxFloat32, endEarly: r.IntN(4) == 0}
		data, copied, err := p.run(t, f)
		ct.Check(t, err)
		copies += len(copied)
		got, rows := open(t, data), f.Groups[0].Rows
		from := r.Int64N(rows) // which goes by the index of pages
		ct.SameRows(t, readRows(t, got, 0, rows, ReadOptions{}), ct.Spell(b)[:rows])
		ct.SameRows(t, readRows(t, got, from, rows, ReadOptions{Window: 1, Waste: 1}), ct.Spell(b)[from:rows])
		if len(got.Groups) == 1 && !slices.EqualFunc(chunksOf(got.Groups[0]), chunksOf(f.Groups[0]), func(a, b chunk) bool { return reflect.DeepEqual(a.statistics, b.statistics) }) {
			t.Fatalf("the statistics differ, with %v copied", copied)
		}
	}
	if copies < 50 {
		t.Errorf("only %d chunks were copied", copies)
	}
}

// fourColumns returns columns of numbers in order, random ones, strings that repeat and strings that do not.
func fourColumns(nullable bool, width int) (*columnar.Schema, *columnar.Batch) {
	s := columnar.Flat(
		columnar.Spec{Name: "sorted", Kind: columnar.Int, Width: 8, Nullable: nullable}, columnar.Spec{Name: "random", Kind: columnar.Int, Width: width},
		columnar.Spec{Name: "few", Kind: columnar.String, Nullable: nullable}, columnar.Spec{Name: "many", Kind: columnar.String},
	)
	b, r := columnar.NewBatch(s), rand.New(rand.NewPCG(1, 2))
	for row := range 100_000 {
		columnar.AppendValue(&b.Columns[0], int64(row))
		b.Columns[1].AppendBytes(binary.LittleEndian.AppendUint64(nil, r.Uint64())[:width])
		b.Columns[2].AppendBytes(fmt.Append(nil, r.IntN(50)))
		b.Columns[3].AppendBytes(fmt.Append(nil, r.Uint64()))
	}
	return s, b
}

func TestAChunkIsCopiedOnlyIfItSuitsTheFileAndIsNoLarger(t *testing.T) {
	s, b := fourColumns(false, 4)
	nullable, _ := fourColumns(true, 4)
	wider, _ := fourColumns(false, 8)
	unique, plain := WriteOptions{Unique: map[string]bool{"many": true}}, WriteOptions{Plain: true}
	basic := WriteOptions{Basic: true, Unique: unique.Unique}
	for name, c := range map[string]struct {
		in   WriteOptions
		out  passage
		want string
	}{
		"deltas would be smaller":            {basic, passage{options: unique}, "[random few many]"},
		"deltas are not copied":              {unique, passage{options: unique}, "[random few many]"},
		"strings that need a dictionary":     {plain, passage{}, "[random]"},
		"a file that may have no dictionary": {basic, passage{options: plain}, "[sorted random many]"},
		"another codec":                      {basic, passage{options: WriteOptions{Codec: Zstd}}, "[]"},
		"a table that allows NULL":           {basic, passage{schema: nullable, options: unique}, "[random many]"},
		"a table of wider numbers":           {basic, passage{schema: wider, options: unique}, "[few many]"},
	} {
		c.out.slack = 0.02
		_, copied, err := c.out.run(t, open(t, write(t, s, c.in, b)))
		if err != nil || fmt.Sprint(copied) != c.want {
			t.Errorf("%s: %v are copied, not %s: %v", name, copied, c.want, err)
		}
	}
}

func TestWrongStatisticsAreNotCopied(t *testing.T) {
	s, b := fourColumns(false, 8)
	data := write(t, s, WriteOptions{Plain: true}, b)
	greatest := footerOf(t, data).RowGroups[0].Columns[1].MetaData.Statistics.MaxValue
	want := bytes.Clone(greatest)
	clear(data[bytes.LastIndex(data, want):][:len(want)])
	out, copied, err := passage{slack: 0.02}.run(t, open(t, data))
	ct.Check(t, err)
	if got := footerOf(t, out).RowGroups[0].Columns[1].MetaData.Statistics.MaxValue; !slices.Contains(copied, "random") || !bytes.Equal(got, want) {
		t.Errorf("with %v copied, the greatest value is %x, not %x", copied, got, want)
	}
}

func TestADamagedChunkIsNotPassedOn(t *testing.T) {
	s, b := fourColumns(false, 8)
	data := write(t, s, WriteOptions{Plain: true}, b)
	f := open(t, data)
	data[f.Groups[0].chunk(1).to-1]++
	out, copied, err := passage{slack: 0.02}.run(t, f)
	if _, corrupt := errors.AsType[*CorruptError](err); !corrupt || len(out) > len(magic) || !slices.Contains(copied, "random") {
		t.Errorf("with %v copied, %d bytes are written, and the error is %v", copied, len(out), err)
	}
}

func TestAnUnknownWritersChunksAreNotCopied(t *testing.T) {
	s, b := fourColumns(false, 8)
	f := open(t, write(t, s, WriteOptions{}, b))
	view, err := f.View(s, nil)
	ct.Check(t, err)
	ours := view.MayCopy(&f.Groups[0], Snappy)
	if f.Writer = "fastparquet-python version 2026.9.0"; !ours || view.MayCopy(&f.Groups[0], Snappy) {
		t.Errorf("ours may be copied: %v, or fastparquet's may", ours)
	}
}
