package columnar_test

import (
	"testing"

	"lockstep/internal/data/columnar"
	ct "lockstep/internal/data/columnar/columnartest"
)

func TestARowStoreGivesBackAnyRows(t *testing.T) {
	r := ct.Seeded(t)
	for range 100 {
		s := ct.RandomSchema(t, r)
		columns := make([]int, len(s.Leaves))
		for i := range columns {
			columns[i] = i
		}
		store := columnar.NewRowStore(s, columns, nil)
		var all []string
		for range 3 {
			b := ct.RandomBatch(r, s, 1+r.IntN(100))
			ct.Check(t, store.Append(b))
			all = append(all, ct.Spell(b)...)
		}
		rows, got := ct.RandomRows(300, len(all), r.Int32N), columnar.NewBatch(s)
		store.Gather(got.Columns, rows)
		ct.SameRows(t, ct.Spell(got), ct.Pick(all, rows))
	}
}
