package broadcast

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/columnartest"
	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/op"
	"lockstep/internal/engine/plan"
)

// Package op's tests compare lookups with a nested loop.

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// batches are op.Rows in memory.
type batches struct {
	schema *columnar.Schema
	all    []*columnar.Batch
	before func(batch int) // may be nil
}

func (r *batches) Schema() *columnar.Schema { return r.schema }

func (r *batches) Read(_ context.Context, want op.Want, to ...op.Consumer) error {
	for i, b := range r.all {
		if r.before != nil {
			r.before(i)
		}
		if err := to[0].Take(op.Batch{Batch: op.Choose(new(columnar.Batch), b, r.schema.LeavesOf(want.Fields))}); err != nil {
			return err
		}
	}
	return nil
}

type row [3]int64

func drawn(n int, draw func(i int64) row) []row {
	rows := make([]row, n)
	for i := range rows {
		rows[i] = draw(int64(i))
	}
	return rows
}

func inMemory(rows []row) *batches {
	spec := func(name string) columnar.Spec {
		return columnar.Spec{Name: name, Kind: columnar.Int, Width: 8, Nullable: true}
	}
	r := &batches{schema: columnar.Flat(spec("a"), spec("b"), spec("c"))}
	for some := range slices.Chunk(rows, plan.ChunkRows) {
		b := columnar.NewBatch(r.schema)
		for _, values := range some {
			for i, v := range values {
				columnar.AppendValue(&b.Columns[i], v)
			}
		}
		r.all = append(r.all, b)
	}
	return r
}

// join returns the rows of a lookup whose key has the same fields, and types, on both sides.
func join(ctx context.Context, probe, build *batches, l plan.Lookup) (op.Rows, *Table) {
	set := &plan.Set{Against: probe.schema.Select(l.Key...).Marshal(), Key: l.Key, Held: build.schema.LeavesOf(nil)}
	t := must(Build(ctx, build, set, math.MaxInt32))
	return must(t.Lookup(&l, probe.schema, probe.schema.Concat(build.schema), plan.MiB)).Of(probe), t
}

// texts returns the values of a field.
func texts(t *testing.T, rows op.Rows, field int) (values []string) {
	columnartest.Check(t, rows.Read(t.Context(), op.Want{Fields: []int{field}}, op.Consumer{Take: func(b op.Batch) error {
		for i := range b.Rows() {
			values = append(values, string(b.Columns[0].Bytes(i)))
		}
		return nil
	}}))
	return values
}

func TestKeysAtTheEndsOfTheIntegersAreFound(t *testing.T) {
	all := []row{{math.MinInt64}, {math.MinInt64 + 1}, {-33}, {-1}, {0}, {31}, {32}, {math.MaxInt64 - 1}, {math.MaxInt64}}
	for from := range all {
		for to := from; to <= len(all); to++ {
			rows, _ := join(t.Context(), inMemory(all), inMemory(all[from:to]), plan.Lookup{Key: []int{0}, Pairs: true})
			if got := texts(t, rows, 3); !slices.Equal(got, texts(t, inMemory(all[from:to]), 0)) {
				t.Errorf("of the keys %v, %x are found", all[from:to], got)
			}
		}
	}
}

func TestAKeyOfSeveralIntegersMatchesInAllOfThem(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for turn := range 32 { // One column has no value twice, or none has.
		unique, apart := turn%4, []int64{1, 1 << 40}[turn/4%2]
		draw := func(i int64) row {
			values := [4]int64{r.Int64N(2), r.Int64N(2) * apart, r.Int64N(2) - 1}
			values[unique] = i * 7 % 50
			return row(values[:3])
		}
		build, probe := drawn(30, draw), drawn(200, draw)
		var want []row
		for _, p := range probe {
			want = append(want, slices.DeleteFunc(slices.Clone(build), func(b row) bool { return b != p })...)
		}
		rows, _ := join(t.Context(), inMemory(probe), inMemory(build), plan.Lookup{Key: []int{0, 1, 2}, Pairs: true})
		for field := range 6 {
			if got := texts(t, rows, field); len(want) == 0 || !slices.Equal(got, texts(t, inMemory(want), field%3)) {
				t.Fatalf("in turn %d, field %d has %x, and the matches are %v", turn, field, got, want)
			}
		}
	}
}

