package engine_test

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"lockstep"
	"lockstep/internal/engine/plan"
	"lockstep/join"
	"lockstep/locksteptest"
)

// clustered returns a lookup in which only the first two thirds of the left rows have a partner.
func clustered() trial {
	const rows, keys = 160_000, 5000
	left := rowsOf(rows, func(row int) int {
		if 3*row < 2*rows {
			return row % keys
		}
		return keys + row%keys
	})
	left.fileRows = 50_000
	return trial{left: left, right: rowsOf(keys, unique), args: join.Args{Plan: join.PlanLookup}, options: locksteptest.Options{Ranks: 8}}
}

func TestClusteredMatchesSurviveLostRanksAndAnotherSizeOrPlan(t *testing.T) {
	for _, shuffles := range []bool{false, true} {
		t.Run(fmt.Sprint(shuffles), func(t *testing.T) {
			t.Parallel()
			c, program := clustered(), join.Program
			c.right = rowsOf(5000, sometimes(500, 2, sometimes(7, 99_999, unique))) // for a sampling round
			c.args.How, c.args.MinRounds, c.options.Out, c.options.Kills = join.Right, 4, t.TempDir(), []locksteptest.Kill{{Rank: 2, Round: 3}}
			c.args.Left, c.args.Right, c.args.On = c.left.write(t), c.right.write(t), []string{"key"}
			c.options.Args, _ = json.Marshal(c.args)
			program.Plan = func(ctx context.Context, s *lockstep.Saved) (*lockstep.Plan, error) {
				switch {
				case s.Round == 3:
					s.Reports[1] = lockstep.Encode(plan.Result{Refused: shuffles})
					next, err := join.Program.Plan(ctx, s)
					if err == nil { // A rank that has left its rows has no files.
						next.Discard = slices.DeleteFunc(s.Files, func(name string) bool { return !strings.Contains(name, "-00001-") })
					}
					return next, err
				case s.Round == 4 && s.Ranks == 8:
					return nil, lockstep.Fatal(errStopped)
				}
				return join.Program.Plan(ctx, s)
			}
			if _, err := locksteptest.Run(t, program, c.options).Wait(); !strings.Contains(fmt.Sprint(err), errStopped.Error()) {
				t.Fatal(err)
			}
			c.options.Ranks, c.options.Kills = 5, nil
			job := locksteptest.Run(t, program, c.options)
			if result := c.check(t, job); (result.Notes["plan"] == string(join.PlanShuffle)) != shuffles {
				t.Errorf("the plan was %v", result.Notes["plan"])
			} else if !shuffles {
				c.checkOrder(t, job)
			}
		})
	}
}
