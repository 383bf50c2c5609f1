// Package listener accepts and authenticates workers for a public service. Until
// a connection has shown a worker's certificate it gets a handshake and nothing
// else, and the number, rate, age and size of such connections are bounded. A
// certificate is good for a few connections at a time, and until it expires.
package listener

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"lockstep/internal/net/socket"
	"lockstep/internal/proto/identity"
	"lockstep/internal/proto/wire"
)

const maxUnauthenticated = 4096

// Listener admits workers to one service.
type Listener struct {
	// Explain, if not nil, tells a worker of this deployment why it is refused.
	Explain func(conn *tls.Conn, refusal error)
	// WriteTimeout, if not zero, is how long a worker may take nothing of what is written to it.
	WriteTimeout time.Duration

	config   *tls.Config
	routes   map[string]route // by protocol
	acceptor *Acceptor
	quota    quota
	refused  atomic.Int64
}

// route is for the connections whose handshake names one protocol.
type route struct {
	roles  []identity.Role
	handle Handler
}

// New returns a listener that presents role's certificate.
func New(authority *identity.Authority, role identity.Role) (*Listener, error) {
	credential, err := authority.Issue(identity.Name{Role: role})
	if err != nil {
		return nil, err
	}
	l := &Listener{routes: map[string]route{}, acceptor: NewAcceptor(maxUnauthenticated)}
	l.config = credential.TLS(func(identity.Name) error { return nil })
	l.config.DynamicRecordSizingDisabled = true
	signed := l.config.VerifyConnection
	l.config.VerifyConnection = func(state tls.ConnectionState) error { return cmp.Or(signed(state), l.checkRole(state)) }
	return l, nil
}

// Route has handle serve those who name a protocol in their handshake, and have one of some roles. It comes before Serve.
func (l *Listener) Route(protocol string, handle Handler, roles ...identity.Role) {
	l.routes[protocol], l.config.NextProtos = route{roles, handle}, append(l.config.NextProtos, protocol)
}

func (l *Listener) checkRole(state tls.ConnectionState) error {
	n, err := identity.NameOf(state)
	switch r, routed := l.routes[state.NegotiatedProtocol]; {
	case err != nil:
		return err
	case routed && slices.Contains(r.roles, n.Role):
		return nil
	case routed:
		return fmt.Errorf("%s is not for a %s", state.NegotiatedProtocol, n.Role)
	case n.Peer.Rank < 0 || int(n.Peer.Rank) >= n.Ranks || n.Ranks > wire.MaxRanks:
		return fmt.Errorf("there is no rank %d of %d", n.Peer.Rank, n.Ranks)
	}
	return identity.Only(identity.Worker)(n)
}

// TCP returns what lies beneath a connection that a Handler was given.
func TCP(conn *tls.Conn) *net.TCPConn {
	beneath := conn.NetConn()
	if patient, ok := beneath.(socket.PatientWriter); ok {
		beneath = patient.Conn
	}
	return beneath.(*Conn).Conn.(*net.TCPConn)
}

// Refused counts the connections that never showed a worker's certificate that was good.
func (l *Listener) Refused() int64 { return l.refused.Load() }

// Handler serves one worker. Its context ends, and conn is closed, when it
// returns, the certificate expires or the service stops.
type Handler func(ctx context.Context, conn *tls.Conn, name identity.Name)

// Serve runs handle for each worker that connects and names no protocol. When ctx ends it closes the
// listeners, waits for the handlers and returns nil.
func (l *Listener) Serve(ctx context.Context, listeners []net.Listener, handle Handler) error {
	return l.acceptor.Serve(ctx, listeners, func(ctx context.Context, raw *Conn) {
		var beneath net.Conn = raw
		if l.WriteTimeout != 0 {
			beneath = socket.PatientWriter{Conn: raw, Timeout: l.WriteTimeout}
		}
		conn := tls.Server(beneath, l.config)
		err := raw.handshake(conn)
		var name identity.Name
		if err == nil {
			name, err = identity.NameOf(conn.ConnectionState())
		}
		if err != nil {
			l.refused.Add(1)
			return
		}
		if err := cmp.Or(name.CheckVersion(), checkExpiry(name)); err != nil {
			l.refused.Add(1)
			if l.Explain != nil {
				l.Explain(conn, err)
			}
			return
		}
		ctx, cancel := context.WithDeadline(ctx, name.Expires)
		defer cancel()
		context.AfterFunc(ctx, func() { _ = raw.Close() })
		protocol := conn.ConnectionState().NegotiatedProtocol
		release, admitted := l.quota.take(name, protocol, raw)
		if !admitted {
			return
		}
		defer release()
		if r, routed := l.routes[protocol]; routed {
			r.handle(ctx, conn, name)
		} else {
			handle(ctx, conn, name)
		}
	})
}

func checkExpiry(name identity.Name) error {
	now := time.Now()
	if now.Before(name.Expires) {
		return nil
	}
	return fmt.Errorf("the worker's certificate expired at %s, and it is %s here: check this machine's clock and the coordinator's",
		name.Expires.UTC().Format(time.RFC3339), now.UTC().Format(time.RFC3339))
}
