// Package machine is the coordinator's protocol: it gives out ranks, replaces workers, saves
// rounds and commits the output. It has no socket, store, clock or goroutine. Its driver calls
// a method for each thing that happens, and then performs the Actions that this has left.
//
// The invariants:
//
//   - A rank has at most one holder, and only the holder's checkpoint and seals are taken.
//   - A round is saved by one log entry, written once every rank's checkpoint
//     is durable and what the ranks sent adds up to what they received.
//     A rank that is closed has an empty one: see absent.go.
//   - A round is opened only after the entry that saved the one before.
//   - A saved round is withdrawn only if the store has lost something that it, or
//     a round before it, made.
//   - A rank gets a new holder only once the log bars its earlier ones.
//   - Nothing but the log needs to survive. Who holds which rank is learned
//     again from the workers, as far as their certificates prove it.
//
// Suspecting a worker wrongly costs time and nothing else, so no timer here
// matters to correctness.
package machine

import (
	"math/rand/v2"
	"slices"
	"time"

	"lockstep/internal/coordinator/detector"
	"lockstep/internal/joblog"
	"lockstep/internal/proto/control"
	"lockstep/internal/proto/wire"
	"lockstep/internal/report"
	"lockstep/internal/report/event"
	"lockstep/store"
)

// Conn names one connection from a worker. Zero is none.
type Conn uint64

// An Action is something that a Machine asks its driver to do: one of the types below,
// or an event.Event to record.
type Action any

type (
	// Send sends a message. The driver signs its certificate and revocations.
	Send struct {
		To      Conn
		Message control.Down
	}
	// Hangup closes a connection, after what was sent on it.
	Hangup struct{ Conn Conn }
	// Launch starts a worker for a rank, or a spare if the job has no such rank.
	Launch struct {
		Rank wire.Rank
		// Incarnation is the one to name in its ticket.
		Incarnation wire.Incarnation
	}
	// CheckQuota asks whether a rank's worker would have to wait for a place. The answer is QuotaChecked.
	CheckQuota struct{ Rank wire.Rank }
	// AskCrash asks the platform whether a lost worker was at fault. The answer is Crashed.
	AskCrash struct {
		Worker wire.Peer
		// HungUp says that its kernel has closed its connection before its deadline, and that it has not said why.
		HungUp bool
	}
	// Plan asks the program what follows a round or, without Save, for a smaller
	// plan than Last. The answer is Planned.
	Plan struct {
		Last *joblog.Plan
		Save *joblog.Save
		// Seals are those of the attempt that Save is of.
		Seals []Seal
		// Absent are the ranks that it should give nothing.
		Absent []wire.Rank
		// Crashed says that Last is to be replaced because a step has ended its worker.
		Crashed bool
		// Disturbed says that faults have held the attempt up.
		Disturbed bool
	}
	// Append writes the next log entry. The answer is Appended, and no other comes before that.
	Append struct{ Entry joblog.Entry }
	// Discard removes uploads that can no longer count. It has no answer.
	Discard struct{ Uploads []store.Staged }
	// Publish makes the committed files appear. If one is lost, the answer is FileLost.
	Publish struct{}
	// End gives up on the job.
	End struct{ Failure *control.Failure }
	// Resign leaves the job to another coordinator.
	Resign struct{}
)

// Interruption is the reason of a job that was told to stop.
const Interruption = "the job was interrupted"

type phase int

const (
	gathering phase = iota // until the first worker arrives; after a takeover or a resume, until all are gathered
	running
	writing // a Save or a Redo
	over
)

