package machine

import (
	"lockstep/internal/joblog"
	"lockstep/internal/proto/control"
	"lockstep/internal/proto/wire"
)

// attemptState is what the workers have reported of the current attempt. A Save or a Redo discards it whole.
type attemptState struct {
	checkpoints []*joblog.Checkpoint // by rank
	// finished counts those that came from workers, and so not those of closed ranks.
	finished int
	sealBook
	calls callOrder
	loss  workerLoss
	// inherited says that an earlier coordinator may have opened it.
	inherited bool
	// deferredRedo is a call for a redo that came before the round was opened again, or while the next was planned.
	deferredRedo *control.Failure
}

func newAttempt(ranks int) attemptState {
	return attemptState{checkpoints: make([]*joblog.Checkpoint, ranks)}
}

// accept takes the checkpoint of a rank that has none.
func (a *attemptState) accept(r wire.Rank, c *joblog.Checkpoint) {
	a.checkpoints[r] = c
	a.finished++
}

// dropBelow drops a rank's checkpoint if it came from an incarnation below floor, and reports whether it did.
func (a *attemptState) dropBelow(r wire.Rank, floor wire.Incarnation) (dropped bool) {
	if c := a.checkpoints[r]; c == nil || c.Incarnation >= floor {
		return false
	}
	a.checkpoints[r] = nil
	a.finished--
	return true
}
