package sort

import (
	"math/rand/v2"

	"lockstep/internal/data/columnar"
	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/op"
	"lockstep/internal/engine/op/stream"
	"lockstep/internal/engine/plan"
)

// A sample is the first sampleBytes of a key. A key that is n times as long is also given whole, one time in n. So samples
// take at most twice that on average, and yet a long key that is hot, or many that begin alike, can be divided.
const sampleBytes = 128

// A Sample is a plan.Operator's. It draws at random, so that no pattern in the rows can mislead it.
type Sample struct{ ordering }

// NewSample returns one.
func NewSample(o *plan.Order, in, out *columnar.Schema) (*Sample, error) {
	s := &Sample{ordering{o, in, out}}
	return s, s.checkFields(1)
}

// Of returns the samples of some rows.
func (s *Sample) Of(in op.Rows) op.Rows {
	fields := s.withKeys(nil)
	if s.ByFootprint {
		fields = new(op.Want).FieldsOf(s.in)
	}
	return stream.Of(in, s.out, func(op.Want) stream.Reading {
		return stream.Reading{Fields: fields, Start: func(out *stream.Out) (stream.Worker, error) {
			k, err := s.keyer(s.Keys, fields)
			w := &sampler{Sample: s, keyer: k, every: max(s.Every, 1), to: out, batch: columnar.NewBatch(s.out)}
			w.next = rand.N(w.every)
			return stream.Worker{Take: w.take}, err
		}}
	})
}

// A sampler serves one consumer. It draws one row from each stretch of every.
type sampler struct {
	*Sample
	keyer             *keyer
	every, seen, next int64
	to                *stream.Out

	drawn []int32
	keys  expr.Keys
	batch *columnar.Batch
}

// draw makes drawn some of a batch's rows. A wide one may be drawn several times.
func (s *sampler) draw(in op.Batch, rows []int32) {
	if s.drawn = s.drawn[:0]; !s.ByFootprint {
		for ; s.next-s.seen < int64(len(rows)); s.advance() {
			s.drawn = append(s.drawn, rows[s.next-s.seen])
		}
		s.seen += int64(len(rows))
		return
	}
	for _, row := range rows {
		for s.seen += int64(plan.Footprint(1, float64(in.RowSize(int(row))))); s.next < s.seen; s.advance() {
			s.drawn = append(s.drawn, row)
		}
	}
}

func (s *sampler) advance() { s.next += s.every - s.next%s.every + rand.N(s.every) }

func (s *sampler) take(in op.Batch, rows []int32) error {
	s.draw(in, rows)
	s.keys.Reset()
	if err := s.keyer.append(&s.keys, in, s.drawn); err != nil {
		return err
	}
	s.batch.Reset()
	var from []int32
	for i, row := range s.drawn {
		key := s.keys.At(i)
		s.batch.Columns[0].AppendBytes(key[:min(len(key), sampleBytes)])
		if from = append(from, row); len(key) > sampleBytes && rand.N(len(key)) < max(s.WholeBytes, sampleBytes) {
			s.batch.Columns[0].AppendBytes(key)
			from = append(from, row)
		}
	}
	return s.to.Give(s.batch, from)
}
