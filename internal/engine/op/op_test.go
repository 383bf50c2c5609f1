package op_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"lockstep"
	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/columnartest"
	"lockstep/internal/data/listing"
	"lockstep/internal/data/parquet"
	"lockstep/internal/data/table"
	"lockstep/internal/engine/index"
	"lockstep/internal/engine/key"
	"lockstep/internal/engine/op"
	"lockstep/internal/engine/op/load"
	"lockstep/internal/engine/op/pair"
	"lockstep/internal/engine/op/project"
	"lockstep/internal/engine/op/scan"
	"lockstep/internal/engine/op/write"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/split"
	"lockstep/locksteptest"
)

// A row has whole numbers. The reference works on these alone.
type row []int64

const null = -1

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func schemaOf(fields int) *columnar.Schema {
	specs := make([]columnar.Spec, fields)
	for i := range specs {
		specs[i] = columnar.Spec{Name: fmt.Sprint("f", i), Kind: columnar.Int, Width: 8, Nullable: true}
	}
	return columnar.Flat(specs...)
}

func batchOf(rows []row) *columnar.Batch {
	b := columnar.NewBatch(schemaOf(len(rows[0])))
	for _, r := range rows {
		for i, v := range r {
			if v == null {
				b.Columns[i].AppendNull()
			} else {
				columnar.AppendValue(&b.Columns[i], v)
			}
		}
	}
	return b
}

func rowsOf(b *columnar.Batch) []row {
	rows := make([]row, b.Rows())
	for i := range b.Columns {
		var c columnar.Column
		c.Reset(b.Columns[i].Leaf)
		c.AppendSlots(&b.Columns[i], 0, len(rows))
		c.Flatten()
		for at, v := range columnar.Values[int64](&c) {
			if c.Null(at) {
				v = null
			}
			rows[at] = append(rows[at], v)
		}
	}
	return rows
}

const keys = 500

// probeRows have a number, a key that is rarely NULL, and noise.
func probeRows(n int) (rows []row) {
	random := rand.New(rand.NewPCG(1, 2))
	for i := range int64(n) {
		rows = append(rows, row{i, random.Int64N(keys+1) - 1, random.Int64()})
	}
	return rows
}

// buildRows have a key, as often as some function says, and another key.
func buildRows(times func(key int64) int64) (rows []row) {
	for k := range int64(keys) {
		for i := range times(k) {
			rows = append(rows, row{k, (7*k + i) % keys})
		}
	}
	return rows
}

var (
	single = buildRows(func(k int64) int64 { return min(k%5, 1) })
	uneven = buildRows(func(k int64) int64 { return k % 4 })
)

// reference joins on the build rows' first field.
func reference(probe, build []row, l plan.Lookup) (rows []row) {
	partners := map[int64][]row{}
	for _, b := range build {
		partners[b[0]] = append(partners[b[0]], b)
	}
	for _, p := range probe {
		switch found := partners[p[l.Key[0]]]; {
		case l.Pairs && found != nil:
			for _, b := range found {
				rows = append(rows, slices.Concat(p, b))
			}
		case !l.Alone.Include(found != nil):
		case l.Pairs:
			rows = append(rows, slices.Concat(p, row{null, null}))
		default:
			rows = append(rows, p)
		}
	}
	return rows
}

func hold(build []row) *pair.Local {
	schema := schemaOf(len(build[0]))
	l := &pair.Local{Partners: &pair.Partners{Rows: columnar.NewRowStore(columnar.PlainLayout(schema, schema.LeavesOf(nil)))}, Keys: index.NewSet(0), Matched: index.NewBitset(keys)}
	var k key.Keys
	formatOf(schema, 0).Read(batchOf(build), &k)
	keyOf := l.Keys.Add(nil, &k)
	l.Padding = int32(l.Keys.Len())
	must(0, errors.Join(l.Append(batchOf(build)), l.Append(pair.NullRow(schema))))
	l.Groups = index.NewGroups(append(keyOf, l.Padding), l.Keys.Len()+1, []index.Range{{To: int32(len(build) + 1)}})
	return l
}

func formatOf(s *columnar.Schema, field int) *key.Format {
	return key.Of(s, []int{field}, s, []int{field}, 1)
}

