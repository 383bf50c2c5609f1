package machine

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"lockstep/internal/coordinator/detector"
	"lockstep/internal/proto/control"
	"lockstep/internal/proto/wire"
)

// The coordinator's timers. Those that find failed workers are package detector's.
const (
	// TickInterval is how often a driver should call Tick.
	TickInterval = 50 * time.Millisecond

	// ReconnectGrace is how long a new coordinator waits for survivors. Thousands take turns, and get reconnectPerRank each.
	ReconnectGrace, reconnectPerRank = 3 * time.Second, 2500 * time.Microsecond
	// firstArrivalGrace replaces arrivalGrace until the first worker has arrived.
	// After that, no launch is repeated while more of the first workers keep arriving.
	firstArrivalGrace = 10 * time.Second
	// rosterTimeout is how long a command waits for its first worker. If none comes, none is likely to: they cannot
	// reach the coordinator. It begins anew if one is known to have been killed. Once one has come, those that do not are taken to have died.
	rosterTimeout = time.Minute
	// slowEntry is how long an entry of the log may take before the store is blamed for a round that times out.
	slowEntry = 5 * time.Second

	never = time.Duration(math.MaxInt64)
)

// Probed handles the result of socket.Silence for a connection.
func (m *Machine) Probed(c Conn, data, unanswered time.Duration) {
	if r, ok := m.conns[c]; ok {
		m.detector.Probed(r, data, unanswered)
	} else if unanswered > spareAckTimeout {
		m.loseSpare(c)
	}
}

// Late returns the connections that the driver should probe: those whose
// heartbeats are late, and those of spares, which send none.
func (m *Machine) Late() []Conn {
	var conns []Conn
	for r := range m.ranks {
		if c := m.ranks[r].conn; c != 0 && m.detector.Late(wire.Rank(r)) {
			conns = append(conns, c)
		}
	}
	for _, spare := range m.spares.waiting {
		conns = append(conns, spare.conn)
	}
	return conns
}

// SetClock tells the machine the job's clock.
func (m *Machine) SetClock(now time.Duration) {
	m.now = now
	m.detector.SetClock(now)
}

// Woke says that the process has been paused for some time until now, so that no worker can have reached it.
func (m *Machine) Woke(pause time.Duration) {
	m.pauses = pauses{wokeAt: m.now, total: m.pauses.since(m.log.Advanced) + pause}
	for r := range m.ranks {
		m.ranks[r].faults.note(m.now, pause)
	}
}

// pauses are the times in which the coordinator's process has not run. The zero value has none.
type pauses struct {
	wokeAt time.Duration
	total  time.Duration // from the job's last progress before wokeAt
}

// since returns how long the process has been paused since the job's last progress.
func (p pauses) since(progress time.Duration) time.Duration {
	if p.wokeAt <= progress {
		return 0
	}
	return p.total
}

// endedLately reports whether the coordinator may still be reading what happened during a pause.
func (p pauses) endedLately(now time.Duration) bool {
	return p.wokeAt > 0 && now-p.wokeAt < detector.Overdue
}

// Tick does whatever is due.
func (m *Machine) Tick() {
	if m.phase == over || m.enforceLimits() || m.enforceDeadline() {
		return
	}
	if !m.hasHadWorker() && m.now-max(m.arrivedAt, m.pauses.wokeAt, m.killedAt, m.yielder.throttledAt) > rosterTimeout {
		m.noWorker(m.whyRosterIsShort())
		return
	}
	m.tendSpares()
	m.noteFaults()
	m.replanIfTooLong()
	m.replanForStore()
	m.replaceFailed()
	m.replaceSlow(m.now - m.tickedAt)
	m.tickedAt = m.now
	m.reviewGateways()
	m.callRoll()
	m.dismissChoked()
	m.goOnWithoutAbsent()
	m.closeAbsent()
	m.confirmAllSeals()
	m.deal()
	m.yieldIfStuck()
	m.announceRevocations()
	m.logFloors()
	var changes []wire.Peer
	newsDue := m.now-m.toldAt >= m.newsGap()
	if newsDue {
		changes, m.changes, m.toldAt = m.changes, nil, m.now
	}
	if m.phase == gathering {
		changes = nil // The first Start brings the whole roster.
	}
	tally := m.tally()
	for r := range wire.Rank(len(m.ranks)) {
		switch {
		case m.phase == over:
			return
		case m.launchDue(r):
			m.launch(r)
		case newsDue || m.now-m.ranks[r].sentAt >= control.HeartbeatInterval:
			m.inform(r, changes, tally)
		}
	}
}

