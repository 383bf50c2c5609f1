package lab_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lockstep/internal/lab"
	"lockstep/internal/platform/launch"
	"lockstep/internal/proto/identity"
	"lockstep/internal/proto/wire"
	"lockstep/internal/report/event"
)

// The tests' workers and services are puppets: this binary again, obeying the
// test over a Unix socket. Above all they hand over sockets made in their own
// namespaces, so that a test can act from inside several at once.

const (
	secret         = "5a5a5a5a5a5a5a5a5a5a5a5a5a5a5a5a5a5a5a5a5a5a5a5a5a5a5a5a5a5a5a5a"
	socketVariable = "PUPPET_STRINGS"

	soon  = 20 * time.Second       // for what must happen, on a busy machine
	never = 300 * time.Millisecond // for what must not

	spinFor = 400 * time.Millisecond // of CPU time
)

func TestMain(m *testing.M) {
	lab.Init()
	switch os.Args[len(os.Args)-1] {
	case "worker":
		launch.Serve(obey)
	case "service":
		_ = obey(context.Background(), []byte(`"service"`))
		syscall.Exit(7)
	case "owner":
		own()
	case "first-machine", "second-machine":
		if err := beMachine(os.Args[1] == "first-machine"); err != nil {
			fmt.Fprintln(os.Stderr, err)
		}
	default:
		os.Exit(m.Run())
	}
}

var retained []any

func obey(ctx context.Context, payload []byte) error {
	c, err := net.DialUnix("unixpacket", nil, &net.UnixAddr{Name: os.Getenv(socketVariable)})
	if err != nil {
		return err
	}
	defer c.Close()
	for order := make([]byte, 4096); ; {
		n, err := c.Read(order)
		if err != nil {
			return nil // the test is over
		}
		var answer any
		var rights []byte
		socket := -1
		switch verb, object, _ := strings.Cut(string(order[:n]), " "); verb {
		case "socket":
			socket, _ = unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_NONBLOCK, 0)
			rights = unix.UnixRights(socket)
		case "pid":
			answer = os.Getpid()
		case "payload":
			answer = string(payload)
		case "deadline":
			deadline, _ := ctx.Deadline()
			answer = time.Until(deadline)
		case "getenv":
			answer = os.Getenv(object)
		case "say":
			fmt.Println(object)
		case "dial":
			var held net.Conn
			held, answer = net.Dial("tcp", object)
			retained = append(retained, held)
		case "swell":
			retained = append(retained, strings.Repeat("x", 256<<20))
		case "spin":
			for until := cpuTime() + spinFor; cpuTime() < until; {
			}
		case "open":
			opened := 0
			for ; opened < 5000; opened++ {
				if _, err := unix.Dup(0); err != nil {
					break
				}
			}
			answer = opened
		case "launch":
			answer = launchFrom(ctx, object)
		case "return":
			return nil
		}
		_, _, err = c.WriteMsgUnix(fmt.Append(nil, answer, "\n"), rights, nil)
		_ = unix.Close(socket)
		if err != nil {
			return err
		}
	}
}

func cpuTime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &t)
	return time.Duration(t.Nano())
}

func launchFrom(ctx context.Context, endpoint string) error {
	authority, err := identity.FromEnvironment()
	if err != nil {
		return err
	}
	launcher, err := launch.New(ctx, launch.Config{Function: lab.Function, Endpoints: []string{endpoint}}, authority)
	if err != nil {
		return err
	}
	return launcher.Launch(ctx, 0, []byte(`"launched"`))
}

// harness is a lab, and the socket to which its puppets connect.
type harness struct {
	*lab.Lab
	t       testing.TB
	puppets *net.UnixListener
	env     []string
	ranks   wire.Rank

	mu     sync.Mutex
	events []event.Event
}

