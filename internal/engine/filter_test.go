package engine_test

import (
	"slices"
	"sync/atomic"
	"testing"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/parquet"
	"lockstep/internal/engine/plan"
	"lockstep/join"
	"lockstep/store"
)

func TestALookupHasAFilterOnlyIfFewRowsMatchAndTheSetIsSmall(t *testing.T) {
	const rows = 60_000
	for name, c := range map[string]struct {
		keys, held int
		filters    bool
	}{"few match": {1 << 30, 3000, true}, "all match": {rows / 2, rows / 2, false}, "few keys": {1000, 10, false}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			x := trial{left: rowsOf(rows, sometimes(1000, 7, below(c.keys))), right: rowsOf(c.held, unique), args: join.Args{Plan: join.PlanLookup}}
			x.options.Ranks = 2
			var filters atomic.Bool
			x.check(t, x.start(t, altered(func(o *plan.Task) { filters.CompareAndSwap(false, o.Sizes.FilterBlocks > 0) })))
			if filters.Load() != c.filters {
				t.Errorf("it has a filter: %t", filters.Load())
			}
		})
	}
}

func TestEveryKindIsExactBehindAFilterAlsoOnAnyGrid(t *testing.T) {
	large, small := overlapping()
	largeTexts, smallTexts := large, small
	largeTexts.kind, smallTexts.kind = columnar.String, columnar.String
	for _, how := range append([]join.Kind{join.Inner}, kinds...) {
		for _, c := range []trial{{name: "numbers", left: small, right: large}, {name: "strings on grids", left: largeTexts, right: smallTexts}} {
			t.Run(string(how)+" of "+c.name, func(t *testing.T) {
				t.Parallel()
				c.args.How, c.args.Plan, c.options.Ranks = how, join.PlanLookup, 3
				c.check(t, c.start(t, altered(func(o *plan.Task) {
					if o.Sizes.FilterBlocks = 30; c.left.kind == columnar.String {
						randomGrids(t, c)(o)
					}
				})))
			})
		}
	}
}

func TestSegmentsThatGiveFewRowsShareARowGroupInOrder(t *testing.T) {
	const rows, held, denseFrom, denseTo = 240_000, 1000, 100_000, 105_000
	present, absent := below(held), below(1<<60)
	left := rowsOf(rows, func(row int) int {
		if row%100 == 0 || denseFrom <= row && row < denseTo {
			return present(row)
		}
		return held + absent(row)
	})
	left.fileRows = 8000
	for _, matchers := range []int{1, 3} {
		c := trial{left: left, right: rowsOf(held, unique), args: join.Args{Plan: join.PlanLookup}}
		c.options.Ranks = 1
		job := c.start(t, altered(func(o *plan.Task) { // A segment is then a file.
			z := &o.Sizes
			z.Matchers, z.Window, z.BatchBytes, z.GroupBytes = matchers, 64*kib, 128*kib, 256*kib
		}))
		c.check(t, job)
		if !slices.IsSorted(outputRows(t, job.Out, join.Inner, c.left, c.right)) {
			t.Errorf("%d matchers have changed the order", matchers)
		}
		out, err := store.Open(t.Context(), job.Out)
		must(t, err)
		objects, err := out.List(t.Context(), "part-")
		must(t, err)
		f, err := parquet.Open(t.Context(), out, objects[0])
		if must(t, err); len(f.Groups) > 5 {
			t.Errorf("%d matchers have written %d row groups", matchers, len(f.Groups))
		}
	}
}
