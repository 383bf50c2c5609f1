package mesh

import (
	"sync/atomic"

	"lockstep/internal/net/route"
)

// routeTable holds the routes to each neighbour, and says which is the best.
type routeTable struct {
	*clock
	*route.Table              // follows entries, at each refresh
	entries      []routeEntry // by peer.index

	// crowded says of each axis that its cones are too few to forward for the rest, and prefersRelays that the relays can.
	crowded       [route.Axes]bool
	prefersRelays bool
	stranded      int // entries
	silentDeaths  int // of direct links, ever

	progressAt  moment        // when a link or a route last came up
	wasComplete bool          // there has been a route to every neighbour at once
	complete    chan struct{} // closed then
	linked      atomic.Int64  // for Stats.Links
}

type routeEntry struct {
	// The three kinds of route, best first.
	direct   *link
	multiHop *link // the first link of it
	tunnel   *link // which may still be in its handshake

	// since is when the wait for a route began: the peer was first heard of, or
	// its link or its multi-hop route broke.
	since   moment
	counted bool // in linked
	// stranded says that it has no route, and that its frames go through the store meanwhile.
	stranded bool
}

func newRouteTable(c *clock, r *roster) *routeTable {
	t := &routeTable{
		clock: c, Table: route.NewTable(r.Topology, r.self.Rank),
		entries: make([]routeEntry, len(r.all)), complete: make(chan struct{}),
	}
	if len(r.neighbours) == 0 {
		close(t.complete)
	}
	return t
}

func (t *routeTable) direct(p *peer) *link        { return t.entries[p.index].direct }
func (t *routeTable) multiHop(p *peer) *link      { return t.entries[p.index].multiHop }
func (t *routeTable) tunnel(p *peer) *link        { return t.entries[p.index].tunnel }
func (t *routeTable) waitingSince(p *peer) moment { return t.entries[p.index].since }

func (t *routeTable) setDirect(p *peer, l *link)   { t.entries[p.index].direct = l }
func (t *routeTable) setMultiHop(p *peer, l *link) { t.entries[p.index].multiHop = l }
func (t *routeTable) setTunnel(p *peer, l *link)   { t.entries[p.index].tunnel = l }
func (t *routeTable) restartWait(p *peer)          { t.entries[p.index].since = t.now }

func (t *routeTable) noteProgress() { t.progressAt = t.now }

// countLink adds p to linked, once for all of its rank's links and incarnations.
func (t *routeTable) countLink(p *peer) {
	if e := &t.entries[p.index]; !e.counted {
		e.counted = true
		t.linked.Add(1)
	}
}

// best returns the link on which frames for p leave, or nil.
func (t *routeTable) best(p *peer) *link {
	e := &t.entries[p.index]
	switch {
	case e.direct != nil:
		return e.direct
	case e.tunnel != nil && e.tunnel.state == established && (e.multiHop == nil || t.sparesForwarders(p)):
		return e.tunnel
	}
	return e.multiHop
}

// sparesForwarders reports whether a tunnel to p is better than a multi-hop route.
func (t *routeTable) sparesForwarders(p *peer) bool { return t.prefersRelays && t.crowded[p.axis] }

func (t *routeTable) isStranded(p *peer) bool { return t.entries[p.index].stranded }

func (t *routeTable) strand(p *peer) {
	t.entries[p.index].stranded = true
	t.stranded++
	t.checkComplete()
}

func (t *routeTable) unstrand(p *peer) {
	if t.isStranded(p) {
		t.entries[p.index].stranded = false
		t.stranded--
	}
}

func (t *routeTable) checkComplete() {
	if t.Missing() == t.stranded && !t.wasComplete {
		t.wasComplete = true
		close(t.complete)
	}
}

// refresh records whether there is a route to p now, and says whether there was.
func (t *routeTable) refresh(p *peer) (had, has bool) {
	had, has = t.Has(p.Rank), t.best(p) != nil
	switch {
	case has && !had:
		t.Up(p.Rank, t.now)
		t.noteProgress()
		t.unstrand(p)
		t.checkComplete()
	case had && !has:
		t.Down(p.Rank, t.now)
	}
	return had, has
}

// forget starts afresh for p's new incarnation.
func (t *routeTable) forget(p *peer) {
	t.unstrand(p)
	t.entries[p.index] = routeEntry{since: t.now, counted: t.entries[p.index].counted}
	t.Meet(p.Peer, t.now)
}
