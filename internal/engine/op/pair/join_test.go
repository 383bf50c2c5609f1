package pair

import (
	"testing"

	"lockstep/internal/data/columnar"
	ct "lockstep/internal/data/columnar/columnartest"
	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/index"
	"lockstep/internal/engine/op"
	"lockstep/internal/engine/plan"
)

func TestAFewWidePartnersMakeOnlyTheirOwnBatchesShort(t *testing.T) {
	const rows, wide, batchBytes = 100_000, 75_000, 512 * plan.KiB
	schema := columnar.Flat(columnar.Spec{Name: "text", Kind: columnar.String})
	all, p := columnar.NewBatch(schema), &Partners{Rows: columnar.NewRowStore(columnar.PlainLayout(schema, []int{0}))}
	for row := range rows {
		if row < 50 {
			all.Columns[0].AppendBytes(make([]byte, wide))
		} else {
			all.Columns[0].AppendBytes([]byte("short"))
		}
	}
	ct.Check(t, p.Append(all))
	p.Groups = index.NewGroups(expr.All(rows), rows, nil)
	batches := 0
	ct.Check(t, Chosen(schema, batchBytes, Choice{p, expr.All(rows)}).Read(t.Context(), op.Want{Last: true}, op.Consumer{Take: func(b op.Batch) error {
		if batches++; b.Size() > batchBytes {
			t.Errorf("a batch has %d bytes", b.Size())
		}
		return nil
	}}))
	if batches > 100 {
		t.Errorf("the rows came in %d batches", batches)
	}
}
