package spool

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"

	"lockstep"
	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/columnartest"
	"lockstep/internal/data/columnar/mem"
	"lockstep/internal/data/parquet"
	"lockstep/internal/data/table"
	"lockstep/internal/engine/op"
	"lockstep/internal/engine/op/scan"
	"lockstep/internal/engine/op/write"
	"lockstep/internal/engine/place"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/split"
	"lockstep/locksteptest"
)

// batches are rows of which each batch is an op.Part.
type batches struct {
	schema *columnar.Schema
	all    []*columnar.Batch
}

func (b batches) Schema() *columnar.Schema { return b.schema }

func (b batches) Read(ctx context.Context, _ op.Want, to ...op.Consumer) error {
	var next atomic.Int32
	turns := make([]chan struct{}, len(b.all)+1)
	for i := range turns {
		turns[i] = make(chan struct{})
	}
	close(turns[0])
	return op.Feed(ctx, to, func(_ context.Context, c op.Consumer) (err error) {
		for i := next.Add(1) - 1; int(i) < len(b.all); i = next.Add(1) - 1 {
			wait := func() error { <-turns[i]; return nil }
			if c.Begin == nil {
				err = errors.Join(err, c.Take(op.Batch{Batch: b.all[i]}))
			} else {
				err = errors.Join(err, c.Begin(op.Part{Wait: wait}), c.Take(op.Batch{Batch: b.all[i]}), c.End(), wait())
			}
			close(turns[i+1])
		}
		return err
	})
}

func (b batches) spell() (rows []string) {
	for _, one := range b.all {
		rows = append(rows, columnartest.Spell(one)...)
	}
	return rows
}

// spooled has three ranks take the morsels in turn, and then calls check in the coordinator.
func spooled(t testing.TB, p *plan.Spool, morsels []batches, check func(ctx context.Context, wheres [][]byte) error) {
	step := func(ctx context.Context, r *lockstep.Round) error {
		s, err := New(ctx, r, p, 7, morsels[0].schema, write.Options{Position: 100, Streams: 3, GroupBytes: 64 << 10})
		for i := int64(r.Rank()); i < int64(len(morsels)) && err == nil; i += 3 {
			err = s.Take(ctx, split.PositionSpan{From: i, To: i + 1}, morsels[i])
		}
		if err == nil {
			err = s.End(func(p Prefix) { r.Report(p.Where) })
		}
		return lockstep.Fatal(err)
	}
	program := lockstep.Program{Name: "spool", Step: step, Plan: func(ctx context.Context, s *lockstep.Saved) (*lockstep.Plan, error) {
		if s.Round == 0 {
			return &lockstep.Plan{}, nil
		}
		return &lockstep.Plan{Commit: true}, check(ctx, s.Reports)
	}}
	if _, err := locksteptest.Run(t, program, locksteptest.Options{Ranks: 3, Memory: 128 << 20}).Wait(); err != nil {
		t.Fatal(err)
	}
}

// read scans a part as a worker would, from pieces that have been through a plan. Every other one is fetched ahead.
func read(ctx context.Context, wheres [][]byte, schema *columnar.Schema, part int, span *split.Span) (*columnar.Batch, error) {
	t, err := Open(ctx, wheres, schema, part, span)
	if err != nil {
		return nil, err
	}
	var planned, pieces []plan.Piece
	var row int64
	for _, f := range t.Files {
		for _, g := range f.Groups {
			planned = append(planned, plan.Piece{
				File: f.File, Span: split.Span{From: row, To: row + g.Rows}, Base: row - g.First, Offset: g.Offset, Bytes: (g.End - g.Offset) * int64(len(planned)%2),
			})
			row += g.Rows
		}
	}
	text, _ := json.Marshal(planned)
	_ = json.Unmarshal(text, &pieces)
	source, fetcher := &scan.Source{Table: &scan.Table{Opener: table.NewOpener(schema, new(op.Want).FieldsOf(schema))}}, scan.Fetcher{Room: 1 << 30}
	morsel := split.Span{To: row}
	source.Add(ctx, &fetcher, plan.Morsel{Span: morsel, Pieces: pieces})
	rows, err := source.Open(ctx, op.Morsel{Span: morsel})
	if err != nil || row != t.Rows {
		return nil, fmt.Errorf("a table of %d rows has %d in its groups: %w", t.Rows, row, err)
	}
	defer fetcher.Start()()
	all := columnar.NewBatch(schema)
	return all, errors.Join(t.Peek(ctx), rows.Read(ctx, op.Want{Last: true}, op.Consumer{Take: func(b op.Batch) error {
		all.Append(b.Batch, 0, b.Rows())
		all.Flatten()
		return nil
	}}))
}

