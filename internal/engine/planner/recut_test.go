package planner

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"lockstep/internal/data/parquet"
	"lockstep/internal/data/table"
	"lockstep/internal/engine/plan"
)

func TestStretchesCoverEachChunkAndFetchItOnlyAFewTimes(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for range 1000 {
		chunks, ranks := make([]table.Chunk, 1+r.IntN(20)), 2+r.IntN(1000)
		for i := range chunks {
			bytes := leastRecut + r.Int64N(1<<(20+r.IntN(14)))
			chunks[i] = table.Chunk{ChunkID: parquet.ChunkID{Leaf: i, To: bytes}, Least: min(bytes, leastRecut<<r.IntN(9))}
		}
		uncut := stretches(chunks, ranks)
		slices.SortFunc(uncut, func(a, b plan.Uncut) int { return cmp.Compare(a.Start, b.Start) })
		covered, fetched := make([]float64, len(chunks)), make([]float64, len(chunks))
		for _, u := range uncut {
			if u.Start != covered[u.Leaf] || u.Stop <= u.Start {
				t.Fatalf("%+v follows %v", u.Stretch, covered[u.Leaf])
			}
			covered[u.Leaf], fetched[u.Leaf] = u.Stop, fetched[u.Leaf]+u.Stop-u.Start+skipped(u)/float64(u.Bytes())
		}
		if slices.Min(covered) != 1 || slices.Max(covered) != 1 || slices.Max(fetched) > 5 {
			t.Fatalf("%d ranks cover %v, and fetch %v", ranks, covered, fetched)
		}
	}
}
