// Package answer shows a query's result to whoever asked, in place of leaving it as Parquet.
//
//	Place  a temporary location, to which the job commits its output as any other does
//	Print  that output's rows, as a table, CSV, TSV or JSON lines
package answer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"runtime"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/listing"
	"lockstep/internal/data/parquet"
	"lockstep/internal/data/table"
	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/meaning"
)

// A Format is a way to print rows.
type Format string

// The formats.
const (
	Table Format = "table"
	CSV   Format = "csv"
	TSV   Format = "tsv"
	JSONL Format = "jsonl"
)

// Options say how rows are printed.
type Options struct {
	Format Format
	// Width is that of the terminal, or zero if the rows go anywhere else.
	Width int
}

// Print writes the rows of the output at a URL, in order. It fails unless the output is committed and has so many rows.
func Print(ctx context.Context, w io.Writer, url string, rows int64, o Options) error {
	files, err := listing.List(ctx, listing.Source{URL: url})
	if err != nil {
		return err
	}
	t, err := table.Inspect(ctx, files)
	if err != nil {
		return err
	}
	if t.Rows != rows {
		return fmt.Errorf("%s has %d rows, and the job committed %d", url, t.Rows, rows)
	}
	r := &result{Table: t}
	for i, typ := range meaning.TypesOf(ctx, t) {
		r.columns = append(r.columns, meaning.Printed(expr.Column(i, typ)))
	}
	if o.Format == Table {
		return r.printTable(ctx, w, o.Width)
	}
	return r.printLines(ctx, w, newLines(o, t.Schema))
}

// A result is a committed output.
type result struct {
	*table.Table
	columns []*expr.Expr
}

// batches yields the rows in order. Each batch is the caller's to keep.
func (r *result) batches(ctx context.Context) iter.Seq2[*columnar.Batch, error] {
	return func(yield func(*columnar.Batch, error) bool) {
		for _, f := range r.Files {
			if len(f.Groups) > 0 && !r.batchesOf(ctx, f, yield) {
				return
			}
		}
	}
}

func (r *result) batchesOf(ctx context.Context, f table.DataFile, yield func(*columnar.Batch, error) bool) (more bool) {
	view, err := r.Open(ctx, f.File)
	if err != nil {
		yield(nil, err)
		return false
	}
	last := f.Groups[len(f.Groups)-1]
	reader := view.Read(ctx, 0, last.First+last.Rows, parquet.ReadOptions{})
	defer reader.Close()
	for {
		b := columnar.NewBatch(r.Schema)
		err := reader.Next(b)
		if errors.Is(err, io.EOF) {
			return true
		}
		if !yield(b, err) || err != nil {
			return false
		}
	}
}

// A speller turns batches into text. One goroutine owns it.
type speller struct {
	schema   *columnar.Schema
	printers []*expr.Printer
	texts    []*expr.Texts
}

func (r *result) newSpeller(asJSON bool) (*speller, error) {
	s := &speller{schema: r.Schema, texts: make([]*expr.Texts, len(r.columns))}
	for _, column := range r.columns {
		p, err := expr.NewPrinter(column, r.Schema, asJSON)
		if err != nil {
			return nil, err
		}
		s.printers = append(s.printers, p)
	}
	return s, nil
}

// spell returns the first rows of b, by column. They are valid until the next call.
func (s *speller) spell(b *columnar.Batch, rows int) (_ []*expr.Texts, err error) {
	for i, p := range s.printers {
		if s.texts[i], err = p.Print(b, rows); err != nil {
			return nil, fmt.Errorf("column %q: %w", s.schema.Fields[i].Name, err)
		}
	}
	return s.texts, nil
}

// mostSpellers keep up with the one reader.
const mostSpellers = 8

// printLines spells several batches at once, which takes longer than reading them.
func (r *result) printLines(ctx context.Context, w io.Writer, format *lines) error {
	type turn struct {
		*speller
		text []byte
		done chan error
	}
	turns := min(runtime.GOMAXPROCS(0), mostSpellers)
	idle, busy := make(chan *turn, turns), make(chan *turn, turns)
	for range turns {
		s, err := r.newSpeller(format.Format == JSONL)
		if err != nil {
			return err
		}
		idle <- &turn{speller: s, done: make(chan error, 1)}
	}
	g, ctx := errgroup.WithContext(ctx)
	g.Go(func() error {
		defer close(busy)
		for b, err := range r.batches(ctx) {
			if err != nil {
				return err
			}
			select {
			case <-ctx.Done():
				return ctx.Err()
			case t := <-idle:
				busy <- t
				g.Go(func() error {
					texts, err := t.spell(b, b.Rows())
					if err == nil {
						t.text = format.appendRows(t.text[:0], texts, b.Rows())
					}
					t.done <- err
					return nil
				})
			}
		}
		return nil
	})
	g.Go(func() error {
		if _, err := w.Write(format.header); err != nil {
			return err
		}
		for t := range busy {
			if err := <-t.done; err != nil {
				return err
			}
			if _, err := w.Write(t.text); err != nil {
				return err
			}
			idle <- t
		}
		return nil
	})
	return g.Wait()
}
