package engine_test

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"lockstep"
	"lockstep/internal/data/columnar"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/planner"
	"lockstep/join"
	"lockstep/locksteptest"
)

// placeholdersFirst returns eight files, of which each begins with more rows of the key 0 than the pilot sample reads.
func placeholdersFirst(fileRows int) testTable {
	const placeholders = 33_000
	table := rowsOf(8*fileRows, func(row int) int { return row * min(row%fileRows/placeholders, 1) })
	table.fileRows, table.padBytes = fileRows, func(int) int { return 0 }
	return table
}

// saved returns what the first Plan of a trial is told.
func (c trial) saved(t *testing.T) *lockstep.Saved {
	c.args.Left, c.args.Right, c.args.On = c.left.write(t), c.right.write(t), []string{"key"}
	args, err := json.Marshal(c.args)
	must(t, err)
	return &lockstep.Saved{Args: args, Out: t.TempDir(), Ranks: c.options.Ranks, Limits: lockstep.Limits{Memory: c.options.Memory}}
}

func TestALookupHoldsTheOtherTableIfTheOneThatSeemedSmallerDoesNotFit(t *testing.T) {
	for _, by := range plans {
		c := trial{left: rowsOf(1000, func(row int) int { return row * 499 }), right: placeholdersFirst(66_000)}
		c.args, c.options = join.Args{How: join.Semi, Plan: by, MinRounds: 2}, locksteptest.Options{Ranks: 2, Memory: 40 * mib}
		c.options.Kills = []locksteptest.Kill{{Rank: 1, Round: 6, BeforeStep: true}}
		result := c.check(t, c.start(t, join.Program))
		if by == join.PlanLookup && (result.Notes["build_side"] != "left" || strings.Contains(labels(result), "spill")) || by == join.PlanShuffle && !gaveUpAndSpilled(result) {
			t.Errorf("the rounds were %q, and the notes %v", labels(result), result.Notes)
		}
	}
}

func TestAfterAnOverflowEveryRankNamesItsHeavyKeys(t *testing.T) {
	c := heavyAndUnwanted()
	c.args.Plan, c.options.Memory = join.PlanLookup, 100*mib
	named := 0
	program := altered(func(task *plan.Task) { task.Sizes.Weighs = true })
	planned := program.Plan
	program.Plan = func(ctx context.Context, s *lockstep.Saved) (*lockstep.Plan, error) {
		results, _ := lockstep.DecodeAll[plan.Result](s.Reports) // The planner does so too.
		for _, r := range results {
			if !r.Overflow.Any() {
				named += len(r.Overflow.Lines)
			}
		}
		return planned(ctx, s)
	}
	if c.check(t, c.start(t, program)); named == 0 {
		t.Error("no rank that had room named the heavy key")
	}
}

func gaveUpAndSpilled(result lockstep.Result) bool {
	return fmt.Sprint(result.Notes["builds_given_up"]) != "0" && strings.Contains(labels(result), "spill") && result.Notes["order_kept"] == false
}

// spills reports whether a job's first round would, and whether its forecast says so.
func spills(t *testing.T, s *lockstep.Saved) (planned, forecast bool) {
	first, err := join.Program.Plan(t.Context(), s)
	must(t, err)
	foresee, err := join.Program.Forecast(t.Context(), s)
	must(t, err)
	work, err := foresee(s.Ranks)
	must(t, err)
	return first.Label == "spill", fmt.Sprint(work.Notes["spilled"]) != "{0 0}"
}

