package engine_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	library "github.com/parquet-go/parquet-go"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/parquet"
	"lockstep/join"
)

func TestOneRowThatIsNotWrittenOnceAmongManyThatAre(t *testing.T) {
	const groups, rows, keys, odd = 4, 60_000, 100, 1000
	schema := columnar.Flat(columnar.Spec{Name: "key", Kind: columnar.Int, Width: 8}, columnar.Spec{Name: "a", Kind: columnar.Float, Width: 8},
		columnar.Spec{Name: "b", Kind: columnar.Float, Width: 8}, columnar.Spec{Name: "c", Kind: columnar.Float, Width: 8})
	r, table := rand.New(rand.NewPCG(1, 2)), columnar.NewBatch(schema)
	for row := range groups * rows {
		key := int64(row % keys)
		if row == 5 {
			key = odd
		}
		columnar.AppendValue(&table.Columns[0], key)
		for i := range 3 {
			columnar.AppendValue(&table.Columns[1+i], r.Float64())
		}
	}
	left := t.TempDir()
	for i := range groups {
		b := columnar.NewBatch(schema)
		b.Append(table, i*rows, (i+1)*rows)
		writeFile(t, filepath.Join(left, fmt.Sprint(i, ".parquet")), schema, b)
	}
	oddAfter := func(n int) func(int) int {
		return func(row int) int { return map[bool]int{true: row, false: odd}[row < n] }
	}
	for name, c := range map[string]struct {
		args                   join.Args
		rightRows, others, odd int // the right table's first others rows have other keys than odd, which is written so often
	}{
		"all pass":           {join.Args{How: join.Left}, keys, keys, 1},
		"it has no partner":  {join.Args{How: join.Inner}, keys, keys, 0},
		"it has two":         {join.Args{How: join.Left}, keys + 2, keys, 2},
		"a semi join":        {join.Args{How: join.Semi}, keys, keys, 0},
		"an anti join":       {join.Args{How: join.Anti}, 1, 0, 0},
		"it is filtered out": {join.Args{How: join.Left, LeftWhere: fmt.Sprint("key <> ", odd)}, keys, keys, 0},
	} {
		c.args.Left, c.args.Right, c.args.Plan = left, namedRows(t, c.rightRows, oddAfter(c.others), "name", unique), join.PlanLookup
		var want []float64
		for row, a := range columnar.Values[float64](&table.Columns[1]) {
			for range map[bool]int{true: c.odd, false: 1}[row == 5] {
				want = append(want, a)
			}
		}
		if got := floatsOf(t, c.args, 1); !slices.Equal(got, want) {
			t.Errorf("%s: the %d rows are not the %d of the join", name, len(got), len(want))
		}
	}
}

func writeFile(t *testing.T, path string, schema *columnar.Schema, b *columnar.Batch) {
	var file bytes.Buffer
	w, err := parquet.NewWriter(&file, schema, parquet.WriteOptions{})
	must(t, err)
	must(t, errors.Join(w.Write(b), w.Close(), os.WriteFile(path, file.Bytes(), 0o600)))
}

// floatsOf returns a column of a join's output.
func floatsOf(t *testing.T, args join.Args, column int) (values []float64) {
	for _, f := range joinedFiles(t, args) {
		rows, reader := make([]library.Row, f.NumRows()), library.NewReader(f)
		for len(rows) > 0 {
			n, err := reader.ReadRows(rows)
			if n == 0 {
				t.Fatal(err)
			}
			for _, row := range rows[:n] {
				values = append(values, row[column].Double())
			}
			rows = rows[n:]
		}
	}
	return values
}
