package machine

import (
	"reflect"
	"testing"

	"lockstep/internal/joblog"
	"lockstep/internal/proto/control"
	"lockstep/internal/proto/wire"
)

func TestAJobIsPlannedAgainForTheMemoryOfItsFirstWorker(t *testing.T) {
	s := newEmptyHarness(t, 2)
	s.config.Memory = 8 << 30
	for r, memory := range []int64{2 << 30, 1 << 30} {
		hello := helloOf(wire.Rank(r), s.ranks[r].ticket)
		hello.Memory = memory
		s.Hello(Conn(r+1), hello, Caller{})
		if told := s.config.Settings.Memory; told != 2<<30 {
			t.Errorf("rank %d is told %d", r, told)
		}
	}
	s.expect("Plan")
	s.save()
	s.expect("redo, start 1.1 on 1, start 1.1 on 2")
}

func TestAFirstRoundIsPlannedAgainForItsWorkersMemoryAfterATakeoverToo(t *testing.T) {
	s := newEmptyHarness(t, 1).takeOver()
	s.config.Memory, s.config.Job, s.Actions = 8<<30, 1, nil
	hello := helloOf(0, s.ranks[0].ticket)
	hello.Memory = 2 << 30
	s.Hello(1, hello, Caller{})
	if len(s.Actions) == 0 || !reflect.DeepEqual(s.Actions[0], Plan{Last: s.log.Plan}) {
		t.Errorf("the actions are %v", s.Actions)
	}
}

func TestARoundThatWasPlannedForMoreMemoryIsNeverOpened(t *testing.T) {
	const more, less = 8 << 30, 2 << 30
	for name, c := range map[string]struct{ planned, flag, function int64 }{
		"a smaller flag": {more, less, 0}, "a smaller function": {more, more, less},
		"the same memory": {less, more, less}, "a plan that names no memory": {0, less, 0},
	} {
		t.Run(name, func(t *testing.T) {
			s := newHarness(t, 1)
			s.finish(1)
			s.save()
			s.log.Plan.Memory, s.config.Memory = c.planned, c.flag
			s = s.resume()
			s.Actions = nil
			hello := helloOf(0, s.ranks[0].ticket)
			hello.Memory = c.function
			s.Hello(1, hello, Caller{})
			if c.planned != more {
				s.expect("start 2.0 on 1")
				return
			}
			s.expect("Plan")
			s.save()
			s.expect("redo, start 2.1 on 1")
			if s.log.Replans() != 0 {
				t.Error("it counts as a try that was too long")
			}
		})
	}
}

func TestARollbackToARoundThatWasPlannedForMoreMemoryPlansItAgain(t *testing.T) {
	s := newHarness(t, 1)
	s.log.Plan.Memory = 2 * s.config.Memory
	s.Message(1, control.Up{Attempt: s.log.Attempt, Done: &joblog.Checkpoint{State: map[string]joblog.Blob{"state": {Key: "key"}}}})
	s.save()
	s.Actions = nil
	s.Message(1, control.Up{Attempt: s.log.Attempt, Failure: &control.Failure{Recovery: control.RollBack, Lost: "key"}})
	s.Appended(s.Actions[len(s.Actions)-1].(Append).Entry)
	s.expect("redo, Plan")
	s.save()
	s.expect("redo, start 1.2 on 1")
}

func TestARoundThatEndsItsWorkersIsPlannedAgainBeforeEachTry(t *testing.T) {
	s := newHarness(t, 2)
	s.log.Plan.Memory = s.config.Memory
	replans := func() (n int) {
		for _, action := range s.Actions {
			if asked, ok := action.(Plan); ok && asked.Crashed {
				n++
			}
		}
		return n
	}
	for try := 1; try < maxStrikes; try++ {
		s.Crashed(0, "was killed")
		if replans() != try {
			t.Fatalf("after %d tries it was planned again %d times", try, replans())
		}
		s.Planned(s.log.Plan)
		s.Appended(s.Actions[len(s.Actions)-1].(Append).Entry)
		s.Crashed(1, "was killed by the same plan")
	}
	if s.Crashed(0, "was killed"); s.ending() == "" || replans() != maxStrikes-1 || s.log.Replans() != 0 {
		t.Errorf("after %d new plans, of which %d count as too long, it ends with %q", replans(), s.log.Replans(), s.ending())
	}
}

func TestACrashThatIsLearntOfBetweenRoundsHasTheNextPlannedAgain(t *testing.T) {
	s := newHarness(t, 1)
	s.log.Plan.Memory = s.config.Memory
	s.finish(1)
	s.Crashed(0, "was killed")
	s.Planned(s.log.Plan)
	s.Appended(s.Actions[len(s.Actions)-1].(Append).Entry)
	s.expect("Plan, save, Plan")
}
