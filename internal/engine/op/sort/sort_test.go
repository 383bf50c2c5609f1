package sort

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/columnartest"
	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/op"
	"lockstep/internal/engine/op/optest"
	"lockstep/internal/engine/place"
	"lockstep/internal/engine/plan"
)

var (
	sizes  = &plan.Sizes{BatchRows: 4096, BatchBytes: plan.MiB}
	schema = columnar.Flat(
		columnar.Spec{Name: "row", Kind: columnar.Int, Width: 4},
		columnar.Spec{Name: "text", Kind: columnar.String},
		columnar.Spec{Name: "number", Kind: columnar.Int, Width: 8})
	placed  = schema.Concat(columnar.Flat(columnar.Spec{Name: "place", Kind: columnar.Uint, Width: 8}))
	sampled = columnar.Flat(columnar.Spec{Name: "sample", Kind: columnar.Binary})
	keys    = []plan.SortKey{{Value: expr.Column(1, expr.Type{Kind: expr.Varchar})}, {Value: expr.Column(2, expr.Type{Kind: expr.BigInt}), Descending: true}}
	long    = strings.Repeat("x", 3*sampleBytes)
)

var shapes = map[string]func(r *rand.Rand) (string, int64){
	"numbers": func(r *rand.Rand) (string, int64) { return "", r.Int64N(2e9) - 1e9 },
	"digits":  func(r *rand.Rand) (string, int64) { return fmt.Sprintf("Customer#%012d", r.IntN(1e9)), 0 },
	"loci":    func(r *rand.Rand) (string, int64) { return fmt.Sprint("chr", r.IntN(22)), r.Int64N(2e8) },
	"few":     func(r *rand.Rand) (string, int64) { return "", r.Int64N(5) },
	"hot":     func(r *rand.Rand) (string, int64) { return "", r.Int64N(2) * (r.Int64N(2e9) - 1e9) },
	"long":    func(r *rand.Rand) (string, int64) { return long, r.Int64N(2) * r.Int64N(1e9) },
}

func drawRows(r *rand.Rand, n int32, shape func(*rand.Rand) (string, int64)) *columnar.Batch {
	b := columnar.NewBatch(schema)
	for row := range n {
		text, number := shape(r)
		columnar.AppendValue(&b.Columns[0], row)
		b.Columns[1].AppendBytes([]byte(text))
		columnar.AppendValue(&b.Columns[2], number)
	}
	return b
}

func comparer(b *columnar.Batch) func(i, j int32) int {
	numbers := columnar.Values[int64](&b.Columns[2])
	return func(i, j int32) int {
		return cmp.Or(bytes.Compare(b.Columns[1].Bytes(int(i)), b.Columns[1].Bytes(int(j))), cmp.Compare(numbers[j], numbers[i]))
	}
}

func inOrder(b *columnar.Batch) []int32 {
	return slices.SortedStableFunc(slices.Values(expr.All(b.Rows())), comparer(b))
}

func sampleOf(rows op.Rows, every int64) op.Rows {
	return optest.Must(NewSample(&plan.Order{Keys: keys, Every: every}, schema, sampled)).Of(rows)
}

func placeBy(t testing.TB, samples op.Rows) *Place {
	return optest.Must(NewPlace(&plan.Order{Keys: keys}, schema, placed, optest.Must(ReadSamples(t.Context(), samples))))
}

func sortOf(t testing.TB, rows op.Rows, o *plan.Order, every int64, n int) op.Rows {
	all, dealt := optest.Collect(t, placeBy(t, sampleOf(rows, every)).Of(rows)), make([][]int32, n)
	for row, at := range columnar.Values[uint64](&all.Columns[3]) {
		dealt[place.BucketOf(at, n)] = append(dealt[place.BucketOf(at, n)], int32(row))
	}
	buckets := make([]op.Rows, n)
	for i := range buckets {
		buckets[i] = optest.Cut(placed, all.Take(dealt[i]), sizes.BatchRows)
	}
	return optest.Must(NewSort(o, placed, schema, sizes)).Of(buckets, 0)
}

func TestPartsInOrderHaveTheRowsInOrderWhateverTheSamples(t *testing.T) {
	for name, shape := range shapes {
		for _, every := range []int64{1, 50, 3000, 1 << 50} {
			b, got := drawRows(columnartest.Seeded(t), 3000, shape), []int32{}
			consumers := make([]op.Consumer, 3)
			for i := range consumers {
				var part op.Part
				var held []int32
				consumers[i] = op.Consumer{
					Begin: func(p op.Part) error { part, held = p, nil; return nil },
					Take:  func(b op.Batch) error { held = append(held, columnar.Values[int32](&b.Columns[0])...); return nil },
					End:   func() error { err := part.Wait(); got = append(got, held...); return err },
				}
			}
			columnartest.Check(t, sortOf(t, optest.Cut(schema, b, 700), &plan.Order{Keys: keys}, every, 300).Read(t.Context(), op.Want{Fields: []int{0}}, consumers...))
			tied := func(i, j int32) bool { return comparer(b)(i, j) == 0 }
			if !slices.EqualFunc(got, inOrder(b), tied) || !slices.Equal(slices.Sorted(slices.Values(got)), expr.All(b.Rows())) {
				t.Errorf("%s, sampled one in %d: the rows are not all there, in order", name, every)
			}
		}
	}
}