func TestAKeysDictionaryMayGrowOrChange(t *testing.T) {
	schema := columnar.Flat(columnar.Spec{Name: "key", Kind: columnar.String, Nullable: true})
	probe, held := &batches{schema: schema}, columnar.NewBatch(schema)
	for _, key := range []string{"", "1", "3", "6"} {
		held.Columns[0].AppendBytes([]byte(key))
	}
	var d *columnar.Dictionary
	rows, _ := join(t.Context(), probe, &batches{schema: schema, all: []*columnar.Batch{held}}, plan.Lookup{Key: []int{0}, Pairs: true})
	probe.before = func(i int) { // Each batch adds an entry. It has that, the one before, and a NULL, whose entry is empty.
		if i%4 == 0 {
			d = &columnar.Dictionary{Entries: columnar.NewBatch(schema).Columns[0], Longest: 1}
			d.Entries.AppendBytes(nil)
			d.Entries.AppendBytes([]byte("x"))
		}
		d.Entries.AppendBytes(fmt.Append(nil, i))
		c, last := &probe.all[i].Columns[0], int32(d.Len()-1)
		c.Dictionary, c.Indexes, c.Def = d, []int32{last, last - 1, 0}, []byte{1, 1, 0}
	}
	for range 8 {
		probe.all = append(probe.all, columnar.NewBatch(schema))
	}
	if got := texts(t, rows, 1); !slices.Equal(got, []string{"1", "1", "3", "6", "6"}) {
		t.Errorf("the partners are %q", got)
	}
}

// BenchmarkLookup reports the time for a row that is looked up, and gives one column of each side, and for a row of the table.
func BenchmarkLookup(b *testing.B) {
	const probes, far = 4_000_000, 1_000_003
	random := rand.New(rand.NewPCG(1, 2))
	keys := func(apart, every int64) func(int64) row {
		return func(i int64) row { return row{i * every * apart, i * every % 7} }
	}
	among := func(apart, n int64) func(int64) row {
		return func(int64) row { return keys(apart, 1)(random.Int64N(n)) }
	}
	exon := func(int64) row {
		start := random.Int64N(130e6)
		return row{random.Int64N(23), start, start + 50 + random.Int64N(300)}
	}
	spanned := func(i int64) row { return []row{{i, 0, 130e6}, exon(i)}[min(i/23, 1)] }
	column := func(i int) *expr.Expr { return expr.Column(i, expr.Type{Kind: expr.BigInt}) }
	inner, two := plan.Lookup{Key: []int{0}, Pairs: true}, plan.Lookup{Key: []int{0, 1}, Pairs: true}
	left := plan.Lookup{Key: []int{0}, Pairs: true, Alone: plan.Unpaired{Unmatched: true}}
	within := plan.Lookup{Key: []int{0}, Pairs: true, Condition: must(expr.Call(expr.OpBetween, column(1), column(4), column(5)))}
	for _, c := range []struct {
		name             string
		lookup           plan.Lookup
		rows             int
		build, probe     func(int64) row
		sorted, unsieved bool
	}{
		{name: "dense/all", lookup: inner, rows: 1e6, build: keys(1, 1), probe: among(1, 1e6)},
		{name: "dense/2%", lookup: inner, rows: 2e5, build: keys(1, 50), probe: among(1, 1e7)},
		{name: "dense/left", lookup: left, rows: 2e5, build: keys(1, 2), probe: among(1, 4e5)},
		{name: "sparse/all", lookup: inner, rows: 1e6, build: keys(far, 1), probe: among(far, 1e6)},
		{name: "sparse/2%", lookup: inner, rows: 2e5, build: keys(far, 50), probe: among(far, 1e7)},
		{name: "sparse/2%/unsieved", lookup: inner, rows: 2e5, build: keys(far, 50), probe: among(far, 1e7), unsieved: true},
		{name: "two/2%", lookup: two, rows: 2e5, build: keys(1, 50), probe: among(1, 1e7)},
		{name: "two/2%/unsieved", lookup: two, rows: 2e5, build: keys(1, 50), probe: among(1, 1e7), unsieved: true},
		{name: "exons", lookup: within, rows: 1e6, build: exon, probe: exon},
		{name: "exons/sorted", lookup: within, rows: 1e6, build: exon, probe: exon, sorted: true},
		{name: "exons/spanned", lookup: within, rows: 1e6, build: spanned, probe: exon},
	} {
		b.Run(c.name, func(b *testing.B) {
			build, all := inMemory(drawn(c.rows, c.build)), drawn(probes, c.probe)
			if c.sorted {
				slices.SortFunc(all, func(a, b row) int { return cmp.Or(cmp.Compare(a[0], b[0]), cmp.Compare(a[1], b[1])) })
			}
			probe, began := inMemory(all[:1]), time.Now()
			rows, t := join(b.Context(), probe, build, c.lookup)
			read := func() {
				columnartest.Check(b, rows.Read(b.Context(), op.Want{Fields: []int{2, 5}, Last: true}, op.Consumer{Take: func(op.Batch) error { return nil }}))
			}
			read() // It makes the index of ranges.
			building := time.Since(began)
			if probe.all = inMemory(all).all; c.unsieved {
				t.sieve = nil
			}
			for b.Loop() {
				read()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*probes), "ns/row")
			b.ReportMetric(float64(building)/float64(c.rows), "ns/built")
		})
	}
}
