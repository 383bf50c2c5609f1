package flow

import (
	"slices"

	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/skew"
)

// either returns the rows of one node if a test has at least so many, and otherwise those of another.
func either(test *Node, rows int64, enough, otherwise *Node) *Node {
	return &Node{Schema: otherwise.Schema, Size: otherwise.Size, Inputs: []*Node{test, enough, otherwise}, Either: &rows}
}

// choose has the test of an Either spooled, and then puts one of the other inputs in its place.
func (c *cutter) choose(n *Node) {
	switch test := n.Inputs[0]; {
	case c.scanned(test) == nil:
		c.spool(test)
	case !c.prepared(test):
	case c.size(test).Rows >= float64(*n.Either):
		*n = *n.Inputs[1]
	default:
		*n = *n.Inputs[2]
	}
}

// Unless returns a root for New. It gives the rows of a Map, or those of its input if a condition is true of any of these.
func (n *Node) Unless(condition *expr.Expr) *Node {
	in := n.streamed()
	return either(&Node{Schema: in.Schema, Inputs: []*Node{in}, Map: &plan.Operator{Filter: condition}}, 1, in, n)
}

// spareKeys rewrites a join if the key of one input may fail, and the other is small and may turn out to have no rows.
// That one is made first. If it has none, the key is not computed. It reports whether there are such inputs.
func (c *cutter) spareKeys(n *Node) bool {
	for side := range skew.Side(len(n.Inputs)) {
		other, spared := n.Inputs[side.Other()], n.withNullKeys(side)
		switch rows := c.size(other).Rows; {
		case spared == nil, n.Join.Counted, rows > tinyRows:
		case c.scanned(other) == nil:
			if !other.keepsAllRows() {
				c.spool(other)
				return true
			}
		case !c.prepared(other):
			return true
		case rows == 0:
			n.Inputs[side].Map = spared
			return true
		}
	}
	return false
}

// withNullKeys returns the Compute of a join's input, with NULL for each value that may fail and is only a key. If there is none, it returns nil.
func (n *Node) withNullKeys(side skew.Side) (spared *plan.Operator) {
	j, in := n.Join, n.Inputs[side]
	if in.Map == nil || in.Map.Compute == nil {
		return nil
	}
	values, used := slices.Clone(in.Map.Compute), j.Held
	if side == skew.Probe {
		used = slices.Concat(j.Fields[side], j.Condition.Columns())
	}
	for _, field := range j.Keys[side] {
		if !slices.Contains(used, field) && values[field].MayFail() {
			values[field], spared = &expr.Expr{Op: expr.OpNull, Type: values[field].Type}, &plan.Operator{Compute: values}
		}
	}
	return spared
}

// keepsAllRows reports whether a node has a row for each that it scans, and those are several. No estimate is below 1.
func (n *Node) keepsAllRows() bool {
	for n.Map != nil && n.traits().keepsRows {
		n = n.streamed()
	}
	return n.Scan != nil && n.Scan.Filter == nil && n.Rows > 1
}

// A join is worth cutting short if it gives growth times the rows that it reads, and growth times those that are kept.
const growth = 16

// tryFewerPairs rewrites a limit without an order, if a join below it makes very many pairs for a later join. The limit cannot stop that one,
// so it is first tried on a part of the pairs, and on ever larger parts until it has its rows. It reports whether there is such a join.
func (c *cutter) tryFewerPairs(n *Node) bool {
	limit, try := *n.Sort.Limit, n.clone()
	kept := max(growth*n.Holding.Tried, float64(limit), tinyRows)
	if !c.cutShort(try.Inputs[0], kept, false) {
		return false
	}
	c.spool(try)
	n.Holding.Tried = kept
	*n = *either(try, limit-n.Offset, try.clone(), new(*n))
	return true
}

// cutShort keeps only so many rows of such joins, and reports whether it found any. Every row that n still gives is one that it gave before.
func (c *cutter) cutShort(n *Node, kept float64, joinedAgain bool) (found bool) {
	j, before := n.Join, n.inputRows()
	if j == nil && !n.Union && (n.Map == nil || !n.traits().keepsOrder) {
		return false
	}
	for side, in := range n.Inputs {
		if j == nil || !j.Alone[skew.Side(side).Other()].Unmatched { // Those would lose their partners.
			found = c.cutShort(in, kept, joinedAgain || j != nil) || found
		}
	}
	if found {
		n.Rows *= n.inputRows() / before
	}
	if j == nil || !joinedAgain || n.Rows < growth*max(n.inputRows(), kept) {
		return found
	}
	*n = Node{Schema: n.Schema, Size: Size{kept, n.RowBytes}, Inputs: []*Node{new(*n)}, Sort: &plan.Order{Limit: new(int64(kept))}}
	c.spool(n)
	return true
}

func (n *Node) inputRows() (rows float64) {
	for _, in := range n.Inputs {
		rows += in.Rows
	}
	return rows
}
