package join

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lockstep"
	"lockstep/internal/columnar"
	"lockstep/internal/parquet"
	"lockstep/join/internal/spec"
	"lockstep/locksteptest"
	"lockstep/store"
)

// writeGroups writes a file with a row group for each batch, and returns its path.
func writeGroups(t *testing.T, schema *columnar.Schema, batches ...*columnar.Batch) string {
	var file bytes.Buffer
	w, err := parquet.NewWriter(&file, schema, parquet.WriteOptions{})
	must(t, err)
	groups := w.NewRowGroupWriter()
	for _, b := range batches {
		must(t, errors.Join(groups.Write(b), groups.Flush()))
	}
	path := filepath.Join(t.TempDir(), "a.parquet")
	must(t, errors.Join(w.Close(), os.WriteFile(path, file.Bytes(), 0o600)))
	return path
}

func firstPlan(t *testing.T, args Args, memory int64) (*lockstep.Plan, error) {
	args.On = []string{"key"}
	encoded, _ := json.Marshal(args)
	return Program.Plan(t.Context(), &lockstep.Saved{Args: encoded, Out: "/elsewhere/out", Ranks: 1, Limits: lockstep.Limits{Memory: memory}})
}

// byDay writes a table that is sorted by day and by nothing else, with more rows a day than the planner looks at.
func byDay(t *testing.T) string {
	schema := columnar.Flat(columnar.Spec{Name: "day", Kind: columnar.Int, Width: 8}, columnar.Spec{Name: "key", Kind: columnar.Int, Width: 8})
	b, key := columnar.NewBatch(schema), below(100)
	for row := range 30_000 {
		columnar.AppendValue(&b.Columns[0], int64(row/10_000))
		columnar.AppendValue(&b.Columns[1], int64(key(row)))
	}
	return writeGroups(t, schema, b)
}

func TestALookupKeepsAnOrderThatTheFirstRowsDoNotShow(t *testing.T) {
	args, _ := json.Marshal(Args{Left: byDay(t), Right: rowsOf(100, unique).write(t), On: []string{"key"}, Plan: PlanLookup})
	job := locksteptest.Run(t, Program, locksteptest.Options{Ranks: 2, Args: args})
	_, err := job.Wait()
	must(t, err)
	s, err := store.Open(t.Context(), job.Out)
	must(t, err)
	objects, err := s.List(t.Context(), "part-")
	must(t, err)
	var days []int64
	for _, o := range objects {
		f, err := parquet.Open(t.Context(), s, o)
		must(t, err)
		r, b := f.Read(t.Context(), 0, f.Rows, parquet.ReadOptions{}), columnar.NewBatch(f.Schema)
		for r.Next(b) == nil {
			days = append(days, columnar.Values[int64](&b.Columns[0])...)
		}
		r.Close()
	}
	if len(days) != 30_000 || !slices.IsSorted(days) {
		t.Errorf("the %d rows are not in order of day", len(days))
	}
}

func TestRowsAreRegroupedOnlyIfEveryColumnIsSeenToBeInNoOrder(t *testing.T) {
	shuffled := rowsOf(5000, below(100))
	shuffled.shuffled = true
	right := rowsOf(100, unique).write(t)
	for i, args := range []Args{{Left: shuffled.write(t), Right: right}, {Left: byDay(t), Right: right, LeftColumns: []string{"key"}}} {
		plan, err := firstPlan(t, args, gib)
		must(t, err)
		var task spec.Task
		must(t, json.Unmarshal(plan.Common, &task))
		if task.Job.KeepsOrder() != (i == 1) {
			t.Errorf("with %+v, the order is kept: %v", args, task.Job.KeepsOrder())
		}
	}
}

func TestFootersThatWouldFillAWorkerAreRefused(t *testing.T) {
	specs := []columnar.Spec{{Name: "key", Kind: columnar.Int, Width: 8}}
	for i := range 99 {
		specs = append(specs, columnar.Spec{Name: fmt.Sprint("c", i), Kind: columnar.Int, Width: 8})
	}
	schema := columnar.Flat(specs...)
	b := columnar.NewBatch(schema)
	for i := range b.Columns {
		columnar.AppendValue(&b.Columns[i], int64(1))
	}
	args := Args{Left: writeGroups(t, schema, slices.Repeat([]*columnar.Batch{b}, 2000)...), Right: rowsOf(100, unique).write(t)}
	if _, err := firstPlan(t, args, 64*mib); err == nil || !strings.Contains(err.Error(), "more memory, or write the table with fewer row groups") {
		t.Errorf("with little memory: %v", err)
	}
	plan, err := firstPlan(t, args, 256*mib)
	must(t, err)
	if !bytes.Contains(plan.Shares[0], []byte("large_footer")) {
		t.Errorf("the worker is not told to keep few such footers: %.300s", plan.Shares[0])
	}
}
