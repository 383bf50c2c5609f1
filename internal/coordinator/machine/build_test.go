package machine

import (
	"slices"
	"strings"
	"testing"

	"lockstep/internal/build"
	"lockstep/internal/proto/control"
	"lockstep/internal/proto/wire"
)

var submitted, edited = build.ID{Executable: "submitted"}, build.ID{Executable: "edited"}

func TestAWorkerOfAnotherBuildGetsNoRankAndEndsTheRun(t *testing.T) {
	s := newEmptyHarness(t, 2)
	s.config.Build = submitted
	for r, shown := range []build.ID{submitted, edited} {
		hello := helloOf(wire.Rank(r), s.ranks[r].ticket)
		hello.Build = shown
		s.Hello(Conn(r+1), hello, Caller{})
		if admitted := s.ranks[r].latest != 0; admitted != (r == 0) {
			t.Errorf("a worker of the %s executable was admitted: %v", shown.Executable, admitted)
		}
	}
	i := slices.IndexFunc(s.Actions, func(a Action) bool { _, ends := a.(End); return ends })
	if i < 0 {
		t.Fatal("the run goes on")
	}
	if f := control.FailureOf(s.Actions[i].(End).Failure, control.Fail); f.Recovery != control.Refuse || !strings.Contains(f.Reason, "lockstep deploy") {
		t.Errorf("it ended with %+v", f)
	}
}

func TestAnEarlierRunsWorkerOfAnotherBuildIsNotAdopted(t *testing.T) {
	s := newEmptyHarness(t, 1)
	s.config.Build = submitted
	hello := helloOf(0, s.tickets.newIncarnation())
	hello.Build = edited
	s.Hello(1, hello, Caller{Certified: true})
	s.expect("rejected 0")
}
