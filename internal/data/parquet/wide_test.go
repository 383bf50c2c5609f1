package parquet

import (
	"errors"
	"io"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	parquetgo "github.com/parquet-go/parquet-go"

	"lockstep/internal/data/columnar"
	ct "lockstep/internal/data/columnar/columnartest"
)

func liveBytes() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // which empties the pools
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// manyColumns returns integers below a limit.
func manyColumns(columns, rows int, limit int32) (*columnar.Schema, *columnar.Batch) {
	s := columnar.Flat(slices.Repeat([]columnar.Spec{{Name: "n", Kind: columnar.Int, Width: 4}}, columns)...)
	b, r := columnar.NewBatch(s), rand.New(rand.NewPCG(1, 2))
	for i := range columns * rows {
		columnar.AppendValue(&b.Columns[i/rows], r.Int32N(limit))
	}
	return s, b
}

func TestAWriterOfManyColumnsHoldsAFewTimesItsRowGroup(t *testing.T) {
	const groupBytes = 2 << 20
	s, b := manyColumns(1000, 1000, 1000)
	before := liveBytes()
	w, err := NewWriter(io.Discard, s, WriteOptions{GroupBytes: groupBytes})
	ct.Check(t, err)
	ct.Check(t, w.Write(b))
	if held := liveBytes() - before; held > 4*groupBytes {
		t.Errorf("it holds %d KiB", held>>10)
	}
	ct.Check(t, w.Close())
	runtime.KeepAlive(b)
}

func TestAReaderOfManyColumnsKeepsItsWindowsWithinTheRoomForPages(t *testing.T) {
	const rows = 6000
	s, want := manyColumns(300, rows, 1<<30)
	// The pages of all columns fit in the larger room, and not in the smaller.
	data := write(t, s, WriteOptions{GroupBytes: 8 << 20, Plain: true}, want)
	for _, room := range []int{3 << 20, 9 << 20} {
		f, b := open(t, data), columnar.NewBatch(s)
		before := liveBytes()
		r := f.Read(t.Context(), 1, rows, ReadOptions{Window: 64 << 10, BatchBytes: 256 << 10, PageBytes: room})
		for row := 1; row < rows; row += b.Rows() {
			ct.Check(t, r.Next(b))
			for i := range b.Columns {
				if !slices.Equal(b.Columns[i].Data, want.Columns[i].SlotData(row, row+b.Rows())) {
					t.Fatalf("column %d differs near row %d", i, row)
				}
			}
			if held := liveBytes() - before; held > room {
				t.Fatalf("it holds %d KiB, and has room for %d", held>>10, room>>10)
			}
		}
		r.Close()
	}
}

func TestPagesThatAreLargerThanTheirWindowsAreReadRight(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for _, codec := range libraryCodecs {
		data := libraryFile(t, r, 1500, parquetgo.Compression(codec), parquetgo.DataPageVersion(1+r.IntN(2)), parquetgo.PageBufferSize(4000), parquetgo.MaxRowsPerRowGroup(900))
		f, want := open(t, data), libraryRows(t, data)
		for _, room := range []int{128 << 10, 512 << 10, 2 << 20} {
			from := r.Int64N(f.Rows)
			o := ReadOptions{Window: 1 << r.IntN(12), PageBytes: room, Crowded: r.IntN(2) == 0, Encoded: r.IntN(2) == 0}
			ct.SameRows(t, readRows(t, f, from, f.Rows, o), want[from:])
		}
	}
}

func TestAPageThatIsLargerThanItsWindowComesInOneRequest(t *testing.T) {
	const columns, rows = 100, 4000
	s, b := manyColumns(columns, rows, 1<<30)
	m := &memoryStore{data: write(t, s, WriteOptions{Plain: true, Codec: Uncompressed}, b)}
	f, err := m.open()
	ct.Check(t, err)
	// Each column is one page of 16 kB, with a window of under 2 kB.
	o := ReadOptions{Window: 64 << 10, PageBytes: 4 << 20}
	ct.Check(t, eachBatch(f, 0, rows, o, func(*columnar.Batch) {}))
	if requests := m.requests.Load(); requests > 4*columns {
		t.Errorf("it took %d requests", requests)
	}
	for n := int64(1); n < 2*columns; n += 17 {
		m.failFrom = m.requests.Load() + n
		if err := eachBatch(f, 0, rows, o, func(*columnar.Batch) {}); !errors.Is(err, errStore) {
			t.Errorf("the store failed from request %d, and the error is %v", n, err)
		}
	}
}

func TestAValueThatNoPageCanHoldIsRefusedAsSuch(t *testing.T) {
	s := columnar.Flat(columnar.Spec{Name: "v", Kind: columnar.Binary})
	b := columnar.NewBatch(s)
	b.Columns[0].Data, b.Columns[0].Offsets = make([]byte, 1<<31-1), []int{0, 1<<31 - 1} // It is never touched.
	w, err := NewWriter(io.Discard, s, WriteOptions{})
	ct.Check(t, err)
	if err := w.Write(b); !errors.Is(err, ErrLargeCell) {
		t.Errorf("got %v", err)
	}
}
