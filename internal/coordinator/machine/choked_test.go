package machine

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"lockstep/internal/joblog"
	"lockstep/internal/proto/control"
	"lockstep/internal/proto/wire"
	"lockstep/store"
)

const soundRate = 1e6

// swarm is a job whose ranks are spread in turn over ten gateways.
type swarm struct {
	harness
	moved []int64
	// noRoute has the neighbours that some ranks cannot reach.
	noRoute map[int]wire.Rank
	// unheard are the ranks whose heartbeats do not arrive.
	unheard []wire.Rank
}

const swarmGateways = 10

func newSwarm(t *testing.T, perGateway int) swarm {
	t.Helper()
	s := newEmptySwarm(t, perGateway)
	for r := range wire.Rank(len(s.ranks)) {
		s.come(r)
	}
	return s
}

func newEmptySwarm(t *testing.T, perGateway int) swarm {
	t.Helper()
	ranks := swarmGateways * perGateway
	s := swarm{harness: newEmptyHarness(t, ranks).needing(1), moved: make([]int64, ranks)}
	s.config.Lifetime, s.config.NewDealer = time.Hour, func(*joblog.Plan, bool) Dealer { return nil }
	return s
}

func (s swarm) come(r wire.Rank) {
	s.Hello(Conn(r+1), helloOf(r, s.ranks[r].ticket), Caller{Key: fmt.Append(nil, r), Address: netip.AddrFrom4([4]byte{10, 0, 0, byte(r % swarmGateways)})})
}

// A load says what a rank moves in a second, and whether it waits for the store meanwhile.
type load func(rank int) (rate float64, waits bool)

// firstAt is the load of workers that all wait, and behind the first few gateways get a share of the others' rate.
func firstAt(gateways int, share float64) load {
	return func(rank int) (float64, bool) {
		if rank%swarmGateways < gateways {
			return share * soundRate, true
		}
		return soundRate, true
	}
}

func idling(int) (float64, bool) { return 0, false }

// run returns the ranks that the last worker has been told are missing after some time.
func (s swarm) run(d time.Duration, l load) (missing []wire.Rank) {
	for end := s.now + d; s.now < end; s.Tick() {
		s.SetClock(s.now + TickInterval)
		for r := range s.moved {
			rate, waits := l(r)
			s.moved[r] += int64(rate * TickInterval.Seconds())
			heartbeat := &control.Heartbeat{Registered: true, Brief: true, StoreBytes: s.moved[r], Store: store.Contact{Waits: waits}}
			if other, ok := s.noRoute[r]; ok {
				heartbeat.Routes.Unreachable = []wire.Peer{{Rank: other, Incarnation: s.ranks[other].incarnation}}
			}
			if !slices.Contains(s.unheard, wire.Rank(r)) {
				s.Message(Conn(r+1), control.Up{Heartbeat: heartbeat})
			}
		}
	}
	for r := range wire.Rank(len(s.ranks)) {
		if s.ranks[len(s.ranks)-1].toldMissing.Has(r) {
			missing = append(missing, r)
		}
	}
	return missing
}

var behindFirstGateway = []wire.Rank{0, 10, 20, 30, 40, 50}

func TestTheRanksOfAChokedGatewayAreMissingUntilItRecovers(t *testing.T) {
	s := newSwarm(t, 6)
	if missing := s.run(chokedAfter-TickInterval, firstAt(1, 0.1)); missing != nil {
		t.Fatalf("%v are missing at once", missing)
	}
	if missing := s.run(time.Second, firstAt(1, 0.1)); !slices.Equal(missing, behindFirstGateway) || !slices.Equal(s.absentRanks(), missing) {
		t.Fatalf("%v are missing, and the next plan does without %v", missing, s.absentRanks())
	}
	if missing := s.run(10*time.Second, firstAt(1, 0.4)); !slices.Equal(missing, behindFirstGateway) {
		t.Fatalf("%v are missing when it is a little better", missing)
	}
	if missing := s.run(time.Second, firstAt(0, 0)); missing != nil {
		t.Fatalf("%v are missing after its recovery", missing)
	}
}

