// Package compute has the operators that evaluate expressions: one makes fields of them, one filters rows, and one unnests lists.
package compute

import (
	"context"
	"fmt"
	"math"
	"slices"

	"lockstep"
	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/mem"
	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/op"
	"lockstep/internal/engine/op/stream"
)

// An Operator is a plan.Operator's Compute. It gives a row for each row, so Offset and Rejected stay as they are. Goroutines may share it.
type Operator struct {
	// LargestRow bounds what it computes of one row, in bytes. It must be set before any rows are read.
	LargestRow int

	values     []*expr.Expr
	in, out    *columnar.Schema
	batchBytes int
	computers  op.Spares[computer]
}

// New returns one that gives a field for each value. What it computes of a batch takes about batchBytes at most.
func New(values []*expr.Expr, in, out *columnar.Schema, batchBytes int) (*Operator, error) {
	if len(values) != len(out.Fields) {
		return nil, fmt.Errorf("%d values are computed for %d columns", len(values), len(out.Fields))
	}
	o := &Operator{LargestRow: math.MaxInt, values: values, in: in, out: out, batchBytes: batchBytes}
	c, err := o.computer()
	o.computers.Put(c)
	return o, err
}

// isPlain reports whether a field is one of the input's, as it is.
func (o *Operator) isPlain(field int) bool {
	e := o.values[field]
	return e.Op == expr.OpColumn && e.Index < len(o.in.Fields) && o.in.Fields[e.Index].Type == o.out.Fields[field].Type
}

// A computer serves one consumer at a time.
type computer struct {
	evaluators []*expr.Evaluator // by field, and nil for a plain one
	results    *columnar.Batch   // of the schema out
	// rowBytes is the size of what was last computed of a row.
	rowBytes                   int
	wide, part, given          columnar.Batch
	passing, standIns, dropped []int32
}

func (o *Operator) computer() (c *computer, err error) {
	if c = o.computers.Get(); c.results != nil {
		return c, nil
	}
	c.evaluators, c.results = make([]*expr.Evaluator, len(o.values)), columnar.NewBatch(o.out)
	for field, e := range o.values {
		if o.isPlain(field) {
			continue
		}
		if c.evaluators[field], err = expr.Compile(e, o.in); err != nil {
			return c, err
		}
		if f, made := o.out.Fields[field], e.Type.Field(""); f.Type != made.Type {
			return c, fmt.Errorf("column %q is %s, but its value is %s", f.Name, f.Type, made.Type)
		}
	}
	return c, nil
}

// Of returns the values for some rows. A reading computes only those that it wants.
func (o *Operator) Of(in op.Rows) op.Rows { return &rows{o, in} }

type rows struct {
	*Operator
	input op.Rows
}

func (r *rows) Schema() *columnar.Schema { return r.out }

const notRead = -1

// A reading says how the columns that are wanted are made.
type reading struct {
	*Operator
	computed []int // fields of out
	read     []int // leaves of in
	// leaves are the wanted ones of out. from has for each its place in read, or notRead.
	leaves, from []int
}

func (r *rows) Read(ctx context.Context, want op.Want, to ...op.Consumer) error {
	var inputs stream.Inputs
	all, wanted := &reading{Operator: r.Operator, leaves: r.out.LeavesOf(want.Fields)}, want.FieldsOf(r.out)
	for _, field := range wanted {
		inputs.Bind(r.values[field])
	}
	if len(inputs.Fields) == 0 {
		inputs.Add(0) // A batch needs a column to have rows.
	}
	want.Fields, all.read = inputs.Fields, r.in.LeavesOf(inputs.Fields)
	for _, field := range wanted {
		f := r.out.Fields[field]
		if !r.isPlain(field) {
			all.computed = append(all.computed, field)
		}
		for i, leaf := range r.out.Leaves[f.First:f.End] {
			if r.isPlain(field) {
				all.from = append(all.from, slices.Index(all.read, r.in.Fields[r.values[field].Index].First+i))
			} else {
				all.from, want.Added = append(all.from, notRead), want.Added+max(leaf.Width, columnar.OffsetSize)
			}
		}
	}
	consumers := slices.Clone(to)
	for i, next := range to {
		c, err := r.computer()
		if err != nil {
			return err
		}
		defer r.retire(c)
		consumers[i].Take = func(b op.Batch) error { return all.take(c, b, next) }
	}
	return r.input.Read(ctx, want, consumers...)
}

func (o *Operator) retire(c *computer) {
	clear(c.wide.Columns)
	clear(c.given.Columns)
	o.computers.Put(c)
}

