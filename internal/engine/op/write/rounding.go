package write

import (
	"fmt"
	"slices"

	"lockstep"
	"lockstep/internal/data/columnar"
	"lockstep/internal/engine/plan"
)

// unrounded returns a write that fails the job at a NULL in one of some leaves.
func unrounded(leaves []plan.Unrounded, write func(*columnar.Batch) error) func(*columnar.Batch) error {
	return func(b *columnar.Batch) error {
		for _, u := range leaves {
			c := &b.Columns[u.Leaf]
			if slices.ContainsFunc(c.Def, func(def uint8) bool { return u.Level <= def && def < c.Leaf.MaxDef }) {
				return lockstep.Fatal(fmt.Errorf("%q has a NULL in the output, so pandas, which wrote it, would round its integers beyond 2^53: "+
					"make those a column of their own, leave the column out, or write it without pandas' metadata", c.Leaf.Name()))
			}
		}
		return write(b)
	}
}
