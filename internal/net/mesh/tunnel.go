package mesh

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"lockstep/internal/net/heal"
	"lockstep/internal/net/socket"
	"lockstep/internal/proto/identity"
	"lockstep/internal/proto/wire"
)

// tunneler makes tunnels through the relays.
//
// A rank connects to the relays only when it needs one, or a peer may. One that needs it
// invites the peer through it. An invitation to a rank that is not connected is lost, and
// is sent again. The rank that leads then opens the tunnel.
type tunneler struct {
	*clock
	roster   *roster
	routes   *routeTable
	schedule *schedule
	links    *transport

	relays      []*relayConn
	invitations []invitations // by peer.index
	timer       *timer
}

type invitations struct {
	nextAt moment
	sent   int
}

func newTunneler(c *clock, r *roster, routes *routeTable, s *schedule, links *transport) *tunneler {
	t := &tunneler{clock: c, roster: r, routes: routes, schedule: s, links: links, invitations: make([]invitations, len(r.neighbours))}
	t.timer = newTimer(t.checkRelays)
	return t
}

func (t *tunneler) hasRelays() bool { return len(t.relays) > 0 }

func (t *tunneler) addRelays(addresses []netip.AddrPort) {
	for _, address := range addresses {
		if !slices.ContainsFunc(t.relays, func(c *relayConn) bool { return c.address == address }) {
			t.relays = append(t.relays, &relayConn{address: address, links: t.links})
		}
	}
}

func (t *tunneler) forget(p *peer) { t.invitations[p.index] = invitations{} }

// invite asks p for a tunnel, through another relay each time.
func (t *tunneler) invite(p *peer) {
	in := &t.invitations[p.index]
	if t.schedule.postpone(p, in.nextAt) {
		return
	}
	for _, c := range t.relays {
		t.dial(c)
	}
	in.nextAt = t.now + checkInterval
	for i := range t.relays {
		c := t.relays[(int(t.roster.self.Rank+p.Rank)+in.sent+i)%len(t.relays)]
		if c.isUp() {
			c.send(p, wire.Frame{Kind: wire.Invite})
			in.nextAt = t.now + min(heal.Backoff(time.Second, in.sent), 2*callInterval)
			in.sent++
			break
		}
		if c.link != nil && c.failures == 0 {
			break // worth waiting for, so that the relays share the load
		}
	}
	t.schedule.wakeAt(p, in.nextAt)
}

// awaitInvitation stays connected to the relays, where p will look for this rank if it has no route.
func (t *tunneler) awaitInvitation(p *peer) {
	for _, c := range t.relays {
		t.dial(c)
	}
	t.schedule.wakeAt(p, t.now+relayAfter)
}

// limitHandshake closes a tunnel whose handshake has taken too long.
func (t *tunneler) limitHandshake(tunnel *link) {
	if tunnel.state != established && !t.schedule.postpone(tunnel.peer, tunnel.since+handshakeTimeout) {
		t.links.close(tunnel, errStalled)
	}
}

func (t *tunneler) dial(c *relayConn) {
	if c.link != nil || t.now < c.dialAt || t.spareDescriptors() <= 0 {
		return
	}
	l, err := t.links.dial(0, c.address, 0)
	if err != nil {
		t.disconnect(c)
		return
	}
	l.relay, l.client = c, true
	c.link, c.heardAt = l, t.now
	t.timer.setBy(t.now + checkInterval)
}

// spareDescriptors returns how many descriptors are neither used for a relay nor reserved
// for direct links.
func (t *tunneler) spareDescriptors() int {
	n := t.links.capacity
	for _, p := range t.roster.neighbours {
		if t.routes.direct(p) != nil || !p.isSymmetric() && !t.roster.self.isSymmetric() {
			n--
		}
	}
	for _, c := range t.relays {
		if c.link != nil {
			n--
		}
	}
	return n
}

// relayEstablished lets the peers with no route use c at once.
func (t *tunneler) relayEstablished(c *relayConn) {
	c.failures, c.heardAt = 0, t.now
	for _, p := range t.roster.neighbours {
		if t.routes.best(p) == nil {
			in := &t.invitations[p.index]
			in.nextAt = min(in.nextAt, t.now)
			t.schedule.wake(p)
		}
	}
}

