package mesh

import (
	"fmt"

	"lockstep/internal/net/descriptors"
	"lockstep/internal/net/punch"
	"lockstep/internal/net/rendezvous"
	"lockstep/internal/net/route"
	"lockstep/internal/net/socket"
	"lockstep/internal/proto/wire"
	"lockstep/internal/report"
)

// node holds one rank's parts together. Each of its methods takes one event, from
// the transport, the rendezvous or a timer, and tells the parts that it concerns.
type node struct {
	*clock
	roster    *roster
	routes    *routeTable
	schedule  *schedule
	links     *transport
	port      *port
	dialer    *dialer
	monitor   *monitor
	paths     *pathFinder
	tunnels   *tunneler
	prober    *prober
	ladder    *ladder
	overflow  *overflow
	forwarder *forwarder

	config      Config
	status      *status
	reportTimer *timer
	err         error // ends the loop
}

func newNode(config Config, client *rendezvous.Client) (*node, error) {
	c := new(clock)
	r := newRoster(config.Credential, route.NewTopology(config.Ranks, config.Grid && !config.RequireDirect))
	neighbours, capacity := len(r.neighbours), descriptors.ForLinks(socket.Limit())
	if neighbours > capacity {
		return nil, fmt.Errorf("%d links do not fit in %d descriptors: use the grid", neighbours, socket.Limit())
	}
	if config.Shortcuts {
		r.addShortcuts(descriptors.ForShortcuts(2 * int(r.Columns)))
	}
	n := &node{clock: c, roster: r, routes: newRouteTable(c, r), config: config}
	n.links = &transport{clock: c, roster: r, inbox: newInbox(), events: n, sockets: map[socket.Socket]*link{}, capacity: capacity}
	var err error
	n.port, err = openPort(c, n.links, len(r.all))
	if err != nil {
		return nil, err
	}
	n.schedule = newSchedule(c, len(r.all), n.advanceDuePeers)
	n.dialer = newDialer(c, r, n.routes, n.schedule, n.links, n.port, client, config.RequireDirect)
	n.monitor = newMonitor(c, r, n.routes, n.links)
	n.paths = &pathFinder{clock: c, roster: r, routes: n.routes, schedule: n.schedule, links: n.links, paths: make([]paths, neighbours)}
	n.tunnels = newTunneler(c, r, n.routes, n.schedule, n.links)
	n.prober = newProber(c, r, n.routes, n.links, n.tunnels)
	n.ladder = &ladder{
		clock: c, roster: r, routes: n.routes, schedule: n.schedule, links: n.links,
		dialer: n.dialer, paths: n.paths, tunnels: n.tunnels, requireDirect: config.RequireDirect,
	}
	n.forwarder = newForwarder(c, r, n.routes, n.links, n.fence, config)
	gate := &shortcutGate{clock: c, roster: r, routes: n.routes, schedule: n.schedule, carried: n.carried, rate: float64(config.LinkRate)}
	gate.timer, n.dialer.gate, n.forwarder.gate = newTimer(gate.look), gate, gate
	n.overflow = n.forwarder.overflow
	n.overflow.isStranded, n.overflow.changed = n.ladder.isStranded, n.retryAll
	if store := n.overflow.store; store != nil {
		n.ladder.storeTrip = store.RoundTrip / 2
	}

	n.status = &status{
		registered: make(chan struct{}), ready: n.routes.complete,
		links: &n.routes.linked, writes: &n.links.writes, traffic: &n.forwarder.traffic,
		stuck: &n.monitor.stuck, probes: &n.prober.result, arrivals: &n.links.arrivals, whyStore: &n.overflow.why,
	}
	n.status.routes.Store(&route.Report{})
	n.reportTimer = newTimer(n.reportRoutes)
	n.reportTimer.setBy(0)
	return n, nil
}

