package coordinator

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"lockstep/internal/coordinator/machine"
	"lockstep/internal/joblog"
	"lockstep/internal/limits"
	"lockstep/internal/location"
	"lockstep/internal/proto/control"
	"lockstep/internal/proto/wire"
	"lockstep/store"
)

// harness gives a machine its inputs, for tests of what the driver does with its actions. Rank r's worker is on Conn r+1.
type harness struct {
	*machine.Machine
	log *joblog.History
	now time.Duration
}

// newHarness returns a machine whose first round is open.
func newHarness(t *testing.T, ranks int, c Config) *harness {
	c.Settings = control.Settings{Ranks: ranks, Limits: limits.Limits{Lifetime: time.Minute}}
	s := &harness{log: &joblog.History{}}
	if err := s.log.Apply(joblog.Entry{Number: 1, Takeover: &joblog.Takeover{Spec: joblog.Spec{Ranks: ranks}}, Next: &joblog.Plan{}}); err != nil {
		t.Fatal(err)
	}
	s.Machine = machine.New(c.ForMachine(), s.log)
	for r := range wire.Rank(ranks) {
		s.hello(machine.Conn(r+1), machine.FirstHolder(r), false)
	}
	s.Actions = nil
	return s
}

func (s *harness) hello(c machine.Conn, ticket wire.Peer, certified bool) {
	s.Hello(c, control.Hello{Ticket: control.Ticket{Peer: ticket}, Version: wire.Version}, machine.Caller{Key: fmt.Append(nil, c), Certified: certified})
}

func (s *harness) finish(conns ...machine.Conn) {
	for _, c := range conns {
		s.Message(c, control.Up{Attempt: s.log.Attempt, Done: &joblog.Checkpoint{}})
	}
}

// pass lets time go by, in which some workers speak.
func (s *harness) pass(d time.Duration, speaking ...machine.Conn) {
	for end := s.now + d; s.now < end; s.Tick() {
		s.now += machine.TickInterval
		s.SetClock(s.now)
		for _, c := range speaking {
			s.Message(c, control.Up{Heartbeat: &control.Heartbeat{Registered: true}})
		}
	}
}

// last returns the machine's last action of a type.
func last[A any](s *harness) (_ A, found bool) {
	for _, action := range slices.Backward(s.Actions) {
		if a, ok := action.(A); ok {
			return a, true
		}
	}
	return *new(A), false
}

// appendThrough has a driver write the pending entry to a store, until that is done or the job has ended.
func (s *harness) appendThrough(t *testing.T, out store.Store) *driver {
	d := s.beginAppend(t, out)
	for d.appending {
		if _, ended := last[machine.End](s); ended {
			break
		}
		(<-d.calls)()
	}
	return d
}

func (s *harness) beginAppend(t *testing.T, out store.Store) *driver {
	entry, found := last[machine.Append](s)
	if !found {
		t.Fatalf("no entry is to be written: %+v", s.Actions)
	}
	d := &driver{machine: s.Machine, log: s.log, owner: &location.Owner{Store: out}, calls: make(chan func(), 1)}
	d.perform(t.Context(), entry)
	return d
}

// refusingStore fails so many writes, each as after a minute of tries.
type refusingStore struct {
	store.Store
	err      error
	refusals int
}

func (s *refusingStore) Create(context.Context, string, []byte) error {
	if s.refusals--; s.refusals >= 0 {
		return s.err
	}
	return nil
}

// Get finds an object under every key, so that no entry seems to be gone.
func (s *refusingStore) Get(context.Context, string) ([]byte, error) { return nil, nil }

