package compute

import (
	"cmp"
	"fmt"

	"lockstep"
	"lockstep/internal/data/columnar"
	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/op"
	"lockstep/internal/engine/op/stream"
	"lockstep/internal/engine/plan"
)

// An Unnest is a plan.Operator's. Beyond the lists of a chunk of rows, each consumer holds one batch. Goroutines may share it.
type Unnest struct {
	*plan.Unnest
	in, out *columnar.Schema
	sizes   *plan.Sizes
}

// NewUnnest returns one for rows of some schema.
func NewUnnest(u *plan.Unnest, in, out *columnar.Schema, z *plan.Sizes) (*Unnest, error) {
	if n := len(u.Kept) + len(u.Values); n != len(out.Fields) {
		return nil, fmt.Errorf("an unnest gives %d values for %d columns", n, len(out.Fields))
	}
	return &Unnest{u, in, out, z}, nil
}

// Of returns a row for each element of some rows' lists.
func (u *Unnest) Of(in op.Rows) op.Rows { return stream.Of(in, u.out, u.begin) }

func (u *Unnest) begin(want op.Want) stream.Reading {
	var read stream.Inputs
	wanted := want.FieldsOf(u.out)
	for _, field := range wanted {
		if field < len(u.Kept) {
			read.Add(u.Kept[field])
		}
	}
	var keptLeaves int // They come first.
	if read.Fields != nil {
		keptLeaves = len(u.in.LeavesOf(read.Fields))
	}
	for _, list := range u.Lists {
		read.Bind(list)
	}
	if read.Fields == nil {
		read.Add(0)
	}
	leaves := u.in.LeavesOf(read.Fields)
	return stream.Reading{Fields: read.Fields, Start: func(out *stream.Out) (stream.Worker, error) {
		elements, err := expr.NewUnnester(u.Lists, u.Values, u.Outer, u.in)
		if err != nil {
			return stream.Worker{}, err
		}
		w := &unnester{Unnest: u, elements: elements, wanted: wanted, read: leaves, keptLeaves: keptLeaves, to: out, results: columnar.NewBatch(u.out)}
		for _, value := range u.Values {
			w.writers = append(w.writers, elements.Writer(value))
		}
		return stream.Worker{Take: w.take}, nil
	}}
}

// An unnester serves one consumer.
type unnester struct {
	*Unnest
	elements   *expr.Unnester
	writers    []func([]columnar.Column)
	wanted     []int // fields
	read       []int // leaves
	keptLeaves int
	to         *stream.Out

	results      *columnar.Batch
	wide, chosen columnar.Batch
}

func (u *unnester) take(in op.Batch, rows []int32) error {
	all, kept, given := stream.Widen(&u.wide, in.Batch, u.in, u.read), &columnar.Batch{Columns: in.Columns[:u.keptLeaves]}, u.out.LeavesOf(u.wanted)
	ofGive, ofData := u.elements.Each(all, rows, u.sizes.BatchRows, u.sizes.BatchBytes, kept.RowSize, func(from []int32) error {
		u.results.Reset()
		for _, field := range u.wanted {
			dst := u.results.Columns[u.out.Fields[field].First:u.out.Fields[field].End]
			if field >= len(u.Kept) {
				u.writers[field-len(u.Kept)](dst)
				continue
			}
			for i := range dst {
				dst[i].Gather(&all.Columns[u.in.Fields[u.Kept[field]].First+i], from)
			}
		}
		return u.to.Give(op.Choose(&u.chosen, u.results, given), from)
	})
	return cmp.Or(ofGive, lockstep.Fatal(ofData))
}
