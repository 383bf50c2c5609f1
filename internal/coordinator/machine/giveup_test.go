package machine

import (
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/joblog"
	"lockstep/internal/proto/control"
	"lockstep/internal/proto/wire"
)

// ending returns why the job has ended, if it has.
func (s harness) ending() string {
	for _, action := range s.Actions {
		if end, ok := action.(End); ok {
			return end.Failure.Reason
		}
	}
	return ""
}

func (s harness) connected() (conns []Conn) {
	for r := range s.ranks {
		conns = append(conns, s.ranks[r].conn)
	}
	return conns
}

func (s harness) succeed(r wire.Rank) { s.arrive(Conn(s.ranks[r].ticket), r) }

// saveWith has all ranks finish, and another round follow.
func (s harness) saveWith(next joblog.Plan) {
	s.finish(s.connected()...)
	s.Planned(&next)
	s.Appended(s.Actions[len(s.Actions)-1].(Append).Entry)
}

func (s harness) die(r wire.Rank) { s.Closed(s.ranks[r].conn, true) }

func (s harness) crash(r wire.Rank) {
	s.die(r)
	s.Crashed(r, "its own doing")
}

func (s harness) err(r wire.Rank) {
	s.Message(s.ranks[r].conn, control.Up{Attempt: s.log.Attempt, Failure: &control.Failure{Reason: "its own doing"}})
}

func TestDeathsEndAJobOnlyAtItsTimeoutAndAreNotReplacedInAFrenzy(t *testing.T) {
	s := newHarness(t, 2)
	s.ranks[0].deadline = time.Hour
	for s.ending() == "" && s.now < time.Hour {
		if slices.ContainsFunc(s.Actions, func(a Action) bool { _, ok := a.(Launch); return ok }) {
			s.succeed(1)
		}
		s.Actions = nil
		s.die(1)
		s.Crashed(1, "")
		s.pass(TickInterval, []Conn{1}, nil)
	}
	if deaths := s.ranks[1].deaths; s.now != 20*time.Minute+TickInterval || deaths < 200 || deaths > 300 || !strings.Contains(s.ending(), "rank 1 lost") {
		t.Errorf("after %v and %d deaths it ends with %q", s.now, deaths, s.ending())
	}
}

func TestThePlatformIsAskedAboutAWorkerThatWasLost(t *testing.T) {
	s := newHarness(t, 3)
	s.die(0)
	s.pass(8*time.Second, []Conn{3}, nil)
	for r, hungUp := range []bool{true, false} {
		if want := (AskCrash{FirstHolder(wire.Rank(r)), hungUp}); !slices.Contains(s.Actions, Action(want)) {
			t.Errorf("it has not asked %+v", want)
		}
	}
}

func TestTheSameWorkMayFailOrCrashOnlyThreeTimesWhicheverRankHasIt(t *testing.T) {
	for name, c := range map[string]struct {
		least int
		next  func(round int64) joblog.Plan // nil if no round is saved
		fails bool
	}{
		"in one round":             {0, nil, true},
		"once in each round":       {0, func(int64) joblog.Plan { return joblog.Plan{} }, false},
		"beside other work":        {1, func(n int64) joblog.Plan { return joblog.Plan{Least: 1, Done: n} }, false},
		"in rounds that do none":   {1, func(int64) joblog.Plan { return joblog.Plan{Least: 1} }, true},
		"in rounds that try again": {1, func(n int64) joblog.Plan { return joblog.Plan{Least: 1, Done: n, Retry: true} }, true},
	} {
		for _, strike := range []func(harness, wire.Rank){harness.err, harness.crash} {
			s, struck := newHarness(t, 8).needing(c.least), 0
			for r := wire.Rank(0); struck < 8; {
				struck++
				if strike(s, r); s.ending() != "" {
					break
				}
				if s.succeed(r); c.next != nil {
					r++
					s.saveWith(c.next(int64(r)))
				}
			}
			if c.fails != strings.Contains(s.ending(), "its own doing") || c.fails && struck != maxStrikes {
				t.Errorf("%s: after %d it ends with %q", name, struck, s.ending())
			}
		}
	}
}

func TestRoundsThatOnlyLeaveTheWorkOfTheDeadDoNotPutTheTimeoutOff(t *testing.T) {
	for _, rows := range []int64{0, 1} {
		s := newHarness(t, 2).needing(1)
		s.config.RoundTimeout = 10 * time.Second
		for round := int64(1); round < 20 && s.ending() == ""; round++ {
			s.die(1)
			s.launch(1)
			s.succeed(1)
			s.saveWith(joblog.Plan{Least: 1, Done: round * rows})
			s.pass(time.Second, s.connected(), nil)
		}
		if strings.Contains(s.ending(), "got any work done") != (rows == 0) || rows == 0 && s.takeOver().log.Advanced != 0 {
			t.Errorf("with %d rows a round, it ends at %v with %q", rows, s.now, s.ending())
		}
	}
}

func TestRanksThatAllLoseTheirUploadsEachGetTheirTries(t *testing.T) {
	s := newHarness(t, 4)
	for try := 1; try <= maxStrikes; try++ {
		for r := range wire.Rank(4) {
			s.Message(s.ranks[r].conn, control.Up{Attempt: s.log.Attempt, Failure: &control.Failure{Recovery: control.Replace, Lost: "file"}})
			s.arrive(Conn(10*try)+Conn(r), r)
		}
		if (s.phase == over) != (try == maxStrikes) {
			t.Fatalf("after %d tries it ends with %q", try, s.ending())
		}
	}
}

func TestAnUploadOfAnAttemptThatIsOverMayBeLost(t *testing.T) {
	s := newHarness(t, 3)
	over, lost := s.log.Attempt, &control.Failure{Recovery: control.Replace, Lost: "file"}
	s.onFailure(0, over, &control.Failure{Recovery: control.Redo})
	s.onFailure(1, over, lost)
	s.save()
	if s.onFailure(2, over, lost); s.held != 3 {
		t.Errorf("%d of 3 workers are left", s.held)
	}
}
