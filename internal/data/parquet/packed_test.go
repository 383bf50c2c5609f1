package parquet

import (
	"cmp"
	"math"
	"math/rand/v2"
	"reflect"
	"testing"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/parquet/internal/meta"
)

func TestPackingLosesNothingOfAFooter(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	bounds := [][]byte{nil, {}, {1, 0, 0, 0}, {255, 255, 255, 255}, []byte("12345678"), []byte("8765432\xff"), make([]byte, 300)}
	bound := func() []byte { return bounds[r.IntN(len(bounds))] }
	schema := columnar.Flat(columnar.Spec{Name: "a", Kind: columnar.Int, Width: 8}, columnar.Spec{Name: "b", Kind: columnar.String, Nullable: true}, columnar.Spec{Name: "c", Kind: columnar.Int, Width: 4})
	for range 20_000 {
		f, extents := &File{Schema: schema}, newExtents(len(schema.Leaves))
		for range r.IntN(3) {
			chunks := make([]chunk, len(extents))
			for i := range chunks {
				leaf := &schema.Leaves[i]
				m := &meta.ColumnMetaData{Type: leaf.Physical, NumValues: 2, TotalCompressedSize: r.Int64N(1 << 40), TotalUncompressedSize: r.Int64N(3) - 1}
				s := &m.Statistics
				s.Min, s.Max, s.MinValue, s.MaxValue, s.MinIsExact, s.MaxIsExact = bound(), bound(), bound(), bound(), r.IntN(2) == 0, r.IntN(2) == 0
				if n := r.Int64N(4); n < 3 {
					s.NullCount.Set(n)
				}
				admitted, isConsistent := gate{right: everything}.admit(m, leaf)
				extents[i].add(admitted, isConsistent, leaf)
				extents[i].note(s, m.NumValues)
				chunks[i] = chunk{
					span: span{7, 7 + m.TotalCompressedSize}, index: span{9, 9 + r.Int64N(999)}, codec: 6, slots: r.Int64(), physical: m.Type,
					expanded: cmp.Or(m.TotalUncompressedSize, math.MaxInt64), summary: summarize(m, leaf, 2), statistics: admitted,
				}
			}
			f.Groups = append(f.Groups, Group{chunks: packChunks(chunks)})
			if got := chunksOf(f.Groups[len(f.Groups)-1]); !reflect.DeepEqual(got, chunks) {
				t.Fatalf("%+v\ncame back as\n%+v", chunks, got)
			}
		}
		f.setExtents(extents)
		for i, want := range extents {
			if got := f.extent(i); !reflect.DeepEqual(got, want) {
				t.Fatalf("%+v came back as %+v", want, got)
			}
		}
	}
}
