package coordinator

import (
	"context"
	"fmt"

	"lockstep/internal/coordinator/machine"
	"lockstep/internal/joblog"
	"lockstep/internal/proto/control"
)

// Planner returns what follows a round. Before the first, Last and Save are nil.
// If only Save is, Last does not suit the workers' life, memory or number, and its round is to be planned again.
type Planner func(ctx context.Context, c Config, asked machine.Plan) (*joblog.Plan, error)

// withSizeLimit rejects a plan that cannot be sent. It does so before the plan is
// logged, so that the job can be resumed with a program that plans less.
func (p Planner) withSizeLimit() Planner {
	return func(ctx context.Context, c Config, asked machine.Plan) (*joblog.Plan, error) {
		plan, err := p(ctx, c, asked)
		if err != nil {
			return nil, err
		}
		rank, share := 0, 0
		for r := range plan.Shares {
			if len(plan.Shares[r]) > share {
				rank, share = r, len(plan.Shares[r])
			}
		}
		size := len(plan.Common) + share
		if size <= control.MaxPlan {
			return plan, nil
		}
		failure := &control.Failure{Recovery: control.Fail, Reason: fmt.Sprintf(
			"the plan gives rank %d %d MiB, and a worker can be sent %d: use more workers or rounds, or pass the data through the store",
			rank, size>>20, control.MaxPlan>>20)}
		if asked.Last == nil {
			failure.Recovery = control.Refuse
		} else {
			failure.Reason += " (each makes another job, which needs --overwrite)"
		}
		return nil, failure
	}
}
