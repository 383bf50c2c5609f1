package machine

import (
	"bytes"
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"lockstep/internal/proto/control"
	"lockstep/internal/proto/wire"
	"lockstep/internal/report"
	"lockstep/internal/report/event"
)

// rankState is what the coordinator knows of one rank.
type rankState struct {
	holder
	// floor is the lowest incarnation that may still hold the rank, and latest
	// the highest that has held it under this coordinator.
	floor, latest wire.Incarnation
	// revoked is the highest floor that the log has or is to get, and ticket
	// the incarnation that the last launch was for.
	revoked, ticket wire.Incarnation
	// inherited says that it is known to have had a holder under an earlier coordinator of this run.
	inherited bool
	// uncountedSuccessor says that the log bars a holder, and has no replacement since. One may have come all the same.
	uncountedSuccessor bool

	// absent says that it is vacant, and not worth waiting for.
	absent bool

	cameAt      time.Duration // when it last got a worker without being absent
	wantedAt    time.Duration // since when a worker has been wanted for it
	launchAt    time.Duration // when to launch next, while vacant
	launches    int           // since it was last held
	launchError error         // of the last of those
	throttled   bool          // the platform's quota has no place for its worker
	// A pending backup has until backupDue to arrive, and no other is launched before then.
	backupPending bool
	backupDue     time.Duration
	// testDue is the backupDue of the last that was launched to test the coordinator's network.
	testDue time.Duration

	deaths    int // since the job's last progress
	lastDeath string
	// diedYoung says that its last worker was lost before its deadline.
	diedYoung bool
	faults    faults
	// cutOffFor counts the coordinator's polls that the store has answered while its workers, which may not live that long, did not reach it.
	cutOffFor int
	// patience is zero until the rank has lost a worker for being slow.
	patience time.Duration
	// lostWorker says that the rank has lost one in this attempt.
	lostWorker bool
	// milestone is the last that it has passed in the attempt, unless its worker began before that.
	milestone *control.Milestone
	// post is the last that any of its workers has made in the attempt.
	post      *control.Post
	pastUsage report.Usage
	sandbox   report.Sandbox
}

// awaitsWorker reports whether the rank is vacant, and nobody is expected back for it.
func (s *rankState) awaitsWorker() bool { return s.incarnation == 0 && (s.launches > 0 || s.throttled) }

// holder is the worker that holds a rank, or a spare, which has no incarnation. The zero value is nobody.
type holder struct {
	incarnation wire.Incarnation
	key         []byte
	conn        Conn
	address     netip.Addr
	leaving     bool
	// sitsOut says that it has no part in the open attempt: it was leaving before that began, or has ended without beginning it.
	sitsOut bool
	// uncounted says that it was adopted, and has yet to say what it has used.
	uncounted bool
	// hadRoutes says that at some time it has lacked none.
	hadRoutes bool

	arrivedAt, deadline, sentAt time.Duration

	// hasSpoken says that it has sent a heartbeat, and silent that it had missed one at the last tick.
	hasSpoken, silent bool
	lag               lag
	// It has moved so many bytes, some since reviewGateways last ran. That has found whether its gateway is choked.
	moved, unreviewed int64
	choked            bool

	// These are the last Down.Unfinished, Down.AllRested and Down.Missing that it was sent.
	toldUnfinished int
	toldRested     wire.Attempt
	toldMissing    control.RankSet
	// order is the dealer's last for it.
	order *control.Order
	// receipt is the last that it was sent on this connection, and receipts how many it has had since the last tick.
	receipt  control.Receipt
	receipts int

	heartbeat        control.Heartbeat
	heartbeatAttempt wire.Attempt
}

// Caller is what a connection's handshake has proved.
type Caller struct {
	// Key is a public key whose private key the caller has.
	Key []byte
	// Certified is set if a coordinator gave that key the ticket's incarnation.
	Certified bool
	// Address is where it calls from, also if that is through a relay.
	Address netip.Addr
}

