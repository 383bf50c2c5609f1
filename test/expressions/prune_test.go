package expressions_test

import (
	"bytes"
	"slices"
	"testing"

	ct "lockstep/internal/data/columnar/columnartest"
	"lockstep/internal/data/parquet"
	"lockstep/internal/engine/expr"
)

func TestNoRowGroupIsSkippedThatHasARowWhichPasses(t *testing.T) {
	forEachTable(t, func(t *testing.T, tb *table, g generator) {
		var files []*parquet.View
		parts := slices.Collect(slices.Chunk(expr.All(tableRows), 3))
		for _, rows := range parts {
			var data bytes.Buffer
			w := must(parquet.NewWriter(&data, tb.schema, parquet.WriteOptions{}))
			ct.Check(t, w.Write(tb.batch.Take(rows)))
			ct.Check(t, w.Close())
			files = append(files, must(openBytes(t, data.Bytes()).View(tb.schema, nil)))
		}
		skipped := 0
		for range 300 {
			e := g.draw(truths, 1+g.IntN(3))
			if e.Type.Kind != expr.Boolean {
				continue
			}
			pruner, filter := must(expr.NewPruner(e.Expr, tb.schema)), must(expr.Compile(e.Expr, tb.schema))
			for i, file := range files {
				if pruner.MayPass(1, expr.StatisticsOf(file))[0] {
					continue
				}
				skipped++
				if passed, _ := filter.Select(nil, tb.batch, parts[i]); len(passed) > 0 {
					t.Errorf("%s: its row group is skipped, but it is true for%s", e.sql, tb.spellRow(t, int(passed[0]), e.Columns()))
				}
			}
		}
		if skipped < 500 {
			t.Errorf("only %d row groups were skipped", skipped)
		}
	})
}