// relayClosed returns an error if the mesh lacks a route, and can work with none of its relays.
func (t *tunneler) relayClosed(c *relayConn, why error) error {
	t.disconnect(c)
	_, c.refused = errors.AsType[identity.Refusal](why)
	if t.routes.Missing() == 0 || slices.ContainsFunc(t.relays, func(c *relayConn) bool { return !c.refused }) {
		return nil
	}
	return fmt.Errorf("the relay at %s: %w", c.address, why)
}

// disconnect backs off from a relay, and closes the tunnels through it.
func (t *tunneler) disconnect(c *relayConn) {
	pause := min(heal.Backoff(heal.FirstBackoff, c.failures), callInterval/2)
	*c = relayConn{address: c.address, links: c.links, dialAt: t.now + pause, failures: c.failures + 1}
	for _, p := range t.roster.neighbours {
		if tunnel := t.routes.tunnel(p); tunnel != nil && tunnel.relay == c {
			t.links.close(tunnel, errStalled)
		}
	}
}

// checkRelays closes the connection to a relay whose heartbeat has stopped. It asks
// the kernel when data last came, in case it is this worker that has been asleep.
func (t *tunneler) checkRelays() {
	for _, c := range t.relays {
		if c.isUp() {
			c.heardAt = t.now - c.link.info(t.now).SinceData
		}
		switch {
		case c.link == nil:
		case t.now > c.heardAt+relayTimeout:
			t.links.close(c.link, errStalled)
		default:
			t.timer.setBy(c.heardAt + relayTimeout + checkInterval)
		}
	}
}

// receive takes a frame from a relay. What the relay says about its sender is
// trusted to start a handshake, and for nothing else.
func (t *tunneler) receive(c *relayConn, f *wire.Frame) {
	defer wire.Recycle(f.Payload)
	p := t.roster.neighbour(f.From.Rank)
	if p == nil || p.Peer != f.From {
		return
	}
	leader, tunnel := leads(t.roster.self.Rank, p.Rank), t.routes.tunnel(p)
	sameRelay := tunnel != nil && tunnel.relay == c
	sameTunnel := sameRelay && tunnel.number == f.Tunnel()
	switch {
	case f.Kind == wire.Invite && !leader:
		c.send(p, wire.Frame{Kind: wire.Invite})
	case f.Kind == wire.Invite && (tunnel == nil || tunnel.state == established && t.now > tunnel.since+callInterval):
		// An invitation long after the tunnel was made means that p has lost it.
		t.open(c, p, rand.Uint32())
	case f.Kind == wire.Hangup && (sameTunnel || sameRelay && f.Flags.Has(wire.Fin)):
		t.links.close(tunnel, errStalled)
	case f.Kind == wire.Carry && sameTunnel:
		tunnel.relayed.add(f.Payload)
	case f.Kind == wire.Carry && !leader:
		t.open(c, p, f.Tunnel()).relayed.add(f.Payload)
	}
}

func (t *tunneler) open(c *relayConn, p *peer, number uint32) *link {
	if old := t.routes.tunnel(p); old != nil {
		t.links.close(old, errUnneeded)
	}
	tunnel := &link{socket: socket.None, relayed: newTunnelInput(), relay: c, number: number, peer: p, client: leads(t.roster.self.Rank, p.Rank)}
	t.routes.setTunnel(p, tunnel)
	t.links.beginHandshake(tunnel)
	return tunnel
}

func (t *tunneler) tunnelClosed(tunnel *link) {
	p := tunnel.peer
	t.routes.setTunnel(p, nil)
	t.invitations[p.index] = invitations{nextAt: t.now + heal.FirstBackoff}
	tunnel.relay.send(p, wire.HangupFrame{Tunnel: tunnel.number}.Frame())
	t.schedule.wake(p)
}

func (t *tunneler) shutDown() {
	for _, p := range t.roster.neighbours {
		if tunnel := t.routes.tunnel(p); tunnel != nil {
			t.links.discard(tunnel)
		}
	}
}
