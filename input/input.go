// Package input gives each rank of a program its share of a table, as a join would read it: with the
// same URLs, columns, filters and refusals. Every row goes to exactly one rank, the same in every round and on
// every worker, from the versions that the files had when the job began.
//
//	var program = input.Declare(lockstep.Program{Name: "sum", Step: step}, func(args []byte) []string { return []string{string(args)} })
//
//	func step(ctx context.Context, r *lockstep.Round) error {
//		for batch, err := range input.Read(ctx, r, string(r.Args()), input.Options{Columns: []string{"depth"}, Where: "depth > 0"}) {
//			if err != nil {
//				return err
//			}
//			depths, err := input.Values[int64](batch, "depth")
//			...
package input

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"golang.org/x/sync/errgroup"

	"lockstep"
	"lockstep/internal/data/listing"
	"lockstep/internal/share"
)

// Declare returns p with the tables that its steps may [Read]. urls names them for a job's arguments: each is
// a directory, a file, an s3:// URL, a glob or @FILE. It runs where [lockstep.Program.Inputs] does, and the tables'
// files are added to those inputs. So if they change it is another job, and a table that a join would
// refuse refuses the job before any step.
//
// If an Elastic job is resumed with another number of ranks, the shares that it began with are divided among those, whole.
// Each [Options.Part] then still has the same rows over all ranks, though a rank may have several shares, or none.
func Declare(p lockstep.Program, urls func(args []byte) []string) lockstep.Program {
	earlier, _ := p.Tables.(declarations)
	p.Tables = append(slices.Clip(earlier), urls)
	return p
}

// declarations has what each call of Declare was given.
type declarations []func(args []byte) []string

func (d declarations) Attach(p lockstep.Program) lockstep.Program {
	ownInputs := p.Inputs
	p.Inputs = func(ctx context.Context, args []byte) (files []lockstep.Input, _ any, err error) {
		var urls []string
		for _, named := range d {
			urls = append(urls, named(args)...)
		}
		var l share.Listing
		if l.Inputs, err = list(ctx, urls); err == nil && ownInputs != nil {
			files, l.Own, err = ownInputs(ctx, args)
		}
		if err != nil {
			return nil, nil, err
		}
		for _, t := range l.Inputs {
			files = append(files, t.Versions()...)
		}
		return files, l, nil
	}
	return share.Attach(p)
}

func list(ctx context.Context, urls []string) ([]share.Input, error) {
	tables := make([]share.Input, len(urls))
	listings, ctx := errgroup.WithContext(ctx)
	for i, url := range urls {
		listings.Go(func() error {
			source, err := listing.Named(url)
			if err != nil {
				return err
			}
			listed, err := listing.List(ctx, source)
			if err != nil {
				return err
			}
			tables[i] = share.Input{Name: url, Source: source, Listing: listed}
			return listed.Settle(ctx)
		})
	}
	return tables, listings.Wait()
}

// Options choose from a rank's share. The zero value reads all of it.
type Options struct {
	// Columns are read in this order, and no others are fetched. Nil means all.
	Columns []string
	// Where is a filter in SQL, as for a join. It does not change which rank has a row.
	Where string
	// Parts cuts the share into so many slices of about equal size, and Part, from 0, chooses
	// one. Read one in each round if all of the share would take too long for a round.
	Part, Parts int
}

func open(ctx context.Context, r *lockstep.Round, url string, o Options) (*share.Reader, error) {
	if o.Parts == 0 {
		o.Parts = 1
	}
	reader, err := share.Open(ctx, r, share.Query{URL: url, Columns: o.Columns, Where: o.Where, Part: o.Part, Parts: o.Parts})
	if errors.Is(err, share.ErrUndeclared) {
		err = fmt.Errorf("%w: name it in the program's input.Declare", err)
	}
	if _, mistaken := errors.AsType[share.Mistake](err); mistaken {
		err = lockstep.Refuse(err)
	}
	return reader, err
}

// Read yields this rank's share of a declared table in batches of a few megabytes at most. The ranks'
// shares, one after another, are the table in its order. Read is no collective. The step should return its error.
func Read(ctx context.Context, r *lockstep.Round, url string, o Options) iter.Seq2[*Batch, error] {
	return func(yield func(*Batch, error) bool) {
		reader, err := open(ctx, r, url, o)
		if err != nil {
			yield(nil, err)
			return
		}
		types := reader.Schema.Types()
		for rows, err := range reader.Batches(ctx) {
			if err != nil {
				yield(nil, err)
				return
			}
			batch := &Batch{url: url, schema: reader.Schema, types: types, rows: rows, count: rows.Rows()}
			more := yield(batch, nil)
			if batch.rows = nil; !more {
				return
			}
		}
	}
}

// A Column is one of a table's.
type Column struct {
	Name string
	// Type is Parquet's, spelled for people.
	Type string
}

// Columns returns those of a declared table, also at a rank that has no rows of it.
func Columns(ctx context.Context, r *lockstep.Round, url string) (columns []Column, _ error) {
	reader, err := open(ctx, r, url, Options{})
	if err != nil {
		return nil, err
	}
	for _, f := range reader.Schema.Fields {
		columns = append(columns, Column{f.Name, f.Type})
	}
	return columns, nil
}
