// Package mesh gets frames from one rank to another, whatever they are behind.
//
// The topology gives each rank its neighbours. To each neighbour the route is the
// best of three: a direct link, a multi-hop route through other workers, or a tunnel
// through a relay. A frame for any other rank goes to the neighbour at the grid's
// corner, which forwards it, or to the other corner if that one is out of reach, absent or slow.
// shortcuts.go adds direct links to the grid. What none of these can carry goes through the store.
//
// Delivery is best effort. Frames in flight on a link that breaks are lost, and
// their senders and receivers are told that some may have been.
//
// One goroutine, the loop, runs all of this. Each link has another that only reads,
// and they and the mesh's callers reach the loop through the inbox. Each part owns its
// state, and calls only parts that are listed before it:
//
//	roster      who the workers are, and where
//	routeTable  the routes to each neighbour
//	schedule    when each neighbour's next step is due
//	transport   sockets, TLS and frames
//	port        the local port, and connections that come to it
//	gate        when shortcuts may be punched
//	dialer      gets direct links, as package punch says
//	monitor     finds dead links, as package heal says
//	prober      measures this worker's own network, when the coordinator asks
//	pathFinder  finds multi-hop routes
//	tunneler    makes tunnels
//	ladder      when to fall back from one kind of route to the next
//	delayMeter  finds the corners that are slow
//	overflow    which frames go through the store
//	forwarder   sends each frame on its way, with credit, and reports losses
//	node        passes each event to the parts that it concerns
//
// The only calls the other way are the transport's linkEvents, and the functions
// that the node gives the forwarder and the overflow.
package mesh

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lockstep/internal/net/descriptors"
	"lockstep/internal/net/rendezvous"
	"lockstep/internal/net/route"
	"lockstep/internal/proto/identity"
	"lockstep/internal/proto/wire"
)

// Config describes one rank's end of a mesh.
type Config struct {
	Credential *identity.Credential
	Ranks      int
	// All are off by default: see lockstep.TopologyGrid, lockstep.TopologyHybrid and lockstep.Job.RequireDirect.
	Grid          bool // link to a row and a column, not to every rank
	Shortcuts     bool // on the grid, also link to other ranks, as far as descriptors last
	RequireDirect bool // fail rather than forward or relay; implies the full mesh
	Rendezvous    []string
	// Store may be nil. LinkRate is the bytes a second of a worker's link, or zero if that is not known.
	Store    *Store
	LinkRate int64
	// OtherBytes, unless it is nil, returns how many have come and gone over that link besides the mesh's. It must not block.
	OtherBytes func() [2]int64

	// Deliver is given each frame for this rank, with a payload from wire.Buffer
	// that is now the callee's. It must not block.
	Deliver func(wire.Frame)
	// Lost hints that frames to or from a rank may have been lost, and that there
	// is a route again. It must not block.
	Lost func(wire.Rank)
	// Met is told of each worker in the rendezvous's roster. It must not block.
	Met func(wire.Peer)
}

// affordableRendezvous returns those that a full mesh leaves descriptors for. They are the first, since workers meet only at one that both use.
func (c Config) affordableRendezvous() []string {
	if c.Grid && !c.RequireDirect {
		return c.Rendezvous
	}
	return c.Rendezvous[:min(len(c.Rendezvous), descriptors.ForRendezvous(c.Ranks-1))]
}

// ErrSuperseded ends the mesh of an incarnation that has been replaced.
var ErrSuperseded = errors.New("a later incarnation holds this rank")

// ErrUnregistered says that no rendezvous has registered a new worker in time.
var ErrUnregistered = errors.New("could not register in " + registerTimeout.String())

// Mesh is one rank's links and routes. It is safe for concurrent use.
type Mesh struct {
	client  *rendezvous.Client
	inbox   *inbox
	status  *status
	probing atomic.Bool
	// These are only for the loop to call.
	prober    *prober
	forwarder *forwarder

	done chan struct{}
	err  error // set before done is closed
}

