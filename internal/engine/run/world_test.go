package run

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"lockstep"
	"lockstep/internal/data/columnar"
	"lockstep/internal/data/listing"
	"lockstep/internal/data/parquet"
	"lockstep/internal/data/table"
	"lockstep/internal/engine/ask"
	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/op"
	"lockstep/internal/engine/op/scan"
	"lockstep/internal/engine/place"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/planner"
	"lockstep/internal/engine/schedule"
	"lockstep/internal/engine/skew"
	"lockstep/internal/engine/split"
	"lockstep/internal/exactjson"
	"lockstep/locksteptest"
)

// This file makes tasks by hand, on tables of whole numbers, and works out beside each stage which rows it should give.

const ranks, waves, null = 4, 3, -1

var allBuckets = plan.Below(ranks * place.Cut)

type row = []int64

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func numbers(fields int) *columnar.Schema {
	var specs []columnar.Spec
	for i := range fields {
		specs = append(specs, columnar.Spec{Name: fmt.Sprint("n", i), Kind: columnar.Int, Width: 8, Nullable: true})
	}
	return columnar.Flat(specs...)
}

func column(field int) *expr.Expr { return expr.Column(field, expr.TypesOf(numbers(1))[0]) }

// A world is a job whose rounds a test plans.
type world struct {
	*testing.T
	locksteptest.Options
	tables []plan.Table
	files  []plan.Piece // by table
	// calling is told of each request before it is sent.
	calling func(ctx context.Context, r *lockstep.Round, to lockstep.Rank, request []byte)
	// saving, if not nil, may change what runOnlyWhatFits tells the planner of a saved round.
	saving func(*lockstep.Saved)
	job    chan *locksteptest.Job

	longShares bool

	rounds  []plan.Task
	results [][]plan.Result
	kept    [][]schedule.Seal
	// progress is of the round under way alone.
	progress schedule.Progress
	scanned  plan.Piece
	saved    map[int][]plan.Stored // by the set's name
}

func newWorld(t *testing.T, exchange lockstep.Exchange) *world {
	return &world{T: t, Options: locksteptest.Options{Ranks: ranks, Exchange: exchange}, job: make(chan *locksteptest.Job, 1), saved: map[int][]plan.Stored{}}
}

func (w *world) piecesOf(dir string) (_ *columnar.Schema, pieces []plan.Piece) {
	whole, base := must(table.Inspect(w.Context(), must(listing.List(w.Context(), must(listing.Named(dir)))))), int64(0)
	for _, f := range whole.Files {
		p := plan.Piece{File: f.File, Base: base}
		for _, g := range f.Groups {
			base += g.Rows
		}
		p.Span = split.Span{From: p.Base, To: base}
		pieces = append(pieces, p)
	}
	return whole.Schema, pieces
}

// A line is a stage so far, and the rows that it gives.
type line struct {
	plan.Stage
	rows []row
}

// scan makes a table of n rows.
func (w *world) scan(n int64, nth func(i int64) row) (l line) {
	var file bytes.Buffer
	schema := numbers(len(nth(0)))
	writer, b := must(parquet.NewWriter(&file, schema, parquet.WriteOptions{GroupBytes: 32 * plan.KiB})), columnar.NewBatch(schema)
	for i := range n {
		l.rows = append(l.rows, nth(i))
		for field, v := range l.rows[i] {
			columnar.AppendValue(&b.Columns[field], v)
		}
		if b.Rows() == 500 || i == n-1 {
			must(0, writer.Write(b))
			b.Reset()
		}
	}
	dir := w.TempDir()
	must(0, errors.Join(writer.Close(), os.WriteFile(filepath.Join(dir, "0.parquet"), file.Bytes(), 0o600)))
	_, pieces := w.piecesOf(dir)
	l.Source.Scan = &plan.Scan{Table: len(w.tables), Fields: schema.LeavesOf(nil)}
	w.tables, w.files = append(w.tables, plan.Table{URL: dir, Rows: n, Schema: schema.Marshal()}), append(w.files, pieces[0])
	return l
}

