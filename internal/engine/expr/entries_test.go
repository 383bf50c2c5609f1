package expr

import (
	"math/rand/v2"
	"testing"

	"lockstep/internal/data/columnar"
)

// The batches are too small for the dictionary's combinations to be tried.
func TestEntriesKeepTheirGroupsOnlyWhileTheDictionaryAndTheGroupsLast(t *testing.T) {
	const entries, rows = 40, 30
	r, big := rand.New(rand.NewPCG(1, 1)), Type{Kind: BigInt}
	b := columnar.NewBatch(columnar.SchemaOf(big.Field("k")))
	g, c, want := must(NewGroups([]*Expr{Column(0, big)}, columnar.SchemaOf(big.Field("k")))), &b.Columns[0], map[int64]int32{}
	for turn := range 100 {
		if turn%10 == 0 {
			c.Dictionary = &columnar.Dictionary{}
			c.Dictionary.Entries.Reset(c.Leaf)
		}
		for c.Dictionary.Len() < entries+turn%10 {
			columnar.AppendValue(&c.Dictionary.Entries, r.Int64N(2*entries))
		}
		if turn%17 == 0 {
			g.Reset()
			clear(want)
		}
		c.Indexes = c.Indexes[:0]
		for range rows {
			c.Indexes = append(c.Indexes, r.Int32N(int32(c.Dictionary.Len())))
		}
		for row, group := range must(g.Find(nil, b, All(rows))) {
			value := columnar.Values[int64](&c.Dictionary.Entries)[c.Indexes[row]]
			if _, known := want[value]; !known {
				want[value] = int32(len(want))
			}
			if group != want[value] {
				t.Fatalf("in turn %d, %d is in group %d and not %d", turn, value, group, want[value])
			}
		}
	}
}