// Hello handles the first message of a connection. The driver has checked the
// signatures of its ticket and revocations.
func (m *Machine) Hello(c Conn, hello control.Hello, caller Caller) {
	if hello.Incarnation.Epoch() > m.log.Epoch {
		m.do(Hangup{c}) // We are the stale one, and will soon read so in the log.
		return
	}
	m.detector.Reached()
	m.inheritRevocations(hello.Revocations)
	worker := holder{key: caller.Key, conn: c, address: caller.Address, arrivedAt: m.now - hello.Age, deadline: m.now + cmp.Or(hello.Lifetime, m.config.Lifetime)}
	var refusal string
	switch {
	case m.phase == over:
		refusal = "the job is over"
	case m.config.otherCode(hello) != "":
		refusal = m.config.otherCode(hello)
		if m.isExpected(hello.Peer) {
			m.cannotRun(refusal) // Every worker that we launch will be the same.
		}
	case m.tickets.isGood(hello.Incarnation) && !caller.Certified && m.isPaused():
		refusal = yielding
	case m.tickets.isGood(hello.Incarnation) && !caller.Certified:
		m.learnMemory(hello)
		if !m.holdBack(c, hello, caller) {
			refusal = m.redeemTicket(hello.Peer, worker)
		}
	case !caller.Certified:
		m.learnMemory(hello)
		refusal = m.answerAgain(worker)
	case m.isRank(hello.Rank):
		m.learnMemory(hello)
		refusal = m.readmit(hello, worker)
	default:
		refusal = ticketSpent
	}
	if refusal == "" {
		return
	}
	e := event.Event{Kind: event.Rejected, Rank: event.NoRank, Reason: refusal}
	if m.isRank(hello.Rank) {
		e.Rank = hello.Rank
	}
	if caller.Certified {
		e.Incarnation = hello.Incarnation
	}
	m.record(e)
	m.do(Send{c, control.Down{Epoch: m.log.Epoch, Dismiss: refusal, Evicted: caller.Certified && m.phase != over}})
	m.do(Hangup{c})
}

// An earlier coordinator may have honoured its own ticket already, and we could not tell.
const ticketSpent = "its ticket has been used, or is from an earlier coordinator"

// A worker cannot go back, and its attempt may yet be opened with another plan.
const aheadOfLog = "the store has lost the log entry that opened its round"

func (m *Machine) isRank(r wire.Rank) bool { return uint(r) < uint(len(m.ranks)) }

// isExpected reports whether a ticket is that of the launch for a vacant rank.
func (m *Machine) isExpected(ticket wire.Peer) bool {
	if !m.isRank(ticket.Rank) || !m.tickets.isGood(ticket.Incarnation) {
		return false
	}
	s := &m.ranks[ticket.Rank]
	return s.incarnation == 0 && ticket.Incarnation == s.ticket && s.ticket >= s.floor
}

// vacancyFor returns the rank that a new worker is to get.
func (m *Machine) vacancyFor(ticket wire.Peer) (_ wire.Rank, found bool) {
	if !m.isExpected(ticket) {
		r, found := m.lastVacancy()
		return r, found && m.config.Spares > 0
	}
	// One that has waited in the platform's queue may have got the place of a worker that handed over.
	if s := &m.ranks[ticket.Rank]; s.absent && s.throttled {
		if r, found := m.handedOver(); found {
			return r, true
		}
	}
	return ticket.Rank, true
}

// redeemTicket takes in a new worker, or says why not. The ticket of one that is
// rejected stays good, since the next launch for its rank has it too.
func (m *Machine) redeemTicket(ticket wire.Peer, worker holder) (refusal string) {
	if m.isRank(ticket.Rank) && m.ranks[ticket.Rank].ticket == ticket.Incarnation {
		m.ranks[ticket.Rank].backupPending = false
	}
	switch r, found := m.vacancyFor(ticket); {
	case found && r == ticket.Rank && m.isExpected(ticket):
		m.admit(r, ticket.Incarnation, worker)
	case found:
		m.admit(r, m.tickets.newIncarnation(), worker)
	case !m.keepSpare(worker):
		return "its rank has a holder"
	}
	m.tickets.spend(ticket.Incarnation)
	return ""
}

