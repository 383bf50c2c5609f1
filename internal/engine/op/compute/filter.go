package compute

import (
	"lockstep"
	"lockstep/internal/data/columnar"
	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/op"
	"lockstep/internal/engine/op/stream"
)

// A Filter keeps the rows for which a condition is true. The others are gone, and not just Rejected. Goroutines may share it.
type Filter struct {
	condition *expr.Expr
	schema    *columnar.Schema
	sieves    op.Spares[sieve]
}

// A sieve is what one consumer of a Filter needs.
type sieve struct {
	evaluator  *expr.Evaluator
	passed     []int32
	kept, wide columnar.Batch
}

// NewFilter returns one for rows of some schema.
func NewFilter(condition *expr.Expr, in *columnar.Schema) (*Filter, error) {
	f := &Filter{condition: condition, schema: in}
	s, err := f.sieve()
	f.sieves.Put(s)
	return f, err
}

func (f *Filter) sieve() (s *sieve, err error) {
	if s = f.sieves.Get(); s.evaluator == nil {
		s.evaluator, err = expr.Compile(f.condition, f.schema)
	}
	return s, err
}

// Of returns those of some rows that pass. When they are read Again, the condition and its columns are not needed.
func (f *Filter) Of(in op.Rows) op.Rows { return stream.Of(in, f.schema, f.begin) }

func (f *Filter) begin(want op.Want) stream.Reading {
	read := stream.Inputs{Fields: want.FieldsOf(f.schema)}
	wanted := f.schema.LeavesOf(read.Fields)
	if !want.Again {
		read.Bind(f.condition)
	}
	leaves := f.schema.LeavesOf(read.Fields)
	return stream.Reading{Fields: read.Fields, Start: func(out *stream.Out) (stream.Worker, error) {
		s, err := f.sieve()
		take := func(in op.Batch, rows []int32) (err error) {
			if !want.Again {
				if s.passed, err = s.evaluator.Select(s.passed[:0], stream.Widen(&s.wide, in.Batch, f.schema, leaves), rows); err != nil {
					return lockstep.Fatal(err)
				}
				rows = s.passed
			}
			return out.Give(op.Keep(&s.kept, &columnar.Batch{Columns: in.Columns[:len(wanted)]}, rows), rows)
		}
		return stream.Worker{Take: take, Close: func() {
			clear(s.wide.Columns)
			f.sieves.Put(s)
		}}, err
	}}
}
