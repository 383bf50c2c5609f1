package mesh

import (
	"math/rand/v2"
	"sync/atomic"

	"lockstep/internal/net/heal"
	"lockstep/internal/net/relay"
	"lockstep/internal/net/route"
	"lockstep/internal/proto/wire"
)

// monitor finds the links that a gateway has forgotten, which it does without
// telling either end. A busy link shows that by not being acknowledged, and an idle
// one by the kernel's keep-alives. The monitor asks the kernel, and closes or probes
// links as package heal decides. It also lists the links that are stuck, for the coordinator
// to judge, since a new link over the same path may be no better.
type monitor struct {
	*clock
	roster *roster
	routes *routeTable
	links  *transport

	stalls      heal.StallDetector
	keepAlive   *heal.KeepAlive
	histories   []heal.History // by peer.index
	watched     []*link        // written to, and not yet seen to be acknowledged
	heardAt     moment         // the last arrival that shows the gateway to have its mappings
	checkTimer  *timer
	reviewTimer *timer
	pingTimer   *timer
	stuck       atomic.Pointer[[]wire.Peer] // for Report.Stuck
}

// linkHealth is the monitor's state for one link.
type linkHealth struct {
	heal.Link
	delivery heal.Delivery
	watched  bool // in monitor.watched
}

func newMonitor(c *clock, r *roster, routes *routeTable, links *transport) *monitor {
	m := &monitor{
		clock: c, roster: r, routes: routes, links: links,
		keepAlive: heal.NewKeepAlive(len(r.neighbours)), histories: make([]heal.History, len(r.all)),
	}
	m.checkTimer, m.reviewTimer, m.pingTimer = newTimer(m.check), newTimer(m.reviewKeepAlive), newTimer(m.ping)
	m.stuck.Store(new([]wire.Peer))
	return m
}

// startKeepAlive has the kernel probe l, out of step with the other links.
func (m *monitor) startKeepAlive(l *link) {
	half := m.keepAlive.Interval() / 2
	if l.peer != nil && l.peer.isShortcut() { // They are many, and must not make the probes of the links that are needed rarer.
		half = heal.Affordable(len(m.roster.all)) / 2
	}
	l.socket.KeepAlive(half + rand.N(half))
}

func (m *monitor) reviewKeepAlive() {
	if !m.keepAlive.Review(m.now) {
		return
	}
	for _, p := range m.roster.neighbours {
		if l := m.routes.direct(p); l != nil {
			m.startKeepAlive(l)
		}
	}
}

// ping holds the mappings of idle links, if the kernel's keep-alives cannot.
func (m *monitor) ping() {
	if !m.keepAlive.Pings() {
		return
	}
	for _, p := range m.roster.neighbours {
		if l := m.routes.direct(p); l != nil && !l.dirty && !l.full {
			if info := l.info(m.now); !info.Waiting && info.Silent >= heal.PingInterval/2 {
				m.links.sendControl(l, wire.Frame{Kind: wire.Ping})
				l.onlyProbed = true
			}
		}
	}
	m.pingTimer.setBy(m.now + heal.PingInterval)
}

// watch has l checked until what was written to it is acknowledged.
func (m *monitor) watch(l *link) {
	if !l.health.watched {
		l.health.watched = true
		m.watched = append(m.watched, l)
		m.checkTimer.setBy(m.now + checkInterval)
	}
}

func (m *monitor) check() {
	watched := m.watched
	m.watched = nil
	var stuck []wire.Peer
	for _, l := range watched {
		l.health.watched = false
		if l.state == closed {
			continue
		}
		var history heal.History
		if l.peer != nil {
			history = m.histories[l.peer.index]
		}
		info := l.info(m.now)
		info.Owed = info.Owed && !l.onlyProbed // Or probes would keep up the suspicion that they are to settle.
		sample := heal.Sample{Unacknowledged: info.Waiting, Retransmitting: info.TimedOut, Silence: info.Silent, Idle: l.onlyProbed}
		sample.Optional = l.peer != nil && l.peer.isShortcut() && l.state == established
		// A relay is always to be heard from, and it alone would know of bytes that are stuck on their way here.
		awaited := l.isToRelay() && l.state == established
		if l.health.delivery.Check(info.Owed, info.Acked, m.now) || awaited && info.SinceData > 2*relay.Heartbeat {
			stuck = append(stuck, m.dependants(l)...)
		}
		switch m.stalls.Check(&l.health.Link, history, sample, m.now) {
		case heal.Acknowledged:
			if awaited {
				m.watch(l)
			}
		case heal.Waiting:
			m.watch(l)
		case heal.Stalled:
			m.links.close(l, errStalled)
		}
	}
	if len(stuck) > 0 {
		m.checkTimer.setBy(m.now + checkInterval)
	}
	m.stuck.Store(new(stuck[:min(len(stuck), route.MaxReported)]))
}

// dependants returns the neighbours that l carries frames to, or that have no route until it does.
func (m *monitor) dependants(l *link) (peers []wire.Peer) {
	if l.isToRelay() {
		for _, p := range m.roster.neighbours {
			if best := m.routes.best(p); best == nil && !m.routes.isStranded(p) || best != nil && best.relay == l.relay {
				peers = append(peers, p.Peer)
			}
		}
	} else if l.peer != nil && !l.peer.isShortcut() && (l.state == established || !m.routes.Has(l.peer.Rank) && !m.routes.isStranded(l.peer)) {
		peers = append(peers, l.peer.Peer)
	}
	return peers
}

// heard notes that bytes have arrived on l. A new link proves nothing, since it may
// have been made after a flush, and nor does one that does not pass the gateway.
func (m *monitor) heard(l *link) {
	isOld := l.state == established && m.now > l.since+callInterval
	if isOld && (l.peer == nil || l.peer.address.Public.Addr() != m.roster.self.address.Public.Addr()) {
		m.heardAt = m.now
	}
}

// suspect tests p's link, if it has one, with a ping and a short timeout.
func (m *monitor) suspect(p *peer) {
	if l := m.routes.direct(p); l != nil && !l.health.Suspect {
		l.health.Suspect = true
		m.links.sendControl(l, wire.Frame{Kind: wire.Ping})
	}
}

// rendezvousLost tests every link if the gateway may have been flushed.
func (m *monitor) rendezvousLost() {
	m.keepAlive.RendezvousLost(m.now)
	if heal.MayBeFlushed(m.roster.self.address.NAT.Mapping, m.heardAt, m.now) {
		for _, p := range m.roster.neighbours {
			m.suspect(p)
		}
	}
}

// linkBroke records the end of a direct link, and returns when to dial again.
func (m *monitor) linkBroke(l *link, cause heal.Cause) heal.Redial {
	if cause.Silent() {
		m.keepAlive.LinkDied(m.now)
		m.reviewTimer.setBy(m.keepAlive.ReviewAt())
		m.pingTimer.setBy(m.now)
	}
	return m.histories[l.peer.index].Broke(cause, l.since, m.now)
}

// forget drops the history of a peer whose incarnation or address has changed.
func (m *monitor) forget(p *peer) { m.histories[p.index] = heal.History{} }
