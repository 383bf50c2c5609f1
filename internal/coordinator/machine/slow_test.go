package machine

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"lockstep/internal/proto/control"
	"lockstep/internal/proto/wire"
	"lockstep/store"
)

// slowRound is a round of four ranks that sets ReplaceSlow.
type slowRound struct{ harness }

func newSlowRound(t *testing.T) slowRound {
	s := newEmptyHarness(t, 4)
	s.config.Lifetime, s.config.RoundTimeout = 24*time.Hour, 24*time.Hour
	for r := range wire.Rank(4) {
		s.arrive(Conn(r+1), r)
	}
	s.log.Plan.ReplaceSlow = true
	return slowRound{s}
}

// expect lets time pass, in which each rank works (w), works and produces rows (p), waits (.), is refused by the store (r) or has no links (x).
// It checks which ranks lose their workers, and after how many seconds. Successors come at once.
func (s slowRound) expect(seconds int, states, want string) {
	s.t.Helper()
	var got []string
	for began := s.now; s.now < began+time.Duration(seconds)*time.Second; {
		s.SetClock(s.now + TickInterval)
		for r, state := range states {
			heartbeat := &control.Heartbeat{Registered: state != 'x', Waiting: state == '.', RowsOut: s.ranks[r].heartbeat.RowsOut}
			if state == 'p' {
				heartbeat.RowsOut++
			} else if state == 'r' {
				heartbeat.Store.Failure = "503"
			}
			s.Message(s.ranks[r].conn, control.Up{Attempt: s.log.Attempt, Heartbeat: heartbeat})
		}
		s.Tick()
		for r := range wire.Rank(len(s.ranks)) {
			if s.ranks[r].incarnation == 0 {
				got = append(got, fmt.Sprintf("%d at %.0f", r, (s.now-began).Seconds()))
				s.arrive(Conn(s.now/TickInterval)*4+Conn(r), r)
			}
		}
		s.Actions = nil
	}
	if strings.Join(got, ", ") != want {
		s.t.Fatalf("by %v, with %s: replaced %q, not %q", s.now, states, got, want)
	}
}

func (s slowRound) nextRound() {
	for r := range s.ranks {
		s.finish(s.ranks[r].conn)
	}
	s.save()
	s.log.Plan.ReplaceSlow = true
}

func TestAWorkerIsReplacedOnceItHasTakenTwiceAsLongAsTheOthersAndThePatience(t *testing.T) {
	for states, want := range map[string]string{"..w.": "2 at 42", "w..w": "0 at 42, 3 at 42"} {
		s := newSlowRound(t)
		s.expect(30, "wwww", "")
		s.expect(50, states, want)
	}
}

func TestRanksThatHaveFinishedWaitForTheOthers(t *testing.T) {
	s := newSlowRound(t)
	s.finish(1, 2, 4)
	s.expect(20, "wwww", "2 at 12")
}

func TestNoWorkerIsReplacedForBeingSlowByDefault(t *testing.T) {
	s := newSlowRound(t)
	s.log.Plan.ReplaceSlow = false
	s.expect(600, "..w.", "")
}

func TestNobodyIsSlowIfMostWorkOrAllWaitOrOneHasNoLinks(t *testing.T) {
	for _, states := range []string{"wwww", "www.", "....", "..wx"} {
		newSlowRound(t).expect(600, states, "")
	}
}

func TestALagOutlastsItsRoundButALeadDoesNot(t *testing.T) {
	s := newSlowRound(t)
	s.expect(600, "wwww", "")
	for _, want := range []string{"", "", "2 at 3"} {
		s.nextRound()
		s.expect(1, "wwww", "")
		s.expect(6, "..w.", want)
	}
}

func TestHoldUpsThatAreShorterThanTheWorkDoNotAddUp(t *testing.T) {
	s := newSlowRound(t)
	for range 20 {
		s.expect(10, "..w.", "")
		s.expect(11, "wwww", "")
		s.nextRound()
	}
}

func TestASuccessorHasTimeToCatchUpAndMorePatience(t *testing.T) {
	newSlowRound(t).expect(400, "..w.", "2 at 12, 2 at 72, 2 at 337")
}

func TestAWorkerThatProducesMoreRowsThanTheOthersIsSparedUntilItStalls(t *testing.T) {
	s := newSlowRound(t)
	s.expect(5, "pppp", "")
	s.expect(100, "..p.", "")
	s.expect(200, "..w.", "2 at 131")

	s = newSlowRound(t)
	s.ranks[2].heartbeat.RowsOut = 10 // A few more are no excuse.
	s.expect(5, "pppp", "")
	s.expect(20, "..w.", "2 at 17")

	s = newSlowRound(t)
	s.ranks[0].heartbeat.RowsOut = 1e6
	s.expect(20, "..p.", "2 at 12")
}

func TestNeitherAnOutageOfTheStoreNorAPauseOfTheCoordinatorMakesAWorkerSlow(t *testing.T) {
	s := newSlowRound(t)
	s.StorePolled(false, store.Contact{Failure: "503"})
	s.expect(100, "..w.", "")
	s.StorePolled(false, store.Contact{}) // It has no other request.
	s.expect(100, "..w.", "")
	s.StorePolled(true, store.Contact{Answers: 1})
	s.expect(100, "..r.", "")
	s.expect(5, "..w.", "")
	s.SetClock(s.now + time.Minute)
	s.expect(10, "..w.", "")
}

func TestNoOtherIsSlowWhileAWorkerIsSilent(t *testing.T) {
	s := newSlowRound(t)
	for range 6 {
		s.expect(2, "..w", "")
		s.Message(4, control.Up{Attempt: s.log.Attempt, Heartbeat: &control.Heartbeat{Registered: true}})
	}
	s.expect(5, "..w.", "")
}

func TestAWorkersOwnSilencesCountAgainstIt(t *testing.T) {
	s := newSlowRound(t)
	for range 5 {
		s.Message(4, control.Up{Attempt: s.log.Attempt, Heartbeat: &control.Heartbeat{Registered: true}})
		s.expect(2, "...", "")
	}
	s.expect(3, "...w", "3 at 2")
}
