package machine

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"lockstep/internal/platform/launch"
	"lockstep/internal/proto/control"
	"lockstep/internal/proto/wire"
	"lockstep/internal/report/event"
)

// Lambda accepts an invocation that is over the quota and queues it, so a launch
// that brings no worker may be lost or only waiting. Before a launch is repeated,
// the platform is asked. While it is at its quota nothing more is launched, and
// only the round's timeout ends the wait. yield.go says what the job holds meanwhile.

const (
	// arrivalGrace is how long a launch may take before it is repeated: the slowest
	// cold start, and a second to connect. It doubles up to longestGrace.
	arrivalGrace, longestGrace = 5 * time.Second, 20 * time.Second
	// ReplacementGrace is the longest once the roster has been full. The platform does not
	// tell of a worker that dies before its hello, so each such death stalls the round so long.
	ReplacementGrace = 10 * time.Second
	// briskLaunches for one vacancy have that grace.
	briskLaunches = 10
	// resignAfter so many launches for a rank have brought nobody, a coordinator that has lost all of its workers leaves the job to another.
	resignAfter = 6
	// Once a rank has lost briskDeaths workers since the job's last progress, each further one delays its next launch by
	// deathPause more, up to arrivalGrace. Every death costs an invocation and two entries of the log.
	briskDeaths, deathPause = 10, 100 * time.Millisecond
	// gentleAfter so many launches for a rank that the job does without, one is made every longestGrace, and none counts.
	gentleAfter = 2
	// quotaInterval is the pause between two questions about the quota for one rank.
	quotaInterval = 250 * time.Millisecond
	// absentInterval takes its place while the job goes on without the rank.
	absentInterval = time.Second
)

// launch gets a vacant rank a worker.
func (m *Machine) launch(r wire.Rank) {
	s := &m.ranks[r]
	if !s.awaitsWorker() {
		s.wantedAt = m.now
	}
	if m.isPaused() {
		s.launchAt = m.yielder.pausedUntil
		return
	}
	s.launchAt = never
	if len(m.spares.waiting) > 0 {
		m.promoteSpare(r)
		return
	}
	if s.launches == 0 && s.backupPending && m.now < s.backupDue {
		s.launches, s.launchAt = 1, s.backupDue
		return
	}
	if s.launches > 0 || s.throttled {
		m.do(CheckQuota{r})
		return
	}
	m.invoke(r)
}

// relaunch is launch for a rank that has just lost its worker.
func (m *Machine) relaunch(r wire.Rank) {
	s := &m.ranks[r]
	if s.deaths <= briskDeaths {
		m.launch(r)
		return
	}
	s.launchAt = m.now + min(time.Duration(s.deaths-briskDeaths)*deathPause, arrivalGrace)
}

// launchBackup launches a worker for a rank whose holder may be gone, so that its
// cold start overlaps the detector's timeout. If the job has no use for it when it
// arrives, it is rejected, and leaves a warm process for the next launch.
func (m *Machine) launchBackup(r wire.Rank) {
	s := &m.ranks[r]
	if m.phase == over || s.incarnation == 0 || m.now < s.backupDue || len(m.spares.waiting) > 0 {
		return
	}
	s.backupPending, s.backupDue = true, m.now+arrivalGrace
	m.issueLaunch(r)
}

// launchTestWorker finds out why all workers are silent. If a new one can connect, the fault is theirs. They are then
// replaced without a takeover, which would forget their checkpoints and milestones of this round.
func (m *Machine) launchTestWorker() {
	r := slices.IndexFunc(m.ranks, func(s rankState) bool { return s.incarnation != 0 })
	if m.phase == over || m.now < m.ranks[r].testDue {
		return
	}
	s := &m.ranks[r]
	s.backupPending, s.backupDue, s.testDue = true, m.now+arrivalGrace, m.now+arrivalGrace
	m.issueLaunch(wire.Rank(r))
}

