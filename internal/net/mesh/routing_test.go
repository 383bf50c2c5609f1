package mesh

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"testing"

	"lockstep/internal/net/punch"
	"lockstep/internal/net/relay"
	"lockstep/internal/net/rendezvous"
	"lockstep/internal/net/socket"
	it "lockstep/internal/proto/identity/identitytest"
	"lockstep/internal/proto/wire"
)

// pairList has pairs of ranks, in either order.
type pairList [][2]wire.Rank

func (l pairList) has(a, b wire.Rank) bool {
	return slices.Contains(l, [2]wire.Rank{a, b}) || slices.Contains(l, [2]wire.Rank{b, a})
}

func (j *job) addRendezvousAndRelay() {
	relayAddress, _ := it.Serve(j.t, it.Must(relay.New(j.Authority)).Serve, it.AnyPort)
	options := rendezvous.Options{Relays: []netip.AddrPort{netip.MustParseAddrPort(relayAddress)}}
	address, _ := it.Serve(j.t, it.Must(rendezvous.New(j.Authority, options)).Serve, it.AnyPort, it.AnyPort)
	j.rendezvous = append(j.rendezvous, address)
}

// startLinking starts every rank, and gives those that are not to have a link wrong addresses of each other.
func (j *job) startLinking(linked func(a, b wire.Rank) bool) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	j.t.Cleanup(func() { cancel(); running.Wait() })
	for r := range wire.Rank(len(j.ranks)) {
		credential := j.Worker(testJob, r, 1)
		k := &rank{Peer: credential.Name.Peer, frames: make(chan wire.Frame, 4096)}
		client := &rendezvous.Client{Credential: credential, Servers: j.rendezvous}
		loop := it.Must(newLoop(Config{
			Credential: credential, Ranks: len(j.ranks), Grid: j.grid,
			Deliver: func(f wire.Frame) { k.frames <- f }, Lost: func(wire.Rank) {},
		}, client))
		k.Mesh = &Mesh{client: client, inbox: loop.inbox, status: loop.node.status}
		client.Port = loop.node.port.current.number
		client.Tell = func(news rendezvous.News) {
			for _, entries := range [][]rendezvous.Entry{news.Entries, news.Callers} {
				for i, e := range entries {
					if e.Peer.Rank != r && !linked(r, e.Peer.Rank) {
						entries[i].Address.Public = netip.MustParseAddrPort("127.0.0.1:1")
					}
				}
			}
			loop.inbox.post(func(in *mail) { in.news = append(in.news, news) })
		}
		running.Go(func() { client.Run(ctx) })
		running.Go(func() { loop.run(ctx) })
		j.ranks[r] = k
	}
	linking, giveUp := context.WithTimeout(ctx, it.Timeout)
	defer giveUp()
	for _, k := range j.ranks {
		if k.Ready(linking) != nil {
			j.t.Fatalf("%v lacks routes: %+v", k.Peer, k.Routes())
		}
	}
}

func TestAForwarderKeepsToTheSendersCorner(t *testing.T) {
	t.Parallel()
	//  0  1  2  3  4
	//  5  6  7  8  9
	// 10 11 12 13 14
	// 15 16 17 18 19
	// 20
	// From 20 to 1, the corner is 0. By 5's own corner, 6, it would be seven links.
	unlinked := pairList{{20, 0}, {20, 10}, {20, 15}, {5, 6}, {5, 8}, {5, 9}, {6, 7}, {6, 9}, {6, 1}, {6, 16}, {11, 1}}
	j := newJob(t, 21)
	j.grid = true
	j.addRendezvousAndRelay()
	j.startLinking(func(a, b wire.Rank) bool { return !unlinked.has(a, b) })
	j.allToAll(100)
}

