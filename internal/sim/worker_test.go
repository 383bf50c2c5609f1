package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"lockstep/internal/coordinator/machine"
	"lockstep/internal/exchange"
	"lockstep/internal/joblog"
	"lockstep/internal/proto/control"
	"lockstep/internal/proto/wire"
	"lockstep/internal/report/event"
	"lockstep/store"
)

// rebound counts, among a world's events, the workers that got another place than their ticket named.
const rebound event.Kind = "rebound"

// worker is the real exchange machine under a model of package worker.
type worker struct {
	process
	mesh
	w    *world
	rank wire.Rank
	key  []byte
	// launchedAs is what its first ticket names, and ticket what it shows now.
	launchedAs, ticket wire.Peer
	// spare says that it waits for a rank.
	spare bool
	// salt is not zero if this worker's step is not deterministic.
	salt byte
	// slow says that it gets a tenth of the speed that the others do.
	slow        bool
	waitsCorked bool

	deadline, heardAt time.Duration
	conn              *controlConn
	epoch             wire.Epoch
	outcome           *control.Up
	revocations       control.Revocations
	ticks             int

	self  wire.Peer
	m     *exchange.Machine
	known []wire.Incarnation
	// stamps has the frame in which each batch came, by its first byte's address.
	stamps map[*byte]wire.Frame

	start      control.Start
	startedBy  *leader
	step       step
	rested     bool
	allRested  wire.Attempt
	passed     *control.Milestone
	unfinished int // as the coordinator has last said in this attempt
	finished   map[wire.Attempt]bool
	// failedIn is an attempt in which it makes no checkpoint.
	failedIn wire.Attempt
}

func (w *world) startWorker(ticket wire.Peer) {
	v := &worker{
		w: w, launchedAs: ticket, ticket: ticket, key: fmt.Append(nil, len(w.workers)), deadline: w.now + w.config.Lifetime,
		stamps: map[*byte]wire.Frame{}, finished: map[wire.Attempt]bool{}, revocations: control.Revocations{},
	}
	if w.unrepeatable && w.now < faultsEndAt && w.rng.IntN(2) == 0 {
		v.salt = byte(1 + w.rng.IntN(200))
	}
	w.workers = append(w.workers, v)
	w.after(w.config.Lifetime, v.exit)
	v.dial()
	w.every(&v.process, exchange.TickEvery, v.tick)
}

// dial says hello to any coordinator that would answer, stale or not.
func (v *worker) dial() {
	w := v.w
	v.heardAt = w.now
	awake := slices.DeleteFunc(slices.Clone(w.leaders), func(b *leader) bool { return b.dead || b.frozen })
	if len(awake) == 0 {
		return
	}
	if v.conn != nil {
		v.conn.cut = true
	}
	b := pick(w, awake...)
	l := &controlConn{id: machine.Conn(len(b.conns) + 1), worker: v, leader: b}
	b.conns, v.conn = append(b.conns, l), l
	hello := control.Hello{Version: wire.Version, Lifetime: v.deadline - w.now, Revocations: v.revocations.List()}
	hello.Peer, hello.Attempt, hello.FullRoster = v.ticket, v.start.Attempt, v.known != nil && !slices.Contains(v.known, 0)
	if v.m != nil {
		hello.Age = w.config.Lifetime - hello.Lifetime
	}
	caller := machine.Caller{Key: v.key, Certified: v.m != nil}
	v.toCoordinator(func(m *machine.Machine) { m.Hello(l.id, hello, caller) })
}

func (v *worker) toCoordinator(input func(*machine.Machine)) {
	if l := v.conn; l != nil {
		v.w.transmit(l, &l.up, &l.leader.process, func() { l.leader.do(func() { input(l.leader.m) }) })
	}
}

func (v *worker) send(up control.Up) {
	l := v.conn
	v.toCoordinator(func(m *machine.Machine) { m.Message(l.id, up) })
}

func (v *worker) sendOutcome(up control.Up) {
	v.outcome = &up
	v.send(up)
}

