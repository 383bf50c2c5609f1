package sim

import (
	"slices"
	"time"

	"lockstep/internal/net/route"
	"lockstep/internal/proto/wire"
)

// The mesh's timeouts. routeTimeout is the one that it uses between two cone gateways.
const (
	routeTimeout = 4 * time.Second
	registerTime = time.Minute
)

// mesh is a worker's real routing table under a model of package mesh. A link
// stands for a route to a neighbour, of whatever kind.
type mesh struct {
	table   *route.Table // nil until the worker has registered
	links   []link       // one for each of the table's neighbours
	waiting []wire.Frame // for a route
	// lag is how long it takes this worker to notice that a link has died.
	lag time.Duration

	// These faults last as long as the worker.
	cutOff       bool    // from every peer
	noRendezvous bool    // so it keeps its links, and gets no others
	severed      *worker // the one peer that it cannot reach
}

// link is a worker's view of its route to one neighbour.
type link struct {
	to       *worker
	workedAt time.Duration
}

func (m *mesh) faulty() bool { return m.cutOff || m.noRendezvous || m.severed != nil }

// connected reports whether packets get from one worker to another and back.
func connected(a, b *worker) bool {
	return !a.dead && !b.dead && !a.cutOff && !b.cutOff && a.severed != b && b.severed != a
}

// reaches reports whether a frame on a link gets from one worker to another. In
// some worlds a worker that is cut off is still heard, until it gives the link up.
func reaches(from, to *worker) bool {
	return connected(from, to) || from.w.oneWay && from.cutOff && !to.faulty()
}

// register enters the worker in the rendezvous's roster.
func (v *worker) register() {
	w := v.w
	if v.noRendezvous {
		w.after(registerTime, v.exit)
		return
	}
	if last := w.registered[v.rank]; last == nil || last.self.Incarnation < v.self.Incarnation {
		w.registered[v.rank] = v
	}
	v.table, v.lag = route.NewTable(w.topology, v.rank), w.upTo(3*time.Second)
	v.links = make([]link, len(v.table.Neighbours()))
	for r, incarnation := range v.known {
		if incarnation != 0 {
			v.fence(wire.Peer{Rank: wire.Rank(r), Incarnation: incarnation})
		}
	}
}

func (v *worker) linkTo(r wire.Rank) *link {
	if v.table == nil {
		return nil
	}
	if i, found := slices.BinarySearch(v.table.Neighbours(), r); found {
		return &v.links[i]
	}
	return nil
}

// fence closes the link to the worker that p has replaced.
func (v *worker) fence(p wire.Peer) {
	if l := v.linkTo(p.Rank); l != nil {
		*l = link{}
		v.table.Meet(p, v.w.now)
	}
}

// maintainLinks gives up the links that have died, and makes those that are missing.
func (v *worker) maintainLinks() {
	if v.table == nil {
		return
	}
	w := v.w
	if w.registered[v.rank] != v && !v.noRendezvous {
		v.leave() // The roster says that it has been replaced.
		return
	}
	for i, r := range v.table.Neighbours() {
		switch l := &v.links[i]; {
		case l.to == nil:
			v.connect(w.registered[r])
		case connected(v, l.to) && l.to.known[v.rank] == v.self.Incarnation:
			l.workedAt = w.now
		case w.now-l.workedAt > v.lag:
			*l = link{}
			v.table.Down(r, w.now)
		}
	}
}

// connect tries for a link to the worker that the rendezvous names.
func (v *worker) connect(u *worker) {
	if u == nil || v.noRendezvous {
		return
	}
	v.meet(u.self)
	stale := v.known[u.rank] > u.self.Incarnation || u.known[v.rank] > v.self.Incarnation
	if stale || !connected(v, u) || u.frozen || v.w.rng.IntN(3) == 0 {
		return
	}
	switch {
	case !u.noRendezvous:
		u.meet(v.self)
		v.join(u)
		u.join(v)
	case v.w.oneWay && u.known[v.rank] == v.self.Incarnation:
		v.join(u)
	}
}

func (v *worker) join(u *worker) {
	*v.linkTo(u.rank) = link{to: u, workedAt: v.w.now}
	v.table.Up(u.rank, v.w.now)
	waiting := v.waiting
	v.waiting = nil
	for _, f := range waiting {
		v.dispatch(f)
	}
}

// dispatch moves a frame one hop towards its receiver. Any hop may lose it or
// repeat it.
func (v *worker) dispatch(f wire.Frame) {
	w := v.w
	if f.To.Incarnation < v.known[f.To.Rank] {
		return
	}
	v.meet(f.To)
	var next *worker
	if v.table != nil {
		next = v.linkTo(v.table.NextFor(f.Kind, f.To.Rank)).to
	}
	if next == nil {
		v.waiting = append(v.waiting, f)
		return
	}
	copies := 1
	if w.now < faultsEndAt && w.rng.Float64() < 2*w.loss {
		copies = pick(w, 0, 2)
	}
	for range copies {
		// Once the faults have ended, frames keep their order, as they do on one link.
		delay := 5 * time.Millisecond
		if w.now < faultsEndAt {
			delay = w.delay()
		}
		w.after(delay, func() {
			if reaches(v, next) {
				next.run(func() { next.arrive(f) })
			}
		})
	}
}

func (v *worker) arrive(f wire.Frame) {
	if f.To.Rank == v.rank {
		v.receive(f)
		return
	}
	v.w.forwarded++
	v.dispatch(f)
}

func (v *worker) routes() route.Report {
	if v.table == nil {
		return route.Report{}
	}
	return v.table.Report(v.w.now, func(wire.Rank) time.Duration { return routeTimeout })
}

// checkCutOff checks the detector's guarantee: a worker that it judges cut off
// has a fault in its network, or one of its neighbours has. Or else it has fenced a
// holder, or been fenced by one, for a successor that a stale coordinator admitted.
func (b *leader) checkCutOff(victim wire.Peer) {
	w := b.w
	for r, incarnation := range b.holders {
		v := w.byPeer[wire.Peer{Rank: wire.Rank(r), Incarnation: incarnation}]
		if v == nil || w.topology.Shared(v.rank, victim.Rank) == route.Apart {
			continue
		}
		if v.faulty() || v.known[victim.Rank] > victim.Incarnation || w.byPeer[victim].known[r] > incarnation {
			return
		}
	}
	w.violate("%v was taken for cut off, though neither it nor any neighbour was", victim)
}
