package engine_test

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"sync"
	"testing"

	"lockstep"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/planner"
	"lockstep/join"
	"lockstep/locksteptest"
)

// heavyInBytes has a build key with few of the rows and nearly all of the bytes.
func heavyInBytes() trial {
	const every, key = 625, 5
	right := rowsOf(40_000, sometimes(every, key, unique))
	right.padBytes = sometimes(every, 200*kib, func(int) int { return 0 })
	left := rowsOf(150_000, unique)
	left.padBytes = func(int) int { return 100 }
	return trial{left: left, right: right, options: locksteptest.Options{Ranks: 4, Memory: 70 * mib}}
}

func heavyAndUnwanted() trial {
	c := heavyInBytes()
	c.left.keys[5] = null
	return c
}

// madeRoom reports whether a lookup has spread the heavy key at the first try, or a shuffle has spilled it.
// If a rank was late and has left, the first try is without its memory, so there may be a second.
func (c trial) madeRoom(result lockstep.Result) bool {
	if c.args.Plan == join.PlanLookup {
		tries, late := fmt.Sprint(result.Notes["builds_given_up"]), strings.Contains(fmt.Sprint(result.Notes["second_copies"]), "rows:0 what:share why:late")
		return (tries == "1" || tries == "2" && late) && !strings.Contains(labels(result), "spill")
	}
	return gaveUpAndSpilled(result)
}

func TestALookupKeepsTheOrderBesideAKeyThatIsHeavyInBytes(t *testing.T) {
	c := heavyAndUnwanted()
	c.args.Plan = join.PlanLookup
	job := c.start(t, join.Program)
	if result := c.check(t, job); !c.madeRoom(result) || result.Notes["order_kept"] != true {
		t.Errorf("the rounds were %q, and the notes %v", labels(result), result.Notes)
	}
	c.checkOrder(t, job)
}

func TestAHeavyKeyIsSpreadThoughItsRankIsLateAndLeaves(t *testing.T) {
	c, program := heavyAndUnwanted(), join.Program
	c.args = join.Args{Plan: join.PlanLookup, MinRounds: 2}
	program.Plan = func(ctx context.Context, s *lockstep.Saved) (*lockstep.Plan, error) {
		results, _ := lockstep.DecodeAll[plan.Result](s.Reports)
		for rank, r := range results {
			if s.Round == 2 && r.Overflow.Any() {
				s.Reports[rank] = lockstep.Encode(plan.Result{Left: plan.Late})
			}
		}
		return join.Program.Plan(ctx, s)
	}
	job := c.start(t, program)
	if result := c.check(t, job); !c.madeRoom(result) || !strings.HasPrefix(labels(result), "sample build probe build") {
		t.Errorf("the rounds were %q, and the notes %v", labels(result), result.Notes)
	}
	c.checkOrder(t, job)
}

func TestAKeyThatIsHeavyInBytesIsSpreadOrSpilled(t *testing.T) {
	for _, by := range plans {
		for _, rounds := range []int{1, 2} {
			t.Run(fmt.Sprintf("by %s in %d", by, rounds), func(t *testing.T) {
				t.Parallel()
				c := heavyInBytes()
				c.args = join.Args{Plan: by, MinRounds: rounds}
				if result := c.check(t, c.start(t, join.Program)); !c.madeRoom(result) {
					t.Errorf("the rounds were %q, and the notes %v", labels(result), result.Notes)
				}
			})
		}
	}
}

func TestWorkersThatAreNewInEveryBuildRoundStillFindAHeavyKey(t *testing.T) {
	for _, by := range plans {
		findHeavyKeyWithNewWorkers(t, by)
	}
}

func findHeavyKeyWithNewWorkers(t *testing.T, by join.PlanKind) {
	c, program, job := heavyInBytes(), join.Program, make(chan *locksteptest.Job, 1)
	c.args.Plan = by
	program.Plan = func(ctx context.Context, s *lockstep.Saved) (*lockstep.Plan, error) {
		told := *s
		told.ReplayBuffer = mib // for several build rounds
		return join.Program.Plan(ctx, &told)
	}
	var killed sync.Map
	running := sync.OnceValue(func() *locksteptest.Job { return <-job })
	program.Step = func(ctx context.Context, r *lockstep.Round) error {
		var task plan.Task
		_ = json.Unmarshal(r.Common(), &task) // The step does so too.
		if _, done := killed.LoadOrStore([2]int{r.Number(), int(r.Rank())}, true); done || len(task.Work) > 1 || workOf(&task, plan.Filling) < 0 {
			return join.Program.Step(ctx, r)
		}
		go running().Kill(r.Rank())
		<-ctx.Done()
		return ctx.Err()
	}
	job <- c.start(t, program)
	if result := c.check(t, running()); !c.madeRoom(result) || strings.Count(labels(result), "build") < 6 {
		t.Errorf("the rounds were %q, and the notes %v", labels(result), result.Notes)
	}
}

