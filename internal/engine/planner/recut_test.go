package planner

import (
	"cmp"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"lockstep"
	"lockstep/internal/data/listing"
	"lockstep/internal/data/parquet"
	"lockstep/internal/data/table"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/split"
)

func TestStretchesCoverEachChunkAndFetchItOnlyAFewTimes(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for range 1000 {
		chunks, ranks := make([]table.Chunk, 1+r.IntN(20)), 2+r.IntN(1000)
		for i := range chunks {
			bytes := leastRecut + r.Int64N(1<<(20+r.IntN(14)))
			chunks[i] = table.Chunk{ChunkID: parquet.ChunkID{Leaf: i, To: bytes}, Least: min(bytes, leastRecut<<r.IntN(9))}
		}
		uncut := stretches(chunks, ranks, 0)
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

func TestOnlyARowGroupThatIsRecutStandsAsSeveralAndIsNotFetchedWhole(t *testing.T) {
	j, _ := madeUpJoin(&lockstep.Saved{}, inner, [2]int{2, 2})
	whole := j.Tables[0].Catalog
	chunk := parquet.ChunkID{From: whole.Starts[9], To: whole.Ends[9] - 100e3}
	recuts := map[string][]listing.Recut{nameOf(whole.Files[1].File): {{Recut: parquet.Recut{Stretch: parquet.Stretch{ChunkID: chunk, Stop: 1}}}}}
	c := whole.withRecuts(recuts, j.Tables[0].Stored)
	if _, group := whole.offsets().Group(9 * 250e3); len(c.Groups) < len(whole.Groups)+10 || c.offsets().All() != whole.offsets().All() {
		t.Fatalf("%d groups have become %d, with the rows %v", len(whole.Groups), len(c.Groups), c.offsets().All())
	} else if got := c.fetches(c.pieces(group)[0], group, 1e9); slices.ContainsFunc(got, func(p plan.Piece) bool { return p.Bytes > 0 || len(p.Recuts) != 1 }) {
		t.Errorf("its pieces are %+v", got)
	}
	for _, others := range []split.Span{{From: 8 * 250e3, To: 9 * 250e3}, {From: 10 * 250e3, To: 16 * 250e3}} {
		if got, want := c.fetches(c.pieces(others)[0], others, 0), whole.fetches(whole.pieces(others)[0], others, 0); !reflect.DeepEqual(got, want) {
			t.Errorf("the other groups' pieces are %+v, not %+v", got, want)
		}
	}
}
