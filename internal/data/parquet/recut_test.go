package parquet

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	parquetgo "github.com/parquet-go/parquet-go"

	ct "lockstep/internal/data/columnar/columnartest"
)

var errEnough = errors.New("enough")

// A firstRecut is a RecutWriter that takes a few parts.
type firstRecut struct {
	bytes.Buffer
	recut Recut
}

func (w *firstRecut) IsFull() bool { return w.Len() > 20*RecutPart }

func (w *firstRecut) End(r Recut) error {
	w.recut = r
	return errEnough
}

// withRecuts returns f with the recuts of the chosen stretches, and their stores.
func withRecuts(t *testing.T, f *File, codec Codec, choose func() bool) (_ *File, stores []*memoryStore) {
	with := f
	for _, g := range f.Groups {
		for leaf := range f.Schema.Leaves {
			for _, s := range [][2]float64{{0, 0.4}, {0.4, 0.41}, {0.41, 1}} {
				if !choose() {
					continue
				}
				// Each is given up after its first recut, and begun again from there.
				for rest := (Stretch{g.chunkID(leaf), s[0], s[1]}); rest.Start < rest.Stop; {
					var out firstRecut
					if err := f.WriteRecuts(t.Context(), rest, &out, ReadOptions{}, codec); err == nil {
						break // It has no rows.
					} else if !errors.Is(err, errEnough) {
						t.Fatal(err)
					}
					stores = append(stores, &memoryStore{data: out.Bytes()})
					with, rest.Start = with.WithRecut(out.recut, stores[len(stores)-1]), out.recut.Stop
				}
			}
		}
	}
	return with, stores
}

func TestRecutsGiveTheRowsOfTheirChunks(t *testing.T) {
	for range 8 {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			r := ct.Seeded(t)
			s := ct.RandomSchema(t, r)
			b := partners(r, ct.RandomBatch(r, s, 3000), 12_000)
			f, want := open(t, write(t, s, WriteOptions{GroupBytes: 1 << (19 + r.IntN(6))}, b)), ct.Spell(b)
			f, _ = withRecuts(t, f, []Codec{Snappy, Zstd}[r.IntN(2)], func() bool { return r.IntN(8) > 0 })
			if r.IntN(2) == 0 {
				var d *Deletions
				d, want = drawDeletions(t, f, want, func(row int) bool { return row%7 == 3 })
				f = f.Without(d)
			}
			for range 4 {
				from := r.Int64N(f.Rows)
				to := min(from+1+r.Int64N(3000), f.Rows)
				ct.SameRows(t, readRows(t, f, from, to, ReadOptions{Window: 1 << 14, Waste: 1}), want[from:to])
			}
		})
	}
}

func TestRecutsThatOverlapGiveNoRowTwice(t *testing.T) {
	r := ct.Seeded(t)
	s := ct.RandomSchema(t, r)
	b := ct.RandomBatch(r, s, 1000)
	f := open(t, write(t, s, WriteOptions{}, b))
	for leaf := range s.Leaves {
		for _, stretch := range [][2]float64{{0, 0.5}, {0.3, 1}} {
			var out firstRecut
			_ = f.WriteRecuts(t.Context(), Stretch{f.Groups[0].chunkID(leaf), stretch[0], stretch[1]}, &out, ReadOptions{}, Snappy)
			f = f.WithRecut(out.recut, &memoryStore{data: out.Bytes()})
		}
	}
	ct.SameRows(t, readRows(t, f, 450, 550, ReadOptions{Window: 1 << 10, Waste: 1}), ct.Spell(b)[450:550])
}

func TestReadersThatShareOnePageFetchItsRecutAboutOnce(t *testing.T) {
	type row struct {
		Number int64
		List   []int32
	}
	r, rows := rand.New(rand.NewPCG(1, 1)), make([]row, 400_000)
	for i := range rows {
		rows[i] = row{r.Int64(), []int32{r.Int32(), r.Int32(), r.Int32()}[:r.IntN(4)]}
	}
	var data bytes.Buffer
	ct.Check(t, parquetgo.Write(&data, rows, parquetgo.PageBufferSize(1<<30)))
	original := &memoryStore{data: data.Bytes()}
	f, err := original.open()
	ct.Check(t, err)
	if least, err := f.LeastFetch(t.Context(), &f.Groups[0], 0); err != nil || least != f.Groups[0].chunkID(0).Bytes() {
		t.Fatalf("a row takes %d bytes of a chunk of one page: %v", least, err)
	}
	with, stores := withRecuts(t, f, Snappy, func() bool { return true })
	const readers = 4
	for i := range int64(readers) {
		from, to := i*f.Rows/readers, (i+1)*f.Rows/readers
		want := readRows(t, f, from, to, ReadOptions{})
		original.bytes.Store(0)
		if ct.SameRows(t, readRows(t, with, from, to, ReadOptions{}), want); original.bytes.Load() > 1<<10 {
			t.Errorf("%d bytes of the file are read too", original.bytes.Load())
		}
	}
	for _, s := range stores {
		if most := int64(len(s.data) + readers*RecutPart); s.bytes.Load() > most {
			t.Errorf("%d bytes are read of a recut of %d", s.bytes.Load(), len(s.data))
		}
	}
}

// A job may be resumed between two rounds of recutting, on workers whose memory calls for another codec.
func TestRecutsOfOneChunkMayHaveDifferentCodecs(t *testing.T) {
	s, b := fourColumns(true, 8)
	f := open(t, write(t, s, WriteOptions{}, b))
	for leaf := range s.Leaves {
		for i, codec := range []Codec{Snappy, Zstd, Uncompressed, Snappy} {
			var out firstRecut
			_ = f.WriteRecuts(t.Context(), Stretch{f.Groups[0].chunkID(leaf), float64(i) / 10, float64(i+1) / 10}, &out, ReadOptions{}, codec)
			f = f.WithRecut(out.recut, &memoryStore{data: out.Bytes()})
		}
	}
	from, to := f.Groups[0].Rows/20, f.Groups[0].Rows/3
	ct.SameRows(t, readRows(t, f, from, to, ReadOptions{Window: 1 << 14, Waste: 1}), ct.Spell(b)[from:to])
}
