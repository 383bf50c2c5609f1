package prepare

import (
	"fmt"
	"slices"

	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/flow"
	"lockstep/internal/engine/plan"
)

// pack packs all expressions of a node, and of those below it that it has not seen. It returns the most terms that one node has.
func pack(n *flow.Node, seen map[*flow.Node]bool) (terms int64) {
	var all []*expr.Expr
	switch seen[n] = true; {
	case n.Scan != nil:
		all = append(all, n.Scan.Filter)
	case n.Map != nil:
		all = append(slices.Clip(n.Map.Compute), n.Map.Filter)
	case n.Join != nil:
		all = append(all, n.Join.Condition)
	case n.Aggregate != nil:
		all = append(all, n.Aggregate.Groups...)
		for _, call := range n.Aggregate.Calls {
			all = append(all, call.Arg, call.Filter)
		}
	case n.Sort != nil:
		for _, key := range n.Sort.Keys {
			all = append(all, key.Value)
		}
	}
	for _, e := range all {
		e.Pack()
		terms += e.Terms()
	}
	for _, in := range n.Inputs {
		if !seen[in] {
			terms = max(terms, pack(in, seen))
		}
	}
	return terms
}

// checkTerms refuses expressions that would fill a worker with no rows in them. No smaller round would help.
func checkTerms(terms, memory int64) error {
	// A node and its kernel take about 700 bytes. The rest is for an empty worker.
	const termBytes = plan.KiB
	if most := plan.Divisible(memory) / termBytes; terms > most {
		return fmt.Errorf("a clause of the query has %d columns, literals and operators, and a worker of %d MiB has room for %d: "+
			"give the workers more memory, or put the values in a table or a long IN list of literals", terms, memory/plan.MiB, most)
	}
	return nil
}