func TestEveryFrameArrivesWhicheverPairsCanPunch(t *testing.T) {
	t.Parallel()
	var jobs sync.WaitGroup // They mostly wait, so all run at once.
	try := func(name string, ranks int, grid bool, links pairList) {
		jobs.Go(func() {
			t.Run(name, func(t *testing.T) {
				j := newJob(t, ranks)
				j.grid = grid
				j.addRendezvousAndRelay()
				j.startLinking(links.has)
				j.allToAll(100)
			})
		})
	}
	// In these, one end of some pair finds a route through two workers, and the other end none.
	try("one way/0", 8, false, pairList{{3, 0}, {3, 2}, {4, 1}, {4, 3}, {5, 1}, {5, 3}, {6, 1}, {7, 3}, {7, 5}})
	try("one way/1", 8, false, pairList{{4, 0}, {4, 1}, {4, 3}, {5, 2}, {6, 3}, {6, 5}, {7, 0}, {7, 2}, {7, 6}})
	try("one way/2", 8, false, pairList{{2, 0}, {3, 0}, {4, 3}, {5, 1}, {5, 2}, {6, 0}, {6, 3}, {6, 4}, {6, 5}, {7, 2}})
	for seed := range uint64(12) {
		random, grid := rand.New(rand.NewPCG(seed, 0)), seed%2 == 1
		ranks, share := 5+random.IntN(6), 0.2+0.5*random.Float64()
		if grid {
			ranks = 17 + random.IntN(15)
		}
		var links pairList
		for a := range wire.Rank(ranks) {
			for b := range a {
				if random.Float64() < share {
					links = append(links, [2]wire.Rank{a, b})
				}
			}
		}
		try(fmt.Sprint("seed ", seed), ranks, grid, links)
	}
	jobs.Wait()
}

// idleNode returns rank 0 of three, whose loop does not run.
func idleNode(t *testing.T) *node {
	n := it.Must(newNode(Config{Credential: it.New().Worker(testJob, 0, 1), Ranks: 3}, new(rendezvous.Client)))
	t.Cleanup(n.shutDown)
	for r := range wire.Rank(3) {
		n.fence(wire.Peer{Rank: r, Incarnation: 1})
	}
	return n
}

func TestALostLossFrameCausesNoOther(t *testing.T) {
	n := idleNode(t)
	sender, receiver := n.roster.peers[1], n.roster.peers[2]
	l := &link{socket: socket.None, peer: sender, state: established}
	n.routes.setDirect(sender, l)
	n.routes.setMultiHop(receiver, l)
	n.forwarder.route(routedFrame{Frame: data(sender.Peer, receiver.Peer, 0, 1), trail: maxHops})
	n.forwarder.route(routedFrame{Frame: wire.LossFrame{About: 1}.Frame().Addressed(testJob, sender.Peer, receiver.Peer), trail: maxHops})
	if reports := l.out.pending(); len(reports) != 1 || reports[0].Kind != wire.Loss {
		t.Errorf("%d frames were sent back, and not one report for the batch", len(reports))
	}
}

func TestALinkFromAReusedAddressOutlivesTheWorkerThatHadIt(t *testing.T) {
	// The address is now another rank's, or the replacement's.
	for _, caller := range []wire.Peer{{Rank: 2, Incarnation: 1}, {Rank: 1, Incarnation: 2}} {
		n := idleNode(t)
		address := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), n.port.current.number)
		l := it.Must(n.links.dial(0, address, 0)) // It stands for a connection that has been accepted.
		n.links.setState(l, handshaking)
		n.port.accepted = append(n.port.accepted, inbound{l, address})
		name := n.roster.credential.Name
		name.Peer, name.Version = caller, wire.Version
		if err := n.roster.check(l, name); err != nil {
			t.Fatal(err)
		}
		n.dialer.claimAccepted(n.roster.peers[1], punch.Plan{Target: address})
		n.onHandshake(l)
		n.fence(wire.Peer{Rank: 1, Incarnation: 2})
		if n.routes.direct(n.roster.peers[caller.Rank]) != l || n.links.sockets[l.socket] != l {
			t.Errorf("the link to %v is closed, or not its route", caller)
		}
	}
}