// timers returns those of all the parts, in the order in which they run.
func (n *node) timers() []*timer {
	return []*timer{
		n.dialer.helpers.timer, n.dialer.gate.timer, n.schedule.timer,
		n.monitor.checkTimer, n.port.timer, n.tunnels.timer, n.monitor.reviewTimer, n.monitor.pingTimer, n.prober.timer,
		// After the others, so that a worker short of CPU reports nothing that it has yet to try.
		n.overflow.timer, n.reportTimer,
		n.forwarder.delays.timer, n.forwarder.lossTimer, n.forwarder.parkTimer, n.forwarder.corner.timer, n.dialer.pacer.timer,
	}
}

// carried returns all bytes that have come and gone over the worker's link.
func (n *node) carried() (bytes [2]int64) {
	if n.config.OtherBytes != nil {
		bytes = n.config.OtherBytes()
	}
	return [2]int64{bytes[0] + n.links.arrivals.arrived.Load(), bytes[1] + n.links.arrivals.left.Load()}
}

func (n *node) shutDown() {
	n.tunnels.shutDown()
	n.port.shutDown()
	n.links.shutDown()
}

// failIf ends the mesh unless err is nil.
func (n *node) failIf(err error) {
	if err != nil {
		n.err = err
	}
}

// Timers.

func (n *node) advanceDuePeers() {
	n.dialer.pacer.clearBacklog()
	n.schedule.forEachDue(n.roster.all, func(p *peer) { n.failIf(n.ladder.advance(p)) })
}

// reportRoutes publishes what Mesh.Routes returns.
func (n *node) reportRoutes() {
	routes := n.routes.Report(n.now, n.ladder.timeout)
	routes.Missing -= n.routes.stranded
	n.status.routes.Store(&routes)
	if n.routes.Missing() > 0 {
		n.reportTimer.setBy(n.now + reportInterval)
	}
}

// Sockets and links.

func (n *node) onDialEnded(l *link)   { n.dialer.dialEnded(l) }
func (n *node) onClientHello(l *link) { n.dialer.pacer.queueAnswer(l) }
func (n *node) onConnected(l *link)   { n.monitor.startKeepAlive(l) }
func (n *node) onRead(l *link)        { n.monitor.heard(l) }
func (n *node) onWrite(l *link)       { n.monitor.watch(l) }

func (n *node) onHandshake(l *link) {
	if l.isToRelay() {
		n.links.establish(l)
		n.tunnels.relayEstablished(l.relay)
		return
	}
	if !n.fence(l.claimed) {
		n.links.close(l, errReplaced)
		return
	}
	p := n.roster.peers[l.claimed.Rank]
	if p.isShortcut() {
		n.onShortcut(p, l)
		return
	}
	if !l.isTunnel() {
		n.dialer.succeeded(p, l)
		if old := n.routes.direct(p); old != nil {
			// Only one end of a pair is the client, and it has given the old link up.
			n.links.close(old, errUnneeded)
		}
		n.routes.setDirect(p, l)
		n.paths.linkedTo(p)
		if n.roster.self.Rank < p.Rank {
			n.routes.countLink(p)
		}
	}
	l.peer = p
	n.links.establish(l)
	n.routes.noteProgress()
	n.routeChanged(p)
	n.paths.offerWayBack(p)
}

func (n *node) onClosed(l *link, wasEstablished bool, why error) {
	p := l.peer
	if wasEstablished && p != nil && !l.isTunnel() && causeOf(why).Silent() {
		n.routes.silentDeaths++
	}
	switch {
	case l.isTunnel():
		n.tunnels.tunnelClosed(l)
	case l.isToRelay():
		n.failIf(n.tunnels.relayClosed(l.relay, why))
	case p == nil: // It never said who it was.
	case wasEstablished && p.isShortcut():
		n.onShortcutBroke(l)
		return
	case wasEstablished:
		n.routes.setDirect(p, nil)
		n.routes.restartWait(p)
		n.paths.resetBackoff(p)
		cause := causeOf(why)
		n.dialer.linkBroke(p, cause, n.monitor.linkBroke(l, cause))
	default:
		n.dialer.candidateClosed(l, why)
	}
	if wasEstablished && p != nil {
		for _, affected := range n.paths.withdraw(l) {
			n.routeChanged(affected)
		}
		n.routeChanged(p)
		n.forwarder.linkBroke(l)
	}
}