// QuotaChecked handles the answer to a CheckQuota.
func (m *Machine) QuotaChecked(r wire.Rank, atQuota bool) {
	switch {
	case m.phase == over:
	case !m.isRank(r):
		m.refillSpares(atQuota)
	case m.ranks[r].incarnation != 0:
	case atQuota || m.isPaused():
		m.awaitQuota(r)
	default:
		m.invoke(r)
	}
}

func (m *Machine) invoke(r wire.Rank) {
	s := &m.ranks[r]
	if s.launches >= resignAfter && m.mayBeCutOff() {
		m.Resign()
		return
	}
	if r == 0 && s.launches > 0 && !m.hasHadWorker() { // One rank is enough to tell deaths from a firewall.
		m.do(AskCrash{Worker: wire.Peer{Rank: r, Incarnation: s.ticket}})
	}
	s.launches++
	m.issueLaunch(r)
}

func (m *Machine) issueLaunch(r wire.Rank) {
	s := &m.ranks[r]
	// Launches for one vacancy share a ticket, since any of them may come first.
	if s.ticket <= s.latest || !m.tickets.isGood(s.ticket) {
		s.ticket = m.tickets.issue()
	}
	m.record(event.Event{Kind: event.Launched, Rank: r})
	m.do(Launch{Rank: r, Incarnation: s.ticket})
}

// Launched handles the platform's answer to a Launch.
func (m *Machine) Launched(r wire.Rank, err error) {
	if err == nil {
		m.meter.invocations++
	}
	if !m.isRank(r) {
		return
	}
	s := &m.ranks[r]
	if err != nil {
		s.backupPending = false
	}
	switch {
	case s.incarnation != 0:
	case errors.Is(err, launch.ErrThrottled):
		s.launches = max(s.launches-1, 0)
		m.awaitQuota(r)
	case m.goesOnWithout(r) && (err != nil || s.launches > gentleAfter):
		s.throttled, s.launches, s.launchAt = false, gentleAfter, m.now+longestGrace
	case err != nil && (!m.hasHadWorker() && m.pauses.wokeAt == 0 || !control.MayPass(err)): // A pause uses up a launch's time too.
		m.noWorker(fmt.Sprintf("cannot launch a worker for rank %d: %v", r, err))
	default:
		s.throttled, s.launchError = false, err
		longest := longestGrace
		if m.rosterWasFull() && s.launches < briskLaunches {
			longest = ReplacementGrace
		}
		s.launchAt = m.now + min(arrivalGrace<<min(max(s.launches-1, 0), briskLaunches), longest)
	}
}

func (m *Machine) awaitQuota(r wire.Rank) {
	s := &m.ranks[r]
	if !s.throttled {
		m.record(event.Event{Kind: event.Throttled, Rank: r})
	}
	s.throttled, s.launchAt = true, m.now+quotaInterval
	if m.goesOnWithout(r) {
		s.launchAt = m.now + absentInterval
	}
}

// goesOnWithout reports whether the job makes progress although a rank is absent.
func (m *Machine) goesOnWithout(r wire.Rank) bool { return m.ranks[r].absent && m.hasEnough() }

// throttled returns how many ranks wait for a place in the quota.
func (m *Machine) throttled() (ranks int) {
	for r := range m.ranks {
		if m.ranks[r].throttled {
			ranks++
		}
	}
	return ranks
}

// mayBeCutOff reports whether there were workers and now there are none.
func (m *Machine) mayBeCutOff() bool {
	return len(m.conns) == 0 && slices.ContainsFunc(m.ranks, func(s rankState) bool { return s.latest != 0 })
}

// noWorker gives up on getting a worker. If this coordinator's own link may be at fault, it resigns instead of failing the job.
func (m *Machine) noWorker(reason string) {
	if m.phase != over && m.mayBeCutOff() {
		m.Resign()
	}
	m.fail(reason)
}
