package lab_test

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"strings"
	"testing"
	"time"

	"lockstep/internal/lab"
	"lockstep/internal/lab/fault"
	"lockstep/internal/proto/identity"
	"lockstep/internal/proto/wire"
	"lockstep/internal/report/event"
)

var rank0 = []wire.Rank{0}

func TestAKillClosesConnectionsAndASilentOneDoesNot(t *testing.T) {
	t.Parallel()
	for _, role := range []identity.Role{identity.Worker, identity.Coordinator} {
		s := start(t, lab.Config{})
		relay := s.server(identity.Relay, 0)
		kill := func(how fault.Action) net.Conn {
			var victim *puppet
			if role == identity.Worker {
				victim = s.worker()
			} else {
				victim = s.server(role, 0).puppet
			}
			victim.do("dial " + relay.address.String())
			far := relay.accept()
			check(t, s.Inject(fault.Fault{Do: how, Role: role}))
			victim.awaitState("")
			return far
		}
		if err := hear(kill(fault.Kill), soon); !errors.Is(err, io.EOF) {
			t.Errorf("after a %s's kill its peer got %v", role, err)
		}
		far := kill(fault.KillSilently)
		silent(t, "writing to the silently dead", pass(far, far, never))
	}
}

func TestAnEventTriggersAFaultOnItsWriter(t *testing.T) {
	t.Parallel()
	s := start(t, lab.Config{Faults: fault.Schedule{Faults: []fault.Fault{
		{On: &fault.Trigger{Event: event.Shuffled, Round: new(wire.Round(2))}, Do: fault.Freeze, Self: true, For: fault.Duration(2 * time.Second)},
	}}})
	bystander, victim := s.worker(), s.worker()
	bystander.do(`say {"event":"shuffled","round":1}`)
	victim.do(`say {"event":"started","rank":5,"incarnation":9}`)
	_, err := victim.conn.Write([]byte(`say {"event":"shuffled","round":2}`))
	check(t, err)
	victim.awaitState("T")
	if e := s.await("freeze"); e.Rank != 5 || e.Incarnation != 9 || e.Round != 2 {
		t.Errorf("the fault was recorded as %+v", e)
	}
	s.await("wake")
	victim.awaitState("S")
}

func TestACutOffTakesOnlyWhatItNamesAndHeals(t *testing.T) {
	t.Parallel()
	s := start(t, lab.Config{})
	coordinator, a, b := s.server(identity.Coordinator, 0), s.worker(), s.worker()
	endA, endB, err := punch(a, b, a.register(coordinator), b.register(coordinator), soon)
	check(t, err)
	check(t, s.Inject(fault.Fault{Do: fault.CutOff, Ranks: rank0, From: []string{fault.Peers}, Direction: fault.In, For: fault.Duration(4 * time.Second)}))
	silent(t, "a peer's byte", pass(endB, endA, never))
	check(t, pass(endA, endB, soon))
	a.call(0, coordinator)
	s.await("heal")
	check(t, hear(endA, soon))

	check(t, s.Inject(fault.Fault{Do: fault.CutOff, Role: identity.Coordinator, Direction: fault.Out}))
	_, err = b.dial(0, coordinator.address, never, nil)
	silent(t, "a coordinator that cannot send", err)
}

func TestLossTakesSomePackets(t *testing.T) {
	t.Parallel()
	s := start(t, lab.Config{})
	relay, w := s.server(identity.Relay, 0), s.worker()
	check(t, s.Inject(fault.Fault{Do: fault.Lose, Loss: 0.5, Direction: fault.Out}))
	const tries = 40
	results, lost := make(chan error), 0
	for range tries {
		go func() {
			_, err := w.dial(0, relay.address, 900*time.Millisecond, nil) // before a second SYN
			results <- err
		}()
	}
	for range tries {
		if <-results != nil {
			lost++
		}
	}
	if lost == 0 || lost == tries {
		t.Errorf("%d of %d SYNs were lost", lost, tries)
	}
}

func TestASlowLinkIsSlowAndHeals(t *testing.T) {
	t.Parallel()
	s := start(t, lab.Config{})
	near, far := s.worker().call(0, s.server(identity.Relay, 0))
	check(t, s.Inject(fault.Fault{Do: fault.Slow, Rate: 1 << 20, For: fault.Duration(3 * time.Second)}))
	if took := pour(t, far, near, 1<<20); took < 800*time.Millisecond {
		t.Errorf("a second's worth took %s", took)
	}
	s.await("heal")
	pour(t, far, near, 32<<20) // more than a slow link would carry before pour gave up
}

