package join

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lockstep"
	"lockstep/join/internal/spec"
	"lockstep/locksteptest"
)

// leaving returns the join by lookup, in which every replacement leaves its rows. The first
// workers of some ranks are killed so long into a round, or when their steps end if that is sooner.
func leaving(job <-chan *locksteptest.Job, kills map[int][]lockstep.Rank, after time.Duration) lockstep.Program {
	p := altered(func(o *spec.Task) {
		o.Sizes.Matchers, o.Sizes.Message = 2, 256
		if o.LeftoverCost > 0 {
			o.LostLimit = 1
		}
	})
	var killed [10][10]atomic.Bool
	running := sync.OnceValue(func() *locksteptest.Job { return <-job })
	p.Step = func(ctx context.Context, r *lockstep.Round) error {
		if !slices.Contains(kills[r.Number()], r.Rank()) || killed[r.Number()][r.Rank()].Swap(true) {
			return Program.Step(ctx, r)
		}
		life, cancel := context.WithTimeout(ctx, after)
		defer cancel()
		_ = Program.Step(life, r)
		running().Kill(r.Rank())
		<-ctx.Done()
		return ctx.Err()
	}
	return p
}

func TestOthersFinishTheRowsOfADeadWorker(t *testing.T) {
	left, right := rowsOf(30_000, sometimes(7, null, below(9000))), rowsOf(5000, sometimes(9, null, func(row int) int { return 6000 + row }))
	left.fileRows = 1000
	for name, c := range map[string]struct {
		rounds int
		kills  map[int][]lockstep.Rank
	}{
		"one":                              {1, map[int][]lockstep.Rank{1: {2}}},
		"two at once":                      {1, map[int][]lockstep.Rank{1: {0, 3}}},
		"all":                              {1, map[int][]lockstep.Rank{1: {0, 1, 2, 3}}},
		"and others in the leftover round": {1, map[int][]lockstep.Rank{1: {2}, 2: {1, 2}}},
		"in two probe rounds of three":     {3, map[int][]lockstep.Rank{3: {1}, 5: {2}}},
	} {
		for _, how := range append([]Kind{Inner}, kinds...) {
			for _, after := range []time.Duration{0, 10 * time.Millisecond, time.Minute} {
				t.Run(fmt.Sprintf("%s, %s, after %v", name, how, after), func(t *testing.T) {
					t.Parallel()
					join := trial{left: left, right: right, args: Args{How: how, Plan: PlanLookup, MinRounds: c.rounds}, options: locksteptest.Options{Ranks: 4}}
					jobs := make(chan *locksteptest.Job, 1)
					job := join.start(t, leaving(jobs, c.kills, after))
					jobs <- job
					if result := join.check(t, job); !strings.HasSuffix(labels(result), " leftover") || result.RoundsRedone > 0 {
						t.Errorf("the rounds were %q, and %d were redone", labels(result), result.RoundsRedone)
					}
					rows := slices.DeleteFunc(outputRows(t, job.Out, how, left, right), func(row int64) bool { return row>>32 == absent })
					if !slices.IsSorted(rows) {
						t.Error("the rows are out of order")
					}
				})
			}
		}
	}
}