func TestAChokedGatewayWithoutWorkIsTriedAgainOnlyInALaterRound(t *testing.T) {
	s := newSwarm(t, 6)
	s.run(3*time.Second, firstAt(1, 0.1))
	lastOneHasTheLink := func(rank int) (float64, bool) {
		if rank == 0 {
			return 6 * 0.1 * soundRate, true
		}
		return 0, false
	}
	if missing := s.run(2*chokedMemory, lastOneHasTheLink); !slices.Equal(missing, behindFirstGateway) {
		t.Fatalf("%v are missing", missing)
	}
	s.finish(s.connected()...)
	s.save()
	s.needing(1)
	if missing := s.run(time.Second, idling); missing != nil {
		t.Fatalf("%v are missing in the next round", missing)
	}
}

// finishAllBut finishes the ranks behind all gateways but the first few.
func (s swarm) finishAllBut(gateways int) {
	for r := range s.ranks {
		if r%swarmGateways >= gateways {
			s.finish(Conn(r + 1))
		}
	}
}

func TestARoundIsSavedWithoutChokedWorkersOnceAllOthersHaveFinished(t *testing.T) {
	s := newSwarm(t, 6)
	s.run(3*time.Second, firstAt(1, 0.1))
	s.finishAllBut(2)
	if s.run(5*time.Second, firstAt(1, 0.1)); s.held != len(s.ranks) {
		t.Fatal("workers were dismissed while sound ones had yet to finish")
	}
	s.finishAllBut(1)
	s.finish(1)
	s.Actions = nil
	s.run(chokedGrace+2*TickInterval, firstAt(1, 0.1))
	s.expect("evicted 10, evicted 20, evicted 30, evicted 40, evicted 50, Plan")
	if s.saving.Checkpoints[0].Closed || !s.saving.Checkpoints[10].Closed || s.setbacks.hadDeath {
		t.Errorf("the save is %+v", s.saving)
	}
	s.save()
	if s.run(successorGrace, idling); s.ranks[10].launches != 1 {
		t.Error("a closed rank is to have no worker again")
	}
}

func TestASuccessorBehindAChokedGatewayIsMissingFromTheStart(t *testing.T) {
	s := newSwarm(t, 6)
	s.run(3*time.Second, firstAt(1, 0.1))
	for _, r := range behindFirstGateway {
		s.Closed(Conn(r+1), true)
	}
	s.run(time.Second, firstAt(1, 0))
	if s.come(10); !s.ranks[10].active() || !s.ranks[10].isMissing() {
		t.Errorf("its rank is %+v", s.ranks[10])
	}
}

func TestFirstWorkersThatMayBeStuckBehindAChokedGatewayAreNotWaitedFor(t *testing.T) {
	s := newEmptySwarm(t, 12)
	for r := range wire.Rank(len(s.ranks)) {
		if s.Launched(r, nil); r < 100 || r%swarmGateways > 0 {
			s.come(r)
		}
	}
	if missing := s.run(chokedAfter/2-TickInterval, firstAt(1, 0.1)); missing != nil {
		t.Fatalf("%v are missing at once", missing)
	}
	s.come(100)
	if missing := s.run(control.HeartbeatInterval, firstAt(1, 0.1)); len(missing) != 12 {
		t.Errorf("only %v are missing", missing)
	}
}

func TestALargeCrowdIsFoundSoonerTheLessItMoves(t *testing.T) {
	for share, after := range map[float64]time.Duration{0.1: chokedAfter / 2, 0.2: chokedAfter} {
		s := newSwarm(t, 12)
		if missing := s.run(after-TickInterval, firstAt(1, share)); missing != nil {
			t.Errorf("at %v of the usual rate, %v are missing too soon", share, missing)
		}
		if missing := s.run(control.HeartbeatInterval, firstAt(1, share)); len(missing) != 12 {
			t.Errorf("at %v of the usual rate, only %v are missing", share, missing)
		}
	}
}

func TestWorkersThatHaveYetToBeHeardDoNotPutTheVerdictOff(t *testing.T) {
	s := newSwarm(t, 6)
	s.unheard = behindFirstGateway[2:]
	if missing := s.run(chokedAfter+control.HeartbeatInterval, firstAt(1, 0.1)); !slices.Equal(missing, behindFirstGateway) {
		t.Errorf("%v are missing", missing)
	}
}

