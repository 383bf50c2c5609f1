// Package stream makes op.Rows of a function on batches that drops or multiplies rows.
//
// A lookup that asks other ranks reads its input twice, and knows the rows by their Offset. The second time several consumers
// get them, and none has seen the batches before its own. So the first reading notes how many rows each row of the input gave.
package stream

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/mem"
	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/op"
)

// A Reading is how an operator answers one op.Want.
type Reading struct {
	// Fields are those to read of the input, as in an op.Want. If there are none it gets the first, since a batch needs a column to have rows.
	Fields []int
	// Added is the bytes that the operator adds to each row.
	Added int
	// Start is called for each consumer, one after another, before any batch.
	Start func(out *Out) (Worker, error)
}

// A Worker serves one consumer. All but Take may be nil.
type Worker struct {
	// Take gives what some rows of a batch make. They are in order, may be none, and must not be changed.
	// They are those that are not Rejected, or with Want.Again those that gave anything before.
	Take func(in op.Batch, rows []int32) error
	// Flush gives what is held back, after the last batch. Rows that have it cannot be read Again.
	Flush func() error
	// Close is called when the reading has ended, also after an error.
	Close func()
}

// Of returns the rows, of some schema, that an operator makes of others. begin is called for each reading.
func Of(in op.Rows, schema *columnar.Schema, begin func(op.Want) Reading) op.Rows {
	return &rows{in: in, schema: schema, begin: begin}
}

type rows struct {
	in     op.Rows
	schema *columnar.Schema
	begin  func(op.Want) Reading
	reader Reader
}

func (r *rows) Schema() *columnar.Schema { return r.schema }

func (r *rows) Read(ctx context.Context, want op.Want, to ...op.Consumer) error {
	return r.reader.Read(ctx, r.in, want, r.begin(want), to...)
}

// A Reader is Of for an operator that has a Read of its own. The zero value is ready for the readings of one morsel.
type Reader struct{ noted atomic.Pointer[Marks] }

// Read is op.Rows.Read, for the rows that a Reading makes of others.
func (r *Reader) Read(ctx context.Context, in op.Rows, want op.Want, reading Reading, to ...op.Consumer) error {
	var known, noting *Marks
	if want.Again {
		if known = r.noted.Load(); known == nil {
			return errors.New("rows are asked for by their offsets, but no single consumer has read them before")
		}
	} else if !want.Last && len(to) == 1 {
		noting = new(Marks)
	}
	want.Fields, want.Added = reading.Fields, want.Added+reading.Added
	if len(want.Fields) == 0 {
		want.Fields = []int{0}
	}
	consumers := slices.Clone(to)
	for i, c := range to {
		out := &Out{To: c, noting: noting}
		w, err := reading.Start(out)
		if err != nil {
			return err
		}
		if w.Close != nil {
			defer w.Close()
		}
		consumers[i].Take = func(b op.Batch) error { return w.Take(b, out.enter(b, known)) }
		if w.Flush != nil {
			noting, out.noting = nil, nil
			consumers[i].Done = func() error {
				if err := w.Flush(); err != nil || c.Done == nil {
					return err
				}
				return c.Done()
			}
		}
	}
	err := in.Read(ctx, want, consumers...)
	if err == nil && noting != nil {
		noting.finish()
		r.noted.Store(noting)
	}
	return err
}

// An Out is where a Worker's rows go.
type Out struct {
	// To is there for its Groups. Batches go through Give.
	To op.Consumer

	noting *Marks
	// base and bucket are of the batch that is being taken, and offset is that of the next one that is given.
	base, offset int64
	bucket       int
	rows         []int32
}

// enter returns the rows of a batch that the Worker gets.
func (o *Out) enter(b op.Batch, known *Marks) []int32 {
	if o.base, o.bucket = b.Offset, b.Bucket; known == nil {
		return Passing(b, &o.rows)
	}
	o.offset, o.rows = known.before(b.Offset), known.Among(o.rows[:0], b.Offset, b.Rows())
	if len(o.rows) == b.Rows() {
		return expr.All(b.Rows())
	}
	return o.rows
}

// Give passes a batch on, unless it is empty. from has, for each of its rows, the row of Take's batch that made it.
// Those never fall, from one call to the next either. A Worker that has a Flush may leave from out.
func (o *Out) Give(b *columnar.Batch, from []int32) error {
	n := max(b.Rows(), len(from))
	if n == 0 {
		return nil
	}
	if o.noting != nil {
		o.noting.Add(o.base, from)
	}
	o.offset += int64(n)
	return o.To.Take(op.Batch{Batch: b, Offset: o.offset - int64(n), Bucket: o.bucket, Blank: n})
}

// Passing returns the rows of a batch that are not Rejected, which must not be changed. They may be in scratch.
func Passing(b op.Batch, scratch *[]int32) []int32 {
	all := expr.All(b.Rows())
	if len(b.Rejected) == 0 {
		return all
	}
	rows, n := mem.Resize(scratch, len(all)), 0
	copy(rows, all)
	for _, row := range b.Rejected {
		rows[row] = -1
	}
	for _, row := range rows { // The processor would often mispredict a branch.
		rows[n] = row
		n += mem.Bit(row >= 0)
	}
	return rows[:n]
}

// WithoutRejected returns the Take of one consumer that wants only the rows that pass.
func WithoutRejected(take func(*columnar.Batch) error) func(op.Batch) error {
	var rows []int32
	var passing columnar.Batch
	return func(b op.Batch) error { return take(op.Keep(&passing, b.Batch, Passing(b, &rows))) }
}

// Inputs collects the fields of a Reading. The zero value has none.
type Inputs struct{ Fields []int }

// Add returns a field's place among those that are read.
func (in *Inputs) Add(field int) int {
	if at := slices.Index(in.Fields, field); at >= 0 {
		return at
	}
	in.Fields = append(in.Fields, field)
	return len(in.Fields) - 1
}

// Bind adds the fields that an expression reads, and returns it for batches that have only the Fields.
func (in *Inputs) Bind(e *expr.Expr) *expr.Expr { return e.MapColumns(in.Add) }

// Widen puts the columns of a batch, which has only some leaves of a schema, in their places among all. It copies no rows.
// So an expression that was compiled once serves every reading. Only those columns of dst have a meaning.
func Widen(dst, src *columnar.Batch, schema *columnar.Schema, leaves []int) *columnar.Batch {
	mem.Resize(&dst.Columns, len(schema.Leaves))
	for i, leaf := range leaves {
		dst.Columns[leaf] = src.Columns[i]
	}
	return dst
}
