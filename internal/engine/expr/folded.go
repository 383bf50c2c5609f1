package expr

import (
	"bytes"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/mem"
)

// OpUnfolded is what Unfolded makes.
const OpUnfolded Op = "unfolded"

// Unfolded returns the one value, of some type, of which a Blob is the Whole.
// A join copies a list for each row that it pairs, but only refers to a string. So a list that all rows have travels as one.
func Unfolded(whole *Expr, t Type) *Expr { return &Expr{Op: OpUnfolded, Type: t, Args: []*Expr{whole}} }

// unfolded decodes a value only if it differs from the one before.
func (c compiler) unfolded(e *Expr) kernel {
	wholes, values, out := c.compile(e.Args[0]), newVector(e.Type), new(vector)
	var last []byte // of the last of values
	var places []int32
	return func(columns []columnar.Column, rows []int32) *vector {
		v := wholes(columns, rows)
		if values.n > 1 {
			values.clear()
		}
		for i := range mem.Resize(&places, v.n) {
			switch isAgain := i > 0 && !v.isNull(i-1) && v.starts[i] == v.starts[i-1] && v.ends[i] == v.ends[i-1]; {
			case v.isNull(i):
				values.appendNull()
				last = last[:0]
			case !isAgain && (values.n == 0 || !bytes.Equal(last, v.bytes(i))):
				last = append(last[:0], v.bytes(i)...)
				values.appendFrom(last[1:]) // after the head of the struct
			}
			places[i] = int32(values.n - 1)
		}
		return out.pick(values, places)
	}
}
