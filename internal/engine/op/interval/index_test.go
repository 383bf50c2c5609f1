package interval

import (
	"fmt"
	"testing"

	"lockstep/internal/data/columnar"
	ct "lockstep/internal/data/columnar/columnartest"
	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/index"
)

func TestWideBoundsAreNotHeldAgainAndStillRuleOutMostPartners(t *testing.T) {
	const rows, length = 20_000, 1000
	text := expr.Type{Kind: expr.Varchar}
	schema := columnar.SchemaOf(text.Field("s"))
	b := columnar.NewBatch(schema)
	for i := range rows {
		b.Columns[0].AppendBytes(fmt.Appendf(nil, "%0*d", length, i))
	}
	greater, err := expr.Call(expr.OpGreater, expr.Column(0, text), expr.Column(1, text))
	ct.Check(t, err)
	bounds, _ := Split(greater, 1)
	x, err := bounds.Index(Partners{
		Schema: schema, Rows: rows, Groups: index.NewGroups(make([]int32, rows), 1, []index.Range{{To: rows}}),
		Read: func(int) (*columnar.Batch, int) { return b, rows },
	})
	ct.Check(t, err)
	if held := len(x.scales[0].values) * length; held > leastScales {
		t.Errorf("the scale has %d bytes", held)
	}
	search, err := bounds.Search(schema)
	ct.Check(t, err)
	for row := range 100 {
		exact := search.Begin(x, b, []int32{int32(row)}, []int32{0})
		found := index.Pairs{Places: make([]int32, 0, rows), Rows: make([]int32, 0, rows)}
		if search.Take(&found, []int32{0}, rows); found.Len() < row || found.Len() > row+rows/100 || exact && found.Len() != row {
			t.Errorf("%d partners are less than a row, and %d are found (exact: %v)", row, found.Len(), exact)
		}
	}
}