func TestAnOrderedSpoolGivesBackAnySpanOfAnyRows(t *testing.T) {
	r := columnartest.Seeded(t)
	for range 25 {
		schema := columnartest.RandomSchema(t, r)
		schema = columnar.SchemaOf(append(slices.Clone(schema.Fields), schema.Fields[0])...) // Names may repeat.
		var morsels []batches
		var want []string
		for range 1 + r.IntN(7) {
			m := batches{schema: schema}
			for range r.IntN(5) {
				m.all = append(m.all, columnartest.RandomBatch(r, schema, r.IntN(1500)))
			}
			morsels, want = append(morsels, m), append(want, m.spell()...)
		}
		from := r.IntN(len(want) + 1)
		spans := []split.Span{{To: int64(len(want))}, {From: int64(from), To: int64(from + r.IntN(len(want)-from+1))}}
		spooled(t, &plan.Spool{Ordered: true}, morsels, func(ctx context.Context, wheres [][]byte) error {
			for _, span := range spans {
				if got, err := read(ctx, wheres, schema, 0, &span); err != nil || !slices.Equal(columnartest.Spell(got), want[span.From:span.To]) {
					return errors.Join(err, fmt.Errorf("the rows %v differ", span))
				}
			}
			return nil
		})
	}
}

var keyed = columnar.Flat(columnar.Spec{Name: "k", Kind: columnar.Int, Width: 4, Nullable: true}, columnar.Spec{Name: "s", Kind: columnar.String}, columnar.Spec{Name: "n", Kind: columnar.Uint, Width: 8})

// numbered returns morsels whose row n has the key n%5000, or NULL for every tenth.
func numbered(morsels, rows int) (all []batches) {
	for m := range morsels {
		b := columnar.NewBatch(keyed)
		for n := m * rows; n < (m+1)*rows; n++ {
			if n%10 == 0 {
				b.Columns[0].AppendNull()
			} else {
				columnar.AppendValue(&b.Columns[0], int32(n%5000))
			}
			b.Columns[1].AppendBytes(fmt.Appendf(nil, "row %040d", n))
			columnar.AppendValue(&b.Columns[2], uint64(n))
		}
		all = append(all, batches{keyed, []*columnar.Batch{b}})
	}
	return all
}

func TestEachRowIsInOnePartWithAllOthersOfItsKey(t *testing.T) {
	const rows, scale = 600_000, 1 << 44
	padded := keyed.Nullable(1, 2)
	for _, p := range []plan.Spool{{Parts: 300, Key: []int{0}, Against: keyed.Select(2).Marshal()}, {Parts: 2, Key: []int{0}, Codec: parquet.Zstd}, {Parts: 64, Scale: scale}} {
		spooled(t, &p, numbered(12, rows/12), func(ctx context.Context, wheres [][]byte) error {
			sizes, err := Sizes(ctx, wheres, p.Parts)
			partOf, times := map[int32]int{}, make([]int, rows)
			for part, size := range sizes {
				b, err := read(ctx, wheres, padded, part, nil)
				if err != nil || int64(b.Rows()) != size.Rows || b.Rows() > 4*rows/p.Parts {
					return errors.Join(err, fmt.Errorf("part %d should have %d rows", part, size.Rows))
				}
				for row, n := range columnar.Values[uint64](&b.Columns[2]) {
					k := columnar.Values[int32](&b.Columns[0])[row]
					want, known := partOf[k]
					if p.Scale != 0 {
						want = place.BucketOf(n*scale, p.Parts)
					} else if !known || n%10 == 0 {
						want, partOf[k] = part, part
					}
					if times[n]++; part != want || string(b.Columns[1].Bytes(row)) != fmt.Sprintf("row %040d", n) {
						return fmt.Errorf("row %d is %q, in part %d for %d", n, b.Columns[1].Bytes(row), part, want)
					}
				}
			}
			if slices.Min(times) != 1 || slices.Max(times) != 1 {
				return errors.Join(err, errors.New("some row is lost or doubled"))
			}
			return nil
		})
	}
}

func TestPartsShareObjectsAndTheirIndexesAreReadOnce(t *testing.T) {
	spooled(t, &plan.Spool{Parts: 100, Key: []int{0}}, numbered(6, 5000), func(ctx context.Context, wheres [][]byte) error {
		_, err := Sizes(ctx, wheres, 100)
		objects := map[string]bool{}
		for part := 0; part < 100 && err == nil; part++ {
			var opened *table.Table
			if opened, err = Open(ctx, wheres, keyed, part, nil); err != nil {
				return err
			}
			for _, f := range opened.Files { // Any further read would fail.
				objects[f.Section.Object.Key] = true
				_ = os.Remove(f.Section.Object.URL(ctx))
			}
			err = opened.Choose(ctx, keyed, []int{1})
		}
		if len(objects) != 3 {
			t.Errorf("three ranks made %d objects", len(objects))
		}
		return err
	})
}