func (l line) then(o plan.Operator, rows []row) line {
	if o.Schema == nil {
		o.Schema = numbers(len(rows[0])).Marshal()
	}
	l.Operators, l.rows = append(slices.Clip(l.Operators), o), rows
	return l
}

// without drops the rows in which a field is a multiple of some number.
func (l line) without(field int, multiple int64) line {
	rest := must(expr.Call(expr.OpRemainder, column(field), must(expr.Number(fmt.Sprint(multiple)))))
	kept := slices.DeleteFunc(slices.Clone(l.rows), func(r row) bool { return r[field] == null || r[field]%multiple == 0 })
	return l.then(plan.Operator{Filter: must(expr.Call(expr.OpNotEqual, rest, must(expr.Number("0"))))}, kept)
}

// lookUp joins with the first field of some build rows. If below is not nil, the row's field of that number must also be less than the partner's second.
func (l line) lookUp(p plan.Lookup, build line, below *int) line {
	partners := map[int64][]row{}
	for _, b := range build.rows {
		partners[b[0]] = append(partners[b[0]], b)
	}
	var rows []row
	for _, r := range l.rows {
		found := slices.DeleteFunc(slices.Clone(partners[r[p.Key[0]]]), func(b row) bool { return below != nil && r[*below] >= b[1] })
		if alone := p.Alone.Include(len(found) > 0); !p.Pairs && alone {
			rows = append(rows, r)
		} else if alone {
			found = []row{slices.Repeat(row{null}, len(build.rows[0]))}
		}
		for i := 0; p.Pairs && i < len(found); i++ {
			rows = append(rows, slices.Concat(r, found[i]))
		}
	}
	if below != nil {
		p.Condition = must(expr.Call(expr.OpLess, column(*below), column(len(l.rows[0])+1)))
	}
	return l.then(plan.Operator{Lookup: &p}, rows)
}

// set returns one of the line's rows, whose key is their first field.
func (l line) set(name int) plan.Set {
	schema := numbers(len(l.rows[0]))
	return plan.Set{
		Name: name, Schema: schema.Marshal(), Against: numbers(1).Marshal(), Key: []int{0}, Held: schema.LeavesOf(nil),
		Buckets: allBuckets.Len(), Saved: true, Rows: float64(len(l.rows)), RowBytes: 16,
	}
}

func (w *world) broadcast(l line, name int) plan.Set {
	set := l.set(name)
	set.Buckets, set.Saved = 0, false
	set.Broadcast = &plan.Broadcast{Scan: *l.Source.Scan, Pieces: []plan.Piece{w.files[l.Source.Scan.Table]}, Operators: l.Operators}
	return set
}

func (l line) filling() plan.Stage {
	l.Sink.Fill = new(plan.Fill)
	return l.Stage
}

func (l line) writing() plan.Stage {
	l.Sink.Write = &plan.Write{Ordered: true}
	return l.Stage
}

// add adds a round, in the epoch of its own set's name.
func (w *world) add(sets []plan.Set, stages []plan.Stage, work ...plan.Work) *plan.Task {
	w.rounds = append(w.rounds, plan.Task{
		Query: plan.Query{Seed: 1, Sets: sets, Stages: stages}, Epoch: sets[0].Name, Work: work,
		Sizes: plan.Sizes{
			Prefetch: 16 * plan.MiB, Lookup: 16 * plan.MiB, Window: 32 * plan.KiB, BatchRows: 700, BatchBytes: 16 * plan.KiB, Pending: 32 * plan.KiB,
			Message: 4 * plan.KiB, Matchers: 3, MatchRows: 900, MatchBytes: 32 * plan.KiB, GroupBytes: 64 * plan.KiB, PlannedFor: 128 * plan.MiB,
		},
	})
	return &w.rounds[len(w.rounds)-1]
}

