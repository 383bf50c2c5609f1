package coordinator

import (
	"context"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lockstep/internal/coordinator/machine"
	"lockstep/internal/net/listener"
	"lockstep/internal/net/socket"
	"lockstep/internal/net/tunnel"
	"lockstep/internal/proto/control"
	"lockstep/internal/proto/identity"
	"lockstep/internal/proto/wire"
)

const (
	// helloTimeout is how long a connection may stay unauthenticated.
	helloTimeout = 20 * time.Second
	// spareUnauthenticated is how many connections may await authentication at once,
	// in addition to two for each rank.
	spareUnauthenticated = 256
	// outboxSize is how many messages may queue for a worker before its connection is reset.
	outboxSize = 1024
	// lingerTimeout is how long a dismissed worker has to read its dismissal.
	lingerTimeout = 5 * time.Second
	// clockSkew is how far a shared service's clock may be ahead of ours.
	clockSkew = 3 * time.Hour
)

// workerConn is one authenticated connection from a worker.
type workerConn struct {
	net.Conn // beneath TLS: a *net.TCPConn or a *tunnel.Stream
	outbox   chan *control.Down
}

// Silence is socket.Silence, from the kernel that the worker is connected to.
func (c workerConn) Silence() (data, unanswered time.Duration, err error) {
	if stream, relayed := c.Conn.(*tunnel.Stream); relayed {
		return stream.Silence()
	}
	return socket.Silence(c.Conn.(*net.TCPConn))
}

func (c workerConn) reset() {
	if tcp, direct := c.Conn.(*net.TCPConn); direct {
		socket.Reset(tcp)
	}
	_ = c.Close()
}

// server turns connections into calls on the driver's loop.
type server struct {
	job       wire.Job
	run       wire.Run
	epoch     wire.Epoch
	leader    wire.Peer
	ranks     int
	authority *identity.Authority
	driver    *driver
	tunnels   *tunnel.Listener // nil without relays
}

func ticketSignature(a *identity.Authority, t control.Ticket, run wire.Run) []byte {
	return a.Token(fmt.Sprintf("ticket %s %d %d", t.Job.In(run), t.Rank, t.Incarnation))
}

// revocationSignature is cut to 16 bytes, to save traffic: every worker is sent every revocation.
func (s *server) revocationSignature(r control.Revocation) []byte {
	return s.authority.Token(fmt.Sprintf("revocation %s %d %d %d", s.job.In(s.run), r.Rank, r.Floor, r.Epoch))[:16]
}

// serve accepts connections until ctx ends.
func (s *server) serve(ctx context.Context, listeners []net.Listener, handle func(context.Context, machine.Conn, *listener.Conn, *tls.Config)) error {
	credential, err := s.authority.Issue(identity.Name{Role: identity.Coordinator, Job: s.job, Peer: s.leader})
	if err != nil {
		return err
	}
	config := credential.TLS(func(name identity.Name) error {
		if name.Role == identity.Coordinator {
			return nil // a standby
		}
		return identity.Only(identity.Worker)(name)
	})
	verify := config.VerifyConnection
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if name, err := identity.NameOf(state); err == nil && name.Role == identity.Applicant {
			return nil // readHello authenticates it by its ticket.
		}
		return verify(state)
	}

	var ids atomic.Uint64
	acceptor := listener.NewAcceptor(2*s.ranks + spareUnauthenticated)
	return acceptor.Serve(ctx, listeners, func(ctx context.Context, raw *listener.Conn) {
		handle(ctx, machine.Conn(ids.Add(1)), raw, config)
	})
}

// handleIfRunning waits while the loop stands still, since a standby takes a handshake for a sign of life.
func (s *server) handleIfRunning(ctx context.Context, id machine.Conn, raw *listener.Conn, config *tls.Config) {
	if s.driver.awaitLoop(ctx) {
		s.handle(ctx, id, raw, config)
	}
}

func (s *server) handle(ctx context.Context, id machine.Conn, raw *listener.Conn, config *tls.Config) {
	conn := tls.Server(raw, config)
	if tcp, direct := raw.Conn.(*net.TCPConn); direct {
		socket.ResendSteadily(tcp)
	}
	_ = raw.SetDeadline(time.Now().Add(helloTimeout))
	if conn.Handshake() != nil {
		return
	}
	if name, err := identity.NameOf(conn.ConnectionState()); err == nil && name.Role == identity.Coordinator {
		raw.Authenticated()
		_ = raw.SetDeadline(time.Time{})
		s.driver.holdStandby(ctx, conn)
		return
	}
	hello, caller, err := s.readHello(raw, conn)
	if errors.Is(err, errOtherRun) { // It holds a place in the quota. It ignores this if its own coordinator is the later one.
		_ = control.Write(conn, control.Down{Epoch: s.epoch, Dismiss: err.Error()})
	}
	if err != nil {
		return
	}
	raw.Authenticated()
	_ = raw.SetDeadline(time.Time{})

	if hello.IsReaders() {
		s.driver.readers.serve(ctx, conn, s.epoch)
		return
	}
	d, outbox := s.driver, make(chan *control.Down, outboxSize)
	d.post(ctx, func() {
		d.conns[id] = workerConn{raw.Conn, outbox}
		d.machine.Hello(id, hello, caller)
	})
	var wg sync.WaitGroup
	defer wg.Wait()
	subject := &certificateSubject{key: caller.Key, expires: time.Now().Add(d.Config.Lifetime + clockSkew)}
	wg.Go(func() { s.write(ctx, conn, subject, outbox) })
	for {
		var up control.Up
		if err := wire.ReadMessage(conn, control.MaxMessage, &up); err != nil {
			// The machine hears of a relay's loss only once a worker has had time to come back. A spare never does.
			if errors.Is(err, tunnel.ErrLost) && subject.hasRank.Load() {
				s.tunnels.AwaitCallers(ctx)
			}
			d.post(ctx, func() { d.machine.Closed(id, errors.Is(err, io.EOF)) })
			return
		}
		up.Failure = recheckAbsence(up.Failure, raw.RemoteAddr())
		d.post(ctx, func() { d.machine.Message(id, up) })
	}
}

