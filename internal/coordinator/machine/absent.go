package machine

import (
	"bytes"
	"slices"
	"time"

	"lockstep/internal/joblog"
	"lockstep/internal/proto/control"
	"lockstep/internal/proto/wire"
	"lockstep/internal/report/event"
)

// A round whose plan has a Least can do without some ranks. A vacant rank becomes absent
// when it is no longer worth waiting for, and stays so until a worker comes. Once all others
// have finished, the absent ranks are closed: they get empty checkpoints, and the round is saved.
//
// Only a rank whose holders the log bars is closed. That lasts for one round, and
// no rank is renumbered: see journal/any-number-of-workers.md.

const (
	// startGrace is how long after the last worker came the next is waited for, if most are there. It
	// spans all but the slowest cold starts. For a rank that the quota has refused it is quotaGrace.
	startGrace, quotaGrace = 2 * time.Second, 500 * time.Millisecond
	// successorGrace is how long a lost worker's rank is not closed. If its successor
	// comes by then, the next round has one more worker.
	successorGrace = time.Second
)

// mayClose reports whether the round may be saved without some ranks.
func (m *Machine) mayClose() bool {
	// Every pair must show its direct link before such a job begins.
	return m.log.Plan.Least > 0 && (!m.config.RequireDirect || m.log.Attempt.Round > 1)
}

// needed returns how many ranks the round cannot do without.
func (m *Machine) needed() int {
	if !m.mayClose() {
		return len(m.ranks)
	}
	return min(m.log.Plan.Least, len(m.ranks))
}

// hasEnough reports whether that many have a worker.
func (m *Machine) hasEnough() bool { return m.held >= m.needed() }

// headStart returns how long most ranks have been at work on the attempt. Workers that come
// together, as after a handover, are not behind each other however long they took to come.
func (m *Machine) headStart() time.Duration {
	since := max(m.opened, m.gatheredAt, m.yielder.pausedUntil)
	if since >= m.now {
		return 0
	}
	var arrivals []time.Duration
	for r := range m.ranks {
		if s := &m.ranks[r]; s.active() {
			arrivals = append(arrivals, s.arrivedAt)
		} else if !s.absent {
			arrivals = append(arrivals, m.now)
		}
	}
	if slices.Sort(arrivals); len(arrivals) > 0 {
		since = max(since, arrivals[max(2*len(arrivals)/3-1, 0)])
	}
	return m.now - since
}

// lastCame returns when a rank that was not absent last got a worker. Those of a choked gateway come one by one, and say nothing of the rest.
func (m *Machine) lastCame() (at time.Duration) {
	for r := range m.ranks {
		if s := &m.ranks[r]; !s.choked {
			at = max(at, s.cameAt)
		}
	}
	return at
}

// isOverdue reports whether a vacant rank's worker should have come by now.
func (m *Machine) isOverdue(s *rankState, lastCame time.Duration) bool {
	grace := arrivalGrace
	switch {
	case !s.awaitsWorker():
		return false
	case s.throttled:
		grace = quotaGrace
	case s.latest == 0 && m.gateways.anyChoked: // Its first worker is likely to be stuck behind that gateway.
		grace = startGrace / 2
	case 2*m.held > len(m.ranks):
		grace = startGrace
	}
	return m.now-max(s.wantedAt, lastCame) > grace
}

func (s *rankState) isMissing() bool { return s.absent || s.silent || s.choked }

// callRoll finds the ranks that are absent, and the workers that are silent or choked.
func (m *Machine) callRoll() {
	m.gateways.anyChoked = false
	for r := range wire.Rank(len(m.ranks)) {
		m.noteChoked(r)
	}
	missing, quiet, lastCame := control.NewRankSet(len(m.ranks)), m.detector.Silent(), m.lastCame()
	for r := range wire.Rank(len(m.ranks)) {
		s := &m.ranks[r]
		s.absent = s.absent || m.hasEnough() && m.isOverdue(s, lastCame)
		_, s.silent = slices.BinarySearch(quiet, r)
		if s.absent && m.mayClose() {
			m.disownEarlierEpochs(r)
		}
		if s.isMissing() {
			missing.Add(r)
		}
	}
	m.missing = missing
}

