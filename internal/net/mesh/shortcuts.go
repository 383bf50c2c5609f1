package mesh

import (
	"lockstep/internal/net/punch"
	"lockstep/internal/net/route"
	"lockstep/internal/proto/wire"
)

// A shortcut is a direct link between two ranks of the grid that are not neighbours. Their calls take it
// while it is there, and so cross one link and not two. Nothing depends on it: it forwards for nobody, has no
// fallback and is never reported missing. If it breaks, its losses are reported as any link's, and the grid takes over for good.
//
// Streams stay on the grid, since a frame of theirs that overtakes another is dropped.

// shortcutTries is how often a dial or a handshake may fail before the pair does without.
const shortcutTries = 3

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
	switch l := e.connection(); {
	case l != nil:
		if !d.schedule.postpone(p, l.since+handshakeTimeout) {
			d.links.close(l, errStalled)
		}
	case !p.isRegistered() || e.failures >= shortcutTries || plan.Method != punch.Connect && plan.Method != punch.Simultaneous:
	case !d.routes.wasComplete:
		d.schedule.wakeAt(p, d.now+checkInterval/4)
	default:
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
	n.dialer.effort(l.peer).failures = shortcutTries
	n.forwarder.linkBroke(l)
	n.overflow.routeChanged()
}

// shortcut returns the one that a frame should take, or nil.
func (fw *forwarder) shortcut(f *routedFrame) *link {
	if p := fw.roster.peers[f.To.Rank]; p != nil && p.isShortcut() && f.source == nil && (f.Kind.IsOfCall() || f.Kind == wire.Echo) {
		return fw.routes.direct(p)
	}
	return nil
}