func TestOnlyPairsThatWereSeenRefuseAJob(t *testing.T) {
	const rows = 1 << 20
	firstOfFile := rowsOf(rows, func(row int) int { return row % (rows / 8) })
	firstOfFile.fileRows = rows / 8
	for name, c := range map[string]struct {
		left, right testTable
		pairs       int64
	}{
		"a hot key first":             {rowsOf(rows, func(row int) int { return row * min(row/4200, 1) }), rowsOf(rows, func(row int) int { return row * min(row/4200, 1) }), 4200*4200 + rows - 4200},
		"the same keys in every file": {firstOfFile, firstOfFile, 8 * rows},
		"only the first keys match":   {rowsOf(rows, unique), rowsOf(3000, unique), 3000},
	} {
		s := trial{left: c.left, right: c.right, options: locksteptest.Options{Ranks: 2, Memory: gib}}.saved(t)
		for limit, refused := range map[int64]bool{c.pairs: false, c.pairs / 2: true} {
			s.MaxRows = limit
			if _, err := join.Program.Plan(t.Context(), s); (err != nil) != refused {
				t.Errorf("%s: %d pairs and a limit of %d: %v", name, c.pairs, limit, err)
			}
		}
	}
}

func TestAForecastSpillsWhereThePlanDoes(t *testing.T) {
	// The footers show little of the first one's strings, and nothing of the second one's few keys.
	long := rowsOf(40_000, unique)
	long.padBytes = func(id int) int { return 2000 * min(id%50, 1) }
	for _, c := range []trial{
		{left: long, right: long},
		{left: rowsOf(600_000, unique), right: rowsOf(600_000, below(10)), args: join.Args{How: join.Semi}},
	} {
		c.options.Memory = 64 * mib
		s := c.saved(t)
		for _, s.Ranks = range []int{1, 4, 16} {
			if planned, forecast := spills(t, s); planned != forecast {
				t.Errorf("on %d ranks the plan says %v, and the forecast %v", s.Ranks, planned, forecast)
			}
		}
	}
}

func TestThePartsOfATableWithLongKeysFitAtTheFirstTry(t *testing.T) {
	table := rowsOf(60_000, unique)
	table.kind, table.keyBytes, table.shuffled = columnar.String, 400, true
	c := trial{left: table, right: table, args: join.Args{How: join.Full}, options: locksteptest.Options{Ranks: 1, Memory: 64 * mib}}
	if result, err := c.start(t, join.Program).Wait(); err != nil || result.RowsOut != 60_000 || fmt.Sprint(result.Notes["builds_given_up"]) != "0" || !strings.HasPrefix(labels(result), "spill") {
		t.Errorf("%d workers gave %d rows in the rounds %q: %v", c.options.Ranks, result.RowsOut, labels(result), err)
	}
}

func TestATableIsNotSpilledBecauseItsFirstRowsPassItsFilter(t *testing.T) {
	// Each file is one row group, whose rows are in the order of the column that is filtered by.
	const fileRows, passing = 400_000, 35_000
	table := rowsOf(8*fileRows-1, func(row int) int { return row % fileRows })
	table.fileRows, table.groupBytes, table.padBytes = fileRows, gib, func(int) int { return 0 }
	s := trial{left: table, right: table, options: locksteptest.Options{Ranks: 2, Memory: 96 * mib}}.saved(t)
	var args join.Args
	must(t, json.Unmarshal(s.Args, &args))
	for below, fits := range map[int]bool{passing: true, 10 * passing: false} {
		args.LeftWhere = fmt.Sprint("key < ", below)
		s.Args, _ = json.Marshal(args)
		if planned, forecast := spills(t, s); planned == fits || forecast == fits {
			t.Errorf("with %s the plan says %v, and the forecast %v", args.LeftWhere, planned, forecast)
		}
	}
}