func joinedSchema(in op.Rows, build []row, l plan.Lookup) *columnar.Schema {
	if !l.Pairs {
		return in.Schema()
	}
	return schemaOf(len(in.Schema().Fields) + len(build[0]))
}

func matcherOf(in op.Rows, build []row, l plan.Lookup) *pair.Matcher {
	return must(pair.New(&l, in.Schema(), schemaOf(len(build[0])), joinedSchema(in, build, l), 64<<10))
}

// lookUp is a lookup whose answers are all of the build rows.
func lookUp(t *testing.T, in op.Rows, build []row, l plan.Lookup) (op.Rows, *pair.Matcher) {
	held, m, format := hold(build), matcherOf(in, build, l), formatOf(schemaOf(1), 0)
	var keyOf []int32
	var k key.Keys
	columnartest.Check(t, in.Read(t.Context(), op.Want{Fields: l.Key}, op.Consumer{Take: func(b op.Batch) error {
		if b.Offset != int64(len(keyOf)) {
			return fmt.Errorf("the batch after %d rows has the offset %d", len(keyOf), b.Offset)
		}
		b.Keys(format, &k)
		keyOf = held.Keys.Find(keyOf, &k)
		held.Matched.Set(keyOf[b.Offset:]...)
		for _, row := range b.Rejected {
			keyOf[b.Offset+int64(row)] = pair.Rejected
		}
		return nil
	}}))
	return m.Answered(in, keyOf, held.Matched, held.Partners), m
}

// scanOf returns a source of the Parquet files in a directory, whose parts are small, and their pieces.
func scanOf(t *testing.T, dir, where string) (*scan.Source, []scan.Piece) {
	whole := must(table.Inspect(t.Context(), must(listing.List(t.Context(), must(listing.Named(dir))))))
	var pieces []scan.Piece
	var base int64
	for _, f := range whole.Files {
		p := scan.Piece{File: f.File, Span: split.Span{From: base}, Base: base, Bytes: f.Size}
		for _, g := range f.Groups {
			base += g.Rows
		}
		p.To = base
		pieces = append(pieces, p)
	}
	opened := must(scan.Open(&plan.Table{Schema: whole.Schema.Marshal()}, &plan.Scan{Fields: whole.Schema.LeavesOf(nil), Where: where}))
	return &scan.Source{Table: opened, Limits: scan.Limits{Window: 32 << 10, BatchRows: 1500, BatchBytes: 64 << 10, PageBytes: 64 << 20}}, pieces
}

func stored(t *testing.T, rows []row) (dir string) {
	var file bytes.Buffer
	w := must(parquet.NewWriter(&file, schemaOf(len(rows[0])), parquet.WriteOptions{GroupBytes: 64 << 10}))
	for some := range slices.Chunk(rows, 1000) {
		columnartest.Check(t, w.Write(batchOf(some)))
	}
	dir = t.TempDir()
	columnartest.Check(t, errors.Join(w.Close(), os.WriteFile(filepath.Join(dir, "0.parquet"), file.Bytes(), 0o600)))
	return dir
}

func scanned(t *testing.T, dir, where string) op.Rows {
	source, pieces := scanOf(t, dir, where)
	return source.Rows(pieces)
}

// collect is a last reading by so many consumers.
func collect(t *testing.T, in op.Rows, consumers int) (rows []row) {
	var mu sync.Mutex
	columnartest.Check(t, in.Read(t.Context(), op.Want{Last: true}, slices.Repeat([]op.Consumer{{Take: func(b op.Batch) error {
		mu.Lock()
		defer mu.Unlock()
		rows = append(rows, rowsOf(b.Batch)...)
		return nil
	}}}, consumers)...))
	return rows
}

// written returns the rows of the output that a Sink makes, and the progress that it has shown.
func written(t *testing.T, in op.Rows, w plan.Write) (_ []row, taken int64) {
	out := t.TempDir()
	program := lockstep.Program{Name: "write", Step: func(ctx context.Context, r *lockstep.Round) error {
		sink := must(write.New(ctx, r, &w, in.Schema(), write.Options{Streams: 3, GroupBytes: 128 << 10, Progress: func(rows int64) { atomic.AddInt64(&taken, rows) }}))
		if err := errors.Join(sink.Take(ctx, split.PositionSpan{}, in), sink.WriteEmpty()); err != nil {
			return lockstep.Fatal(err)
		}
		_, err := sink.Commit()
		return err
	}}
	must(locksteptest.Run(t, program, locksteptest.Options{Ranks: 1, Out: out}).Wait())
	return collect(t, scanned(t, out, ""), 1), taken
}

