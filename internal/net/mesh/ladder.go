package mesh

import (
	"fmt"
	"slices"
	"time"

	"lockstep/internal/net/punch"
	"lockstep/internal/proto/wire"
)

// ladder decides when a neighbour with no direct link falls back to a multi-hop
// route, and then to a tunnel. The dialer keeps trying all the while. The ladder has
// no state of its own: docs/nat.md has its rules as a table.
type ladder struct {
	*clock
	roster        *roster
	routes        *routeTable
	schedule      *schedule
	links         *transport
	dialer        *dialer
	paths         *pathFinder
	tunnels       *tunneler
	requireDirect bool
	// storeTrip is how long a frame takes through the store. A route that is late is worth waiting for as long:
	// in a large job most are only late because workers are busy, and the store would add to their work.
	storeTrip time.Duration
}

// advance takes the steps that are due for p. Each step has p woken for its next.
// It returns an error if the mesh must be direct and cannot be.
func (l *ladder) advance(p *peer) error {
	if l.routes.direct(p) != nil || !l.roster.self.isRegistered() {
		return nil
	}
	if p.isShortcut() {
		l.dialer.advanceShortcut(p)
		return nil
	}
	if !p.isRegistered() {
		// It may be this worker that has lost the rendezvous. Others can then
		// still forward to a replacement whose address it will never learn.
		wanted := l.routes.wasComplete && l.routes.multiHop(p) == nil && !l.requireDirect
		if wanted && !l.schedule.postpone(p, l.routes.waitingSince(p)+multiHopLimit) {
			l.tryMultiHop(p)
		}
		return nil
	}
	l.dialer.advance(p)
	if l.paths.mayBeOneWay(p) {
		l.tunnels.awaitInvitation(p)
	}
	if l.routes.sparesForwarders(p) && l.roster.isHardToLink(p) {
		l.tryTunnel(p)
	}
	if l.routes.multiHop(p) != nil || l.awaitHandshake(p) {
		return nil
	}
	if l.requireDirect {
		return l.limitWaitForDirect(p)
	}
	l.tryMultiHop(p)
	l.tryTunnel(p)
	return nil
}

// awaitHandshake postpones the fallbacks while p's link is so nearly there that
// another route would be wasted, and reports whether it did.
func (l *ladder) awaitHandshake(p *peer) bool {
	c := l.dialer.connection(p)
	return c != nil && !l.dialer.hasFailed(p) && l.schedule.postpone(p, c.since+synResendTime)
}

func (l *ladder) tryMultiHop(p *peer) {
	since := l.routes.waitingSince(p)
	if l.schedule.postpone(p, max(l.paths.nextAsk(p), since+l.multiHopDelay(p))) {
		return
	}
	if l.dialer.isBusy() && l.now < max(since, l.routes.progressAt)+multiHopLimit {
		// A thousand peers may be waiting here, so the busier, the less often we look.
		l.schedule.wakeAt(p, l.now+checkInterval/4+time.Duration(l.links.pending)*checkInterval/64)
		return
	}
	l.paths.ask(p)
}

// multiHopDelay returns how long a direct link to p is worth waiting for.
func (l *ladder) multiHopDelay(p *peer) time.Duration {
	switch method := l.roster.plan(p).Method; {
	case l.dialer.hasStalled(p), method == punch.Impossible, method == punch.Spray && !l.dialer.helpers.isChosen(p):
		return 0
	case method == punch.Guess:
		return multiHopLimit // the symmetric end knows its helpers, and will ask one
	case p.address.NAT.Resets || l.roster.self.address.NAT.Resets:
		return synResendTime + multiHopAfter
	}
	return multiHopAfter
}

func (l *ladder) tryTunnel(p *peer) {
	if tunnel := l.routes.tunnel(p); tunnel != nil {
		l.tunnels.limitHandshake(tunnel)
	} else if l.tunnels.hasRelays() && !l.schedule.postpone(p, l.tunnelDue(p)) {
		l.tunnels.invite(p)
	}
}

// tunnelDue returns when to use a relay for p: at once if nothing else could ever
// work, and otherwise when nothing else has for a while.
func (l *ladder) tunnelDue(p *peer) moment {
	if l.needsRelay(p) || l.routes.sparesForwarders(p) && l.roster.isHardToLink(p) {
		return l.now
	}
	since, activeAt := l.routes.waitingSince(p), l.routes.progressAt
	if l.dialer.isBusy() {
		activeAt = l.now
	}
	return min(max(since+l.tunnelDelay(p), activeAt+relayAfter), since+relayLimit)
}

// needsRelay reports whether the roster rules out a link and a multi-hop route to p.
func (l *ladder) needsRelay(p *peer) bool {
	self := l.roster.self
	couldForward := func(q *peer) bool { return !q.isRegistered() || self.couldLink(q) && q.couldLink(p) }
	return !self.couldLink(p) && !slices.ContainsFunc(l.roster.axes[p.axis], couldForward)
}

// isStranded reports whether only the store is left for a neighbour that has no route.
func (l *ladder) isStranded(p *peer) bool {
	waited := l.routes.Waited(p.Rank, l.now)
	return waited > l.timeout(p.Rank) || l.dialer.hasStalled(p) && waited > strandedAfter+l.storeTrip || !l.tunnels.hasRelays() && l.needsRelay(p)
}

// tunnelDelay returns how long the better routes to p may take.
func (l *ladder) tunnelDelay(p *peer) time.Duration {
	if l.roster.isHardToLink(p) {
		return relayAfter + 2*sprayTime
	}
	return relayAfter
}

// timeout returns how long it takes to try every way to a neighbour. The mesh goes
// on trying after that, but turns to the store, or else reports the neighbour as unreachable.
func (l *ladder) timeout(rank wire.Rank) time.Duration {
	p := l.roster.peers[rank]
	switch {
	case l.routes.isStranded(p):
		return never
	case l.dialer.connection(p) != nil:
		return handshakeTimeout // Its kernel has answered, so it is only slow.
	case !p.isRegistered() || l.requireDirect:
		return joinTime
	}
	return l.tunnelDelay(p) + tunnelTime + l.storeTrip
}

// limitWaitForDirect gives up on a peer that stays out of reach for longer than it
// would take to replace a dead one, while no other link comes up. Once the mesh has
// been complete, a missing link is a fault to be waited out, not a reason to refuse.
func (l *ladder) limitWaitForDirect(p *peer) error {
	if l.routes.wasComplete || l.schedule.postpone(p, max(l.routes.waitingSince(p), l.routes.progressAt)+refuseAfter) {
		return nil
	}
	return notDirect(l.roster, p, fmt.Sprintf("punching did not join them in %v", refuseAfter))
}
