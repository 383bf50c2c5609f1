//go:build linux

package lab

import (
	"encoding/json"
	"testing"

	"golang.org/x/sys/unix"

	"lockstep/internal/platform/launch"
	"lockstep/internal/proto/control"
	"lockstep/internal/proto/wire"
	"lockstep/internal/report/event"
)

func TestTheLabTellsOnceOfAWorkerThatWasKilledBeforeItsHello(t *testing.T) {
	ticket := control.Ticket{Job: 7, Peer: wire.Peer{Incarnation: 3}}
	for name, change := range map[string]func(*sandbox){
		"killed":         func(*sandbox) {},
		"alive":          func(s *sandbox) { s.gone = nil },
		"crashed":        func(s *sandbox) { s.status = unix.WaitStatus(unix.SIGSEGV) },
		"gave up":        func(s *sandbox) { s.last.Kind = event.Left },
		"too large":      func(s *sandbox) { s.overMemory.Store(true) },
		"too old":        func(s *sandbox) { s.expired.Store(true) },
		"another ticket": func(s *sandbox) { s.invocation.Payload = []byte("{}") },
	} {
		sv, s := new(supervisor), &sandbox{process: &process{status: unix.WaitStatus(unix.SIGKILL)}, gone: make(chan struct{})}
		s.invocation.Payload, _ = json.Marshal(control.Invocation{Ticket: ticket})
		close(s.gone)
		change(s)
		sv.sandboxes.Store(s, nil)
		for _, want := range []bool{name == "killed", false} {
			if how, known := sv.Crash(ticket.Job.String(), ticket.Incarnation); known != want || want && how != launch.KilledAtStart {
				t.Errorf("%s: it answers %q, %v", name, how, known)
			}
		}
	}
}

func TestAWorkerThatHasSaidWhyItEndsHasNotCrashedWhateverItsStepRecordsNext(t *testing.T) {
	for crashed, kinds := range map[bool][]event.Kind{
		false: {event.Started, event.Began, event.Left, event.Stepped},
		true:  {event.Left, event.Started, event.Began}, // The first is of the process's last invocation.
	} {
		s := &sandbox{process: &process{status: unix.WaitStatus(1 << 8)}}
		for _, kind := range kinds {
			s.note(event.Event{Kind: kind})
		}
		if how := s.crash(0); (how != "") != crashed {
			t.Errorf("after %v it answers %q", kinds, how)
		}
	}
}
