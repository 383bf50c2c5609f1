package machine

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"lockstep/internal/joblog"
	"lockstep/internal/proto/control"
	"lockstep/internal/proto/wire"
)

func (s harness) leave(r wire.Rank, begun wire.Attempt) {
	c := s.ranks[r].conn
	s.Message(c, control.Up{Attempt: begun, Left: "it has its reason"})
	s.Closed(c, true)
}

func (s harness) reportOutage(r wire.Rank, attempt wire.Attempt, lost string) {
	s.Message(s.ranks[r].conn, control.Up{Attempt: attempt, Failure: &control.Failure{Recovery: control.Outage, Reason: "no answer", Lost: lost}})
}

func (s harness) pause(d time.Duration) {
	s.SetClock(s.now + d)
	s.Woke(d)
}

// recoverOnLambda answers as a platform does that takes every unexplained end for a crash, and fills the vacant ranks.
func (s harness) recoverOnLambda() {
	for range 3 { // A redo is written, and then the ranks are filled.
		for len(s.Actions) > 0 && s.ending() == "" {
			action := s.Actions[0]
			switch s.Actions = s.Actions[1:]; a := action.(type) {
			case AskCrash:
				if a.HungUp {
					s.Crashed(a.Worker.Rank, "crashed")
				}
			case Append:
				s.Appended(a.Entry)
			case Plan:
				s.Planned(&joblog.Plan{})
			}
		}
		for r := range wire.Rank(len(s.ranks)) {
			if s.ranks[r].incarnation == 0 && s.phase != over {
				s.issueLaunch(r)
				s.succeed(r)
			}
		}
	}
}

func TestNoScheduleOfOutagesAndPausesAddsAStrike(t *testing.T) {
	faults := []func(harness, wire.Rank){
		func(s harness, r wire.Rank) { s.leave(r, s.log.Attempt) },
		func(s harness, r wire.Rank) { s.leave(r, wire.Attempt{}) },
		func(s harness, r wire.Rank) { s.reportOutage(r, wire.Attempt{}, "") },
		func(s harness, r wire.Rank) { s.reportOutage(r, s.log.Attempt, "") },
		func(s harness, r wire.Rank) { s.reportOutage(r, s.log.Attempt, "file") },
		func(s harness, r wire.Rank) { s.pause(35 * time.Second); s.die(r) }, // Its last message is lost.
		func(s harness, _ wire.Rank) { s.pass(4*time.Second, s.connected()[1:], s.connected()) },
		func(s harness, _ wire.Rank) {
			s.passAs(control.Heartbeat{Store: unheard(0)}, time.Second, s.connected(), nil)
			for range cutOffPolls {
				s.StorePolled(true, answered(1))
			}
		},
		func(s harness, _ wire.Rank) {
			*s.Machine = *s.takeOver().Machine // Its workers are gone too.
		},
	}
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		s := newHarness(t, 2+random.IntN(4))
		s.config.Lifetime, s.config.Recovery = time.Hour, []RecoveryMode{Confined, RedoRound}[seed%2]
		s.passAs(control.Heartbeat{Registered: true, Store: answered(1)}, TickInterval, s.connected(), nil)
		s.saveWith(joblog.Plan{})
		s.Actions = nil
		for step := range 30 {
			fault := random.IntN(len(faults))
			faults[fault](s, wire.Rank(random.IntN(len(s.ranks))))
			s.recoverOnLambda()
			if s.phase != running || s.held != len(s.ranks) || s.setbacks.errors.most+s.setbacks.crashes.most > 0 {
				t.Fatalf("seed %d, step %d, fault %d: %d workers, %+v, and the end is %q", seed, step, fault, s.held, s.setbacks, s.ending())
			}
		}
	}
}

func TestAnEndThatNothingExplainsIsStillACrashAfterAPause(t *testing.T) {
	s := newHarness(t, 2)
	s.pause(10 * time.Second)
	s.pass(2*time.Second, s.connected(), nil)
	s.die(0)
	if s.recoverOnLambda(); s.setbacks.crashes.all != 1 {
		t.Errorf("it has counted %+v", s.setbacks)
	}
}

func TestARendezvousThatNoWorkerHasReachedEndsTheJob(t *testing.T) {
	s := newHarness(t, 3)
	for r := range wire.Rank(3) {
		s.reportOutage(r, wire.Attempt{}, "")
	}
	if !strings.Contains(s.ending(), "no answer") {
		t.Errorf("it ends with %q", s.ending())
	}
}

func TestAWorkerThatLeavesCostsOnlyAnAttemptThatItHasBegun(t *testing.T) {
	s := newHarness(t, 3)
	s.config.Recovery = RedoRound
	old := s.log.Attempt
	s.die(0)
	s.recoverOnLambda()
	s.Actions = nil
	s.leave(1, old)
	s.expect("evicted 1, launched 1")
	s.Message(3, control.Up{Attempt: s.log.Attempt, Left: "it has its reason"})
	s.expect("evicted 2, launched 2, redo")
}
