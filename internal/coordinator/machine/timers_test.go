package machine

import (
	"context"
	"strings"
	"testing"
	"time"
)

func TestAPlatformThatAcceptsNoLaunchIsBlamedAndNotTheWorkers(t *testing.T) {
	for accepted, want := range map[bool]string{false: "this machine can reach host:1", true: "workers can reach"} {
		s := newEmptyHarness(t, 1)
		s.config.Platform.Endpoints = []string{"host:1"}
		if accepted {
			s.Launched(0, nil)
		}
		s.SetClock(rosterTimeout + time.Second)
		s.Tick()
		if end, ok := s.Actions[len(s.Actions)-1].(End); !ok || !strings.Contains(end.Failure.Reason, want) {
			t.Errorf("with a launch accepted: %v, the job ends with %v", accepted, end.Failure)
		}
	}
}

func TestAPauseIsNoPartOfTheWaitForTheFirstWorker(t *testing.T) {
	s := newEmptyHarness(t, 1)
	s.SetClock(2 * rosterTimeout)
	s.Woke(2 * rosterTimeout)
	s.Launched(0, context.DeadlineExceeded)
	if _, reason := s.wait(rosterTimeout-time.Second, false, nil); reason != "" {
		t.Errorf("ended early for %q", reason)
	}
	if _, reason := s.wait(2*time.Second, false, nil); !strings.Contains(reason, "no worker came") {
		t.Errorf("ended for %q", reason)
	}
}

func TestAPauseIsNoPartOfARoundsTimeout(t *testing.T) {
	s := newHarness(t, 1)
	timeout := s.config.RoundTimeout
	failsAfter := func(more time.Duration) bool {
		s.SetClock(s.now + more)
		return s.enforceDeadline()
	}
	pause := func() {
		s.SetClock(s.now + 2*timeout)
		s.Woke(2 * timeout)
	}
	pause()
	if pause(); failsAfter(timeout / 2) {
		t.Fatal("it fails as it wakes")
	}
	s.log.Advanced = s.now
	if pause(); failsAfter(timeout/2) || !failsAfter(timeout) {
		t.Error("the next round does not get its own timeout")
	}
}