func TestLargeIndexesBeginAnotherObject(t *testing.T) {
	program := lockstep.Program{Name: "spool", Step: func(ctx context.Context, r *lockstep.Round) error {
		s, _ := New(ctx, r, &plan.Spool{}, 0, keyed, write.Options{GroupBytes: 4 << 10})
		s.objects.mostIndex = 100
		in := numbered(1, 20_000)[0]
		err := s.Take(ctx, split.PositionSpan{}, in)
		var all Prefix
		commitErr := s.End(func(p Prefix) { all = p })
		rows := all.Rows
		opened, _ := Open(ctx, [][]byte{all.Where}, keyed, 0, nil)
		got, readErr := read(ctx, [][]byte{nil, all.Where}, keyed, 0, nil)
		if err = errors.Join(err, commitErr, readErr); err == nil && (rows != 20_000 || len(opened.Files) < 2 || !slices.Equal(columnartest.Spell(got), in.spell())) {
			err = fmt.Errorf("%d rows in %d objects are not those that were given", rows, len(opened.Files))
		}
		return lockstep.Fatal(err)
	}}
	if _, err := locksteptest.Run(t, program, locksteptest.Options{Ranks: 1}).Wait(); err != nil {
		t.Fatal(err)
	}
}

func TestEachSealHasJustTheRowsBeforeItWhateverFollows(t *testing.T) {
	const rows = 3000
	morsels := slices.Insert(numbered(6, rows), 2, batches{schema: keyed})
	for _, p := range []plan.Spool{{Ordered: true}, {Parts: 5, Key: []int{0}}} {
		program := lockstep.Program{Name: "spool", Step: func(ctx context.Context, r *lockstep.Round) error {
			s, err := New(ctx, r, &p, 0, keyed, write.Options{Streams: 2, GroupBytes: 16 << 10})
			var sealed []Prefix
			for i, m := range morsels {
				if err = errors.Join(err, s.Take(ctx, split.PositionSpan{From: int64(i), To: int64(i + 1)}, m)); i < len(morsels)-1 {
					s.Seal(func(p Prefix) { sealed = append(sealed, p) })
				}
			}
			if s.Discard(); len(sealed) != len(morsels)-1 {
				return lockstep.Fatal(errors.Join(err, fmt.Errorf("%d seals have come", len(sealed))))
			}
			var want []string
			for i, prefix := range sealed {
				var got []string
				for part := range max(p.Parts, 1) {
					b, err := read(ctx, [][]byte{prefix.Where}, keyed, part, nil)
					if err != nil {
						return lockstep.Fatal(err)
					}
					got = append(got, columnartest.Spell(b)...)
				}
				if want = append(want, morsels[i].spell()...); !p.Ordered {
					slices.Sort(got)
					slices.Sort(want)
				}
				if !slices.Equal(got, want) || prefix.Rows != int64(len(want)) {
					t.Errorf("seal %d of %+v has %d rows and claims %d, which are not the %d before it", i, p, len(got), prefix.Rows, len(want))
				}
			}
			return lockstep.Fatal(err)
		}}
		if _, err := locksteptest.Run(t, program, locksteptest.Options{Ranks: 1}).Wait(); err != nil {
			t.Fatal(err)
		}
	}
}

func liveBytes() int {
	var m runtime.MemStats
	runtime.GC()
	runtime.GC() // Pools are emptied by the second.
	runtime.ReadMemStats(&m)
	return int(m.HeapAlloc)
}

func TestDividingStaysWithinItsRoom(t *testing.T) {
	const room, rows = 8 << 20, 2000
	var specs []columnar.Spec
	for i := range 12 {
		specs = append(specs, columnar.Spec{Name: fmt.Sprint(i), Kind: columnar.String})
	}
	schema := columnar.Flat(specs...)
	e, _ := (&objects{schema: schema, options: parquet.WriteOptions{GroupBytes: 1 << 20}}).newEncoder()
	e.Deliver = func(func(*parquet.Writer) error) error { return nil }
	d, _ := newDivider(&plan.Spool{Parts: 300, Key: []int{0}}, 0, schema, room, e)
	before := liveBytes()
	for turn := range 4 * (len(specs) - 1) { // Each column in turn has the long values.
		b := columnar.NewBatch(schema)
		for row := range rows {
			for i := range b.Columns {
				b.Columns[i].AppendBytes(fmt.Appendf(nil, "%*d", 1000*mem.Bit(i == 1+turn/4), row))
			}
		}
		columnartest.Check(t, d.add(b))
	}
	if held := liveBytes() - before; held > room*3/2 {
		t.Errorf("it holds %d bytes", held)
	}
	columnartest.Check(t, d.flush())
}