func sorted(rows []row) []row { return slices.SortedFunc(slices.Values(rows), slices.Compare) }

func same(t *testing.T, got, want []row) {
	t.Helper()
	for i := range min(len(got), len(want)) {
		if !slices.Equal(got[i], want[i]) {
			t.Fatalf("row %d is %v, not %v", i, got[i], want[i])
		}
	}
	if len(got) != len(want) {
		t.Fatalf("there are %d rows, not %d", len(got), len(want))
	}
}

var lookups = map[string]plan.Lookup{
	"pairs": {Pairs: true}, "padded": {Pairs: true, Alone: plan.Unpaired{Unmatched: true}},
	"matched": {Alone: plan.Unpaired{Matched: true}}, "unmatched": {Alone: plan.Unpaired{Unmatched: true}}, "nothing": {},
}

func TestAChainOfLookupsGivesTheReferenceRowsInOrder(t *testing.T) {
	const rejected = 3000
	probe := probeRows(20_000)
	dir := stored(t, probe)
	for a, first := range lookups {
		for b, second := range lookups {
			for _, w := range []plan.Write{{Ordered: true}, {Regroup: true}} {
				t.Run(fmt.Sprint(a, " then ", b, " ", w.Ordered), func(t *testing.T) {
					first.Key = []int{1}
					rows, m := lookUp(t, scanned(t, dir, fmt.Sprint("f0 >= ", rejected)), uneven, first)
					second.Key = []int{1}
					if first.Pairs {
						second.Key = []int{4} // of the partner
					}
					rows, _ = lookUp(t, rows, uneven, second)
					between := reference(probe[rejected:], uneven, first)
					want := reference(between, uneven, second)
					got, taken := written(t, rows, w)
					if w.Regroup {
						got, want = sorted(got), sorted(want)
					}
					same(t, got, want)
					if b == "nothing" {
						return // Its input is not read again.
					}
					matched := int64(len(reference(probe[rejected:], uneven, plan.Lookup{Key: first.Key, Alone: plan.Unpaired{Matched: true}})))
					count := pair.Count{Taken: int64(len(probe)), Matched: matched, Unmatched: int64(len(probe)) - rejected - matched, Rejected: rejected, Given: int64(len(between))}
					if m.Count() != count || taken != count.Taken {
						t.Errorf("the count is %+v, not %+v, and the progress %d", m.Count(), count, taken)
					}
				})
			}
		}
	}
}

func TestTwoLookupsAndAProjectionAreWrittenInOrder(t *testing.T) {
	probe := probeRows(40_000)
	dir, first, second := stored(t, probe), lookups["padded"], lookups["padded"]
	first.Key, second.Key = []int{1}, []int{4}
	for _, c := range []struct {
		first, second []row
		where         string
	}{{single, single, ""}, {uneven, single, ""}, {single, uneven, ""}, {single, single, "f1 > 9"}} {
		fields := []int{6, 2, plan.Null, 0, 2}
		stage := func() op.Rows {
			rows, _ := lookUp(t, scanned(t, dir, c.where), c.first, first)
			rows, _ = lookUp(t, rows, c.second, second)
			return project.New(&plan.Project{Fields: fields}, schemaOf(len(fields))).Of(rows)
		}
		var want []row
		for _, r := range reference(reference(probe, c.first, first), c.second, second) {
			if c.where == "" || r[1] > 9 {
				want = append(want, row{r[6], r[2], null, r[0], r[2]})
			}
		}
		got, _ := written(t, stage(), plan.Write{Ordered: true})
		same(t, got, want)
	}
}

func TestRejectedRowsAreNotWritten(t *testing.T) {
	probe := probeRows(20_000)
	got, _ := written(t, scanned(t, stored(t, probe), "f1 > 9 AND f0 >= 5000"), plan.Write{Ordered: true})
	same(t, got, slices.DeleteFunc(probe[5000:], func(r row) bool { return r[1] <= 9 }))
}