// routeChanged follows any change to p's links or offers.
func (n *node) routeChanged(p *peer) {
	n.paths.update(p)
	if n.routes.direct(p) == nil {
		n.schedule.wake(p)
	}
	had, has := n.routes.refresh(p)
	if has && !had {
		n.retryAll(p)
	} else if had {
		n.forwarder.retry(p)
	}
	n.forwarder.leaveAvoided()
	n.overflow.routeChanged()
	n.reportTimer.setBy(n.now + reportInterval)
}

// retryAll follows a way to p where there was none. On the grid, frames that wait
// for another rank may now go by p too: it is their other corner, or their detour.
func (n *node) retryAll(p *peer) {
	n.forwarder.retry(p)
	for _, q := range n.roster.corners() {
		n.forwarder.retry(q)
	}
}

// Frames.

func (n *node) onSent(l *link, f routedFrame) {
	if l.isToRelay() {
		l.relay.sent(f.Payload)
	} else {
		n.forwarder.sent(&f)
	}
}

func (n *node) onFrame(l *link, f routedFrame) error {
	switch {
	case f.Job != n.roster.job || !n.roster.hasRank(f.From.Rank) || !n.roster.hasRank(f.To.Rank):
		return fmt.Errorf("a frame from %v to %v is not of this job", f.From, f.To)
	case l.isToRelay():
		n.tunnels.receive(l.relay, &f.Frame)
		return nil
	case f.trail.Hops() == 0 && f.From != l.peer.Peer:
		return fmt.Errorf("%v sent a frame in the name of %v", l.peer.Peer, f.From)
	case l.peer.isShortcut() && (f.To.Rank != n.roster.self.Rank || f.Kind > wire.Ping):
		return fmt.Errorf("a frame of kind %d for %v does not belong on a shortcut", f.Kind, f.To)
	case l.peer.isShortcut() && f.Kind == wire.Ping: // The kernel has answered it.
		return nil
	}
	if l.isTunnel() {
		f.trail |= wire.Relayed
	}
	switch {
	case f.To.Rank != n.roster.self.Rank:
		return n.forwarder.forward(l, f)
	case f.Kind >= wire.FirstLinkKind:
		return n.onControl(l, &f.Frame)
	}
	n.forwarder.receive(&f)
	return nil
}

// onControl takes one of the links' own frames.
func (n *node) onControl(l *link, f *wire.Frame) error {
	about := f.About()
	if !n.roster.hasRank(about.Rank) {
		return fmt.Errorf("a frame of kind %d is about rank %d, of %d", f.Kind, about.Rank, n.roster.Ranks)
	}
	switch f.Kind {
	case wire.Ping:
		n.forwarder.corner.onPing(l, f.Flags)
	case wire.Timing:
		n.overflow.onTiming(f)
	case wire.Credit:
		return n.forwarder.receiveCredit(l, f.Credit())
	case wire.Loss:
		n.forwarder.receiveLoss(f.From.Rank, about.Rank)
	case wire.Ask, wire.Distance:
		p := n.roster.neighbour(about.Rank)
		if p == nil || p == l.peer || l.isTunnel() || !n.fence(about) {
			break
		}
		if f.Kind == wire.Ask {
			n.paths.asked(l, p)
		} else {
			n.onDistance(l, p, f.Distance().Links)
		}
	default:
		return fmt.Errorf("a frame of kind %d does not belong on a link", f.Kind)
	}
	return nil
}

func (n *node) onDistance(l *link, p *peer, distance uint32) {
	if distance >= maxDistance || n.config.RequireDirect {
		return
	}
	wasAsked := n.paths.offered(l, p, int(distance))
	if !wasAsked {
		// Then p asked, so it thinks that it has no link to this rank.
		n.monitor.suspect(p)
	}
	n.routeChanged(p)
}

// Who the workers are.

