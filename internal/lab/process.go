//go:build linux

package lab

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"lockstep/internal/lab/function"
	"lockstep/internal/lab/network"
	"lockstep/internal/proc"
	"lockstep/internal/proto/identity"
	"lockstep/internal/proto/wire"
	"lockstep/internal/report/event"
)

// process is a child of the supervisor. It costs the supervisor one descriptor and no
// thread, where os/exec would take three and one.
type process struct {
	role  identity.Role
	call  int                 // that started it, if a service
	link  *network.Attachment // nil for a plain process
	cpu   *cpuLimit           // nil for a service
	pid   int
	lines *os.File
	// status is set once it has been reaped.
	status unix.WaitStatus
	// listEvery is how long it is taken to have no children, after it was seen to have none.
	listEvery time.Duration

	mu         sync.Mutex
	invocation function.Invocation // a worker's latest
	began      time.Time           // when it was started, got that invocation, or got a rank
	idle       bool                // between two invocations
	frozen     bool
	last       event.Event // who it is and what it was last seen to do
	childless  time.Time   // when it was last seen to be so
	killed     bool
	ended      bool // its pid may be someone else's
}

// inside runs f in the process's network.
func (p *process) inside(f func() error) error {
	if p.link == nil {
		return f()
	}
	return p.link.Do(f)
}

// start starts p, with any more descriptors from 3 on. The caller must call
// watch for it unless there is an error.
func (sv *supervisor) start(p *process, c Command, env []string, more ...uintptr) error {
	ends, err := sv.newOutput()
	if err != nil {
		return err
	}
	defer unix.Close(ends[1])
	if err := unix.SetNonblock(ends[0], true); err != nil {
		return errors.Join(err, unix.Close(ends[0]))
	}
	p.lines, p.began = os.NewFile(uintptr(ends[0]), "events"), time.Now()
	input, err := inputFile(c.Input)
	if err == nil {
		defer input.Close()
		err = p.inside(func() (err error) {
			p.pid, err = syscall.ForkExec(c.Path, append([]string{processName}, c.Args...), &syscall.ProcAttr{
				Env:   env,
				Files: append([]uintptr{input.Fd(), uintptr(ends[1]), sv.stderr}, more...),
				Sys:   &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL},
			})
			return err
		})
	}
	if err != nil {
		return errors.Join(fmt.Errorf("cannot run %s: %w", c.Path, err), p.lines.Close())
	}
	sv.mu.Lock()
	defer sv.mu.Unlock()
	if sv.closed {
		p.signal(syscall.SIGKILL)
		return errEnded
	}
	sv.processes[p.pid] = p
	sv.running.Add(1)
	return nil
}

// newOutput returns the lab's and a process's end of its standard output. That is a socket if it is to carry answers to pauses.
func (sv *supervisor) newOutput() (ends [2]int, err error) {
	if sv.config.Faults.Pause {
		return unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	}
	err = unix.Pipe2(ends[:], unix.O_CLOEXEC)
	return ends, err
}

