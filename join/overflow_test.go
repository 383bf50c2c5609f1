package join

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"lockstep"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/skew"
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

func TestAKeyThatIsHeavyInBytesIsSpread(t *testing.T) {
	for _, by := range plans {
		for _, rounds := range []int{1, 2} {
			t.Run(fmt.Sprintf("by %s in %d", by, rounds), func(t *testing.T) {
				t.Parallel()
				c := heavyInBytes()
				c.args = Args{Plan: by, MinRounds: rounds}
				if result := c.check(t, c.start(t, Program)); fmt.Sprint(result.Notes["builds_given_up"]) != "1" {
					t.Errorf("the rounds were %q, and the notes %v", labels(result), result.Notes)
				}
			})
		}
	}
}

func TestWorkersThatAreNewInEveryBuildRoundStillFindAHeavyKey(t *testing.T) {
	c, program, job := heavyInBytes(), Program, make(chan *locksteptest.Job, 1)
	c.args.Plan = PlanShuffle
	program.Plan = func(ctx context.Context, s *lockstep.Saved) (*lockstep.Plan, error) {
		told := *s
		told.ReplayBuffer = mib // for several build rounds
		return Program.Plan(ctx, &told)
	}
	var killed sync.Map
	running := sync.OnceValue(func() *locksteptest.Job { return <-job })
	program.Step = func(ctx context.Context, r *lockstep.Round) error {
		var task plan.Task
		_ = json.Unmarshal(r.Common(), &task) // The step does so too.
		if _, done := killed.LoadOrStore([2]int{r.Number(), int(r.Rank())}, true); done || len(task.Work) > 1 || workOf(&task, plan.Filling) < 0 {
			return Program.Step(ctx, r)
		}
		go running().Kill(r.Rank())
		<-ctx.Done()
		return ctx.Err()
	}
	job <- c.start(t, program)
	if result := c.check(t, running()); fmt.Sprint(result.Notes["builds_given_up"]) != "1" || strings.Count(labels(result), "build") < 6 {
		t.Errorf("the rounds were %q, and the notes %v", labels(result), result.Notes)
	}
}

// misled returns the join with a first round that is planned for far more memory,
// as it is when footers understate a table.
func misled() lockstep.Program {
	p := Program
	p.Plan = func(ctx context.Context, s *lockstep.Saved) (*lockstep.Plan, error) {
		told := *s
		if s.Plan == nil {
			told.Memory, told.ReplayBuffer = gib, 0
		}
		return Program.Plan(ctx, &told)
	}
	return p
}

func TestAPartitionThatNoKeyExplainsFailsTheJobUntilItHasMoreMemoryOrWorkers(t *testing.T) {
	for i, chosen := range slices.Concat(plans, plans) {
		c := trial{left: rowsOf(30_000, unique), right: rowsOf(20_000, unique), args: Args{Plan: chosen}, options: locksteptest.Options{Ranks: 2, Memory: 64 * mib, Out: t.TempDir()}}
		c.left.padBytes = func(int) int { return 2000 }
		c.right.padBytes = c.left.padBytes
		c.args.Left, c.args.Right, c.args.On = c.left.write(t), c.right.write(t), []string{"key"}
		c.options.Args, _ = json.Marshal(c.args)
		result, err := locksteptest.Run(t, misled(), c.options).Wait()
		if !strings.HasSuffix(fmt.Sprint(err), "use more workers or more memory") || result.Replacements > 0 || len(result.Rounds) > 3 {
			t.Errorf("got %v after %d replacements and the rounds %q", err, result.Replacements, labels(result))
		}
		if i < len(plans) {
			c.options.Memory = gib
		} else {
			c.options.Ranks = 12
		}
		c.check(t, locksteptest.Run(t, Program, c.options))
	}
}

func TestAnOwnerThatIsAskedForTooManyBytesIsAskedForFewer(t *testing.T) {
	c := trial{left: rowsOf(80_000, unique), right: rowsOf(100, unique), args: Args{Plan: PlanLookup}, options: locksteptest.Options{Ranks: 2, Memory: mib}}
	c.check(t, c.start(t, misled())) // Each asker has only one request under way.
	c.options.Exchange = lockstep.ExchangeStore
	if result := c.check(t, c.start(t, misled())); !strings.HasPrefix(labels(result), "join leftover") {
		t.Errorf("the rounds were %q", labels(result))
	}
}

func TestAKillInARoundThatIsGivenUpCostsOnlyThatRanksWork(t *testing.T) {
	for _, by := range plans {
		for _, when := range []string{"on the way", "as it ends"} {
			t.Run(fmt.Sprintf("by %s %s", by, when), func(t *testing.T) {
				t.Parallel()
				c := heavyInBytes()
				c.args.Plan = by
				const afterSampling = 2
				if result := c.checkKill(t, afterSampling, when); fmt.Sprint(result.Notes["builds_given_up"]) != "1" {
					t.Errorf("no build was given up in the rounds %q", labels(result))
				}
			})
		}
	}
}

// Others have written rows by the time that anybody holds all of the heavy key's.
func TestAHeavyKeyIsSpreadAlsoIfItsRankMissedTheBuild(t *testing.T) {
	c, program := heavyInBytes(), Program
	c.args.Plan, c.args.How, c.options.Memory = PlanShuffle, Full, gib
	program.Plan = func(ctx context.Context, s *lockstep.Saved) (*lockstep.Plan, error) {
		switch s.Round {
		case 2:
			s.Reports[1] = nil
		case 3:
			s.Reports[0] = lockstep.Encode(plan.Result{Overflow: plan.Overflow{Footprint: gib, Memory: gib, Lines: map[skew.KeyClass]int{1: 2}}})
		}
		return Program.Plan(ctx, s)
	}
	if result := c.check(t, c.start(t, program)); !strings.HasPrefix(labels(result), "sample join leftover join") {
		t.Errorf("the rounds were %q", labels(result))
	}
}

// A key whose probe rows stay where they are has a copy in each of the first workers' partitions.
func TestABuildThatBeginsAnewOnOtherWorkersHasGridsForThose(t *testing.T) {
	for _, ranks := range []int{9, 2} {
		c, program := skewed(), Program
		c.args.Plan, c.options.Out = PlanShuffle, t.TempDir()
		c.args.Left, c.args.Right, c.args.On = c.left.write(t), c.right.write(t), []string{"key"}
		c.options.Args, _ = json.Marshal(c.args)
		program.Plan = func(ctx context.Context, s *lockstep.Saved) (*lockstep.Plan, error) {
			switch {
			case s.Round == 2:
				s.Reports[1] = nil
			case s.Round == 3 && s.Ranks != ranks:
				return nil, lockstep.Fatal(errStopped)
			case s.Round == 3:
				s.Reports[1] = lockstep.Encode(plan.Result{Overflow: plan.Overflow{Footprint: 8 * gib, Memory: s.Memory, Lines: map[skew.KeyClass]int{1: 2}}})
			}
			return Program.Plan(ctx, s)
		}
		if _, err := locksteptest.Run(t, program, c.options).Wait(); err == nil {
			t.Fatal("the job was not stopped")
		}
		c.options.Ranks = ranks
		c.check(t, locksteptest.Run(t, program, c.options))
	}
}
