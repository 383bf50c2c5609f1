// Package window computes window functions of rows that a Sort has put in order. See journal/windows.md.
//
// A partition that is too large for one bucket is cut into segments, and takes two passes. The first gives a summary of each segment: rows that each
// stand for a run of its rows. The second puts the summaries of the other segments before and after a segment, and then treats it as a whole partition.
//
//	window.go     the operator, which collects whole partitions or a segment
//	stretch.go    those rows: their order, their peers and their frames
//	calls.go      ranks and values
//	aggregate.go  aggregates of frames
//	summary.go    making summaries, and finding a segment's
package window

import (
	"bytes"
	"fmt"
	"sort"

	"lockstep"
	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/mem"
	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/op"
	"lockstep/internal/engine/op/stream"
	"lockstep/internal/engine/plan"
)

// An Operator is a plan.Operator's Window. Each consumer holds a batch and one partition or segment, with about 100 bytes more for each row. Goroutines may share it.
type Operator struct {
	*plan.Window
	in, out   *columnar.Schema
	sizes     *plan.Sizes
	summaries *Summaries
	// room bounds the results of a partition, if they are lists or the like.
	room int
}

// New returns one for rows of some schema. It has summaries if its plan names a set of them.
func New(w *plan.Window, in, out *columnar.Schema, summaries *Summaries, z *plan.Sizes, room int) (*Operator, error) {
	want := len(in.Fields) - mem.Bit(w.Segmented) + len(w.Calls)
	if w.Summarizes {
		want = len(in.Fields) + len(w.SummaryTypes())
	}
	if len(out.Fields) != want {
		return nil, fmt.Errorf("a window gives %d columns, not %d", want, len(out.Fields))
	}
	return &Operator{w, in, out, z, summaries, room}, nil
}

// Of returns some rows with their results, or else their summaries.
func (o *Operator) Of(in op.Rows) op.Rows {
	return stream.Of(in, o.out, func(want op.Want) stream.Reading {
		return stream.Reading{Fields: new(op.Want).FieldsOf(o.in), Start: func(out *stream.Out) (stream.Worker, error) {
			w, err := o.newWorker(want, out)
			if err != nil {
				return stream.Worker{}, err
			}
			return stream.Worker{Take: w.take, Flush: w.flush}, nil
		}}
	})
}

// A worker serves one consumer.
type worker struct {
	*Operator
	stretch
	calls []*call
	// together has equal keys for the rows that it must hold at once.
	together *expr.Order
	last     expr.Keys

	wanted []int // leaves
	to     *stream.Out
	given  *columnar.Batch
	chosen columnar.Batch
}

func (o *Operator) newWorker(want op.Want, to *stream.Out) (w *worker, err error) {
	w = &worker{Operator: o, wanted: o.out.LeavesOf(want.Fields), to: to, given: columnar.NewBatch(o.out)}
	var fields []*expr.Expr
	for i, t := range expr.TypesOf(o.in) {
		fields = append(fields, expr.Column(i, t))
	}
	together := o.Keys()[:len(o.Partition)]
	if o.Segmented {
		together, fields = []expr.SortKey{{Value: fields[len(fields)-1]}}, fields[:len(fields)-1]
	}
	if w.together, err = expr.NewOrder(together, o.in); err != nil {
		return nil, err
	}
	aggregates := 0
	for _, c := range o.Calls {
		prepared, err := newCall(c, o.Order, o.in)
		if err != nil {
			return nil, err
		}
		prepared.nth, aggregates = aggregates, aggregates+mem.Bit(c.Aggregate != nil)
		w.calls = append(w.calls, prepared)
	}
	return w, w.prepare(&o.Window.Window, o.in, fields)
}

// fewRows are not worth a stretch of their own, so small partitions share one.
const fewRows = 4096

func (w *worker) take(in op.Batch, rows []int32) (err error) {
	for len(rows) > 0 && err == nil {
		n, held := len(rows), w.held.Rows()
		switch {
		case held == 0 && w.Segmented:
			n = 1
		case w.Segmented || held >= fewRows || w.held.Size() >= w.sizes.BatchBytes:
			n, err = w.continuing(in.Batch, rows)
		}
		if w.held.Gather(in.Batch, rows[:n]); n < len(rows) && held > 0 && err == nil {
			err = w.flush()
		}
		rows = rows[n:]
	}
	return err
}

// continuing returns how many of some rows belong with the last that is held.
func (w *worker) continuing(b *columnar.Batch, rows []int32) (n int, err error) {
	w.last.Reset()
	if err := w.together.Append(&w.last, w.held, []int32{int32(w.held.Rows() - 1)}); err != nil {
		return 0, lockstep.Fatal(err)
	}
	n = sort.Search(len(rows), func(i int) bool {
		if err == nil {
			err = w.together.Append(&w.last, b, rows[i:i+1])
		}
		return err != nil || !bytes.Equal(w.last.At(0), w.last.At(w.last.Len()-1))
	})
	return n, lockstep.Fatal(err)
}

// flush gives all that the held rows make, and forgets them.
func (w *worker) flush() error {
	if w.held.Rows() == 0 {
		return nil
	}
	defer w.held.Reset()
	if err := w.arrange(w.Operator.summaries); err != nil {
		return lockstep.Fatal(err)
	}
	if w.Summarizes {
		return w.summarize()
	}
	for _, c := range w.calls {
		if err := c.compute(&w.stretch, w.room); err != nil {
			return lockstep.Fatal(err)
		}
	}
	return w.giveResults()
}

func (w *worker) giveResults() error {
	rows, passed := w.rows[w.first:w.end], len(w.out.Fields)-len(w.calls)
	own := &columnar.Batch{Columns: w.held.Columns[:w.out.Fields[passed].First]}
	for from, n := 0, 0; from < len(rows); from += n {
		size := func() int {
			bytes := own.SizeOf(rows[from:][:n])
			for _, c := range w.calls {
				bytes += c.results.SizeOf(c.places[from:][:n])
			}
			return bytes
		}
		for n = min(len(rows)-from, max(w.sizes.BatchRows, 1)); n > 1 && size() > w.sizes.BatchBytes; {
			n /= 2
		}
		w.given.Reset()
		w.part(0, passed).Gather(own, rows[from:][:n])
		for i, c := range w.calls {
			w.part(passed+i, passed+i+1).Gather(c.results, c.places[from:][:n])
		}
		if err := w.give(); err != nil {
			return err
		}
	}
	return nil
}

// part returns a range of the fields of the batch that is to be given.
func (w *worker) part(from, to int) *columnar.Batch {
	return &columnar.Batch{Columns: w.given.Columns[w.out.Fields[from].First:w.out.Fields[to-1].End]}
}

func (w *worker) give() error { return w.to.Give(op.Choose(&w.chosen, w.given, w.wanted), nil) }