// Machine is one coordinator's time in charge of a job.
type Machine struct {
	// Actions accumulates until the driver empties it.
	Actions []Action

	config Config
	log    *joblog.History
	now    time.Duration // the job's clock
	began  time.Duration
	phase  phase

	ranks   []rankState
	conns   map[Conn]wire.Rank
	tickets tickets
	spares  sparePool
	// waiting are the new workers whose ranks are not free yet.
	waiting []waitingHello
	// changes and revocations have yet to be sent to the workers.
	changes     []wire.Peer
	revocations []control.Revocation
	// hasRevoked says that this coordinator has barred some worker.
	hasRevoked bool
	// arrivedAt is when a rank last got its first holder.
	arrivedAt time.Duration
	// arrivals is how many ranks have had one.
	arrivals int
	// gathered says that every rank has had one or is done without, and gatheredAt since when.
	gathered   bool
	gatheredAt time.Duration
	// held is how many ranks have one now.
	held int
	// missing has the ranks that were absent, silent or choked at the last tick.
	missing  control.RankSet
	gateways gateways
	// wasFull says that all were gathered under an earlier coordinator of the same command.
	wasFull bool
	// rendezvousWorks says that it has registered some worker of this run, or may have.
	rendezvousWorks bool

	opened time.Duration
	// openedRound is the round that this coordinator has last opened, or zero.
	openedRound wire.Round
	attempt     attemptState
	setbacks    setbacks
	saving      *joblog.Save      // the round to log, while the program plans the next
	entry       *pendingEntry     // nil unless one is being written
	incidents   []report.Incident // that the log lacks
	// replaced says that a rank has got a new worker since the last attempt was ended.
	replaced bool
	// replanning is why the current round was last planned again.
	replanning string
	// crashed says that the program has yet to be told of a crash.
	crashed bool
	// turnedToStore says that many workers have, although the job did not ask for it.
	turnedToStore bool
	// ranOnce is the attempt that all ranks finished last, if each of its steps certainly ran only once.
	ranOnce *wire.Attempt
	// lateFailure came after the commit. It ends the job only if a rollback withdraws the commit.
	lateFailure *control.Failure

	detector *detector.Detector
	probing  bool // for Down.Probe
	tickedAt time.Duration
	toldAt   time.Duration // when all ranks were last sent the news
	pauses   pauses
	killedAt time.Duration // when the platform last said that a worker was killed as it started
	meter    meter
	yielder  yielder
	store    storeWatch
	// diedAt has when the last manyDeaths workers were lost before their deadlines.
	diedAt []time.Duration
}

// New returns the machine of the coordinator whose takeover is the last
// entry of log. The machine applies its own entries to log.
func New(c Config, log *joblog.History) *Machine {
	m := &Machine{
		config: c, log: log, now: log.Clock(), began: log.Clock(),
		ranks: make([]rankState, c.Ranks), conns: map[Conn]wire.Rank{}, tickets: newTickets(log.Epoch),
		meter: meter{waits: map[string]time.Duration{}},
	}
	m.attempt = newAttempt(c.Ranks)
	m.attempt.inherited = c.Takeover
	m.arrivedAt, m.detector = m.now, detector.New(c.Ranks, m.now)
	m.missing = control.NewRankSet(c.Ranks)
	m.yielder.random = rand.New(rand.NewPCG(uint64(log.Job), uint64(log.Epoch)))
	m.detector.LinkRate = c.LinkRate
	m.turnedToStore = c.Takeover && log.Plan != nil && log.Plan.Exchange == string(control.ViaStore)
	m.meter.ended, m.meter.living = log.Usage()
	m.meter.living.RaiseTo(c.Used.Beyond(m.meter.ended)) // Any worker that the log does not bar may come back.
	var saved wire.Attempt
	if log.Saved != nil {
		saved = log.Saved.Attempt
	}
	for r := range m.ranks {
		floor := log.Floor(wire.Rank(r))
		m.ranks[r].floor, m.ranks[r].revoked = floor, floor
	}
	m.countEarlierWorkers()
	m.wasFull = log.SavedSinceResume() || !slices.ContainsFunc(m.ranks, func(s rankState) bool { return !s.inherited })
	m.yielder.hadEnough = m.wasFull
	if c.Takeover && m.hasHadWorker() { // Nobody may be left to tell what has answered them.
		m.rendezvousWorks, m.store.workersReach = true, true
	}
	m.recordAt(saved, event.Event{Kind: event.TookOver, Rank: event.NoRank, Entry: uint32(log.Epoch), RunID: log.RunID()})
	m.repeatRollback()
	if log.Committed() {
		m.commit()
		return m
	}
	if c.Stop {
		m.fail(Interruption)
		return m
	}
	for r := range m.ranks {
		if c.Takeover {
			m.ranks[r].launchAt = m.now + max(ReconnectGrace, reconnectPerRank*time.Duration(len(m.ranks)))
		} else {
			m.launch(wire.Rank(r))
		}
	}
	m.launchSpares()
	return m
}

