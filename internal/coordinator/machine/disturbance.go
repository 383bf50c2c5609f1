package machine

import (
	"slices"
	"time"

	"lockstep/internal/proto/wire"
)

// A program sizes its rounds by how long they take. One that outages, deaths or pauses have held up says little about
// that, so the program is told that it was disturbed. See journal/disturbed-rounds.md.

// disturbedPart is the part of an attempt's time that faults must have cost a rank. Less explains no round that is too long, and a large job always has some.
const disturbedPart = 10

// faults are the times in which a rank could not work.
type faults struct {
	last time.Duration
	// cost is their sum in the open attempt.
	cost time.Duration
}

func (f *faults) note(now, cost time.Duration) { f.last, f.cost = now, f.cost+cost }

// noteFaults finds the ranks that cannot work just now, because they lack the store or the rendezvous, or have lost their worker.
func (m *Machine) noteFaults() {
	for r := range m.ranks {
		switch s := &m.ranks[r]; {
		case s.heartbeat.Store.Failure != "", s.heartbeat.Store.Silent:
			s.faults.note(m.now, m.now-m.tickedAt)
		case s.incarnation != 0:
			if !s.heartbeat.Registered && m.now-s.arrivedAt > arrivalGrace {
				s.faults.note(m.now, m.now-m.tickedAt)
			}
		case !s.diedYoung && s.launches <= 1:
		case m.goesOnWithout(wire.Rank(r)) && s.wantedAt < m.opened:
			s.faults.note(m.now, 0) // The round was planned without it.
		default:
			s.faults.note(m.now, m.now-m.tickedAt)
		}
	}
}

func (m *Machine) hasLostTime(s rankState) bool {
	return disturbedPart*s.faults.cost > m.now-m.opened
}

// wasDisturbed reports whether the attempt has had faults that cost any rank much time, or another coordinator.
func (m *Machine) wasDisturbed() bool {
	return m.attempt.inherited || slices.ContainsFunc(m.ranks, m.hasLostTime)
}

// wasHeldUp reports whether there was any fault in the life of a rank's worker: of its own, or of ranks that the round needs.
func (m *Machine) wasHeldUp(r wire.Rank) bool {
	return m.dependsOn(r, func(s rankState) bool { return s.faults.last > m.ranks[r].arrivedAt })
}

// dependsOn reports whether a rank is one of some, or the round cannot do without all of those.
func (m *Machine) dependsOn(r wire.Rank, isOne func(rankState) bool) bool {
	others := 0
	for i := range m.ranks {
		if !isOne(m.ranks[i]) {
			others++
		}
	}
	return isOne(m.ranks[r]) || others < m.needed()
}
