//go:build linux

package lab

import (
	"encoding/json"
	"fmt"
	"syscall"
	"time"

	"lockstep/internal/platform/launch"
	"lockstep/internal/proto/control"
	"lockstep/internal/proto/wire"
	"lockstep/internal/report/event"
)

const (
	// reapTime is how long after its connections have closed a process may take to be reaped.
	reapTime = time.Second
	// remembered is how long after that a coordinator may ask how it ended.
	remembered = 2 * time.Minute
)

// Crash implements function.Platform.
func (sv *supervisor) Crash(job string, worker wire.Incarnation) (crash string, known bool) {
	for key := range sv.sandboxes.Range {
		if s := key.(*sandbox); s.holds(job, worker) {
			select {
			case <-s.gone:
				return s.crash(sv.config.Memory), true
			case <-time.After(reapTime):
				return "", true
			}
		}
	}
	for key := range sv.sandboxes.Range {
		if s := key.(*sandbox); s.wasKilledAtStart(job, worker) {
			sv.sandboxes.Delete(s) // The ticket's next worker may fare otherwise.
			return launch.KilledAtStart, true
		}
	}
	return "", false
}

// wasKilledAtStart reports whether s had a ticket, and was killed before it had said anything, though not for the platform's limits.
func (s *sandbox) wasKilledAtStart(job string, ticket wire.Incarnation) bool {
	select {
	case <-s.gone:
	default:
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	var had control.Ticket
	return s.last.Kind == "" && s.wasKilled() && !s.overMemory.Load() && !s.expired.Load() &&
		json.Unmarshal(s.invocation.Payload, &had) == nil && had.Incarnation == ticket && had.Job.String() == job
}

func (s *sandbox) wasKilled() bool {
	return s.status.Signal() == syscall.SIGKILL || s.status.Signal() == syscall.SIGTERM
}

func (s *sandbox) holds(job string, worker wire.Incarnation) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.last.Incarnation == worker && s.last.Job.String() == job
}

// crash is for a sandbox that is gone.
func (s *sandbox) crash(memory int64) string {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.overMemory.Load():
		return fmt.Sprintf("was killed for using more than its %d MiB of memory: raise --memory", memory>>20)
	case s.last.Kind == event.Left, s.wasKilled(): // It had a reason, or somebody else has ended it.
		return ""
	case s.status.Signaled():
		return fmt.Sprintf("crashed (%v): see what it printed", s.status.Signal())
	}
	return fmt.Sprintf("crashed with exit status %d: see what it printed", s.status.ExitStatus())
}