func TestAPartitionThatIsLargerThanEstimatedTakesNoMemoryThatOthersWereGiven(t *testing.T) {
	const memory, fileRows, leftRows = 104 * mib, 125_000, 200_000
	// No row that the pilot sample reads passes the filter.
	right := placeholdersFirst(fileRows)
	right.groupBytes = gib
	left := rowsOf(leftRows, func(row int) int { return row%4*fileRows + fileRows - 1 - row/4 })
	for _, args := range []join.Args{{Plan: join.PlanLookup}, {Plan: join.PlanShuffle}, {Plan: join.PlanLookup, MinRounds: 2}} {
		args.RightWhere = "key > 0"
		program, most := join.Program, 0.0
		program.Plan = func(ctx context.Context, s *lockstep.Saved) (*lockstep.Plan, error) {
			seals, _ := planner.DecodeSeals(s.Seals) // The planner does so too.
			for _, seal := range seals {
				var task plan.Task
				if err := json.Unmarshal(s.Plan.Common, &task); err != nil {
					return nil, err
				}
				var share plan.Share
				if err := json.Unmarshal(s.Plan.Shares[seal.Share], &share); err != nil {
					return nil, err
				}
				if seal.Footprint > 0 {
					most = max(most, share.Footprint+seal.Footprint+float64(task.Sizes.Prefetch+task.Sizes.Lookup))
				}
			}
			return join.Program.Plan(ctx, s)
		}
		c := trial{left: left, right: right, args: args, options: locksteptest.Options{Ranks: 2, Memory: memory}}
		result, err := c.start(t, program).Wait()
		if err != nil || result.RowsOut != leftRows || result.Notes["build_side"] != "right" || strings.Contains(labels(result), "spill") || fmt.Sprint(result.Notes["builds_given_up"]) == "0" {
			t.Fatalf("%+v gave %d rows, with the notes %v: %v", args, result.RowsOut, result.Notes, err)
		}
		if room := plan.PartitionRoom(memory) + memory/16; most == 0 || most > room {
			t.Errorf("in the rounds %q, a partition and the buffers had %.0f MiB of %.0f", labels(result), most/mib, room/mib)
		}
	}
}

func TestACorrectedEstimateDoesNotMakeALookupLoseTheOrderForOneKey(t *testing.T) {
	const fileRows, leftRows, heavyRows, heavyKey = 125_000, 200_000, 60, 1
	right := placeholdersFirst(fileRows)
	right.groupBytes = gib
	for i := range heavyRows {
		right.keys[fileRows/2+i] = heavyKey
	}
	right.padBytes = func(row int) int {
		if right.keys[row] == heavyKey {
			return 100 * kib
		}
		return 0
	}
	left := rowsOf(leftRows, sometimes(leftRows/2, heavyKey, func(row int) int { return row%4*fileRows + fileRows - 1 - row/4 }))
	c := trial{left: left, right: right, args: join.Args{Plan: join.PlanLookup, RightWhere: "key > 0"}, options: locksteptest.Options{Ranks: 2, Memory: 128 * mib}}
	job := c.start(t, join.Program)
	result, err := job.Wait()
	if err != nil || result.RowsOut != leftRows+2*(heavyRows-1) || fmt.Sprint(result.Notes["builds_given_up"]) == "0" || result.Notes["plan"] != string(join.PlanLookup) {
		t.Fatalf("the rounds %q gave %d rows, with the notes %v: %v", labels(result), result.RowsOut, result.Notes, err)
	}
	c.checkOrder(t, job)
}

func TestACorrectedEstimateDoesNotMakeASemiJoinCombineFewerRows(t *testing.T) {
	const placeholders, fileKeys, fileRows = 33_000, 30_000, 33_000 + 4*30_000
	right := placeholdersFirst(fileRows)
	for row, key := range right.keys {
		right.keys[row] = min(key, 1) * int64(row/fileRows*fileKeys+1+(row%fileRows-placeholders)%fileKeys)
	}
	c := trial{left: rowsOf(600_000, unique), right: right, args: join.Args{How: join.Semi}, options: locksteptest.Options{Ranks: 1, Memory: 96 * mib}}
	if result := c.check(t, c.start(t, join.Program)); result.Notes["build_side"] != "right" || fmt.Sprint(result.Notes["builds_given_up"]) == "0" {
		t.Errorf("the rounds were %q, and the notes %v", labels(result), result.Notes)
	}
}