// missingNews returns the missing ranks if a worker has yet to be told of them, and takes it as told.
func (m *Machine) missingNews(h *holder) control.RankSet {
	if bytes.Equal(h.toldMissing, m.missing) {
		return nil
	}
	h.toldMissing = m.missing
	return m.missing
}

// canDoWithout reports whether a rank is absent, and the log bars all who have held it.
func (m *Machine) canDoWithout(r wire.Rank) bool {
	return m.mayClose() && m.ranks[r].absent && m.isBarred(r)
}

// goOnWithoutAbsent ends the wait for the first workers, if the job can do without those that have not come.
func (m *Machine) goOnWithoutAbsent() {
	if m.gathered || m.phase == over || !m.hasEnough() {
		return
	}
	for r := range wire.Rank(len(m.ranks)) {
		if m.ranks[r].latest == 0 && !m.canDoWithout(r) {
			return
		}
	}
	m.onGathered()
}

// closeAbsent saves the round if it waits only for ranks that it can do without.
func (m *Machine) closeAbsent() {
	if m.phase != running || !m.gathered || m.attempt.finished < m.needed() {
		return
	}
	for r := range wire.Rank(len(m.ranks)) {
		s := &m.ranks[r]
		if m.attempt.checkpoints[r] == nil && (!m.canDoWithout(r) || !s.throttled && m.now-s.wantedAt < successorGrace) {
			return
		}
	}
	for r := range wire.Rank(len(m.ranks)) {
		if m.attempt.checkpoints[r] == nil {
			m.attempt.checkpoints[r] = &joblog.Checkpoint{Closed: true, Incarnation: m.log.Floor(r), At: m.now}
			m.record(event.Event{Kind: event.Closed, Rank: r, Incarnation: m.log.Floor(r)})
		}
	}
	m.saveRound()
}

// noteDeath is for a worker that was lost before its deadline.
func (m *Machine) noteDeath() {
	m.diedAt = append(m.diedAt, m.now)
	m.diedAt = m.diedAt[max(len(m.diedAt)-m.manyDeaths(), 0):]
}

// manyDeaths is more than one machine's or one gateway's workers.
func (m *Machine) manyDeaths() int {
	const oneIn, least = 8, 3
	return max(len(m.ranks)/oneIn, least)
}

// urgent returns the silent workers for which the detector should not wait long. Where many have died lately, one more that is silent is most likely dead too.
func (m *Machine) urgent() (silent []wire.Rank) {
	const lately = 20 * time.Second
	if len(m.diedAt) < m.manyDeaths() || m.now-m.diedAt[0] > lately || m.phase != running || !m.mayClose() {
		return m.holdsUpAlone()
	}
	for r := range wire.Rank(len(m.ranks)) {
		if m.ranks[r].silent {
			silent = append(silent, r)
		}
	}
	return silent
}

// holdsUpAlone returns the silent workers, if the round waits for nobody else and could do without them.
func (m *Machine) holdsUpAlone() (silent []wire.Rank) {
	if m.phase != running || !m.mayClose() {
		return nil
	}
	done := 0
	for r := range wire.Rank(len(m.ranks)) {
		switch s := &m.ranks[r]; {
		case m.attempt.checkpoints[r] == nil && s.silent:
			silent = append(silent, r)
		case m.isDone(r):
			done++
		case !s.absent:
			return nil
		}
	}
	if done < m.needed() {
		return nil
	}
	return silent
}

// absentRanks returns those to which the next plan should give nothing.
func (m *Machine) absentRanks() []wire.Rank {
	var missing, unfinished []wire.Rank
	for r := range wire.Rank(len(m.ranks)) {
		if m.ranks[r].isMissing() {
			missing = append(missing, r)
			if c := m.attempt.checkpoints[r]; c == nil || c.Closed {
				unfinished = append(unfinished, r)
			}
		}
	}
	// If most of those that finished have died since, their successors will be quicker than the few that are left.
	for _, absent := range [][]wire.Rank{missing, unfinished} {
		if left := len(m.ranks) - len(absent); left >= m.needed() && 2*left >= m.attempt.finished {
			return absent
		}
	}
	return nil
}

// handedOver returns a rank that has work and waits for its next worker.
func (m *Machine) handedOver() (_ wire.Rank, found bool) {
	r := slices.IndexFunc(m.ranks, func(s rankState) bool { return s.awaitsWorker() && !s.absent && s.latest != 0 })
	return wire.Rank(r), r >= 0
}
