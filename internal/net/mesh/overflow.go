package mesh

import (
	"cmp"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"lockstep/internal/limits"
	"lockstep/internal/net/route"
	"lockstep/internal/proto/wire"
)

// Store is the ladder's last rung: a route to every rank that is never missing, and whose capacity grows with the job, but which is slow to answer.
type Store struct {
	// Send queues a frame, and calls left, unless that is nil, once its payload is no longer needed. It must not block.
	Send func(f wire.Frame, left func())
	// RoundTrip is about how long a call takes that way.
	RoundTrip time.Duration
	// Using is told, by rank, which of this rank's frames go that way from now on. It must not block.
	Using func([]bool)
}

// Why frames go through the store.
const (
	noRoute    = "some workers had no route to each other"
	weakRoute  = "too many workers are behind symmetric NAT for other workers or the relays to carry their rows"
	slowRelay  = "a relay was too slow"
	slowWorker = "a worker that forwards for others was too slow"
)

// overflow decides which frames go through the store. It does so for each neighbour that has no direct link:
//
//   - All do while the ladder has found no route, or while a Timing frame is overdue on the one that it has.
//   - If the route is weak, all do while this rank sends much on such routes. A few small messages are quicker on any link.
//
// A route is weak if the roster shows that its forwarders or relays lack the capacity, or if one of them has lately been slow.
// A wrong guess costs little, since a byte crosses each end's link once either way.
type overflow struct {
	*clock
	roster *roster
	routes *routeTable
	store  *Store // nil if there is none
	// changed is called when a neighbour's frames can leave, and lost when those on its route should be sent again.
	changed, lost func(*peer)
	send          func(routedFrame) // on the links
	isStranded    func(*peer) bool

	linkRate   float64
	capacity   route.Capacity
	stale      bool // capacity has changed since it was last applied
	weakRelays bool

	legs      []leg          // by peer.index
	slowUntil map[any]moment // by carrier
	// allowance is the bytes that may still be sent on weak routes. Once it has run out, they are shunned until bulkUntil.
	allowance              float64
	allowanceAt, bulkUntil moment

	using []bool
	why   atomic.Pointer[string]
	timer *timer
}

// leg is what is known of the indirect route to one neighbour.
type leg struct {
	// Since the last Timing frame, used says that the route has carried data, and signalled other frames of streams or calls.
	used, signalled bool
	timed           *link // on which one has left, until it is answered
	timedAt, dueAt  moment
	overdue         bool
}

func newOverflow(c *clock, r *roster, routes *routeTable, config Config) *overflow {
	o := &overflow{
		clock: c, roster: r, routes: routes, store: config.Store, linkRate: float64(config.LinkRate),
		capacity: route.Capacity{Topology: r.Topology, Symmetric: make([]bool, r.Ranks), AllUpTo: guessForAll, Helpers: helpersWanted},
		legs:     make([]leg, len(r.neighbours)), slowUntil: map[any]moment{}, using: make([]bool, r.Ranks),
	}
	if config.RequireDirect {
		o.store = nil
	}
	o.allowance, o.timer, routes.Capacity = o.burst(), newTimer(o.review), &o.capacity
	return o
}

// burst returns the bytes that a rank may send on weak routes at once, and again in every second.
func (o *overflow) burst() float64 {
	return max(cmp.Or(o.linkRate, limits.LambdaLinkRate)/weakShare, leastBurst)
}

// noteNAT takes any rank's entry in the roster.
func (o *overflow) noteNAT(rank wire.Rank, symmetric bool) {
	o.stale = o.stale || o.capacity.Symmetric[rank] != symmetric
	o.capacity.Symmetric[rank] = symmetric
}

// weigh works out what the roster says of capacity, and reports whether that may be news.
func (o *overflow) weigh(hasRelays bool) bool {
	if !o.stale {
		return false
	}
	byStore := math.Inf(1)
	if o.store != nil {
		byStore = leastSlowdown + storeSlowdown*o.store.RoundTrip.Seconds()
	}
	relays := 0.0
	if hasRelays {
		relays = limits.MachineRate / max(o.linkRate, 1)
	}
	o.stale, o.weakRelays = false, !o.capacity.Balance(relays, byStore) || !hasRelays
	for axis := range route.Axes {
		o.routes.crowded[axis] = o.capacity.Crowded(axis, o.roster.self.Rank)
	}
	o.routes.prefersRelays = !o.weakRelays
	return true
}