func TestAnEntryWaitsForAStoreThatIsDown(t *testing.T) {
	died := func(s *harness) { s.Closed(1, true) }
	failed := func(s *harness) { s.Message(1, control.Up{Failure: &control.Failure{}}) }
	saved := func(s *harness) {
		s.finish(1, 2)
		s.Planned(&joblog.Plan{})
	}
	diedLast := func(s *harness) { // Its entry is being written when the round is over.
		s.finish(1)
		s.Closed(1, true)
		s.Tick()
		s.finish(2)
	}
	for i, c := range []struct {
		cause    func(*harness)
		err      error
		refusals int
		written  bool
	}{
		{died, store.ErrUnavailable, 10, true},
		{died, &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}, 10, true},
		{died, syscall.ENOSPC, 10, true},
		{died, store.ErrSilent, 10, true},
		{failed, store.ErrUnavailable, 10, true},
		{saved, store.ErrUnavailable, 10, true},
		{saved, store.ErrSilent, 10, true},
		{diedLast, store.ErrUnavailable, 10, true},
		{failed, syscall.ENOSPC, 1, false},
		{saved, syscall.ENOSPC, 1, false},
		{diedLast, syscall.ENOSPC, 1, false},
		{died, syscall.EACCES, 1, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := newHarness(t, 2, Config{})
			c.cause(s)
			s.Tick()
			s.appendThrough(t, &refusingStore{err: c.err, refusals: c.refusals})
			if written := len(s.log.Entries) > 1; written != c.written {
				t.Errorf("case %d: written is %v", i, written)
			}
		})
	}
}

func TestARoundThatTimesOutBehindAnEntrySaysWhatTheStoreSaid(t *testing.T) {
	const timeout = 10 * time.Second
	s := newHarness(t, 2, Config{RoundTimeout: timeout})
	s.Closed(2, true)
	s.Tick()
	(<-s.beginAppend(t, &refusingStore{err: syscall.ENOSPC, refusals: 1}).calls)()
	s.pass(timeout*3/2, 1)
	end, ended := last[machine.End](s)
	if !ended {
		t.Fatal("the job goes on")
	}
	if reason := end.Failure.Reason; !strings.Contains(reason, "the store has not taken the log's next entry: no space left") {
		t.Errorf("the job ends with %q", reason)
	}
}

func TestARedoForWorkersThatEndedWaitsForTheStoreAsTheirEntryWould(t *testing.T) {
	outlasted := func(s *harness) {
		s.pass(time.Minute-time.Second/2, 1, 2)
		s.Planned(&joblog.Plan{})
	}
	died := func(s *harness) { s.Closed(1, true) }
	for name, c := range map[string]struct {
		cause    func(*harness)
		recovery machine.RecoveryMode
	}{"outlasted": {outlasted, machine.Confined}, "died": {died, machine.RedoRound}} {
		for _, err := range []error{store.ErrUnavailable, store.ErrSilent} {
			synctest.Test(t, func(t *testing.T) {
				s := newHarness(t, 2, Config{Recovery: c.recovery})
				c.cause(s)
				d := s.appendThrough(t, &refusingStore{err: err, refusals: 10})
				if s.log.Attempt.Number != 1 {
					t.Errorf("%s, and %v: it is at %v, and ends with %v", name, err, s.log.Attempt, d.result)
				}
			})
		}
	}
}

func TestAnInterruptedCoordinatorCountsASaveThatIsOnItsWay(t *testing.T) {
	s := newHarness(t, 1, Config{})
	s.finish(1)
	s.Planned(&joblog.Plan{})
	save, _ := last[machine.Append](s)
	s.Fail(&control.Failure{Recovery: control.Fail, Reason: machine.Interruption})
	s.Closed(1, true)
	d := driver{machine: s.Machine, appending: true}
	if d.ended, d.endedAt = true, time.Now().Add(time.Hour); s.Connected() != 0 || d.done() {
		t.Error("it does not wait for the store")
	}
	if s.Appended(save.Entry); s.Report().RoundsSaved != 1 {
		t.Error("the round is not counted")
	}
	if d.endedAt = time.Now().Add(-time.Minute); !d.done() {
		t.Error("a silent store holds it up")
	}
}
