package machine

import (
	"cmp"
	"context"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/platform/launch"
	"lockstep/internal/proto/wire"
)

const resigned = "it resigned"

// wait lets time go by on a platform that brings no worker for rank 1, and
// returns how many launches that made and how the job or its coordinator ended.
func (s harness) wait(d time.Duration, atQuota bool, answer error) (launches int, reason string) {
	for end := s.now + d; s.now < end; {
		s.pass(TickInterval, []Conn{1}, nil)
		for len(s.Actions) > 0 {
			action := s.Actions[0]
			s.Actions = slices.Delete(s.Actions, 0, 1)
			switch a := action.(type) {
			case CheckQuota:
				s.QuotaChecked(a.Rank, atQuota)
			case Launch:
				launches++
				s.Launched(a.Rank, answer)
			case Resign:
				return launches, resigned
			case End:
				return launches, a.Failure.Reason
			}
		}
	}
	return launches, ""
}

func withVacancy(t *testing.T) harness {
	s := newHarness(t, 2)
	s.Closed(2, true)
	return s
}

func TestOnlyASuccessorIsToldThatItsRankLostAWorkerAndOnlyInThatRound(t *testing.T) {
	s := withVacancy(t)
	if s.arrive(3, 1); s.start(0).Replaced || !s.start(1).Replaced {
		t.Errorf("they are told %+v and %+v", s.start(0), s.start(1))
	}
	s.finish(1, 3)
	if s.save(); s.start(1).Replaced {
		t.Error("it is told so in the next round")
	}
}

func TestTheSlowestColdStartIsNotLaunchedTwice(t *testing.T) {
	if launches, _ := withVacancy(t).wait(4500*time.Millisecond, false, nil); launches != 1 {
		t.Errorf("%d launches", launches)
	}
}

func TestAJobWaitsForTheQuotaUntilItsTimeoutAndSaysSo(t *testing.T) {
	for name, answer := range map[string]error{"queued": nil, "throttled": launch.ErrThrottled} {
		s := withVacancy(t)
		if launches, reason := s.wait(19*time.Minute, true, answer); launches != 1 || reason != "" || s.Progress().Throttled != 1 {
			t.Errorf("%s: %d launches, %+v, ended for %q", name, launches, s.Progress(), reason)
		}
		if _, reason := s.wait(2*time.Minute, true, answer); !strings.Contains(reason, "quota") {
			t.Errorf("%s: ended for %q", name, reason)
		}
	}
}

func TestOnceAWorkerHasComeTheOthersAreLaunchedUntilTheTimeout(t *testing.T) {
	for _, s := range []harness{newEmptyHarness(t, 2), newHarness(t, 2).resume()} {
		s.Actions = nil
		s.arrive(1, 0)
		s.Launched(1, nil)
		s.ranks[0].deadline = time.Hour
		if launches, reason := s.wait(20*time.Minute-time.Second, false, nil); launches < 55 || launches > 70 || reason != "" {
			t.Errorf("%d launches, ended for %q", launches, reason)
		}
		if _, reason := s.wait(2*time.Second, false, nil); !strings.Contains(reason, "no worker came for rank 1") {
			t.Errorf("ended for %q", reason)
		}
	}
}

func TestAJobThatTheQuotaLeavesShortHoldsNoPlaceWhileItWaits(t *testing.T) {
	for name, answer := range map[string]error{"queued": nil, "throttled": launch.ErrThrottled} {
		for _, s := range []harness{newEmptyHarness(t, 2), newHarness(t, 2).resume()} {
			s.Actions = nil
			s.pass(TickInterval, nil, nil)
			s.arrive(1, 0)
			s.Launched(1, answer)
			if s.wait(10*time.Second, true, answer); !s.ranks[0].leaving {
				t.Errorf("%s: it keeps its worker", name)
			}
			s.Closed(1, true)
			if _, reason := s.wait(19*time.Minute, true, answer); reason != "" {
				t.Errorf("%s: ended early for %q", name, reason)
			}
			if _, reason := s.wait(time.Minute, true, answer); !strings.Contains(reason, "2 of 2 ranks") || !strings.Contains(reason, "quota") {
				t.Errorf("%s: ended for %q", name, reason)
			}
		}
	}
}

func TestAJobWaitsForItsFirstRosterWhileWorkersKeepComing(t *testing.T) {
	s := newEmptyHarness(t, 3)
	var conns []Conn
	for r := range wire.Rank(3) {
		s.pass(25*time.Second, conns, nil)
		conns = append(conns, Conn(r+1))
		s.arrive(conns[r], r)
	}
	s.expect("start 1.0 on 1, start 1.0 on 2, start 1.0 on 3")
}

