package machine

import (
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/joblog"
	"lockstep/internal/platform/launch"
	"lockstep/internal/proto/control"
	"lockstep/internal/proto/wire"
	"lockstep/internal/report"
	"lockstep/internal/report/event"
	"lockstep/store"
)

func TestACallForARedoIsKeptUntilTheLastSurvivorIsBack(t *testing.T) {
	for _, recovery := range []control.RecoveryAction{control.Redo, control.Diverged} {
		s := newHarness(t, 2).takeOver()
		s.reconnect(1, 0, first(0))
		s.Message(1, control.Up{Attempt: s.log.Attempt, Failure: &control.Failure{Recovery: recovery}})
		s.reconnect(2, 1, first(1))
		last := s.Actions[len(s.Actions)-1]
		s.expect("redo")
		s.Appended(last.(Append).Entry)
		s.expect("start 1.1 on 1, start 1.1 on 2")
	}
}

func TestAWorkerInARoundThatTheLogLacksIsReplaced(t *testing.T) {
	for _, ahead := range []wire.Attempt{{Round: 2}, {Round: 1, Number: 1}} {
		s := newHarness(t, 2).takeOver()
		hello := helloOf(0, first(0))
		hello.Attempt = ahead
		s.comeBack(1, hello)
		s.expect("rejected 0")

		// This one reads the last coordinator's Start only after its hello.
		s.reconnect(2, 1, first(1))
		s.Message(2, control.Up{Attempt: ahead, Heartbeat: &control.Heartbeat{}})
		s.expect("evicted 1, launched 1")
	}
}

func TestAWorkerOfALostTakeoverIsNotTakenForANewOne(t *testing.T) {
	s := withSpare(t).takeOver()
	ticket := s.lastTicket()
	s.reconnect(1, 0, ticket.Incarnation)
	if s.ranks[0].incarnation != ticket.Incarnation || len(s.spares.waiting) > 0 {
		t.Errorf("rank 0 is held by %d, and %d spares wait", s.ranks[0].incarnation, len(s.spares.waiting))
	}
}

func TestAnAdoptedWorkerHandsOverAsItWouldHaveWithoutTheTakeover(t *testing.T) {
	s := newHarness(t, 1).takeOver()
	hello := helloOf(0, first(0))
	hello.Age, hello.Lifetime = 40*time.Second, 20*time.Second
	s.comeBack(1, hello)
	s.finish(1)
	s.Actions = nil
	s.Planned(&joblog.Plan{Takes: 30 * time.Second})
	s.Appended(s.Actions[0].(Append).Entry)
	s.expect("save, retired 0")
}

func TestATakeoverDoesNotLengthenTheWaitForTheFirstWorker(t *testing.T) {
	saved := func() harness {
		s := newHarness(t, 2)
		s.finish(1, 2)
		s.save()
		return s
	}
	lost := func(s harness, conns ...Conn) harness {
		for _, c := range conns {
			s.Closed(c, true)
		}
		return s
	}
	half := newEmptyHarness(t, 2)
	half.arrive(1, 0)
	for name, c := range map[string]struct {
		before harness
		ends   bool
	}{
		"of which one rank has had a worker":   {lost(half, 1), true},
		"of a job resumed after all were lost": {lost(newHarness(t, 2), 1, 2).resume(), true},
		"of a new job":                         {newEmptyHarness(t, 2), true},
		"of a resumed one":                     {saved().resume(), true},
		"which a save shows to be full":        {saved(), false},
	} {
		s := c.before.takeOver()
		if s.yielder.hadEnough == c.ends {
			t.Errorf("%s: it is as patient with the quota as if it had been full: %t", name, s.yielder.hadEnough)
		}
		if _, reason := s.wait(rosterTimeout+time.Second, false, nil); strings.Contains(reason, "no worker came") != c.ends {
			t.Errorf("%s: ended for %q", name, reason)
		}
	}
}

