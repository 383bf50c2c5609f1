package worker

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lockstep/internal/net/relay"
	"lockstep/internal/net/tunnel"
	"lockstep/internal/proto/control"
	"lockstep/internal/proto/identity"
	it "lockstep/internal/proto/identity/identitytest"
	"lockstep/internal/proto/wire"
)

// scene is a deployment in which one worker looks for its coordinator.
type scene struct {
	*testing.T
	it.Deployment
	client *coordinatorClient
}

func newScene(t *testing.T) scene {
	t.Parallel()
	d := it.New()
	c := &coordinatorClient{credential: *d.WithRanks(1).Worker(1, 0, 1), inbox: make(chan control.Down, 1), revocations: control.Revocations{}}
	c.ahead = func(context.Context, *control.Ahead) {}
	c.standing = func() (control.Start, bool) { return control.Start{}, false }
	t.Cleanup(c.close)
	return scene{t, d, c}
}

// A manner is what a listener does with a connection, which then stays open.
type manner func(*tls.Conn)

// serve treats each connection in the next manner, and all further ones in the last. It returns their count.
func (s scene) serve(l net.Listener, manners ...manner) *atomic.Int64 {
	config := it.Must(s.Issue(identity.Name{Role: identity.Coordinator})).TLS(identity.Only(identity.Worker))
	var count atomic.Int64
	var serving sync.WaitGroup
	s.Cleanup(func() { l.Close(); serving.Wait() })
	serving.Go(func() {
		for raw, err := l.Accept(); err == nil; raw, err = l.Accept() {
			context.AfterFunc(s.Context(), func() { raw.Close() })
			treat := manners[min(int(count.Add(1)), len(manners))-1]
			serving.Go(func() { treat(tls.Server(raw, config)) })
		}
	})
	return &count
}

func (s scene) listen(manners ...manner) *atomic.Int64 {
	l := it.Must(net.Listen("tcp4", it.AnyPort))
	s.client.invocation.Coordinators = append(s.client.invocation.Coordinators, l.Addr().String())
	return s.serve(l, manners...)
}

// listenAtARelay does so for the coordinator with the worker's first address.
func (s scene) listenAtARelay(manners ...manner) {
	address, _ := it.Serve(s, it.Must(relay.New(s.Authority)).Serve, it.AnyPort)
	s.client.invocation.Pass = &control.Pass{Relays: []string{address}}
	tunnels := it.Must(tunnel.Listen(s.Authority, 1, 1, s.client.invocation.Coordinators[0], []string{address}))
	s.Cleanup(tunnels.Close)
	s.serve(tunnels.Lend(), manners...)
}

func (s scene) expectWelcome() time.Duration {
	s.Helper()
	began := time.Now()
	if welcome, err := s.client.connect(s.Context()); welcome == nil {
		s.Fatal("no welcome:", err)
	}
	return time.Since(began)
}

func readsHello(conn *tls.Conn) { wire.ReadMessage(conn, control.MaxMessage, new(control.Hello)) }

func welcomes(conn *tls.Conn) {
	readsHello(conn)
	control.Write(conn, control.Down{Welcome: &control.Welcome{}})
}

func closes(conn *tls.Conn) { conn.NetConn().Close() }

func staysSilent(*tls.Conn) {}

// isForgotten drops all that comes from now on, as a gateway does that has lost the connection.
func isForgotten(conn *tls.Conn) {
	time.Sleep(control.HeartbeatInterval / 2) // What has come is acknowledged.
	it.Must(conn.NetConn().(*net.TCPConn).SyscallConn()).Control(func(fd uintptr) {
		unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_MINTTL, 255)
	})
}

func inTurn(manners ...manner) manner {
	return func(conn *tls.Conn) {
		for _, treat := range manners {
			treat(conn)
		}
	}
}

func TestAWorkerDialsAgainWhenAGatewayForgetsItsFirstConnection(t *testing.T) {
	t.Parallel()
	plans := func(conn *tls.Conn) { control.Write(conn, control.Down{Ahead: &control.Ahead{}}) }
	for name, first := range map[string]manner{
		"in the handshake": isForgotten,
		"after the hello":  inTurn(readsHello, isForgotten),
		"during the plan":  inTurn(readsHello, plans, isForgotten),
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			s.listen(first, welcomes)
			if took := s.expectWelcome(); took >= stallTimeout {
				t.Errorf("it waited %v, as for a coordinator that is only slow", took)
			}
		})
	}
}

func TestASlowCoordinatorIsDialledOnce(t *testing.T) {
	s := newScene(t)
	isSlow := func(*tls.Conn) { time.Sleep(5 * redialAfter / 2) }
	answers := func(conn *tls.Conn) { control.Write(conn, control.Down{Welcome: &control.Welcome{}}) }
	calls := s.listen(inTurn(isSlow, readsHello, isSlow, answers))
	if s.expectWelcome(); calls.Load() != 1 {
		t.Errorf("it had %d calls", calls.Load())
	}
}

func TestAnotherListenerKeepsNoWorkerFromTheRelays(t *testing.T) {
	t.Parallel()
	for name, other := range map[string]manner{
		"one that closes":           closes,
		"one that stays silent":     staysSilent,
		"another job's coordinator": inTurn(readsHello, closes),
		"one that hangs":            readsHello,
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			s.listen(other)
			s.listenAtARelay(welcomes)
			s.expectWelcome()
		})
	}
}

func TestAWorkerDialsAgainWhenOnlyTheCoordinatorsKernelAnswers(t *testing.T) {
	s := newScene(t)
	s.listen(inTurn(welcomes, func(conn *tls.Conn) { io.Copy(io.Discard, conn) }), welcomes)
	s.expectWelcome()
	time.Sleep(2 * redialAfter)
	if took := s.expectWelcome(); took < stallTimeout/2 {
		t.Errorf("it dialled after %v a coordinator that might only have been busy", took)
	}
}
