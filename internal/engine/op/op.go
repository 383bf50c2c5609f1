// Package op says what a source, an operator and a sink must implement. Each one is a package below this.
//
// What a morsel gives must depend only on the logged plan and on buckets: not on the rank, its memory,
// its cores, what it has done before, or the order in which replies arrive. Any rank can then do it again.
package op

import (
	"context"

	"lockstep/internal/engine/split"
)

// A Morsel is a plan.Morsel on its way through a stage.
type Morsel struct {
	split.Span
	// Stay is as in a plan.Morsel.
	Stay int
	// Memory is one memory.Reservation for the source and all operators, so that a morsel never waits for what it holds itself.
	// It is released when the sink has taken the morsel or it is given up. Use it only within Open or Apply.
	// Only there may one wait for memory, since earlier morsels then go on and free theirs.
	Memory interface {
		Grow(ctx context.Context, more int64) error
		TryGrow(more int64) bool
	}
}

// A Source begins a stage.
type Source interface {
	// Open is called for one morsel at a time. ctx lasts for as long as the rows are needed.
	Open(ctx context.Context, m Morsel) (Rows, error)
}

// An Operator turns rows into other rows.
type Operator interface {
	// Apply does all that may have to wait for other ranks or for memory. It is called for one
	// morsel at a time, while the rows of earlier ones are being read. ctx is as in Open.
	Apply(ctx context.Context, m Morsel, in Rows) (Rows, error)
}

// A Sink ends a stage. Nothing that it has taken counts until the log says so.
type Sink interface {
	// Take reads a morsel's rows for the last time. It is called for one morsel at a time, in the order that they were begun.
	Take(ctx context.Context, at split.PositionSpan, in Rows) error
}