// fence notes an incarnation, and reports whether it is its rank's latest. If it is
// new, all that belonged to the earlier one goes.
func (n *node) fence(id wire.Peer) bool {
	if !n.roster.hasRank(id.Rank) {
		return false
	}
	if known := n.roster.incarnations[id.Rank]; id.Incarnation <= known {
		return id.Incarnation == known
	}
	n.roster.incarnations[id.Rank] = id.Incarnation
	if id.Rank == n.roster.self.Rank {
		n.err = ErrSuperseded
	}
	if p := n.roster.peers[id.Rank]; p != nil {
		n.replace(p, id)
	}
	return true
}

func (n *node) replace(p *peer, id wire.Peer) {
	for _, l := range [...]*link{n.routes.direct(p), n.routes.tunnel(p)} {
		if l != nil {
			n.links.close(l, errReplaced)
		}
	}
	n.dialer.forget(p)
	if p.replaceWith(id); p.isShortcut() {
		return
	}
	n.routes.forget(p)
	n.monitor.forget(p)
	n.paths.forget(p)
	n.tunnels.forget(p)
	n.forwarder.delays.forget(p)
	n.overflow.forget(p)
	n.routeChanged(p)
	n.forwarder.retry(p)
}

func (n *node) onNews(news rendezvous.News) {
	for _, e := range news.Entries {
		n.onEntry(e)
	}
	for _, e := range news.Callers {
		n.onEntry(e)
		if p := n.roster.peers[e.Peer.Rank]; p != nil && p.Peer == e.Peer {
			n.monitor.suspect(p)
			n.dialer.called(p)
		}
	}
	n.tunnels.addRelays(news.Relays)
	if n.overflow.weigh(n.tunnels.hasRelays()) {
		for _, p := range n.roster.neighbours {
			n.routeChanged(p)
			n.forwarder.retry(p)
		}
	}
	if news.CutOff {
		n.monitor.rendezvousLost()
	}
	if len(news.Entries) > 0 && n.roster.self.isRegistered() {
		n.dialer.helpers.reconsider()
		if n.config.RequireDirect {
			n.failIf(checkDirectIsPossible(n.roster))
		}
	}
}

func (n *node) onEntry(e rendezvous.Entry) {
	if !n.fence(e.Peer) {
		return
	}
	n.overflow.noteNAT(e.Peer.Rank, e.Address.NAT.Mapping == punch.Symmetric)
	if e.Peer == n.roster.self.Peer {
		n.onOwnEntry(e)
		return
	}
	if n.config.Met != nil {
		n.config.Met(e.Peer)
	}
	p := n.roster.peers[e.Peer.Rank]
	if p == nil || e.Version <= p.version {
		return
	}
	was := *p
	p.register(e)
	if !was.isRegistered() {
		n.routes.restartWait(p)
		n.dialer.begin(p)
	} else if !was.address.Same(e.Address) {
		n.addressChanged(p, was.address, e.Address)
	}
}

func (n *node) onOwnEntry(e rendezvous.Entry) {
	was := *n.roster.self
	if e.Version <= was.version {
		return
	}
	n.roster.self.register(e)
	if e.Address.Private.Port() == n.port.next.number {
		n.port.finishMove()
	}
	kernel, lacks := socket.Kernel()
	n.status.sandbox.Store(&report.Sandbox{NAT: e.Address.NAT.String(), PublicAddress: e.Address.Public.Addr().String(), Kernel: kernel, KernelLacks: lacks})
	if !was.isRegistered() {
		close(n.status.registered)
	}
	if !was.address.Same(e.Address) {
		for _, p := range n.roster.all {
			n.addressChanged(p, was.address, e.Address)
		}
	}
}

// addressChanged starts over with p, because its address or this rank's has changed.
func (n *node) addressChanged(p *peer, from, to punch.Address) {
	n.dialer.restart(p)
	n.monitor.forget(p)
	if from.Private == to.Private {
		// It was the gateway that changed it, so the link is likely to be gone too.
		n.monitor.suspect(p)
	}
}
