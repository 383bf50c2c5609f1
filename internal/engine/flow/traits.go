package flow

import (
	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/plan"
)

// A scope says which rows a node must have on one rank at once.
type scope int

const (
	eachRow   scope = iota + 1 // by itself
	nearRows                   // a range of an order, which can be cut anywhere
	equalKeys                  // those that have one place, which cannot be cut
	allRows
)

// Traits are what the rules for cutting and dividing know of a node. Those that are false are the safe ones.
type traits struct {
	together scope
	// label names the step that gathers its rows.
	label string
	// lower, if not nil, rewrites it in terms of the nodes that a step can run.
	lower func(*cutter, *Node)
	// sorts says that it gives its rows in an order, and keepsOrder that it gives them in that of its first input.
	sorts, keepsOrder bool
	// keepsRows says that it gives at least one row for each of its input.
	keepsRows bool
	// chooses says that two copies of it may give different rows, so that it must be computed once.
	chooses bool
}

// traits is the one place that tells the kinds of node apart, other than those with which this package scans and joins.
func (n *Node) traits() traits {
	switch {
	case n.Aggregate != nil: // A copy might pick the other of 0 and -0.
		return traits{together: byKeys(n.Aggregate.Groups), lower: (*cutter).lowerAggregate, chooses: true}
	case n.Sort != nil:
		return traits{together: nearRows, lower: (*cutter).lowerSort, sorts: len(n.Sort.Keys) > 0, keepsOrder: true, chooses: n.Sort.Limit != nil}
	case n.Window != nil:
		return traits{together: equalKeys, lower: (*cutter).lowerWindow, chooses: true}
	case n.Gather != nil && n.Gather.Whole:
		return traits{together: equalKeys, label: "window"}
	case n.Values != nil:
		return traits{together: allRows, lower: (*cutter).lowerValues}
	case n.Map != nil:
		return traitsOf(n.Map)
	case n.Gather != nil:
		return traitsOf(&n.Gather.Operator)
	case n.Join != nil:
		return traits{together: equalKeys}
	case n.Either != nil:
		return traits{together: eachRow, lower: (*cutter).choose}
	case n.Scan != nil, n.Union, n.Each != nil:
		return traits{together: eachRow, keepsOrder: n.Each != nil}
	}
	panic("flow: a node of no known kind")
}

func traitsOf(o *plan.Operator) traits {
	switch {
	case o.Project != nil, o.Compute != nil:
		return traits{together: eachRow, keepsOrder: true, keepsRows: true}
	case o.Filter != nil, o.Unnest != nil:
		return traits{together: eachRow, keepsOrder: true}
	case o.Combine != nil, o.Top != nil, o.Sample != nil, o.Place != nil, o.Window != nil:
		return traits{together: eachRow}
	case o.Merge != nil:
		return traits{together: byKeys(o.Merge.Groups), label: "group"}
	case o.Values != nil:
		return traits{together: allRows, label: "values"}
	case o.Sort != nil:
		return traits{together: nearRows, label: "sort", sorts: true}
	}
	panic("flow: an operator of no known kind")
}

func byKeys(keys []*expr.Expr) scope {
	if len(keys) == 0 {
		return allRows
	}
	return equalKeys
}

// Expressions returns all that a node of a query has. Some may be nil.
func (n *Node) Expressions() []*expr.Expr {
	switch {
	case n.Scan != nil:
		return []*expr.Expr{n.Scan.Filter}
	case n.Join != nil:
		return []*expr.Expr{n.Join.Condition}
	case n.Window != nil:
		return n.Window.Inputs()
	case n.Map != nil:
		return n.Map.Expressions()
	}
	return (&plan.Operator{Combine: n.Aggregate, Sort: n.Sort, Values: n.Values}).Expressions()
}
