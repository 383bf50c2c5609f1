package machine

import (
	"slices"
	"time"

	"lockstep/internal/coordinator/detector"
	"lockstep/internal/proto/control"
	"lockstep/internal/proto/wire"
	"lockstep/internal/report/event"
)

// A job with spares launches more workers than it has ranks, and binds ranks on
// arrival. A worker gets the rank that its ticket names if that is vacant, or else
// any other that is. If none is, it waits as a spare, for the next holder to go.
//
// So a vacant rank always has a launch of its own on the way, and only those launches
// are watched one by one. Spares are counted now and then, and those that lack are launched again.
//
// A spare has no rank, incarnation or certificate, and sends nothing. It ends with
// its connection, so no other coordinator has to know of it.

// spareAckTimeout is how long a spare's kernel may acknowledge nothing. It is
// shorter than a holder's, so that one which dies with a holder does not get its rank.
const spareAckTimeout = detector.AckTimeout / 2

// sparePool has the spares, and what decides when more are launched.
type sparePool struct {
	waiting  []holder // in the order of their arrival
	launches int
	due      time.Duration // when all that were launched should have come
	pause    time.Duration // under a scheduler, it doubles with each refill until a spare comes
}

func (m *Machine) launchSpares() {
	for range m.config.Spares {
		m.launchSpare()
	}
}

// launchSpare names a rank beyond the job's last, and another each time, since lab hosts are chosen by rank.
func (m *Machine) launchSpare() {
	r := wire.Rank(len(m.ranks) + m.spares.launches%m.config.Spares)
	m.spares.launches, m.spares.due = m.spares.launches+1, m.now+longestGrace
	m.record(event.Event{Kind: event.Launched, Rank: event.NoRank})
	m.do(Launch{Rank: r, Incarnation: m.tickets.issue()})
}

// keepSpare takes in a new worker for which there is no rank, and reports whether the job has a use for it.
func (m *Machine) keepSpare(worker holder) bool {
	if len(m.spares.waiting) == m.config.Spares {
		return false
	}
	m.spares.waiting, m.spares.pause = append(m.spares.waiting, worker), 0
	m.sendTo(&m.spares.waiting[len(m.spares.waiting)-1], control.Down{Wait: true})
	return true
}

// lastVacancy returns the last rank that awaits a worker. The last ranks are
// launched last, so their own workers are the furthest away.
func (m *Machine) lastVacancy() (_ wire.Rank, found bool) {
	for r := wire.Rank(len(m.ranks) - 1); r >= 0; r-- {
		if m.ranks[r].awaitsWorker() {
			return r, true
		}
	}
	return 0, false
}

// promoteSpare gives a vacant rank to the newest spare, which has the most life left.
func (m *Machine) promoteSpare(r wire.Rank) {
	if !m.barEarlierHolders(r) {
		m.ranks[r].launchAt = m.now // to be tried again
		return
	}
	m.admit(r, m.tickets.newIncarnation(), m.spares.waiting[len(m.spares.waiting)-1])
	m.spares.waiting = m.spares.waiting[:len(m.spares.waiting)-1]
	m.launchSpare()
}

// dismissSpares ends the spares that match, and launches as many unless the job is over.
func (m *Machine) dismissSpares(reason string, matches func(holder) bool) {
	for _, spare := range m.spares.waiting {
		if !matches(spare) {
			continue
		}
		m.sendTo(&spare, control.Down{Dismiss: reason})
		m.do(Hangup{spare.conn})
		m.meter.spareTime += m.now - spare.arrivedAt
		if m.phase != over {
			m.launchSpare()
		}
	}
	m.spares.waiting = slices.DeleteFunc(m.spares.waiting, matches)
}

// loseSpare replaces the spare on a connection, if there is one.
func (m *Machine) loseSpare(c Conn) {
	m.dismissSpares("its connection was lost", func(spare holder) bool { return spare.conn == c })
}

// tendSpares keeps the spares complete and young enough to be of use, and tells them that the coordinator is alive.
func (m *Machine) tendSpares() {
	m.dismissSpares(tooOld, m.pastHalfLife)
	if m.now >= m.spares.due && m.lacksOnlySpares() {
		m.spares.due = never
		m.do(CheckQuota{wire.Rank(len(m.ranks))})
	}
	for i := range m.spares.waiting {
		if spare := &m.spares.waiting[i]; m.now-spare.sentAt >= control.HeartbeatInterval {
			m.sendTo(spare, control.Down{})
		}
	}
}

// lacksOnlySpares reports whether one is wanted, and would not take a rank's place in the quota.
func (m *Machine) lacksOnlySpares() bool {
	return len(m.spares.waiting) < m.config.Spares && m.held == len(m.ranks)
}

// refillSpares is QuotaChecked for the spares.
func (m *Machine) refillSpares(atQuota bool) {
	if m.spares.due != never { // One has been launched since the question.
		return
	}
	if m.spares.due = m.now + longestGrace; !atQuota && m.lacksOnlySpares() {
		for range m.config.Spares - len(m.spares.waiting) {
			m.launchSpare()
		}
		if m.config.Platform.Scheduled { // The earlier ones may still be in its queue.
			m.spares.pause = 2 * max(m.spares.pause, longestGrace)
			m.spares.due = m.now + m.spares.pause
		}
	}
}
