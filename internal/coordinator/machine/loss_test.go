package machine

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

func TestAHandoverWithinAnAttemptCostsARoundWithCallsOnce(t *testing.T) {
	s := newHarness(t, 2)
	s.Message(1, control.Up{Attempt: s.log.Attempt, Done: &joblog.Checkpoint{}, Serves: true})
	s.handOver(func(holder) bool { return true })
	s.Closed(1, true)
	last := s.Actions[len(s.Actions)-1]
	s.expect("retired 0, retired 1, evicted 0, launched 0, redo")
	s.Appended(last.(Append).Entry)
	s.Closed(2, true)
	if s.start(0).AfterLoss {
		t.Error("a worker that had no part in the next attempt has cost that too")
	}
}

func TestAWorkerThatGivesWayToALaterOneCostsARoundWithCalls(t *testing.T) {
	s := newHarness(t, 2).takeOver()
	s.reconnect(1, 0, first(0))
	s.reconnect(2, 1, first(1))
	s.Message(1, control.Up{Attempt: s.log.Attempt, Heartbeat: &control.Heartbeat{}, Serves: true})
	if s.reconnect(3, 1, first(1)+1); s.phase != writing {
		t.Error("the attempt goes on")
	}
}
