package machine

import (
	"strings"
	"testing"
	"time"

	"lockstep/internal/joblog"
	"lockstep/internal/proto/control"
	"lockstep/internal/proto/wire"
	"lockstep/internal/report"
)

func (s harness) hasUsed(c Conn, seconds float64) {
	s.Message(c, control.Up{Heartbeat: &control.Heartbeat{Usage: report.Usage{WorkerSeconds: seconds}}})
}

func TestWhatACoordinatorCouldNotLogIsCountedOnceByThoseAfterIt(t *testing.T) {
	s := newHarness(t, 3)
	s.hasUsed(1, 1000) // It ends,
	s.hasUsed(2, 100)  // this one is evicted, but comes back as the log does not bar it,
	s.hasUsed(3, 10)   // and this one goes on.
	s.Machine.Closed(1, true)
	s.evict(1, "it is silent")
	s.config.Used = s.Progress().Used
	for range 3 { // A standby finds the same figure in the log.
		s = s.takeOver()
		s.reconnect(2, 1, first(1))
		s.reconnect(3, 2, first(2))
		s.hasUsed(2, 100)
		s.hasUsed(3, 10)
		s.pass(ReconnectGrace+TickInterval, nil, []Conn{2, 3})
		s.arrive(4, 0)
		if r := s.Report(); r.WorkerSeconds != 1110 || r.GBSeconds != report.GBSeconds(1110, s.config.Memory) {
			t.Fatalf("%v s, and %v GB-s", r.WorkerSeconds, r.GBSeconds)
		}
	}
}

func TestABriefHeartbeatLeavesTheFiguresAsTheyWereAlsoAfterATakeover(t *testing.T) {
	s := newHarness(t, 1)
	for range 2 {
		for _, h := range []control.Heartbeat{
			{Brief: true}, {Registered: true, Usage: report.Usage{WorkerSeconds: 10}, Sandbox: report.Sandbox{NAT: "cone"}}, {Registered: true, Brief: true},
		} {
			s.Message(1, control.Up{Heartbeat: &h})
		}
		if r := s.Report(); r.WorkerSeconds != 10 || r.Ranks[0].NAT != "cone" {
			t.Fatalf("it counts %v s, behind a NAT of kind %q", r.WorkerSeconds, r.Ranks[0].NAT)
		}
		s.config.Used = s.Progress().Used
		s = s.takeOver()
		s.reconnect(1, 0, first(0))
	}
}

func TestWorkersThatWaitForTheLogArePaidFor(t *testing.T) {
	s := newHarness(t, 1)
	expect := func(after time.Duration, want float64) {
		t.Helper()
		if s.SetClock(s.now + after); s.Report().WorkerSeconds != want {
			t.Errorf("it counts %v s, not %v", s.Report().WorkerSeconds, want)
		}
	}
	s.Machine.Closed(1, true)
	s.knock(2)
	expect(30*time.Second, 30)
	s.Machine.Closed(2, true)
	expect(time.Hour, 30)
	s.Machine.Hello(3, helloOf(0, s.ranks[0].ticket), Caller{})
	expect(time.Hour, 30+s.config.Lifetime.Seconds())
	s.fail("for some reason")
	expect(time.Hour, 30+s.config.Lifetime.Seconds())
}

func TestTheWaitOfAWorkerThatCallsAgainIsPaidForOnce(t *testing.T) {
	s := newHarness(t, 1)
	s.Machine.Closed(1, true)
	entry := s.knock(2)
	s.SetClock(10 * time.Second)
	s.Machine.Closed(2, true)
	s.Appended(entry)
	s.Hello(3, helloOf(0, s.ranks[0].ticket), Caller{Key: []byte("new")})
	if s.hasUsed(3, 11); s.Report().WorkerSeconds != 11 {
		t.Errorf("it counts %v s", s.Report().WorkerSeconds)
	}
}