func (v *worker) exit() {
	if l := v.conn; !v.dead {
		v.dead = true
		v.toCoordinator(func(m *machine.Machine) { m.Closed(l.id, true) })
	}
}

// leave is an exit of its own accord.
func (v *worker) leave() {
	if !v.dead {
		v.send(control.Up{Attempt: v.start.Attempt, Left: "it has its reason"})
	}
	v.exit()
}

func (v *worker) tick() {
	switch silence := v.w.now - v.heardAt; {
	case v.spare && silence > 5*time.Second:
		v.leave()
	case !v.spare && silence > time.Second:
		v.dial()
	}
	if v.m == nil {
		return
	}
	v.ticks++
	v.maintainLinks()
	v.m.Tick(time.Duration(v.ticks) * exchange.TickEvery)
	if v.waitsCorked = false; v.step != nil {
		v.step.tick()
	}
	v.flush()
	if v.ticks%int(control.HeartbeatInterval/exchange.TickEvery) != 0 {
		return
	}
	v.send(control.Up{Attempt: v.start.Attempt, Heartbeat: v.heartbeat()})
	if f := v.m.Failed(); f != nil {
		failure := &control.Failure{Recovery: control.Redo, Reason: f.Reason}
		if f.Diverged {
			failure.Recovery = control.Diverged
		}
		v.sendOutcome(control.Up{Attempt: v.start.Attempt, Failure: failure})
	}
}

func (v *worker) handle(l *controlConn, down control.Down) {
	if l != v.conn || down.Epoch < v.epoch {
		return
	}
	v.heardAt, v.epoch = v.w.now, down.Epoch
	if down.Dismiss != "" {
		v.leave()
		return
	}
	v.revocations.Add(down.Revocations)
	if down.Wait {
		v.spendTicket()
		v.spare = true
		v.w.seen[event.Waiting]++
	}
	if down.Welcome != nil {
		v.welcome(down.Welcome.Peer, down.Welcome.Settings.Ranks)
	}
	for r, incarnation := range down.Roster {
		v.meet(wire.Peer{Rank: wire.Rank(r), Incarnation: incarnation})
	}
	for _, p := range down.Changes {
		v.meet(p)
	}
	v.unfinished = cmp.Or(down.Unfinished, v.unfinished)
	v.allRested = cmp.Or(down.AllRested, v.allRested)
	switch s := down.Start; {
	case s == nil:
	case v.start.Attempt.Before(s.Attempt):
		v.begin(*s)
	case v.start.Attempt == s.Attempt && v.start.Replay && !s.Replay:
		v.leave()
	}
	v.flush()
}

func (v *worker) spendTicket() {
	if other := v.w.spent[v.launchedAs]; other != nil && other != v {
		v.w.violate("the ticket of %v was honoured twice", v.launchedAs)
	}
	v.w.spent[v.launchedAs] = v
}

func (v *worker) welcome(self wire.Peer, ranks int) {
	w := v.w
	if v.m == nil {
		v.spendTicket()
		if self != v.launchedAs {
			w.seen[rebound]++
		}
		v.rank, v.ticket, v.spare = self.Rank, self, false
		v.self, v.known, w.byPeer[self] = self, make([]wire.Incarnation, ranks), v
		v.m = exchange.NewMachine(exchange.Config{
			Job: job, Self: self, Ranks: ranks, Grid: w.topology.Columns < w.topology.Ranks,
			Window: 32 << 10, ReceiveBuffer: w.receiveBuffer, ReplayBuffer: w.replayBuffer,
		})
		w.after(w.delay(), func() { v.run(v.register) })
	}
	if self != v.self || w.config.Spares == 0 && w.quota.places == nil && self != v.launchedAs {
		w.violate("%v was welcomed as %v", v.self, self)
	}
	if v.outcome != nil {
		v.send(*v.outcome)
	}
}

func (v *worker) meet(p wire.Peer) {
	if p.Incarnation > v.known[p.Rank] {
		v.known[p.Rank] = p.Incarnation
		v.fence(p)
	}
	v.m.Meet(p)
}

