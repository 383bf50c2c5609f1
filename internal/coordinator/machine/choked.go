package machine

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"lockstep/internal/proto/control"
	"lockstep/internal/proto/wire"
	"lockstep/internal/report/event"
)

// Workers that call from one address share a machine or a gateway. If that is choked, each of them holds up every other rank:
// as a maker, an owner and a corner of the grid. So their ranks count as missing. They keep their workers while others work, and whatever
// those finish counts. One worker's share of a full link is mostly luck, but the sum over a gateway is not. See journal/choked-machines.md.

const (
	// A gateway is choked once its workers have moved under chokedShare of what the median worker has. It has recovered at twice that.
	chokedShare = 0.25
	// That must last for chokedAfter, or half as long at half that share, and for chokedWorkerTime in the sum of its workers, since a few may only have met a stall of the store.
	chokedAfter, chokedWorkerTime = 1500 * time.Millisecond, 8 * time.Second
	// rateMemory is the time over which a rate is averaged. Uploads leave in bursts.
	rateMemory = 2 * time.Second
	// Others stand in for one rank in chokedOneIn at little cost. If more are slow, it is for the dealer to end the round.
	chokedOneIn = 5
	// A choked gateway soon has no work that could show its recovery. So it is tried again in a round that opens chokedMemory after its last transfer.
	chokedMemory = 30 * time.Second
	// The workers of a choked gateway can take half a minute to hear that a round is over and to say that they have stopped. So they are dismissed
	// chokedGrace after all others have finished. That takes a crowd: one or two that move little may be the only ones with work to do.
	chokedGrace, crowd = 200 * time.Millisecond, 3
	// ampleRate stands for a link's that is not known. Above it, the cores may set the pace.
	ampleRate = 10e6
)

// leftBehind is why such a worker is dismissed.
const leftBehind = "its machine or gateway is choked, and the round waits for nobody else"

// gateways has what is known of each address that workers call from.
type gateways struct {
	by         map[netip.Addr]*gateway
	reviewedAt time.Duration
	// usual is the median worker's rate. So many workers are far below it, and so many are not.
	usual      float64
	low, sound int
	// anyChoked says that some rank is missing for that reason.
	anyChoked bool
}

type gateway struct {
	// Of its workers, so many are heard from, and so many of those wait for the store. Together they have moved some bytes since the last review.
	workers, heard, waiting int
	moved                   int64

	// rate is the bytes a second that it gives each worker, averaged over the time that was measured.
	rate     float64
	measured time.Duration
	// lowFor is how much longer they have waited than not while that was low, and lowAt when they last did.
	lowFor, lowAt time.Duration
	choked        bool
	// crowded says that it has had a crowd of workers meanwhile.
	crowded bool
}

func (g *gateway) isWanted() bool { return g.waiting > 0 && 2*g.waiting >= g.heard }

// measure takes the time since the last review. While its workers want little, they can only show that it is better than it seemed.
func (g *gateway) measure(span time.Duration) {
	if g.workers == 0 {
		return
	}
	if rate := float64(g.moved) / float64(g.workers) / span.Seconds(); g.isWanted() || rate > g.rate {
		g.measured = min(g.measured+span, rateMemory)
		g.rate += (rate - g.rate) * min(float64(span)/float64(g.measured), 1)
	}
}

// judge compares it with the usual rate.
func (g *gateway) judge(usual float64, span, now time.Duration) {
	switch {
	case g.rate >= chokedShare*usual:
		g.lowFor, g.choked = 0, g.choked && g.rate < 2*chokedShare*usual
	case g.isWanted():
		g.lowFor, g.lowAt = g.lowFor+span, now
		after := chokedAfter
		if g.rate < chokedShare/2*usual {
			after /= 2
		}
		g.choked = g.choked || g.lowFor >= max(after, chokedWorkerTime/time.Duration(g.workers))
		g.crowded = g.crowded || g.workers >= crowd
	default: // Workers that compute for long also move little, and now and then wait.
		g.lowFor = max(g.lowFor-span, 0)
	}
}

