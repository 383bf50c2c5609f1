package rendezvous

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"lockstep/internal/net/descriptors"
	"lockstep/internal/net/listener"
	"lockstep/internal/net/punch"
	"lockstep/internal/net/socket"
	"lockstep/internal/proto/identity"
	"lockstep/internal/proto/wire"
)

const (
	registerTimeout = time.Minute
	writeTimeout    = 30 * time.Second
	retryIn         = time.Second
	requestRate     = 50 // a second, for each worker
)

// Options are a server's settings, all optional.
type Options struct {
	// Relays connect the pairs that nothing else does. There are none by default because they must be started first. Name
	// some if workers may be behind symmetric NAT. No gain was measured; journal/detours.md has when a worker turns to one.
	Relays []netip.AddrPort // passed on to workers
	// RelayNames are the host:port that each of Relays was resolved from. Workers resolve them for
	// themselves, since a name may stand for a private address here, as on EC2.
	RelayNames []string
	MaxWorkers int // more are told to come back later
}

// Server is a rendezvous for any number of jobs.
type Server struct {
	id       string
	listener *listener.Listener
	options  Options

	messages, shed atomic.Int64

	mu     sync.Mutex
	jobs   map[jobKey]*roster
	places map[place]int // how many connections each has
}

// place is what MaxWorkers counts. A worker needs a second connection while it
// registers, and a replacement must not wait for its predecessor's to end.
type place struct {
	job  wire.Job
	rank wire.Rank
}

type jobKey struct {
	job   wire.Job
	ranks int
}

// New returns a server for the workers of authority's deployment.
func New(authority *identity.Authority, options Options) (*Server, error) {
	if options.MaxWorkers <= 0 {
		options.MaxWorkers = descriptors.ForWorkers(socket.Limit())
	}
	l, err := listener.New(authority, identity.Rendezvous)
	if err != nil {
		return nil, err
	}
	s := &Server{id: rand.Text(), listener: l, options: options, jobs: map[jobKey]*roster{}, places: map[place]int{}}
	l.WriteTimeout = writeTimeout
	l.Route(relaysProtocol, s.nameRelays, identity.Coordinator)
	l.Explain = func(conn *tls.Conn, refusal error) { _ = s.send(conn, greeting{Refusal: refusal.Error()}) }
	return s, nil
}

// Stats are a server's figures. The first two are current, the rest totals.
type Stats struct{ Jobs, Workers, Messages, Shed, Refused int64 }

// Stats returns the figures so far.
func (s *Server) Stats() Stats {
	s.mu.Lock()
	defer s.mu.Unlock()
	return Stats{int64(len(s.jobs)), int64(len(s.places)), s.messages.Load(), s.shed.Load(), s.listener.Refused()}
}

// Serve answers on the listeners until ctx ends, and closes them. It takes two
// for workers to tell a symmetric gateway from a cone.
func (s *Server) Serve(ctx context.Context, listeners ...net.Listener) error {
	return s.listener.Serve(ctx, listeners, func(ctx context.Context, conn *tls.Conn, name identity.Name) {
		p := place{name.Job, name.Peer.Rank}
		if !s.enter(p) {
			s.shed.Add(1)
			_ = s.send(conn, greeting{RetryIn: retryIn})
			return
		}
		defer s.leave(p)
		// Whatever the error, the worker will connect again.
		_ = s.serveWorker(ctx, conn, name, otherThan(addrPort(conn.LocalAddr()), listeners))
	})
}

// enter counts a connection, unless it needs a new place and there is none.
func (s *Server) enter(p place) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.places[p] == 0 && len(s.places) >= s.options.MaxWorkers {
		return false
	}
	s.places[p]++
	return true
}

func (s *Server) leave(p place) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.places[p]--; s.places[p] == 0 {
		delete(s.places, p)
	}
}

func addrPort(a net.Addr) netip.AddrPort {
	tcp, _ := a.(*net.TCPAddr)
	return netip.AddrPortFrom(tcp.AddrPort().Addr().Unmap(), tcp.AddrPort().Port())
}

