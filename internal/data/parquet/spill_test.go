package parquet

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	parquetgo "github.com/parquet-go/parquet-go"

	"lockstep/internal/data/columnar"
	ct "lockstep/internal/data/columnar/columnartest"
	"lockstep/store"
)

// A memorySpill fails once it has some bytes, unless that is 0.
type memorySpill struct {
	memoryStore
	full int
}

func (s *memorySpill) Write(p []byte) (int, error) {
	if s.data = append(s.data, p...); s.full > 0 && len(s.data) > s.full {
		return 0, errStore
	}
	return len(p), nil
}

func (*memorySpill) Codec() Codec                   { return Snappy }
func (s *memorySpill) Commit() (store.Store, error) { return &s.memoryStore, nil }
func (*memorySpill) Discard()                       {}

func spillingTo(spills *[]*memorySpill) func(context.Context) Spill {
	return func(context.Context) Spill {
		*spills = append(*spills, new(memorySpill))
		return (*spills)[len(*spills)-1]
	}
}

// dictionaries returns a row group of 60 columns, whose dictionaries take 4 MB together.
func dictionaries(t *testing.T) (*memoryStore, *File, *columnar.Batch) {
	s, b := manyColumns(60, 60_000, 15_000)
	for i := range b.Columns {
		for row, n := range columnar.Values[int32](&b.Columns[i]) {
			columnar.Values[int32](&b.Columns[i])[row] = n * 140_000 // too far apart for deltas
		}
	}
	m := &memoryStore{data: write(t, s, WriteOptions{GroupBytes: 64 << 20}, b)}
	f, err := m.open()
	ct.Check(t, err)
	return m, f, b
}

func TestPagesThatDoNotFitTogetherAreFetchedOnceAndSpilled(t *testing.T) {
	m, f, want := dictionaries(t)
	var spills []*memorySpill
	row := 0
	ct.Check(t, eachBatch(f, 0, f.Rows, ReadOptions{Window: 128 << 10, PageBytes: 4 << 20, Spill: spillingTo(&spills)}, func(b *columnar.Batch) {
		for i := range b.Columns {
			if !slices.Equal(b.Columns[i].Data, want.Columns[i].SlotData(row, row+b.Rows())) {
				t.Fatalf("column %d differs near row %d", i, row)
			}
		}
		row += b.Rows()
	}))
	if read := m.bytes.Load(); row != want.Rows() || len(spills) != 1 || read > int64(len(m.data))*5/4 {
		t.Fatalf("%d rows took %d bytes of a file of %d, and %d spills", row, read, len(m.data), len(spills))
	}
	if s := spills[0]; s.bytes.Load() != int64(len(s.data)) || s.requests.Load() > int64(len(s.data))>>16 {
		t.Errorf("%d requests took %d bytes of a spill of %d", s.requests.Load(), s.bytes.Load(), len(s.data))
	}
}

func TestASpillThatFailsIsNoDamageToTheFile(t *testing.T) {
	_, f, _ := dictionaries(t)
	for _, s := range []*memorySpill{{full: 1}, {full: 3 << 20}, {memoryStore: memoryStore{failFrom: 1}}, {memoryStore: memoryStore{failFrom: 20}}} {
		o := ReadOptions{PageBytes: 4 << 20, Spill: func(context.Context) Spill { return s }}
		if err := eachBatch(f, 0, f.Rows, o, func(*columnar.Batch) {}); !errors.Is(err, errStore) {
			t.Errorf("the error is %v", err)
		}
	}
}

// A morsel that is made again must have the same batches, however its bytes come.
func TestBatchesAreTheSameWithASpillAndWithColumnsThatWaitTogether(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	var spills []*memorySpill
	for _, codec := range libraryCodecs {
		data := libraryFile(t, r, 3000, parquetgo.Compression(codec), parquetgo.DataPageVersion(1+r.IntN(2)), parquetgo.PageBufferSize(8000), parquetgo.MaxRowsPerRowGroup(1900))
		f, want := open(t, data), libraryRows(t, data)
		for _, room := range []int{100 << 10, 200 << 10, 300 << 10, 400 << 10, 2 << 20} {
			from := r.Int64N(f.Rows / 2)
			batches := func(o ReadOptions) (sizes []int) {
				var rows []string
				o.PageBytes, o.BatchBytes, o.Encoded = room, 32<<10, true
				ct.Check(t, eachBatch(f, from, f.Rows, o, func(b *columnar.Batch) { rows, sizes = append(rows, ct.Spell(b)...), append(sizes, b.Rows()) }))
				ct.SameRows(t, rows, want[from:])
				return sizes
			}
			if near, far := batches(ReadOptions{Near: true}), batches(ReadOptions{Window: 1 << r.IntN(14), Spill: spillingTo(&spills)}); !slices.Equal(near, far) {
				t.Errorf("with %d bytes for pages the batches have %v rows, or %v", room, near, far)
			}
		}
	}
	if len(spills) == 0 {
		t.Error("nothing was spilled")
	}
}

func TestRowsOfVeryUnequalSizesComeBackFromASpill(t *testing.T) {
	type row struct {
		A, B, C string
		List    []int64
	}
	r, rows := rand.New(rand.NewPCG(1, 2)), make([]row, 20_000)
	for i := range rows {
		text := make([]byte, 4)
		if i/100 == 70 { // These are more than a slab of the usual rows may hold.
			text = make([]byte, 3000)
		}
		for j := range text {
			text[j] = byte('a' + r.IntN(26))
		}
		rows[i] = row{string(text), string(text[1:]), string(text[2:]), []int64{r.Int64(), 1, 2}[:r.IntN(4)]}
	}
	var spills []*memorySpill
	f := fileOf(t, rows)
	o := ReadOptions{PageBytes: 700 << 10, Window: 16 << 10, Spill: spillingTo(&spills)}
	if ct.SameRows(t, readRows(t, f, 5, f.Rows, o), readRows(t, f, 5, f.Rows, ReadOptions{})); len(spills) == 0 {
		t.Error("nothing was spilled")
	}
}
