package parquet

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"lockstep/internal/data/columnar"
	ct "lockstep/internal/data/columnar/columnartest"
)

// randomRuns returns n rows below limit, in runs of random lengths.
func randomRuns(r *rand.Rand, n, limit int) (rows []int32) {
	for longest := 1 << r.IntN(8); len(rows) < n; {
		rows = append(rows, slices.Repeat([]int32{r.Int32N(int32(limit))}, 1+r.IntN(longest))...)
	}
	return rows[:n]
}

// randomVectors returns a batch in which most columns are dictionary vectors, and its rows.
func randomVectors(r *rand.Rand, s *columnar.Schema, n int) (*columnar.Batch, []string) {
	entries, b := ct.RandomBatch(r, s, 1+r.IntN(1<<r.IntN(11))), columnar.NewBatch(s)
	rows := randomRuns(r, n, entries.Rows())
	for i := range b.Columns {
		ct.Refer(&b.Columns[i], &entries.Columns[i], rows)
		if r.IntN(5) == 0 {
			b.Columns[i].Flatten()
		}
	}
	return b, ct.Pick(ct.Spell(entries), rows)
}

func TestDictionaryVectorsStandForTheirRowsEverywhere(t *testing.T) {
	for range 40 {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			r := ct.Seeded(t)
			s := ct.RandomSchema(t, r)
			var batches []*columnar.Batch
			var written, want []string
			all := columnar.NewBatch(s)
			for range 1 + r.IntN(4) {
				b, rows := randomVectors(r, s, 1+r.IntN(1<<r.IntN(13)))
				ct.SameRows(t, ct.Spell(b), rows)
				some := randomRuns(r, r.IntN(100), len(rows))
				all.Gather(b, some)
				all.Append(b, len(rows)/3, len(rows))
				want = slices.Concat(want, ct.Pick(rows, some), rows[len(rows)/3:])
				batches, written = append(batches, b), append(written, rows...)
			}
			ct.SameRows(t, ct.Spell(all), want)
			checkCopies(t, r, s, all, want)

			data := write(t, s, WriteOptions{GroupBytes: 1 << (15 + r.IntN(8))}, append(batches, all)...)
			written = append(written, want...)
			ct.SameRows(t, libraryRows(t, data), written)
			f, read := open(t, data), columnar.NewBatch(s)
			ct.Check(t, eachBatch(f, 0, f.Rows, ReadOptions{Encoded: true, BatchRows: 1 + r.IntN(3000)}, func(b *columnar.Batch) { read.Append(b, 0, b.Rows()) }))
			ct.SameRows(t, ct.Spell(read), written)

			for row, widest := 0, all.Widest(); row < all.Rows(); row++ {
				if all.RowSize(row) > widest {
					t.Fatalf("row %d takes %d bytes, and the widest %d", row, all.RowSize(row), widest)
				}
			}
			size := all.Size()
			all.Flatten()
			if all.Size() > size {
				t.Errorf("rows of size %d take %d when flat", size, all.Size())
			}
		})
	}
}

// checkCopies passes b through a frame, a Scatter and a RowStore.
func checkCopies(t *testing.T, r *rand.Rand, s *columnar.Schema, b *columnar.Batch, want []string) {
	got := columnar.NewBatch(s)
	ct.Check(t, got.AppendFrame(b.Frame(nil, 0, b.Rows())))
	ct.SameRows(t, ct.Spell(got), want)

	rows, scatter := randomRuns(r, r.IntN(2000), b.Rows()), columnar.NewScatter(1)
	scatter.Add(b, rows, make([]int32, len(rows)))
	got.Reset()
	ct.Check(t, got.AppendFrame(scatter.Take(0, r.IntN(2) == 0)))
	ct.SameRows(t, ct.Spell(got), ct.Pick(want, rows))

	store := columnar.NewRowStore(columnar.PlainLayout(s, s.LeavesOf(nil)))
	ct.Check(t, store.Append(b))
	got.Reset()
	store.Gather(got.Columns, rows)
	ct.SameRows(t, ct.Spell(got), ct.Pick(want, rows))
}

func TestALargeEntryIsNotExpandedForAllItsRows(t *testing.T) {
	const rows, size = 2000, 1 << 20
	s := columnar.Flat(columnar.Spec{Name: "text", Kind: columnar.String})
	window := columnar.NewBatch(s)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for range 2 {
		entries, b := columnar.NewBatch(s), columnar.NewBatch(s)
		entries.Columns[0].AppendBytes(make([]byte, size))
		ct.Refer(&b.Columns[0], &entries.Columns[0], make([]int32, rows/2))
		window.Append(b, 0, b.Rows())
	}
	write(t, s, WriteOptions{}, window)
	runtime.ReadMemStats(&after)
	if used := after.TotalAlloc - before.TotalAlloc; window.Size() < rows*size || used > rows*size/4 {
		t.Errorf("rows of size %d were written with %d bytes of memory", window.Size(), used)
	}
}
