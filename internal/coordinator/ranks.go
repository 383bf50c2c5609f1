package coordinator

import (
	"bytes"
	"cmp"
	"fmt"
	"time"

	"lockstep/internal/proto/control"
	"lockstep/internal/proto/identity"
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
	// revoked is the highest floor that workers have been told of, and ticket
	// the incarnation that the last launch was for.
	revoked, ticket wire.Incarnation

	launchAt  time.Duration // when to launch next, while vacant
	launches  int           // since it was last held
	throttled bool          // the platform's quota has no place for its worker
	// A pending backup has until backupDue to arrive, and no other is launched before then.
	backupPending bool
	backupDue     time.Duration

	deaths, errors int // in this round
	pastUsage      report.Usage
	nat            string
}

// holder is the worker that holds a rank. The zero value is nobody.
type holder struct {
	incarnation wire.Incarnation
	key         []byte
	conn        Conn
	leaving     bool

	admittedAt, deadline, sentAt time.Duration

	heartbeat        control.Heartbeat
	heartbeatAttempt wire.Attempt
}

// Caller is what a connection's handshake has proved.
type Caller struct {
	// Key is a public key whose private key the caller has.
	Key []byte
	// Certified is set if a coordinator gave that key the ticket's incarnation.
	Certified bool
}

// Hello handles the first message of a connection. The driver has checked the
// signatures of its ticket and revocations.
func (m *Machine) Hello(c Conn, hello control.Hello, caller Caller) {
	r, s, claimed := hello.Rank, &m.ranks[hello.Rank], hello.Incarnation
	if claimed.Epoch() > m.log.Epoch {
		m.do(Hangup{c}) // We are the stale one, and will soon read so in the log.
		return
	}
	m.inheritRevocations(hello.Revocations)
	wasMissing := s.latest == 0
	if claimed == s.ticket && claimed != s.incarnation {
		s.backupPending = false
	}
	var refusal string
	switch {
	case m.phase == over:
		refusal = "the job is over"
	case claimed == s.incarnation && bytes.Equal(s.key, caller.Key):
	case claimed < s.floor:
		refusal = "it has been replaced"
	case hello.Version != wire.Version:
		refusal = identity.Name{Role: identity.Worker, Version: hello.Version}.CheckVersion().Error()
		if claimed == s.ticket && s.incarnation == 0 {
			m.cannotRun(refusal) // Every worker that we launch will be the same.
		}
	case caller.Certified && claimed > s.incarnation:
		m.dropStaleCheckpoint(r, claimed)
		m.vacate(r, "a later incarnation holds its rank")
		m.assign(hello, caller, event.Adopted)
	case s.incarnation != 0:
		refusal = "its rank has a holder"
	case claimed != s.ticket:
		// The coordinator that issued the ticket may have honoured it already, and we could not tell.
		refusal = "its ticket is from an earlier coordinator"
	default:
		if s.latest != 0 || m.config.Takeover && s.floor != 0 {
			m.noteIncident(report.Replacement, r, "")
		}
		if m.config.Takeover && s.floor.Epoch() < m.log.Epoch {
			m.revoke(r, claimed) // The earlier holder may be alive, and connect later.
		}
		m.assign(hello, caller, event.Admitted)
	}
	if refusal == "" {
		m.welcome(r, c)
		if wasMissing && m.allArrived() {
			m.onLastArrival()
		}
		return
	}
	e := event.Event{Kind: event.Rejected, Rank: r, Reason: refusal}
	if caller.Certified {
		e.Incarnation = claimed
	}
	m.record(e)
	m.do(Send{c, control.Down{Epoch: m.log.Epoch, Dismiss: refusal, Evicted: caller.Certified && m.phase != over}})
	m.do(Hangup{c})
}

