package flow

import (
	"cmp"
	"slices"

	"lockstep/internal/data/columnar"
	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/skew"
	"lockstep/internal/engine/split"
)

// A Node says how some rows are made. It has exactly one of the fields from Scan to Either.
type Node struct {
	// Schema is that of its rows. It has at least one field.
	Schema []byte
	Size
	Inputs []*Node `json:",omitempty"`

	Scan *Scan `json:",omitempty"`
	// Map is a Project, a Compute, a Filter or an Unnest of one input, whose order it keeps. Its Schema may be left out.
	Map *plan.Operator `json:",omitempty"`
	// Join has two inputs, by skew.Side.
	Join *Join `json:",omitempty"`
	// Aggregate gives the groups of one input, and then the results of the calls.
	Aggregate *plan.Aggregate `json:",omitempty"`
	// Sort has Keys, a Limit or both. With only a Limit, it keeps the order of an input that is sorted.
	Sort *plan.Order `json:",omitempty"`
	// Window gives the rows of one input, in no order, with the results of its calls.
	Window *Window `json:",omitempty"`
	// Offset is how many of the rows within a Sort's Limit are left out.
	Offset int64 `json:",omitempty"`
	// Values has no input. It has a list of constants for each field.
	Values [][]*expr.Expr `json:",omitempty"`
	// Union gives the rows of all its inputs, which have its Schema.
	Union bool `json:",omitempty"`

	// Only this package makes the rest.

	// Gather sends the rows of one input to their places, where an operator loads them.
	Gather *Gather `json:",omitempty"`
	// Each is the union of what its one input gives for each of some parts of the spools that the input's own inputs scan.
	Each *plan.Range `json:",omitempty"`
	// Either has three inputs. It gives the rows of the second if the first has at least so many, and otherwise those of the third.
	Either *int64 `json:",omitempty"`
	// Holding is what is known of the set that it needs.
	Holding Holding `json:",omitzero"`
}

// A Window has about so many Partitions.
type Window struct {
	expr.Window
	Partitions float64
	// OnlyFirst says that it may leave out any rows but the first peers of each partition. Its calls are then all ranks.
	OnlyFirst bool `json:",omitempty"`
}

// A Gather has a Merge or a Sort, and its set's Scale.
type Gather struct {
	Operator plan.Operator
	Scale    uint64
	// Whole says that a Sort is for a window, and needs all rows of a place at once.
	Whole bool `json:",omitempty"`
}

// Holding is what steps have shown of a set.
type Holding struct {
	Name      int     `json:",omitempty"`
	Footprint float64 `json:",omitempty"`
	Verdict   Verdict `json:",omitempty"`
	// Lopsided says that its rows cannot be divided evenly by hash.
	Lopsided bool `json:",omitempty"`
	// Samplings counts how often the rows of a sort have been sampled again.
	Samplings int `json:",omitempty"`
	// Weighed says that an aggregate is known to have room for the values of each group, or a window for each partition.
	Weighed bool `json:",omitempty"`
	// Tried is how many pairs of a join have been too few for a limit.
	Tried float64 `json:",omitempty"`
}

// A Verdict says where a set has not found room. Each implies those before it.
type Verdict int

const (
	untried      Verdict = iota
	notBroadcast         // in one rank
	notBeside            // beside other sets
	notAlone             // at all
)

// A Size is so many rows of so many bytes each in memory. That of a Node is an estimate, and decides only the speed.
type Size struct{ Rows, RowBytes float64 }

// A Scan reads a table. Those of the query are numbered from 0, and spools come after them.
type Scan struct {
	plan.Scan
	// Read is about how many rows it reads before its filter.
	Read float64 `json:",omitempty"`
	// Files is how many it reads, unless it is of a spool.
	Files int `json:",omitempty"`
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
	// FewKeys says that every wave would ask for most of the build rows, as it does if the key is a chromosome.
	FewKeys bool `json:",omitempty"`
	// Counted says that the rows with and without a partner are to be counted: see Step.Tally. At most one join of a query is.
	Counted bool `json:",omitempty"`
	// Selective says that few probe rows are expected to have a partner.
	Selective bool `json:",omitempty"`
	// Uncounted are the outcomes that other pieces of a Counted join count. Only this package sets it.
	Uncounted [2]plan.Unpaired `json:",omitzero"`
}

// tally returns the outcomes of one side that the join counts.
func (j *Join) tally(side skew.Side) plan.Unpaired {
	return plan.Unpaired{Matched: j.Counted && !j.Uncounted[side].Matched, Unmatched: j.Counted && !j.Uncounted[side].Unmatched}
}

// decides reports whether the join must know which rows of a side have a partner.
func (j *Join) decides(side skew.Side) bool { return j.Alone[side].Any() || j.tally(side).Any() }

// keysOnly reports whether the join needs nothing of the build rows but their distinct keys.
func (j *Join) keysOnly() bool { return !j.Pairs && j.Condition == nil && !j.Alone[skew.Build].Any() }

// streamed returns the input whose rows pass through a node, or nil if it has none.
func (n *Node) streamed() *Node {
	switch {
	case n.Map != nil:
		return n.Inputs[0]
	case n.Join != nil:
		return n.Inputs[skew.Probe]
	}
	return nil
}

// held returns the input that fills a node's set, or nil if it has none. The second input of a Map is the samples of its Place, or the summaries of its Window.
func (n *Node) held() *Node {
	switch {
	case n.Join != nil:
		return n.Inputs[skew.Build]
	case n.Gather != nil:
		return n.Inputs[0]
	case n.Map != nil && len(n.Inputs) > 1:
		return n.Inputs[1]
	}
	return nil
}

// spine returns the nodes through which rows stream to n, beginning with their source and ending with n.
func (n *Node) spine() (nodes []*Node) {
	for ; n != nil; n = n.streamed() {
		nodes = append(nodes, n)
	}
	slices.Reverse(nodes)
	return nodes
}

// clone copies a tree. What its nodes point to, other than nodes, is shared and so never changed.
func (n *Node) clone() *Node {
	c := *n
	c.Inputs = nil
	for _, in := range n.Inputs {
		c.Inputs = append(c.Inputs, in.clone())
	}
	return &c
}

// fields returns the Schema. New has checked that it can be read.
func (n *Node) fields() *columnar.Schema {
	s, _ := columnar.ParseSchema(n.Schema)
	return s
}

// keys returns the schema of a join's key on one side.
func (n *Node) keys(side skew.Side) []byte {
	return n.Inputs[side].fields().Select(n.Join.Keys[side]...).Marshal()
}

func (n *Node) check() error {
	_, err := columnar.ParseSchema(n.Schema)
	for _, in := range n.Inputs {
		err = cmp.Or(err, in.check())
	}
	return err
}
