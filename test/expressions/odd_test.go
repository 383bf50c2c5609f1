package expressions_test

import (
	"math/rand/v2"
	"strings"
	"testing"

	"lockstep/internal/data/columnar"
	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/sql"
)

// Most of these calls make no sense. Each must be refused, or else be computed without a panic.
func TestEveryEntryRefusesOrComputesCallsWithOddArguments(t *testing.T) {
	t.Parallel()
	r := rand.New(rand.NewPCG(5, 0))
	tb := drawTable(t, r)
	operands := strings.Split("NULL|NULL|1|0.5|-1|true|'a'|'day'|'%Y'|''|NULL::TEXT|NULL::INT|INTERVAL 1 DAY|c0|c3|c5|c9|c14|c16|c18|c18|c21|c22|c23|c26|c28|c29|c32|c34|c35", "|")
	for _, section := range expr.Catalogue() {
		for _, entry := range section.Entries {
			for i := 0; i < 400 && entry.IsCalled(entry.Name); i++ {
				args := make([]string, pick(r, 1, 1, 2, 2, 3, 3, r.IntN(7)))
				for j := range args {
					args[j] = pick(r, operands...)
				}
				tb.tryOddCall(t, string(entry.Name)+"("+strings.Join(args, ", ")+")")
			}
		}
	}
}

func (tb *table) tryOddCall(t *testing.T, text string) {
	defer func() {
		if r := recover(); r != nil {
			t.Errorf("%s: %v", text, r)
		}
	}()
	statement, err := sql.Parse("SELECT " + text + " FROM t")
	if err != nil {
		return
	}
	q, err := statement.Bind(map[string]*columnar.Schema{"t": tb.schema})
	if err != nil {
		return
	}
	selected := q.Root.(*sql.Project)
	if a, ok := selected.Input.(*sql.Aggregate); ok {
		tb.aggregate(t, a.Calls[0].Aggregate, 3, tb.rows(), 2, columnar.NewBatch(columnar.SchemaOf(a.Calls[0].Type.Field("v"))))
	} else if e := selected.Values[0]; tb.fails(t, e) && !e.MayFail() {
		t.Errorf("%s fails, and its entry says that it cannot", text)
	}
}
