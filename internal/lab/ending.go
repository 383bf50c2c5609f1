//go:build linux

package lab

import (
	"fmt"
	"syscall"
	"time"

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
	return "", false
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
	switch signal := s.status.Signal(); {
	case s.overMemory.Load():
		return fmt.Sprintf("was killed for using more than its %d MiB of memory: raise --memory", memory>>20)
	case s.last.Kind == event.Left, signal == syscall.SIGKILL, signal == syscall.SIGTERM: // It had a reason, or somebody else has ended it.
		return ""
	case s.status.Signaled():
		return fmt.Sprintf("crashed (%v): see what it printed", signal)
	}
	return fmt.Sprintf("crashed with exit status %d: see what it printed", s.status.ExitStatus())
}