func TestArrivingRowsMeetOnlyTheirOwnBucketsPartners(t *testing.T) {
	probe, builds := probeRows(10_000), [][]row{single, uneven}
	for name, l := range lookups {
		l.Key = []int{1}
		type frame struct {
			bucket int
			data   []byte
		}
		frames := make(chan frame, len(probe))
		var want []row
		for some := range slices.Chunk(probe, 100) {
			bucket := len(frames) / 5 % 2
			frames <- frame{bucket, new(columnar.Packer).Frame(batchOf(some), false)}
			here := l
			if bucket == 1 { // It decides for no key.
				want = append(want, reference(slices.DeleteFunc(slices.Clone(some), func(r row) bool { return r[1] != null }), nil, l)...)
				here.Alone = plan.Unpaired{}
			}
			want = append(want, reference(some, builds[bucket], here)...)
		}
		close(frames)
		arriving := &load.Arriving{Of: schemaOf(3), BatchRows: 250, BatchBytes: 1 << 20, Receive: func(_ context.Context, add func(int, []byte) error) (err error) {
			for f := range frames {
				err = errors.Join(err, add(f.bucket, f.data))
			}
			return err
		}}
		held, m := []*pair.Local{hold(builds[0]), hold(builds[1])}, matcherOf(arriving, single, l)
		held[1].Decides = func(uint64) bool { return false }
		same(t, sorted(collect(t, m.Found(arriving, formatOf(arriving.Of, 1), func(bucket int) *pair.Local { return held[bucket] }), 3)), sorted(want))
		if c := m.Count(); c.Taken != int64(len(probe)) || c.Given != int64(len(want)) || !held[0].Matched.Has(0) || !held[1].Matched.Has(0) {
			t.Errorf("%s: the count is %+v, or a key has no flag", name, c)
		}
	}
}

func TestRowsOfASetArePaddedInBatchesOfBoundedSize(t *testing.T) {
	const batchBytes, width = 16 << 10, 100
	fields := append([]int{1}, slices.Repeat([]int{plan.Null}, width-1)...)
	var choices []pair.Choice
	var want []row
	for _, build := range [][]row{single, uneven} {
		held := hold(build)
		choice := pair.Choice{Partners: held.Partners}
		for number := range held.Padding {
			choice.Keys = append(choice.Keys, number)
		}
		choices = append(choices, choice)
		for _, r := range build {
			want = append(want, append(row{r[1]}, slices.Repeat(row{null}, width-1)...))
		}
	}
	rows := project.New(&plan.Project{Fields: fields}, schemaOf(width)).Of(pair.Chosen(schemaOf(2), batchBytes, choices...))
	columnartest.Check(t, rows.Read(t.Context(), op.Want{}, op.Consumer{Take: func(b op.Batch) error {
		if b.Size() > batchBytes {
			return fmt.Errorf("a batch has %d bytes", b.Size())
		}
		return nil
	}}))
	same(t, collect(t, rows, 1), want)
}

func TestAMorselThatIsGivenUpMakesRoomForTheNext(t *testing.T) {
	probe := probeRows(10_000)
	source, pieces := scanOf(t, stored(t, probe), "")
	first, second := pieces[0], pieces[0]
	first.To, second.From = 4000, 4000
	fetcher := &scan.Fetcher{Room: first.Bytes}
	spans := []split.Span{first.Span, second.Span}
	source.Add(t.Context(), fetcher, plan.Morsel{Span: spans[0], Pieces: []scan.Piece{first}})
	source.Add(t.Context(), fetcher, plan.Morsel{Span: spans[1], Pieces: []scan.Piece{second}})
	t.Cleanup(fetcher.Start())
	ctx, giveUp := context.WithCancel(t.Context())
	stop := op.Consumer{Take: func(op.Batch) error { return io.ErrShortWrite }}
	if err := must(source.Open(ctx, op.Morsel{Span: spans[0]})).Read(ctx, op.Want{}, stop, stop); !errors.Is(err, io.ErrShortWrite) {
		t.Errorf("a consumer's error became %v", err)
	}
	giveUp()
	same(t, collect(t, must(source.Open(t.Context(), op.Morsel{Span: spans[1]})), 1), probe[4000:])
}