func TestATakeoverDoesNotShortenTheWaitForTheQuota(t *testing.T) {
	s := newHarness(t, 2).takeOver()
	s.reconnect(1, 0, first(0))
	if _, reason := s.wait(10*time.Minute, true, launch.ErrThrottled); reason != "" {
		t.Errorf("ended for %q", reason)
	}
}

func TestAJobYieldsAgainIfOnlyAFinishedRankLacksAPlace(t *testing.T) {
	s := newHarness(t, 2)
	s.finish(2)
	s.yielder.hadEnough = false // as after a yield, from which only rank 0 has come back
	s.Closed(2, true)
	if s.wait(10*time.Second, true, launch.ErrThrottled); !s.ranks[0].leaving {
		t.Error("it keeps a worker that waits for the finished rank's sends")
	}
}

func TestAFreePlaceIsTakenAtOnce(t *testing.T) {
	s := withVacancy(t)
	s.wait(10*time.Minute, true, nil)
	if launches, _ := s.wait(time.Second, false, nil); launches != 1 || s.Progress().Throttled != 0 {
		t.Errorf("%d launches, %+v", launches, s.Progress())
	}
}

func TestSuccessorsThatDoNotComeAreLaunchedUntilTheTimeout(t *testing.T) {
	for want, answer := range map[string]error{"no worker came for rank 1": nil, "cannot launch a worker for rank 1": context.DeadlineExceeded} {
		s := withVacancy(t)
		s.ranks[0].deadline = time.Hour
		if launches, reason := s.wait(20*time.Minute, false, answer); launches < 60 || launches > 70 || reason != "" {
			t.Errorf("%d launches, ended for %q", launches, reason)
		}
		if _, reason := s.wait(time.Second, false, answer); !strings.Contains(reason, want) {
			t.Errorf("ended for %q", reason)
		}
	}
}

func TestALaunchThatIsDeniedOrHasNeverWorkedEndsTheJobAtOnce(t *testing.T) {
	if launches, reason := withVacancy(t).wait(time.Second, false, os.ErrPermission); launches != 1 || !strings.Contains(reason, "cannot launch") {
		t.Errorf("%d launches, ended for %q", launches, reason)
	}
	if _, reason := launchHarness(t, 1, 0).wait(time.Second, false, context.DeadlineExceeded); !strings.Contains(reason, "cannot launch") {
		t.Errorf("ended for %q", reason)
	}
}

func TestARankOutlivesTenDeathsThoughNineComeBeforeTheHello(t *testing.T) {
	s := withVacancy(t)
	if launches, reason := s.wait(92*time.Second, false, nil); launches != briskLaunches || reason != "" {
		t.Fatalf("%d launches, ended for %q", launches, reason)
	}
	s.arrive(3, 1)
	if s.ranks[1].incarnation == 0 {
		t.Error("the tenth launch did not get the rank")
	}
}

// lackingCoordinators each have one vacant rank.
func lackingCoordinators(t *testing.T) map[string]harness {
	alone, saved, other := newHarness(t, 1), newHarness(t, 1), withVacancy(t)
	alone.Closed(1, true)
	saved.finish(1)
	saved.save()
	other.ranks[0].deadline = time.Hour
	return map[string]harness{"with a worker": other, "that lost all": alone, "that has had none": saved.takeOver()}
}

func TestWorkersThatEachHoldTheQuotaAndNeverComeEndTheJobOrItsCoordinator(t *testing.T) {
	for name, s := range lackingCoordinators(t) {
		total, reason := 0, ""
		for reason == "" && s.now < time.Hour {
			held, first := s.wait(30*time.Second, true, nil)
			freed, second := s.wait(time.Second, false, nil)
			total, reason = total+held+freed, cmp.Or(first, second)
		}
		asItShould := strings.Contains(reason, "not saved within 20m") && s.now < 21*time.Minute && total <= 40 // one for each free place
		if name == "that lost all" {
			asItShould = reason == resigned && total == resignAfter
		}
		if !asItShould {
			t.Errorf("a coordinator %s: %d launches, ended at %v for %q", name, total, s.now, reason)
		}
	}
}

func TestAWaitForTheQuotaDoesNotFailAJobSooner(t *testing.T) {
	for full := 5 * time.Second; full <= 80*time.Second; full += 5 * time.Second {
		for name, s := range lackingCoordinators(t) {
			_, before := s.wait(full, false, nil)
			_, during := s.wait(10*time.Second, true, nil)
			_, after := s.wait(84*time.Second-full, false, nil)
			if reason := cmp.Or(before, during, after); reason != "" && reason != resigned {
				t.Errorf("a coordinator %s, at the quota from %v: ended for %q", name, full, reason)
			}
		}
	}
}

