package hive

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"lockstep"
	"lockstep/internal/data/columnar"
	ct "lockstep/internal/data/columnar/columnartest"
	"lockstep/internal/data/parquet"
	"lockstep/locksteptest"
	"lockstep/store"
)

var sealedSchema = columnar.Flat(columnar.Spec{Name: "n", Kind: columnar.Int, Width: 8}, columnar.Spec{Name: "p", Kind: columnar.Int, Width: 8})

func batchOf(values []int64) *columnar.Batch {
	b := columnar.NewBatch(sealedSchema)
	for _, v := range values {
		columnar.AppendValue(&b.Columns[0], v)
		columnar.AppendValue(&b.Columns[1], v>>63)
	}
	return b
}

// valuesIn returns the first column of an output.
func valuesIn(t *testing.T, out string) (values []int64, files int) {
	s, err := store.Open(t.Context(), out)
	ct.Check(t, err)
	objects, err := s.List(t.Context(), "p")
	ct.Check(t, err)
	for _, o := range objects {
		f, err := parquet.Open(t.Context(), s, o)
		ct.Check(t, err)
		b, reader := columnar.NewBatch(f.Schema), f.Read(t.Context(), 0, f.Rows, parquet.ReadOptions{})
		for err = reader.Next(b); !errors.Is(err, io.EOF); err = reader.Next(b) {
			ct.Check(t, err)
			b.Flatten()
			values = append(values, columnar.Values[int64](&b.Columns[0])...)
		}
		reader.Close()
	}
	return values, len(objects)
}

func TestEachSealIsWholeFilesWithAllRowsSoFar(t *testing.T) {
	// The third wave is too small for a footer of its own, so its file ends. So does that of the partition which has one row of a wave.
	ends, values := []int{40_000, 80_000, 80_010, 120_000}, make([]int64, 120_000)
	for i := range values {
		if values[i] = rand.Int64(); i%40_000 == 1 {
			values[i] *= -1
		}
	}
	for partition, wantFiles := range map[string][]int{"": {1, 1, 1, 2}, "p": {2, 3, 4, 5}} {
		layout, err := NewLayout(sealedSchema, strings.Fields(partition))
		ct.Check(t, err)
		step := func(ctx context.Context, r *lockstep.Round) error {
			w := NewWriter(ctx, r, layout, Options{Streams: 1, Room: 64 << 20, Seals: true, WriteOptions: parquet.WriteOptions{FooterChecksum: true}})
			defer w.Discard()
			stream := w.NewStream()
			for _, end := range ends {
				if err := errors.Join(stream.Write(batchOf(values[w.Rows():end])), stream.Flush(), <-w.Seal(nil)); err != nil {
					return err
				}
			}
			return nil
		}
		for kept, end := range ends {
			plan := func(_ context.Context, saved *lockstep.Saved) (*lockstep.Plan, error) {
				if saved.Round == 0 {
					return &lockstep.Plan{}, nil
				}
				return &lockstep.Plan{Commit: true, Keep: []int{kept}}, nil
			}
			job := locksteptest.Run(t, lockstep.Program{Name: "sealed", Step: step, Plan: plan}, locksteptest.Options{Ranks: 1})
			result, err := job.Wait()
			ct.Check(t, err)
			want := slices.Clone(values[:end])
			if partition != "" { // The rare one comes first, and each is in order.
				slices.SortStableFunc(want, func(a, b int64) int { return int(a>>63 - b>>63) })
			}
			if got, files := valuesIn(t, job.Out); !slices.Equal(got, want) || result.RowsOut != int64(end) || files != wantFiles[kept] {
				t.Errorf("by %q, seal %d has %d rows in %d files, and is said to have %d", partition, kept, len(got), files, result.RowsOut)
			}
		}
	}
}

func TestNoSealLeavesOutRowsThatAreStillBeingEncoded(t *testing.T) {
	layout, err := NewLayout(sealedSchema, nil)
	ct.Check(t, err)
	step := func(ctx context.Context, r *lockstep.Round) error {
		w := NewWriter(ctx, r, layout, Options{Streams: 1, Seals: true})
		defer w.Discard()
		return errors.Join(w.NewStream().Write(batchOf([]int64{1})), <-w.Seal(nil))
	}
	if _, err := locksteptest.Run(t, lockstep.Program{Name: "early", Step: step}, locksteptest.Options{Ranks: 1}).Wait(); err == nil || !strings.Contains(err.Error(), "still being encoded") {
		t.Errorf("the job has ended with %v", err)
	}
}

func TestAPreparedUploadBecomesTheFirstFileOrNone(t *testing.T) {
	layout, err := NewLayout(sealedSchema, nil)
	ct.Check(t, err)
	for name, c := range map[string]struct {
		values   []int64
		position int64
		number   string
	}{"used": {[]int64{1, 2}, 7, "-0-"}, "elsewhere": {[]int64{1, 2}, 8, "-1-"}, "without rows": {nil, 7, ""}} {
		step := func(ctx context.Context, r *lockstep.Round) error {
			w := NewWriter(ctx, r, layout, Options{Streams: 1, Seals: true, Position: c.position})
			defer w.Discard()
			stream := w.NewStream()
			return errors.Join(w.Prepare(7), stream.Write(batchOf(c.values)), stream.Flush(), <-w.End(nil))
		}
		plan := func(_ context.Context, saved *lockstep.Saved) (*lockstep.Plan, error) {
			if saved.Round == 0 {
				return &lockstep.Plan{}, nil
			}
			if files := saved.Seals[0].Files; len(files) != min(len(c.values), 1) || len(files) > 0 && !strings.Contains(files[0], c.number) {
				t.Errorf("%s, the seal has %v", name, files)
			}
			return &lockstep.Plan{Commit: true, Keep: []int{0}}, nil
		}
		job := locksteptest.Run(t, lockstep.Program{Name: "prepared", Step: step, Plan: plan}, locksteptest.Options{Ranks: 1})
		_, err := job.Wait()
		ct.Check(t, err)
		if got, _ := valuesIn(t, job.Out); !slices.Equal(got, c.values) {
			t.Errorf("%s, the output has %v", name, got)
		}
	}
}
