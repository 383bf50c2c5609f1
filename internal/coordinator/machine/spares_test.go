package machine

import (
	"fmt"
	"testing"
	"time"

	"lockstep/internal/joblog"
	"lockstep/internal/platform/launch"
	"lockstep/internal/proto/control"
	"lockstep/internal/proto/wire"
)

// withSpare has two ranks, on Conns 1 and 2, and a spare that waits on 3.
func withSpare(t *testing.T) harness {
	s := launchHarness(t, 2, 1)
	for r := range wire.Rank(3) {
		s.show(Conn(r+1), FirstHolder(r))
	}
	s.expect("launched 0, launched 1, launched -1, start 1.0 on 1, start 1.0 on 2, wait on 3")
	return s
}

// show brings a new worker with a ticket.
func (s harness) show(c Conn, ticket wire.Peer) {
	s.Hello(c, helloOf(ticket.Rank, ticket.Incarnation), Caller{Key: fmt.Append(nil, c)})
}

func (s harness) lastTicket() (ticket wire.Peer) {
	for _, action := range s.Actions {
		if l, ok := action.(Launch); ok {
			ticket = wire.Peer(l)
		}
	}
	return ticket
}

func TestRanksGoToTheFirstWorkersAndTheSlowestWaits(t *testing.T) {
	s := launchHarness(t, 2, 1)
	s.Actions = nil
	s.show(1, FirstHolder(2))
	s.show(2, FirstHolder(1))
	s.finish(1, 2)
	s.show(3, FirstHolder(0))
	s.expect("start 1.0 on 1, start 1.0 on 2, Plan, wait on 3")
	if r := s.Report(); r.Replacements != 0 || r.Workers != 2 || r.Spares != 1 {
		t.Errorf("%d replacements, %d workers and %d spares", r.Replacements, r.Workers, r.Spares)
	}
}

func TestASpareTakesADeadWorkersRankAtOnceAndIsLaunchedAgain(t *testing.T) {
	s := withSpare(t)
	for _, c := range []Conn{1, 3, 4} {
		before, spare := s.ranks[0].incarnation, s.spares.waiting[0].conn
		s.Closed(c, true)
		s.show(spare+1, s.lastTicket())
		s.expect(fmt.Sprintf("evicted 0, start 1.0 on %d, launched -1, wait on %d", spare, spare+1))
		if now := s.ranks[0].incarnation; now <= before {
			t.Errorf("incarnation %d followed %d", now, before)
		}
	}
	if r := s.Report(); r.Replacements != 3 {
		t.Errorf("%d replacements", r.Replacements)
	}
}

func TestASparesTicketIsGoodOnce(t *testing.T) {
	s := withSpare(t)
	s.Closed(1, true)
	promoted := wire.Peer{Incarnation: s.ranks[0].incarnation}
	s.Closed(3, true)
	s.Actions = nil
	s.show(4, FirstHolder(2))
	s.show(5, promoted)
	s.expect("rejected -1, rejected 0")
}

func TestABackupThatBecameASpareDoesNotShareItsTicket(t *testing.T) {
	s := launchHarness(t, 2, 1)
	s.show(1, FirstHolder(0))
	s.show(2, FirstHolder(1))
	s.pass(time.Second, []Conn{2}, nil)
	backup := s.lastTicket()
	s.show(3, backup)
	s.Closed(3, true)
	s.Closed(1, true)
	next := s.lastTicket()
	s.Actions = nil
	s.show(4, backup)
	s.show(5, next)
	s.expect("rejected 0, start 1.0 on 5")
}

func TestASpareIsNotHeard(t *testing.T) {
	s := withSpare(t)
	s.Message(3, control.Up{Failure: &control.Failure{Recovery: control.Fail}})
	s.finish(1, 3)
	s.expect("")
}

func TestAJobDoesNotWaitForASpare(t *testing.T) {
	for _, answer := range []error{nil, launch.ErrThrottled, fmt.Errorf("refused")} {
		s := launchHarness(t, 1, 1)
		s.show(1, FirstHolder(0))
		s.Actions = nil
		s.Launched(1, answer)
		if launches, reason := s.wait(50*time.Second, true, answer); launches > 0 || reason != "" || s.Progress().Throttled > 0 {
			t.Errorf("after %v: %d launches, %+v, ended for %q", answer, launches, s.Progress(), reason)
		}
	}
}

