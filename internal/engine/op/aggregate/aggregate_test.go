package aggregate

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/columnartest"
	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/op"
	"lockstep/internal/engine/op/optest"
	"lockstep/internal/engine/op/stream"
	"lockstep/internal/engine/place"
	"lockstep/internal/engine/plan"
)

var (
	sizes  = &plan.Sizes{BatchRows: 4096, BatchBytes: plan.MiB}
	schema = columnar.Flat(
		columnar.Spec{Name: "number", Kind: columnar.Int, Width: 8, Nullable: true},
		columnar.Spec{Name: "text", Kind: columnar.String, Nullable: true},
		columnar.Spec{Name: "value", Kind: columnar.Int, Width: 8})
	types               = expr.TypesOf(schema)
	number, text, value = expr.Column(0, types[0]), expr.Column(1, types[1]), expr.Column(2, types[2])
	count, sum          = optest.Must(expr.NewAggregate("count", nil, nil)), optest.Must(expr.NewAggregate("sum", value, nil))
)

// shapes give the key of the ith row. The key 0 is written as NULL.
var shapes = map[string]func(r *rand.Rand, i int64) int64{
	"few":    func(r *rand.Rand, _ int64) int64 { return r.Int64N(4) + 1 },
	"null":   func(r *rand.Rand, _ int64) int64 { return r.Int64N(4) },
	"runs":   func(r *rand.Rand, i int64) int64 { return (i+r.Int64N(2))/4 + 1 },
	"many":   func(r *rand.Rand, _ int64) int64 { return r.Int64N(50_000) + 1 },
	"unique": func(r *rand.Rand, _ int64) int64 { return r.Int64() },
	"hot":    func(r *rand.Rand, i int64) int64 { return r.Int64() * max(r.Int64N(2), 1-i/100_000) },
}

func draw(r *rand.Rand, shape string, n int64) *optest.Rows {
	b := columnar.NewBatch(schema)
	for i := range n {
		if key := shapes[shape](r, i); key == 0 {
			b.Columns[0].AppendNull()
			b.Columns[1].AppendNull()
		} else {
			columnar.AppendValue(&b.Columns[0], key)
			b.Columns[1].AppendBytes(fmt.Append(nil, key))
		}
		columnar.AppendValue(&b.Columns[2], i)
	}
	return optest.Cut(schema, b, sizes.BatchRows)
}

// encode gives the texts of each batch a dictionary of their own.
func encode(rows *optest.Rows) *optest.Rows {
	for _, b := range rows.Batches {
		c, entries, d := &b.Columns[1], map[string]int32{}, &columnar.Dictionary{Longest: 20}
		d.Entries.Reset(c.Leaf)
		for row := range c.Rows() {
			if _, known := entries[string(c.Bytes(row))]; !known {
				entries[string(c.Bytes(row))] = int32(d.Len())
				d.Entries.AppendBytes(c.Bytes(row))
			}
			c.Indexes = append(c.Indexes, entries[string(c.Bytes(row))])
		}
		c.Dictionary, c.Data, c.Offsets = d, nil, c.Offsets[:1]
	}
	return rows
}

func halves(a *plan.Aggregate, room int) (*Combine, *Merge) {
	var partial, results []columnar.Field
	for i, e := range a.Groups {
		partial = append(partial, e.Type.Field(fmt.Sprint("g", i)))
	}
	results = slices.Clone(partial)
	for i, call := range a.Calls {
		partial, results = append(partial, call.Partial().Field(fmt.Sprint(i))), append(results, call.Type.Field(fmt.Sprint(i)))
	}
	sent := columnar.SchemaOf(append(partial, expr.Type{Kind: expr.UBigInt}.Field("place"))...)
	return optest.Must(NewCombine(a, schema, sent, sizes, room)), optest.Must(NewMerge(a, sent, columnar.SchemaOf(results...), sizes))
}

func deal(s *columnar.Schema, b *columnar.Batch, n int) (buckets []op.Rows) {
	rows := make([][]int32, n)
	for row, at := range columnar.Values[uint64](&b.Columns[len(b.Columns)-1]) {
		rows[place.BucketOf(at, n)] = append(rows[place.BucketOf(at, n)], int32(row))
	}
	for _, own := range rows {
		buckets = append(buckets, optest.Cut(s, b.Take(own), sizes.BatchRows))
	}
	return buckets
}

func TestEachGroupIsGivenOnceWithAllItsRows(t *testing.T) {
	for shape := range shapes {
		r := columnartest.Seeded(t)
		rows, want := draw(r, shape, 60_000), map[int64][2]int64{}
		for i := range rows.Batches {
			b := &rows.Batches[i]
			for row, key := range columnar.Values[int64](&b.Columns[0]) {
				if i%2 == 1 && r.IntN(10) == 0 {
					b.Rejected = append(b.Rejected, int32(row))
				} else {
					want[key] = [2]int64{want[key][0] + 1, columnar.Values[int64](&b.Columns[2])[row]}
				}
			}
		}
		calls := []*expr.Aggregate{optest.Must(expr.NewAggregate("min", number, nil)), count, optest.Must(expr.NewAggregate("max", value, nil))}
		for i, by := range [][]*expr.Expr{{number}, {text}, {text, number}, {text, text}} {
			if i == 2 {
				encode(rows)
			}
			c, m := halves(&plan.Aggregate{Groups: by, Calls: calls}, plan.MiB<<(6*(i%2)))
			all := optest.Collect(t, m.Of(deal(c.out, optest.Collect(t, c.Of(rows)), 5), 0), len(by), len(by)+1, len(by)+2)
			got := map[int64][2]int64{}
			for row, key := range columnar.Values[int64](&all.Columns[0]) {
				got[key] = [2]int64{columnar.Values[int64](&all.Columns[1])[row], columnar.Values[int64](&all.Columns[2])[row]}
			}
			if all.Rows() != len(want) || !maps.Equal(got, want) {
				t.Errorf("%s, keys %d: the %d groups are not the %d that are wanted", shape, i, all.Rows(), len(want))
			}
		}
	}
}

