package parquet

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	parquetgo "github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"

	"lockstep/internal/data/columnar"
	ct "lockstep/internal/data/columnar/columnartest"
	"lockstep/store"
)

// unindexed returns a file that does not say where its pages are, as pyarrow's and DuckDB's do not.
func unindexed(t *testing.T, data []byte) (*memoryStore, *File) {
	m := &memoryStore{data: withFooter(t, data, func(m *format.FileMetaData) {
		for _, g := range m.RowGroups {
			for i := range g.Columns {
				g.Columns[i].OffsetIndexOffset, g.Columns[i].OffsetIndexLength = 0, 0
			}
		}
	})}
	f, err := m.open()
	ct.Check(t, err)
	m.requests.Store(0)
	m.bytes.Store(0)
	return m, f
}

func TestAPageThatIsPassedOverNeedsNoRoom(t *testing.T) {
	rows := make([]struct{ Text string }, 1010)
	for i := range rows {
		rows[i].Text = fmt.Sprint(i, strings.Repeat(" lorem ipsum", 200*min(1000/(i+1), 1)))
	}
	var out bytes.Buffer
	w := parquetgo.NewGenericWriter[struct{ Text string }](&out, parquetgo.Compression(&parquetgo.Zstd), parquetgo.PageBufferSize(1<<30), parquetgo.DefaultEncoding(&parquetgo.Plain))
	for _, page := range [][2]int{{0, 1000}, {1000, 1010}} {
		_, err := w.Write(rows[page[0]:page[1]])
		ct.Check(t, errors.Join(err, w.ColumnWriters()[0].Flush()))
	}
	ct.Check(t, w.Close())
	_, f := unindexed(t, out.Bytes())
	want := readRows(t, f, 1001, f.Rows, ReadOptions{})
	for _, window := range []int{1 << 8, 1 << 20} {
		ct.SameRows(t, readRows(t, f, 1001, f.Rows, ReadOptions{PageBytes: 256 << 10, Window: window}), want)
	}
}

// A meetingStore answers no large request until several are waiting.
type meetingStore struct {
	*memoryStore
	waiting atomic.Int64
	met     chan struct{}
}

func (s *meetingStore) ReadAt(ctx context.Context, o store.Object, p []byte, offset int64) error {
	const large, several = 32 << 10, 4
	if len(p) > large {
		if s.waiting.Add(1) == several {
			close(s.met)
		}
		select {
		case <-s.met:
		case <-time.After(time.Minute):
			return errors.New("the columns wait in turn")
		}
	}
	return s.memoryStore.ReadAt(ctx, o, p, offset)
}

func TestTheColumnsOfAWideRowGroupWaitTogetherAndOnceForEachPage(t *testing.T) {
	const columns, rows, pages = 40, 120_000, 2
	s, b := manyColumns(columns, rows, 1<<30)
	m, f := unindexed(t, write(t, s, WriteOptions{Plain: true, Codec: Uncompressed, GroupBytes: 64 << 20}, b))
	f = f.In(&meetingStore{memoryStore: m, met: make(chan struct{})})
	ct.Check(t, eachBatch(f, 0, rows, ReadOptions{Window: 256 << 10, PageBytes: 20 << 20}, func(*columnar.Batch) {}))
	if requests := m.requests.Load(); requests > columns*(pages+1) {
		t.Errorf("it took %d requests", requests)
	}
}

func TestADictionaryIsFetchedOnlyForRowsThatUseIt(t *testing.T) {
	const rows, repeating = 400_000, 200_000
	s := columnar.Flat(columnar.Spec{Name: "n", Kind: columnar.Int, Width: 8})
	r, b := rand.New(rand.NewPCG(1, 2)), columnar.NewBatch(s)
	for i := range uint64(rows) {
		n := r.Uint64()
		if i < repeating {
			n = i / 4 * 0x9e3779b97f4a7c15
		}
		columnar.AppendValue(&b.Columns[0], n)
	}
	data, want := write(t, s, WriteOptions{Codec: Snappy}, b), ct.Spell(b)
	indexed := &memoryStore{data: data}
	withIndex, err := indexed.open()
	ct.Check(t, err)
	plain, without := unindexed(t, data)
	least, err := without.LeastFetch(t.Context(), &without.Groups[0], 0)
	if ct.Check(t, err); least < 400_000 {
		t.Fatalf("the dictionary and a page have only %d bytes", least)
	}
	for m, f := range map[*memoryStore]*File{indexed: withIndex, plain: without} {
		for _, o := range []ReadOptions{{}, {Window: 1 << 20, Waste: 1}, {Window: 32 << 10}} {
			ct.SameRows(t, readRows(t, f, repeating/2, rows, o), want[repeating/2:])
		}
		m.bytes.Store(0)
		if ct.SameRows(t, readRows(t, f, rows-10, rows, ReadOptions{Window: 32 << 10}), want[rows-10:]); m.bytes.Load() > least {
			t.Errorf("the last rows took %d bytes", m.bytes.Load())
		}
	}
}

func TestSmallPagesAreHoppedOverOnlyOnASlowLink(t *testing.T) {
	const rows = 1 << 20
	s, b := manyColumns(2, rows, 1<<30)
	m, f := unindexed(t, write(t, s, WriteOptions{Plain: true, Codec: Uncompressed}, b))
	cost := func(waitBytes int) (requests, bytes int64) {
		ct.Check(t, eachBatch(f, rows-10, rows, ReadOptions{Window: 4 << 20, WaitBytes: waitBytes}, func(*columnar.Batch) {}))
		return m.requests.Swap(0), m.bytes.Swap(0)
	}
	slowRequests, slowBytes := cost(0)
	if fastRequests, fastBytes := cost(2 << 20); 3*fastRequests > slowRequests || 3*slowBytes > fastBytes {
		t.Errorf("a slow link takes %d bytes in %d requests, and a fast one %d in %d", slowBytes, slowRequests, fastBytes, fastRequests)
	}
}

func TestARowGroupOfManySmallChunksComesInOneRequestThoughItExceedsTheWindow(t *testing.T) {
	s, b := manyColumns(200, 6000, 1<<30)
	m, f := unindexed(t, write(t, s, WriteOptions{Plain: true, GroupBytes: 2 << 20}, b))
	ct.SameRows(t, readRows(t, f, 0, f.Rows, ReadOptions{Window: 256 << 10, PageBytes: 16 << 20}), ct.Spell(b))
	if requests := int(m.requests.Load()); requests > len(f.Groups) || len(f.Groups) < 2 {
		t.Errorf("%d row groups took %d requests", len(f.Groups), requests)
	}
}
