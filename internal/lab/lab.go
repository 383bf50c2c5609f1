//go:build linux

// Package lab stands in for a function platform. It answers Lambda's Invoke
// call and runtime API, and runs each worker as a process in a network
// namespace of its own, behind NAT, with a deadline, a memory limit and 1,024
// descriptors. docs/lab.md describes the network and the faults.
//
// A lab is run by a child process, the supervisor: a running Go program cannot
// enter a user namespace, which an ordinary user needs. The supervisor is the
// caller's own executable, so main or TestMain must call Init first. The
// kernel kills the supervisor when the caller dies, and every worker and service
// when the supervisor dies, and then frees the namespaces, which have no names.
package lab

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"lockstep/internal/lab/fault"
	"lockstep/internal/lab/function"
	"lockstep/internal/platform/launch"
	"lockstep/internal/proto/identity"
	"lockstep/internal/proto/wire"
)

// closeTimeout is how long a supervisor has to reap the processes that it killed.
const closeTimeout = 30 * time.Second

var errEnded = errors.New("the lab has ended")

// Lab is a running lab. It is safe for concurrent use.
type Lab struct {
	config     Config
	supervisor *exec.Cmd
	killed     sync.Once
	endpoint   string
	done       chan struct{}
	err        error // set before done is closed

	sending  sync.Mutex
	requests io.WriteCloser

	mu    sync.Mutex
	calls map[int]*pendingRequest
	last  int
}

// pendingRequest is a request for which more notices will come.
type pendingRequest struct {
	reply   chan reply
	process *Process // if it started one
}

// Start starts a lab, which runs until Close.
func Start(c Config) (*Lab, error) {
	if !initialised {
		return nil, errors.New("this program cannot run a lab: call lab.Serve first in main or TestMain")
	}
	if err := c.complete(); err != nil {
		return nil, err
	}
	l := &Lab{config: c, done: make(chan struct{}), calls: map[int]*pendingRequest{}}
	started := make(chan error)
	go l.runSupervisor(started)
	if err := <-started; err != nil {
		return nil, err
	}
	r, err := l.ask(request{Config: &c}, nil)
	if err != nil {
		_ = l.Close()
		if r.NoNamespaces {
			err = noNamespaces(err)
		}
		return nil, err
	}
	l.endpoint = r.Endpoint
	return l, nil
}

func noNamespaces(cause error) error {
	return fmt.Errorf("%w (%w): run where user namespaces are allowed, or do without those and give --no-namespaces", ErrNoNamespaces, cause)
}

// runSupervisor starts the supervisor and handles its notices until it ends.
func (l *Lab) runSupervisor(started chan<- error) {
	// The kernel kills the supervisor when the thread that started it ends.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	defer close(l.done)
	notices, err := l.startSupervisor()
	started <- err
	if err != nil {
		return
	}
	for decoder := json.NewDecoder(notices); ; {
		var n notice
		if decoder.Decode(&n) != nil {
			break
		}
		l.handleNotice(n)
	}
	l.killAll()
	if err := l.supervisor.Wait(); err != nil && !errors.Is(err, exec.ErrWaitDelay) {
		l.err = fmt.Errorf("the lab's supervisor ended early: %w", err)
	}
}

func (l *Lab) startSupervisor() (notices io.Reader, err error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	// In a group of their own, the lab's processes do not get the terminal's Ctrl-C.
	attributes := &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	if !l.config.Plain && l.config.MultiHost == nil && !privileged() {
		attributes.Cloneflags = syscall.CLONE_NEWUSER
		attributes.UidMappings = []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}}
		attributes.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}}
	}
	l.supervisor = &exec.Cmd{Path: self, Args: []string{processName, "lab"}, Env: append(os.Environ(), partVariable+"="+supervisorPart), Stderr: l.config.Stderr, SysProcAttr: attributes}
	l.supervisor.WaitDelay = time.Second // A process that a step has detached may keep the standard error open for good.
	l.requests, err = l.supervisor.StdinPipe()
	if err != nil {
		return nil, err
	}
	notices, err = l.supervisor.StdoutPipe()
	if err != nil {
		return nil, err
	}
	err = l.supervisor.Start()
	if err != nil && attributes.Cloneflags != 0 {
		err = noNamespaces(fmt.Errorf("making a user namespace: %w", err))
	}
	return notices, err
}

