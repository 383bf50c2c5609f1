package machine

import (
	"time"

	"lockstep/internal/coordinator/detector"
	"lockstep/internal/proto/wire"
)

// In a round whose plan sets ReplaceSlow, a worker's lag grows while it works and half of the ranks wait, and falls
// at other times. So it is replaced once it has taken twice as long as the others, and slowPatience more. By
// then, waiting has cost as much as a successor needs to begin again. journal/one-rule-for-slow-workers.md has the reasons.

// TooSlow is why such a worker is replaced.
const TooSlow = "it is far slower than the other workers"

const (
	// slowPatience outlasts what looks like a slow worker and ends by itself, such as TCP's recovery from a few losses.
	slowPatience = 12 * time.Second
	// slowBackoff multiplies a rank's patience with each worker that it loses this way, since it may only have more to do.
	slowBackoff = 4
)

// lag is by how much a worker has held the others up. What is above zero lasts from one attempt to the next.
type lag struct {
	time    time.Duration
	attempt wire.Attempt
	// rowsOut is what it had produced when it was last judged, and producedAt when that changed.
	rowsOut    int64
	producedAt time.Duration
}

// isWaiting reports whether a rank has nothing to do until others have done theirs.
func (m *Machine) isWaiting(r wire.Rank) bool {
	s := &m.ranks[r]
	return m.isDone(r) || s.heartbeat.Waiting && s.heartbeatAttempt == m.log.Attempt
}

// replaceSlow is given the time since the last tick.
func (m *Machine) replaceSlow(span time.Duration) {
	if m.phase != running || !m.log.Plan.ReplaceSlow || span > detector.Overdue || m.store.isOut {
		return // Neither a pause of the coordinator nor an outage of the store is a worker's fault.
	}
	var waiting, theirRows int64
	var silent []wire.Rank
	for r := range wire.Rank(len(m.ranks)) {
		h := &m.ranks[r].heartbeat
		if (!h.Registered || h.Routes.Missing > 0 || m.ranks[r].isRefused()) && !m.canDoWithout(r) {
			return // Any rank may be held up by that, and the cure lies elsewhere.
		}
		if m.detector.Late(r) && !m.canDoWithout(r) {
			silent = append(silent, r)
		}
		if m.isWaiting(r) {
			waiting, theirRows = waiting+1, theirRows+h.RowsOut
		}
	}
	if waiting == int64(len(m.ranks)) || len(silent) > 1 {
		return // Nothing shows for whom.
	}
	for r := wire.Rank(0); m.isRank(r) && m.phase == running; r++ {
		s := &m.ranks[r]
		// A worker that is short of CPU is often silent. That may hold up any other, so only it is judged meanwhile.
		if s.incarnation == 0 || len(silent) == 1 && (r != silent[0] || m.isWaiting(r)) {
			continue
		}
		if s.lag.attempt != m.log.Attempt { // The others have a head start on one that came late.
			s.lag = lag{time: max(s.lag.time, 0) - (m.now - m.opened), attempt: m.log.Attempt}
		}
		if s.heartbeat.RowsOut != s.lag.rowsOut {
			s.lag.rowsOut, s.lag.producedAt = s.heartbeat.RowsOut, m.now
		}
		hasMoreToDo := s.lag.rowsOut*waiting > 2*theirRows && m.now-s.lag.producedAt < slowPatience // Its lead covers less.
		if 2*waiting < int64(len(m.ranks)) || m.isWaiting(r) || hasMoreToDo {
			s.lag.time -= span
		} else {
			s.lag.time += span
		}
		if patience := max(s.patience, slowPatience); s.lag.time > patience {
			s.patience = slowBackoff * patience
			m.evict(r, TooSlow)
		}
	}
}
