package expr

import (
	"errors"

	"lockstep/internal/data/columnar"
)

// IntervalOf returns a constant such as "3 months" or "1 year 2 days". INTERVAL '90' DAY and INTERVAL 90 DAY are "90 DAY".
func IntervalOf(text string) (*Expr, error) { return constant(Type{Kind: Interval}, text), nil }

// Extract returns extract(part FROM e).
func Extract(part string, e *Expr) (*Expr, error) {
	if !e.Type.Kind.hasDate() && !e.Type.Kind.isTimeOfDay() || e.Type.Kind.isBytes() {
		return nil, unsupported("extract", e)
	}
	return &Expr{Op: OpExtract, Type: Type{Kind: BigInt}, Args: []*Expr{e}, Text: part}, nil
}

// An Evaluator computes one expression. One goroutine owns it.
type Evaluator struct{}

// Compile prepares e for batches of a schema, in which e's columns are fields. The kernels are not written yet.
func Compile(e *Expr, input *columnar.Schema) (*Evaluator, error) { return nil, errors.ErrUnsupported }

// All returns the rows 0 to n-1, which the caller must not change.
func All(n int) []int32 {
	rows := make([]int32, n)
	for i := range rows {
		rows[i] = int32(i)
	}
	return rows
}

// Eval appends a value for each of the given rows of b to dst, which has the leaves of the Field of the
// expression's type. Rows may repeat, in any order. An error is the data's: an overflow or a bad cast.
func (v *Evaluator) Eval(dst []columnar.Column, b *columnar.Batch, rows []int32) error {
	return errors.ErrUnsupported
}

// Select appends to dst those of the given rows for which a condition is true. Dst may be rows[:0], unless those are All's.
func (v *Evaluator) Select(dst []int32, b *columnar.Batch, rows []int32) ([]int32, error) {
	return nil, errors.ErrUnsupported
}
