package machine

import (
	"lockstep/internal/net/route"
	"lockstep/internal/proto/control"
	"lockstep/internal/proto/wire"
)

// passOn sends each of a rank's pointers to the worker that it names, if that still holds its rank. Package storeroute makes up for the others.
func (m *Machine) passOn(from wire.Rank, pointers []route.Pointer) {
	for _, p := range pointers {
		if to := p.Peer; uint(to.Rank) < uint(len(m.ranks)) && m.ranks[to.Rank].incarnation == to.Incarnation {
			p.Peer = wire.Peer{Rank: from, Incarnation: m.ranks[from].incarnation}
			m.send(to.Rank, control.Down{Pointers: []route.Pointer{p}})
		}
	}
}
