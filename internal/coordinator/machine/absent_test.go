package machine

import (
	"errors"
	"slices"
	"testing"
	"time"

	"lockstep/internal/platform/launch"
	"lockstep/internal/proto/control"
	"lockstep/internal/proto/wire"
)

func (s harness) needing(least int) harness {
	s.config.Elastic, s.log.Plan.Least = true, least
	return s
}

func TestARankIsClosedIfNoSuccessorComesSoon(t *testing.T) {
	s := newHarness(t, 3).needing(2)
	s.finish(1, 2)
	s.Closed(3, true)
	s.pass(successorGrace-TickInterval, []Conn{1, 2}, nil)
	s.expect("evicted 2, launched 2")
	s.pass(TickInterval, []Conn{1, 2}, nil)
	s.expect("Plan")
	if c := s.saving.Checkpoints[2]; !c.Closed || c.Incarnation <= first(2) || !slices.Equal(s.absentRanks(), []wire.Rank{2}) {
		t.Errorf("its checkpoint is %+v, and %v are absent", c, s.absentRanks())
	}
}

func TestARankIsClosedIfItsFirstWorkerIsSlowToStartAndWorksOnceThatComes(t *testing.T) {
	s, conns := newEmptyHarness(t, 3).needing(1), []Conn{1, 2}
	s.arrive(1, 0)
	s.pass(time.Second, conns[:1], nil)
	s.arrive(2, 1)
	s.finish(conns...)
	s.Actions = nil
	s.pass(startGrace, conns, nil)
	s.expect("")
	s.pass(TickInterval, conns, nil)
	if s.saving == nil || !s.saving.Checkpoints[2].Closed {
		t.Fatalf("%v after the last worker came, the save is %+v", startGrace+TickInterval, s.saving)
	}
	s.save()
	s.Actions = nil
	s.arrive(3, 2)
	s.expect("start 2.0 on 3")
}

func TestNoRankIsClosedUnlessEnoughHaveFinished(t *testing.T) {
	for _, least := range []int{0, 3} {
		s := newHarness(t, 3).needing(least)
		s.finish(1, 2)
		s.Closed(3, true)
		s.pass(30*time.Second, []Conn{1, 2}, nil)
		s.expect("evicted 2, launched 2")
	}
}

func TestNoRankIsClosedBeforeTheLogBarsItsWorker(t *testing.T) {
	s := newHarness(t, 2).needing(1)
	s.Machine.Closed(2, true)
	s.SetClock(2 * successorGrace)
	s.finish(1)
	s.Machine.Tick()
	bar := slices.Clone(s.Actions)
	s.expect("evicted 1, launched 1, bar")
	s.Actions = bar
	s.storeFloors()
	s.Tick()
	s.expect("evicted 1, launched 1, Plan")
}

func TestATakeoverGoesOnWithoutARankAndFencesItsWorker(t *testing.T) {
	s := newHarness(t, 2).needing(1).takeOver()
	s.reconnect(1, 0, first(0))
	if s.wait(ReconnectGrace, true, launch.ErrThrottled); s.phase != gathering {
		t.Fatal("the survivors were not waited for")
	}
	if s.wait(time.Second, true, launch.ErrThrottled); s.phase != running || s.roster()[1] <= first(1) || s.log.Floor(1) <= first(1) {
		t.Fatalf("in phase %d, the roster is %v", s.phase, s.roster())
	}
	s.reconnect(2, 1, first(1))
	s.expect("rejected 1")
}

func TestASilentWorkerIsGivenUpSoonerIfItAloneHoldsTheRoundUp(t *testing.T) {
	for name, c := range map[string]struct {
		least    int
		finished []Conn
		evicted  bool
	}{
		"alone":               {1, []Conn{1, 2}, true},
		"while another works": {1, []Conn{1}, false},
		"if it is needed":     {0, []Conn{1, 2}, false},
	} {
		s := newHarness(t, 3).needing(c.least)
		s.finish(c.finished...)
		if s.pass(1400*time.Millisecond, []Conn{1, 2}, nil); s.held != 3 || !s.missing.Has(2) || s.missing.Has(1) {
			t.Errorf("%s: %d ranks are held, and %b are missing", name, s.held, s.missing)
		}
		if s.pass(200*time.Millisecond, []Conn{1, 2}, nil); (s.held == 2) != c.evicted {
			t.Errorf("%s: %d ranks are held", name, s.held)
		}
	}
}

