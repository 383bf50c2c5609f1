package exchange

import (
	"math"
	"time"

	"lockstep/internal/net/route"
	"lockstep/internal/proto/wire"
	"lockstep/internal/report/event"
)

// Machine is one incarnation's side of all of its streams and calls.
type Machine struct {
	endpoint
	out   sender
	in    receiver
	early earlyFrames
	hints lossHints

	lanes  lanes
	caller caller
	server server
}

// NewMachine returns a machine that knows no peer and is in no round.
func NewMachine(c Config) *Machine {
	m := &Machine{
		endpoint: endpoint{Config: c, roster: make([]wire.Incarnation, c.Ranks), far: make([]bool, c.Ranks), audit: auditFilter{replaced: make([]bool, c.Ranks)}},
		out:      sender{pacer: pacer{window: c.Window}},
		early:    earlyFrames{limit: c.ReceiveBuffer, frames: map[position][]earlyFrame{}},
		hints:    make(lossHints, c.Ranks),
	}
	m.roster[c.Self.Rank] = c.Self.Incarnation
	m.server = server{endpoint: &m.endpoint, lanes: &m.lanes, callers: make([]callsFrom, c.Ranks)}
	m.Begin(wire.Attempt{})
	return m
}

// SetOpener follows Begin, with a name that tells the attempt from one with the same numbers in another history of the job.
// Requests and replies pass only between workers that have the same. Streams need none, since their totals would not add up.
func (m *Machine) SetOpener(name string) { m.opener = uint32(Sum([]byte(name))) }

// Begin starts an attempt, and forgets every stream and call of those before it. What is
// known of the link, in the pacer and the round-trip times, stays.
func (m *Machine) Begin(attempt wire.Attempt) {
	m.here, m.failed, m.audit.recorded = position{attempt: attempt}, nil, map[auditKey]bool{}
	m.tag, m.disagreement = 0, nil
	topology := route.NewTopology(m.Ranks, m.Grid)
	m.out = newSender(&m.endpoint, topology, m.out.pacer)
	m.out.pacer.giveUp() // Receivers drop the frames of an earlier attempt.
	m.in = newReceiver(&m.endpoint, topology, m.in.flow.rtt)
	m.early.discardBefore(attempt)
	m.server.begin()
	m.lanes = newLanes(&m.endpoint, topology, &m.out.pacer)
	m.caller = newCaller(&m.endpoint, &m.lanes)
}

// Repeat says that an earlier worker of this rank had a part in the attempt. Its
// receivers may want little of what it sends, so it offers long streams first.
func (m *Machine) Repeat() { m.out.repeating = true }

// Skip goes on after operations that an earlier worker of this rank has done. If a
// receiver still waits for one of their streams, the attempt fails.
func (m *Machine) Skip(done wire.Streams) {
	m.out.skipped = done.Ops
	for m.here.op < done.Ops {
		m.Open(nil)
	}
	m.EndSends()
	m.out.totals, m.in.totals = done.Sent, done.Received
}

// Open starts the attempt's next operation, in which the rank receives one stream
// from each of from. The streams of the operation before must have ended.
func (m *Machine) Open(from []wire.Rank) {
	m.EndSends()
	m.here.op++
	m.in.open(from)
	for _, f := range m.early.take(m.here) {
		if m.admit(&f.Frame) { // Its sender may have been replaced since.
			m.dispatch(&f.Frame, f.sum)
		}
	}
	for _, r := range from {
		if m.hints.covers(r, m.here) {
			m.in.probe(r)
		}
	}
}

// Meet notes that p holds its rank. If that is news, nothing more is accepted from
// the rank's earlier incarnations, and every stream and call to the rank starts again.
func (m *Machine) Meet(p wire.Peer) {
	old := m.roster[p.Rank]
	if p.Incarnation <= old || p.Rank == m.Self.Rank {
		return
	}
	m.roster[p.Rank] = p.Incarnation
	replaced := old != 0
	if replaced {
		m.audit.replaced[p.Rank] = true
		m.hints.forget(p.Rank)
		m.out.pacer.giveUp()
		m.record(event.Event{Kind: event.Fencing, Peer: new(p)})
	}
	m.out.restart(p.Rank, replaced)
	m.in.restart(p.Rank)
	m.server.restart(p.Rank)
	m.caller.restart(p.Rank)
	m.lanes.restart(p.Rank)
}

