package run

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/zeebo/xxh3"

	"lockstep"
	"lockstep/internal/data/columnar"
	"lockstep/internal/data/parquet"
	"lockstep/internal/engine/ask"
	"lockstep/internal/engine/flow"
	"lockstep/internal/engine/front/query"
	"lockstep/internal/engine/key"
	"lockstep/internal/engine/place"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/planner"
	"lockstep/internal/engine/split"
	"lockstep/internal/exactjson"
	"lockstep/locksteptest"
)

// texts writes a table with an id, a key k that is often NULL or 7, a number g below 1,000, and four strings of uneven length in large dictionaries.
func texts(t *testing.T, rows int) query.Table {
	const words = 4000
	var specs []columnar.Spec
	for _, name := range []string{"id", "k", "g"} {
		specs = append(specs, columnar.Spec{Name: name, Kind: columnar.Int, Width: 8, Nullable: true})
	}
	for _, name := range []string{"a", "b", "c", "d"} {
		specs = append(specs, columnar.Spec{Name: name, Kind: columnar.String})
	}
	var file bytes.Buffer
	schema, r, dir := columnar.Flat(specs...), rand.New(rand.NewPCG(1, 2)), t.TempDir()
	writer, b := must(parquet.NewWriter(&file, schema, parquet.WriteOptions{})), columnar.NewBatch(schema)
	for i := range int64(rows) {
		columnar.AppendValue(&b.Columns[0], i)
		if k := []int64{null, 7, i, i / 50}[r.IntN(4)]; k == null {
			b.Columns[1].AppendNull()
		} else {
			columnar.AppendValue(&b.Columns[1], k)
		}
		columnar.AppendValue(&b.Columns[2], r.Int64N(1000))
		for c := 3; c < len(specs); c++ {
			word := r.IntN(words)
			b.Columns[c].AppendBytes(bytes.Repeat(fmt.Appendf(nil, "%08d", word), 1+word*word%29*word/words))
		}
	}
	must(0, errors.Join(writer.Write(b), writer.Close(), os.WriteFile(filepath.Join(dir, "0.parquet"), file.Bytes(), 0o600)))
	return query.Table{URL: dir}
}

// A harvest sums up what a partition has got of a Filling: each morsel's Pieces in order, and the Rows in any.
type harvest struct{ Pieces, Rows uint64 }

// A borrowed round is one of another job, whose spools are in its output location.
type borrowed struct {
	*lockstep.Plan
	out string
}

// reap does only one Filling of a round, on workers with so much memory.
func reap(t *testing.T, round borrowed, task plan.Task, at int, memory int64) (all []harvest) {
	next := func(_ context.Context, s *lockstep.Saved) (*lockstep.Plan, error) {
		for _, state := range must(fs.Glob(os.DirFS(round.out), "_lockstep/*/state")) { // Its spools must lie beside what readers spill.
			if s.Round == 0 {
				must(0, os.CopyFS(filepath.Join(s.Out, state), os.DirFS(filepath.Join(round.out, state))))
			}
		}
		all = must(lockstep.DecodeAll[harvest](s.Reports))
		return &lockstep.Plan{Common: must(exactjson.Marshal(task)), Shares: round.Shares, Commit: s.Round > 0}, nil
	}
	fetch := func(ctx context.Context, r *lockstep.Round) error {
		s := &rankRound{orders: newOrders(), notes: &notes{round: r}, worker: new(worker), round: r, rank: int(r.Rank()), asker: ask.New(r)}
		must(0, s.open())
		s.setUp(ctx)
		s.fetcher.Start()
		r.Serve(s.asker.Serve)
		var h harvest
		from, sums := s.fills[at].from, map[int64]uint64{}
		rows := from.Set.NewBatch()
		_, err := from.Fetch(ctx, split.BucketSpan{From: int64(s.rank * place.Cut), To: int64((s.rank + 1) * place.Cut)}, func(morsel int64, piece []byte) error {
			sums[morsel] = xxh3.HashSeed(piece, sums[morsel])
			h.Pieces += sums[morsel]
			err := from.Set.Decode(piece, rows, new(key.Keys))
			for i := range rows.Rows() {
				h.Rows += xxh3.Hash(rows.Frame(nil, i, i+1))
			}
			return err
		})
		r.Report(lockstep.Encode(h))
		return lockstep.Fatal(err)
	}
	if _, err := locksteptest.Run(t, lockstep.Program{Name: "reap", Plan: next, Step: fetch}, locksteptest.Options{Ranks: len(round.Shares), Memory: memory}).Wait(); err != nil {
		t.Error(err)
	}
	return all
}

