// Package tunnel lets workers reach a coordinator that accepts no connections.
//
// The coordinator dials each relay and keeps that connection, its tunnel, open. A worker
// dials a relay too, which passes its bytes through the tunnel as one stream among many.
// Inside, the two run the same TLS session as over TCP, so the relay reads neither a
// ticket nor a plan.
//
//	worker ──TLS──▶ relay ◀──TLS, streams── coordinator
//	       ════════════ TLS, end to end ═══▶
//
// A coordinator judges a worker by what its kernel knows of the connection. Here that is the
// relay's kernel, so the relay reports it. Only such a report counts against a worker:
// a tunnel that is slow, silent or lost says nothing about the workers behind it.
//
// No rows travel on these connections, so none wait behind any.
// journal/no-inbound-port.md has the other designs.
package tunnel

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"time"

	"lockstep/internal/net/socket"
	"lockstep/internal/proto/identity"
	"lockstep/internal/proto/wire"
)

// The names by which a handshake tells a relay what a connection is for.
const (
	OpenProtocol = "lockstep-tunnel"
	CallProtocol = "lockstep-call"
)

const (
	dialTimeout = 2 * time.Second
	// setupTimeout is generous, since a thousand workers may connect at once.
	setupTimeout = 10 * time.Second
	maxMessage   = 1 << 10
)

// opening is a coordinator's first message. Its certificate names its job.
type opening struct {
	// Address tells a job's coordinators apart. It is the one that workers would dial directly.
	Address string `json:"address"`
	// Epoch decides which is the newest. Among equals that is the last to dial.
	Epoch wire.Epoch `json:"epoch"`
}

// call is a caller's first message. Its certificate names its job.
type call struct {
	// Except is the address of a coordinator that it does not want, as it is connected to that one.
	Except string `json:"except,omitempty"`
}

// answer has the address of the coordinator to which a caller is now connected, or none.
type answer struct {
	Address string `json:"address,omitempty"`
}

// ErrNobody says that the relay has no tunnel for the job, or only the one that was not wanted.
var ErrNobody = errors.New("no coordinator of the job has dialled the relay")

// Call is a connection through a relay, on which a handshake with the coordinator can begin.
type Call struct {
	net.Conn
	// TCP leads to the relay.
	TCP *net.TCPConn
	// Coordinator is the address of the one that was reached.
	Coordinator string
}

// Dial reaches the newest coordinator of a credential's job, unless that has the address except.
// If wrap is not nil, the bytes to and from the relay go through what it returns.
func Dial(ctx context.Context, relay string, credential *identity.Credential, except string, wrap func(net.Conn) net.Conn) (*Call, error) {
	conn, tcp, err := dialRelay(ctx, relay, credential, CallProtocol, wrap)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, func() { socket.Reset(tcp) })()
	var got answer
	if err = wire.WriteMessage(conn, call{except}); err == nil {
		err = wire.ReadMessage(conn, maxMessage, &got)
	}
	if err == nil && got.Address == "" {
		err = ErrNobody
	}
	if err != nil {
		socket.Reset(tcp)
		return nil, err
	}
	return &Call{Conn: conn, TCP: tcp, Coordinator: got.Address}, nil
}

func dialRelay(ctx context.Context, relay string, credential *identity.Credential, protocol string, wrap func(net.Conn) net.Conn) (*tls.Conn, *net.TCPConn, error) {
	beneath, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, "tcp4", relay)
	if err != nil {
		return nil, nil, err
	}
	tcp := beneath.(*net.TCPConn)
	socket.ResendSteadily(tcp)
	if wrap != nil {
		beneath = wrap(tcp)
	}
	config := credential.TLS(identity.Compatible(identity.Relay))
	config.NextProtos = []string{protocol}
	conn := tls.Client(beneath, config)
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	if err := conn.HandshakeContext(ctx); err != nil {
		socket.Reset(tcp)
		return nil, nil, err
	}
	return conn, tcp, nil
}
