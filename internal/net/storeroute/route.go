// Package storeroute carries frames between workers through the job's store, for pairs whose other routes are missing or too slow.
//
// A rank puts what it has for several receivers in one object, and sends each a pointer to its range through
// the coordinator, which every worker reaches. Nobody polls or lists. A frame keeps its envelope, so it is
// checked for its job, round and incarnation like any other.
//
// The route promises what a link does: frames between two ranks keep their order while the workers on their way
// stay the same, and if any may have been lost, both ends are told. Requests and replies may then also come twice.
// journal/the-store-as-a-route.md has the alternatives.
package storeroute

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/net/route"
	"lockstep/internal/proto/wire"
	"lockstep/store"
)

// Config describes one worker's end of the route. None of its functions may block for long.
type Config struct {
	Job   wire.Job
	Self  wire.Peer
	Ranks int
	// LinkRate is the bytes a second of the worker's link, or zero if that is not known.
	LinkRate int64
	// Memory bounds the bytes that it holds of objects, once for writing and once for reading.
	Memory int64

	// Key names the worker's nth object.
	Key func(n int64) string
	// Tell sends pointers to the coordinator.
	Tell func([]route.Pointer)
	// Attempt returns the worker's. Nobody wants the frames of an earlier one, which would only hold up the others.
	Attempt func() wire.Attempt
	// Deliver and Lost are as in mesh.Config.
	Deliver func(wire.Frame)
	Lost    func(wire.Rank)
}

// Route is one worker's end. It is safe for concurrent use, and does nothing until it has a frame to carry.
type Route struct {
	config Config
	graph  graph
	out    *writer
	in     *reader

	mu      sync.Mutex
	holders []wire.Incarnation // by rank; zero until one is known
	absent  map[wire.Rank]bool
	lanes   map[wire.Rank]*lane
	turns   []*lane // that have frames, in the order of their turns
	waiting int64   // bytes in all lanes
	used    bool    // it has sent or heard anything
	// orphans are deposits whose readers have failed. orphaned says that there may be some.
	orphans  []deposit
	orphaned chan struct{}
	// lost has the ranks for Config.Lost, and left the functions of frames that have left. They are called without the lock.
	lost []wire.Rank
	left []func()
}

// lane is what goes to one worker, be it the frames' receiver or the next on their way.
type lane struct {
	to       wire.Peer
	queue    []queued
	pointers uint64 // how many have been made
	// carried has all flows that have ever left on it, and whether any of their frames were of a stream.
	carried  map[flow]bool
	deposits []deposit
}

// flow is the sender and the receiver of a frame.
type flow struct{ from, to wire.Rank }

type queued struct {
	wire.Frame
	left func() // may be nil
}

func (q *queued) size() int64 { return int64(wire.EnvelopeSize + len(q.Payload)) }

// New returns a route that queues frames until it runs.
func New(c Config) *Route {
	r := &Route{config: c, graph: newGraph(c.Ranks), holders: make([]wire.Incarnation, c.Ranks), lanes: map[wire.Rank]*lane{}, orphaned: make(chan struct{}, 1)}
	r.holders[c.Self.Rank] = c.Self.Incarnation
	r.out, r.in = newWriter(r), newReader(r)
	return r
}

// Run carries frames until ctx ends or the store fails, and returns why.
func (r *Route) Run(ctx context.Context, s store.Store) error {
	g, ctx := errgroup.WithContext(ctx)
	g.Go(func() error { return r.out.run(ctx, g, s) })
	g.Go(func() error { return r.in.run(ctx, g, s) })
	g.Go(func() error { return r.in.rescue(ctx, s) })
	return g.Wait()
}

// wake tells a goroutine that there is work, unless it has yet to hear that.
func wake(woken chan<- struct{}) {
	select {
	case woken <- struct{}{}:
	default:
	}
}

// do runs f under the lock, and then makes the calls that f has asked for.
func (r *Route) do(f func()) {
	r.mu.Lock()
	f()
	lost, left := r.lost, r.left
	r.lost, r.left = nil, nil
	r.mu.Unlock()
	for _, rank := range lost {
		r.config.Lost(rank)
	}
	for _, call := range left {
		call()
	}
}

// Send queues a frame, which may be another rank's. left, if not nil, is called once its payload is no longer needed.
// Send calls none of the Config's functions.
func (r *Route) Send(f wire.Frame, left func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.queue(queued{f, left})
}

// queue puts a frame in the lane of the first worker on its way that is there.
func (r *Route) queue(q queued) {
	next := wire.Peer{Rank: r.graph.next(r.config.Self.Rank, q.To.Rank)}
	for next.Rank != q.To.Rank && (r.holders[next.Rank] == 0 || r.absent[next.Rank]) {
		next.Rank = r.graph.next(next.Rank, q.To.Rank)
	}
	if next.Rank == q.To.Rank {
		r.meet(q.To)
	}
	next.Incarnation = r.holders[next.Rank]
	l := r.lanes[next.Rank]
	if l == nil {
		l = &lane{to: next, carried: map[flow]bool{}}
		r.lanes[next.Rank] = l
	}
	if len(l.queue) == 0 {
		r.turns = append(r.turns, l)
	}
	l.queue, r.waiting, r.used = append(l.queue, q), r.waiting+q.size(), true
	wake(r.out.woken)
}