// remake makes a Filling's morsels as their first makers do, and then as other workers do in a later round.
func remake(t *testing.T, round borrowed, task plan.Task, at int) {
	const small, large = 64 * plan.MiB, 8 * plan.GiB // A small worker must read some of the table in slabs.
	task.Work, task.Query.Sets, task.LateStart = slices.Clone(task.Work), slices.Clone(task.Query.Sets), 0
	task.Sizes.Budget, task.Query.Sets[flow.Own].Rows = plan.Budget{}, 0 // No bucket is held, so broadcasts have all the room.
	task.Sizes.PlannedFor, task.Sizes.Matchers, task.Sizes.BatchBytes, task.Sizes.Lookup, task.Sizes.Combiner = small, 8, 256*plan.KiB, 0, plan.MiB
	first, w := reap(t, round, task, at, small), &task.Work[at]

	w.Again = new(task.Sizes)
	task.Sizes.PlannedFor, task.Sizes.Matchers, task.Sizes.BatchRows, task.Sizes.BatchBytes, task.Sizes.Combiner = large, 1, 77, 9*plan.KiB, plan.GiB
	if again := reap(t, round, task, at, large); !slices.Equal(again, first) {
		t.Errorf("in the %s round, work %d gives other pieces on other workers", round.Label, at)
	}
	if task.Query.Sets[w.Set].Combines || slices.ContainsFunc(task.Query.Stages[w.Stage].Operators, func(o plan.Operator) bool { return !o.IgnoresBatches() }) {
		return
	}
	w.Again = new(task.Sizes)
	if resized := reap(t, round, task, at, large); !slices.EqualFunc(resized, first, func(a, b harvest) bool { return a.Rows == b.Rows }) {
		t.Errorf("in the %s round, work %d gives its partitions other rows with other sizes", round.Label, at)
	}
}

// kindsOf names what a Filling has: the fields of its operators, and what its set does.
func kindsOf(q *plan.Query, w plan.Work) (kinds []string) {
	for _, o := range q.Stages[w.Stage].Operators {
		for field, value := range reflect.ValueOf(o).Fields() {
			if !value.IsZero() {
				kinds = append(kinds, field.Name)
			}
		}
	}
	for field, value := range reflect.ValueOf(q.Sets[w.Set]).Fields() {
		if !value.IsZero() && (value.Kind() != reflect.Slice || value.Len() > 0) {
			kinds = append(kinds, field.Name)
		}
	}
	return kinds
}

func TestAMorselThatIsMadeAgainWithOtherMemoryCoresAndBatchesIsTheSame(t *testing.T) {
	const all = "length(t.a) + length(t.b) + length(t.c) + length(t.d)"
	var seen sync.Map
	t.Cleanup(func() {
		wanted := []string{"Combines", "KeepsNull", "Grids"}
		for field := range reflect.TypeFor[plan.Operator]().Fields() {
			wanted = append(wanted, field.Name)
		}
		for _, kind := range wanted {
			if _, ok := seen.Load(kind); !ok && !slices.Contains([]string{"Merge", "Sort", "Values", "Sample", "Window"}, kind) { // Those never come before a set.
				t.Errorf("no query has a Filling with %s", kind)
			}
		}
	})
	tables := map[string]query.Table{"t": texts(t, 80_000), "u": texts(t, 70_000), "few": texts(t, 1000)}
	for name, sql := range map[string]string{
		"groups":                    "SELECT k, count(*), max(a), max(" + all + ") FROM t GROUP BY k",
		"groups after a broadcast":  "SELECT t.k, max(few.a), max(few.b), max(few.c) FROM t LEFT JOIN few ON t.g = few.id WHERE coalesce(few.g, 0) <> t.g GROUP BY t.k",
		"a small limit with ties":   "SELECT * FROM t ORDER BY g % 3 LIMIT 2000",
		"a large limit with ties":   "SELECT t.id, t.a FROM t JOIN few ON t.g % 100 = few.id % 100 AND few.id * (" + all + ") < 9000 ORDER BY t.g % 3 LIMIT 18000",
		"a sort with ties":          "SELECT * FROM t ORDER BY k",
		"a heavy key":               "SELECT t.*, u.a FROM t FULL JOIN u ON t.k = u.id",
		"elements":                  "SELECT * FROM (SELECT k, a, unnest(range(g % 4)) AS n FROM t) x FULL JOIN u ON x.k + n = u.id",
		"constant rows":             "SELECT t.id, t.a, v.n FROM t FULL JOIN (VALUES (1, 10), (2, 20), (3, 30)) v(g, n) ON t.g = v.g",
		"distinct keys":             "SELECT * FROM t WHERE k IN (SELECT k FROM u)",
		"rows without a key":        "SELECT * FROM (SELECT id, k + 1 AS k, a FROM t WHERE " + all + " > 200) x FULL JOIN u ON x.k = u.id",
		"a condition before a join": "SELECT * FROM (SELECT t.k, t.a, few.b FROM t LEFT JOIN few ON t.g % 50 = few.g % 50 AND few.id BETWEEN t.g AND t.g + 40) x FULL JOIN u ON x.k = u.id",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			args := query.Args{SQL: sql, Tables: map[string]query.Table{}, Plan: planner.PlanShuffle}
			for _, word := range strings.FieldsFunc(sql, func(r rune) bool { return r < 'a' }) {
				if table, ok := tables[word]; ok {
					args.Tables[word] = table
				}
			}
			next := func(ctx context.Context, s *lockstep.Saved) (*lockstep.Plan, error) {
				round, err := query.Plan(ctx, s)
				if err != nil || round.Commit {
					return round, err
				}
				var task plan.Task
				must(0, exactjson.Unmarshal(round.Common, &task))
				for at, w := range task.Work {
					if w.Action != plan.Filling || w.Again != nil {
						continue
					}
					remake(t, borrowed{round, s.Out}, task, at)
					for _, kind := range kindsOf(&task.Query, w) {
						seen.Store(kind, true)
					}
				}
				return round, nil
			}
			program := lockstep.Program{Name: "sql", Plan: next, Deal: planner.Deal, Step: Step, Elastic: true}
			if _, err := locksteptest.Run(t, program, locksteptest.Options{Ranks: 5, Memory: 512 * plan.MiB, Args: args.Encode()}).Wait(); err != nil {
				t.Error(err)
			}
		})
	}
}