func TestASparesLostLaunchIsRepeatedOnceTheQuotaHasRoom(t *testing.T) {
	for _, answer := range []error{nil, launch.ErrThrottled, fmt.Errorf("refused")} {
		s := launchHarness(t, 1, 2)
		s.config.Lifetime = time.Hour
		s.show(1, FirstHolder(0))
		s.show(2, FirstHolder(1))
		s.Actions = nil
		s.Launched(2, answer)
		full, _ := s.wait(time.Minute+longestGrace/2, true, answer)
		if launches, reason := s.wait(longestGrace, false, nil); full != 0 || launches != 1 || reason != "" {
			t.Fatalf("after %v: %d launches at the quota and %d below it, ended for %q", answer, full, launches, reason)
		}
		s.show(3, wire.Peer{Rank: 1, Incarnation: wire.NewIncarnation(1, s.tickets.issued)})
		if launches, _ := s.wait(time.Minute, false, nil); launches != 0 || len(s.spares.waiting) != 2 {
			t.Errorf("after %v: %d more launches, with %d spares", answer, launches, len(s.spares.waiting))
		}
	}
}

func TestASpareThatHasVanishedGetsNoRank(t *testing.T) {
	s := withSpare(t)
	s.Probed(3, time.Hour, spareAckTimeout+1)
	s.Closed(1, true)
	s.expect("launched -1, evicted 0, launched 0")
}

func TestASpareLeavesASurvivorTimeToReachANewCoordinator(t *testing.T) {
	s := withSpare(t).takeOver()
	s.show(1, s.lastTicket())
	s.show(2, FirstHolder(2))
	s.reconnect(3, 0, first(0))
	s.expect("launched -1, wait on 1, rejected -1")
	s.pass(ReconnectGrace, []Conn{3}, nil)
	s.expect("start 1.0 on 3, start 1.0 on 1, launched -1")
	s.reconnect(4, 1, first(1))
	s.expect("rejected 1")
}

func TestAnOldSpareIsReplaced(t *testing.T) {
	s := withSpare(t)
	s.pass(29*time.Second, []Conn{1, 2}, nil)
	s.expect("")
	s.pass(2*time.Second, []Conn{1, 2}, nil)
	s.expect("launched -1")
	if got := s.Report().WorkerSeconds; got < 30 || got > 31 {
		t.Errorf("the report charges %v s for it", got)
	}
}

func TestARankIsNotHandedOverToASpareThatWouldNotLastEither(t *testing.T) {
	s := withSpare(t)
	s.pass(25*time.Second, []Conn{1, 2}, nil)
	s.finish(1, 2)
	s.save()
	s.Closed(1, true)
	s.expect("Plan, save, launched -1, retired 0, retired 1, evicted 0, launched 0")
}

func TestSparesAreDismissedAtTheCommitAndLaunchedAgainForARollback(t *testing.T) {
	s := withSpare(t)
	s.finish(1)
	s.Message(2, control.Up{Attempt: s.log.Attempt, Done: &joblog.Checkpoint{State: map[string]joblog.Blob{"": {Key: "lost"}}}})
	s.Planned(&joblog.Plan{Commit: true})
	s.Appended(s.Actions[len(s.Actions)-1].(Append).Entry)
	s.expect("Plan, save")
	s.FileLost(&control.Failure{Lost: "lost"})
	s.expect("redo, evicted 0, launched 0, evicted 1, launched 1, launched -1")
}

func TestAFullSchedulerIsGivenOnlyAFewSpares(t *testing.T) {
	s := launchHarness(t, 1, 1)
	s.config.Lifetime, s.config.Platform.Scheduled = time.Hour, true
	s.show(1, FirstHolder(0))
	s.Actions = nil
	if launches, reason := s.wait(15*time.Minute, false, nil); launches < 2 || launches > 6 || reason != "" {
		t.Errorf("%d launches, ended for %q", launches, reason)
	}
}

func TestAWorkerWhoseAnswerWasLostGetsItOnANewConnection(t *testing.T) {
	s := launchHarness(t, 2, 1)
	tickets := []wire.Peer{FirstHolder(0), FirstHolder(2), FirstHolder(1)} // Its own rank, another, and none.
	for i, ticket := range tickets {
		s.show(Conn(i+1), ticket)
	}
	s.Actions = nil
	for i, ticket := range tickets {
		s.Hello(Conn(i+11), helloOf(ticket.Rank, ticket.Incarnation), Caller{Key: fmt.Append(nil, i+1)})
		s.Closed(Conn(i+1), false)
	}
	s.expect("start 1.0 on 11, start 1.0 on 12, wait on 13")
	s.Closed(11, true)
	s.expect("evicted 0, start 1.0 on 13, launched -1")
}
