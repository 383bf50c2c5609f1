package sort

import (
	"bytes"
	"context"
	"sync/atomic"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/mem"
	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/op"
	"lockstep/internal/engine/op/stream"
	"lockstep/internal/engine/plan"
)

// A Top is a plan.Operator's.
type Top struct {
	ordering
	sizes *plan.Sizes
	room  int
}

// NewTop returns one in which each consumer holds about room bytes at most. If the limit needs more, rows pass.
func NewTop(o *plan.Order, in, out *columnar.Schema, z *plan.Sizes, room int) (*Top, error) {
	t := &Top{ordering{o, in, out}, z, room}
	return t, t.checkFields(len(in.Fields))
}

// Of returns some of the rows, among which are the first. Without keys they stay in their order.
func (t *Top) Of(in op.Rows) op.Rows {
	if len(t.Keys) == 0 || t.limit() == 0 {
		return &firstRows{Top: t, input: in}
	}
	return stream.Of(in, t.out, func(want op.Want) stream.Reading {
		wanted := want.FieldsOf(t.out)
		fields := t.withKeys(wanted)
		return stream.Reading{Fields: fields, Start: func(out *stream.Out) (stream.Worker, error) {
			all, err := t.keyer(t.Keys, fields)
			if err != nil {
				return stream.Worker{}, err
			}
			leading, err := t.keyer(t.Keys[:1], fields)
			w := &topper{pile: newPile(all, t.out.Select(wanted...), t.sizes), leading: leading, limit: t.limit(), room: t.room, to: out}
			return stream.Worker{Take: w.take, Flush: w.flush}, err
		}}
	})
}

// firstRows are those that each consumer gets first. The last reading wants no more once any consumer has had the limit.
type firstRows struct {
	*Top
	input  op.Rows
	reader stream.Reader
}

func (r *firstRows) Schema() *columnar.Schema { return r.out }

func (r *firstRows) Read(ctx context.Context, want op.Want, to ...op.Consumer) error {
	if want.Last {
		want.Enough = new(atomic.Bool)
	}
	start := func(out *stream.Out) (stream.Worker, error) {
		left, kept := r.limit(), new(columnar.Batch)
		return stream.Worker{Take: func(in op.Batch, rows []int32) error {
			if want.HasEnough() { // A join that has left pairs out may take their rows for unmatched.
				return nil
			}
			rows = rows[:min(len(rows), left)]
			if left -= len(rows); left == 0 && want.Last {
				want.Enough.Store(true)
			}
			return out.Give(op.Keep(kept, in.Batch, rows), rows)
		}}, nil
	}
	return r.reader.Read(ctx, r.input, want, stream.Reading{Fields: want.FieldsOf(r.out), Start: start}, to...)
}

// A topper serves one consumer. Whenever it has twice the limit, it keeps the better half.
type topper struct {
	*pile
	limit, room int
	to          *stream.Out
	// bar, unless it is empty, is a key that limit rows have met or beaten.
	bar []byte

	leading *keyer // of the first key alone, which is enough to drop most rows
	other   expr.Keys
	hopeful []int32
}

func (t *topper) take(in op.Batch, rows []int32) error {
	if len(t.bar) > 0 {
		t.other.Reset()
		if err := t.leading.append(&t.other, in, rows); err != nil {
			return err
		}
		hopeful, head := t.hopeful[:0], mem.Head(t.bar)
		for i, row := range rows {
			if key := t.other.At(i); mem.Head(key) <= head && bytes.Compare(key, t.bar) < 0 {
				hopeful = append(hopeful, row)
			}
		}
		t.hopeful, rows = hopeful, hopeful
	}
	if err := t.Take(in, rows); err != nil {
		return err
	}
	if n := t.keys.Len(); n/2 >= t.limit || n >= t.limit && t.isFull() {
		if err := t.cut(); err != nil {
			return err
		}
	}
	// Some room must be left, or every batch would cause a cut.
	if t.keys.Len() <= t.limit && t.size() > t.room/4 {
		return t.flush()
	}
	return nil
}

func (t *topper) size() int { return t.rows.Size() + t.keys.Size() + sorterBytes*t.keys.Len() }

// isFull allows for the copy that a cut makes, and for slices that have grown ahead.
func (t *topper) isFull() bool { return t.size() > t.room/3 }

func (t *topper) cut() error {
	best := t.sorter.First(&t.keys, t.limit)
	t.scratch.Reset()
	t.rows.Gather(t.scratch.Columns, best)
	t.other.Reset()
	for _, row := range best {
		t.other.Append(t.keys.At(int(row)))
	}
	t.keys, t.other = t.other, t.keys
	if last := t.keys.At(t.limit - 1); len(t.bar) == 0 || bytes.Compare(last, t.bar) < 0 {
		t.bar = append(t.bar[:0], last...)
	}
	t.rows.Reset()
	return t.rows.Append(t.scratch)
}

func (t *topper) flush() error {
	return t.drain(t.limit, func(b *columnar.Batch) error { return t.to.Give(b, nil) })
}
