package machine

import (
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/proto/control"
	"lockstep/internal/proto/wire"
	"lockstep/store"
)

// A contact is how a process fares with the store in some second.
type contact func(second int64) store.Contact

func answered(second int64) store.Contact { return store.Contact{Answers: second} }
func idle(int64) store.Contact            { return store.Contact{Answers: 1} }
func refused(int64) store.Contact         { return store.Contact{Answers: 1, Failure: "503"} }
func unheard(int64) store.Contact {
	return store.Contact{Answers: 1, Failure: "silence", Unreached: true}
}
func neverHeard(int64) store.Contact { return store.Contact{Failure: "no such host", Unreached: true} }

func TestAnOutageCostsNoWorkerButWhoeverAloneIsCutOffIsReplaced(t *testing.T) {
	const minute, timeout = 62 * time.Second, 20 * time.Minute
	for name, c := range map[string]struct {
		own     contact
		workers []contact
		want    string
		by      time.Duration
		reason  string
	}{
		"all are refused":          {refused, []contact{refused, refused, refused}, "End", timeout, "503"},
		"one upload is refused":    {answered, []contact{idle, refused, answered}, "End", timeout, "503"},
		"it is silent":             {unheard, []contact{unheard, unheard, unheard}, "End", timeout, "silence"},
		"it is silent, one asks":   {idle, []contact{idle, unheard, idle}, "End", timeout, "silence"},
		"the inputs' is silent":    {answered, []contact{unheard, unheard, idle}, "End", timeout, "silence"},
		"a worker is cut off":      {answered, []contact{idle, unheard, idle}, "evicted 1, launched 1", minute, ""},
		"the coordinator is":       {unheard, []contact{answered, answered, answered}, "Resign", minute, ""},
		"workers never reached it": {answered, []contact{neverHeard, neverHeard, neverHeard}, "evicted 0, launched 0, evicted 1, launched 1, End", minute, "no such host"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newHarness(t, 3)
			s.config.Coordinators = []string{"this", "another"}
			asked := false
			for second := int64(1); s.phase != over && s.held == 3 && s.now < time.Hour; second++ {
				s.Actions = nil
				for range 4 {
					s.SetClock(s.now + time.Second/4)
					for r, worker := range c.workers {
						s.ranks[r].deadline = time.Hour
						s.Message(Conn(r+1), control.Up{Heartbeat: &control.Heartbeat{Store: worker(second)}})
					}
					s.Tick()
				}
				s.StorePolled(c.own(second).Answers == second, c.own(second))
				asked = asked || slices.ContainsFunc(s.Actions, func(a Action) bool { send, _ := a.(Send); return send.Message.TryStore })
			}
			if (s.now-c.by).Abs() > 3*time.Second || !strings.Contains(s.ending(), c.reason) || asked != c.own(0).Unreached {
				t.Errorf("after %v it ends with %q, and has asked for witnesses: %v", s.now, s.ending(), asked)
			}
			s.expect(c.want)
		})
	}
}

func TestFirstWorkersThatWaitForTheLogAreNotTakenForOnesThatCannotCome(t *testing.T) {
	s := newEmptyHarness(t, 1).takeOver()
	s.wait(2*ReconnectGrace, false, nil)
	for c := Conn(2); c < 20; c++ {
		s.Machine.Hello(c, helloOf(0, s.ranks[0].ticket), Caller{Key: []byte("new")})
		s.Machine.Closed(c, false)
		s.Actions = nil // The entry is not written.
		if _, reason := s.wait(10*time.Second, false, nil); reason != "" {
			t.Fatal(reason)
		}
	}
}

func TestWorkersWithoutTheMountEndAJobOnlyIfNoneHasItForAMinute(t *testing.T) {
	for _, otherHasIt := range []bool{true, false} {
		s := newHarness(t, 2)
		s.ranks[0].deadline = time.Hour
		for c := Conn(2); s.now < 2*time.Minute && s.phase != over; c++ {
			s.passAs(control.Heartbeat{Registered: true, HasMount: otherHasIt}, time.Second, []Conn{1, c}, nil)
			s.Message(c, control.Up{Failure: &control.Failure{Recovery: control.Move, Reason: "node7 lacks it"}})
			s.pass(arrivalGrace, []Conn{1}, nil)
			s.arrive(c+1, 1)
		}
		if s.now < time.Minute || (s.phase == over) == otherHasIt || !otherHasIt && !strings.Contains(s.ending(), "node7") {
			t.Errorf("another has it: %v; after %v it ends with %q", otherHasIt, s.now, s.ending())
		}
	}
}

func TestShortLivedWorkersThatNeverReachTheStoreEndTheJobInAMinuteToo(t *testing.T) {
	s := withShortLives(t, 3)
	s.liveOn(2*time.Minute, func(wire.Rank) store.Contact { return neverHeard(0) }, 0)
	if !strings.Contains(s.ending(), "no worker has reached the store") {
		t.Errorf("after %v it ends with %q", s.now, s.ending())
	}
}
