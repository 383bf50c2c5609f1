package coordinator

import (
	"testing"

	"lockstep/internal/proto/wire"
)

func TestAJobIsPlannedAgainForTheMemoryOfItsFirstWorker(t *testing.T) {
	s := newEmptyHarness(t, 2)
	s.config.Memory = 8 << 30
	for r, memory := range []int64{2 << 30, 1 << 30} {
		hello := helloOf(wire.Rank(r), s.ranks[r].ticket)
		hello.Memory = memory
		s.Hello(Conn(r+1), hello, Caller{})
		if told := s.config.forWorkers().Memory; told != 2<<30 {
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
	if len(s.Actions) == 0 || s.Actions[0] != Action(Plan{Last: s.log.Plan}) {
		t.Errorf("the actions are %v", s.Actions)
	}
}
