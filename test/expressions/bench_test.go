package expressions_test

import (
	"fmt"
	"testing"
	"time"

	"lockstep/internal/data/columnar"
	ct "lockstep/internal/data/columnar/columnartest"
	"lockstep/internal/engine/expr"
	"lockstep/test/duck"
)

// BenchmarkAgainstDuckDB times one aggregate of rows in memory, on one thread, here and in DuckDB by turns.
func BenchmarkAgainstDuckDB(b *testing.B) {
	const rows = 3_000_000
	var batches []*columnar.Batch
	tb := &table{db: openDuck(b), dir: b.TempDir()}
	tb.load(b, fmt.Sprintf(`SELECT (hash(i, 1) %% 50 + 1)::DECIMAL(15,2) AS quantity, (hash(hash(i, 2)) %% 10000000 / 100)::DECIMAL(15,2) AS price,
		(hash(hash(i, 3)) %% 11 / 100)::DECIMAL(15,2) AS discount, (hash(hash(i, 4)) %% 9 / 100)::DECIMAL(15,2) AS tax, DATE '1992-01-01' + (hash(hash(i, 5)) %% 2500)::INT AS day,
		['AIR', 'AIR', 'AIR', 'MAIL', 'SHIP', 'RAIL', 'TRUCK', 'REG AIR'][1 + (hash(hash(i, 6)) %% 8)::INT] AS mode, md5(i::TEXT) AS note,
		nullif(hash(hash(i, 7)) %% 1000000 / 7, i) AS score FROM range(%d) r(i)`, rows), func(b *columnar.Batch) { batches = append(batches, b) })
	column := func(name string) term {
		return term{name, expr.Column(tb.schema.Find(name), expr.TypesOf(tb.schema)[tb.schema.Find(name)])}
	}
	text := func(s string) term { return term{duck.Quote(s), expr.String(s)} }
	infix := func(x term, op expr.Op, y term) term { return apply("(%s "+string(op)+" %s)", op, x, y) }
	price, discount, day, mode, note, score := column("price"), column("discount"), column("day"), column("mode"), column("note"), column("score")
	one, always := number("1"), term{"true", expr.Bool(true)}
	revenue := infix(price, "*", infix(one, "-", discount))
	between := func(x, low, high term) term { return apply("%s BETWEEN %s AND %s", "between", x, low, high) }
	for _, c := range []struct {
		name       string
		op         expr.Op
		arg, where term
	}{
		{"Q1", "sum", infix(revenue, "*", infix(one, "+", column("tax"))), infix(day, "<=", text("1998-09-02"))},
		{"Q6", "sum", infix(price, "*", discount), apply("%s AND %s AND %s", "and",
			between(day, text("1994-01-01"), text("1994-12-31")), between(discount, number("0.05"), number("0.07")), infix(column("quantity"), "<", number("24")))},
		{"LIKE", "count", one, infix(note, "like", text("%abc%de%"))},
		{"IN strings", "count", one, apply("%s IN (%s, %s)", "in", mode, text("MAIL"), text("SHIP"))},
		{"IN numbers", "count", one, apply("%s IN (%s, %s, %s)", "in", column("quantity"), one, number("14"), number("45"))},
		{"OR", "count", one, infix(infix(score, "<", number("1e4")), "or", infix(discount, ">", column("tax")))},
		{"CASE", "sum", apply("CASE WHEN %s THEN %s ELSE %s END", "case", infix(mode, "like", text("R%")), revenue, number("0")), always},
		{"extract", "sum", term{"extract(year FROM day)", must(expr.Extract("year", day.Expr))}, always},
		{"floats", "sum", infix(score, "*", score), always},
		{"strings", "max", apply("upper(%s)", "upper", apply("substring(%s, %s, %s)", "substring", note, number("3"), number("10"))), always},
	} {
		b.Run(c.name, func(b *testing.B) {
			filter, states := must(expr.Compile(c.where.Expr, tb.schema)), must(expr.NewStates(must(expr.NewAggregate(c.op, c.arg.Expr, nil)), tb.schema))
			states.Grow(1)
			var passed []int32
			var ours, theirs time.Duration
			groups := make([]int32, batches[0].Rows())
			for b.Loop() {
				start := time.Now()
				for _, batch := range batches {
					chosen := expr.All(batch.Rows())
					if c.where != always {
						passed = must(filter.Select(passed[:0], batch, chosen))
						chosen = passed
					}
					ct.Check(b, states.Update(batch, chosen, groups))
				}
				middle := time.Now()
				run(b, tb.db, fmt.Sprintf("SELECT %s(%s) FROM t WHERE %s", c.op, c.arg.sql, c.where.sql))
				ours, theirs = ours+middle.Sub(start), theirs+time.Since(middle)
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(float64(ours)/float64(rows*b.N), "ns/row")
			b.ReportMetric(float64(theirs)/float64(rows*b.N), "duckdb-ns/row")
		})
	}
}
