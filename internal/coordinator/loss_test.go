package coordinator

import (
	"testing"

	"lockstep/internal/joblog"
	"lockstep/internal/proto/control"
)

func TestADeathCostsARoundInWhichAStepServes(t *testing.T) {
	s := newHarness(t, 2)
	s.Message(1, control.Up{Attempt: s.log.Attempt, Heartbeat: &control.Heartbeat{}, Serves: true})
	s.Closed(2, true)
	s.expect("evicted 1, launched 1, redo")
}

func TestADeathCostsTheRoundIfOnlyTheLastCheckpointTellsOfTheCalls(t *testing.T) {
	for _, takeover := range []bool{false, true} {
		s := newHarness(t, 2)
		s.Closed(2, true)
		s.arrive(3, 1)
		if replacement := s.ranks[1].incarnation; takeover {
			s = s.takeOver()
			s.reconnect(1, 0, first(0))
			s.reconnect(3, 1, replacement)
		}
		s.finish(3)
		s.Actions = nil
		s.Message(1, control.Up{Attempt: s.log.Attempt, Done: &joblog.Checkpoint{}, Serves: true})
		s.expect("redo")
	}
}
