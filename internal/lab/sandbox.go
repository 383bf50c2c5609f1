//go:build linux

package lab

import (
	"crypto/rand"
	"fmt"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"lockstep/internal/lab/function"
	"lockstep/internal/platform/launch"
	"lockstep/internal/proto/identity"
	"lockstep/internal/report/event"
)

const (
	descriptors = 1024

	// linger is how long a dead worker's kernel goes on answering with resets.
	linger = 2 * time.Second

	// Memory is polled more often the nearer a worker is to its limit.
	fastestGrowth = 4 << 30 // bytes a second
	minMemoryPoll = 50 * time.Millisecond
	maxMemoryPoll = time.Second

	// listingGap lets the whole lab look for new child processes a thousand times a second.
	listingGap = time.Millisecond
)

// The reasons for which the platform itself kills a worker.
const (
	pastLifetime = "lifetime"
	overMemory   = "memory"
)

// sandbox is a worker's process and what the platform keeps for it. It serves
// one invocation at a time.
type sandbox struct {
	*process
	runtime *function.Runtime
	gone    chan struct{} // closed once the process is reaped
	expiry  *time.Timer   // while it is in the warm pool
	// These say that it was killed for its memory, or for its age.
	overMemory, expired atomic.Bool
}

// newSandbox starts a process that is to get call.
func (sv *supervisor) newSandbox(call function.Invocation) (*sandbox, error) {
	s := &sandbox{gone: make(chan struct{}), process: &process{
		role: identity.Worker, invocation: call, last: event.Event{Rank: call.Rank},
		cpu: newCPULimit(sv.workerThreads(), sv.workerCores()), listEvery: time.Duration(sv.config.Workers) * listingGap,
	}}
	// Go raises its descriptor limit as it starts, which as root can undo ours. So the
	// limit is set again whenever the worker asks for an invocation.
	s.runtime = function.NewRuntime(s.limitDescriptors)
	sv.linkSlots <- struct{}{}
	sv.starting <- struct{}{}
	l, err := sv.startWorker(s.process, s.runtime.Path)
	<-sv.starting
	if err != nil {
		sv.releaseLink(s.process)
		return nil, err
	}
	runtimeAPI := serve(l, s.runtime)
	sv.sandboxes.Store(s, nil)
	go sv.enforceMemory(s)
	go s.cpu.enforce(s.process, s.gone)
	go func() {
		sv.watch(s.process)
		close(s.gone)
		time.AfterFunc(remembered, func() { sv.sandboxes.Delete(s) })
		_ = runtimeAPI.Close()
		sv.releaseLink(s.process)
	}()
	return s, nil
}

// startWorker returns the listener at which p will look for the runtime API, under path.
func (sv *supervisor) startWorker(p *process, path string) (l net.Listener, err error) {
	if sv.network != nil {
		p.link, err = sv.network.AddWorker(p.invocation.Rank)
		if err != nil {
			return nil, err
		}
	}
	err = p.inside(func() error { l, err = listenOnLoopback(); return err })
	if err != nil {
		return nil, err
	}
	if err := sv.start(p, sv.config.Worker, append(sv.workerEnv.list(), launch.RuntimeVariable+"="+l.Addr().String()+path)); err != nil {
		_ = l.Close()
		return nil, err
	}
	sv.shareCPU(p)
	p.limitDescriptors()
	return l, nil
}

func (p *process) limitDescriptors() {
	_ = unix.Prlimit(p.pid, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: descriptors, Max: descriptors}, nil) // fails only if it is dead
}

func (sv *supervisor) releaseLink(p *process) {
	if p.link != nil {
		time.Sleep(linger)
		logError("freeing a worker's link", p.link.Close())
	}
	<-sv.linkSlots
}

// deliver has s serve an invocation, and reports whether its handler returned in time.
func (sv *supervisor) deliver(s *sandbox, call function.Invocation) bool {
	s.assign(call)
	s.cpu.wake()
	returned := s.runtime.Deliver(function.Delivery{ID: rand.Text(), Payload: call.Payload, Deadline: time.Now().Add(sv.config.Lifetime)})
	select {
	case <-returned:
		return true
	case <-s.gone:
	case <-time.After(sv.config.Lifetime):
		if s.markKilled() {
			s.expired.Store(true)
			sv.record(pastLifetime, s.process, nil)
		}
	}
	return false
}

func (s *sandbox) destroy() {
	s.signal(syscall.SIGKILL)
	<-s.gone
}

// enforceMemory kills s once it and its children pass the memory limit. A cgroup would be exact,
// but takes privileges, and would hide the worker from whoever manages the one that the lab is in.
func (sv *supervisor) enforceMemory(s *sandbox) {
	for room := sv.config.Memory; room >= 0; room = sv.config.Memory - s.tree().PeakMemory() {
		wait := time.Duration(float64(room) / fastestGrowth * float64(time.Second))
		select {
		case <-s.gone:
			return
		case <-time.After(min(max(wait, minMemoryPoll), maxMemoryPoll)):
		}
	}
	if s.markKilled() {
		s.overMemory.Store(true)
		sv.record(overMemory, s.process, nil)
		fmt.Fprintf(os.Stderr, "lab: killed the worker of rank %d for using more than %d MiB\n", s.Rank(), sv.config.Memory>>20)
		s.signal(syscall.SIGKILL)
	}
}