func (v *worker) begin(start control.Start) {
	w := v.w
	if !w.opened[start.Attempt] {
		w.violate("promise 3: %v began %v, which the log has never opened", v.self, start.Attempt)
	}
	v.start, v.step, v.unfinished, v.passed = start, nil, 0, start.Milestone
	v.startedBy, v.rested = v.conn.leader, false
	v.m.Begin(start.Attempt)
	if start.Repeats() {
		v.m.Repeat()
	}
	v.transfer(500*time.Millisecond, func() {
		switch key := start.State["state"].Key; {
		case v.start.Attempt != start.Attempt, string(start.Common) == endless:
		case w.lost[key]:
			v.sendOutcome(control.Up{Attempt: start.Attempt, Failure: &control.Failure{Recovery: control.RollBack, Lost: key}})
		default:
			if v.step = w.program.begin(v, key); w.calls {
				v.step = newAsker(v, v.step)
			}
			v.flush()
		}
	})
}

// flush lets the step go as far as it can, and puts its frames on the network.
func (v *worker) flush() {
	for v.m != nil {
		v.m.Flush()
		e := v.m.Effects
		v.m.Effects = exchange.Effects{}
		for _, f := range e.Frames {
			v.dispatch(f)
		}
		for _, b := range e.Batches {
			v.use(b)
		}
		if a, ok := v.step.(*asker); ok {
			a.carryOut(e)
		}
		advanced := v.step != nil && v.m.Failed() == nil && v.step.advance()
		if !advanced && len(e.Batches)+len(e.Replies) == 0 {
			return
		}
	}
}

// checkFresh checks a payload that the step is about to use, and returns its sender.
func (v *worker) checkFresh(payload []byte) wire.Peer {
	f := v.stamps[&payload[0]]
	delete(v.stamps, &payload[0])
	if f.Job != job || f.To != v.self || f.Attempt != v.start.Attempt || f.From.Incarnation < v.known[f.From.Rank] {
		v.w.violate("promise 4: %v in %v used a frame of %v in %v", v.self, v.start.Attempt, f.From, f.Attempt)
	}
	return f.From
}

func (v *worker) use(b exchange.Batch) {
	v.checkFresh(b.Data)
	v.step.use(b)
	v.m.Release(len(b.Data))
	wire.Recycle(b.Data)
}

func (v *worker) receive(f wire.Frame) {
	var sum uint64
	if f.Kind.HasData() {
		f.Payload = append(wire.Buffer(len(f.Payload))[:0], f.Payload...)
		sum, v.stamps[&f.Payload[0]] = exchange.Sum(f.Payload), f
	}
	v.m.Receive(f, sum)
	v.flush()
}

// milestone saves some state in the background.
func (v *worker) milestone(state uint64) {
	attempt, m := v.start.Attempt, &control.Milestone{Name: "milestone", Streams: v.m.Streams()}
	m.State.Key = fmt.Sprint("milestone", attempt, v.self)
	v.w.after(v.w.upTo(300*time.Millisecond), func() {
		v.run(func() {
			if v.w.durable[m.State.Key] = state; v.start.Attempt == attempt && !v.start.Replay {
				v.passed = m
			}
		})
	})
}

// finish writes the checkpoint, which takes a while, and then says so. It returns its key.
func (v *worker) finish(state uint64) string {
	w, attempt := v.w, v.start.Attempt
	key := fmt.Sprint(attempt, v.self)
	c := &joblog.Checkpoint{State: map[string]joblog.Blob{"state": {Key: key}}, Report: []byte{v.salt}}
	file := store.Staged{Key: joblog.FileKey(job, "", joblog.NoPosition, v.rank, attempt, 0, ""), Handle: key}
	c.Files = []joblog.File{{Staged: file}}
	c.Sent, c.Received = v.m.Streams().Sent, v.m.Streams().Received
	v.transfer(300*time.Millisecond, func() {
		w.durable[key] = state
		if v.start.Attempt == attempt && v.failedIn != attempt {
			v.finished[attempt] = true
			v.sendOutcome(control.Up{Attempt: attempt, Done: c})
		}
	})
	return key
}
