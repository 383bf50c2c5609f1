package coordinator

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"time"

	"lockstep/internal/net/tunnel"
	"lockstep/internal/proto/control"
	"lockstep/internal/proto/identity"
	"lockstep/internal/proto/wire"
)

// tunnels are a coordinator's to the relays of its Config. They are opened once its job is known. The zero value has none.
type tunnels struct {
	mu       sync.Mutex
	listener *tunnel.Listener
}

// lastEpoch stands for the epoch of one that tells of a job's end, so that relays prefer it to any that is frozen.
const lastEpoch = ^wire.Epoch(0)

// listenFor returns direct, and a listener for those who come for a job through the relays.
func (c *Coordinator) listenFor(job wire.Job, epoch wire.Epoch, direct net.Listener) []net.Listener {
	if l := c.openTunnels(job, epoch); l != nil {
		return []net.Listener{direct, l.Lend()}
	}
	return []net.Listener{direct}
}

// openTunnels returns nil if there are no relays. A job's first coordinator calls it before it has an epoch, with zero.
func (c *Coordinator) openTunnels(job wire.Job, epoch wire.Epoch) *tunnel.Listener {
	if len(c.Config.Relays) == 0 {
		return nil
	}
	t, id := &c.tunnels, job.In(c.Config.run())
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.listener != nil && t.listener.Job() == id {
		return t.listener
	}
	if t.listener != nil { // It has lost a race for the location, and found another job there.
		t.listener.Close()
	}
	t.listener, _ = tunnel.Listen(c.Authority, id, epoch, c.Address, c.Config.Relays) // If no certificate can be made, serving fails too, and says so.
	return t.listener
}

func (t *tunnels) close() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.listener != nil {
		t.listener.Close()
		t.listener = nil
	}
}

// passFor returns what the worker with a ticket shows to the relays, or nil if there are none.
func (c *Coordinator) passFor(ticket control.Ticket) (*control.Pass, error) {
	if len(c.Config.Relays) == 0 {
		return nil, nil
	}
	// The invocation may wait in a queue for as long as the job waits for it.
	expires := time.Now().Add(c.Config.RoundTimeout + c.Config.Lifetime + clockSkew)
	credential, err := c.Authority.Issue(identity.Name{Role: identity.Pass, Job: ticket.Job.In(c.Config.run()), Peer: ticket.Peer, Expires: expires})
	return &control.Pass{Relays: c.Config.Relays, Key: credential.Key, Certificate: credential.Certificate}, err
}

// A way makes a connection to one of a job's coordinators, for another or for its command.
type way func(context.Context) (net.Conn, error)

func directWays(addresses ...string) (ways []way) {
	for _, address := range addresses {
		ways = append(ways, func(ctx context.Context) (net.Conn, error) {
			return (&net.Dialer{}).DialContext(ctx, "tcp", address)
		})
	}
	return ways
}

// relayedWays lead to the newest coordinator of a job, unless that has the address except.
func (c Config) relayedWays(authority *identity.Authority, job wire.Job, except string) (ways []way) {
	for _, relay := range c.Relays {
		ways = append(ways, func(ctx context.Context) (net.Conn, error) {
			credential, err := tunnel.CoordinatorCredential(authority, job.In(c.run()))
			if err != nil {
				return nil, err
			}
			return tunnel.Dial(ctx, relay, credential, except, nil)
		})
	}
	return ways
}

// dial returns a connection whose handshake is done.
func (w way) dial(ctx context.Context, config *tls.Config) (*tls.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, leaderTimeout)
	defer cancel()
	beneath, err := w(ctx)
	if err != nil {
		return nil, err
	}
	conn := tls.Client(beneath, config)
	if err := conn.HandshakeContext(ctx); err != nil {
		_ = beneath.Close()
		return nil, err
	}
	return conn, nil
}
