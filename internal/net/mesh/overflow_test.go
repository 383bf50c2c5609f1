package mesh

import (
	"net/netip"
	"testing"
	"time"

	"lockstep/internal/net/punch"
	"lockstep/internal/net/rendezvous"
	it "lockstep/internal/proto/identity/identitytest"
	"lockstep/internal/proto/wire"
)

// storingNode returns rank 0 of three, whose loop does not run. All are registered behind cones.
func storingNode(t *testing.T, roundTrip time.Duration) *node {
	const ranks = 3
	store := &Store{RoundTrip: roundTrip, Using: func([]bool) {}}
	n := it.Must(newNode(Config{Credential: it.New().WithRanks(ranks).Worker(testJob, 0, 1), Ranks: ranks, Store: store}, new(rendezvous.Client)))
	t.Cleanup(n.shutDown)
	for r := range wire.Rank(ranks) {
		address := punch.Address{Public: netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 1, byte(r)}), 1), NAT: punch.NAT{Mapping: punch.Cone}}
		n.onEntry(rendezvous.Entry{Peer: wire.Peer{Rank: r, Incarnation: 1}, Version: 1, Address: address})
	}
	return n
}

func TestALateRouteIsWaitedForAsLongAsTheStoreWouldTake(t *testing.T) {
	for _, stalled := range []bool{false, true} {
		strandedAt := func(roundTrip time.Duration) time.Duration {
			n := storingNode(t, roundTrip)
			p := n.roster.neighbour(1)
			for n.dialer.effort(p).stalled = stalled; !n.routes.isStranded(p); n.now += checkInterval {
				n.overflow.review()
				if report := n.routes.Report(n.now, n.ladder.timeout); len(report.Unreachable) > 0 || n.now > time.Hour {
					t.Fatalf("after %v it has not turned to the store, and reports %v", n.now, report.Unreachable)
				}
			}
			return n.now
		}
		if few, many := strandedAt(0), strandedAt(20*time.Second); many-few != 10*time.Second {
			t.Errorf("stalled=%t: it turns to a quick store after %v, and to a slow one after %v", stalled, few, many)
		}
	}
}

func TestWhereConesAreFewFramesDoNotWaitForPortsToBeGuessed(t *testing.T) {
	for symmetric, want := range map[int]bool{2: false, 18: true} {
		const ranks = 20
		store := &Store{RoundTrip: time.Second, Using: func([]bool) {}}
		n := it.Must(newNode(Config{Credential: it.New().WithRanks(ranks).Worker(testJob, 0, 1), Ranks: ranks, Store: store}, new(rendezvous.Client)))
		t.Cleanup(n.shutDown)
		for r := range wire.Rank(ranks) {
			address := punch.Address{Public: netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 1, byte(r)}), 1), NAT: punch.NAT{Mapping: punch.Cone}}
			if int(r) >= ranks-symmetric {
				address.NAT.Mapping = punch.Symmetric
			}
			n.onEntry(rendezvous.Entry{Peer: wire.Peer{Rank: r, Incarnation: 1}, Version: 1, Address: address})
		}
		n.overflow.weigh(false)
		takes := func(to wire.Rank) bool {
			return n.overflow.takes(n.roster.neighbour(to), &routedFrame{Frame: wire.Frame{Kind: wire.Request}})
		}
		if takes(ranks-1) != want || takes(1) {
			t.Errorf("with %d symmetric, the store takes frames for one of those: %t, and for a cone: %t", symmetric, takes(ranks-1), takes(1))
		}
	}
}

func TestARouteThatCarriesOnlyGrantsIsGivenUpIfItNeverAnswers(t *testing.T) {
	// leftAfter returns when frames of some kinds, sent in turn, first go through the store.
	leftAfter := func(answers bool, kinds ...wire.Kind) time.Duration {
		n := storingNode(t, time.Second)
		p, o := n.roster.neighbour(1), n.overflow
		n.routes.setMultiHop(p, &link{peer: n.roster.neighbour(2)})
		o.lost, o.send = func(*peer) {}, func(routedFrame) {}
		for ; n.now < time.Minute; n.now += checkInterval {
			if o.takes(p, &routedFrame{Frame: wire.Frame{Kind: kinds[min(int(n.now/(2*signalGap)), len(kinds)-1)]}}) {
				break
			}
			if o.time(p); answers {
				o.onTiming(&wire.Frame{Kind: wire.Timing, Flags: wire.Fin, From: p.Peer})
			}
		}
		return n.now
	}
	for _, kind := range []wire.Kind{wire.Grant, wire.Offer, wire.Query} {
		if after := leftAfter(false, kind); after < deadAfter || after > 2*deadAfter {
			t.Errorf("frames of kind %d left a dead route after %v", kind, after)
		}
		if after := leftAfter(true, kind); after < time.Minute {
			t.Errorf("frames of kind %d left a sound route after %v", kind, after)
		}
	}
	if after := leftAfter(false, wire.Grant, wire.Data); after >= deadAfter {
		t.Errorf("data waited until %v behind the timing of a grant", after)
	}
}
