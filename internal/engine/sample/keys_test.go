package sample

import (
	"testing"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/table"
	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/op/scan"
	"lockstep/internal/engine/plan"
)

func TestAKeyThatReadsNoColumnStillHasRows(t *testing.T) {
	constant := expr.Bool(true)
	schema, opener := columnar.SchemaOf(constant.Type.Field("k")), new(table.Opener)
	opener.Schema = schema
	k, err := keyed(&scan.Table{Opener: opener}, []plan.Operator{{Schema: schema.Marshal(), Compute: []*expr.Expr{constant}}}, []int{0})
	if err != nil || len(k.needs) != 1 {
		t.Fatalf("got %+v: %v", k, err)
	}
}
