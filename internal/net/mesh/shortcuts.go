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
	// A worker dials one more pair in each shortcutGap. One that fails shortcutTries times is done without, and so is one that takes
	// longer than shortcutSeconds. Those are counted one by one, so that a pause of the worker itself is only one.
	shortcutGap, shortcutSeconds, shortcutTries = 2 * time.Millisecond, 4, 3
	// If one link in silentOneIn has died in silence, and at least leastSilent, the cause is no dead worker, but a gateway that
	// drops idle mappings or a network that drops packets. The other shortcuts would then fail one by one, each with a wait.
	silentOneIn, leastSilent = 16, 8
)

// shunsShortcuts reports whether so many links have died that no shortcut is used or made any more. They are left open, since closing one costs reports of loss.
func (t *routeTable) shunsShortcuts() bool {
	return t.silentDeaths >= max(len(t.entries)/silentOneIn, leastSilent)
}

func (p *peer) isShortcut() bool { return p.axis == route.Apart }

// addShortcuts makes peers of at most so many other ranks. Both ends of a pair must choose alike, so they are the nearest by number.
func (r *roster) addShortcuts(most int) {
	for step := wire.Rank(1); step < r.Ranks; step++ {
		if rank := (r.self.Rank + step) % r.Ranks; r.peers[rank] == nil && 2*int(min(step, r.Ranks-step)) <= most {
			r.peers[rank] = &peer{Peer: wire.Peer{Rank: rank}, index: len(r.all), axis: route.Apart}
			r.all = append(r.all, r.peers[rank])
		}
	}
}

// advanceShortcut is advance for a shortcut. Ports are never guessed. The grid must be complete first, since
// all ranks wait for its last link, whose handshake would queue behind hundreds. See journal/one-hop.md.
func (d *dialer) advanceShortcut(p *peer) {
	e, plan := d.effort(p), d.roster.plan(p)
	switch {
	case p.noShortcut || !p.isRegistered() || plan.Method != punch.Connect && plan.Method != punch.Simultaneous:
		return
	case !d.routes.wasComplete:
		d.schedule.wakeAt(p, d.now+checkInterval/4)
		return
	case e.countAt == 0:
		apart := max(p.Rank-d.roster.self.Rank, d.roster.self.Rank-p.Rank)
		e.dialAt = max(e.dialAt, d.now+shortcutGap*time.Duration(min(apart, d.roster.Ranks-apart)))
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
		return fw.routes.direct(p)
	}
	return nil
}
