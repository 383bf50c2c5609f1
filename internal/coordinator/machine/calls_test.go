package machine

import (
	"testing"

	"lockstep/internal/joblog"
	"lockstep/internal/proto/control"
	"lockstep/internal/proto/wire"
)

func (s harness) call(c Conn, first int, calls ...control.Call) {
	s.Message(c, control.Up{Attempt: s.log.Attempt, Heartbeat: &control.Heartbeat{Calls: control.Calls{First: first, List: calls}}})
}

func TestCallsMayBeReportedAgainOrAfterAGap(t *testing.T) {
	s := newHarness(t, 2)
	s.call(1, 1, control.AllToAll)
	s.call(2, 0, control.Barrier)
	s.call(1, 0, control.Barrier, control.AllToAll)
	s.call(2, 0, control.Barrier)
	s.expect("")
	s.call(2, 1, control.Return)
	s.expect("End")
}

func TestCallsAreComparedWithinOneAttempt(t *testing.T) {
	s := newHarness(t, 2)
	first := s.log.Attempt
	s.call(1, 0, control.Barrier)
	s.finish(1, 2)
	s.save()
	s.Actions = nil
	s.call(1, 0, control.AllToAll)
	s.Message(2, control.Up{Attempt: first, Heartbeat: &control.Heartbeat{Calls: control.Calls{List: []control.Call{control.Barrier}}}})
	s.expect("")
}

func TestAMismatchAfterATakeoverWaitsForTheRoundToOpenAndCostsOneRedo(t *testing.T) {
	s := newHarness(t, 2)
	s.config.Takeover, s.phase = true, gathering
	s.call(1, 0, control.Barrier)
	s.call(2, 0, control.Return)
	s.expect("")
	s.phase = running
	s.call(1, 0)
	redo := s.Actions[len(s.Actions)-1]
	s.expect("redo")
	s.Appended(redo.(Append).Entry)
	s.Actions = nil
	s.call(1, 0, control.Barrier)
	s.call(2, 0, control.Return)
	s.expect("End")
}

func TestAReplacementMayExplainAMismatchAlsoOnceItIsLogged(t *testing.T) {
	s := newHarness(t, 2)
	s.Closed(1, true)
	s.arrive(3, 0)
	s.Tick()
	s.Actions, s.attempt.calls.mismatch = nil, "they differ"
	s.Message(2, control.Up{Attempt: s.log.Attempt, Heartbeat: &control.Heartbeat{}})
	s.expect("redo")
}

func (s harness) late(c Conn, attempt wire.Attempt) {
	s.Actions = nil
	s.Message(c, control.Up{Attempt: attempt, Failure: &control.Failure{Recovery: control.Late}})
}

func TestALateResultFailsTheJobWhileItsRoundIsSavedAndAfterwards(t *testing.T) {
	for _, saved := range []bool{false, true} {
		s := newHarness(t, 2)
		first := s.log.Attempt
		if s.finish(1, 2); saved {
			s.save()
		}
		s.late(1, first)
		s.expect("End")
	}
}

func TestALateResultThatAReplayMayExplainCostsOnlyTheRound(t *testing.T) {
	s := newHarness(t, 2)
	s.finish(1)
	s.Closed(1, true)
	s.arrive(3, 0)
	s.finish(2)
	s.late(2, s.log.Attempt)
	s.expect("")
	s.Planned(&joblog.Plan{})
	redo := s.Actions[0].(Append).Entry
	s.expect("redo")
	s.Appended(redo)
	s.finish(2, 3)
	s.late(2, s.log.Attempt)
	s.expect("End")
}
