package query

import (
	"fmt"

	"lockstep/internal/engine/flow"
	"lockstep/internal/engine/plan"
)

// pack packs all expressions of a node, and of those below it that it has not seen. It returns the most terms that a worker must hold at once.
func pack(n *flow.Node, seen map[*flow.Node]bool) int64 {
	_, most := packBelow(n, seen)
	return most
}

// packBelow is pack, and first returns the terms that are held together with the node's own.
func packBelow(n *flow.Node, seen map[*flow.Node]bool) (terms, most int64) {
	seen[n] = true
	for _, e := range n.Expressions() {
		e.Pack()
		terms += e.Terms()
	}
	own := terms
	for _, in := range n.Inputs {
		if seen[in] {
			continue
		}
		below, mostBelow := packBelow(in, seen)
		if most = max(most, mostBelow); in.Scan != nil || in.Map != nil { // No step ends there.
			terms = max(terms, own+below)
		}
	}
	return terms, max(most, terms)
}

// checkTerms refuses expressions that would fill a worker with no rows in them. No smaller round would help.
func checkTerms(terms, memory int64) error {
	// A node and its kernel take about 600 bytes. The rest is for its values, for copies of the plan and for an empty worker.
	const termBytes = 1280
	if most := plan.Divisible(memory) / termBytes; terms > most {
		return fmt.Errorf("clauses of the query that run together have %d columns, literals and operators, and a worker of %d MiB has room for %d: "+
			"give the workers more memory, or put the values in a table or a long IN list of literals", terms, memory/plan.MiB, most)
	}
	return nil
}