func newHarness(t testing.TB) *harness {
	t.Helper()
	dir, err := os.MkdirTemp("", "lab") // TempDir's names are too long for a socket
	check(t, err)
	path := filepath.Join(dir, "strings")
	l, err := net.ListenUnix("unixpacket", &net.UnixAddr{Name: path})
	check(t, errors.Join(err, os.Chmod(dir, 0o755), os.Chmod(path, 0o777)))
	t.Cleanup(func() { check(t, errors.Join(l.Close(), os.RemoveAll(dir))) })
	return &harness{t: t, puppets: l, env: []string{socketVariable + "=" + path}}
}

func start(t testing.TB, c lab.Config) *harness {
	t.Helper()
	s := newHarness(t)
	s.env = append(s.env, c.Worker.Env...)
	c.Secret, c.Worker, c.Events, c.Stderr = secret, lab.Command{Args: []string{"worker"}, Env: s.env}, s, os.Stderr
	var err error
	s.Lab, err = lab.Start(c)
	check(t, err)
	t.Cleanup(func() { check(t, s.Close()) })
	return s
}

func (s *harness) Write(line []byte) (int, error) {
	var e event.Event
	err := json.Unmarshal(line, &e)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.events = append(s.events, e)
	return len(line), err
}

// await returns the first fault that was recorded for a reason.
func (s *harness) await(reason string) (found event.Event) {
	s.t.Helper()
	eventually(s.t, "an event for "+reason, func() bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		for _, found = range s.events {
			if found.Kind == event.Fault && found.Reason == reason {
				return true
			}
		}
		return false
	})
	return found
}

type puppet struct {
	t    testing.TB
	conn *net.UnixConn
	pid  int
	mu   sync.Mutex
}

// arrival returns the next puppet to start.
func (s *harness) arrival() *puppet {
	s.t.Helper()
	check(s.t, s.puppets.SetDeadline(time.Now().Add(soon)))
	c, err := s.puppets.AcceptUnix()
	check(s.t, err)
	s.t.Cleanup(func() { _ = c.Close() })
	p := &puppet{t: s.t, conn: c}
	_, err = fmt.Sscan(p.do("pid"), &p.pid)
	check(s.t, err)
	return p
}

// worker starts a worker of the next rank.
func (s *harness) worker() *puppet {
	s.t.Helper()
	check(s.t, s.Invoke(s.ranks, fmt.Append(nil, s.ranks)))
	s.ranks++
	return s.arrival()
}

// server is a puppet with a public address, that listens on it.
type server struct {
	*puppet
	process  *lab.Process
	address  netip.AddrPort
	listener *net.TCPListener
}

func (s *harness) server(role identity.Role, n int) *server {
	s.t.Helper()
	address := s.Address(role, n)
	process, err := s.StartService(lab.Service{Command: lab.Command{Args: []string{"service"}, Env: s.env}, Role: role, Addresses: []netip.Addr{address}})
	check(s.t, err)
	p, at := s.arrival(), netip.AddrPortFrom(address, 7000)
	return &server{p, process, at, p.listen(at)}
}

func (p *puppet) order(text string) (answer string, rights []byte, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	_ = p.conn.SetDeadline(time.Now().Add(soon))
	if _, err := p.conn.Write([]byte(text)); err != nil {
		return "", nil, err
	}
	data, rights := make([]byte, 4096), make([]byte, 64)
	n, m, _, _, err := p.conn.ReadMsgUnix(data, rights)
	if err != nil {
		return "", nil, err
	}
	return strings.TrimSpace(string(data[:n])), rights[:m], nil
}

func (p *puppet) do(order string) string {
	p.t.Helper()
	answer, _, err := p.order(order)
	check(p.t, err)
	return answer
}

