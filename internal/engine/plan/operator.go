package plan

import (
	"cmp"
	"slices"

	"lockstep/internal/engine/expr"
)

// An Operator has exactly one of its fields set, besides Schema. The columns of its expressions are fields of its input.
type Operator struct {
	// Schema is that of the rows that it gives, as columnar.ParseSchema reads it. It has at least one field.
	Schema  []byte
	Project *Project `json:",omitempty"`
	// Compute gives a field for each expression. One that is a column is passed on as it is, if Schema has its field unchanged.
	Compute []*expr.Expr `json:",omitempty"`
	// Filter keeps the rows for which it is true.
	Filter *expr.Expr `json:",omitempty"`
	Lookup *Lookup    `json:",omitempty"`

	Unnest *Unnest `json:",omitempty"`
	// Combine gives the Groups, a partial state for each of the Calls, and a place (see Set.Scale) that is a hash of
	// the Groups, or 0 if there are none. It may give a group any number of times.
	Combine *Aggregate `json:",omitempty"`
	// Merge follows the Load of what its Combine gave. It gives each group once, with the results of the Calls.
	// If there are no Groups, the set's first bucket gives one row, even if it is empty.
	Merge *Aggregate `json:",omitempty"`

	// Values follows the Load of an empty set, whose first bucket gives these constants. It has a list of one length for each field.
	Values [][]*expr.Expr `json:",omitempty"`

	// Top may drop any row that is not among the first Limit of those that it has seen. With no Keys, any rows are the first.
	Top *Order `json:",omitempty"`
	// Sample gives one binary field, for about one row in Every: where that is in the order.
	Sample *Order `json:",omitempty"`
	// Place adds a place (see Set.Scale). A row that is earlier in the order never has a greater one. Places are spread evenly, also
	// those of equal rows, by Samples: a broadcast set of what a Sample gave. If that is nil, all places are 0.
	Place *Order `json:",omitempty"`
	// Sort follows the Load of what its Place gave. It gives the rows in order, without their places, and at most Limit of a bucket.
	Sort   *Order  `json:",omitempty"`
	Window *Window `json:",omitempty"`
}

// IgnoresBatches reports whether it gives the same rows in the same order, wherever its batches end and whatever room it has.
func (o *Operator) IgnoresBatches() bool {
	return o.Project != nil || o.Compute != nil || o.Filter != nil || o.Lookup != nil || o.Unnest != nil
}

// Expressions returns all that it has. Some may be nil.
func (o *Operator) Expressions() []*expr.Expr {
	all := append([]*expr.Expr{o.Filter}, o.Compute...)
	for _, column := range o.Values {
		all = append(all, column...)
	}
	if o.Lookup != nil {
		all = append(all, o.Lookup.Condition)
	}
	if o.Unnest != nil {
		all = append(all, o.Unnest.Lists...)
	}
	if o.Window != nil {
		all = append(all, o.Window.Inputs()...)
	}
	if a := cmp.Or(o.Combine, o.Merge); a != nil {
		all = append(all, a.Groups...)
		for _, call := range a.Calls {
			all = append(all, call.Inputs()...)
		}
	}
	if order := cmp.Or(o.Top, o.Sample, o.Place, o.Sort); order != nil {
		for _, key := range order.Keys {
			all = append(all, key.Value)
		}
	}
	return all
}

// Project gives some fields of each row, with the types of the operator's Schema. Null stands for a field that is always NULL.
// A type may change only as columnar.Common changes it.
type Project struct{ Fields []int }

// Null is in Project.Fields where an outer join pads a row.
const Null = -1

// Lookup finds each row's partners in a set. It gives the row's fields, followed by the partner's if it gives pairs.
type Lookup struct {
	Set SetID
	Key []int
	// Condition, if not nil, must be true of partners too. Its columns are the row's fields, and then those that the set holds.
	Condition *expr.Expr `json:",omitempty"`
	// Pairs says that a row is given with each of its partners, and Alone which rows are given without one.
	Pairs bool
	Alone Unpaired `json:",omitzero"`
}

// Unnest gives each row once for each position that any of its Lists has. It gives the Kept fields, and then the Values.
type Unnest struct {
	Lists []*expr.Expr
	Kept  []int `json:",omitempty"`
	// Values are columns and their members. Those columns are the element of each list, or NULL if it is too short, and then the position from 1.
	Values []*expr.Expr `json:",omitempty"`
	// Outer says that a row without elements is given once, with NULL for all Values.
	Outer bool `json:",omitempty"`
}

// A Window follows a Sort by its Keys that has whole partitions, or whole segments. It gives each row with the result of each call.
type Window struct {
	expr.Window
	// Segmented says that a row's last field is its segment, which is not given, and by which the rows are sorted first.
	// A row that is earlier in the order is never in a later segment.
	Segmented bool `json:",omitempty"`
	// Summarizes says that it gives the summaries of segments instead, and Summaries is the broadcast set of those.
	Summarizes bool   `json:",omitempty"`
	Summaries  *SetID `json:",omitempty"`
}

// SummaryCounts is how many a summary has. It is a row of the input, those counts, and the state of each aggregate.
const SummaryCounts = 3

// SummaryTypes returns those of the fields that a summary adds to a row.
func (w *Window) SummaryTypes() []expr.Type {
	types := slices.Repeat([]expr.Type{{Kind: expr.BigInt}}, SummaryCounts)
	for _, call := range w.Calls {
		if call.Aggregate != nil {
			types = append(types, call.Aggregate.Partial())
		}
	}
	return types
}

// An Aggregate groups rows. NULLs are equal in that, and so are NaNs.
type Aggregate struct {
	Groups []*expr.Expr      `json:",omitempty"`
	Calls  []*expr.Aggregate `json:",omitempty"`
}

// An Order is that of an ORDER BY, with what the operator that has it needs.
type Order struct {
	Keys    []SortKey `json:",omitempty"`
	Limit   *int64    `json:",omitempty"`
	Every   int64     `json:",omitempty"`
	Samples *SetID    `json:",omitempty"`
	// ByFootprint says that Every counts bytes of Footprint, and not rows.
	ByFootprint bool `json:",omitempty"`
	// WholeBytes, if not zero, lets whole long keys add about so many bytes to each sample.
	WholeBytes int `json:",omitempty"`
}

// A SortKey is one expression of an ORDER BY.
type SortKey = expr.SortKey