func TestTheLimitOnCostHoldsWhileNoRoundIsRunning(t *testing.T) {
	for name, hold := range map[string]func(harness) harness{
		"a redo waits for the store": func(s harness) harness { s.redo("for some reason", nil); return s },
		"the program is planning":    func(s harness) harness { s.finish(1, 2); return s },
		"a save waits for the store": func(s harness) harness {
			s.finish(1, 2)
			s.Planned(&joblog.Plan{Commit: true})
			s.SetClock(s.now + 2*slowEntry)
			return s
		},
		"a rank has yet to come back": func(s harness) harness {
			s = s.takeOver()
			s.reconnect(1, 0, first(0))
			return s
		},
	} {
		s := hold(newHarness(t, 2))
		s.config.MaxCost = 1
		s.hasUsed(1, 1e9)
		s.Tick()
		if end, ok := s.Actions[len(s.Actions)-1].(End); !ok || !strings.Contains(end.Failure.Reason, "--max-cost") {
			t.Errorf("%s, and the job is not stopped", name)
		}
	}
}

func TestASaveThatIsBeingWrittenIsNotStoppedForItsCost(t *testing.T) {
	s := newHarness(t, 1)
	s.finish(1)
	s.Planned(&joblog.Plan{Commit: true})
	s.config.MaxCost = 1
	s.hasUsed(1, 1e9)
	s.Tick()
	s.expect("Plan, save")
}

func TestARanksFirstWorkerIsNoReplacementHoweverManyCoordinatorsCameBeforeIt(t *testing.T) {
	resumed := newHarness(t, 1)
	resumed.finish(1)
	resumed.save()
	barred := newEmptyHarness(t, 1).takeOver()
	barred.pass(ReconnectGrace+TickInterval, nil, nil)
	if err := barred.log.Apply(barred.knock(1)); err != nil { // It dies before it hears of that.
		t.Fatal(err)
	}
	for name, s := range map[string]harness{"after a resume": resumed.resume(), "after a takeover": barred} {
		s = s.takeOver()
		s.pass(ReconnectGrace+TickInterval, nil, nil)
		s.arrive(1, 0)
		if got := s.Report().Replacements; got != 0 || s.Connected() != 1 {
			t.Errorf("%s, %d workers are %d replacements", name, s.Connected(), got)
		}
	}
}

func TestAFirstWorkerThatComesAfterASaveAndATakeoverIsNoReplacement(t *testing.T) {
	s := newEmptyHarness(t, 3).needing(1)
	s.arrive(1, 0)
	s.arrive(2, 1)
	s.finish(1, 2)
	s.pass(startGrace+TickInterval, []Conn{1, 2}, nil)
	s.save()
	var late wire.Incarnation
	for takeovers := 1; takeovers <= 3; takeovers++ {
		s = s.takeOver()
		s.reconnect(1, 0, first(0))
		s.reconnect(2, 1, first(1))
		if late == 0 {
			s.pass(ReconnectGrace+TickInterval, []Conn{1, 2}, nil)
			s.arrive(3, 2)
			late = s.ranks[2].incarnation
		} else {
			s.reconnect(3, 2, late)
		}
		if s.Tick(); s.Report().Replacements != 0 || s.Connected() != 3 {
			t.Errorf("after %d takeovers, %d workers are %d replacements", takeovers, s.Connected(), s.Report().Replacements)
		}
	}
}

// This known issue is expected to fail. A standby has only the log and the survivors to go by.
func TestGapAStandbyCountsNothingOfWorkersThatWereLostBeforeTheyWereLogged(t *testing.T) {
	s := newHarness(t, 1)
	s.hasUsed(1, 100)
	s = s.takeOver()
	s.pass(ReconnectGrace+TickInterval, nil, nil)
	s.arrive(1, 0)
	if r := s.Report(); r.Replacements != 0 || r.WorkerSeconds != 0 {
		t.Error("this gap has closed, so take it off the known issues")
	}
}
