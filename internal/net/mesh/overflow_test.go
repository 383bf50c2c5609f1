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
