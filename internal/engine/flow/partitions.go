package flow

import (
	"slices"

	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/plan"
)

// SortedFirstBy returns a node's rows with some keys put before those of the sort that they come from, if they come from one.
// Rows for which those keys are equal keep their order.
func (n *Node) SortedFirstBy(keys []plan.SortKey) *Node {
	c := *n
	switch {
	case len(keys) == 0:
	case n.Sort != nil && len(n.Sort.Keys) > 0:
		if c.Sort = (&plan.Order{Keys: slices.Concat(keys, n.Sort.Keys)}); n.Sort.Limit != nil {
			c.Inputs, c.Offset = []*Node{n}, 0 // The first order picks the rows.
		}
	case n.Map != nil && (n.Map.Project != nil || n.Map.Compute != nil):
		keys = slices.Clone(keys)
		for i := range keys {
			keys[i].Value = keys[i].Value.Rewrite(n.beforeMap)
		}
		c.Inputs = []*Node{n.Inputs[0].SortedFirstBy(keys)}
	}
	return &c
}

// beforeMap returns a column of a Project or a Compute in terms of its input, and nil for any other expression.
// A column that is padded or changes its type becomes NULL, by which all rows are equal.
func (n *Node) beforeMap(e *expr.Expr) *expr.Expr {
	if e.Op != expr.OpColumn {
		return nil
	}
	if n.Map.Compute != nil {
		return n.Map.Compute[e.Index]
	}
	if field := n.Map.Project.Fields[e.Index]; field != plan.Null && expr.TypesOf(n.Inputs[0].fields())[field].Equal(e.Type) {
		return expr.Column(field, e.Type)
	}
	return &expr.Expr{Op: expr.OpNull, Type: e.Type}
}

// sortOutput spills the rows that the output still lacks, and sorts them.
func (q *Query) sortOutput(keys []plan.SortKey) {
	rest := &Node{Schema: q.Output.Branches[0].Schema, Inputs: q.Output.Branches, Union: true}
	for _, in := range rest.Inputs {
		rest.Size = rest.plus(in.Size)
	}
	q.spool(rest).Spills = true
	sorted := &Node{Schema: rest.Schema, Size: rest.Size, Inputs: []*Node{rest}, Sort: &plan.Order{Keys: keys}}
	q.Output.Branches, q.Kept, q.Resorted = []*Node{sorted}, nil, true
}