// swap returns a control function that puts one of the puppet's sockets in place of Go's.
func (p *puppet) swap(options func(fd int) error) func(string, string, syscall.RawConn) error {
	return func(_, _ string, raw syscall.RawConn) error {
		_, rights, err := p.order("socket")
		if err != nil {
			return err
		}
		messages, _ := unix.ParseSocketControlMessage(rights)
		fds, _ := unix.ParseUnixRights(&messages[0])
		defer unix.Close(fds[0])
		_ = raw.Control(func(fd uintptr) {
			err = errors.Join(unix.Dup3(fds[0], int(fd), unix.O_CLOEXEC), unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1))
			if options != nil && err == nil {
				err = options(int(fd))
			}
		})
		return err
	}
}

func (p *puppet) listen(at netip.AddrPort) *net.TCPListener {
	p.t.Helper()
	l, err := (&net.ListenConfig{Control: p.swap(nil), KeepAlive: -1}).Listen(context.Background(), "tcp4", at.String())
	check(p.t, err)
	p.t.Cleanup(func() { _ = l.Close() })
	return l.(*net.TCPListener)
}

func (p *puppet) dial(port int, to netip.AddrPort, wait time.Duration, options func(fd int) error) (net.Conn, error) {
	d := net.Dialer{Control: p.swap(options), LocalAddr: &net.TCPAddr{Port: port}, Timeout: wait, KeepAlive: -1}
	c, err := d.Dial("tcp4", to.String())
	if err == nil {
		p.t.Cleanup(func() { _ = c.Close() })
	}
	return c, err
}

// call connects from a port to a server, and returns both ends.
func (p *puppet) call(port int, to *server) (near, far net.Conn) {
	p.t.Helper()
	near, err := p.dial(port, to.address, soon, nil)
	check(p.t, err)
	return near, to.accept()
}

func (s *server) accept() net.Conn {
	s.t.Helper()
	check(s.t, s.listener.SetDeadline(time.Now().Add(soon)))
	c, err := s.listener.Accept()
	check(s.t, err)
	s.t.Cleanup(func() { _ = c.Close() })
	return c
}

const punchPort = 61000

// register returns how punchPort looks to a server.
func (p *puppet) register(with *server) netip.AddrPort {
	p.t.Helper()
	_, far := p.call(punchPort, with)
	return far.RemoteAddr().(*net.TCPAddr).AddrPort()
}

// punch opens a connection from both ends at once, and returns them if that worked.
func punch(a, b *puppet, atA, atB netip.AddrPort, wait time.Duration) (endA, endB net.Conn, err error) {
	var errA, errB error
	var both sync.WaitGroup
	both.Go(func() { endA, errA = a.dial(punchPort, atB, wait, nil) })
	both.Go(func() { endB, errB = b.dial(punchPort, atA, wait, nil) })
	both.Wait()
	return endA, endB, errors.Join(errA, errB)
}

// pass sends a byte and waits for it to arrive.
func pass(from, to net.Conn, wait time.Duration) error {
	if _, err := from.Write([]byte{1}); err != nil {
		return err
	}
	return hear(to, wait)
}

func hear(c net.Conn, wait time.Duration) error {
	_ = c.SetReadDeadline(time.Now().Add(wait))
	_, err := c.Read(make([]byte, 1))
	return err
}

// state returns a process's state as ps shows it, or "" if it is dead.
func state(pid int) string {
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if _, rest, _ := strings.Cut(string(stat), ") "); rest != "" && rest[0] != 'Z' {
		return rest[:1]
	}
	return ""
}

func (p *puppet) awaitState(want string) {
	p.t.Helper()
	eventually(p.t, fmt.Sprintf("process state %q", want), func() bool { return state(p.pid) == want })
}

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for giveUp := time.Now().Add(soon); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(giveUp) {
			t.Fatalf("waited in vain for %s", what)
		}
	}
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// silent fails the test unless err says that nothing at all came back.
func silent(t testing.TB, what string, err error) {
	t.Helper()
	if e, ok := errors.AsType[net.Error](err); !ok || !e.Timeout() {
		t.Fatalf("%s: got %v, want silence", what, err)
	}
}