func TestAWorkerThatMayBeLeftBehindIsNotReplacedForItsRoutes(t *testing.T) {
	for _, deals := range []bool{true, false} {
		s := newSwarm(t, 6)
		if !deals {
			s.config.NewDealer = nil
		}
		s.run(3*time.Second, firstAt(1, 0.1))
		s.noRoute = map[int]wire.Rank{0: 1, 1: 0}
		if s.run(20*time.Second, firstAt(1, 0.1)); (s.held == len(s.ranks)) != deals {
			t.Errorf("with a dealer: %v; %d ranks have a worker", deals, s.held)
		}
	}
}

func TestACommittedJobDoesNotWaitForChokedWorkersToLeave(t *testing.T) {
	s := newSwarm(t, 6)
	s.run(3*time.Second, firstAt(1, 0.1))
	s.finishAllBut(0)
	s.Planned(&joblog.Plan{Commit: true})
	s.Appended(s.Actions[len(s.Actions)-1].(Append).Entry)
	if s.Connected() != len(s.ranks)-len(behindFirstGateway) {
		t.Errorf("it waits for %d", s.Connected())
	}
}

func TestChokedWorkersAreWaitedFor(t *testing.T) {
	for name, c := range map[string]struct {
		perGateway int
		prepare    func(swarm)
	}{
		"if they are few":             {crowd - 1, func(swarm) {}},
		"if the round needs them":     {6, func(s swarm) { s.needing(55) }},
		"if a loss would redo it":     {6, func(s swarm) { s.config.Recovery = RedoRound }},
		"if nobody deals their work":  {6, func(s swarm) { s.config.NewDealer = nil }},
		"if their calls have effects": {6, func(s swarm) { s.onServing() }},
	} {
		s := newSwarm(t, c.perGateway)
		c.prepare(s)
		s.finishAllBut(1)
		if missing := s.run(10*time.Second, firstAt(1, 0.1)); missing == nil || s.held != len(s.ranks) {
			t.Errorf("%s: %v are missing, and %d ranks have a worker", name, missing, s.held)
		}
	}
}

func TestAGatewayIsNotChoked(t *testing.T) {
	for name, c := range map[string]struct {
		load     load
		linkRate int64
		least    int
	}{
		"at a third of the others' rate":  {firstAt(1, 0.33), 0, 1},
		"among many that are as slow":     {firstAt(3, 0.1), 0, 1},
		"beside others that have a burst": {firstAt(1, 0.1), 0.1 * soundRate, 1},
		"in a round that needs all ranks": {firstAt(1, 0.1), 0, 0},
		"while most of its workers want nothing": {func(rank int) (float64, bool) {
			rate, _ := firstAt(1, 0.1)(rank)
			return rate, rank%swarmGateways > 0 || rank < 2*swarmGateways
		}, 0, 1},
	} {
		s := newSwarm(t, 6)
		s.needing(c.least).config.LinkRate = c.linkRate
		for range 40 {
			if missing := s.run(control.HeartbeatInterval, c.load); missing != nil {
				t.Fatalf("%s, %v are missing", name, missing)
			}
		}
	}
}

func TestWorkersThatMostlyComputeAreNotChoked(t *testing.T) {
	s := newSwarm(t, 6)
	computing := func(rank int) (float64, bool) {
		rate, _ := firstAt(1, 0.1)(rank)
		return rate, rank%swarmGateways > 0
	}
	for range 20 {
		if missing := append(s.run(time.Second, computing), s.run(time.Second/2, firstAt(1, 0.1))...); missing != nil {
			t.Fatalf("%v are missing", missing)
		}
	}
}

func TestOneWorkerAloneMustBeSlowForLonger(t *testing.T) {
	s := newSwarm(t, 1)
	if missing := s.run(chokedWorkerTime-TickInterval, firstAt(1, 0)); missing != nil {
		t.Fatalf("%v are missing after what may be one stall", missing)
	}
	if missing := s.run(time.Second, firstAt(1, 0)); !slices.Equal(missing, []wire.Rank{0}) {
		t.Fatalf("%v are missing", missing)
	}
}
