package engine_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"lockstep/internal/data/columnar"
	"lockstep/internal/engine/key"
	"lockstep/internal/engine/place"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/skew"
	"lockstep/join"
	"lockstep/locksteptest"
)

var kinds = []join.Kind{join.Left, join.Right, join.Full, join.Semi, join.Anti}

// forEachKindAndPlan runs test in parallel subtests, each on its own copy of c.
func forEachKindAndPlan(t *testing.T, c trial, test func(*testing.T, trial)) {
	for _, how := range kinds {
		for _, by := range plans {
			t.Run(fmt.Sprintf("%s, %s by %s", c.name, how, by), func(t *testing.T) {
				t.Parallel()
				c := c
				c.args.How, c.args.Plan = how, by
				test(t, c)
			})
		}
	}
}

// overlapping returns a large and a small table that each have NULL keys, repeated
// keys, and keys that the other lacks.
func overlapping() (large, small testTable) {
	return rowsOf(1500, sometimes(7, null, below(900))), rowsOf(500, sometimes(9, null, func(row int) int { return 600 + row%400 }))
}

func TestEveryKindIsExact(t *testing.T) {
	large, small := overlapping()
	narrow, nulls := large, rowsOf(50, sometimes(1, null, nil))
	narrow.width = 4
	for _, c := range []trial{
		{name: "the right is smaller", left: narrow, right: small},
		{name: "the left is smaller", left: rowsOf(150, below(1000)), right: large, args: join.Args{MinRounds: 3}},
		{name: "only NULL keys", left: nulls, right: nulls},
		{name: "no right rows", left: small, args: join.Args{MinRounds: 2}},
		{name: "no left rows", right: small},
	} {
		c.options.Ranks = 3
		forEachKindAndPlan(t, c, func(t *testing.T, c trial) { c.check(t, c.start(t, join.Program)) })
	}
}

// randomGrids gives every key a grid of some shape. Few
// rows then reach the ranks that decide for their partners.
func randomGrids(t *testing.T, c trial) func(*plan.Task) {
	schema := columnar.Flat(columnar.Spec{Name: "key", Kind: c.left.keyKind(), Width: 8, Nullable: true})
	all := columnar.NewBatch(schema)
	for k := range int64(1000) {
		c.left.appendKey(&all.Columns[0], k)
	}
	return func(o *plan.Task) {
		if o.Query.Sets[0].Buckets == 0 { // It only writes an empty output's file.
			return
		}
		formats, err := key.Pair(schema, schema, []string{"key"}, o.Query.Seed)
		must(t, err)
		var keys key.Keys
		formats[0].Read(all, &keys)
		var grids []skew.Grid
		ranks, random := o.Query.Sets[0].Buckets/place.Cut, rand.New(rand.NewPCG(1, 2))
		for _, hash := range keys.Hashes {
			lines := 1 + random.IntN(ranks)
			g := skew.Grid{Class: skew.ClassOf(hash), First: uint16(random.IntN(ranks)), Lines: uint16(lines), Columns: uint16(1 + random.IntN(ranks/lines))}
			g.Stay = int(g.Columns) == ranks
			grids = append(grids, g)
		}
		o.Query.Sets[0].Grids = skew.Marshal(grids)
		o.Sizes.Pending, o.Sizes.Message = kib, 64
	}
}

func TestEveryKindIsExactOnAnyGrid(t *testing.T) {
	large, small := overlapping()
	few := rowsOf(150, below(1000))
	fewTexts, largeTexts := few, large
	fewTexts.kind, largeTexts.kind = columnar.String, columnar.String
	for _, c := range []trial{
		{name: "the right is smaller", left: large, right: small},
		{name: "the left is smaller", left: fewTexts, right: largeTexts, args: join.Args{MinRounds: 2}},
	} {
		c.options.Ranks = 6
		forEachKindAndPlan(t, c, func(t *testing.T, c trial) { c.check(t, c.start(t, altered(randomGrids(t, c)))) })
	}
}

// sparse has build keys that the probe table has in one round only, or in none.
func sparse(by join.PlanKind) trial {
	left := rowsOf(6000, sometimes(3, 1, sometimes(500, 2, below(9000))))
	left.fileRows = 500
	return trial{
		left: left, right: rowsOf(3000, sometimes(25, 2, sometimes(40, null, unique))),
		args: join.Args{How: join.Full, Plan: by, MinRounds: 3}, options: locksteptest.Options{Ranks: 3},
	}
}

func TestMatchFlagsOutliveTheirWorker(t *testing.T) {
	const secondProbe, lastProbe = 4, 5
	for _, by := range plans {
		for _, round := range []int{secondProbe, lastProbe} {
			for _, when := range []string{"as it begins", "as it ends"} {
				t.Run(fmt.Sprintf("round %d by %s %s", round, by, when), func(t *testing.T) {
					t.Parallel()
					sparse(by).checkKill(t, round, when)
				})
			}
		}
		t.Run(fmt.Sprintf("a resume by %s", by), func(t *testing.T) {
			t.Parallel()
			sparse(by).checkResume(t)
		})
	}
}

func TestAKeyThatIsHeavyInBytesIsDecidedOnce(t *testing.T) {
	for _, by := range plans {
		t.Run(string(by), func(t *testing.T) {
			t.Parallel()
			c := heavyInBytes()
			c.left.keys[5], c.right.keys[1] = null, null // so the heavy key has no partner
			c.args = join.Args{How: join.Full, Plan: by}
			if result := c.check(t, c.start(t, join.Program)); !c.madeRoom(result) {
				t.Errorf("no build was given up in the rounds %q", labels(result))
			}
		})
	}
}
