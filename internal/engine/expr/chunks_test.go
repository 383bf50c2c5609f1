package expr

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"lockstep/internal/data/columnar"
	ct "lockstep/internal/data/columnar/columnartest"
)

func TestRowsWhoseStringsGrowAreTakenAFewAtATime(t *testing.T) {
	const long = 100_000
	x, s, b := columnOf(t, Varchar, "a", "", "aa")
	rows, text := slices.Repeat([]int32{0, 1, 2}, 300), String(strings.Repeat("x", long))
	for name, c := range map[string]struct {
		e    *Expr
		want []int64
	}{
		"replace":  {call("replace", x, String("a"), text), []int64{long, 0, 2 * long}},
		"||":       {call(OpConcat, x, text), []int64{long + 1, long, long + 2}},
		"CASE":     {must(Case(call(OpEqual, x, String("")), x, text)), []int64{long, 0, long}},
		"greatest": {call("greatest", x, text), []int64{long, long, long}},
	} {
		e := call("length", c.e)
		v, out := must(Compile(e, s)), columnar.NewBatch(schemaFor(e.Type))
		if bytes := allocated(func() { ct.Check(t, v.Eval(out.Columns, b, rows)) }); bytes > 16*chunkBytes {
			t.Errorf("%s takes %d bytes", name, bytes)
		}
		if !slices.Equal(columnar.Values[int64](&out.Columns[0]), slices.Repeat(c.want, 300)) {
			t.Errorf("%s gives wrong lengths", name)
		}
	}
}

func TestARowWhoseStringsPassTheLimitFailsBeforeTheyAreMade(t *testing.T) {
	x, s, b := columnOf(t, Varchar, strings.Repeat("a", 2000), strings.Repeat("a", 10_000))
	e := call("length", call("replace", x, String("a"), x))
	e.Limit(5 << 20)
	v, out := must(Compile(e, s)), columnar.NewBatch(schemaFor(e.Type))
	var err error
	if bytes := allocated(func() { err = v.Eval(out.Columns, b, []int32{1}) }); bytes > chunkBytes || !strings.Contains(fmt.Sprint(err), "more memory") {
		t.Errorf("it takes %d bytes, and gives %v", bytes, err)
	}
	if bytes := kept(func() any {
		ct.Check(t, v.Eval(out.Columns, b, []int32{0, 0, 0}))
		return v
	}); bytes > chunkBytes {
		t.Errorf("after rows that fit, it keeps %d bytes", bytes)
	}
}