// take gives a batch whole, unless its results are too large. Only then are plain columns copied.
func (r *reading) take(c *computer, b op.Batch, to op.Consumer) error {
	var rows []int32
	if len(r.computed) > 0 {
		rows = c.withoutRejected(b)
		stream.Widen(&c.wide, b.Batch, r.in, r.read)
	}
	for first, n := 0, b.Rows(); first < n; {
		end, err := r.evaluate(c, rows, first, n)
		if err != nil {
			return lockstep.Fatal(err)
		}
		part := b
		if end-first < n {
			part = c.cut(b, first, end)
		}
		mem.Resize(&c.given.Columns, len(r.leaves))
		for i, leaf := range r.leaves {
			if dst := &c.given.Columns[i]; r.from[i] == notRead {
				*dst = c.results.Columns[leaf]
			} else {
				*dst = part.Columns[r.from[i]]
				dst.Leaf = &r.out.Leaves[leaf]
			}
		}
		part.Batch, first = &c.given, end
		if err := to.Take(part); err != nil {
			return err
		}
	}
	return nil
}

// withoutRejected returns the row to evaluate for each of a batch, or nil if all are rejected. A rejected
// one must cause no error, so one that passes stands in for it. Leaving it out would copy the plain columns.
func (c *computer) withoutRejected(b op.Batch) []int32 {
	passing := stream.Passing(b, &c.passing)
	if len(passing) == 0 {
		return nil
	} else if len(b.Rejected) == 0 {
		return passing
	}
	c.standIns = append(c.standIns[:0], expr.All(b.Rows())...)
	for _, row := range b.Rejected {
		c.standIns[row] = passing[0]
	}
	return c.standIns
}

// evaluate makes c.results those of a batch's rows from first on, for as many of its n as there is room, and returns their end.
func (r *reading) evaluate(c *computer, rows []int32, first, n int) (end int, err error) {
	const firstStep, longestStep = 16, 2048
	if c.results.Reset(); rows == nil {
		r.pad(c, n-first)
		return n, nil
	}
	end = first
	for size, longest := 0, longestStep; end < n && (end == first || size < r.batchBytes); {
		step := min(max(r.batchBytes/max(c.rowBytes, 1), 1), longest, n-end)
		if c.rowBytes == 0 {
			step = min(step, firstStep)
		}
		added, whole, err := r.add(c, rows[end:end+step], end-first)
		switch {
		case err != nil:
			return 0, err
		case whole:
			end, size, c.rowBytes = end+step, size+added, added/step+1
		default: // The rows have become much larger.
			c.results.Reset()
			end, size, longest = first, 0, step/2
		}
	}
	return end, nil
}

// add computes some rows, of which c.results has so many before. It gives up if there are several, and they take far more than a batch may.
func (r *reading) add(c *computer, rows []int32, before int) (bytes int, whole bool, err error) {
	room := 2 * r.batchBytes
	for _, field := range r.computed {
		dst := c.results.Columns[r.out.Fields[field].First:r.out.Fields[field].End]
		if whole, err = c.evaluators[field].EvalWithin(dst, &c.wide, rows, room-bytes); !whole || err != nil {
			return 0, false, err
		}
		switch bytes += (&columnar.Batch{Columns: dst}).RangeSize(before, before+len(rows)); {
		case len(rows) > 1 && bytes > room:
			return 0, false, nil
		case len(rows) == 1 && bytes > r.LargestRow:
			return 0, false, fmt.Errorf("the query computes a row that is too large (at least %d KiB, and there is room for %d): give the workers more memory", bytes>>10, r.LargestRow>>10)
		}
	}
	return bytes, true, nil
}

// pad makes c.results NULL for n rows, which are all rejected.
func (r *reading) pad(c *computer, n int) {
	for i, leaf := range r.leaves {
		if r.from[i] == notRead {
			c.results.Columns[leaf].AppendNulls(n)
		}
	}
}

// cut returns a copy of some rows of a batch.
func (c *computer) cut(b op.Batch, first, end int) op.Batch {
	from, _ := slices.BinarySearch(b.Rejected, int32(first))
	to, _ := slices.BinarySearch(b.Rejected, int32(end))
	c.dropped = c.dropped[:0]
	for _, row := range b.Rejected[from:to] {
		c.dropped = append(c.dropped, row-int32(first))
	}
	b.Batch, b.Offset, b.Rejected = op.Keep(&c.part, b.Batch, expr.All(end)[first:]), b.Offset+int64(first), c.dropped
	return b
}
