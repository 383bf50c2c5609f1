package optimize

import (
	"slices"

	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/flow"
	"lockstep/internal/engine/sql"
)

// adoptWindow makes a column for each call. Those have no value, so no condition on them goes below the window.
func (o *optimizer) adoptWindow(b *sql.Window) *node {
	n := o.maker(windowing, o.adopt(b.Input, false))
	n.window, n.tellsApart = b.Rewrite(o.translate), b.TellsApart
	for _, c := range b.Out {
		n.made = append(n.made, o.add(column{maker: n}, c.Type))
		o.bound[c.Index] = n.made[len(n.made)-1]
	}
	return n
}

// pushWindow also notes if only the first peers of each partition are wanted, and nothing that is computed depends on the other rows.
func (o *optimizer) pushWindow(n *node, conditions []condition) *node {
	wantsFirst := func(c *expr.Expr) bool {
		if len(c.Args) != 2 || !slices.ContainsFunc(n.made, c.Args[0].Equal) {
			return false
		}
		most, ok := c.Args[1].Count()
		return ok && (most == 1 && (c.Op == expr.OpEqual || c.Op == expr.OpLessEqual) || most == 2 && c.Op == expr.OpLess)
	}
	n.onlyFirst = slices.ContainsFunc(tested(conditions), wantsFirst) && len(n.window.Order) > 0 &&
		all(n.window.Calls, func(c *expr.WindowCall) bool {
			return c.Op == expr.RowNumber || c.Op == expr.Rank || c.Op == expr.DenseRank
		})
	return o.pushThrough(n, conditions)
}

// partitionKeys returns the keys by which a condition can only keep or drop whole partitions. It could tell 0 from -0.
func (n *node) partitionKeys() (scope, []*expr.Expr) {
	if n.tellsApart {
		return eachRow, nil
	}
	return byKeys(slices.DeleteFunc(slices.Clone(n.window.Partition), func(e *expr.Expr) bool { return !e.Type.IsExact() }))
}

func (o *optimizer) windowRows(n *node) float64 {
	if n.onlyFirst { // The filter above then leaves one for each partition.
		return min(n.rows, o.distinct(n.window.Partition)/unsampled)
	}
	return n.rows
}

func (o *optimizer) lowerWindow(n *node, needed []int, padded bool) relation {
	w, passed := *n.window, slices.DeleteFunc(slices.Clone(needed), func(c int) bool { return o.columns[c].maker == n })
	var results []*expr.Expr
	w.Calls = nil
	for i, c := range n.made {
		if slices.Contains(needed, c.Index) {
			w.Calls, results = append(w.Calls, n.window.Calls[i]), append(results, c)
		}
	}
	if results == nil {
		return o.lower(n.inputs[0], needed, padded)
	}
	passed = union(passed, columnsOf(w.Inputs()...))
	in := o.compute(o.lower(n.inputs[0], passed, padded), o.values(passed))
	bytes := slices.Clone(in.bytes)
	for _, call := range w.Calls {
		if bytes = append(bytes, 16); call.Value != nil {
			bytes[len(bytes)-1] = in.bytesOf(call.Value)
		}
	}
	window := &flow.Node{Inputs: []*flow.Node{in.Node}, Window: &flow.Window{Window: *w.Rewrite(in.bind), Partitions: min(in.Rows, o.distinct(w.Partition)), OnlyFirst: n.onlyFirst}}
	return finish(window, n.rows, slices.Concat(o.values(passed), results), slices.Concat(in.schema.Fields, o.computedFields(results)), bytes)
}
