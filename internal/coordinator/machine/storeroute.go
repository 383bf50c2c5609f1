package machine

import (
	"time"

	"lockstep/internal/joblog"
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

const (
	// From slowLatency on, a plan for links makes too many calls one after another.
	slowLatency = time.Second
	// If over one rank in manyOneIn has it, all are held up, since those ranks serve and forward for the rest.
	manyOneIn = 8
	// A round is given up for a better plan until it has run for startTime, and for as long as worthTrips calls take.
	startTime, worthTrips = 4 * time.Second, 3
)

// Exchange returns the one that plans should go by: the job's, unless many workers have turned to the store by themselves.
func (m *Machine) Exchange() control.ExchangeMode {
	if m.turnedToStore {
		return control.ViaStore
	}
	return m.config.Exchange
}

// replanForStore notes when many workers have turned to the store. That then holds for as long as the command runs.
func (m *Machine) replanForStore() {
	if m.phase != running || m.Exchange() == control.ViaStore {
		return
	}
	slow, latency := 0, time.Duration(0)
	for r := range m.ranks {
		if l := m.ranks[r].heartbeat.Latency; l >= slowLatency {
			slow, latency = slow+1, l
		}
	}
	m.turnedToStore = slow > len(m.ranks)/manyOneIn
	if m.turnedToStore && m.whyPlanIsUnfit() == joblog.OtherExchange && m.now-m.opened < startTime+worthTrips*latency {
		m.replan(m.log.Plan, joblog.OtherExchange)
	}
}
