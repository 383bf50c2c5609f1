package mesh

import (
	"slices"
	"sync/atomic"

	"lockstep/internal/net/heal"
	"lockstep/internal/net/socket"
	"lockstep/internal/proto/wire"
)

// maxWitnesses is enough neighbours that one is likely to be sound.
const maxWitnesses = 3

// prober measures this worker's own network while the coordinator asks for that. A bad link
// looks the same from both of its ends, and an idle one shows nothing. So the prober keeps a few
// links busy, and reports the best: only a worker whose own network is bad has no good one.
type prober struct {
	*clock
	roster  *roster
	routes  *routeTable
	links   *transport
	tunnels *tunneler

	witnesses []*witness // none while it is not asked
	timer     *timer
	result    atomic.Pointer[probeResult] // nil while there is none
}

// probeResult is for Report.Loss and Report.RelayLoss.
type probeResult struct{ loss, relayLoss *float64 }

// witness is a neighbour or a relay, and what the last look at its link showed.
type witness struct {
	peer   *peer
	relay  *relayConn
	link   *link
	seen   socket.TCPInfo
	probes heal.Probes
}

func newProber(c *clock, r *roster, routes *routeTable, links *transport, tunnels *tunneler) *prober {
	p := &prober{clock: c, roster: r, routes: routes, links: links, tunnels: tunnels}
	p.timer = newTimer(p.look)
	return p
}

// ask starts, continues or ends the probing.
func (p *prober) ask(wanted bool) {
	if !wanted {
		p.witnesses = nil
		p.result.Store(nil)
	} else if p.witnesses == nil {
		p.witnesses = p.chooseWitnesses()
		p.timer.setBy(p.now + checkInterval)
	}
}

// chooseWitnesses takes the relays too, since all the neighbours that it takes may be bad.
func (p *prober) chooseWitnesses() (chosen []*witness) {
	linked := slices.DeleteFunc(slices.Clone(p.roster.neighbours), func(q *peer) bool { return p.routes.direct(q) == nil })
	// Each worker has its own, far apart. Otherwise a few bad ones would make the whole network seem poor.
	count := min(len(linked), maxWitnesses)
	for i := range count {
		chosen = append(chosen, &witness{peer: linked[(int(p.roster.self.Rank)+i*len(linked)/count)%len(linked)]})
	}
	if len(chosen) < 2 && !p.tunnels.hasRelays() {
		return nil // One link cannot show which of its ends is bad.
	}
	for _, c := range p.tunnels.relays {
		p.tunnels.dial(c)
		chosen = append(chosen, &witness{relay: c})
	}
	return chosen
}

func (p *prober) look() {
	var peers, relays []float64
	for _, w := range p.witnesses {
		p.probe(w)
		if loss, known := w.probes.Loss(); known && w.relay == nil {
			peers = append(peers, loss)
		} else if known {
			relays = append(relays, loss)
		}
		p.timer.setBy(p.now + checkInterval)
	}
	var result probeResult
	if relays != nil && slices.Min(relays) < 1 { // A relay that never answers may be dead.
		result.relayLoss = new(slices.Min(relays))
	}
	if len(peers) < 2 { // The relays stand in for peers only if they must, since they may be reached by another way.
		peers = append(peers, relays...)
	}
	if peers != nil {
		result.loss = new(slices.Min(peers))
		p.result.Store(&result)
	}
}

// probe notes how w's link has done since the last look, and gives it something to deliver if it has nothing.
func (p *prober) probe(w *witness) {
	l, to := p.linkTo(w)
	if l == nil || l.state != established {
		w.probes.Note(true)
		return
	}
	info := l.info(p.now)
	if l == w.link {
		w.probes.Note(info.Resent != w.seen.Resent || info.Owed && info.Acked == w.seen.Acked)
	}
	w.link, w.seen = l, info
	if !info.Waiting && !l.dirty && !l.full {
		ping := wire.Frame{Kind: wire.Ping, Payload: make([]byte, w.probes.Size())}
		if w.relay != nil {
			w.relay.send(to, ping)
		} else {
			p.links.sendControl(l, ping)
		}
		l.onlyProbed = true
	}
}

func (p *prober) linkTo(w *witness) (*link, *peer) {
	if w.relay == nil {
		return p.routes.direct(w.peer), w.peer
	}
	p.tunnels.dial(w.relay)
	return w.relay.link, p.roster.self
}