// Message handles what a worker sent after its Hello.
func (m *Machine) Message(c Conn, up control.Up) {
	if up.Left != "" {
		m.onLeft(c, up.Attempt, up.Left)
		return
	}
	r, ok := m.conns[c]
	if !ok {
		return // Its sender lost its rank, or has a newer connection.
	}
	m.detector.Heard(r)
	if up.Serves && up.Attempt == m.log.Attempt {
		m.onServing()
	}
	switch {
	case up.Receiving:
		m.detector.Receiving(r)
	case m.log.Attempt.Before(up.Attempt):
		m.evict(r, aheadOfLog)
	case up.Heartbeat != nil:
		m.onHeartbeat(r, up.Attempt, up.Heartbeat)
		m.onCalls(r, up.Attempt, up.Heartbeat.Calls)
	case m.phase == over:
	case up.Pointers != nil:
		m.passOn(r, up.Pointers)
	case up.Ask != nil:
		m.onAsk(r, up.Attempt, *up.Ask)
	case up.Seal != nil:
		m.onSeal(r, up.Attempt, up.Seal)
	case up.Done != nil:
		m.onDone(r, up.Attempt, up.Done)
	case up.Failure != nil:
		m.onFailure(r, up.Attempt, up.Failure)
	}
}

// Fail ends the job, which can be resumed. It is too late to refuse one that has saved a round, or is doing so.
func (m *Machine) Fail(f *control.Failure) {
	if f.Recovery == control.Refuse && (m.log.EverSaved() || m.saving != nil && m.entry != nil) {
		f = &control.Failure{Recovery: control.Fail, Reason: f.Reason}
	}
	if m.phase == over {
		m.lateFailure = f
		return
	}
	m.dismissAll("the job has failed")
	m.do(End{f})
}

func (m *Machine) fail(reason string) {
	m.Fail(&control.Failure{Recovery: control.Fail, Reason: reason})
}

// cannotRun refuses the job, or fails it if it has saved a round.
func (m *Machine) cannotRun(reason string) {
	m.Fail(&control.Failure{Recovery: control.Refuse, Reason: reason})
}

// Resign leaves the job and its workers to another coordinator, which may be better connected.
func (m *Machine) Resign() {
	m.phase = over
	m.do(Resign{})
}

func (m *Machine) dismissAll(reason string) {
	m.phase = over
	for r := range m.ranks {
		m.send(wire.Rank(r), control.Down{Dismiss: reason})
	}
	m.dismissSpares(reason, func(holder) bool { return true })
	m.answerWaiting()
}

// Memory returns a worker's memory, which is less than the Config's if the first worker has said so.
func (m *Machine) Memory() int64 { return m.config.Memory }

// Connected returns how many workers hold a rank and have a connection.
func (m *Machine) Connected() int { return len(m.conns) }

func (m *Machine) do(a Action) { m.Actions = append(m.Actions, a) }

func (m *Machine) send(r wire.Rank, down control.Down) { m.sendTo(&m.ranks[r].holder, down) }

func (m *Machine) sendTo(h *holder, down control.Down) {
	if h.conn != 0 {
		down.Epoch, down.Probe, h.sentAt = m.log.Epoch, m.probing, m.now
		m.do(Send{h.conn, down})
	}
}

func (m *Machine) record(e event.Event) { m.recordAt(m.log.Attempt, e) }

func (m *Machine) recordAt(attempt wire.Attempt, e event.Event) {
	e.Job, e.Epoch, e.Round, e.Attempt = m.log.Job, m.log.Epoch, attempt.Round, attempt.Number
	m.do(e)
}

func (m *Machine) noteIncident(kind report.IncidentKind, r wire.Rank, reason string) {
	m.replaced = m.replaced || kind == report.Replacement
	m.incidents = append(m.incidents, report.Incident{
		At: m.log.Wall(m.now).Seconds(), Kind: kind, Round: m.log.Attempt.Round, Rank: r, Reason: reason,
	})
}