// deal gives a round's work to the ranks that are not away, and tells them where their buckets are.
func (w *world) deal(task *plan.Task) []plan.Share {
	shares, present := make([]plan.Share, ranks), plan.Below(ranks).Without(task.Away)
	task.Query.Tables = w.tables
	w.progress = schedule.Progress{Ranks: ranks, Away: task.Away, Set: schedule.Set{Buckets: allBuckets.Len()}, Shape: schedule.Shape{NoDeciding: true, Uncounted: [2]bool{true, true}}, Stalled: 2}
	planned := &w.progress.Planned
	planned.Work = task.Work
	for at := range task.Work {
		work := &task.Work[at]
		for rank := range shares {
			shares[rank].Morsels = append(shares[rank].Morsels, nil)
		}
		if work.ID = uint64(10*len(w.results) + at); work.Action != plan.Scanning {
			work.Buckets = allBuckets
		}
		if planned.Final = work.Action != plan.Filling; work.Action == plan.Deciding {
			w.progress.Set.Undecided = allBuckets
			continue
		}
		piece := w.files[task.Query.Stages[work.Stage].Source.Scan.Table]
		work.Rows, work.Makers, piece.Bytes = piece.To, slices.Repeat([]plan.Ranges{present}, waves), piece.Size
		morsels, slice := []schedule.Morsel(nil), make([]split.Span, ranks)
		for i, n := int64(0), int64(waves*present.Len()); i < n; i++ {
			rank := slices.Collect(present.All)[i/waves]
			piece.Span = split.Span{From: work.Rows * i / n, To: work.Rows * (i + 1) / n}
			work.Tags += plan.Tag(rank, len(shares[rank].Morsels[at]), piece.Span)
			shares[rank].Morsels[at] = append(shares[rank].Morsels[at], plan.Morsel{Span: piece.Span, Pieces: []plan.Piece{piece}, Stay: rank})
			morsels = append(morsels, schedule.Morsel{Span: piece.Span, Maker: rank, Stay: rank})
			slice[rank] = split.Span{From: piece.To - slice[rank].Rows() - piece.Rows(), To: piece.To}
		}
		if work.Action == plan.Filling {
			planned.Passes[skew.Build] = schedule.Pass{Morsels: morsels, Lacking: allBuckets}
		} else if work.Action == plan.Scanning {
			planned.Scanned, planned.Slices[skew.Probe], w.scanned = morsels, slice, piece
		}
	}
	for id, set := range task.Query.Sets {
		for _, stored := range w.saved[set.Name] {
			for rank := range shares {
				if !stored.Buckets.Meets(served(task, rank)) {
					continue
				}
				shares[rank].Saved = append(shares[rank].Saved, plan.Stored{Set: plan.SetID(id), Buckets: stored.Buckets.Within(served(task, rank)), Where: stored.Where})
			}
		}
	}
	return shares
}

func served(task *plan.Task, rank int) (buckets plan.Ranges) {
	for _, r := range (place.Servers{Buckets: allBuckets.Len(), Ranks: ranks, Away: slices.Collect(task.Away.All)}).Owned(rank) {
		buckets = buckets.Union(plan.Ranges{{From: int(r.From), To: int(r.To)}})
	}
	return buckets
}

func (w *world) plan(_ context.Context, saved *lockstep.Saved) (*lockstep.Plan, error) {
	p := new(lockstep.Plan)
	if saved.Round > 0 {
		results, seals := must(lockstep.DecodeAll[plan.Result](saved.Reports)), must(planner.DecodeSeals(saved.Seals))
		p.Keep = append([]int{}, must(w.progress.Take(seals)).Kept...)
		w.results, w.kept = append(w.results, results), append(w.kept, nil)
		for _, at := range p.Keep {
			w.kept[saved.Round-1] = append(w.kept[saved.Round-1], seals[at])
		}
		for _, filled := range w.progress.Set.Saved {
			epoch := w.rounds[saved.Round-1].Epoch
			w.saved[epoch] = append(w.saved[epoch], filled.Stored)
		}
	}
	if p.Commit = saved.Round == len(w.rounds); p.Commit {
		return p, nil
	}
	for _, share := range w.deal(&w.rounds[saved.Round]) {
		if w.longShares {
			share.Morsels = append(share.Morsels, make([]plan.Morsel, 5000)) // of no work
		}
		encoded := must(share.Encode())
		if p.Shares = append(p.Shares, encoded); w.longShares && encoded[0] == '{' {
			w.Error("a share is too short to be compressed")
		}
	}
	p.Common = must(exactjson.Marshal(w.rounds[saved.Round]))
	return p, nil
}