// newsGap returns how long news for all ranks is collected. A replacement, or a rank that finishes, is such
// news, and among thousands there is some in every tick. That would be eight messages for each heartbeat.
func (m *Machine) newsGap() time.Duration {
	const toldAtOnce, gapPerRank = 1000, 150 * time.Microsecond
	return min(time.Duration(max(len(m.ranks)-toldAtOnce, 0))*gapPerRank, control.HeartbeatInterval)
}

// waitingFor says what the round is waiting for.
func (m *Machine) waitingFor() string {
	failure := m.storeFailure()
	if m.entry != nil && (m.phase == writing || len(m.waiting) > 0 || m.now-m.entry.since > slowEntry) {
		return strings.TrimSuffix("the store has not taken the log's next entry: "+failure, ": ")
	}
	if failure != "" {
		return "the job is waiting for the store: " + failure
	}
	if m.phase == writing {
		return "the program's Plan has not returned"
	}
	// After a pause it takes a while to find the quota used up again.
	if at := m.yielder.throttledAt; !m.hasEnough() && (m.throttled() > 0 || at > 0 && m.now-at < longestGrace) {
		if m.config.Platform.Scheduled {
			return fmt.Sprintf("%d of %d ranks have no worker: the scheduler has not started them, or they cannot reach this machine", len(m.ranks)-m.held, len(m.ranks))
		}
		return fmt.Sprintf("%d of %d ranks have no worker, because the platform's concurrency quota is used up: "+
			"raise it, or run fewer workers%s", len(m.ranks)-m.held, len(m.ranks), m.toResize())
	}
	if r := slices.IndexFunc(m.ranks, func(s rankState) bool { return s.launches > 1 || s.launchError != nil }); r >= 0 && !m.hasEnough() {
		if err := m.ranks[r].launchError; err != nil {
			return fmt.Sprintf("cannot launch a worker for rank %d: %v", r, err)
		}
		return fmt.Sprintf("no worker came for rank %d in %d launches: check that workers can reach %v", r, m.ranks[r].launches, m.config.Coordinators)
	}
	registered := 0
	for r := range m.ranks {
		if m.ranks[r].heartbeat.Registered {
			registered++
		}
	}
	return fmt.Sprintf("of %d ranks, %d have a worker, %d have reached the rendezvous and %d have finished",
		len(m.ranks), len(m.conns), registered, m.attempt.finished)
}

// toResize returns what a command needs besides another number of workers.
func (m *Machine) toResize() string {
	if m.config.Elastic {
		return ""
	}
	return " with --overwrite"
}

func (m *Machine) rosterWasFull() bool { return m.wasFull || m.gathered }

// hasHadWorker reports whether any has come in this run, which shows that launching works.
func (m *Machine) hasHadWorker() bool {
	return m.arrivals > 0 || m.wasFull || slices.ContainsFunc(m.ranks, func(s rankState) bool { return s.inherited })
}

func (m *Machine) whyRosterIsShort() string {
	if m.meter.invocations == 0 { // Its launches are tried for as long, so their error may be yet to come.
		platform := cmp.Or(strings.Join(m.config.Platform.Endpoints, ", "), "Lambda")
		return fmt.Sprintf("no worker came for %v, since the platform has accepted no launch: check that this machine can reach %s", rosterTimeout, platform)
	}
	return fmt.Sprintf("no worker came for %v: check that workers can reach %v", rosterTimeout, m.config.Coordinators)
}

func (m *Machine) launchDue(r wire.Rank) bool {
	s := &m.ranks[r]
	if s.incarnation != 0 || m.now < s.launchAt || m.isAwaited(r) {
		return false
	}
	grace := arrivalGrace
	if m.arrivedAt == m.began {
		grace = firstArrivalGrace
	}
	return s.launches == 0 || m.now >= m.arrivedAt+grace
}

// replaceFailed acts on the failure detector's verdict.
func (m *Machine) replaceFailed() {
	m.detector.Connected = len(m.conns) > 0
	verdict := m.detector.Judge(m.urgent()...)
	m.probing = m.detector.WantsProbes()
	if verdict.Isolated {
		m.Resign()
	} else if verdict.Unheard {
		m.launchTestWorker()
	}
	if verdict.Hopeless {
		m.fail("links between the workers come up but deliver nothing, and replacing workers has not helped: " +
			"check their network for heavy loss, and for a path that drops large packets (its MTU)")
	}
	for _, f := range verdict.Failures {
		m.evict(f.Rank, f.Reason)
	}
	for _, r := range verdict.Doubtful {
		m.launchBackup(r)
	}
}
