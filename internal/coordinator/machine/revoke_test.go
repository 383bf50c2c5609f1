package machine

import (
	"fmt"
	"testing"
	"time"

	"lockstep/internal/joblog"
	"lockstep/internal/net/route"
	"lockstep/internal/proto/control"
	"lockstep/internal/proto/wire"
)

// first returns the incarnation with which a rank of a new harness begins.
func first(r wire.Rank) wire.Incarnation { return wire.NewIncarnation(1, uint32(r)+1) }

// takeOver returns the harness of the next coordinator, which has no workers yet.
func (s harness) takeOver() harness { return s.next(false) }

// resume is takeOver for the coordinator of a command that is run again.
func (s harness) resume() harness { return s.next(true) }

func (s harness) next(resumed bool) harness {
	s.t.Helper()
	takeover := &joblog.Takeover{Spec: s.log.Leader.Spec, Resumed: resumed}
	if err := s.log.Apply(joblog.Entry{Number: s.log.Next(), Takeover: takeover}); err != nil {
		s.t.Fatal(err)
	}
	config := s.config
	config.Takeover = !resumed
	return harness{New(config, s.log), s.t}
}

// reconnect brings a worker that has a certificate, and has seen a full roster.
func (s harness) reconnect(c Conn, r wire.Rank, i wire.Incarnation, revocations ...control.Revocation) {
	hello := helloOf(r, i, revocations...)
	hello.FullRoster = true
	s.comeBack(c, hello)
}

func (s harness) comeBack(c Conn, hello control.Hello) {
	s.Hello(c, hello, Caller{Key: fmt.Append(nil, hello.Incarnation), Certified: true})
}

// revocationsOn returns the revocations that have been sent on c.
func (s harness) revocationsOn(c Conn) (all []control.Revocation) {
	s.Machine.Tick() // The log has yet to get them.
	for _, action := range s.Actions {
		if send, ok := action.(Send); ok && send.To == c {
			all = append(all, send.Message.Revocations...)
		}
	}
	return all
}

func TestATicketIsGoodOnce(t *testing.T) {
	s := newHarness(t, 2)
	s.Closed(1, true)
	s.Hello(3, helloOf(0, first(0)), Caller{Key: []byte("1")})
	s.Hello(4, helloOf(0, first(0)), Caller{Key: []byte("a new key")})
	s.arrive(5, 0)
	s.expect("evicted 0, launched 0, rejected 0, rejected 0, start 1.0 on 5")
}

func TestATicketIsNoGoodAfterATakeover(t *testing.T) {
	s := newHarness(t, 1).takeOver()
	s.Hello(1, helloOf(0, first(0)), Caller{Key: []byte("a new key")})
	s.expect("rejected 0")
}

func TestAWorkerWhoseWelcomeWasLostIsWelcomedAgain(t *testing.T) {
	s := newHarness(t, 1)
	s.Hello(2, helloOf(0, first(0)), Caller{Key: []byte("1")})
	s.expect("start 1.0 on 2")
}

func TestALateWorkerOfAnEarlierLaunchFillsTheSameVacancy(t *testing.T) {
	s := newHarness(t, 2)
	s.Closed(1, true)
	ticket := s.ranks[0].ticket
	s.Launched(0, nil)
	s.pass(2*arrivalGrace+firstArrivalGrace, []Conn{2}, nil)
	s.QuotaChecked(0, false)
	s.Hello(3, helloOf(0, ticket), Caller{Key: []byte("3")})
	s.expect("evicted 0, launched 0, launched 0, start 1.0 on 3")
}

func TestARevocationOutlivesItsCoordinator(t *testing.T) {
	s := newHarness(t, 2)
	s.Closed(1, true)
	revocations := s.revocationsOn(2)
	s = s.takeOver()
	s.reconnect(1, 1, first(1), revocations...)
	s.reconnect(2, 0, first(0))
	s.expect("rejected 0")
}

func TestADeathDuringATakeoverRedoesTheRoundIfDeathsDo(t *testing.T) {
	s := newHarness(t, 2)
	s.config.Recovery = RedoRound
	s = s.takeOver()
	s.reconnect(1, 0, first(0))
	s.reconnect(2, 1, first(1))
	s.expect("start 1.0 on 1, start 1.0 on 2")

	s = s.takeOver()
	s.reconnect(1, 0, first(0))
	s.pass(ReconnectGrace+TickInterval, []Conn{1}, nil)
	s.arrive(2, 1)
	s.expect("launched 1, redo")
}

