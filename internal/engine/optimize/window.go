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
	n.window = b.Rewrite(o.translate)
	for _, c := range b.Out {
		n.made = append(n.made, o.add(column{maker: n}, c.Type))
		o.bound[c.Index] = n.made[len(n.made)-1]
	}
	return n
}

// partitionKeys returns the keys by which a condition can only keep or drop whole partitions. It could tell 0 from -0.
func (n *node) partitionKeys() (scope, []*expr.Expr) {
	return byKeys(slices.DeleteFunc(slices.Clone(n.window.Partition), func(e *expr.Expr) bool { return !e.Type.IsExact() }))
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
	window := &flow.Node{Inputs: []*flow.Node{in.Node}, Window: w.Rewrite(in.bind), Holding: flow.Holding{Partitions: min(n.rows, o.distinct(w.Partition))}}
	return finish(window, n.rows, slices.Concat(o.values(passed), results), slices.Concat(in.schema.Fields, o.computedFields(results)), bytes)
}
