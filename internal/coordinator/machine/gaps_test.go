package machine

import (
	"strings"
	"testing"
	"time"
)

// These tests show known issues of the README. Each fails once its bug is gone.

func TestGapAReplacedWorkerGetsItsRankBackIfTheLogHasLostItsBar(t *testing.T) {
	s := newHarness(t, 2)
	s.pass(3*time.Second, []Conn{2}, nil)
	s.arrive(3, 0)
	if len(s.log.Entries) < 2 || s.ranks[0].incarnation == first(0) {
		t.Fatal("the worker was not replaced")
	}
	s.log = newHarness(t, 2).log // Only the first entry is left.
	s = s.takeOver()
	if s.reconnect(1, 0, first(0)); s.ranks[0].incarnation != first(0) || s.ranks[0].conn != 1 {
		t.Error("this gap has closed, so take it off the known issues")
	}
}

func TestGapAJobFailsIfItsFirstWorkersDieOnAPlatformThatDoesNotSayWhy(t *testing.T) {
	if _, reason := newEmptyHarness(t, 1).wait(2*time.Minute, false, nil); !strings.Contains(reason, "no worker came") {
		t.Errorf("this gap has closed, so take it off the known issues: it ends with %q", reason)
	}
}

func TestGapAFrozenWorkerAtAFullQuotaStallsAJobThatNeedsEveryRank(t *testing.T) {
	s := newHarness(t, 2) // Only rank 0 is heard from.
	if _, reason := s.wait(s.config.Lifetime/2, true, nil); reason != "" || s.Progress().Throttled != 1 {
		t.Errorf("this gap has closed, so take it off the known issues: %+v, %q", s.Progress(), reason)
	}
}
