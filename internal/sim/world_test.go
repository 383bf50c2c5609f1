package sim

import (
	"container/heap"
	"fmt"
	"math/rand/v2"
	"time"

	"lockstep/internal/coordinator"
	"lockstep/internal/coordinator/machine"
	"lockstep/internal/joblog"
	"lockstep/internal/limits"
	"lockstep/internal/net/route"
	"lockstep/internal/proto/control"
	"lockstep/internal/proto/wire"
	"lockstep/internal/report/event"
)

const (
	job = wire.Job(0x10c)
	// Faults stop at faultsEndAt, and the job must then commit before giveUpAt.
	faultsEndAt = 12 * time.Second
	giveUpAt    = 10 * time.Minute
	// Larger jobs always use the grid.
	maxFullMesh = 100
	heavyLoss   = 0.2
)

// world is everything in one run.
type world struct {
	rng   *rand.Rand
	now   time.Duration
	queue taskQueue
	steps int
	trace func(string, ...any)

	program  program
	config   coordinator.Config
	topology route.Topology
	rounds   wire.Round // which a program may follow with more, for work that was left
	// loss is the share of frames lost, and the share repeated, until faultsEndAt.
	loss                        float64
	replayBuffer, receiveBuffer int64
	oneWay                      bool // a worker without a rendezvous can be reached through others, and finds no way back
	calls                       bool // each step begins with calls to other ranks
	unrepeatable                bool // some workers' steps are not deterministic

	// tooLong, unless it is zero, is a round whose first plan no worker lives to finish.
	tooLong wire.Round

	// lostLaunches is the share of launches that bring no worker, until faultsEndAt.
	lostLaunches float64
	quota        quota
	// absent are the ranks to which the plan that is being made should give nothing.
	absent []wire.Rank

	log     joblog.History
	durable map[string]uint64     // every object that was ever written
	lost    map[string]bool       // those that the store has lost since
	opened  map[wire.Attempt]bool // by the log
	leaders []*leader
	workers []*worker
	byPeer  map[wire.Peer]*worker
	spent   map[wire.Peer]*worker // by the ticket that was honoured
	// appending is how many entries are on their way to the store.
	appending int
	// newest is the highest incarnation that has held each rank.
	newest []wire.Incarnation
	// registered is the rendezvous's roster, by rank.
	registered []*worker

	wasFast   bool // some worker has used the store at full speed
	published bool
	violation error
	seen      map[event.Kind]int
	forwarded int // frames
}

type task struct {
	at  time.Duration
	seq int
	do  func()
}

type taskQueue []task

func (q taskQueue) Len() int      { return len(q) }
func (q taskQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q taskQueue) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].seq < q[j].seq
}
func (q *taskQueue) Push(t any) { *q = append(*q, t.(task)) }
func (q *taskQueue) Pop() any {
	t := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return t
}

func (w *world) after(d time.Duration, do func()) {
	w.steps++
	heap.Push(&w.queue, task{w.now + d, w.steps, do})
}

func (w *world) upTo(d time.Duration) time.Duration { return time.Duration(w.rng.Int64N(int64(d))) }

// delay is mostly short, and now and then long enough to cross a round.
func (w *world) delay() time.Duration {
	if w.now < faultsEndAt && w.rng.IntN(50) == 0 {
		return w.upTo(2 * time.Second)
	}
	return w.upTo(40 * time.Millisecond)
}

// startTime is how long a launch takes. A job has spares where that varies widely.
func (w *world) startTime() time.Duration {
	if w.config.Spares == 0 {
		return w.delay()
	}
	return w.upTo(pick(w, 100*time.Millisecond, time.Second, 4*time.Second))
}

func (w *world) violate(format string, args ...any) {
	if w.violation == nil {
		w.violation = fmt.Errorf("at %v: %s", w.now, fmt.Sprintf(format, args...))
	}
}

func (w *world) record(e event.Event) {
	w.seen[e.Kind]++
	if w.trace != nil {
		w.trace("%v %s round %d.%d %v %s", w.now, e.Kind, e.Round, e.Attempt, wire.Peer{Rank: e.Rank, Incarnation: e.Incarnation}, e.Reason)
	}
}

// process is something that can be killed or frozen.
type process struct {
	dead, frozen bool
	backlog      []func()
}

// run does something in p now, or when it wakes, or never.
func (p *process) run(do func()) {
	switch {
	case p.dead:
	case p.frozen:
		p.backlog = append(p.backlog, do)
	default:
		do()
	}
}

func (w *world) freeze(p *process) {
	p.frozen = true
	w.after(w.upTo(15*time.Second), func() {
		backlog := p.backlog
		p.frozen, p.backlog = false, nil
		for _, do := range backlog {
			p.run(do)
		}
	})
}

func (w *world) every(p *process, period time.Duration, do func()) {
	w.after(period, func() {
		p.run(func() {
			do()
			w.every(p, period, do)
		})
	})
}

// controlConn is a worker's connection to a coordinator: in order, until it is cut.
type controlConn struct {
	id       machine.Conn
	worker   *worker
	leader   *leader
	cut      bool
	up, down time.Duration // when the last message each way arrives
}