// privileged reports whether this process can make a network without a user namespace.
func privileged() bool {
	const needed = 1<<unix.CAP_SYS_ADMIN | 1<<unix.CAP_NET_ADMIN
	var held [2]unix.CapUserData
	err := unix.Capget(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &held[0])
	return err == nil && held[0].Effective&needed == needed
}

// killAll is called before the supervisor is reaped, and does nothing afterwards, when the group's number may be a stranger's.
func (l *Lab) killAll() {
	l.killed.Do(func() { _ = syscall.Kill(-l.supervisor.Process.Pid, syscall.SIGKILL) })
}

func (l *Lab) handleNotice(n notice) {
	l.mu.Lock()
	c := l.calls[n.Call]
	if n.Status != nil || n.Reply != nil && (c.process == nil || n.Reply.Error != "") {
		delete(l.calls, n.Call)
	}
	l.mu.Unlock()
	switch {
	case n.Reply != nil:
		c.reply <- *n.Reply
	case n.Status != nil:
		c.process.status = *n.Status
		close(c.process.ended)
	default:
		// A job does not stop because nobody is listening.
		_, _ = l.config.Events.Write(n.Line)
		if c != nil && c.process.events != nil {
			_, _ = c.process.events.Write(n.Line)
		}
	}
}

func (l *Lab) send(r request) {
	l.sending.Lock()
	defer l.sending.Unlock()
	_ = json.NewEncoder(l.requests).Encode(r) // if it fails, done is about to be closed
}

func (l *Lab) ask(r request, starts *Process) (reply, error) {
	c := &pendingRequest{make(chan reply, 1), starts}
	l.mu.Lock()
	l.last++
	r.Call, l.calls[l.last] = l.last, c
	l.mu.Unlock()
	l.send(r)
	select {
	case answer := <-c.reply:
		if answer.Error != "" {
			return answer, errors.New(answer.Error)
		}
		return answer, nil
	case <-l.done:
		return reply{}, errors.Join(errEnded, l.err)
	}
}

// Platform returns what a service of this lab needs to launch workers.
func (l *Lab) Platform() launch.Config {
	return launch.Config{Function: Function, Endpoints: []string{l.endpoint}, Unpaced: !l.config.Cloud}
}

// Address returns the nth public address, from 0 to 63, that is set aside for
// a role. Any port is free on it.
func (l *Lab) Address(role identity.Role, n int) netip.Addr {
	if l.config.Plain {
		// The supervisor's pid keeps labs apart on loopback.
		pid := l.supervisor.Process.Pid
		return netip.AddrFrom4([4]byte{127, byte(1 + pid>>8%254), byte(pid), byte(64*(roleNumbers[role]-1) + n + 1)})
	}
	address := addressesOf(role).Addr().As4()
	address[3] = byte(n + 1)
	return netip.AddrFrom4(address)
}

// Invoke starts a worker, for a caller who is outside the lab's network.
func (l *Lab) Invoke(rank wire.Rank, payload []byte) error {
	_, err := l.ask(request{Invoke: &function.Invocation{Rank: rank, Payload: payload}}, nil)
	return err
}

// Inject injects a fault now, whatever its trigger says.
func (l *Lab) Inject(f fault.Fault) error {
	if err := errors.Join(f.Check(), l.config.allows(f)); err != nil {
		return err
	}
	_, err := l.ask(request{Inject: &f}, nil)
	return err
}

// Done is closed when the lab has ended, by Close or because its supervisor died.
func (l *Lab) Done() <-chan struct{} { return l.done }

// Close kills every process of the lab, and returns once their last lines
// have been written. The error says why the lab had ended earlier, if it had.
func (l *Lab) Close() error {
	_ = l.requests.Close()
	_ = l.supervisor.Process.Signal(syscall.SIGCONT) // in case somebody has stopped it
	select {
	case <-l.done:
	case <-time.After(closeTimeout):
		l.killAll()
		<-l.done
	}
	return l.err
}