// recheckAbsence blames the worker's machine, and not the job, for a file that only the worker misses.
func recheckAbsence(f *control.Failure, worker net.Addr) *control.Failure {
	if f == nil || f.Absent == "" || f.Recovery != control.Fail {
		return f
	}
	if _, err := os.Stat(f.Absent); err != nil {
		return f
	}
	return &control.Failure{Recovery: control.Replace, Reason: fmt.Sprintf("the worker at %s does not find %s, though the coordinator does: "+
		"mount it on every machine, or put it on S3, and run the same command again", worker, f.Absent)}
}

var errOtherRun = errors.New("another run has taken its job")

// readHello reads a Hello, and checks all that it and the handshake claim.
func (s *server) readHello(raw *listener.Conn, conn *tls.Conn) (hello control.Hello, caller machine.Caller, err error) {
	state := conn.ConnectionState()
	name, err := identity.NameOf(state)
	if err != nil {
		return hello, caller, err
	}
	// Anyone can be an applicant, and an applicant has been sent no revocations.
	certified, limit := name.Role == identity.Worker, control.MaxHello(0)
	if certified {
		limit = control.MaxHello(s.ranks)
		raw.Allow(limit)
	}
	if err := wire.ReadMessage(conn, limit, &hello); err != nil {
		return hello, caller, err
	}
	if certified && hello.Job == s.job && name.Job != s.job.In(s.run) {
		return hello, caller, errOtherRun
	}
	if hello.Job != s.job || !hmac.Equal(hello.Signature, ticketSignature(s.authority, hello.Ticket, s.run)) {
		return hello, caller, errors.New("not a ticket of this run")
	}
	for _, r := range hello.Revocations {
		if !hmac.Equal(r.Signature, s.revocationSignature(r)) {
			return hello, caller, errors.New("not a revocation of this run")
		}
	}
	key, usable := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
	if !usable || certified && (name.Job != s.job.In(s.run) || name.Peer != hello.Peer) {
		return hello, caller, errors.New("not the certificate of this ticket")
	}
	from, _ := netip.ParseAddrPort(raw.RemoteAddr().String()) // Without one, it belongs to no gateway.
	return hello, machine.Caller{Key: key, Certified: certified, Address: from.Addr()}, nil
}

// certificateSubject has the parts of a worker's certificate that the machine does not know.
type certificateSubject struct {
	key     ed25519.PublicKey
	expires time.Time
	hasRank atomic.Bool // a certificate has been signed
}

// sign adds the signatures and the certificate, which the machine has no key to make.
func (s *server) sign(down *control.Down, subject *certificateSubject) (err error) {
	down.Revocations = slices.Clone(down.Revocations) // Other connections have the same list.
	for i, r := range down.Revocations {
		down.Revocations[i].Signature = s.revocationSignature(r)
	}
	if w := down.Welcome; w != nil {
		name := identity.Name{Role: identity.Worker, Job: s.job.In(s.run), Peer: w.Peer, Ranks: s.ranks, Expires: subject.expires}
		w.Run, w.Signature = s.run, ticketSignature(s.authority, w.Ticket, s.run)
		w.Certificate, err = s.authority.Sign(name, subject.key)
		subject.hasRank.Store(true)
	}
	return err
}

// write sends a connection's messages until the driver closes its outbox.
func (s *server) write(ctx context.Context, conn *tls.Conn, subject *certificateSubject, outbox <-chan *control.Down) {
	for {
		select {
		case <-ctx.Done():
			return
		case down, open := <-outbox:
			if !open {
				_ = conn.CloseWrite()
				return
			}
			err := s.sign(down, subject)
			if err == nil {
				err = control.Write(conn, down)
			}
			if errors.Is(err, control.ErrTooLarge) {
				err = fmt.Errorf("a rank's plan and the names of its state come to %w: plan less, or save fewer pieces", err)
				s.driver.post(ctx, func() { s.driver.fail(err) })
				continue
			}
			if err != nil {
				_ = conn.NetConn().Close()
				return
			}
		}
	}
}