// answerAgain takes the new connection of a worker that has not had the answer to its first hello, or says why not.
// It is known by its key, since it may have been given another rank than its ticket names, or none.
func (m *Machine) answerAgain(worker holder) (refusal string) {
	if r := slices.IndexFunc(m.ranks, func(s rankState) bool { return s.incarnation != 0 && bytes.Equal(s.key, worker.key) }); r >= 0 {
		m.hangUp(&m.ranks[r])
		m.welcome(wire.Rank(r), worker.conn)
		return ""
	}
	i := slices.IndexFunc(m.spares.waiting, func(spare holder) bool { return bytes.Equal(spare.key, worker.key) })
	if i < 0 {
		return ticketSpent
	}
	spare := &m.spares.waiting[i]
	m.do(Hangup{spare.conn})
	spare.conn = worker.conn
	m.sendTo(spare, control.Down{Wait: true})
	return ""
}

// readmit takes back a worker that has had a rank, from this coordinator or an earlier one, or says why not.
func (m *Machine) readmit(hello control.Hello, worker holder) (refusal string) {
	claim := hello.Peer
	r, s := claim.Rank, &m.ranks[claim.Rank]
	switch {
	case claim.Incarnation == s.incarnation && bytes.Equal(s.key, worker.key):
		m.hangUp(s)
		m.welcome(r, worker.conn)
	case claim.Incarnation < s.floor || claim.Incarnation <= s.incarnation:
		return "it has been replaced"
	case m.log.Attempt.Before(hello.Attempt), hello.Opener != "" && hello.Opener != m.log.OpenerOf(hello.Attempt):
		return aheadOfLog
	default:
		m.tickets.skipPast(claim.Incarnation)
		m.wasFull = m.wasFull || hello.FullRoster
		m.dropStaleSeals(r, claim.Incarnation)
		m.dropStaleCheckpoint(r, claim.Incarnation)
		m.vacate(r, "a later incarnation holds its rank")
		if s.uncountedSuccessor {
			m.noteIncident(report.Replacement, r, "")
		}
		worker.uncounted = true
		m.assign(claim, worker, event.Adopted)
		m.redoIfLossCostsRound()
	}
	return ""
}

// admit gives a vacant rank, whose earlier holders are barred, to a worker that has never had one.
func (m *Machine) admit(r wire.Rank, incarnation wire.Incarnation, worker holder) {
	s := &m.ranks[r]
	if s.latest != 0 || m.config.Takeover && (s.inherited || m.wasFull && !m.log.WasClosed(r)) {
		m.noteIncident(report.Replacement, r, "")
	}
	m.refundWaits(worker.key)
	m.meter.admitted.reach(r, m.now)
	m.assign(wire.Peer{Rank: r, Incarnation: incarnation}, worker, event.Admitted)
}

// countEarlierWorkers finds the ranks that have had a worker in this run, and makes up for the admissions and handovers that were not logged.
// A floor does not show that, since a resume and a takeover raise it also for a rank that has had none.
func (m *Machine) countEarlierWorkers() {
	logged, unreplaced := m.log.Count(report.Replacement), m.log.Unreplaced()
	for r := range wire.Rank(len(m.ranks)) {
		s, admitted := &m.ranks[r], 0
		if int(r) < len(m.config.Admissions) {
			admitted = m.config.Admissions[r]
		}
		s.inherited, s.uncountedSuccessor = admitted > 0 || logged[r] > 0 || unreplaced[r], unreplaced[r]
		for range admitted - 1 - logged[r] {
			m.noteIncident(report.Replacement, r, "")
			s.uncountedSuccessor = false
		}
	}
	handovers := m.log.Count(report.Handover)
	for r, retired := range m.config.Retirements {
		for range retired - handovers[wire.Rank(r)] {
			m.noteIncident(report.Handover, wire.Rank(r), "")
		}
	}
}

