package coordinator

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/joblog"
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
	passedOver.pass(reconnectGrace+TickInterval, []Conn{2}, nil)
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