func TestABucketsSortIsStableAlsoIfEachPassPartsOneKey(t *testing.T) {
	b := drawRows(columnartest.Seeded(t), 5000, func(r *rand.Rand) (string, int64) { return long[:r.IntN(100)], r.Int64N(2) })
	got := optest.Collect(t, sortOf(t, optest.Cut(schema, b, 700), &plan.Order{Keys: keys}, 100, 1))
	if !slices.Equal(columnar.Values[int32](&got.Columns[0]), inOrder(b)) {
		t.Error("the order differs")
	}
}

func TestTopKeepsTheFirstRowsInAnyRoom(t *testing.T) {
	for name, shape := range shapes {
		b := drawRows(columnartest.Seeded(t), 5000, shape)
		for _, limit := range []int64{0, 1, 10, 1000, 1 << 62} {
			for i, room := range []int{plan.GiB, 200 * plan.KiB, 1, plan.GiB} {
				o, want := &plan.Order{Keys: keys, Limit: &limit}, inOrder(b)
				if i == 3 {
					o.Keys, want = nil, expr.All(b.Rows())
				}
				want = want[:min(int(limit), len(want))]
				top := optest.Must(NewTop(o, schema, schema, sizes, room)).Of(optest.Cut(schema, b, 300))
				if got := optest.Collect(t, sortOf(t, top, o, 100, 1)); !slices.Equal(columnar.Values[int32](&got.Columns[0]), want) {
					t.Errorf("%s, limit %d, room %d: other rows come first", name, limit, room)
				}
				if passed := optest.Collect(t, top, 0).Rows(); room == plan.GiB && passed != len(want) {
					t.Errorf("%s, limit %d: %d rows pass", name, limit, passed)
				}
			}
		}
	}
}

// Without places between the samples, those of 10,000 buckets that got any rows would have 40 times their share.
func TestPlacesAreEvenAmongMoreBucketsThanSamples(t *testing.T) {
	const n = 300_000
	for name, shape := range shapes {
		r := rand.New(rand.NewPCG(1, 2))
		rows := optest.Cut(schema, drawRows(r, n, shape), sizes.BatchRows)
		p := placeBy(t, sampleOf(optest.Cut(schema, drawRows(r, 1000, shape), 100), 1))
		places := columnar.Values[uint64](&optest.Collect(t, p.Of(rows), 3).Columns[0])
		// load is the rows of the fullest bucket but some, as a multiple of its share.
		load := func(buckets, but int) float64 {
			counts := make([]int, buckets)
			for _, at := range places {
				counts[place.BucketOf(at, buckets)]++
			}
			slices.Sort(counts)
			return float64(counts[buckets-1-but]*buckets) / n
		}
		few, many, most, worst := load(8, 0), load(300, 0), load(10_000, 100), load(10_000, 0)
		if t.Logf("%s: the loads are %.2f, %.2f, %.2f and %.2f", name, few, many, most, worst); few > 2 || many > 20 || most > 5 || name != "long" && (many > 5 || worst > 75) { // Chance picks the whole long keys.
			t.Fail()
		}
	}
}

func TestPlacesDependNeitherOnBatchesNorOnTheOrderOfSamples(t *testing.T) {
	b := drawRows(columnartest.Seeded(t), 5000, shapes["long"])
	samples := optest.Collect(t, sampleOf(optest.Cut(schema, b, 100), 5))
	if size := len(samples.Columns[0].Data); size > 1000*5*sampleBytes/2 {
		t.Errorf("1,000 samples take %d bytes", size)
	}
	backwards := slices.Clone(expr.All(samples.Rows()))
	slices.Reverse(backwards)
	one := optest.Collect(t, placeBy(t, optest.Cut(sampled, samples, 10)).Of(optest.Cut(schema, b, 100)), 3, 0)
	other := optest.Collect(t, placeBy(t, optest.Cut(sampled, samples.Take(backwards), 99)).Of(optest.Cut(schema, b, 777)), 3, 0)
	columnartest.SameRows(t, columnartest.Spell(one), columnartest.Spell(other))
}

func BenchmarkOrder(b *testing.B) {
	const n = 1 << 20
	for _, name := range []string{"numbers", "digits", "loci"} {
		rows := optest.Cut(schema, drawRows(rand.New(rand.NewPCG(1, 1)), n, shapes[name]), sizes.BatchRows)
		optest.PerRow(b, name+"/top", n, optest.Must(NewTop(&plan.Order{Keys: keys, Limit: new(int64(100))}, schema, schema, sizes, plan.GiB)).Of(rows))
		optest.PerRow(b, name+"/place", n, placeBy(b, sampleOf(rows, 500)).Of(rows))
		optest.PerRow(b, name+"/sort", n, sortOf(b, rows, &plan.Order{Keys: keys}, 500, 8))
	}
}