// tapped is a round whose requests a test sees.
type tapped struct {
	*lockstep.Round
	world *world
}

func (r tapped) Call(ctx context.Context, to lockstep.Rank, request []byte) ([]byte, error) {
	if r.world.calling != nil {
		r.world.calling(ctx, r.Round, to, request)
	}
	return r.Round.Call(ctx, to, request)
}

func (w *world) kill(rank lockstep.Rank) {
	job := <-w.job
	w.job <- job
	job.Kill(rank)
}

func (w *world) dealer(*lockstep.Saved) (lockstep.Dealer, error) {
	return planner.DealerOf(&w.progress, schedule.Terms{
		Divide: func(rows split.Span, _ int) []split.Span { return []split.Span{rows} },
		Pieces: func(rows split.Span) []plan.Piece {
			piece := w.scanned
			piece.Span = rows
			return []plan.Piece{piece}
		},
	}), nil
}

func (w *world) run() { w.runAs(lockstep.Program{Plan: w.plan, Deal: w.dealer}) }

// runAs runs a program's plans with the engine's step.
func (w *world) runAs(p lockstep.Program) {
	if w.Out = w.TempDir(); p.Deal == nil {
		p.Deal = planner.Deal
	}
	p.Name, p.Step = "steps", func(ctx context.Context, r *lockstep.Round) error {
		err := stepWith(ctx, r, ask.New(tapped{r, w}))
		if err != nil && ctx.Err() == nil {
			return lockstep.Fatal(err) // A second try would hide it.
		}
		return err
	}
	job := locksteptest.Run(w, p, w.Options)
	w.job <- job
	if _, err := job.Wait(); err != nil {
		w.Fatal(err)
	}
}

// expect fails unless the output has some rows. So many come first and in order.
func (w *world) expect(want []row, ordered int) {
	w.Helper()
	schema, pieces := w.piecesOf(w.Out)
	source := scan.Source{Table: must(scan.Open(&plan.Table{Schema: schema.Marshal()}, &plan.Scan{Fields: schema.LeavesOf(nil)})), Limits: scan.Limits{PageBytes: plan.GiB}}
	var got []row
	must(0, source.Rows(pieces).Read(w.Context(), op.Want{Last: true}, op.Consumer{Take: func(b op.Batch) error {
		flat := b.Take(expr.All(b.Rows()))
		for i := range flat.Rows() {
			r := slices.Repeat(row{null}, len(flat.Columns))
			for field := range r {
				if c := &flat.Columns[field]; !c.Null(i) {
					r[field] = columnar.Values[int64](c)[i]
				}
			}
			got = append(got, r)
		}
		return nil
	}}))
	if len(got) != len(want) {
		w.Fatalf("there are %d rows, not %d: %+v", len(got), len(want), w.results[len(w.results)-1])
	}
	slices.SortFunc(got[ordered:], slices.Compare)
	slices.SortFunc(want[ordered:], slices.Compare)
	for i := range got {
		if !slices.Equal(got[i], want[i]) {
			w.Fatalf("row %d is %v, not %v", i, got[i], want[i])
		}
	}
}

// won returns how many requests of some kind second servers have answered first.
func (w *world) won(what string) (n int) {
	for _, r := range slices.Concat(w.results...) {
		for _, c := range r.SecondCopies {
			if c.What == what {
				n += c.Won
			}
		}
	}
	return n
}
