package key

import (
	"math/rand/v2"
	"testing"

	"lockstep/internal/data/columnar"
	ct "lockstep/internal/data/columnar/columnartest"
)

// BenchmarkRead makes keys like (chromosome, position, reference, alternative).
func BenchmarkRead(b *testing.B) {
	const rows = 8192
	texts := []string{"A", "C", "G", "T", "chr1", "chr22", "AT", "GCA"}
	s := table(strs, int32s, strs, strs)
	formats, err := Pair(s, s, []string{"a", "b", "c", "d"}, 7)
	if err != nil {
		b.Fatal(err)
	}
	entries, batch := columnar.NewBatch(s), columnar.NewBatch(s)
	for _, text := range texts {
		entries.Columns[0].AppendBytes([]byte(text))
	}
	indexes := make([]int32, rows)
	for _, column := range []int{0, 2, 3} {
		for row := range indexes {
			indexes[row] = rand.Int32N(int32(len(texts)))
		}
		ct.Refer(&batch.Columns[column], &entries.Columns[0], indexes)
	}
	for range rows {
		columnar.AppendValue(&batch.Columns[1], rand.Int32N(1<<28))
	}
	for _, name := range []string{"vectors", "flat"} {
		b.Run(name, func(b *testing.B) {
			var keys Keys
			for b.Loop() {
				formats[0].Read(batch, &keys)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/rows, "ns/row")
		})
		batch.Flatten()
	}
}
