//go:build !race

// The race detector would make this take a minute and 5 GB.

package engine_test

import (
	"context"
	"encoding/json"
	"sync"
	"testing"

	"lockstep"
	"lockstep/internal/engine/plan"
	"lockstep/join"
	"lockstep/locksteptest"
)

// Two ranks get the sizes of 1,100 workers of 8 GiB, with which more waits for one rank than a message may hold.
func TestAHotKeyIsShuffledWithTheBuffersOfALargeJob(t *testing.T) {
	c := trial{
		left: rowsOf(320_000, func(int) int { return 5 }), right: rowsOf(1000, unique),
		args: join.Args{Plan: join.PlanShuffle}, options: locksteptest.Options{Ranks: 2, Memory: 8 * gib},
	}
	c.left.padBytes, c.left.fileRows = func(int) int { return 2000 }, 20_000

	var large plan.Task
	program := altered(func(o *plan.Task) { o.Sizes = large.Sizes })
	inner := program.Plan
	program.Plan = func(ctx context.Context, s *lockstep.Saved) (*lockstep.Plan, error) {
		if s.Plan == nil {
			told := *s
			told.Ranks, told.Listing = 1100, nil
			first, err := join.Program.Plan(ctx, &told)
			if err != nil {
				return nil, err
			}
			if err := json.Unmarshal(first.Common, &large); err != nil {
				return nil, err
			}
		}
		return inner(ctx, s)
	}
	c.check(t, c.start(t, program))
}

// The planner would give these rows two matchers, each of which holds copies of one.
func TestWorkersOfALargeJobSendRowsOf24MiBInOneGiB(t *testing.T) {
	c := trial{left: rowsOf(8, unique), right: rowsOf(70, unique), args: join.Args{Plan: join.PlanShuffle}, options: locksteptest.Options{Ranks: 2, Memory: gib}}
	c.left.padBytes, c.left.fileRows = func(int) int { return 24 * mib }, 1
	c.check(t, c.start(t, join.Program))
}

// Rank 2 holds a bucket and rank 3 does not. Both read rows of either table. A round may do without one that is late, which then dies in the next.
func TestASmallTableOfALargeJobHasFewHoldersAndOutlivesThem(t *testing.T) {
	const ranks = 128
	c := trial{args: join.Args{How: join.Full, Plan: join.PlanLookup, MinRounds: 2}, options: locksteptest.Options{Ranks: ranks, Topology: lockstep.TopologyGrid}}
	c.left, c.right = sortedTables()
	program := altered(func(o *plan.Task) {
		if buckets := o.Query.Sets[0].Buckets; buckets != ranks/2 {
			t.Errorf("the table has %d buckets", buckets)
		}
	})
	var job *locksteptest.Job
	var killed [ranks]sync.Once
	started, diesFrom := make(chan struct{}), map[lockstep.Rank]int{3: 1, 2: 2}
	program.Step = func(ctx context.Context, r *lockstep.Round) error {
		if round, dies := diesFrom[r.Rank()]; dies && r.Number() >= round {
			<-started
			killed[r.Rank()].Do(func() { job.Kill(r.Rank()) })
		}
		return join.Program.Step(ctx, r)
	}
	job = c.start(t, program)
	close(started)
	c.check(t, job)
}
