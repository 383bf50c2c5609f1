package machine

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/joblog"
	"lockstep/internal/proto/wire"
	"lockstep/internal/report"
)

// knock brings a new worker for a rank, and returns the entry that it has to wait for.
func (s harness) knock(c Conn) joblog.Entry {
	s.t.Helper()
	s.Machine.Hello(c, helloOf(0, s.ranks[0].ticket), Caller{Key: []byte("new")})
	a, ok := s.Actions[len(s.Actions)-1].(Append)
	if !ok {
		s.t.Fatal("the worker was answered before the log barred its predecessor")
	}
	return a.Entry
}

func TestAReplacedWorkerIsBarredThoughEverybodyWhoKnewHasDied(t *testing.T) {
	evicted := newHarness(t, 2)
	evicted.pass(3*time.Second, []Conn{2}, nil)
	passedOver := newHarness(t, 2).takeOver()
	passedOver.reconnect(2, 1, first(1))
	passedOver.pass(ReconnectGrace+TickInterval, []Conn{2}, nil)
	for _, s := range []harness{evicted, passedOver} {
		s.arrive(3, 0)
		s = s.takeOver()
		s.reconnect(1, 0, first(0))
		s.expect("rejected 0")
	}
}

func TestASuccessorWaitsForTheLogAndIsNotLaunchedAgainMeanwhile(t *testing.T) {
	s := newHarness(t, 2)
	s.Closed(1, true)
	s.Launched(0, nil)
	entry := s.knock(3)
	s.expect("evicted 0, launched 0, bar")
	s.pass(20*time.Second, []Conn{2}, nil)
	if slices.Contains(s.Actions, Action(CheckQuota{0})) {
		t.Error("another worker is to be launched")
	}
	s.Appended(entry)
	s.expect("start 1.0 on 3")
}

func TestASpareWaitsForTheLog(t *testing.T) {
	s := withSpare(t)
	s.Machine.Closed(1, true)
	entry := s.Actions[len(s.Actions)-1]
	s.expect("evicted 0, bar")
	s.Appended(entry.(Append).Entry)
	s.expect("start 1.0 on 3, launched -1")
}

func TestASuccessorThatLeavesWhileItWaitsGetsNoRank(t *testing.T) {
	s := newHarness(t, 2)
	s.Closed(1, true)
	entry := s.knock(3)
	s.Machine.Closed(3, false)
	s.Appended(entry)
	s.expect("evicted 0, launched 0, bar")
}

func TestASaveFollowsTheEntryThatIsBeingWritten(t *testing.T) {
	s := newHarness(t, 2)
	s.finish(1)
	s.Closed(1, true)
	entry := s.knock(3)
	s.finish(2)
	s.Planned(&joblog.Plan{})
	s.expect("evicted 0, launched 0, bar, Plan")
	s.Appended(entry)
	save := s.Actions[0].(Append).Entry
	s.Appended(save)
	s.expect("save, start 2.0 on 3, start 2.0 on 2")
}

func TestSuccessorsThatTireOfWaitingForTheLogDoNotFailTheJob(t *testing.T) {
	s := newHarness(t, 2)
	s.Machine.Closed(2, true)
	s.Machine.Tick()
	s.Launched(1, nil)
	s.Actions = nil // The entry is not written.
	for c := Conn(3); c < 3+2*briskLaunches; c++ {
		s.Machine.Hello(c, helloOf(1, s.ranks[1].ticket), Caller{Key: []byte("new")})
		s.Machine.Closed(c, false)
		if _, reason := s.wait(longestGrace, false, nil); reason != "" {
			t.Fatal(reason)
		}
	}
}

func TestATakeoverKeepsEachDeathAndReplacementOnce(t *testing.T) {
	for name, after := range map[string]func(s harness, successor wire.Incarnation) harness{
		"adopted before it was logged": func(s harness, successor wire.Incarnation) harness {
			s = s.takeOver()
			s.reconnect(1, 0, successor)
			return s
		},
		"adopted twice": func(s harness, successor wire.Incarnation) harness {
			for range 2 {
				s = s.takeOver()
				s.reconnect(1, 0, successor)
				s.reconnect(2, 1, first(1))
				s.Tick()
			}
			return s
		},
		"resumed": func(s harness, _ wire.Incarnation) harness {
			s.Tick()
			return s.resume()
		},
	} {
		s := newHarness(t, 2)
		s.Closed(1, true)
		s.arrive(3, 0)
		r := after(s, s.ranks[0].incarnation).Report()
		if r.Replacements != 1 || len(r.Incidents) != 2 || r.Incidents[0].Kind != report.Death {
			t.Errorf("%s: %+v", name, r.Incidents)
		}
	}
}

func TestWorkersThatWereLostWithTheirCoordinatorAreCountedAsReplaced(t *testing.T) {
	replace := func(s harness, want int) harness {
		t.Helper()
		s.pass(ReconnectGrace+TickInterval, []Conn{2}, nil)
		s.arrive(3, 0)
		if got := s.Report().Replacements; got != want {
			t.Errorf("it counts %d replacements, not %d", got, want)
		}
		return s
	}
	s := newHarness(t, 2)
	for admitted := 1; admitted <= 4; admitted++ {
		s.config.Admissions = []int{admitted, 1}
		if s = replace(s.takeOver(), admitted); admitted%2 == 0 {
			s.Tick() // The other replacements die before they are logged.
		}
	}

	// One that has lived is counted once.
	s = newHarness(t, 2)
	s.Closed(1, true)
	s.arrive(3, 0)
	successor := s.ranks[0].incarnation
	s.config.Admissions = []int{2, 1}
	s = s.takeOver()
	if s.reconnect(1, 0, successor); s.Report().Replacements != 1 {
		t.Errorf("it lists %+v", s.Report().Incidents)
	}

	// A standby has only a survivor's word that every rank had a worker.
	s = newHarness(t, 2).takeOver()
	s.reconnect(2, 1, first(1))
	replace(s, 1)

	s = newEmptyHarness(t, 2)
	s.config.Admissions = []int{0, 1}
	replace(s.takeOver(), 0)
}

func TestAHandoverIsCountedOnceWhetherOrNotItWasLogged(t *testing.T) {
	for _, logged := range []bool{false, true} {
		s := newHarness(t, 2)
		s.pass(40*time.Second, []Conn{1, 2}, nil)
		s.finish(1, 2)
		s.Actions = nil
		s.save()
		s.expect("save, retired 0, retired 1")
		if logged {
			s.Closed(1, true)
			s.Tick()
		}
		s.config.Retirements = []int{1, 1}
		if r := s.takeOver().Report(); r.Handovers != 2 {
			t.Errorf("logged %v: it lists %+v", logged, r.Incidents)
		}
	}
}