func (m *Machine) assign(p wire.Peer, worker holder, how event.Kind) {
	s := &m.ranks[p.Rank]
	s.holder, s.milestone, s.uncountedSuccessor = worker, m.commonMilestone(p.Rank), false
	m.detector.Watch(p)
	if s.latest == 0 {
		m.arrivedAt = m.now
		m.arrivals++
	}
	if s.latest != 0 || m.gathered {
		m.changes = append(m.changes, p)
	}
	if !s.absent {
		s.cameAt = m.now
	}
	m.held++
	s.absent = false
	m.yielder.gain(m.hasEnough())
	s.incarnation, s.floor, s.latest = p.Incarnation, p.Incarnation, p.Incarnation
	s.launches, s.launchError, s.throttled, s.backupPending, s.backupDue = 0, nil, false, false, 0
	m.record(event.Event{Kind: how, Rank: p.Rank, Incarnation: p.Incarnation})
	m.noteChoked(p.Rank)
	m.welcome(p.Rank, worker.conn)
	if !m.gathered && m.arrivals == len(m.ranks) {
		m.onGathered()
	}
	m.deal() // It may wait for its first order.
}

// welcome binds a holder to a connection, and sends it all that it may have missed.
func (m *Machine) welcome(r wire.Rank, c Conn) {
	s := &m.ranks[r]
	s.conn, s.toldMissing, s.receipt, m.conns[c] = c, nil, control.Receipt{}, r
	m.detector.Heard(r)
	m.send(r, control.Down{Welcome: &control.Welcome{
		Ticket: control.Ticket{Job: m.log.Job, Peer: wire.Peer{Rank: r, Incarnation: s.incarnation}}, Settings: new(m.config.Settings),
	}, Revocations: m.unsavedRevocationsFor(r)})
	switch {
	case s.leaving:
		m.send(r, control.Down{Dismiss: handingOver})
	case m.phase == gathering:
		// An earlier coordinator's workers may be alive. Only a full roster fences those
		// that were replaced, and the others bring revocations and checkpoints.
		if m.isFirst() {
			m.open()
		}
	case m.phase == running:
		down := control.Down{Missing: m.missingNews(&s.holder), Start: m.start(r)}
		if !m.isFirst() || m.gathered || m.hasRevoked { // Otherwise a roster would fence nobody.
			down.Roster = m.roster()
		}
		m.send(r, down)
		m.repeatOrder(r)
	default:
		m.send(r, control.Down{Roster: m.roster()})
	}
}

// begin opens the round for the ranks that have been gathered.
func (m *Machine) begin() {
	if m.config.Takeover && len(m.unsavedRevocations(0, 1)) > 0 {
		// There may have been no coordinator to redo the round when that worker was lost.
		m.attempt.loss.reason = "a rank lost its worker around a takeover"
	}
	switch {
	case m.attempt.deferredRedo != nil:
		m.sendRoster()
		m.onRedo(m.attempt.deferredRedo)
	case m.lossCostsRound():
		m.sendRoster()
		m.redo(m.attempt.loss.reason, nil)
	default:
		m.open()
	}
}

// isFirst reports whether the job has had no other coordinator.
func (m *Machine) isFirst() bool { return m.log.Epoch == 1 }

// onGathered tells everybody the roster. Until then, first holders are not announced one
// by one: those who can reach them have heard of them from the rendezvous.
func (m *Machine) onGathered() {
	m.gathered, m.gatheredAt = true, m.now
	if m.phase == gathering {
		m.begin()
	} else {
		m.sendRoster()
	}
}

func (m *Machine) sendRoster() {
	roster := m.roster()
	for r := range m.ranks {
		m.send(wire.Rank(r), control.Down{Roster: roster})
	}
}

func (m *Machine) roster() []wire.Incarnation {
	roster := make([]wire.Incarnation, len(m.ranks))
	for r := range m.ranks {
		s := &m.ranks[r]
		roster[r] = s.latest
		if m.gathered { // An absent rank's floor fences its workers of earlier coordinators.
			roster[r] = cmp.Or(s.latest, s.floor)
		}
	}
	return roster
}

