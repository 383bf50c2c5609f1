package scan

import (
	"os"
	"slices"
	"testing"

	"lockstep/internal/data/columnar/columnartest"
	"lockstep/internal/data/listing"
	"lockstep/internal/data/parquet"
	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/op"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/split"
	"lockstep/store"
)

// BenchmarkLineitem runs the scans of some TPC-H queries on the file that LINEITEM names. See journal/selective-scans.md.
func BenchmarkLineitem(b *testing.B) {
	name := os.Getenv("LINEITEM")
	if name == "" {
		b.Skip("LINEITEM is not set")
	}
	size := sure(os.Stat(name)).Size()
	file := sure(parquet.Open(b.Context(), sure(store.Open(b.Context(), name)), store.Object{Size: size}))
	column := func(name string) *expr.Expr {
		field := file.Schema.Find("l_" + name)
		return expr.Column(field, expr.TypesOf(file.Schema)[field])
	}
	is := func(name string, how expr.Op, values ...string) *expr.Expr {
		args := []*expr.Expr{column(name)}
		for _, v := range values {
			args = append(args, expr.String(v))
		}
		return sure(expr.Call(how, args...))
	}
	less := func(a, b string) *expr.Expr { return sure(expr.Call(expr.OpLess, column(a), column(b))) }
	for _, q := range []struct {
		name   string
		wanted []string
		filter *expr.Expr
	}{
		{"1", []string{"quantity", "extendedprice", "discount", "tax", "returnflag", "linestatus"}, is("shipdate", expr.OpLessEqual, "1998-09-02")},
		{"3", []string{"orderkey", "extendedprice", "discount"}, is("shipdate", expr.OpGreater, "1995-03-15")},
		{"6", []string{"extendedprice", "discount"}, expr.And(
			is("shipdate", expr.OpBetween, "1994-01-01", "1994-12-31"), is("discount", expr.OpBetween, "0.05", "0.07"), is("quantity", expr.OpLess, "24"))},
		{"10", []string{"orderkey", "extendedprice", "discount"}, is("returnflag", expr.OpEqual, "R")},
		{"12", []string{"orderkey", "shipmode"}, expr.And(
			is("shipmode", expr.OpIn, "MAIL", "SHIP"), less("commitdate", "receiptdate"), less("shipdate", "commitdate"), is("receiptdate", expr.OpBetween, "1994-01-01", "1994-12-31"))},
		{"14", []string{"partkey", "extendedprice", "discount"}, is("shipdate", expr.OpBetween, "1995-09-01", "1995-09-30")},
	} {
		b.Run(q.name, func(b *testing.B) {
			read := expr.Expr{Args: []*expr.Expr{q.filter}}
			for _, name := range q.wanted {
				read.Args = append(read.Args, column(name))
			}
			place, want := func(field int) int { return slices.Index(read.Columns(), field) }, op.Want{Last: true}
			for _, c := range read.Args[1:] {
				want.Fields = append(want.Fields, place(c.Index))
			}
			opened := sure(Open(&plan.Table{Schema: file.Schema.Marshal()}, &plan.Scan{Fields: read.Columns(), Filter: q.filter.MapColumns(place)}))
			source := &Source{Table: opened, Limits: Limits{Window: 8 * plan.MiB, BatchRows: plan.ChunkRows}}
			for b.Loop() {
				rows := source.Rows([]Piece{{File: listing.File{URL: name, Size: size}, Span: split.Span{To: file.Rows}}})
				columnartest.Check(b, rows.Read(b.Context(), want, op.Consumer{Take: func(op.Batch) error { return nil }}))
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N)/float64(file.Rows), "ns/row")
		})
	}
}
