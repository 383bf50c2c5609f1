package machine

import (
	"errors"
	"slices"
	"syscall"
	"time"

	"lockstep/internal/joblog"
	"lockstep/internal/proto/control"
	"lockstep/internal/proto/wire"
	"lockstep/internal/report"
)

// A rank gets a new holder only once the log bars its earlier ones, since everybody who
// knew of the replacement may die. The entry is written while the new worker starts. A
// worker that is faster than the store waits for the answer to its hello.

// waitingHello is that of a new worker whose rank is not free yet.
type waitingHello struct {
	conn   Conn
	hello  control.Hello
	caller Caller
	rank   wire.Rank
	since  time.Duration
}

// barEarlierHolders has the log bar all who have held a vacant rank, and reports whether it does already.
func (m *Machine) barEarlierHolders(r wire.Rank) (barred bool) {
	m.disownEarlierEpochs(r)
	if m.isBarred(r) {
		return true
	}
	m.logFloors()
	return false
}

// maySurvive reports whether an earlier coordinator's holder of a rank may be alive, and connect later.
func (m *Machine) maySurvive(r wire.Rank) bool {
	return m.config.Takeover && m.ranks[r].floor.Epoch() < m.log.Epoch
}

func (m *Machine) disownEarlierEpochs(r wire.Rank) {
	if m.maySurvive(r) {
		m.revoke(r, wire.NewIncarnation(m.log.Epoch, 0))
	}
}

// isBarred reports whether the log bars all who have held a vacant rank.
func (m *Machine) isBarred(r wire.Rank) bool {
	return !m.maySurvive(r) && m.ranks[r].revoked <= m.log.Floor(r)
}

// unloggedFloors returns the floors that the log lacks, and those of the ranks whose replacement it lacks.
func (m *Machine) unloggedFloors() (floors []wire.Peer) {
	replaced := map[wire.Rank]bool{}
	for _, i := range m.incidents {
		replaced[i.Rank] = replaced[i.Rank] || i.Kind == report.Replacement
	}
	for r := range wire.Rank(len(m.ranks)) {
		if floor := m.ranks[r].revoked; floor > m.log.Floor(r) || replaced[r] {
			floors = append(floors, wire.Peer{Rank: r, Incarnation: floor})
		}
	}
	return floors
}

// logFloors writes an entry for those and the incidents alone, unless another entry is being written.
func (m *Machine) logFloors() {
	if m.phase != over && m.entry == nil && len(m.unloggedFloors()) > 0 {
		m.write(joblog.Entry{})
	}
}

// NotAppended handles a store that is down, and reports whether the job waits for it. A full disk
// is no outage, so it is waited for only while nothing but a death needs the entry.
func (m *Machine) NotAppended(err error) (waits bool) {
	m.entry.refusal = err.Error()
	isFull := errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
	return !isFull || m.setbacks.errors.all == 0 && m.saving == nil
}

// pendingEntry is the entry that is being written.
type pendingEntry struct {
	since   time.Duration
	refusal string // the last
	// next is a Save or a Redo that must follow it.
	next *joblog.Entry
}

// holdBack keeps a new worker's hello for later if the rank that it would get is not free yet, and reports whether it did.
func (m *Machine) holdBack(c Conn, hello control.Hello, caller Caller) bool {
	r, found := m.vacancyFor(hello.Peer)
	if !found || m.barEarlierHolders(r) {
		return false
	}
	// It may give up before the store answers. That does not count as a launch which brought no worker.
	m.ranks[r].launches = min(m.ranks[r].launches, 1)
	if !m.rosterWasFull() { // Nor is the roster short for want of workers.
		m.arrivedAt = m.now
	}
	m.waiting = append(m.waiting, waitingHello{c, hello, caller, r, m.now})
	return true
}

// isAwaited reports whether a worker is waiting for a rank to be free.
func (m *Machine) isAwaited(r wire.Rank) bool {
	return slices.ContainsFunc(m.waiting, func(w waitingHello) bool { return w.rank == r })
}

// forgetWaiting drops the hello that waits on a connection, if one does.
func (m *Machine) forgetWaiting(c Conn) {
	if i := slices.IndexFunc(m.waiting, func(w waitingHello) bool { return w.conn == c }); i >= 0 {
		m.chargeWait(m.waiting[i])
		m.waiting = slices.Delete(m.waiting, i, i+1)
		m.do(Hangup{c})
	}
}

// answerWaiting takes up the hellos that were held back.
func (m *Machine) answerWaiting() {
	waiting := m.waiting
	m.waiting = nil
	for _, w := range waiting {
		if m.phase == over { // It will send no heartbeat to say what it has used.
			m.chargeWait(w)
		}
		if w.hello.Lifetime != 0 {
			w.hello.Lifetime = max(w.hello.Lifetime-(m.now-w.since), 1)
		}
		m.Hello(w.conn, w.hello, w.caller)
	}
}

// fillFreedRanks gives out the ranks that an entry has made free.
func (m *Machine) fillFreedRanks(floors []wire.Peer) {
	m.answerWaiting()
	for _, floor := range floors {
		if m.phase != over && m.launchDue(floor.Rank) {
			m.launch(floor.Rank)
		}
	}
}
