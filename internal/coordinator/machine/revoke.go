package machine

import (
	"lockstep/internal/proto/control"
	"lockstep/internal/proto/wire"
)

// An eviction goes into the log, and to the workers as a signed revocation. From those
// the next coordinator learns of it even if the entry was never written, or has been lost.
// Without such a signature, nothing in a hello can cost another worker its rank.

// mostCarried is how many ranks' revocations one worker keeps, so that a hello does not grow with
// the ranks. In a larger job, each revocation still goes to at least half as many workers as this.
const mostCarried = 128

// revoke bars the incarnations below floor from a rank for good.
func (m *Machine) revoke(r wire.Rank, floor wire.Incarnation) {
	s := &m.ranks[r]
	s.floor = max(s.floor, floor)
	if floor > s.revoked {
		s.revoked, m.hasRevoked = floor, true
		m.revocations = append(m.revocations, m.revocation(r))
	}
}

func (m *Machine) revocation(r wire.Rank) control.Revocation {
	return control.Revocation{Rank: r, Floor: m.ranks[r].revoked, Epoch: m.log.Epoch}
}

// carriedBy returns the revocations of a list that a rank's worker is to keep. Its own rank's is among them.
func (m *Machine) carriedBy(r wire.Rank, list []control.Revocation) (share []control.Revocation) {
	groups := m.carrierGroups()
	for _, v := range list {
		if v.Rank%groups == r%groups {
			share = append(share, v)
		}
	}
	return share
}

func (m *Machine) carrierGroups() wire.Rank {
	return wire.Rank((len(m.ranks) + mostCarried - 1) / mostCarried)
}

// announceRevocations sends the new revocations to the workers that are to keep them.
func (m *Machine) announceRevocations() {
	if len(m.revocations) == 0 {
		return
	}
	for r := range wire.Rank(len(m.ranks)) {
		if share := m.carriedBy(r, m.revocations); len(share) > 0 {
			m.send(r, control.Down{Revocations: share})
		}
	}
	m.revocations = nil
}

// unsavedRevocations returns the revocations that cannot be inferred from the last save, for every nth rank from the first.
func (m *Machine) unsavedRevocations(first, nth wire.Rank) (list []control.Revocation) {
	for r := first; m.isRank(r); r += nth {
		if m.ranks[r].revoked > m.log.SavedFloor(r) {
			list = append(list, m.revocation(r))
		}
	}
	return list
}

// unsavedRevocationsFor returns those of them that a rank's worker is to keep.
func (m *Machine) unsavedRevocationsFor(r wire.Rank) []control.Revocation {
	return m.unsavedRevocations(r%m.carrierGroups(), m.carrierGroups())
}

// inheritRevocations learns whom earlier coordinators replaced.
func (m *Machine) inheritRevocations(list []control.Revocation) {
	for _, v := range list {
		if v.Epoch >= m.log.Epoch || !m.isRank(v.Rank) { // The job may have had more ranks.
			continue
		}
		m.revoke(v.Rank, v.Floor)
		m.dropStaleSeals(v.Rank, v.Floor)
		s, dropped := &m.ranks[v.Rank], m.dropStaleCheckpoint(v.Rank, v.Floor)
		s.inherited = true
		switch {
		case s.incarnation < v.Floor:
			m.evict(v.Rank, "an earlier coordinator replaced it")
		case dropped && m.phase == running:
			// The holder was told only to replay its sends. Now its checkpoint is needed too.
			m.send(v.Rank, control.Down{Start: m.start(v.Rank)})
		}
	}
}

// dropStaleCheckpoint drops a rank's checkpoint if it came from an incarnation below
// floor. That happens when we adopt a worker that an earlier coordinator had replaced.
func (m *Machine) dropStaleCheckpoint(r wire.Rank, floor wire.Incarnation) (dropped bool) {
	return m.phase != writing && m.attempt.dropBelow(r, floor)
}