// reviewGateways finds those that are choked.
func (m *Machine) reviewGateways() {
	span := m.now - m.gateways.reviewedAt
	if span < control.HeartbeatInterval {
		return
	}
	m.gateways.reviewedAt = m.now
	m.countTraffic()
	var rates []float64 // of each worker
	for _, g := range m.gateways.by {
		g.measure(span)
		rates = append(rates, slices.Repeat([]float64{g.rate}, g.workers)...)
	}
	if len(rates) == 0 {
		return
	}
	slices.Sort(rates)
	usual, low := min(rates[len(rates)/2], cmp.Or(float64(m.config.LinkRate), ampleRate)), 0 // More than a link's rate is its burst.
	for _, g := range m.gateways.by {
		if g.judge(usual, min(span, 2*control.HeartbeatInterval), m.now); m.opened > g.lowAt+chokedMemory {
			g.lowFor, g.choked = 0, false
		}
		if g.lowFor > 0 || g.choked {
			low += g.workers
		}
	}
	m.gateways.usual, m.gateways.low, m.gateways.sound = usual, low, len(rates)-low
}

// noteChoked applies the last review to a rank's worker, which may have come since.
func (m *Machine) noteChoked(r wire.Rank) {
	s := &m.ranks[r]
	g, was := m.gateways.by[s.address], s.choked
	areFew := m.gateways.low <= (m.gateways.low+m.gateways.sound)/chokedOneIn
	if s.choked = g != nil && g.choked && areFew && m.mayClose(); s.choked && !was {
		m.record(event.Event{Kind: event.Choked, Rank: r, Incarnation: s.incarnation,
			Reason: fmt.Sprintf("the workers at %v move %.0f kB/s each, and most others at least %.0f", s.address, g.rate/1e3, m.gateways.usual/1e3)})
	}
	m.gateways.anyChoked = m.gateways.anyChoked || s.choked
	m.detector.Excuse(r, m.mayLeaveBehind(s))
}

// mayLeaveBehind reports whether a worker is one of a choked crowd, whose loss would cost nothing but work that a dealer has given to others.
// A program without one may give it the same work in every round, and must get that done however slowly.
func (m *Machine) mayLeaveBehind(s *rankState) bool {
	return s.choked && m.gateways.by[s.address].crowded && m.gateways.sound >= m.needed() &&
		m.config.NewDealer != nil && !m.attempt.loss.serving && m.config.Recovery != RedoRound
}

// dismissChoked lets the round be saved without the choked workers, if it waits for no others. As after a death, their seals count.
func (m *Machine) dismissChoked() {
	if m.phase != running || !m.gathered || m.attempt.finished < m.needed() {
		return
	}
	var late []wire.Rank
	for r := range wire.Rank(len(m.ranks)) {
		switch s, c := &m.ranks[r], m.attempt.checkpoints[r]; {
		case c != nil && !s.choked && m.now < c.At+chokedGrace:
			return
		case c != nil || s.absent:
		case m.mayLeaveBehind(s):
			late = append(late, r)
		default:
			return
		}
	}
	for _, r := range late {
		m.vacate(r, leftBehind)
		// A successor may come to the same machine, so it is neither waited for nor launched until the rank can have been closed.
		s := &m.ranks[r]
		s.absent, s.wantedAt, s.launchAt = true, m.now-successorGrace, m.now+successorGrace
	}
}

// countTraffic sums up the last heartbeats by gateway, and forgets those that have no worker. One that is choked is kept for the successors.
func (m *Machine) countTraffic() {
	last := m.gateways.by
	m.gateways.by = make(map[netip.Addr]*gateway, len(last))
	for address, g := range last {
		if g.workers, g.heard, g.waiting, g.moved = 0, 0, 0, 0; g.choked {
			m.gateways.by[address] = g
		}
	}
	for r := range m.ranks {
		s := &m.ranks[r]
		if !s.address.IsValid() {
			continue
		}
		g := m.gateways.by[s.address]
		if g == nil {
			g = cmp.Or(last[s.address], new(gateway))
			m.gateways.by[s.address] = g
		}
		g.workers, g.moved, s.unreviewed = g.workers+1, g.moved+s.unreviewed, 0
		if !s.hasSpoken || s.silent { // Its heartbeats may be stuck in the very queue.
			continue
		}
		if g.heard++; s.heartbeat.Store.Waits {
			g.waiting++
		}
	}
}

// noteTraffic takes the bytes that a heartbeat says to have come from peers, and to have gone to or from the store.
func (h *holder) noteTraffic(moved int64) {
	if !h.uncounted { // An adopted worker's are not of the last moments.
		h.unreviewed += max(moved-h.moved, 0)
	}
	h.moved, h.hasSpoken = moved, true
}