func TestAnAbsentRankIsLaunchedForGentlyAndWorksOnceAWorkerComes(t *testing.T) {
	for _, answer := range []error{nil, errors.New("the platform is down")} {
		s := withVacancy(t).needing(1)
		s.ranks[0].deadline = time.Hour
		if launches, reason := s.wait(10*time.Minute, false, answer); launches < 20 || launches > 40 || reason != "" {
			t.Errorf("%d launches, ended for %q", launches, reason)
		}
		s.arrive(3, 1)
		s.expect("start 1.0 on 3")
	}
}

func TestAWorkerFromTheQueueTakesARankThatHasHandedOver(t *testing.T) {
	s := newHarness(t, 2).needing(1)
	s.Closed(2, true)
	s.wait(time.Minute/2, true, nil)
	s.handOver(func(holder) bool { return true })
	s.Closed(1, true)
	if s.arrive(3, 1); s.ranks[0].conn != 3 {
		t.Error("the rank that has work is left vacant")
	}
}

func TestARestEndsOnceNoRankThatIsNeededWorks(t *testing.T) {
	s := newHarness(t, 3).needing(1)
	isTold := func() bool {
		s.Tick()
		s.Tick()
		return s.ranks[0].toldRested == s.log.Attempt
	}
	s.Message(1, control.Up{Attempt: s.log.Attempt, Heartbeat: &control.Heartbeat{Rested: true}})
	if s.finish(2); isTold() || s.ranks[2].toldUnfinished != 1 {
		t.Error("rank 2 is not taken for the one that still works")
	}
	if s.Closed(3, true); !isTold() {
		t.Error("the rest waits for an absent rank")
	}
}

func TestTheRanksOfAnElasticProgramHearWhenAnEighthHaveFinished(t *testing.T) {
	s := newHarness(t, 16).needing(1)
	for conn, want := range []int{0, 14, 13} {
		s.finish(Conn(conn + 1))
		s.Tick()
		if s.Tick(); s.ranks[5].toldUnfinished != want {
			t.Errorf("it is told of %d unfinished ranks, and not %d", s.ranks[5].toldUnfinished, want)
		}
	}
}

func TestOnlyTheRowsOfRanksThatAreDoneAreAMeasureForTheRest(t *testing.T) {
	s := newHarness(t, 4).needing(1)
	for i, h := range []control.Heartbeat{{Rested: true, Rows: 7, RowsOut: 2}, {Rested: true, Rows: 5, RowsOut: 3}, {Rows: 100, RowsOut: 100}} {
		s.Message(Conn(i+1), control.Up{Attempt: s.log.Attempt, Heartbeat: &h})
	}
	if got := s.tally().mostDone; got != (control.RowCounts{Rows: 7, RowsOut: 3}) {
		t.Errorf("the most done is %+v", got)
	}
}

func TestARankThatHasRestedHearsWhenItIsTheLastToFinish(t *testing.T) {
	s := newHarness(t, 3).needing(1)
	s.Message(1, control.Up{Attempt: s.log.Attempt, Heartbeat: &control.Heartbeat{Rested: true}})
	for want, other := range []Conn{2, 3} {
		s.finish(other)
		s.Tick()
		if s.Tick(); s.ranks[0].toldUnfinished != want {
			t.Errorf("it is told of %d unfinished ranks, and not %d", s.ranks[0].toldUnfinished, want)
		}
	}
}

func TestAWorkerIsBehindOnlyIfMostOthersCameBeforeIt(t *testing.T) {
	for lost, behind := range map[int]time.Duration{1: time.Second, 3: 0} {
		s, conns := newHarness(t, 3).needing(3), []Conn{1, 2, 3}
		for _, c := range conns[:lost] {
			s.Closed(c, true)
		}
		s.pass(time.Second, conns[lost:], nil)
		for r := range wire.Rank(lost) {
			if s.arrive(Conn(4+r), r); s.start(r).Age != behind {
				t.Errorf("of %d new workers, rank %d's is %v behind", lost, r, s.start(r).Age)
			}
		}
	}
}

func TestASilentWorkerIsGivenUpSoonerOnceManyHaveDied(t *testing.T) {
	for name, c := range map[string]struct {
		deaths  int
		ago     time.Duration
		evicted bool
	}{"many": {3, 0, true}, "a few": {2, 0, false}, "long ago": {3, time.Minute, false}} {
		s, others := newHarness(t, 6).needing(1), []Conn{1, 2}
		for conn := Conn(4); conn <= 6; conn++ {
			if int(conn) < 4+c.deaths {
				s.Closed(conn, true)
			} else {
				others = append(others, conn)
			}
		}
		s.pass(c.ago, append([]Conn{3}, others...), nil)
		if s.pass(1700*time.Millisecond, others, nil); (s.ranks[2].incarnation == 0) != c.evicted {
			t.Errorf("%s: its rank is held by %d", name, s.ranks[2].incarnation)
		}
	}
}
