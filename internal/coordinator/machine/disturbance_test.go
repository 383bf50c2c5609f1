package machine

import (
	"strings"
	"testing"
	"time"

	"lockstep/internal/joblog"
	"lockstep/internal/proto/control"
	"lockstep/internal/proto/wire"
	"lockstep/store"
)

func TestTheProgramIsToldOfFaultsThatCostARankMuchOfARound(t *testing.T) {
	outage := func(d time.Duration) func(harness) {
		return func(s harness) {
			s.passAs(control.Heartbeat{Registered: true, Store: store.Contact{Silent: true}}, d, s.connected(), nil)
		}
	}
	for name, c := range map[string]struct {
		fault     func(harness)
		disturbed bool
	}{
		"none":           {func(harness) {}, false},
		"a short outage": {outage(time.Second / 2), false},
		"an outage":      {outage(3 * time.Second), true},
		"no rendezvous":  {func(s harness) { s.passAs(control.Heartbeat{}, 3*time.Second, s.connected(), nil) }, true},
		"a death":        {func(s harness) { s.die(1); s.succeed(1) }, true},
		"a pause":        {func(s harness) { s.pause(3 * time.Second) }, true},
		"a takeover": {func(s harness) {
			*s.Machine = *s.takeOver().Machine
			s.reconnect(1, 0, first(0))
			s.reconnect(2, 1, first(1))
		}, true},
	} {
		s := newHarness(t, 2)
		s.pass(10*time.Second, s.connected(), nil)
		c.fault(s)
		for round, want := range []bool{c.disturbed, false} {
			s.pass(time.Second, s.connected(), nil)
			s.finish(s.connected()...)
			if got := s.Actions[len(s.Actions)-1].(Plan).Disturbed; got != want {
				t.Errorf("%s: round %d is disturbed: %v", name, round+1, got)
			}
			s.save()
		}
	}
}

func TestLivesThatAreSpentInAnOutageLeaveARoundAllItsTries(t *testing.T) {
	s := withShortLives(t, 3)
	s.liveOn(6*shortLife, func(wire.Rank) store.Contact { return store.Contact{Silent: true} }, 0)
	if s.log.Replans() != maxReplans || s.log.DisturbedReplans() != maxReplans || s.phase == over {
		t.Fatalf("%d of %d new plans were for faults", s.log.DisturbedReplans(), s.log.Replans())
	}
	s.liveOn(10*shortLife, func(wire.Rank) store.Contact { return store.Contact{} }, 0)
	if s.log.Replans() != 2*maxReplans || !strings.Contains(s.ending(), "outlasted its workers") {
		t.Errorf("after %d new plans it ends with %q", s.log.Replans(), s.ending())
	}
}

func TestAProgramsOwnWordSaysWhetherARoundWasProgress(t *testing.T) {
	for _, stalled := range []bool{false, true} {
		s := newHarness(t, 2).needing(1)
		if !stalled {
			s.die(1)
			s.succeed(1)
		}
		if s.saveWith(joblog.Plan{Least: 1, Stalled: &stalled}); s.log.Saved.Stalled != stalled {
			t.Errorf("the plan says %v, and the log does not", stalled)
		}
	}
}