func (m *Machine) assign(hello control.Hello, caller Caller, how event.Kind) {
	s, incarnation := &m.ranks[hello.Rank], hello.Incarnation
	s.holder = holder{incarnation: incarnation, key: caller.Key, admittedAt: m.now}
	m.detector.Watch(hello.Peer)
	m.stragglers.Watch(hello.Rank)
	s.deadline = m.now + cmp.Or(hello.Lifetime, m.config.Lifetime)
	if s.latest == 0 {
		m.arrivedAt = m.now
		m.arrivals++
	} else {
		m.changes = append(m.changes, hello.Peer)
	}
	s.floor, s.latest, s.launches, s.throttled = incarnation, incarnation, 0, false
	s.backupPending, s.backupDue = false, 0
	m.record(event.Event{Kind: how, Rank: hello.Rank, Incarnation: incarnation})
}

// welcome binds a holder to a connection, and sends it all that it may have missed.
func (m *Machine) welcome(r wire.Rank, c Conn) {
	s := &m.ranks[r]
	m.hangUp(s)
	s.conn, m.conns[c] = c, r
	m.detector.Heard(r)
	m.send(r, control.Down{Welcome: &control.Welcome{
		Self: wire.Peer{Rank: r, Incarnation: s.incarnation}, Settings: m.config.forWorkers(),
	}, Revocations: m.unloggedRevocations()})
	switch {
	case s.leaving:
		m.send(r, control.Down{Dismiss: handingOver})
	case m.phase == gathering:
		// An earlier coordinator's workers may be alive. Only a full roster fences those
		// that were replaced, and the others bring revocations and checkpoints.
		if m.isFirst() || m.allArrived() {
			m.open()
		}
	case m.phase == running:
		m.send(r, control.Down{Roster: m.roster(), Start: m.start(r)})
	default:
		m.send(r, control.Down{Roster: m.roster()})
	}
}

// isFirst reports whether the job has had no other coordinator.
func (m *Machine) isFirst() bool { return m.log.Epoch == 1 }

// allArrived reports whether every rank has had a holder.
func (m *Machine) allArrived() bool { return m.arrivals == len(m.ranks) }

// onLastArrival tells everybody the roster. First holders are not announced one
// by one: those who can reach them have heard of them from the rendezvous.
func (m *Machine) onLastArrival() {
	m.meter.launchTime = m.now - m.began
	if !m.isFirst() {
		return // The roster came with the round's Start.
	}
	roster := m.roster()
	for r := range m.ranks {
		m.send(wire.Rank(r), control.Down{Roster: roster})
	}
}

func (m *Machine) roster() []wire.Incarnation {
	roster := make([]wire.Incarnation, len(m.ranks))
	for r := range m.ranks {
		roster[r] = m.ranks[r].latest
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

// Closed handles the end of a connection. An orderly close means that the worker has
// ended. Any other may be a NAT's doing, so the worker gets time to reconnect.
func (m *Machine) Closed(c Conn, orderly bool) {
	r, ok := m.conns[c]
	if !ok {
		return
	}
	m.hangUp(&m.ranks[r])
	if orderly {
		m.evict(r, "it ended")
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
	s.holder = holder{}
	m.detector.Forget(r)
	m.stragglers.Forget(r)
}

// evict replaces a rank's holder.
func (m *Machine) evict(r wire.Rank, reason string) {
	s := &m.ranks[r]
	if m.phase == over || s.incarnation == 0 {
		return
	}
	planned := s.leaving
	if planned {
		reason = handingOver
	} else if m.now > s.deadline-time.Second {
		reason += " at the end of its lifetime"
	}
	m.vacate(r, reason)
	if !planned {
		m.noteIncident(report.Death, r, reason)
		s.deaths++
		if s.deaths > maxDeaths {
			m.fail(fmt.Sprintf("rank %d lost %d workers in round %d, the last because %s: "+
				"check that the round fits a worker's memory and lifetime", r, s.deaths, m.log.Attempt.Round, reason))
			return
		}
	}
	m.launch(r)
	if !planned && m.phase == running && m.config.Recovery == RedoRound {
		m.redo(fmt.Sprintf("rank %d lost its worker", r), nil)
	}
}
