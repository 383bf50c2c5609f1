package coordinator

import (
	"testing"
	"time"

	"lockstep/internal/net/route"
	"lockstep/internal/proto/control"
)

func TestWorkersOfDifferentAgesComeIntoStepWhenAnEndOfLifeRedoesTheRound(t *testing.T) {
	s := newHarness(t, 2)
	s.config.Recovery, s.config.RoundTimeout, s.log.Plan.Takes = RedoRound, time.Hour, time.Second
	logRedo := func() {
		for _, action := range s.Actions {
			if a, ok := action.(Append); ok {
				s.Appended(a.Entry)
			}
		}
		s.Actions = nil
	}
	s.pass(30*time.Second, []Conn{1, 2}, nil)
	s.Closed(1, true)
	logRedo()
	s.arrive(3, 0)
	if s.ranks[1].leaving {
		t.Fatal("an ordinary death has cost a handover")
	}
	s.pass(30*time.Second-time.Second/2, []Conn{2, 3}, nil)
	s.Closed(2, true)
	logRedo()
	if !s.ranks[0].leaving {
		t.Fatal("a worker with half of its life left is to end the next attempt as well")
	}
	s.Closed(3, true)
	s.arrive(4, 0)
	s.arrive(5, 1)
	s.pass(time.Minute-time.Second/2, []Conn{4, 5}, nil)
	if s.replanning != tooLong {
		t.Error("the round is not planned again")
	}
}

func TestAnOldSpareDoesNotTakeARankWhenAnEndOfLifeRedoesTheRound(t *testing.T) {
	s := withSpare(t)
	s.config.Recovery, s.config.RoundTimeout = RedoRound, time.Hour
	// The first spare is renewed at half of its life.
	s.pass(40*time.Second, []Conn{1, 2}, nil)
	s.show(4, s.lastTicket())
	s.pass(19*time.Second, []Conn{1, 2}, nil)
	if len(s.spares) != 1 || s.phase != running {
		t.Fatalf("%d spares in phase %v", len(s.spares), s.phase)
	}
	s.SetClock(s.now + time.Second/2)
	s.Closed(1, true)
	if len(s.spares) > 0 || s.ranks[0].active() {
		t.Error("a spare that has used a third of its life is to end the next attempt")
	}
}

func TestALifeSpentInAnOutageIsNotHeldAgainstTheRound(t *testing.T) {
	for name, c := range map[string]struct {
		last    control.Heartbeat
		replans bool
	}{
		"no rendezvous":     {control.Heartbeat{}, false},
		"no routes":         {control.Heartbeat{Registered: true, Routes: route.Report{Missing: 1}}, false},
		"some routes":       {control.Heartbeat{Registered: true, Routes: route.Report{Missing: 1, Arrived: 1}}, true},
		"a route just lost": {control.Heartbeat{Registered: true, Meshed: true, Routes: route.Report{Missing: 1}}, true},
	} {
		s := newHarness(t, 2)
		for range 119 {
			s.SetClock(s.now + time.Second/2)
			s.Message(1, control.Up{Heartbeat: &c.last})
			s.Message(2, control.Up{Heartbeat: &c.last})
		}
		if s.replanIfTooLong(); (s.replanning == tooLong) != c.replans {
			t.Errorf("%s: the reason to plan again is %q", name, s.replanning)
		}
	}
}

func TestAWorkerThatHadItsRoutesUntilAPeerExpiredShowsThatTheRoundIsTooLong(t *testing.T) {
	s := newHarness(t, 2)
	for beat := range 119 {
		s.SetClock(s.now + time.Second/2)
		last := control.Heartbeat{Registered: true, Routes: route.Report{Missing: beat / 117}}
		s.Message(1, control.Up{Heartbeat: &last})
		s.Message(2, control.Up{Heartbeat: &last})
	}
	if s.replanIfTooLong(); s.replanning != tooLong {
		t.Errorf("the reason to plan again is %q", s.replanning)
	}
}