// misled returns the join with a first round that is planned for far more memory,
// as it is when footers understate a table.
func misled() lockstep.Program {
	p := join.Program
	p.Plan = func(ctx context.Context, s *lockstep.Saved) (*lockstep.Plan, error) {
		told := *s
		if s.Plan == nil {
			told.Memory, told.ReplayBuffer = gib, 0
		}
		return join.Program.Plan(ctx, &told)
	}
	return p
}

// tooLarge has a smaller table whose rows need about three times the room of its workers.
func tooLarge() trial {
	c := trial{left: rowsOf(30_000, sometimes(7, null, below(25_000))), right: rowsOf(20_000, sometimes(9, null, below(25_000))), options: locksteptest.Options{Ranks: 2, Memory: 64 * mib}}
	c.left.padBytes = func(int) int { return 2000 }
	c.right.padBytes = c.left.padBytes
	return c
}

func TestATableThatIsLargerThanItsFootersSayIsSpilled(t *testing.T) {
	for _, by := range plans {
		c := tooLarge()
		c.args.Plan = by
		if result := c.check(t, c.start(t, misled())); !gaveUpAndSpilled(result) || result.Replacements > 0 {
			t.Errorf("the rounds were %q, with %d replacements", labels(result), result.Replacements)
		}
	}
}

func TestEveryKindOfJoinSpills(t *testing.T) {
	for i, how := range []join.Kind{join.Inner, join.Left, join.Right, join.Full, join.Semi, join.Anti} {
		t.Run(string(how), func(t *testing.T) {
			t.Parallel()
			c := tooLarge()
			if !how.Pairs() { // which hold only keys
				c.left, c.right = rowsOf(900_000, sometimes(7, null, below(900_000))), rowsOf(800_000, sometimes(9, null, unique))
			}
			c.args.How, c.options.Exchange = how, []lockstep.Exchange{lockstep.ExchangeDirect, lockstep.ExchangeStore}[i%2]
			c.options.Kills = []locksteptest.Kill{{Rank: 1, Round: 1}, {Rank: 0, Round: 4}}
			if result := c.check(t, c.start(t, join.Program)); !strings.HasPrefix(labels(result), "spill") {
				t.Errorf("the rounds were %q", labels(result))
			}
		})
	}
}

func TestProgressCoversAllStepsAndTheStateDoesNotGrowWithThem(t *testing.T) {
	c, program := tooLarge(), join.Program
	var made []*lockstep.Plan
	program.Plan = func(ctx context.Context, s *lockstep.Saved) (*lockstep.Plan, error) {
		next, err := join.Program.Plan(ctx, s)
		if err == nil && !next.Commit {
			made = append(made, next)
		}
		return next, err
	}
	c.check(t, c.start(t, program))
	rows, firstJoin := int64(2*(len(c.left.keys)+len(c.right.keys))), 0
	for i, p := range made {
		if p.Total < rows*95/100 || p.Total > rows*105/100 || i > 0 && (p.Done < made[i-1].Done || p.Left == 0) {
			t.Errorf("round %d has %d of %d rows done and %v left, and %d are read in all", i+1, p.Done, p.Total, p.Left, rows)
		}
		if p.Label == "join" {
			if firstJoin = cmp.Or(firstJoin, len(p.State)); len(p.State) > firstJoin*11/10 {
				t.Errorf("round %d has %d bytes of state, and the first join had %d", i+1, len(p.State), firstJoin)
			}
		}
	}
}

