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