func TestASlowLinkHasNoBurstUntilItHeals(t *testing.T) {
	t.Parallel()
	s := start(t, lab.Config{LinkRate: 1 << 20, LinkBurst: 64 << 20})
	near, far := s.worker().call(0, s.server(identity.Relay, 0))
	check(t, s.Inject(fault.Fault{Do: fault.Slow, Rate: 512 << 10, For: fault.Duration(3 * time.Second)}))
	if took := pour(t, far, near, 640<<10); took < 800*time.Millisecond {
		t.Errorf("a second's worth took %s", took)
	}
	s.await("heal")
	pour(t, far, near, 32<<20) // more than the cap would carry before pour gave up
}

func TestAWorkerCanLoseTheStoreAlone(t *testing.T) {
	t.Parallel()
	server, err := net.Listen("tcp4", "127.0.0.1:0")
	check(t, err)
	defer server.Close()
	s := start(t, lab.Config{Worker: lab.Command{Env: []string{"AWS_ENDPOINT_URL_S3=http://" + server.Addr().String()}}})
	victim, bystander := s.worker(), s.worker()
	store := netip.MustParseAddrPort(strings.TrimPrefix(victim.do("getenv AWS_ENDPOINT_URL_S3"), "http://"))
	check(t, s.Inject(fault.Fault{Do: fault.CutOff, Ranks: rank0, From: []string{fault.Store}}))
	_, err = victim.dial(0, store, never, nil)
	silent(t, "the store", err)
	victim.call(0, s.server(identity.Coordinator, 0))
	_, err = bystander.dial(0, store, soon, nil)
	check(t, err)
}

func TestAFlushKillsMappingsSilently(t *testing.T) {
	t.Parallel()
	s := start(t, lab.Config{})
	relay, a, b := s.server(identity.Relay, 0), s.worker(), s.worker()
	nearA, farA := a.call(0, relay)
	nearB, farB := b.call(0, relay)
	check(t, s.Inject(fault.Fault{Do: fault.Flush, Ranks: rank0}))
	silent(t, "a flushed mapping", pass(nearA, farA, never))
	check(t, pass(nearB, farB, soon))
	check(t, s.Inject(fault.Fault{Do: fault.Flush}))
	silent(t, "a flushed mapping", pass(farB, nearB, never))
	a.call(0, relay)
}

func TestABlackholeTakesItsShareOfPairs(t *testing.T) {
	t.Parallel()
	const workers, pairs = 10, 45
	for share, allowed := range map[float64][2]int{0.3: {5, 22}, 1: {pairs, pairs}} {
		s := start(t, lab.Config{Faults: fault.Schedule{Faults: []fault.Fault{{Do: fault.Blackhole, Share: share}}}})
		rendezvous, results, met := s.server(identity.Rendezvous, 0), make(chan error), map[*puppet]netip.AddrPort{}
		for range workers {
			a := s.worker()
			atA := a.register(rendezvous)
			for b, atB := range met {
				go func() {
					_, _, err := punch(a, b, atA, atB, 2*time.Second)
					results <- err
				}()
			}
			met[a] = atA
		}
		lost := 0
		for range pairs {
			if <-results != nil {
				lost++
			}
		}
		if lost < allowed[0] || lost > allowed[1] {
			t.Errorf("a share of %v took %d of %d pairs", share, lost, pairs)
		}
	}
}

func TestADeadWorkersAddressGoesToAnotherRank(t *testing.T) {
	t.Parallel()
	s := start(t, lab.Config{})
	rendezvous, other := s.server(identity.Rendezvous, 0), s.server(identity.Rendezvous, 1)
	dead, peer := s.worker(), s.worker()
	old, atPeer := dead.register(rendezvous), peer.register(rendezvous)
	_, stale, err := punch(dead, peer, old, atPeer, soon)
	check(t, err)
	check(t, s.Inject(fault.Fault{Do: fault.ReuseAddress, Ranks: rank0}))
	dead.awaitState("")
	check(t, s.Invoke(0, nil))
	if at := s.arrival().register(rendezvous); at.Addr() == old.Addr() {
		t.Errorf("the same rank got the address %s", at)
	}
	// The rendezvous here still holds its end of the dead worker's connection.
	successor := s.worker()
	if successor.register(other) != old || successor.register(s.server(identity.Relay, 0)) != old {
		t.Fatalf("the next rank did not get %s", old)
	}
	check(t, errors.Join(stale.(*net.TCPConn).SetLinger(0), stale.Close()))
	_, _, err = punch(successor, peer, old, atPeer, soon)
	check(t, err)
}

func TestAnInvocationIsDeliveredTwice(t *testing.T) {
	t.Parallel()
	s := start(t, lab.Config{Plain: true})
	first := s.worker()
	check(t, s.Inject(fault.Fault{Do: fault.Duplicate}))
	if second := s.arrival(); second.pid == first.pid || second.do("payload") != first.do("payload") {
		t.Error("the second delivery is not the same payload in a new worker")
	}
	if err := s.Inject(fault.Fault{Do: fault.CutOff}); err == nil {
		t.Error("a lab of plain processes claimed to cut one off")
	}
}
