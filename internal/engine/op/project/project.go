// Package project chooses the fields of rows. A field that keeps its type is passed on without a copy.
package project

import (
	"context"

	"lockstep"
	"lockstep/internal/data/columnar"
	"lockstep/internal/engine/key"
	"lockstep/internal/engine/op"
	"lockstep/internal/engine/plan"
)

// An Operator is a plan.Project as an op.Operator.
type Operator struct {
	fields []int
	schema *columnar.Schema
}

// New returns one that gives rows of some schema. A field's type may differ from its input's as columnar.Common makes it.
func New(p *plan.Project, out *columnar.Schema) *Operator { return &Operator{p.Fields, out} }

// Apply neither waits nor fails.
func (o *Operator) Apply(_ context.Context, _ op.Morsel, in op.Rows) (op.Rows, error) {
	return o.Of(in), nil
}

// Of returns the projection of some rows.
func (o *Operator) Of(in op.Rows) op.Rows { return &rows{o, in} }

type rows struct {
	*Operator
	in op.Rows
}

func (r *rows) Schema() *columnar.Schema { return r.schema }

// A column says how a column of the result is made.
type column struct {
	leaf *columnar.Leaf
	from int // among those that are read, or plan.Null
	cast bool
}

func (r *rows) Read(ctx context.Context, want op.Want, to ...op.Consumer) error {
	in, wanted := r.in.Schema(), want.Fields
	if len(wanted) == 0 {
		wanted = upTo[int](nil, len(r.fields))
	}
	want.Fields = nil
	var columns []column
	firstOf, read := map[int]int{}, 0
	for _, field := range wanted {
		f, from := &r.schema.Fields[field], r.fields[field]
		if _, isRead := firstOf[from]; !isRead && from != plan.Null {
			want.Fields, firstOf[from] = append(want.Fields, from), read
			read += in.Fields[from].End - in.Fields[from].First
		}
		for i := range f.End - f.First {
			c := column{leaf: &r.schema.Leaves[f.First+i], from: plan.Null}
			if from == plan.Null {
				want.Added += nullSize(c.leaf)
			} else {
				c.from, c.cast = firstOf[from]+i, !c.leaf.StoresLike(&in.Leaves[in.Fields[from].First+i])
			}
			columns = append(columns, c)
		}
	}
	consumers := make([]op.Consumer, len(to))
	for i, c := range to {
		p := &projector{columns: columns, to: c, batch: columnar.Batch{Columns: make([]columnar.Column, len(columns))}}
		c.Take = p.take
		consumers[i] = c
	}
	return r.in.Read(ctx, want, consumers...)
}

func nullSize(leaf *columnar.Leaf) int {
	var c columnar.Column
	c.Reset(leaf)
	c.AppendNull()
	return c.RangeSize(0, 1)
}

// A projector serves one consumer.
type projector struct {
	columns []column
	to      op.Consumer
	batch   columnar.Batch
	all     []int32 // the rows of a batch
}

func (p *projector) take(b op.Batch) error {
	for i, c := range p.columns {
		switch dst := &p.batch.Columns[i]; {
		case c.from == plan.Null:
			dst.Reset(c.leaf)
			dst.AppendNulls(b.Rows())
		case c.cast:
			dst.Reset(c.leaf)
			p.all = upTo(p.all, b.Rows())
			if err := key.Cast(dst, &b.Columns[c.from], p.all[:b.Rows()]); err != nil {
				return lockstep.Fatal(err)
			}
		default:
			*dst = b.Columns[c.from]
			dst.Leaf = c.leaf
		}
	}
	b.Batch = &p.batch
	return p.to.Take(b)
}

// upTo extends the numbers from 0 until there are at least n.
func upTo[T int | int32](numbers []T, n int) []T {
	for len(numbers) < n {
		numbers = append(numbers, T(len(numbers)))
	}
	return numbers
}
