package mesh

import (
	"time"

	"lockstep/internal/net/punch"
	"lockstep/internal/net/route"
	"lockstep/internal/proto/wire"
)

// A shortcut is a direct link between two ranks of the grid that are not neighbours. Their calls take it
// while it is there, and so cross one link and not two. Nothing depends on it: it forwards for nobody, has no
// fallback and is never reported missing. If it breaks, its losses are reported as any link's, and the grid takes over for good.
//
// Streams stay on the grid, since a frame of theirs that overtakes another is dropped.

// Hundreds of them can be more than a network carries, so they give way to the grid. See journal/one-hop.md.
const (
	// A worker dials one more pair in each shortcutGap for which its link is full. One that fails shortcutTries times is done without, and so is one that takes
	// longer than shortcutSeconds. Those are counted one by one, so that a pause of the worker itself is only one.
	shortcutGap, shortcutSeconds, shortcutTries = 2 * time.Millisecond, 4, 3
	// If one link in silentOneIn has died in silence, and at least leastSilent, the cause is no dead worker, but a gateway that
	// drops idle mappings or a network that drops packets. The other shortcuts would then fail one by one, each with a wait.
	silentOneIn, leastSilent = 16, 8
)

// A link is full if it has carried fullShare of its rate, one way or the other, over the last fullLooks of one in each lookGap.
const fullShare, fullLooks, lookGap = 0.75, 4, 50 * time.Millisecond

// shortcutGate says how far the shortcuts may reach so far. All that they save is bytes on the link, so they are punched only while that is
// the limit. If punching takes the packets or the cores that rows need, the link is no longer full, and it pauses. A small job punches none.
type shortcutGate struct {
	*clock
	roster   *roster
	routes   *routeTable
	schedule *schedule
	timer    *timer
	// carried returns all bytes that have come and gone. rate is the link's, and with none the link counts as full.
	carried func() [2]int64
	rate    float64

	looks []look
	reach wire.Rank // the greatest distance
}

type look struct {
	at      moment
	carried [2]int64
}

// wanted notes that a call could have taken a shortcut.
func (g *shortcutGate) wanted() {
	if g.looks == nil {
		g.timer.setBy(g.now)
	}
}

// look widens the reach if it may. The grid must be complete first, since all ranks wait for its last link, whose handshake would queue behind hundreds.
func (g *shortcutGate) look() {
	g.looks = append(g.looks[max(len(g.looks)-fullLooks, 0):], look{g.now, g.carried()})
	if g.routes.wasComplete && g.isFull() {
		was := g.reach
		g.reach += wire.Rank(lookGap / shortcutGap)
		for _, p := range g.roster.all[len(g.roster.neighbours):] {
			if apart := g.roster.distance(p.Rank); was < apart && apart <= g.reach {
				g.schedule.wakeAt(p, g.now+shortcutGap*time.Duration(apart-was))
			}
		}
	}
	if 2*g.reach < g.roster.Ranks {
		g.timer.setBy(g.now + lookGap)
	}
}

func (g *shortcutGate) isFull() bool {
	first, last := g.looks[0], g.looks[len(g.looks)-1]
	moved := max(last.carried[0]-first.carried[0], last.carried[1]-first.carried[1])
	return float64(moved) >= fullShare*g.rate*max(last.at-first.at, fullLooks*lookGap).Seconds()
}

// distance is that of a rank from this one, by their numbers in a circle.
func (r *roster) distance(rank wire.Rank) wire.Rank {
	apart := max(rank-r.self.Rank, r.self.Rank-rank)
	return min(apart, r.Ranks-apart)
}

// shunsShortcuts reports whether so many links have died that no shortcut is used or made any more. They are left open, since closing one costs reports of loss.
func (t *routeTable) shunsShortcuts() bool {
	return t.silentDeaths >= max(len(t.entries)/silentOneIn, leastSilent)
}

func (p *peer) isShortcut() bool { return p.axis == route.Apart }

// addShortcuts makes peers of at most so many other ranks. Both ends of a pair must choose alike, so they are the nearest by number.
func (r *roster) addShortcuts(most int) {
	for step := wire.Rank(1); step < r.Ranks; step++ {
		if rank := (r.self.Rank + step) % r.Ranks; r.peers[rank] == nil && 2*int(r.distance(rank)) <= most {
			r.peers[rank] = &peer{Peer: wire.Peer{Rank: rank}, index: len(r.all), axis: route.Apart}
			r.all = append(r.all, r.peers[rank])
		}
	}
}

// advanceShortcut is advance for a shortcut. Ports are never guessed.
func (d *dialer) advanceShortcut(p *peer) {
	e, plan := d.effort(p), d.roster.plan(p)
	switch {
	case p.noShortcut || !p.isRegistered() || plan.Method != punch.Connect && plan.Method != punch.Simultaneous:
		return
	case d.roster.distance(p.Rank) > d.gate.reach:
		return
	case e.countAt == 0:
		e.dialAt = max(e.dialAt, d.now)
		e.countAt = e.dialAt + time.Second
	case d.now >= e.countAt:
		e.seconds, e.countAt = e.seconds+1, d.now+time.Second
	}
	if e.failures >= shortcutTries || e.seconds >= shortcutSeconds || d.routes.shunsShortcuts() {
		p.noShortcut = true
		d.dropCandidates(p, nil)
		return
	}
	if d.schedule.wakeAt(p, e.countAt); e.connection() == nil {
		d.connect(p, plan)
	}
}

// onShortcut takes one whose handshake has succeeded.
func (n *node) onShortcut(p *peer, l *link) {
	if old := n.routes.direct(p); old != nil {
		n.links.close(old, errUnneeded)
	}
	n.dialer.succeeded(p, l)
	n.routes.setDirect(p, l)
	l.peer = p
	n.monitor.startKeepAlive(l)
	n.links.establish(l)
	n.overflow.routeChanged()
}

func (n *node) onShortcutBroke(l *link) {
	n.routes.setDirect(l.peer, nil)
	l.peer.noShortcut = true
	n.forwarder.linkBroke(l)
	n.overflow.routeChanged()
}

// shortcut returns the one that a frame should take, or nil.
func (fw *forwarder) shortcut(f *routedFrame) *link {
	if p := fw.roster.peers[f.To.Rank]; p != nil && p.isShortcut() && f.source == nil && (f.Kind.IsOfCall() || f.Kind == wire.Echo) && !fw.routes.shunsShortcuts() {
		fw.gate.wanted()
		return fw.routes.direct(p)
	}
	return nil
}
