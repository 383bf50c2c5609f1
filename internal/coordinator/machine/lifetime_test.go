package machine

import (
	"strings"
	"testing"
	"time"

	"lockstep/internal/net/route"
	"lockstep/internal/proto/control"
	"lockstep/internal/proto/wire"
	"lockstep/store"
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
	if len(s.spares.waiting) != 1 || s.phase != running {
		t.Fatalf("%d spares in phase %v", len(s.spares.waiting), s.phase)
	}
	s.SetClock(s.now + time.Second/2)
	s.Closed(1, true)
	if len(s.spares.waiting) > 0 || s.ranks[0].active() {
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

const shortLife = 10 * time.Second

func withShortLives(t *testing.T, ranks int) harness {
	s := newEmptyHarness(t, ranks)
	s.config.Lifetime = shortLife
	return s
}

// liveOn lets time go by in which no worker finishes, and each is replaced at once. Those of rank 1 are killed at some age, unless that is zero.
func (s harness) liveOn(d time.Duration, contact func(wire.Rank) store.Contact, killedAt time.Duration) {
	for end := s.now + d; s.now < end && s.phase != over; s.pass(TickInterval, nil, nil) {
		s.Actions = nil
		if s.phase == writing {
			s.Planned(s.log.Plan)
			s.Appended(s.Actions[len(s.Actions)-1].(Append).Entry)
		}
		for r := range wire.Rank(len(s.ranks)) {
			switch h := &s.ranks[r]; {
			case h.incarnation == 0:
				s.arrive(Conn(s.now)+Conn(r)+1, r)
			case s.now >= h.deadline || h.leaving || r == 1 && killedAt > 0 && s.now >= h.arrivedAt+killedAt:
				s.Closed(h.conn, true)
			default:
				s.Message(h.conn, control.Up{Heartbeat: &control.Heartbeat{Registered: true, Store: contact(r)}})
			}
		}
		if s.now%time.Second == 0 {
			s.StorePolled(true, store.Contact{})
		}
	}
}

func TestOnlyALifeWithoutAFaultFailsARoundAsTooLong(t *testing.T) {
	for name, c := range map[string]struct {
		least    int
		store    [3]store.Contact
		killedAt time.Duration
		fails    bool
	}{
		"no fault":                           {fails: true},
		"all lack the store":                 {store: [3]store.Contact{unheard(0), unheard(0), unheard(0)}},
		"one hears nothing of it":            {store: [3]store.Contact{{Silent: true}}},
		"one keeps dying":                    {killedAt: shortLife / 10},
		"one dies now and then":              {killedAt: shortLife * 3 / 4},
		"one that is not needed keeps dying": {killedAt: shortLife / 10, least: 1, fails: true},
	} {
		s := withShortLives(t, 3)
		s.log.Plan.Least = c.least
		s.liveOn(10*shortLife, func(r wire.Rank) store.Contact { return c.store[r] }, c.killedAt)
		if s.log.Replans() != maxReplans || (s.phase == over) != c.fails || c.fails && !strings.Contains(s.ending(), "outlasted its workers") {
			t.Errorf("%s: it was planned again %d times, and ends with %q", name, s.log.Replans(), s.ending())
		}
	}
}
