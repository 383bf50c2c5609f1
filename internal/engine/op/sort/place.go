package sort

import (
	"math/rand/v2"
	"slices"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/mem"
	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/op"
	"lockstep/internal/engine/op/stream"
	"lockstep/internal/engine/plan"
)

// A Place is a plan.Operator's. A row's place depends only on the samples, and on the keys that its consumer has got.
type Place struct {
	ordering
	samples *Samples
}

// NewPlace returns one. If samples is nil, all places are 0.
func NewPlace(o *plan.Order, in, out *columnar.Schema, samples *Samples) (*Place, error) {
	p := &Place{ordering{o, in, out}, samples}
	return p, p.checkFields(len(in.Fields) + 1)
}

// Of returns some rows with their places.
func (p *Place) Of(in op.Rows) op.Rows {
	return stream.Of(in, p.out, func(want op.Want) stream.Reading {
		fields := p.withKeys(slices.DeleteFunc(want.FieldsOf(p.out), func(field int) bool { return field == len(p.in.Fields) }))
		return stream.Reading{Fields: fields, Added: 8, Start: func(out *stream.Out) (stream.Worker, error) {
			k, err := p.keyer(p.Keys, fields)
			w := &placer{Place: p, keyer: k, wanted: p.out.LeavesOf(want.Fields), to: out}
			return stream.Worker{Take: w.take}, err
		}}
	})
}

// A placer serves one consumer.
type placer struct {
	*Place
	keyer  *keyer
	wanted []int // leaves
	to     *stream.Out
	ties   rand.PCG // Its seed is always the same.

	keys               expr.Keys
	heads              []head
	places             columnar.Column
	kept, wide, chosen columnar.Batch
}

func (p *placer) take(in op.Batch, rows []int32) error {
	last := len(p.out.Leaves) - 1
	p.places.Reset(&p.out.Leaves[last])
	places := mem.View[uint64](mem.Extend(&p.places.Data, 8*len(rows)))
	clear(places)
	if p.samples != nil {
		p.keys.Reset()
		if err := p.keyer.append(&p.keys, in, rows); err != nil {
			return err
		}
		p.samples.place(places, &p.keys, &p.ties, &p.heads)
	}
	all := stream.Widen(&p.wide, op.Keep(&p.kept, in.Batch, rows), p.out, p.keyer.leaves)
	all.Columns[last] = p.places
	return p.to.Give(op.Choose(&p.chosen, all, p.wanted), rows)
}