// Meet says that p holds its rank, unless a later incarnation is known to.
func (r *Route) Meet(p wire.Peer) { r.do(func() { r.meet(p) }) }

func (r *Route) meet(p wire.Peer) {
	if p.Incarnation <= r.holders[p.Rank] || p.Rank == r.config.Self.Rank {
		return
	}
	r.holders[p.Rank] = p.Incarnation
	if l := r.lanes[p.Rank]; l != nil {
		delete(r.lanes, p.Rank)
		r.divert(l)
	}
}

// Avoid names all the ranks that are absent now. Frames for others skip them.
func (r *Route) Avoid(ranks []wire.Rank) {
	r.do(func() {
		was := r.absent
		r.absent = map[wire.Rank]bool{}
		for _, rank := range ranks {
			r.absent[rank] = true
		}
		for _, rank := range ranks {
			if l := r.lanes[rank]; l != nil && !was[rank] {
				r.divert(l)
			}
		}
	})
}

// divert queues a lane's frames again, and reports what it has carried as lost. For calls that it has rescued,
// that waits until they should have ended. Their ends would otherwise ask about them, and send many again.
func (r *Route) divert(l *lane) {
	frames := l.queue
	l.queue = nil
	for _, q := range frames {
		r.waiting -= q.size()
		r.queue(q)
	}
	r.orphan(l)
	var later []flow
	for f, hasStream := range l.carried {
		if hasStream || f.to == l.to.Rank {
			r.reportLoss(f)
		} else {
			later = append(later, f)
		}
	}
	time.AfterFunc(2*r.graph.oneWay(1), func() {
		r.do(func() {
			for _, f := range later {
				r.reportLoss(f)
			}
		})
	})
}

// Reconnected says that pointers to and from the worker may have been lost with its connection to the coordinator.
func (r *Route) Reconnected() {
	var missed []route.Pointer
	r.do(func() {
		if !r.used {
			return
		}
		for rank, incarnation := range r.holders {
			p := wire.Peer{Rank: wire.Rank(rank), Incarnation: incarnation}
			if l := r.lanes[p.Rank]; l != nil {
				r.reportLosses(l)
			}
			if incarnation != 0 && r.graph.writesFor(p.Rank, r.config.Self.Rank) {
				missed = append(missed, route.Pointer{Peer: p, Missed: true})
			}
		}
	})
	if len(missed) > 0 {
		r.config.Tell(missed)
	}
}

// Hear takes pointers from the coordinator.
func (r *Route) Hear(pointers []route.Pointer) {
	for _, p := range pointers {
		r.do(func() {
			r.used = true
			r.meet(p.Peer)
			if l := r.lanes[p.Peer.Rank]; p.Missed && l != nil {
				r.reportLosses(l)
			}
		})
		if !p.Missed {
			r.in.add(p)
		}
	}
}

func (r *Route) reportLosses(l *lane) {
	for f := range l.carried {
		r.reportLoss(f)
	}
}

// reportLoss tells a flow's sender that frames may not have arrived. If that is this rank, it tells the receiver too.
func (r *Route) reportLoss(f flow) {
	to, about := f.from, f.to
	if f.from == r.config.Self.Rank {
		r.lost, to, about = append(r.lost, f.to), f.to, f.from
	}
	if holder := (wire.Peer{Rank: to, Incarnation: r.holders[to]}); holder.Incarnation != 0 {
		r.queue(queued{Frame: wire.LossFrame{About: about}.Frame().Addressed(r.config.Job, r.config.Self, holder)})
	}
}

// receiveLoss hears that frames between this rank and another may have been lost: from one on their way, or from that rank itself.
func (r *Route) receiveLoss(from, about wire.Rank) {
	r.do(func() {
		switch about {
		case r.config.Self.Rank:
		case from:
			r.lost = append(r.lost, about)
		default:
			r.reportLoss(flow{r.config.Self.Rank, about})
		}
	})
}

// Latency returns about how long a call takes, if this rank's frames for so many others take the route.
// It is zero unless frames have lately come this way, since those others may just be dead.
func (r *Route) Latency(others func() int) time.Duration {
	last := r.in.deliveredAt.Load()
	if last == nil || time.Since(*last) > inUseFor+2*r.graph.oneWay(1) {
		return 0
	}
	share := float64(others()) / float64(r.config.Ranks-1)
	if share == 0 {
		return 0
	}
	return 2 * r.graph.oneWay(share)
}

// inUseFor spans a program's pause between two exchanges.
const inUseFor = 10 * time.Second

// Delivered returns the bytes of batches, requests and replies that have come for this rank.
func (r *Route) Delivered() int64 { return r.in.delivered.Load() }