func TestATakeoverCountsEachWorkersUsageOnce(t *testing.T) {
	used := func(s harness, c Conn, seconds float64) {
		s.Message(c, control.Up{Heartbeat: &control.Heartbeat{Usage: report.Usage{WorkerSeconds: seconds}}})
	}
	s := newHarness(t, 3)
	used(s, 1, 1000) // It ends before the takeover,
	used(s, 2, 100)  // this one during it,
	used(s, 3, 10)   // and this one goes on.
	s.Closed(1, true)
	s.Tick()
	s = s.takeOver()
	s.reconnect(1, 2, first(2))
	used(s, 1, 10)
	used(s, 1, 11)
	if r := s.Report(); r.WorkerSeconds != 1111 || r.GBSeconds != report.GBSeconds(1111, s.config.Memory) {
		t.Errorf("%v s, and %v GB-s", r.WorkerSeconds, r.GBSeconds)
	}
}

func TestASaveBeforeAnAdoptedWorkersFirstHeartbeatDoesNotCountItTwice(t *testing.T) {
	heartbeat := control.Up{Heartbeat: &control.Heartbeat{Usage: report.Usage{WorkerSeconds: 100}}}
	s := newHarness(t, 1)
	s.Message(1, heartbeat)
	for range 2 {
		s.finish(1)
		s.save()
		s = s.takeOver()
		s.reconnect(1, 0, first(0))
	}
	s.Message(1, heartbeat)
	if r := s.Report(); r.WorkerSeconds != 100 {
		t.Errorf("%v s", r.WorkerSeconds)
	}
}

func TestACoordinatorThatIsToStopTheJobLaunchesNobody(t *testing.T) {
	s := withSpare(t)
	s.config.Stop = true
	s.takeOver().expect("End")
}

func TestAReplacementThatCannotJoinTheMeshCostsOnlyItselfAfterATakeover(t *testing.T) {
	s := newHarness(t, 2)
	s.finish(1, 2)
	s.save()
	s = s.takeOver()
	s.reconnect(1, 0, first(0))
	s.reconnect(2, 1, first(1))
	s.Actions = nil
	s.Message(2, control.Up{Failure: &control.Failure{Recovery: control.Refuse}})
	if s.phase == over || s.ranks[1].incarnation != 0 {
		t.Errorf("the worker was not replaced: %+v", s.Actions)
	}
}

func TestATakeoverTellsOfARollbackThatWasOnlyLogged(t *testing.T) {
	s := newHarness(t, 1)
	s.Message(1, control.Up{Attempt: s.log.Attempt, Done: &joblog.Checkpoint{Files: []joblog.File{{Staged: store.Staged{Key: "lost"}}}}})
	s.save()
	s.rollBack(&control.Failure{Lost: "lost"})
	entry := s.Actions[len(s.Actions)-1].(Append).Entry
	if err := s.log.Apply(entry); err != nil {
		t.Fatal(err)
	}
	s = s.takeOver()
	if !slices.ContainsFunc(s.Actions, func(a Action) bool {
		e, ok := a.(event.Event)
		return ok && e.Kind == event.RolledBack && e.Entry == entry.Number && e.Round == 1 && e.Epoch == 1
	}) {
		t.Errorf("its actions are %+v", s.Actions)
	}
}

// A job's first roster cannot fill, and its coordinator is replaced meanwhile. If the quota is the cause, it dismisses
// its other workers within a minute and waits without them. Otherwise it fails at the round's timeout.
func TestCaseATakeoverBeforeTheFirstRosterFills(t *testing.T) {
	for _, answer := range []error{launch.ErrThrottled, nil} {
		atQuota := answer != nil
		s := newEmptyHarness(t, 2)
		s.arrive(1, 0)
		s.Launched(1, answer)
		s.wait(5*time.Second, atQuota, answer)

		s = s.takeOver()
		s.Hello(1, control.Hello{Ticket: control.Ticket{Peer: wire.Peer{Incarnation: first(0)}}, Version: wire.Version}, Caller{Key: []byte("1"), Certified: true})
		if atQuota {
			if s.wait(time.Minute, true, answer); s.ranks[0].active() {
				t.Error("a minute after the takeover, it still keeps its worker")
			}
			continue
		}
		s.ranks[0].deadline = time.Hour
		if _, reason := s.wait(s.config.RoundTimeout+time.Second, false, nil); !strings.Contains(reason, "not saved within 20m0s: no worker came for rank 1") {
			t.Errorf("by its timeout, it has ended for %q", reason)
		}
	}
}
