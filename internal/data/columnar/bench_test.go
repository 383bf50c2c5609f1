package columnar_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"lockstep/internal/data/columnar"
	ct "lockstep/internal/data/columnar/columnartest"
)

// benchBatches returns the variants in batches.
func benchBatches(batchRows int) (s *columnar.Schema, batches []*columnar.Batch) {
	s = columnar.Flat(
		columnar.Spec{Name: "id", Kind: columnar.Int, Width: 8}, columnar.Spec{Name: "key", Kind: columnar.Int, Width: 8},
		columnar.Spec{Name: "region", Kind: columnar.String}, columnar.Spec{Name: "position", Kind: columnar.Int, Width: 4},
		columnar.Spec{Name: "change", Kind: columnar.String}, columnar.Spec{Name: "quality", Kind: columnar.Float, Width: 4, Nullable: true},
		columnar.Spec{Name: "depth", Kind: columnar.Int, Width: 4, Nullable: true}, columnar.Spec{Name: "note", Kind: columnar.String, Nullable: true},
	)
	for i, v := range ct.Variants() {
		if i%batchRows == 0 {
			batches = append(batches, columnar.NewBatch(s))
		}
		c := batches[len(batches)-1].Columns
		columnar.AppendValue(&c[0], v.ID)
		columnar.AppendValue(&c[1], v.Key)
		c[2].AppendBytes([]byte(v.Region))
		columnar.AppendValue(&c[3], v.Position)
		c[4].AppendBytes([]byte(v.Change))
		if v.Note == "" {
			c[5].AppendNull()
			c[6].AppendNull()
			c[7].AppendNull()
			continue
		}
		columnar.AppendValue(&c[5], v.Quality)
		columnar.AppendValue(&c[6], v.Depth)
		c[7].AppendBytes([]byte(v.Note))
	}
	return s, batches
}

func BenchmarkScatter(b *testing.B) {
	for _, batchRows := range []int{8 << 10, 32 << 10} {
		s, batches := benchBatches(batchRows)
		rows := make([]int32, batchRows)
		for i := range rows {
			rows[i] = int32(i)
		}
		for _, n := range []int{32, 1000, 4000} {
			scatter, to, frames := columnar.NewScatter(n), ct.RandomRows(batchRows, n, rand.Int32N), [][]byte(nil)
			for _, compress := range []bool{false, true} {
				name := fmt.Sprintf("batch=%d/to=%d/compress=%v/", batchRows, n, compress)
				ct.PerRow(b, name+"send", func() (size int) {
					frames = frames[:0]
					for i, batch := range batches {
						scatter.Add(batch, rows, to)
						for d := range n {
							if scatter.Waiting(d) >= 200 || i == len(batches)-1 {
								frames = append(frames, scatter.Take(d, compress))
								size += len(frames[len(frames)-1])
							}
						}
					}
					return size
				})
				got := columnar.NewBatch(s)
				ct.PerRow(b, name+"receive", func() int {
					for _, frame := range frames {
						if got.Rows() > 4096 {
							got.Reset()
						}
						if err := got.AppendFrame(frame); err != nil {
							b.Fatal(err)
						}
					}
					return 0
				})
			}
		}
	}
}

// BenchmarkGather takes rows at random from a table far larger than a core's cache, as a probe does.
func BenchmarkGather(b *testing.B) {
	s, batches := benchBatches(ct.BenchRows)
	table, got := columnar.NewBatch(s), columnar.NewBatch(s)
	for range 4 {
		table.Append(batches[0], 0, ct.BenchRows)
	}
	rows := ct.RandomRows(ct.BenchRows, table.Rows(), rand.Int32N)
	ct.PerRow(b, "columns", func() int {
		for at := 0; at < len(rows); at += 4096 {
			got.Reset()
			got.Gather(table, rows[at:at+4096])
		}
		return 0
	})
}

func BenchmarkRecords(b *testing.B) {
	const batchRows = 16 << 10
	s, batches := benchBatches(batchRows)
	learnt := make([]columnar.Code, len(s.Leaves))
	for i := range learnt {
		learnt[i] = columnar.Learn(&batches[0].Columns[i])
	}
	for name, codes := range map[string][]columnar.Code{"plain": nil, "learnt": learnt} {
		store, got := columnar.NewRowStore(layoutOf(b, s, codes)), columnar.NewBatch(s)
		pack := func() int {
			store.Reset()
			for _, batch := range batches {
				ct.Check(b, store.Append(batch))
			}
			return store.Size()
		}
		pack()
		ct.PerRow(b, name+"/pack", pack)
		rows := ct.RandomRows(ct.BenchRows, store.Rows(), rand.Int32N)
		packed := store.NewBatch()
		ct.PerRow(b, name+"/answer", func() int {
			for some := range slices.Chunk(rows, batchRows) {
				packed.Reset()
				store.GatherPacked(packed.Columns, some)
			}
			return 0
		})
		ct.PerRow(b, name+"/gather", func() int {
			for some := range slices.Chunk(rows, batchRows) {
				got.Reset()
				store.Gather(got.Columns, some)
			}
			return 0
		})
	}
}