func TestAReplacedWorkerThatIsFirstAfterATakeoverLosesItsRankAndCheckpoint(t *testing.T) {
	for name, hangsUp := range map[string]bool{"it stays": false, "it hangs up": true} {
		t.Run(name, func(t *testing.T) {
			s := newHarness(t, 2)
			s.Closed(1, true)
			revocations := s.revocationsOn(2)
			s = s.takeOver()
			s.reconnect(1, 0, first(0))
			s.finish(1)
			if hangsUp {
				s.Closed(1, true)
			}
			s.reconnect(2, 1, first(1), revocations...)
			s.finish(2)
			s.arrive(3, 0)
			s.expect("evicted 0, launched 0, start 1.0 on 2, start 1.0 on 3")
		})
	}
}

func TestAReplacementCarriesTheRevocationOfItsPredecessor(t *testing.T) {
	s := newHarness(t, 1)
	s.Closed(1, true)
	s.Tick()
	s.arrive(2, 0)
	if got := s.revocationsOn(2); len(got) != 1 || got[0].Floor <= first(0) {
		t.Errorf("it was sent %+v", got)
	}
}

func TestAWorkerCarriesFewRevocationsAndEachHasManyBearers(t *testing.T) {
	const ranks, replaced = 400, 300
	s := newHarness(t, ranks)
	for r := range wire.Rank(replaced) {
		s.Closed(Conn(r+1), true)
		s.Tick()
		s.arrive(Conn(ranks+r+1), r)
	}
	bearers := map[wire.Rank]int{}
	for c := Conn(replaced + 1); c <= ranks+replaced; c++ {
		known := control.Revocations{}
		if known.Add(s.revocationsOn(c)); len(known) > 128 {
			t.Fatalf("the worker on connection %d carries %d", c, len(known))
		}
		for r := range known {
			bearers[r]++
		}
	}
	for r := range wire.Rank(replaced) {
		if bearers[r] < 64 {
			t.Fatalf("rank %d's has %d bearers", r, bearers[r])
		}
	}
}

func TestACoordinatorsOwnRevocationLeavesARankFinished(t *testing.T) {
	s := newHarness(t, 2)
	s.finish(1)
	s.Closed(1, true)
	s.Hello(3, helloOf(1, first(1), s.revocationsOn(2)...), Caller{Key: []byte("2"), Certified: true})
	s.finish(3)
	s.expect("evicted 0, launched 0, start 1.0 on 3, Plan")
}

func TestAClaimWithoutProofCostsOnlyItsMaker(t *testing.T) {
	s := newHarness(t, 2).takeOver()
	s.reconnect(1, 0, first(0))
	s.reconnect(2, 1, first(1))
	s.Actions = nil
	claim := route.Report{Unreachable: []wire.Peer{{Rank: 0, Incarnation: first(9)}}}
	for end := s.now + 13*time.Second; s.Connected() == 2 && s.now < end; {
		s.Message(1, control.Up{Heartbeat: &control.Heartbeat{Registered: true}})
		s.Message(2, control.Up{Heartbeat: &control.Heartbeat{Registered: true, Routes: claim}})
		s.pass(TickInterval, nil, nil)
	}
	s.expect("evicted 1, launched 1")
}

func TestNoWorkerFromBeforeAResumeIsAdopted(t *testing.T) {
	for name, next := range map[string]func(harness) harness{
		"by the coordinator that resumes": harness.resume,
		"by its successor":                func(s harness) harness { return s.resume().takeOver() },
	} {
		t.Run(name, func(t *testing.T) {
			s := newHarness(t, 1)
			s.Closed(1, true)
			s = next(s)
			s.Actions = nil
			s.reconnect(1, 0, first(0))
			s.finish(1)
			s.expect("rejected 0")
		})
	}
}

// A worker takes frames from any incarnation of a rank whose holder it has not been told.
func TestAResumedRoundOpensOnlyOnceEveryEarlierWorkerIsFenced(t *testing.T) {
	s := newHarness(t, 2).resume()
	s.arrive(1, 0)
	s.expect("launched 0, launched 1")
	s.arrive(2, 1)
	s.expect("start 1.0 on 1, start 1.0 on 2")
}

func TestNoWorkerIsAdoptedWhoseAttemptWasOpenedInAnotherLog(t *testing.T) {
	savedBy := func(nonce string) harness {
		s := newHarness(t, 1)
		s.log.Leader.Nonce = nonce
		s.finish(1)
		s.save()
		return s
	}
	start := savedBy("frozen").start(0)
	hello := helloOf(0, first(0))
	hello.Attempt, hello.Opener = start.Attempt, start.Opener
	for nonce, want := range map[string]int{"frozen": 1, "restored": 0} {
		s := savedBy(nonce).takeOver()
		if s.Hello(1, hello, Caller{Certified: true}); s.held != want {
			t.Errorf("the %s log's coordinator has adopted %d workers", nonce, s.held)
		}
	}
}