func TestWithoutKeysTheFirstBucketGivesARowEvenOfNone(t *testing.T) {
	c, m := halves(&plan.Aggregate{Calls: []*expr.Aggregate{count, sum}}, plan.MiB)
	for _, n := range []int64{0, 5000} {
		got := optest.Collect(t, m.Of(deal(c.out, optest.Collect(t, c.Of(draw(columnartest.Seeded(t), "few", n))), 3), 0))
		if !slices.Equal(columnar.Values[int64](&got.Columns[0]), []int64{n}) || got.Columns[1].Null(0) != (n == 0) {
			t.Errorf("%d rows give %q", n, columnartest.Spell(got))
		}
	}
}

func TestCombiningGoesOnWhereItPays(t *testing.T) {
	const n = 400_000
	c, _ := halves(&plan.Aggregate{Groups: []*expr.Expr{number}}, 64*plan.MiB)
	for shape, most := range map[string]int{"many": 50_000, "runs": n/4 + n/100, "hot": 250_000 + n/100} {
		rows := draw(columnartest.Seeded(t), shape, n)
		got := optest.Collect(t, c.Of(rows))
		if got.Rows() > most {
			t.Errorf("%s: it gives %d rows, and %d should do", shape, got.Rows(), most)
		}
		if !slices.Equal(got.Columns[0].Data, optest.Collect(t, c.Of(rows)).Columns[0].Data) {
			t.Errorf("%s: a second reading gives other rows", shape)
		}
	}
}

// A key that comes again after many others shows whether its group was still held.
func TestCombineHoldsNoMoreThanFitsOrPays(t *testing.T) {
	for _, test := range []struct{ keys, room int }{{20_000, 256 * plan.KiB}, {100_000, plan.GiB}} {
		rows := draw(columnartest.Seeded(t), "unique", int64(test.keys))
		rows.Batches = append(rows.Batches, rows.Batches...)
		c, _ := halves(&plan.Aggregate{Groups: []*expr.Expr{number}}, test.room)
		if got := optest.Collect(t, c.Of(rows)).Rows(); got != 2*test.keys {
			t.Errorf("%+v: it gives %d rows", test, got)
		}
	}
}

func TestOnlyARowThatPassesCanFail(t *testing.T) {
	rows := draw(columnartest.Seeded(t), "few", 129)
	c, _ := halves(&plan.Aggregate{Groups: []*expr.Expr{optest.Must(expr.Cast(value, expr.Type{Kind: expr.TinyInt}))}}, plan.MiB)
	if err := c.Of(rows).Read(t.Context(), op.Want{}, op.Consumer{}); err == nil || !strings.Contains(err.Error(), "128") {
		t.Errorf("the error is %v", err)
	}
	rows.Batches[0].Rejected = []int32{128}
	optest.Collect(t, c.Of(rows))
}

func BenchmarkGroups(b *testing.B) {
	const n = 1 << 20
	for _, shape := range []string{"few", "runs", "many", "unique"} {
		rows := draw(rand.New(rand.NewPCG(1, 1)), shape, n)
		run := func(name string, by ...*expr.Expr) {
			c, m := halves(&plan.Aggregate{Groups: by, Calls: []*expr.Aggregate{count, sum}}, 32*plan.MiB)
			optest.PerRow(b, shape+"/"+name+"/combine", n, c.Of(rows))
			if partial := optest.Collect(b, c.Of(rows)); shape == "unique" {
				optest.PerRow(b, shape+"/"+name+"/merge", partial.Rows(), m.Of(deal(c.out, partial, 8), 0))
			}
		}
		run("number", number)
		run("text", text)
		if shape == "few" {
			encode(rows)
			run("dictionary", text, text)
			run("none")
		}
	}
}

func TestCombineKeepsToItsRoomIfEachRowOfABatchBeginsAGroupOfManySums(t *testing.T) {
	const room = plan.MiB
	a := &plan.Aggregate{Groups: []*expr.Expr{number}}
	for i := range 300 {
		more := optest.Must(expr.Call(expr.OpAdd, value, optest.Must(expr.Number(fmt.Sprint(i)))))
		a.Calls = append(a.Calls, optest.Must(expr.NewAggregate("sum", more, nil)))
	}
	combine, _ := halves(a, room)
	c, most := &combiner{table: optest.Must(combine.newTable(a.Groups, schema)), room: room, read: schema.LeavesOf(nil), wanted: []int{0}}, 0
	c.to = &stream.Out{To: op.Consumer{Take: func(op.Batch) error {
		most = max(most, c.size())
		return nil
	}}}
	b := draw(columnartest.Seeded(t), "unique", 4000).Batches[0]
	if columnartest.Check(t, c.take(b, expr.All(b.Rows()))); most == 0 || most > room {
		t.Errorf("it has held %d bytes", most)
	}
}
