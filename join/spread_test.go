package join

import (
	"context"
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lockstep"
	"lockstep/internal/engine/plan"
	"lockstep/locksteptest"
)

// clustered returns a lookup in which a left row has a partner if matches says so of its place, from 0 to 1.
func clustered(matches func(place float64, row int) bool) trial {
	const rows, keys = 160_000, 5000
	left := rowsOf(rows, func(row int) int {
		if matches(float64(row)/rows, row) {
			return row % keys
		}
		return keys + row%keys
	})
	left.fileRows = 50_000
	return trial{left: left, right: rowsOf(keys, unique), args: Args{Plan: PlanLookup}, options: locksteptest.Options{Ranks: 8}}
}

func twoThirds(place float64, _ int) bool { return place < 2.0/3 }

func TestRanksWriteEvenlyAndInOrderWhereMatchesCluster(t *testing.T) {
	anti, sorted := clustered(twoThirds), clustered(twoThirds)
	anti.args.How = Anti
	sorted.left, sorted.right = rowsOf(600_000, unique), rowsOf(400_000, func(row int) int { return row + row/200_000*200_000 })
	for name, c := range map[string]trial{
		"two thirds":   clustered(twoThirds),
		"the middle":   clustered(func(place float64, _ int) bool { return place > 0.3 && place < 0.6 }),
		"ever fewer":   clustered(func(place float64, row int) bool { return float64(row%100) > 100*place }),
		"anti":         anti,
		"sorted alike": sorted,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			job := c.start(t, altered(func(o *plan.Task) { o.LostLimit, o.LeftoverCost = 0, 0 })) // No rank may leave its rows to others.
			result := c.check(t, job)
			c.checkOrder(t, job)
			for rank, r := range result.Ranks {
				if share := float64(r.RowsOut) * float64(len(result.Ranks)) / float64(result.RowsOut); share > 1.15 {
					t.Errorf("rank %d wrote %.2f times the mean", rank, share)
				}
			}
		})
	}
}

func TestEvenMatchesStillGiveOneFileForEachRank(t *testing.T) {
	c := clustered(func(_ float64, row int) bool { return row%3 > 0 })
	job := c.start(t, altered(func(o *plan.Task) { o.LostLimit, o.LeftoverCost = 0, 0 }))
	c.check(t, job)
	if files, _ := filepath.Glob(job.Out + "/*.parquet"); len(files) != c.options.Ranks {
		t.Errorf("there are %d files", len(files))
	}
}

func TestClusteredMatchesSurviveLostRanksAndAnotherSizeOrPlan(t *testing.T) {
	for _, shuffles := range []bool{false, true} {
		t.Run(fmt.Sprint(shuffles), func(t *testing.T) {
			t.Parallel()
			c, program := clustered(twoThirds), Program
			c.right = rowsOf(5000, sometimes(500, 2, sometimes(7, 99_999, unique))) // for a sampling round
			c.args.How, c.args.MinRounds, c.options.Out, c.options.Kills = Right, 4, t.TempDir(), []locksteptest.Kill{{Rank: 2, Round: 3}}
			c.args.Left, c.args.Right, c.args.On = c.left.write(t), c.right.write(t), []string{"key"}
			c.options.Args, _ = json.Marshal(c.args)
			program.Plan = func(ctx context.Context, s *lockstep.Saved) (*lockstep.Plan, error) {
				switch {
				case s.Round == 3:
					s.Reports[1] = lockstep.Encode(plan.Result{Refused: shuffles})
					next, err := Program.Plan(ctx, s)
					if err == nil { // A rank that has left its rows has no files.
						next.Discard = slices.DeleteFunc(s.Files, func(name string) bool { return !strings.Contains(name, "-00001-") })
					}
					return next, err
				case s.Round == 4 && s.Ranks == 8:
					return nil, lockstep.Fatal(errStopped)
				}
				return Program.Plan(ctx, s)
			}
			if _, err := locksteptest.Run(t, program, c.options).Wait(); !strings.Contains(fmt.Sprint(err), errStopped.Error()) {
				t.Fatal(err)
			}
			c.options.Ranks, c.options.Kills = 5, nil
			job := locksteptest.Run(t, program, c.options)
			if result := c.check(t, job); (result.Notes["plan"] == string(PlanShuffle)) != shuffles {
				t.Errorf("the plan was %v", result.Notes["plan"])
			} else if !shuffles {
				c.checkOrder(t, job)
			}
		})
	}
}
