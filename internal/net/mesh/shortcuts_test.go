package mesh

import (
	"io"
	"net"
	"net/netip"
	"testing"
	"time"

	"lockstep/internal/net/descriptors"
	"lockstep/internal/net/punch"
	"lockstep/internal/net/rendezvous"
	"lockstep/internal/net/route"
	"lockstep/internal/proto/identity"
	it "lockstep/internal/proto/identity/identitytest"
	"lockstep/internal/proto/wire"
)

// wantShortcut does to a rank what a call or a reply would, but sends nothing.
func wantShortcut(from, to *rank) {
	askLoop(from.inbox, func() *link { return from.forwarder.shortcut(&routedFrame{Frame: request(from, to)}) }, nil)
}

func TestCallsTakeAShortcutAndTheGridWhenThatBreaks(t *testing.T) {
	t.Parallel()
	j := newJob(t, 9)
	j.grid, j.shortcuts = true, true
	j.startAll()
	from, to := j.ranks[0], j.ranks[8]
	call := routedFrame{Frame: request(from, to)}
	call.Payload = make([]byte, 100)
	shortcut := func() *link { return from.forwarder.shortcut(&call) }
	wantShortcut(to, from)
	for deadline := time.Now().Add(it.Timeout); askLoop(from.inbox, shortcut, nil) == nil; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("no shortcut has come")
		}
	}
	send := func(f wire.Frame, direct, forwarded int64) {
		t.Helper()
		from.Send([]wire.Frame{f})
		it.Await(t, to.frames)
		if s := to.Stats(); s.Direct != direct || s.Forwarded != forwarded {
			t.Errorf("%d bytes came directly and %d were forwarded, not %d and %d", s.Direct, s.Forwarded, direct, forwarded)
		}
	}
	send(call.Frame, 100, 0)
	send(data(from.Peer, to.Peer, 0, 7), 100, 7)

	from.inbox.postItem(inboxItem{call: func() { from.forwarder.links.close(shortcut(), errStalled) }})
	if here, there := it.Await(t, from.lost), it.Await(t, to.lost); here != to.Rank || there != from.Rank {
		t.Errorf("losses were reported with ranks %d and %d", here, there)
	}
	send(call.Frame, 100, 107)
	if routes := from.Routes(); len(routes.Unreachable)+len(routes.Stuck) > 0 {
		t.Errorf("the shortcut is missed: %+v", routes)
	}
}

func TestShortcutsWaitUntilTheGridIsComplete(t *testing.T) {
	t.Parallel()
	j := newJob(t, 9)
	j.grid, j.shortcuts = true, true
	j.addRendezvous(it.AnyPort)
	const late = 2 // a neighbour of ranks 0 and 8
	for r := range wire.Rank(len(j.ranks)) {
		if r != late {
			j.start(r, 1)
		}
	}
	from, call := j.ranks[0], routedFrame{Frame: request(j.ranks[0], j.ranks[8])}
	wantShortcut(j.ranks[8], from)
	hasShortcut := func() bool {
		return askLoop(from.inbox, func() *link { return from.forwarder.shortcut(&call) }, nil) != nil
	}
	if time.Sleep(4 * checkInterval); hasShortcut() {
		t.Error("a shortcut was punched while a neighbour had no link")
	}
	j.start(late, 1)
	for deadline := time.Now().Add(it.Timeout); !hasShortcut(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("no shortcut has come")
		}
	}
}

// hybridNode returns rank 0 of a complete grid, whose loop does not run. All others are registered at a port that never answers a handshake.
func hybridNode(t *testing.T) (n *node, register func(p *peer)) {
	const ranks = 36
	mute := it.Must(net.Listen("tcp", it.AnyPort))
	t.Cleanup(func() { _ = mute.Close() })
	config := Config{Credential: it.New().WithRanks(ranks).Worker(testJob, 0, 1), Ranks: ranks, Grid: true, Shortcuts: true}
	n = it.Must(newNode(config, new(rendezvous.Client)))
	t.Cleanup(n.shutDown)
	register = func(p *peer) {
		address := punch.Address{Public: netip.MustParseAddrPort(mute.Addr().String()), NAT: punch.NAT{Mapping: punch.Cone}}
		address.Private = netip.AddrPortFrom(address.Public.Addr(), uint16(1+p.version))
		if p == n.roster.self {
			address.Public = netip.MustParseAddrPort("127.0.0.2:1")
		}
		n.onEntry(rendezvous.Entry{Peer: wire.Peer{Rank: p.Rank, Incarnation: 1}, Version: p.version + 1, Address: address})
	}
	register(n.roster.self)
	n.routes.wasComplete, n.dialer.gate.reach = true, ranks
	return n, register
}

func TestAShortcutThatIsSlowToComeIsGivenUpForGood(t *testing.T) {
	n, register := hybridNode(t)
	p := n.roster.peers[7]
	dialsFor := func() (took time.Duration) {
		register(p)
		for range 100 {
			n.dialer.advanceShortcut(p)
			n.now, took = n.now+checkInterval, took+checkInterval*time.Duration(len(n.links.sockets))
		}
		return took
	}
	if first, afterAMove := dialsFor(), dialsFor(); first == 0 || first > (shortcutSeconds+1)*time.Second || afterAMove > 0 {
		t.Errorf("it is dialled for %v, and at a new address for %v", first, afterAMove)
	}
}

