package submit

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"lockstep/internal/platform/launch"
	"lockstep/internal/proto/identity"
)

// ChildVariable is set in the environment of the services that Local starts.
const ChildVariable = "LOCKSTEP_IS_SERVICE"

// ErrNoHost says that a Local needs its Host.
var ErrNoHost = errors.New("workers on Lambda must be told this machine's public address: give --advertise, or a --rendezvous that has relays")

// Local is the Site for workers that run elsewhere, on Lambda or on lab hosts.
// The services are children of this process.
type Local struct {
	Workers launch.Config
	Secret  string
	// Host is this machine as the workers reach it. With lab hosts or a Rendezvous it may be
	// left out: it is then the address from which this machine reaches the first of them.
	Host       string
	Rendezvous []string
	// Port is the first of the consecutive ports that the services listen on,
	// or zero for any that are free.
	Port int
	// Env is added to the services' environment.
	Env []string
	// Events gets the services' standard output, one line a call, and Stderr
	// their standard error. Both must be safe for concurrent use.
	Events, Stderr io.Writer

	mu       sync.Mutex
	given    map[int]*os.File // ports, and what holds them
	children []*child
	closed   bool
	running  sync.WaitGroup
}

// Platform implements Site.
func (l *Local) Platform() launch.Config { return l.Workers }

// Address implements Site. Each call sets another port aside.
func (l *Local) Address(identity.Role, int) (Address, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.Host == "" {
		if err := l.findHost(); err != nil {
			return Address{}, err
		}
	}
	port, err := l.freePort()
	if err != nil {
		return Address{}, err
	}
	if l.Port != 0 {
		l.Port++
	}
	if l.given == nil {
		l.given = map[int]*os.File{}
	}
	l.given[port] = holdPort(port)
	return Address{Listen: "0.0.0.0:" + strconv.Itoa(port), Public: net.JoinHostPort(l.Host, strconv.Itoa(port))}, nil
}

// freePort returns a port that has not been given out. One that has and is not held is free until
// its service listens, so the kernel may offer it again. It is then kept open while we ask for another.
func (l *Local) freePort() (int, error) {
	listener, err := net.Listen("tcp4", ":"+strconv.Itoa(l.Port))
	if err != nil {
		return 0, err
	}
	defer listener.Close()
	port := listener.Addr().(*net.TCPAddr).Port
	if _, given := l.given[port]; given {
		return l.freePort()
	}
	return port, nil
}

func (l *Local) findHost() error {
	facing := slices.Concat(l.Workers.Endpoints, l.Rendezvous)
	if len(facing) == 0 {
		return ErrNoHost
	}
	// Connecting a UDP socket picks a route and sends nothing.
	route, err := net.Dial("udp4", facing[0])
	if err != nil {
		return err
	}
	l.Host = route.LocalAddr().(*net.UDPAddr).IP.String()
	return route.Close()
}

// Start implements Site.
func (l *Local) Start(s Service) (Process, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	c := &child{ended: make(chan struct{}), cmd: &exec.Cmd{
		Path:        cmp.Or(s.Path, self),
		Args:        append([]string{"lockstep", string(s.Role)}, s.Flags...),
		Env:         slices.Concat(os.Environ(), l.Env, []string{identity.SecretVariable + "=" + l.Secret, ChildVariable + "=1"}),
		Stdin:       bytes.NewReader(s.Input),
		Stderr:      l.Stderr,
		SysProcAttr: childAttributes(),
		WaitDelay:   stderrDelay,
	}}
	events := l.Events
	if s.Events != nil {
		events = io.MultiWriter(events, s.Events)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed {
		return nil, errors.New("the job has ended")
	}
	started := make(chan error)
	l.running.Go(func() { c.run(events, started) })
	if err := <-started; err != nil {
		return nil, fmt.Errorf("cannot run %s: %w", c.cmd.Path, err)
	}
	l.children = append(l.children, c)
	return c, nil
}

// Close kills the services, also one that is being started.
func (l *Local) Close() error {
	l.mu.Lock()
	l.closed = true
	for _, held := range l.given {
		_ = held.Close() // It may be nil.
	}
	l.mu.Unlock()
	for _, c := range l.children {
		c.Signal(syscall.SIGKILL)
	}
	l.running.Wait()
	return nil
}

// stderrDelay is how long a process's standard error is still read after it has ended.
// A process that a program has started, and that outlives it, may keep that open for good.
const stderrDelay = time.Second

type child struct {
	cmd   *exec.Cmd
	ended chan struct{}
}

func (c *child) run(events io.Writer, started chan<- error) {
	// Pdeathsig fires when the thread that started the child ends.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	stdout, err := c.cmd.StdoutPipe()
	if err == nil {
		err = c.cmd.Start()
	}
	if started <- err; err != nil {
		return
	}
	for lines := bufio.NewReader(stdout); ; {
		line, err := lines.ReadBytes('\n')
		if err != nil {
			break
		}
		if len(line) > 1 { // Every process begins with a newline.
			_, _ = events.Write(line) // the job goes on even if its events cannot be written
		}
	}
	_ = c.cmd.Wait() // the status is in ProcessState
	close(c.ended)
}

func (c *child) Signal(s syscall.Signal) { _ = c.cmd.Process.Signal(s) }

func (c *child) Wait(ctx context.Context) (int, error) {
	select {
	case <-ctx.Done():
		return 0, ctx.Err()
	case <-c.ended:
	}
	status := c.cmd.ProcessState.Sys().(syscall.WaitStatus)
	if status.Signaled() {
		return signalled + int(status.Signal()), nil
	}
	return status.ExitStatus(), nil
}
