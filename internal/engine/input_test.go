package engine_test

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
	"lockstep/internal/data/columnar"
	"lockstep/internal/data/parquet"
	"lockstep/internal/engine/plan"
	"lockstep/join"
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

func firstPlan(t *testing.T, args join.Args, memory int64) (*lockstep.Plan, error) {
	args.On = []string{"key"}
	encoded, _ := json.Marshal(args)
	return join.Program.Plan(t.Context(), &lockstep.Saved{Args: encoded, Out: "/elsewhere/out", Ranks: 1, Limits: lockstep.Limits{Memory: memory}})
}

const rowsInDay = 10_000 // more than the planner looks at

// byDay writes a table that is sorted by the day of a time and by nothing else. A day has so many times.
func byDay(t *testing.T, times int) string {
	schema := columnar.Flat(columnar.Spec{Name: "time", Kind: columnar.Int, Width: 8}, columnar.Spec{Name: "key", Kind: columnar.Int, Width: 8})
	b, key, inDay := columnar.NewBatch(schema), below(100), below(times)
	for row := range 3 * rowsInDay {
		columnar.AppendValue(&b.Columns[0], int64(row/rowsInDay*times+inDay(row)))
		columnar.AppendValue(&b.Columns[1], int64(key(row)))
	}
	return writeGroups(t, schema, b)
}

func TestALookupKeepsAnOrderThatTheFirstRowsDoNotShow(t *testing.T) {
	wantDaysInOrder(t, 1)
}

func TestALookupKeepsAnOrderThatNoColumnShows(t *testing.T) {
	wantDaysInOrder(t, 86_400)
}

func wantDaysInOrder(t *testing.T, times int) {
	args, _ := json.Marshal(join.Args{Left: byDay(t, times), Right: rowsOf(100, unique).write(t), On: []string{"key"}, Plan: join.PlanLookup})
	job := locksteptest.Run(t, join.Program, locksteptest.Options{Ranks: 2, Args: args})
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
			for _, at := range columnar.Values[int64](&b.Columns[0]) {
				days = append(days, at/int64(times))
			}
		}
		r.Close()
	}
	if len(days) != 3*rowsInDay || !slices.IsSorted(days) {
		t.Errorf("the %d rows are not in order of day", len(days))
	}
}

// tinyGroups writes a file of 100 columns, with one row in each row group.
func tinyGroups(t *testing.T, groups int) string {
	specs := []columnar.Spec{{Name: "key", Kind: columnar.Int, Width: 8}}
	for i := range 99 {
		specs = append(specs, columnar.Spec{Name: fmt.Sprint("c", i), Kind: columnar.Int, Width: 8})
	}
	schema := columnar.Flat(specs...)
	b := columnar.NewBatch(schema)
	for i := range b.Columns {
		columnar.AppendValue(&b.Columns[i], int64(1))
	}
	return writeGroups(t, schema, slices.Repeat([]*columnar.Batch{b}, groups)...)
}

func TestALargeFooterTakesRoomFromThePartition(t *testing.T) {
	var rooms []float64
	for _, groups := range []int{1, 2000} {
		first, err := firstPlan(t, join.Args{Left: tinyGroups(t, groups), Right: rowsOf(100, unique).write(t)}, 128*mib)
		must(t, err)
		var task plan.Task
		must(t, json.Unmarshal(first.Common, &task))
		rooms = append(rooms, task.Sizes.Room(128*mib))
	}
	if whole := plan.PartitionRoom(128 * mib); rooms[0] != whole || rooms[1] > whole-10*mib {
		t.Errorf("of %.0f bytes, a small and a large footer leave %.0f", whole, rooms)
	}
}

func TestFootersThatWouldFillAWorkerAreRefused(t *testing.T) {
	args := join.Args{Left: tinyGroups(t, 2000), Right: rowsOf(100, unique).write(t)}
	if _, err := firstPlan(t, args, 64*mib); err == nil || !strings.Contains(err.Error(), "more memory, or write the table with fewer row groups") {
		t.Errorf("with little memory: %v", err)
	}
	first, err := firstPlan(t, args, 256*mib)
	must(t, err)
	if !bytes.Contains(first.Shares[0], []byte("large_footer")) {
		t.Errorf("the worker is not told to keep few such footers: %.300s", first.Shares[0])
	}
}

func TestFootersAreFittedAgainToSmallerWorkers(t *testing.T) {
	first, err := firstPlan(t, join.Args{Left: tinyGroups(t, 2000), Right: rowsOf(100, unique).write(t)}, 64<<10*mib)
	must(t, err)
	if bytes.Contains(first.Shares[0], []byte("large_footer")) {
		t.Fatal("the footer is large for the first workers too")
	}
	resumed := func(memory int64) (*lockstep.Plan, error) {
		return join.Program.Replan(t.Context(), &lockstep.Saved{Plan: first.Last(), Ranks: 1, Limits: lockstep.Limits{Memory: memory}})
	}
	next, err := resumed(128 * mib)
	must(t, err)
	var task plan.Task
	must(t, json.Unmarshal(next.Common, &task))
	if task.Sizes.Footers < 10*mib || !bytes.Contains(next.Shares[0], []byte("large_footer")) {
		t.Errorf("%d bytes are left for footers, and the worker is told %.300s", task.Sizes.Footers, next.Shares[0])
	}
	if _, err := resumed(64 * mib); err == nil || !strings.Contains(err.Error(), "more memory, or write the table with fewer row groups") {
		t.Errorf("with too little memory: %v", err)
	}
}