// Receive takes a frame from a link. If its kind has data, sum is Sum of the payload.
func (m *Machine) Receive(f wire.Frame, sum uint64) {
	if !m.admit(&f) {
		return
	}
	m.Meet(f.From)
	if f.Kind == wire.Data && f.Data().Marker != 0 {
		m.emit(f.From.Rank, positionOf(&f), wire.EchoFrame{Marker: f.Data().Marker}.Frame())
	}
	if f.Kind.IsOfCall() {
		m.dispatchCall(&f, sum)
	} else {
		m.dispatch(&f, sum)
	}
}

// admit is the one staleness check. It records why it refuses a frame.
func (m *Machine) admit(f *wire.Frame) bool {
	switch {
	case f.Job != m.Job:
		m.drop(f, "another job")
	case f.To != m.Self || f.From.Rank == m.Self.Rank || uint(f.From.Rank) >= uint(m.Ranks) || f.From.Incarnation == 0:
		m.drop(f, "misaddressed")
	case f.From.Incarnation < m.roster[f.From.Rank]:
		m.drop(f, "replaced worker")
	case f.Attempt.Before(m.here.attempt):
		m.drop(f, "older round")
	default:
		return true
	}
	return false
}

func (m *Machine) dispatch(f *wire.Frame, sum uint64) {
	switch {
	case f.Kind == wire.Echo:
		m.out.pacer.echoed(f.Echo().Marker, m.now)
		m.lanes.onEcho(f)
	case f.Kind == wire.Grant:
		m.out.onGrant(f)
	case m.here.before(positionOf(f)):
		m.onEarly(f, sum)
	case f.Kind == wire.Offer:
		m.in.onOffer(f)
	case f.Kind == wire.Data:
		m.in.onData(f, sum)
	}
}

func (m *Machine) dispatchCall(f *wire.Frame, sum uint64) {
	if c := f.Call(); c.Flags.Has(wire.AckRequest) {
		m.emit(f.From.Rank, position{attempt: f.Attempt}, wire.EchoFrame{Marker: c.Marker, Offset: c.Offset}.Frame())
	}
	switch f.Kind {
	case wire.Request:
		m.server.onRequest(f, sum)
	case wire.Cancel:
		m.server.onCancel(f)
	case wire.Query:
		m.server.onQuery(f)
	case wire.Reply:
		m.caller.onReply(f, sum)
	case wire.Unknown:
		m.caller.onUnknown(f)
	}
}

// onEarly handles an Offer or Data of an operation that this rank has not reached.
func (m *Machine) onEarly(f *wire.Frame, sum uint64) {
	switch {
	case f.Kind != wire.Data && f.Flags.Has(wire.AckRequest):
		m.emit(f.From.Rank, positionOf(f), wire.GrantFrame{}.Frame())
	case m.early.fits(f):
		m.early.add(f, sum)
	default:
		m.hints.add(f.From.Rank, positionOf(f)) // The frame is dropped, and will be asked for again.
	}
}

// Lost takes a hint from the links that frames to or from r may have been lost.
func (m *Machine) Lost(r wire.Rank) {
	until := position{m.here.attempt, m.here.op + hintedOpsAhead}
	if m.out.repeating { // Its peers may be any number of operations ahead.
		until.op = math.MaxUint32
	}
	m.hints.add(r, until)
	m.in.probe(r)
	m.caller.query(r)
	m.lanes.onLoss(r)
}

// SetFar says, by rank, whose frames go through the store from now on.
func (m *Machine) SetFar(far []bool) {
	copy(m.far, far)
	for to, l := range m.lanes.to {
		if l != nil && far[to] {
			m.lanes.restart(wire.Rank(to))
		}
	}
}

