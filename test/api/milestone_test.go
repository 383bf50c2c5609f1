package api_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lockstep"
)

// Rank 1 passes a milestone without rank 0's batch, since that worker sent none. A later worker of rank 0 sends one and finishes, and rank 1's
// replacement begins at the milestone. Rank 2 never sends. The job must not commit without the batch that rank 0 says it sent.
func TestAMilestoneKeepsWhoAbandonedSends(t *testing.T) {
	var (
		platform lockstep.InProcess
		runs     [3]atomic.Int32
		passed   [3]atomic.Int32 // the run that last passed the milestone
	)
	step := func(ctx context.Context, r *lockstep.Round) error {
		rank := r.Rank()
		run := runs[rank].Add(1)
		abandons := rank == 0 && run == 1 || rank == 2
		state, resumed, err := r.Resume(ctx, "heard")
		heard := string(state)
		if !resumed && err == nil {
			send := func(ctx context.Context, out *lockstep.Sender) error {
				return out.SendLast(ctx, 1, fmt.Append(nil, rank))
			}
			if abandons {
				send = func(context.Context, *lockstep.Sender) error { return nil }
			}
			err = r.ManyToMany(ctx, nil, []lockstep.Rank{1}, send, collect(&heard))
		}
		if err != nil {
			return err
		}
		if rank == 0 && run == 1 {
			_ = await(ctx, func() bool { return passed[1].Load() == 1 })
			platform.Kill(0)
			return ctx.Err()
		}
		if !resumed {
			r.Milestone("heard", []byte(heard))
			passed[rank].Store(run)
		}
		if rank == 1 && run == 1 {
			_ = await(ctx, func() bool { return passed[0].Load() == 2 })
			time.Sleep(2 * time.Second) // Heartbeats name the milestones.
			platform.Kill(1)
			return ctx.Err()
		}
		r.Report(fmt.Appendf(nil, "abandoned %v, heard %q", abandons, heard))
		return nil
	}
	var reports [][]byte
	plan := func(_ context.Context, s *lockstep.Saved) (*lockstep.Plan, error) {
		reports = s.Reports
		return &lockstep.Plan{Commit: s.Round == 1}, nil
	}
	result, err := lockstep.Run(t.Context(), lockstep.Job{
		Program: lockstep.Program{Name: "test", Step: step, Plan: plan}, Out: t.TempDir(), Workers: 3, Platform: &platform, RoundTimeout: 40 * time.Second,
	})
	if err != nil {
		t.Fatal(err)
	}
	if strings.HasPrefix(string(reports[0]), "abandoned false") && !strings.Contains(string(reports[1]), "0") {
		t.Errorf("the job committed after %d redone rounds, with rank 0: %s; and rank 1: %s", result.RoundsRedone, reports[0], reports[1])
	}
}