func TestShortcutsArePunchedOnlyWhileTheLinkIsFull(t *testing.T) {
	const rate = 1e6
	n, register := hybridNode(t)
	g, p := n.dialer.gate, n.roster.peers[16]
	var stored [2]int64
	g.reach, g.rate, n.config.OtherBytes = 0, rate, func() [2]int64 { return stored }
	// dialled has the link carry some shares of its rate for a second, and returns how many shortcuts are being dialled.
	dialled := func(coming, going float64) int {
		for range time.Second / lookGap {
			n.now += lookGap
			stored[0], stored[1] = stored[0]+int64(coming*rate*lookGap.Seconds()), stored[1]+int64(going*rate*lookGap.Seconds())
			if n.now >= g.timer.due {
				g.timer.due = never
				g.timer.run()
			}
			n.schedule.forEachDue([]*peer{p}, n.dialer.advanceShortcut)
		}
		return len(n.links.sockets)
	}
	register(p)
	if sockets := dialled(1, 1); sockets > 0 {
		t.Errorf("%d are dialled although there is no call", sockets)
	}
	n.forwarder.shortcut(&routedFrame{Frame: wire.Frame{Kind: wire.Request, To: p.Peer}})
	if sockets := dialled(0.6, 0.6); sockets > 0 {
		t.Errorf("%d are dialled although the link has room", sockets)
	}
	if sockets := dialled(0, 0.9); sockets != 1 {
		t.Errorf("%d are dialled on a full uplink", sockets)
	}
}

func TestPunchingPausesWhenTheRowsStop(t *testing.T) {
	c, r := new(clock), newRoster(&identity.Credential{}, route.NewTopology(1000, true))
	var carried int64
	g := &shortcutGate{clock: c, roster: r, routes: &routeTable{wasComplete: true}, timer: newTimer(nil), rate: 1000}
	g.carried = func() [2]int64 { return [2]int64{carried} }
	widens := func(looks int, bytes int64) bool {
		reach := g.reach
		for range looks {
			c.now, carried = c.now+lookGap, carried+bytes
			g.look()
		}
		return g.reach > reach
	}
	full := int64(g.rate * lookGap.Seconds())
	if !widens(2*fullLooks, full) {
		t.Error("it does not begin")
	}
	if widens(1, 0); widens(100, 0) || widens(1, full) {
		t.Error("it goes on while no rows move")
	}
	if !widens(fullLooks, full) {
		t.Error("it does not go on when they move again")
	}
}

func TestNoShortcutIsUsedOnceManyLinksHaveDiedInSilence(t *testing.T) {
	n, register := hybridNode(t)
	shortcuts := n.roster.all[len(n.roster.neighbours):]
	for _, p := range shortcuts {
		register(p)
		n.routes.setDirect(p, &link{peer: p, state: established})
	}
	call := routedFrame{Frame: wire.Frame{Kind: wire.Request, To: shortcuts[0].Peer}}
	for i, p := range shortcuts[1 : 1+2*leastSilent] {
		if n.forwarder.shortcut(&call) == nil {
			t.Fatalf("shortcuts are shunned after %d have ended", i)
		}
		n.onClosed(n.routes.direct(p), true, [...]error{io.EOF, errStalled}[i%2])
	}
	if n.forwarder.shortcut(&call) != nil {
		t.Error("a call takes a shortcut that is likely to be dead")
	}
}

func TestBothEndsChooseTheSameShortcutsAndLeaveDescriptorsForTheStore(t *testing.T) {
	for _, ranks := range []int{500, 1000, 4000} {
		rosterOf := func(rank wire.Rank) *roster {
			r := newRoster(&identity.Credential{Name: identity.Name{Peer: wire.Peer{Rank: rank}}}, route.NewTopology(ranks, true))
			r.addShortcuts(descriptors.ForShortcuts(2 * int(r.Columns)))
			return r
		}
		last := rosterOf(wire.Rank(ranks - 1))
		if links := len(last.all); descriptors.ForStore(links) < 64 || links < min(ranks-1, 800) {
			t.Errorf("one of %d ranks has %d links", ranks, links)
		}
		for rank := range last.self.Rank {
			if (last.peers[rank] == nil) != (rosterOf(rank).peers[last.self.Rank] == nil) {
				t.Fatalf("of %d ranks, the last and %d disagree", ranks, rank)
			}
		}
	}
}

func TestShortcutsDoNotChangeHowTheGridsLinksAreKeptAlive(t *testing.T) {
	for _, ranks := range []int{144, 1000} {
		r := newRoster(&identity.Credential{}, route.NewTopology(ranks, true))
		grid := newMonitor(nil, r, nil, nil).keepAlive
		r.addShortcuts(descriptors.ForShortcuts(2 * int(r.Columns)))
		if hybrid := newMonitor(nil, r, nil, nil).keepAlive; *hybrid != *grid {
			t.Errorf("on %d ranks it is %+v, and on the grid %+v", ranks, *hybrid, *grid)
		}
	}
}