// Tick tells the machine the time, and lets it follow up on what is overdue.
func (m *Machine) Tick(now time.Duration) {
	m.now = now
	if m.disagreement != nil && now >= m.failAt {
		m.fail(m.disagreement)
	}
	m.out.tick()
	m.in.tick()
	m.lanes.tick()
	m.caller.tick()
}

// Flush adds to Effects the grants, batches, requests and replies that may go out now.
func (m *Machine) Flush() {
	m.in.flush()
	m.out.flush()
	m.lanes.flush()
}

// Call sends another rank a request, whose Sum is sum. Unless the call is cancelled, its reply appears in Effects once.
func (m *Machine) Call(to wire.Rank, request []byte, sum uint64) CallID {
	return m.caller.call(to, request, sum)
}

// Cancel ends a call, if it is still open.
func (m *Machine) Cancel(id CallID) { m.caller.cancel(id) }

// Serve lets the attempt's requests into Effects, with those that have waited.
func (m *Machine) Serve() { m.server.serve() }

// Answer sends a request's reply, whose Sum is sum, unless the request has been cancelled.
func (m *Machine) Answer(r *Request, reply []byte, sum uint64) { m.server.answer(r, reply, sum) }

// MakeRoom discards acknowledged batches if a batch of n bytes does not fit in
// the replay buffer, and reports whether Send may be given it now.
func (m *Machine) MakeRoom(n int) bool { return m.out.makeRoom(n) }

// MakeRoomForStreams is MakeRoom for an operation that may send no batch at all.
func (m *Machine) MakeRoomForStreams() bool {
	m.out.ackTimer.blocked = false
	return m.out.replay.streamsCost() == 0 || m.MakeRoom(0)
}

// Send adds a batch, whose Sum is sum, to the open operation's stream to a
// rank. With fin, it also ends the stream.
func (m *Machine) Send(to wire.Rank, data []byte, sum uint64, fin bool) {
	m.out.send(to, data, sum, fin)
}

// End ends the open operation's stream to a rank.
func (m *Machine) End(to wire.Rank) { m.out.end(to) }

// EndSends says that the open operation will have no more streams. If another rank waits
// for one, the attempt fails.
func (m *Machine) EndSends() { m.out.ended = m.here.op }

// Ended reports whether the open operation's stream to a rank has been ended.
func (m *Machine) Ended(to wire.Rank) bool {
	s := m.out.find(to, m.here)
	return s != nil && s.closed
}

// Cork says that the open operation is an all-to-all whose batches are being
// made. They are held back until there are enough to be worth sending, or for
// a few ticks.
func (m *Machine) Cork() { m.out.cork() }

// Uncork says that no more are coming.
func (m *Machine) Uncork() { m.out.schedule.uncork() }

// Expecting reports whether any stream of the open operation has yet to end.
func (m *Machine) Expecting() bool { return m.in.unfinished > 0 }

// IsWaiting reports whether a few other ranks hold this one up: those that owe it streams or replies while it has
// few streams of its own left to send, or the receivers that fill its replay buffer. If they are many, its own link is the likelier cause.
func (m *Machine) IsWaiting() bool {
	few := wire.Few(m.Ranks)
	if blockers := len(m.out.blockers()); blockers > 0 && blockers <= few {
		return true
	}
	owing := max(m.in.unfinished, m.caller.awaited)
	return owing > 0 && max(owing, m.out.backlog.streams) <= few && !m.out.schedule.corked
}

// Release returns the credit of a batch of n bytes that has been used.
func (m *Machine) Release(n int) { m.in.flow.release(n) }

// Failed returns why the attempt cannot succeed, or nil.
func (m *Machine) Failed() *Failure { return m.failed }

// Streams sums up those that have ended in this attempt.
func (m *Machine) Streams() wire.Streams {
	return wire.Streams{Ops: m.here.op, Sent: m.out.totals, Received: m.in.totals}
}
