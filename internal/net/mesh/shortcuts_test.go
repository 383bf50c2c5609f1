package mesh

import (
	"testing"
	"time"

	"lockstep/internal/net/descriptors"
	"lockstep/internal/net/route"
	"lockstep/internal/proto/identity"
	it "lockstep/internal/proto/identity/identitytest"
	"lockstep/internal/proto/wire"
)

func TestCallsTakeAShortcutAndTheGridWhenThatBreaks(t *testing.T) {
	t.Parallel()
	j := newJob(t, 9)
	j.grid, j.shortcuts = true, true
	j.startAll()
	from, to := j.ranks[0], j.ranks[8]
	call := routedFrame{Frame: request(from, to)}
	call.Payload = make([]byte, 100)
	shortcut := func() *link { return from.forwarder.shortcut(&call) }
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