func (m *Machine) hangUp(s *rankState) {
	if s.conn != 0 {
		m.do(Hangup{s.conn})
		delete(m.conns, s.conn)
		s.conn = 0
	}
}

const hungUp = "it ended"

// Closed handles the end of a connection. An orderly close means that the worker has
// ended. Any other may be a NAT's doing, so the worker gets time to reconnect, unless it has been dismissed.
func (m *Machine) Closed(c Conn, orderly bool) {
	r, ok := m.conns[c]
	if !ok {
		m.loseSpare(c)
		m.forgetWaiting(c)
		return
	}
	m.hangUp(&m.ranks[r])
	if orderly || m.ranks[r].leaving {
		m.evict(r, hungUp)
	}
}

// onLeft handles a worker's word that it ends, and why. That is no crash.
func (m *Machine) onLeft(c Conn, begun wire.Attempt, why string) {
	r, ok := m.conns[c]
	if !ok {
		m.Closed(c, true)
		return
	}
	s := &m.ranks[r]
	m.hangUp(s)
	s.sitsOut = s.sitsOut || begun.Before(m.log.Attempt)
	if m.isAged(&s.holder) {
		m.replace(r, hungUp)
	} else {
		m.replace(r, hungUp+": "+why)
	}
}

// vacate takes a rank from its holder, if it has one.
func (m *Machine) vacate(r wire.Rank, reason string) {
	s := &m.ranks[r]
	if s.incarnation == 0 {
		return
	}
	m.record(event.Event{Kind: event.Evicted, Rank: r, Incarnation: s.incarnation, Reason: reason})
	m.send(r, control.Down{Dismiss: reason, Evicted: true})
	m.hangUp(s)
	s.pastUsage.Add(s.heartbeat.Usage)
	m.revoke(r, s.incarnation+1)
	if m.phase == running && !s.sitsOut {
		m.attempt.loss.reason = fmt.Sprintf("rank %d lost its worker", r)
	}
	s.holder, s.lostWorker = holder{}, true
	m.held--
	m.detector.Forget(r)
}

// evict replaces a rank's holder, and asks whether that has crashed.
func (m *Machine) evict(r wire.Rank, reason string) {
	if s := &m.ranks[r]; m.phase != over && s.active() {
		// A worker that has given a paused coordinator up may have reset its connection, and a write can make that look like a close.
		unexplained := reason == hungUp && !m.isAged(&s.holder) && !m.pauses.endedLately(m.now)
		m.do(AskCrash{wire.Peer{Rank: r, Incarnation: s.incarnation}, unexplained})
	}
	m.replace(r, reason)
}

// replace gets a rank a new worker in place of its holder.
func (m *Machine) replace(r wire.Rank, reason string) {
	s := &m.ranks[r]
	if m.phase == over || s.incarnation == 0 {
		return
	}
	planned, aged, worked := s.leaving, m.isAged(&s.holder), m.now-max(s.arrivedAt, m.opened)
	if planned {
		reason = handingOver
	} else if aged {
		reason += " at the end of its lifetime"
	}
	m.vacate(r, reason)
	if !planned {
		m.noteIncident(report.Death, r, reason)
		s.absent, s.deaths, s.lastDeath, m.setbacks.hadDeath = true, s.deaths+1, reason, true
	}
	if s.diedYoung = !planned && !aged; s.diedYoung {
		s.cutOffFor = 0
		s.faults.note(m.now, worked)
		m.noteDeath()
	}
	redoes := m.phase == running && m.lossCostsRound()
	// Workers of different ages would each end an attempt in turn, and none would show that the round is too long.
	outOfStep := func(h holder) bool { return redoes && aged && !h.hasWholeLife(m.now) }
	m.dismissSpares(tooOld, outOfStep)
	m.relaunch(r)
	if redoes {
		m.redo(m.attempt.loss.reason, nil)
		m.handOver(outOfStep)
	}
}
