package hive

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"lockstep"
	"lockstep/internal/data/columnar"
	ct "lockstep/internal/data/columnar/columnartest"
	"lockstep/internal/data/parquet"
	"lockstep/locksteptest"
	"lockstep/store"
)

func TestAFileEndsBeforeItsFooterFillsTheWorker(t *testing.T) {
	const memory, columns, groups = 64 << 20, 200, 100
	var specs []columnar.Spec
	for i := range columns {
		specs = append(specs, columnar.Spec{Name: fmt.Sprint("c", i), Kind: columnar.Int, Width: 8})
	}
	layout, err := NewLayout(columnar.Flat(specs...), nil)
	ct.Check(t, err)
	step := func(ctx context.Context, r *lockstep.Round) error {
		w := NewWriter(ctx, r, layout, Options{Streams: 1})
		stream, b := w.NewStream(), columnar.NewBatch(layout.Stored)
		for row := range int64(groups) {
			b.Reset()
			for i := range b.Columns {
				columnar.AppendValue(&b.Columns[i], row)
			}
			if err := errors.Join(stream.Write(b), stream.Flush()); err != nil {
				return err
			}
		}
		_, err := w.Commit()
		return err
	}
	job := locksteptest.Run(t, lockstep.Program{Name: "wide", Step: step}, locksteptest.Options{Ranks: 1, Memory: memory})
	_, err = job.Wait()
	ct.Check(t, err)
	s, err := store.Open(t.Context(), job.Out)
	ct.Check(t, err)
	objects, err := s.List(t.Context(), "part-")
	ct.Check(t, err)
	var rows int64
	for _, o := range objects {
		f, err := parquet.Open(t.Context(), s, o)
		ct.Check(t, err)
		b, reader := columnar.NewBatch(f.Schema), f.Read(t.Context(), 0, 1, parquet.ReadOptions{})
		ct.Check(t, reader.Next(b))
		reader.Close()
		if first := columnar.Values[int64](&b.Columns[0])[0]; first != rows || len(f.Groups)*columns*chunkBytes > memory/shareOfFooter {
			t.Errorf("%s has %d row groups, from row %d after %d rows", o.Key, len(f.Groups), first, rows)
		}
		rows += f.Rows
	}
	if rows != groups {
		t.Errorf("there are %d rows", rows)
	}
}

func TestAFileEndsBeforeItsRowGroupsRunOutOfNumbers(t *testing.T) {
	const groups = 1<<15 + 10
	layout, err := NewLayout(columnar.Flat(columnar.Spec{Name: "n", Kind: columnar.Int, Width: 8}), nil)
	ct.Check(t, err)
	step := func(ctx context.Context, r *lockstep.Round) error {
		w := NewWriter(ctx, r, layout, Options{Streams: 1})
		stream, b := w.NewStream(), columnar.NewBatch(layout.Stored)
		columnar.AppendValue(&b.Columns[0], int64(7))
		for range groups {
			if err := errors.Join(stream.Write(b), stream.Flush()); err != nil {
				return err
			}
		}
		_, err := w.Commit()
		return err
	}
	job := locksteptest.Run(t, lockstep.Program{Name: "groups", Step: step}, locksteptest.Options{Ranks: 1, Memory: 8 << 30})
	_, err = job.Wait()
	ct.Check(t, err)
	s, err := store.Open(t.Context(), job.Out)
	ct.Check(t, err)
	objects, err := s.List(t.Context(), "part-")
	ct.Check(t, err)
	var rows int64
	for _, o := range objects {
		f, err := parquet.Open(t.Context(), s, o)
		ct.Check(t, err)
		if rows += f.Rows; len(f.Groups) >= 1<<15 {
			t.Errorf("%s has %d row groups", o.Key, len(f.Groups))
		}
	}
	if rows != groups {
		t.Errorf("there are %d rows", rows)
	}
}

func TestARankEndsNoMoreFilesThanItsMemoryCanName(t *testing.T) {
	const memory = 64 << 20
	layout, err := NewLayout(columnar.Flat(columnar.Spec{Name: "n", Kind: columnar.Int, Width: 8}), nil)
	ct.Check(t, err)
	step := func(ctx context.Context, r *lockstep.Round) error {
		w := NewWriter(ctx, r, layout, Options{Streams: 1})
		defer w.Discard()
		// The files stay open and small, so none reaches the store, where so many would be slow.
		w.options.Room = 1 << 30
		for i := range memory / fileBytes {
			if err := w.add(&partition{directory: fmt.Sprint("a=", i)}, false, func(*parquet.Writer) error { return nil }); err != nil {
				if i < memory/fileBytes*9/10 {
					t.Errorf("it stopped after %d files", i)
				}
				return err
			}
		}
		return nil
	}
	job := locksteptest.Run(t, lockstep.Program{Name: "files", Step: step}, locksteptest.Options{Ranks: 1, Memory: memory})
	if _, err := job.Wait(); err == nil || !strings.Contains(err.Error(), "too many small files") {
		t.Errorf("the job ends with %v", err)
	}
}

func TestRowsThatMayBeSortedAreBeforeTheirFilesFillAWorkerOrACheckpoint(t *testing.T) {
	layout, err := NewLayout(columnar.Flat(columnar.Spec{Name: "n", Kind: columnar.Int, Width: 8}), nil)
	ct.Check(t, err)
	const memory, checkpoint = 1 << 30, 64 << 20
	step := func(ctx context.Context, r *lockstep.Round) error {
		w := NewWriter(ctx, r, layout, Options{Streams: 1, MaySort: true})
		defer w.Discard()
		p := &partition{directory: strings.Repeat("a", longestPath), files: checkpoint / 2 / longestPath}
		w.kept = int64(p.files * (fileBytes + nameCopies*longestPath))
		if err := w.add(p, false, func(*parquet.Writer) error { return nil }); !errors.Is(err, ErrScattered) || w.kept > memory/2 {
			t.Errorf("with %d bytes for files: %v", w.kept, err)
		}
		return nil
	}
	if _, err := locksteptest.Run(t, lockstep.Program{Name: "files", Step: step}, locksteptest.Options{Ranks: 1, Memory: memory}).Wait(); err != nil {
		t.Error(err)
	}
}

func TestASortMayGiveOneRankAllThePartitions(t *testing.T) {
	schema := columnar.Flat(columnar.Spec{Name: "p", Kind: columnar.Int, Width: 8}, columnar.Spec{Name: "n", Kind: columnar.Int, Width: 8})
	layout, err := NewLayout(schema, []string{"p"})
	ct.Check(t, err)
	b := columnar.NewBatch(schema)
	for value := range int64(mostValues + 1) {
		columnar.AppendValue(&b.Columns[0], value)
	}
	step := func(ctx context.Context, r *lockstep.Round) error {
		for _, sorted := range []bool{false, true} {
			w, err := NewWriter(ctx, r, layout, Options{Streams: 1, Sorted: sorted}), error(nil)
			for row := 0; row <= mostValues && err == nil; row++ {
				_, err = w.partitionOf(b, row)
			}
			if (err == nil) != sorted {
				t.Errorf("sorted is %v, and the error %v", sorted, err)
			}
		}
		return nil
	}
	_, err = locksteptest.Run(t, lockstep.Program{Name: "tail", Step: step}, locksteptest.Options{Ranks: 1}).Wait()
	ct.Check(t, err)
}
