package engine_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"lockstep"
	"lockstep/internal/engine/plan"
	"lockstep/join"
	"lockstep/locksteptest"
)

// In the round before the interruption one rank comes too late, so the new ranks inherit its rows, its buckets and its lost flags too.
func TestAJoinIsResumedWithAnotherNumberOfWorkers(t *testing.T) {
	const lateStart = 200 * time.Millisecond
	kinds := []join.Kind{join.Full, join.Semi, join.Right, join.Anti, join.Left}
	for p, by := range plans {
		for stop := 1; stop <= 4; stop++ {
			for n, ranks := range []int{1, 3, 11} {
				c := skewed()
				c.args.Plan, c.args.How, c.args.MinRounds = by, kinds[(p+stop+n)%len(kinds)], 3
				t.Run(fmt.Sprintf("%s by %s with %d from round %d", c.args.How, by, ranks, stop), func(t *testing.T) {
					t.Parallel()
					c.options.Out, c.options.Ranks = t.TempDir(), 4
					c.args.Left, c.args.Right, c.args.On = c.left.write(t), c.right.write(t), []string{"key"}
					c.options.Args, _ = json.Marshal(c.args)
					first := altered(func(task *plan.Task) { task.LateStart = lateStart })
					first.Step = func(ctx context.Context, r *lockstep.Round) error {
						if r.Number() == stop {
							return lockstep.Fatal(errors.New("interrupted"))
						} else if r.Number() == stop-1 && r.Rank() == 1 {
							time.Sleep(4 * lateStart)
						}
						return join.Program.Step(ctx, r)
					}
					interrupted, err := locksteptest.Run(t, first, c.options).Wait()
					if err == nil || len(interrupted.Rounds) != stop-1 {
						t.Fatalf("the job saved the rounds %q, and ended with %v", labels(interrupted), err)
					}
					c.options.Ranks = ranks
					if resumed := c.check(t, locksteptest.Run(t, join.Program, c.options)); !strings.HasPrefix(labels(resumed), labels(interrupted)) {
						t.Errorf("the rounds were %q, and are now %q", labels(interrupted), labels(resumed))
					}
				})
			}
		}
	}
}
