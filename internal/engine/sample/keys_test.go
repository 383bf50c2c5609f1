package sample

import (
	"strings"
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
	k, err := keyed(&scan.Table{Opener: opener}, []plan.Operator{{Schema: schema.Marshal(), Compute: []*expr.Expr{constant}}}, []int{0}, 128*plan.MiB)
	if err != nil || len(k.needs) != 1 {
		t.Fatalf("got %+v: %v", k, err)
	}
}

func TestLongComputedKeysAreHeldAFewAtATime(t *testing.T) {
	const rows = 1000
	short := expr.String("aaaa")
	schema, opener := columnar.SchemaOf(short.Type.Field("k")), new(table.Opener)
	opener.Schema = schema
	long, err := expr.Call("replace", expr.Column(0, short.Type), expr.String("a"), expr.String(strings.Repeat("x", 10_000)))
	if err != nil {
		t.Fatal(err)
	}
	k, err := keyed(&scan.Table{Opener: opener}, []plan.Operator{{Schema: schema.Marshal(), Compute: []*expr.Expr{long}}}, []int{0}, 128*plan.MiB)
	if err != nil {
		t.Fatal(err)
	}
	drawn, keys := columnar.NewBatch(schema), columnar.NewBatch(schema)
	if fill, err := expr.Compile(short, schema); err != nil || fill.Eval(drawn.Columns, keys, expr.All(rows)) != nil {
		t.Fatalf("no rows were made: %v", err)
	}
	given := 0
	k.eachKeys(keys, drawn, func() {
		if given += keys.Rows(); keys.RangeSize(0, keys.Rows()) > 3*heldKeyBytes {
			t.Errorf("%d keys are held at once", keys.Rows())
		}
	})
	if given != rows {
		t.Errorf("got %d keys of %d", given, rows)
	}
}