func (o *overflow) reconsider() {
	if o.store != nil {
		o.timer.setBy(o.now)
	}
}

// routeChanged is reconsider for an event that comes by the thousand while a mesh is made.
func (o *overflow) routeChanged() {
	if o.store != nil {
		o.timer.setBy(o.now + timingGap)
	}
}

func (o *overflow) forget(p *peer) { o.legs[p.index] = leg{} }

// carrier returns what l shares with other routes: its relay, or else the forwarder at its other end.
func carrier(l *link) any {
	if l.isTunnel() {
		return l.relay
	}
	return l.peer.Peer
}

func slowness(l *link) string {
	if l.isTunnel() {
		return slowRelay
	}
	return slowWorker
}

// isLeftToRelays reports whether the roster shows that no forwarder will carry p's frames, and no link will soon. Where
// cones are few, each has to guess the ports of many, which takes seconds. Every exchange would wait for the last of those pairs.
func (o *overflow) isLeftToRelays(p *peer) bool {
	return o.routes.crowded[p.axis] && o.roster.isHardToLink(p)
}

// judge returns why p's frames should go through the store, or "". With onlyBulk, that holds only while there are many.
func (o *overflow) judge(p *peer) (why string, onlyBulk bool) {
	switch l := o.routes.best(p); {
	case o.routes.direct(p) != nil || !p.isRegistered():
	case l != nil && o.legs[p.index].overdue:
		return slowness(l), false
	case o.weakRelays && o.isLeftToRelays(p):
		return weakRoute, l != nil
	case o.routes.isStranded(p) && (o.routes.tunnel(p) != nil || o.isLeftToRelays(p)):
		return slowRelay, false
	case o.routes.isStranded(p):
		return noRoute, false
	case l != nil && o.now < o.slowUntil[carrier(l)]:
		return slowness(l), true
	}
	return "", false
}

// takes reports whether a frame, whose next stop would be p, should go through the store.
func (o *overflow) takes(p *peer, f *routedFrame) bool {
	if o.store == nil || o.routes.direct(p) != nil || f.Kind == wire.Timing {
		return false
	}
	why, onlyBulk := o.judge(p)
	if onlyBulk {
		o.spend(f.size())
	}
	taken := why != "" && (!onlyBulk || o.now < o.bulkUntil)
	switch {
	case taken && f.Kind.HasData():
		if last := o.why.Load(); last == nil || *last != why { // A partition first looks like a slow forwarder.
			o.why.Store(new(why))
		}
	case taken, f.Kind >= wire.FirstLinkKind:
	case f.source == nil || f.source.peer.axis != p.axis: // Otherwise the rank before this one times the route.
		o.noteUse(&o.legs[p.index], f.Kind)
	}
	return taken
}

// noteUse sees that a Timing frame follows one of some kind.
func (o *overflow) noteUse(g *leg, kind wire.Kind) {
	if kind.HasData() {
		g.used, g.dueAt = true, min(g.dueAt, o.now+timingGap+slowAfter+o.store.RoundTrip)
		o.timer.setBy(o.now + timingGap)
	} else {
		g.signalled = true
		o.timer.setBy(o.now + signalGap)
	}
}

func (o *overflow) spend(bytes int) {
	o.allowance = min(o.allowance+(o.now-o.allowanceAt).Seconds()*o.burst(), o.burst()) - float64(bytes)
	if o.allowanceAt = o.now; o.allowance < 0 {
		o.beginBulk()
	}
}

// beginBulk lasts until the last frames that went through the store have arrived, and a program has had time to answer them.
func (o *overflow) beginBulk() {
	if o.now >= o.bulkUntil {
		o.reconsider()
	}
	o.allowance, o.bulkUntil = 0, o.now+bulkTime+o.store.RoundTrip
}

// onTiming answers a Timing frame, or takes the answer.
func (o *overflow) onTiming(f *wire.Frame) {
	if f.Flags.Has(wire.AckRequest) {
		o.sendTiming(f.From, wire.Fin)
	} else if p := o.roster.neighbour(f.From.Rank); p != nil {
		if o.legs[p.index].overdue {
			o.reconsider()
		}
		o.legs[p.index].timed, o.legs[p.index].overdue = nil, false
	}
}