func (w *world) transmit(l *controlConn, last *time.Duration, to *process, do func()) {
	*last = max(*last, w.now+w.upTo(20*time.Millisecond))
	w.after(*last-w.now, func() {
		if !l.cut {
			to.run(do)
		}
	})
}

// A setup is what a seed does not decide.
type setup struct {
	program       func(*world) program
	ranks, spares int
}

// simulate runs one seed, and returns the world as it ended.
func simulate(seed uint64, s setup, trace func(string, ...any)) *world {
	w := newWorld(seed, s, trace)
	w.startCoordinator(false)
	for range w.rng.IntN(10) {
		w.after(w.upTo(pick(w, faultsEndAt, faultsEndAt/4)), w.fault)
	}
	if seed%4 == 0 {
		for range 1 + w.rng.IntN(3) {
			w.after(w.upTo(faultsEndAt/2), w.loseObjects)
		}
	}
	w.run()
	return w
}

func newWorld(seed uint64, s setup, trace func(string, ...any)) *world {
	ranks := s.ranks
	w := &world{
		rng: rand.New(rand.NewPCG(seed, 0)), trace: trace,
		durable: map[string]uint64{}, opened: map[wire.Attempt]bool{}, lost: map[string]bool{}, byPeer: map[wire.Peer]*worker{}, seen: map[event.Kind]int{},
		spent: map[wire.Peer]*worker{},
	}
	w.config = coordinator.Config{
		Settings: control.Settings{Ranks: ranks, Limits: limits.Limits{Lifetime: pick(w, time.Hour, time.Hour, 20*time.Second)}},
		Spares:   s.spares,
		Recovery: pick(w, machine.Confined, machine.Confined, machine.Confined, machine.RedoRound),
	}
	w.topology = route.NewTopology(ranks, ranks > maxFullMesh || pick(w, true, true, false))
	w.registered, w.newest = make([]*worker, ranks), make([]wire.Incarnation, ranks)
	w.rounds = pick(w, wire.Round(1), 3, 5)
	w.loss = pick(w, 0, 0.01, heavyLoss)
	w.replayBuffer, w.receiveBuffer = pick(w, int64(1<<30), 1<<30, 40<<10), pick(w, int64(1<<20), 100<<10, 30<<10)
	w.oneWay = pick(w, false, true)
	w.unrepeatable = w.rng.IntN(5) == 0
	if w.config.Lifetime < time.Minute && seed%3 == 0 {
		w.tooLong = 1 + wire.Round(w.rng.IntN(int(w.rounds)))
	}
	w.program = s.program(w)
	return w
}

// run runs until the output is published, or a promise is broken.
func (w *world) run() {
	for !w.published && w.violation == nil {
		t := heap.Pop(&w.queue).(task)
		w.now = t.at
		if w.now > giveUpAt {
			w.violate("the job has not committed although the faults have stopped")
		}
		t.do()
	}
}

func pick[T any](w *world, choices ...T) T { return choices[w.rng.IntN(len(choices))] }

// loseObjects makes the store lose one object of a saved round, or all of them.
func (w *world) loseObjects() {
	var keys []string
	for _, round := range w.log.Rounds {
		for _, c := range round.Checkpoints {
			if !c.Closed {
				keys = append(keys, c.State["state"].Key, c.Files[0].Key)
			}
		}
	}
	if len(keys) == 0 {
		return
	}
	for _, key := range pick(w, keys, []string{pick(w, keys...)}) {
		w.lost[key] = true
	}
}

// fault injects one random fault.
func (w *world) fault() {
	if len(w.workers) == 0 {
		return
	}
	recent := w.workers[max(len(w.workers)-w.config.Ranks-w.config.Spares, 0):]
	v, b := pick(w, recent...), w.leaders[len(w.leaders)-1]
	pick(w,
		v.exit,
		v.exit,
		func() { v.dead = true },
		func() { w.freeze(&v.process) },
		v.slowDown,
		func() {
			for _, v := range recent {
				v.slowDown()
			}
		},
		func() { v.cutOff = true },
		func() { v.severed = pick(w, recent...) },
		func() { v.noRendezvous = true },
		func() { // The job waits for a replacement, which cannot register.
			v.exit()
			w.after(w.upTo(100*time.Millisecond), func() { w.workers[len(w.workers)-1].noRendezvous = true })
		},
		func() { w.startWorker(v.launchedAs) },
		func() { // It shows its ticket again, with a new key, before its replacement can come.
			v.exit()
			w.after(w.upTo(50*time.Millisecond), func() { w.startWorker(v.ticket) })
		},
		func() {
			if v.conn != nil {
				v.conn.cut = true
			}
		},
		func() { // The job waits for a replacement, which dies too.
			v.exit()
			w.after(w.upTo(time.Second), func() { w.workers[len(w.workers)-1].exit() })
		},
		func() {
			for _, v := range recent {
				v.exit()
			}
		},
		func() { b.dead = true; w.after(w.upTo(3*time.Second), func() { w.startCoordinator(true) }) },
		func() { w.freeze(&b.process); w.after(w.upTo(3*time.Second), func() { w.startCoordinator(true) }) },
		func() { w.startCoordinator(true) }, // A standby that is wrong about the leader.
	)()
}
