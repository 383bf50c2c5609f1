package flow

import (
	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/split"
)

// A Node says how some rows are made. It has exactly one of the fields from Scan on.
type Node struct {
	// Schema is that of its rows. It has at least one field.
	Schema []byte
	Size
	Inputs []*Node `json:",omitempty"`

	Scan *Scan `json:",omitempty"`
	// Map is a Project, a Compute or a Filter of one input, whose order it keeps. Its Schema may be left out.
	Map *plan.Operator `json:",omitempty"`
	// Join has two inputs, by skew.Side.
	Join *Join `json:",omitempty"`
	// Aggregate gives the groups of one input, and then the results of the calls.
	Aggregate *plan.Aggregate `json:",omitempty"`
	// Sort has Keys, a Limit or both. With only a Limit, it keeps the order of an input that is sorted.
	Sort *plan.Order `json:",omitempty"`
	// Union gives the rows of all its inputs, which have its Schema.
	Union bool `json:",omitempty"`
}

// A Size is so many rows of so many bytes each in memory. That of a Node is an estimate, and decides only the speed.
type Size struct{ Rows, RowBytes float64 }

// A Scan reads a table. Those of the query are numbered from 0, and spools come after them.
type Scan struct {
	plan.Scan
	// Part is the one that is read of a spool that has several.
	Part int `json:",omitempty"`
	// Span, if not nil, is the only rows that are read of that part.
	Span *split.Span `json:",omitempty"`
}

// A Join matches two rows if their keys are equal and not NULL, and its Condition is true. Arrays are by skew.Side.
type Join struct {
	Keys [2][]int
	// Held is the fields of the build rows that are needed, in order. Condition is as in a plan.Lookup.
	Held      []int      `json:",omitempty"`
	Condition *expr.Expr `json:",omitempty"`
	// Pairs says that it gives the pairs, and Alone which rows it gives by themselves.
	// If it gives both pairs and probe rows by themselves, the Held fields must allow NULL.
	Pairs bool
	Alone [2]plan.Unpaired
	// Fields are the projections that make the node's rows. That of the probe side reads what a plan.Lookup gives.
	// That of the build side reads the Held fields of a row by itself, and is needed only if there are such rows.
	Fields [2][]int
	// Counted says that the rows with and without a partner are to be counted: see Step.Tally. At most one join of a query is.
	Counted bool `json:",omitempty"`
}