// otherThan returns the address of a listener besides the one at local. Its IP
// is unspecified if the worker should use the one that it has dialled.
func otherThan(local netip.AddrPort, listeners []net.Listener) netip.AddrPort {
	for _, l := range listeners {
		a := addrPort(l.Addr())
		switch sameHost := a.Addr().IsUnspecified() || a.Addr() == local.Addr(); {
		case !sameHost:
			return a
		case a.Port() != local.Port():
			return netip.AddrPortFrom(netip.IPv4Unspecified(), a.Port())
		}
	}
	return netip.AddrPort{}
}

func (s *Server) serveWorker(ctx context.Context, conn *tls.Conn, name identity.Name, other netip.AddrPort) error {
	address, r, err := s.greet(conn, other)
	if err == nil {
		err = r.check()
	}
	if err != nil {
		return err
	}
	address.Private, address.NAT.Mapping = r.Private, r.Mapping

	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	context.AfterFunc(ctx, func() { _ = conn.NetConn().Close() })
	key := jobKey{name.Job, name.Ranks}
	roster := s.open(key)
	defer s.release(key)
	entry := Entry{name.Peer, r.Version, address, identity.FingerprintOf(conn.ConnectionState())}
	m := &member{entry: entry, columns: r.Columns, wake: make(chan struct{}, 1), hangUp: hangUp}
	holder := roster.join(m, r.Running)
	defer roster.leave(m)
	if err := s.send(conn, update{Entries: entries(nil).add(holder)}); err != nil || holder != m.entry {
		return err
	}

	var writer sync.WaitGroup
	writer.Go(func() { defer hangUp(); s.sendUpdates(ctx, conn, roster, m) })
	err = s.receiveCalls(ctx, conn, roster, m)
	hangUp()
	writer.Wait()
	return err
}

// greet tells a worker how it looks and reads its registration. Meanwhile it
// probes the worker's gateway with a SYN that the gateway does not expect.
// A reset takes one round trip and the worker's second greeting takes three, so
// there is no need to wait for the answer.
func (s *Server) greet(conn *tls.Conn, other netip.AddrPort) (punch.Address, *registration, error) {
	address := punch.Address{Public: addrPort(conn.RemoteAddr())}
	if !address.Public.Addr().Is4() {
		return address, nil, errors.New("only IPv4 is served")
	}
	probe, err := socket.Dial(0, address.Public, 0)
	if err == nil {
		defer probe.Close()
	}
	if err := s.send(conn, greeting{Server: s.id, Seen: address.Public, Other: other, Relays: s.options.Relays, RelayNames: s.options.RelayNames}); err != nil {
		return address, nil, err
	}
	var first request
	_ = conn.SetReadDeadline(time.Now().Add(registerTimeout))
	if err := s.receive(conn, &first); err != nil {
		return address, nil, err
	}
	if err == nil {
		err = probe.Err()
	}
	address.NAT.Resets = errors.Is(err, syscall.ECONNREFUSED)
	return address, first.Register, conn.SetReadDeadline(time.Time{})
}

func (s *Server) sendUpdates(ctx context.Context, conn *tls.Conn, roster *roster, m *member) {
	for heartbeats := time.Tick(heartbeatInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-heartbeats:
			if wire.WriteMessage(conn, update{}) != nil {
				return
			}
			continue
		case <-m.wake:
		}
		if u := roster.news(m); !u.isEmpty() && s.send(conn, u) != nil {
			return
		}
		pause(ctx, runningGap/2) // so that a burst of calls makes few messages
	}
}

func (s *Server) receiveCalls(ctx context.Context, conn *tls.Conn, roster *roster, m *member) error {
	pace := rate.NewLimiter(requestRate, requestRate)
	for {
		var r request
		if err := s.receive(conn, &r); err != nil {
			return err
		}
		roster.call(m, r.Call)
		if err := pace.Wait(ctx); err != nil {
			return err
		}
	}
}

func (s *Server) send(conn *tls.Conn, message any) error {
	s.messages.Add(1)
	return wire.WriteMessage(conn, message)
}

func (s *Server) receive(conn *tls.Conn, r *request) error {
	err := wire.ReadMessage(conn, maxRequest, r)
	if err == nil {
		s.messages.Add(1)
	}
	return err
}

func (s *Server) open(key jobKey) *roster {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.jobs[key] == nil {
		s.jobs[key] = newRoster(key.ranks)
	}
	s.jobs[key].users++
	return s.jobs[key]
}

func (s *Server) release(key jobKey) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.jobs[key].users--
	if s.jobs[key].users == 0 {
		delete(s.jobs, key)
	}
}
