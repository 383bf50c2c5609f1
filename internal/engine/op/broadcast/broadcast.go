// Package broadcast has a set that a rank holds whole, and the lookup in it, which asks no other rank.
package broadcast

import (
	"context"
	"fmt"

	"lockstep/internal/data/columnar"
	"lockstep/internal/engine/op"
	"lockstep/internal/engine/op/pair"
	"lockstep/internal/engine/plan"
)

// A Table is all rows of a set. Goroutines may share it.
type Table struct{}

// An Overflow says that a table had outgrown its room after so many Rows, which took so many Bytes.
type Overflow struct{ Rows, Bytes int64 }

func (o *Overflow) Error() string { return fmt.Sprint(*o) }

// Build reads rows once, with one consumer, and indexes them. They have the set's Schema. Its error may be an *Overflow.
func Build(ctx context.Context, rows op.Rows, set *plan.Set, room int64) (*Table, error) {
	panic("not yet")
}

// Size returns the bytes that it takes.
func (t *Table) Size() int64 { panic("not yet") }

// A Lookup is a plan.Lookup in a Table.
type Lookup struct{ *pair.Matcher }

// Lookup returns one for rows of the schema in.
func (t *Table) Lookup(l *plan.Lookup, in, out *columnar.Schema, batchBytes int) (*Lookup, error) {
	panic("not yet")
}

// Of returns some rows with their partners.
func (l *Lookup) Of(in op.Rows) op.Rows { panic("not yet") }
