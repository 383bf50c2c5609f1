// Package sort is ORDER BY and LIMIT. Sample draws keys, by which Place divides the rows among buckets that are in order,
// and Sort puts each bucket in order. With a limit, Top first drops most rows where they are read. See journal/sorting.md.
package sort

import (
	"fmt"
	"math"

	"lockstep"
	"lockstep/internal/data/columnar"
	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/op"
	"lockstep/internal/engine/op/stream"
	"lockstep/internal/engine/plan"
)

// An ordering is what all four operators have. Goroutines may share it.
type ordering struct {
	*plan.Order
	in, out *columnar.Schema
}

// checkFields returns an error unless the operator gives so many.
func (o ordering) checkFields(n int) error {
	if len(o.out.Fields) != n {
		return fmt.Errorf("a part of a sort is to give %d columns, not %d", len(o.out.Fields), n)
	}
	return nil
}

func (o ordering) limit() int {
	if o.Limit == nil {
		return math.MaxInt
	}
	return int(*o.Limit)
}

// withKeys returns some fields of the input, followed by the others that the keys read. There is at least one.
func (o ordering) withKeys(fields []int) []int {
	inputs := stream.Inputs{Fields: fields[:len(fields):len(fields)]}
	for _, key := range o.Keys {
		inputs.Bind(key.Value)
	}
	if len(inputs.Fields) == 0 {
		inputs.Add(0)
	}
	return inputs.Fields
}

// A keyer computes the keys of batches that have some fields of the input. It serves one consumer.
type keyer struct {
	order  *expr.Order
	schema *columnar.Schema
	leaves []int
	wide   columnar.Batch
}

func (o ordering) keyer(by []plan.SortKey, fields []int) (*keyer, error) {
	order, err := expr.NewOrder(by, o.in)
	return &keyer{order: order, schema: o.in, leaves: o.in.LeavesOf(fields)}, err
}

func (k *keyer) append(dst *expr.Keys, b op.Batch, rows []int32) error {
	return lockstep.Fatal(k.order.Append(dst, stream.Widen(&k.wide, b.Batch, k.schema, k.leaves), rows))
}

// A pile is copies of some rows, and their keys.
type pile struct {
	sizes *plan.Sizes
	keyer *keyer
	rows  *columnar.RowStore
	keys  expr.Keys

	sorter  Sorter
	scratch *columnar.Batch
	kept    columnar.Batch
}

// newPile returns one that holds the first columns of batches, which are those of a schema.
func newPile(k *keyer, held *columnar.Schema, z *plan.Sizes) *pile {
	return &pile{sizes: z, keyer: k, rows: columnar.NewRowStore(columnar.PlainLayout(held, held.LeavesOf(nil))), scratch: columnar.NewBatch(held)}
}

func (p *pile) Take(in op.Batch, rows []int32) error {
	if err := p.rows.Append(op.Keep(&p.kept, in.Batch, rows)); err != nil {
		return lockstep.Fatal(err)
	}
	return p.keyer.append(&p.keys, in, rows)
}

// drain gives at most the first limit rows, in order, and empties the pile.
func (p *pile) drain(limit int, give func(*columnar.Batch) error) error {
	for rest := p.sorter.First(&p.keys, limit); len(rest) > 0; {
		n := min(len(rest), max(p.sizes.BatchRows, 1))
		for n > 1 && p.rows.SizeOf(rest[:n]) > p.sizes.BatchBytes {
			n /= 2
		}
		p.scratch.Reset()
		p.rows.Gather(p.scratch.Columns, rest[:n])
		if err := give(p.scratch); err != nil {
			return err
		}
		rest = rest[n:]
	}
	p.rows.Reset()
	p.keys.Reset()
	return nil
}

// A Sort is a plan.Operator's. Each consumer holds the rows of one bucket, their keys, and sorterBytes for each.
type Sort struct {
	ordering
	sizes *plan.Sizes
}

// NewSort returns the one for what a Place of the same Order gave.
func NewSort(o *plan.Order, in, out *columnar.Schema, z *plan.Sizes) (*Sort, error) {
	s := &Sort{ordering{o, in, out}, z}
	return s, s.checkFields(len(in.Fields) - 1)
}

// Of returns the rows of some buckets, which are numbered from first. Equal rows stay in their order.
func (s *Sort) Of(buckets []op.Rows, first int) op.Rows {
	return stream.OfBuckets(buckets, first, s.out, func() (stream.BucketWorker, error) {
		k, err := s.keyer(s.Keys, nil)
		return bucketSorter{newPile(k, s.out, s.sizes), s.limit()}, err
	})
}

type bucketSorter struct {
	*pile
	limit int
}

func (b bucketSorter) End(_ int, give func(*columnar.Batch) error) error {
	return b.drain(b.limit, give)
}