func TestACoordinatorThatLostAllAndGetsNoneResignsAfterAMinute(t *testing.T) {
	if launches, reason := lackingCoordinators(t)["that lost all"].wait(time.Minute+time.Second, false, nil); launches != resignAfter || reason != resigned {
		t.Errorf("%d launches, ended for %q", launches, reason)
	}
}

// afterEarlyResignation returns the successor of a coordinator that lost its only worker before
// any save, and resigned after a short wait for the quota, and how long that took.
func afterEarlyResignation(t *testing.T) (harness, time.Duration) {
	s := lackingCoordinators(t)["that lost all"]
	s.wait(50*time.Second, false, nil)
	s.wait(10*time.Second, true, nil)
	if _, reason := s.wait(time.Second, false, nil); reason != resigned {
		t.Fatalf("ended for %q", reason)
	}
	return s.takeOver(), s.now
}

func TestASuccessorBeforeTheFirstSaveKnowsThatTheRosterWasFull(t *testing.T) {
	s, _ := afterEarlyResignation(t)
	if _, reason := s.wait(10*time.Minute, true, launch.ErrThrottled); reason != "" {
		t.Errorf("at the quota: ended for %q", reason)
	}
	s, _ = afterEarlyResignation(t)
	if launches, reason := s.wait(21*time.Minute, false, nil); launches > 70 || !strings.Contains(reason, "check that workers can reach") {
		t.Errorf("with room: %d launches, ended for %q", launches, reason)
	}
}

func TestAResignationDoesNotShortenTheOutageThatAJobOutlasts(t *testing.T) {
	s, took := afterEarlyResignation(t)
	if _, reason := s.wait(20*time.Minute-took, false, nil); reason != "" {
		t.Errorf("ended for %q", reason)
	}
}

func TestFirstWorkersThatAreKnownToBeKilledDoNotUseUpTheWaitForTheFirst(t *testing.T) {
	s := launchHarness(t, 1, 0)
	for asked := 0; asked < 10; s.pass(TickInterval, nil, nil) {
		for ; len(s.Actions) > 0; s.Actions = s.Actions[1:] {
			switch a := s.Actions[0].(type) {
			case CheckQuota:
				s.QuotaChecked(a.Rank, false)
			case Launch:
				s.Launched(a.Rank, nil)
			case AskCrash:
				asked++
				s.Crashed(a.Worker.Rank, launch.KilledAtStart)
			case End:
				t.Fatalf("after %d deaths: %s", asked, a.Failure.Reason)
			}
		}
	}
	if _, reason := s.wait(rosterTimeout+time.Second, false, nil); !strings.Contains(reason, "no worker came for 1m") {
		t.Errorf("once they live and do not come, it ends for %q", reason)
	}
}

func TestFirstWorkersThatNeverComeAreLaunchedFourTimesAtMost(t *testing.T) {
	if launches, reason := newEmptyHarness(t, 1).wait(2*time.Minute, false, nil); launches > 4 || reason == "" {
		t.Errorf("%d launches, ended for %q", launches, reason)
	}
}

// withBackup has a backup on its way for rank 0, whose worker has vanished.
func withBackup(t *testing.T) harness {
	s := newHarness(t, 2)
	s.pass(time.Second, []Conn{2}, nil)
	s.expect("launched 0")
	return s
}

func TestABackupThatComesAfterTheVerdictTakesTheRank(t *testing.T) {
	s := withBackup(t)
	s.Launched(0, nil)
	s.pass(3*time.Second, []Conn{2}, nil)
	s.arrive(3, 0)
	s.expect("evicted 0, start 1.0 on 3")
}

func TestABackupThatComesTooSoonIsRejectedAndLaunchedAgain(t *testing.T) {
	s := withBackup(t)
	s.Launched(0, nil)
	s.arrive(3, 0)
	s.pass(2*time.Second, []Conn{2}, nil)
	s.arrive(4, 0)
	s.expect("rejected 0, evicted 0, launched 0, start 1.0 on 4")
}

func TestABackupThatIsThrottledIsNotWaitedFor(t *testing.T) {
	s := withBackup(t)
	s.Launched(0, launch.ErrThrottled)
	s.pass(2*time.Second, []Conn{2}, nil)
	s.expect("evicted 0, launched 0")
}

func TestABackupThatNeverComesIsLaunchedAgain(t *testing.T) {
	s := withBackup(t)
	s.Launched(0, nil)
	s.pass(firstArrivalGrace, []Conn{2}, nil)
	if !slices.ContainsFunc(s.Actions, func(a Action) bool { _, ok := a.(CheckQuota); return ok }) {
		t.Error("the coordinator is still waiting")
	}
}