func (o *overflow) sendTiming(to wire.Peer, flags wire.Flags) {
	o.send(routedFrame{Frame: wire.Frame{Kind: wire.Timing, Flags: flags}.Addressed(o.roster.job, o.roster.self.Peer, to)})
}

// review acts on all that time or a change of routes has made due.
func (o *overflow) review() {
	for _, p := range o.roster.neighbours {
		if o.routes.best(p) == nil && !o.routes.isStranded(p) {
			o.timer.setBy(o.now + checkInterval)
			if p.isRegistered() && (o.isStranded(p) || o.awaitsSlowRelay(p)) {
				o.routes.strand(p)
				o.changed(p)
			}
		}
		o.time(p)
	}
	o.publish()
}

// awaitsSlowRelay reports whether only a tunnel will do for p, and making it has taken longer than the store would.
func (o *overflow) awaitsSlowRelay(p *peer) bool {
	since := o.routes.waitingSince(p)
	if tunnel := o.routes.tunnel(p); tunnel != nil {
		since = max(since, tunnel.since)
	} else if !o.isLeftToRelays(p) {
		return false
	}
	return o.now > since+tunnelAfter+o.store.RoundTrip
}

// time sends a Timing frame after what p's route has carried, or finds that the last is overdue.
func (o *overflow) time(p *peer) {
	g, l := &o.legs[p.index], o.routes.best(p)
	next, limit := g.timedAt+timingGapPerPeer*time.Duration(len(o.legs)), slowAfter
	if !g.used {
		next, limit = next+signalGap, deadAfter
	}
	switch {
	case l == nil || l == o.routes.direct(p) || g.timed != nil && g.timed != l:
		*g = leg{}
	case g.overdue:
		o.slowUntil[carrier(l)] = o.now + slowFor
	case g.timed != nil && o.now >= g.dueAt:
		o.shun(carrier(l))
	case g.timed != nil:
		o.timer.setBy(g.dueAt)
	case !g.used && !g.signalled:
	case o.now < next:
		o.timer.setBy(next)
	default:
		o.beginTiming(p, limit)
	}
}

// beginTiming allows the answer limit, on top of the store's round trip.
func (o *overflow) beginTiming(p *peer, limit time.Duration) {
	o.legs[p.index] = leg{timed: o.routes.best(p), timedAt: o.now, dueAt: o.now + limit + o.store.RoundTrip}
	o.sendTiming(p.Peer, wire.AckRequest)
	o.timer.setBy(o.now + timingGap)
}

// shun gives up all that is on its way through a slow carrier, since it has the same queue ahead of it.
func (o *overflow) shun(slow any) {
	o.slowUntil[slow] = o.now + slowFor
	o.beginBulk()
	o.reconsider()
	for _, p := range o.roster.neighbours {
		g, l := &o.legs[p.index], o.routes.best(p)
		if l == nil || l == o.routes.direct(p) || carrier(l) != slow || g.overdue {
			continue
		}
		if g.timed == nil {
			o.beginTiming(p, slowAfter)
		}
		g.overdue = true
		o.lost(p)
	}
}

// publish tells the store's user which ranks it serves, if that has changed.
func (o *overflow) publish() {
	taken := make([]bool, len(o.legs))
	for i, p := range o.roster.neighbours {
		why, onlyBulk := o.judge(p)
		taken[i] = why != "" && (!onlyBulk || o.now < o.bulkUntil)
	}
	if o.now < o.bulkUntil {
		o.timer.setBy(o.bulkUntil)
	}
	if !slices.Contains(taken, true) && !slices.Contains(o.using, true) {
		return
	}
	using := make([]bool, o.roster.Ranks)
	for r := range o.roster.Ranks {
		p := o.roster.peers[r]
		isLinked := r == o.roster.self.Rank || p != nil && o.routes.direct(p) != nil // by a shortcut too
		using[r] = !isLinked && taken[o.roster.peers[o.routes.NextFor(wire.Request, r)].index]
	}
	if !slices.Equal(using, o.using) {
		o.using = using
		o.store.Using(using)
	}
}
