package machine

import (
	"fmt"
	"testing"

	"lockstep/internal/joblog"
	"lockstep/internal/proto/control"
	"lockstep/internal/proto/wire"
)

// reach has the worker on c report a milestone in an attempt. Its state's key is c.
func (s harness) reach(c Conn, attempt wire.Attempt, name string) {
	m := &control.Milestone{Name: name, State: joblog.Blob{Key: fmt.Sprint(c)}}
	s.Message(c, control.Up{Attempt: attempt, Heartbeat: &control.Heartbeat{Milestone: m}})
}

// replace gives a rank a new worker on c, and returns the key of the state that it may begin at, if any.
func (s harness) replace(r wire.Rank, c Conn) string {
	s.Closed(s.ranks[r].conn, true)
	s.Actions = nil
	s.arrive(c, r)
	for _, action := range s.Actions {
		if a, ok := action.(Send); ok && a.To == c && a.Message.Start != nil {
			if m := a.Message.Start.Milestone; m != nil {
				return m.State.Key
			}
			return ""
		}
	}
	s.t.Fatal("the replacement was not started")
	return ""
}

func TestAReplacementBeginsAtAMilestoneOnlyIfAllRanksAreThereInThisAttempt(t *testing.T) {
	for name, c := range map[string]struct {
		then func(s harness, now wire.Attempt)
		want string
	}{
		"all are there":      {func(s harness, now wire.Attempt) { s.reach(2, now, "built") }, "1"},
		"one is not":         {func(harness, wire.Attempt) {}, ""},
		"one is at another":  {func(s harness, now wire.Attempt) { s.reach(2, now, "sorted") }, ""},
		"in another attempt": {func(s harness, now wire.Attempt) { s.reach(2, wire.Attempt{Round: now.Round, Number: 1}, "built") }, ""},
		"in the round before": {func(s harness, now wire.Attempt) {
			s.reach(2, now, "built")
			s.finish(1, 2)
			s.save()
		}, ""},
		"its last worker resumed too": {func(s harness, now wire.Attempt) {
			s.reach(2, now, "built")
			s.replace(0, 3)
		}, "1"},
		"its last worker began before": {func(s harness, now wire.Attempt) {
			s.replace(0, 3)
			s.reach(2, now, "built")
		}, ""},
		"another's worker has resumed": {func(s harness, now wire.Attempt) {
			s.reach(2, now, "built")
			s.replace(1, 3)
		}, "1"},
	} {
		s := newHarness(t, 2)
		s.reach(1, s.log.Attempt, "built")
		c.then(s, s.log.Attempt)
		if got := s.replace(0, 9); got != c.want {
			t.Errorf("%s: it begins at %q, not %q", name, got, c.want)
		}
	}
}
