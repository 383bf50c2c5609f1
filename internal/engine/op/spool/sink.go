// Package spool passes rows from one step of a query to later ones, through the store.
package spool

import (
	"context"

	"lockstep"
	"lockstep/internal/data/columnar"
	"lockstep/internal/data/table"
	"lockstep/internal/engine/op"
	"lockstep/internal/engine/op/write"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/split"
)

// A Sink is a plan.Spool as an op.Sink. It must be committed or discarded.
type Sink struct{}

// New returns a Sink for rows of some schema, which lasts as long as ctx. seed is the query's.
func New(ctx context.Context, r *lockstep.Round, p *plan.Spool, seed uint64, schema *columnar.Schema, o write.Options) (*Sink, error) {
	panic("not yet")
}

// Take encodes a morsel's rows.
func (s *Sink) Take(ctx context.Context, _ split.Span, in op.Rows) error { panic("not yet") }

// Taken is as for a write.Sink.
func (s *Sink) Taken() int64 { panic("not yet") }

// Bytes is as for a write.Sink.
func (s *Sink) Bytes() int64 { panic("not yet") }

// Flush is as for a write.Sink.
func (s *Sink) Flush() { panic("not yet") }

// Commit returns the rows once all are durable.
func (s *Sink) Commit() (rows int64, err error) { panic("not yet") }

// Where returns, after Commit, the bytes for plan.Done.Where. They are nil if there are no rows.
func (s *Sink) Where() []byte { panic("not yet") }

// Discard gives up all rows.
func (s *Sink) Discard() { panic("not yet") }

// A Size is some rows, with their Bytes in memory and those that are Stored.
type Size struct{ Rows, Bytes, Stored int64 }

// Sizes returns what some sinks have added to each of a spool's parts.
func Sizes(ctx context.Context, wheres [][]byte, parts int) ([]Size, error) { panic("not yet") }

// Open returns one part of a spool as a table, or only a span of its rows if that is not nil.
func Open(ctx context.Context, wheres [][]byte, schema *columnar.Schema, part int, span *split.Span) (*table.Table, error) {
	panic("not yet")
}