// Start returns once the rank is registered. The mesh lives until ctx ends.
func Start(ctx context.Context, config Config) (*Mesh, error) {
	self := config.Credential.Name.Peer
	if self.Rank < 0 || int(self.Rank) >= config.Ranks || config.Ranks > wire.MaxRanks {
		return nil, fmt.Errorf("there is no rank %d of %d", self.Rank, config.Ranks)
	}
	if len(config.Rendezvous) == 0 {
		return nil, errors.New("the job has no rendezvous")
	}
	client := &rendezvous.Client{Credential: config.Credential, Servers: config.affordableRendezvous()}
	loop, err := newLoop(config, client)
	if err != nil {
		return nil, err
	}
	m := &Mesh{client: client, inbox: loop.inbox, status: loop.node.status, prober: loop.node.prober, forwarder: loop.node.forwarder, done: make(chan struct{})}
	if !config.Shortcuts {
		client.Columns = loop.node.roster.Columns
	}
	client.Port = loop.node.port.current.number
	client.Tell = func(news rendezvous.News) { m.inbox.post(func(in *mail) { in.news = append(in.news, news) }) }

	ctx, stop := context.WithCancelCause(ctx)
	go func() {
		var registration sync.WaitGroup
		registration.Go(func() { stop(client.Run(ctx)) })
		m.err = loop.run(ctx)
		stop(m.err)
		registration.Wait()
		close(m.done)
	}()

	if err := m.awaitRegistration(); err != nil {
		stop(err)
		return nil, m.Wait()
	}
	return m, nil
}

func (m *Mesh) awaitRegistration() error {
	for range registerTimeout / checkInterval { // No clock is read, so that a pause of this process does not count.
		select {
		case <-m.status.registered:
			return nil
		case <-m.done:
			return m.err
		case <-time.After(checkInterval):
		}
	}
	return fmt.Errorf("%w: %w", ErrUnregistered, cmp.Or(m.client.Failure(), errors.New("the rendezvous has not answered")))
}

// Send queues frames until there is a route to their receivers, and drops those
// whose receiver is replaced first. It never blocks, does not keep the slice,
// and leaves the payloads as they are. While a route stands, the frames on it
// keep their order.
func (m *Mesh) Send(frames []wire.Frame) {
	m.inbox.post(func(in *mail) { in.frames = append(in.frames, frames...) })
}

// Fence says that the earlier incarnations of peer's rank are gone.
func (m *Mesh) Fence(peer wire.Peer) {
	m.inbox.post(func(in *mail) { in.fences = append(in.fences, peer) })
}

// Avoid names all the ranks that are absent now. Frames for others go around them, and may overtake earlier ones.
func (m *Mesh) Avoid(ranks []wire.Rank) {
	ranks = slices.Clone(ranks)
	m.inbox.postItem(inboxItem{call: func() { m.forwarder.setAbsent(ranks) }})
}

// Probe says whether the mesh should measure its network, for Report.Loss.
func (m *Mesh) Probe(wanted bool) {
	if m.probing.Swap(wanted) || wanted {
		m.inbox.postItem(inboxItem{call: func() { m.prober.ask(wanted) }})
	}
}

// Ready waits until there has been a route to every neighbour at once.
func (m *Mesh) Ready(ctx context.Context) error {
	select {
	case <-m.status.ready:
		return nil
	case <-m.done:
		return m.err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// Wait returns why the mesh ended: its context's cause, ErrSuperseded, an
// identity.Refusal or a *NotDirectError. By then all of its sockets are closed.
func (m *Mesh) Wait() error {
	<-m.done
	return m.err
}

// Routes returns which neighbours are out of reach or behind a stuck link, as the loop last saw it.
func (m *Mesh) Routes() route.Report {
	routes := *m.status.routes.Load()
	routes.Stuck = *m.status.stuck.Load()
	if probes := m.status.probes.Load(); probes != nil {
		routes.Loss, routes.RelayLoss = probes.loss, probes.relayLoss
	}
	routes.Arrived, routes.Wasted = m.status.arrivals.arrived.Load(), m.status.arrivals.wasted.Load()
	routes.NoRendezvous = !m.client.HearsServer()
	return routes
}

// Carried returns Arrived, and the bytes that it has given to its sockets.
func (m *Mesh) Carried() [2]int64 { return [2]int64{m.Arrived(), m.status.arrivals.left.Load()} }

// Arrived returns the bytes of frames with data that have come, for this rank or for others.
func (m *Mesh) Arrived() int64 { return m.status.arrivals.arrived.Load() }

// Stats returns the figures so far.
func (m *Mesh) Stats() Stats {
	stats := m.status.stats()
	stats.RendezvousMessages = m.client.Messages()
	return stats
}