func TestAStepThatIsGivenUpLeavesTheFilesOfThoseBeforeIt(t *testing.T) {
	c, program, spared := tooLarge(), join.Program, 0
	c.args = join.Args{How: join.Full, Plan: join.PlanLookup}
	var joins []int // the epochs that have probed, once for each round
	program.Plan = func(ctx context.Context, s *lockstep.Saved) (*lockstep.Plan, error) {
		var task plan.Task
		if s.ReplayBuffer = mib; s.Plan != nil && s.Plan.Label == "probe" && json.Unmarshal(s.Plan.Common, &task) == nil {
			if joins = append(joins, task.Epoch); spared == 0 && task.Epoch != joins[0] && task.Epoch == joins[len(joins)-2] {
				s.Reports[0] = lockstep.Encode(plan.Result{Overflow: plan.Overflow{Footprint: 20 * mib, Memory: s.Memory}})
			}
		}
		next, err := join.Program.Plan(ctx, s)
		if err == nil && next.DiscardAll {
			spared = next.SparedRounds
		}
		return next, err
	}
	if result := c.check(t, c.start(t, program)); spared == 0 {
		t.Errorf("no files were discarded in the rounds %q", labels(result))
	}
}

func TestAnOwnerThatIsAskedForTooManyBytesAnswersThemInTurn(t *testing.T) {
	c := trial{left: rowsOf(80_000, unique), right: rowsOf(100, unique), args: join.Args{Plan: join.PlanLookup}, options: locksteptest.Options{Ranks: 2, Memory: mib}}
	c.check(t, c.start(t, misled())) // Each asker has only one request under way.
	c.options.Exchange = lockstep.ExchangeStore
	c.check(t, c.start(t, misled()))
}

func TestAKillInARoundThatIsGivenUpCostsOnlyThatRanksWork(t *testing.T) {
	for _, by := range plans {
		for _, when := range []string{"on the way", "as it ends"} {
			t.Run(fmt.Sprintf("by %s %s", by, when), func(t *testing.T) {
				t.Parallel()
				c := heavyInBytes()
				c.args.Plan = by
				const afterSampling = 2
				if result := c.checkKill(t, afterSampling, when); !c.madeRoom(result) {
					t.Errorf("no build was given up in the rounds %q", labels(result))
				}
			})
		}
	}
}

// Others have written rows by the time that anybody holds all of the heavy key's.
func TestAHeavyKeyIsSpilledAlsoIfItsRankMissedTheBuild(t *testing.T) {
	c, program := heavyInBytes(), join.Program
	c.args.Plan, c.args.How, c.options.Memory = join.PlanShuffle, join.Full, gib
	program.Plan = func(ctx context.Context, s *lockstep.Saved) (*lockstep.Plan, error) {
		switch s.Round {
		case 2:
			seals, _ := planner.DecodeSeals(s.Seals) // The planner does so too.
			for i, seal := range seals {
				if seal.Share == 1 {
					s.Seals[i].Note, s.Seals[i].Rows = []byte(`{"Says": "dropped"}`), 0
				}
			}
		case 3:
			s.Reports[0] = lockstep.Encode(plan.Result{Overflow: plan.Overflow{Footprint: gib, Memory: gib}})
		}
		return join.Program.Plan(ctx, s)
	}
	if result := c.check(t, c.start(t, program)); !strings.HasPrefix(labels(result), "sample join probe spill") {
		t.Errorf("the rounds were %q", labels(result))
	}
}

// A key whose probe rows stay where they are has a copy in each of the first workers' partitions.
func TestABuildThatBeginsAnewOnOtherWorkersHasGridsForThose(t *testing.T) {
	for _, ranks := range []int{9, 2} {
		c, program := skewed(), join.Program
		c.args.Plan, c.options.Out = join.PlanShuffle, t.TempDir()
		c.args.Left, c.args.Right, c.args.On = c.left.write(t), c.right.write(t), []string{"key"}
		c.options.Args, _ = json.Marshal(c.args)
		program.Plan = func(ctx context.Context, s *lockstep.Saved) (*lockstep.Plan, error) {
			switch {
			case s.Round == 2:
				s.Reports[1] = nil
			case s.Round == 3 && s.Ranks != ranks:
				return nil, lockstep.Fatal(errStopped)
			case s.Round == 3:
				s.Reports[1] = lockstep.Encode(plan.Result{Overflow: plan.Overflow{Footprint: 0.9 * plan.PartitionRoom(s.Memory), Memory: s.Memory}})
			}
			return join.Program.Plan(ctx, s)
		}
		if _, err := locksteptest.Run(t, program, c.options).Wait(); err == nil {
			t.Fatal("the job was not stopped")
		}
		c.options.Ranks = ranks
		c.check(t, locksteptest.Run(t, program, c.options))
	}
}