// inputFile returns a file in memory from which data can be read. Unlike a pipe,
// it needs nobody to go on writing while the process reads.
func inputFile(data []byte) (*os.File, error) {
	fd, err := unix.MemfdCreate("input", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	file := os.NewFile(uintptr(fd), "input")
	if _, err := file.WriteAt(data, 0); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// watch passes on p's lines until it ends, and reaps it.
func (sv *supervisor) watch(p *process) {
	defer sv.running.Done()
	for lines := bufio.NewReader(p.lines); ; {
		// Half a line, cut short by a kill, would spoil the next one.
		line, err := lines.ReadBytes('\n')
		if err != nil {
			break
		}
		if len(line) == 1 {
			continue // Every process begins with a newline.
		}
		var e event.Event
		isEvent := json.Unmarshal(line, &e) == nil && e.Kind != ""
		if isEvent && e.Pause != "" {
			sv.faults.Observe(&e, p)
			_, _ = p.lines.Write([]byte{'\n'}) // It fails if the fault has killed p.
			continue
		}
		if isEvent {
			p.note(e)
		}
		sv.notify(notice{Call: p.call, Line: line})
		if isEvent {
			sv.faults.Observe(&e, p)
		}
	}
	_ = p.lines.Close()
	for errors.Is(unix.Waitid(unix.P_PID, p.pid, nil, unix.WEXITED|unix.WNOWAIT, nil), unix.EINTR) {
	}
	p.mu.Lock()
	p.ended = true
	p.mu.Unlock()
	sv.mu.Lock()
	delete(sv.processes, p.pid)
	sv.mu.Unlock()

	var how unix.WaitStatus
	_, _ = unix.Wait4(p.pid, &how, 0, nil)
	p.status = how
	if status := how.ExitStatus(); p.call != 0 {
		if how.Signaled() {
			status = 128 + int(how.Signal())
		}
		sv.notify(notice{Call: p.call, Status: &status})
	}
}

// note remembers what a fault's event will say about p.
func (p *process) note(e event.Event) {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch e.Kind {
	case event.Progress, event.Fencing, event.Used, event.Dropped:
		return // not phases
	case event.Started, event.Waiting:
	default:
		if p.last.Kind == event.Left {
			return // A step may run on for a moment after its worker has said why it ends.
		}
	}
	p.last.Kind, p.last.Job, p.last.Round, p.last.Attempt, p.last.Epoch = e.Kind, e.Job, e.Round, e.Attempt, e.Epoch
	if e.Kind == event.Started || e.Kind == event.Waiting {
		// A fault hits the newest worker of a rank. That is now p, and not one whose rank it has taken.
		p.last.Rank, p.last.Incarnation, p.began = e.Rank, e.Incarnation, time.Now()
	}
}

// Rank implements fault.Victim.
func (p *process) Rank() wire.Rank {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.last.Rank
}

// Alive implements fault.Victim.
func (p *process) Alive() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return !p.ended && !p.killed
}

// serving reports whether p is alive and has work, which a spare has not.
func (p *process) serving() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return !p.ended && !p.killed && !p.idle && p.last.Kind != event.Waiting
}

// freezeIdle stops a worker whose handler has returned.
func (p *process) freezeIdle() {
	p.signal(syscall.SIGSTOP)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.idle = true
}

// assign makes p the worker of an invocation, and thaws it if it was idle.
func (p *process) assign(call function.Invocation) {
	p.mu.Lock()
	wasIdle := p.idle
	p.invocation, p.began, p.last, p.idle = call, time.Now(), event.Event{Rank: call.Rank}, false
	p.mu.Unlock()
	if wasIdle {
		p.signal(syscall.SIGCONT)
	}
}

// assignment returns p's invocation, and when it began.
func (p *process) assignment() (function.Invocation, time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.invocation, p.began
}

// markKilled marks p as about to be killed, and reports whether it was alive until now.
func (p *process) markKilled() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	first := !p.ended && !p.killed
	p.killed = true
	return first
}

func (p *process) signal(s syscall.Signal) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.ended {
		p.killed = p.killed || s == syscall.SIGKILL
		p.frozen = s == syscall.SIGSTOP || p.frozen && s != syscall.SIGCONT
		p.signalTree(s)
	}
}

// signalTree signals p and its descendants, under the lock.
func (p *process) signalTree(s syscall.Signal) {
	descendants := p.treeLocked().Descendants()
	defer descendants.Release()
	_ = syscall.Kill(p.pid, s) // The number is p's until watch has marked it as ended.
	descendants.Signal(s)
}

// tree returns p and its descendants, which share its limits.
func (p *process) tree() proc.Tree {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.treeLocked()
}

func (p *process) treeLocked() proc.Tree {
	if time.Since(p.childless) < p.listEvery {
		return proc.Tree{p.pid}
	}
	tree := proc.TreeOf(p.pid)
	if len(tree) == 1 {
		p.childless = time.Now()
	}
	return tree
}

// matching returns the processes that pass a test, newest first.
func (sv *supervisor) matching(test func(*process) bool) (found []*process) {
	began := map[*process]time.Time{}
	sv.mu.Lock()
	for _, p := range sv.processes {
		if test(p) {
			found = append(found, p)
			_, began[p] = p.assignment()
		}
	}
	sv.mu.Unlock()
	slices.SortFunc(found, func(a, b *process) int { return began[b].Compare(began[a]) })
	return found
}
