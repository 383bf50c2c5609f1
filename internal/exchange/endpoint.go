package exchange

import (
	"time"

	"lockstep/internal/proto/wire"
	"lockstep/internal/report/event"
)

// Config is one incarnation's place in a job, and its limits in bytes.
type Config struct {
	Job   wire.Job
	Self  wire.Peer
	Ranks int
	// Off by default: see lockstep.TopologyGrid.
	Grid bool
	// Window bounds what the rank has in flight as a sender, and a few times Window
	// what it has granted as a receiver. Without it, a thousand flows start at once
	// and most of their packets are lost.
	Window int64
	// ReceiveBuffer is shared out among the senders as their initial credit. It
	// must be the same at every rank.
	ReceiveBuffer int64
	// ReplayBuffer bounds the sent batches that the rank holds. Beyond that it
	// discards those that were acknowledged, and if a replacement then needs
	// them, the attempt fails.
	ReplayBuffer int64
	// FarRoundTrip is about how long a call takes through the store.
	FarRoundTrip time.Duration
	// Audit adds an event for each peer whose batches, requests or replies are accepted or dropped.
	// Off by default: see lockstep.Job.Events.
	Audit bool
}

// Batch is one batch that a rank has accepted.
type Batch struct {
	From wire.Rank
	Data []byte
}

// Effects is what a Machine wants done, in order.
type Effects struct {
	Frames  []wire.Frame
	Batches []Batch
	// Requests are to be handled, and each given to Answer. Cancelled are earlier ones whose answer is no longer wanted.
	Requests, Cancelled []*Request
	Replies             []Reply
	Events              []event.Event
}

// Failure is a reason to give up an attempt.
type Failure struct {
	// Diverged is set if two runs of a step sent different batches.
	Diverged bool
	// Misuse is set if the step broke a rule. Another attempt might do so unnoticed.
	Misuse bool
	// Ignored is the error of a collective that the step followed with another. It counts as the step's own.
	Ignored error
	Reason  string
}

func (f *Failure) Error() string { return f.Reason }

// position is one operation of one attempt.
type position struct {
	attempt wire.Attempt
	op      uint32 // from 1
}

func positionOf(f *wire.Frame) position { return position{f.Attempt, f.Op} }

func (p position) before(q position) bool {
	return p.attempt.Before(q.attempt) || p.attempt == q.attempt && p.op < q.op
}

// endpoint is all that a Machine's sender and receiver share: who and where
// the rank is, who its peers are, and the effects so far.
type endpoint struct {
	Config
	// Effects accumulates until the driver empties it.
	Effects

	now    time.Duration
	here   position           // the open operation
	tag    uint64             // what its streams' digests begin with
	roster []wire.Incarnation // each rank's holder, or zero before one is known
	// far has, by rank, whether its frames go through the store. They wait there, in nobody's way, and a round trip
	// is long. So no window holds them back, only memory, and they are asked about seldom.
	far    []bool
	failed *Failure
	audit  auditFilter
	// disagreement, if not nil, is how the attempt will fail at failAt.
	disagreement *Failure
	failAt       time.Duration
	// opener is the hash of what SetOpener was given.
	opener uint32
}

// emit addresses f to r's holder. If there is none yet the frame is dropped, and
// Machine.Meet starts the streams again when there is.
func (e *endpoint) emit(r wire.Rank, at position, f wire.Frame) {
	if e.roster[r] == 0 {
		return
	}
	f.Job, f.From, f.To = e.Job, e.Self, wire.Peer{Rank: r, Incarnation: e.roster[r]}
	f.Attempt, f.Op = at.attempt, at.op
	e.Frames = append(e.Frames, f)
}

// emitCall is emit for a frame of one of the open attempt's calls.
func (e *endpoint) emitCall(r wire.Rank, c wire.CallFrame) {
	f := c.Frame()
	e.emit(r, position{e.here.attempt, f.Op}, f)
}

func (e *endpoint) fail(f *Failure) {
	if e.failed == nil {
		e.failed = f
	}
}

// disagree notes that a receiver waits for a stream which its sender will never send.
func (e *endpoint) disagree(reason string) {
	if e.disagreement == nil {
		e.disagreement, e.failAt = &Failure{Diverged: true, Reason: reason}, e.now+disagreementGrace
	}
}

func (e *endpoint) drop(f *wire.Frame, reason string) { e.recordOnce(event.Dropped, f, reason) }

func (e *endpoint) recordOnce(kind event.Kind, f *wire.Frame, reason string) {
	if !e.Audit || !e.audit.covers(f.From.Rank) {
		return
	}
	from, stamp := f.From, f.Attempt
	key := auditKey{kind, from, stamp, e.roster[from.Rank], reason}
	if !e.audit.recorded[key] {
		e.audit.recorded[key] = true
		e.record(event.Event{Kind: kind, Peer: new(from), Stamp: new(stamp), Reason: reason})
	}
}

func (e *endpoint) record(ev event.Event) {
	ev.Job, ev.Round, ev.Attempt = e.Job, e.here.attempt.Round, e.here.attempt.Number
	ev.Rank, ev.Incarnation = e.Self.Rank, e.Self.Incarnation
	e.Events = append(e.Events, ev)
}

// auditAllUpTo is the most ranks at which auditing covers every pair, and not
// just those in which a rank was replaced.
const auditAllUpTo = 128

// auditFilter limits the events about frames to a few for each pair and attempt.
type auditFilter struct {
	replaced []bool // by rank
	recorded map[auditKey]bool
}

type auditKey struct {
	kind   event.Kind
	peer   wire.Peer
	stamp  wire.Attempt
	holder wire.Incarnation // of peer's rank at the time
	reason string
}

func (a *auditFilter) covers(r wire.Rank) bool {
	return uint(r) < uint(len(a.replaced)) && (len(a.replaced) <= auditAllUpTo || a.replaced[r])
}

// callSum returns the Sum in the frame of a request or a reply whose payload has some sum.
func (e *endpoint) callSum(sum uint64) uint32 { return uint32(sum) ^ e.opener }
