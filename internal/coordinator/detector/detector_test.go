package detector

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/net/route"
	"lockstep/internal/proto/control"
	"lockstep/internal/proto/wire"
)

// job is a detector whose failed workers are replaced at once.
type job struct {
	*Detector
	t         *testing.T
	topology  route.Topology
	holders   []wire.Peer
	issued    wire.Incarnation
	loss      func(wire.Peer) float64 // nil if no probes are made
	relayLoss func(wire.Peer) float64
	relayDead bool
}

// report returns a worker's report of nothing but its probes.
func (j *job) report(from wire.Peer) (routes route.Report) {
	if j.loss != nil && j.WantsProbes() {
		routes.Loss, routes.RelayLoss = new(j.loss(from)), new(j.loss(from))
		if j.relayLoss != nil {
			routes.RelayLoss = new(j.relayLoss(from))
		}
		if j.relayDead || *routes.RelayLoss == 1 {
			routes.RelayLoss = nil
		}
	}
	return routes
}

func newJob(t *testing.T, ranks int, grid bool) *job {
	j := &job{Detector: New(ranks, 0), t: t, topology: route.NewTopology(ranks, grid), holders: make([]wire.Peer, ranks)}
	for r := range wire.Rank(ranks) {
		j.admit(r)
	}
	return j
}

func (j *job) admit(r wire.Rank) {
	j.issued++
	j.holders[r] = wire.Peer{Rank: r, Incarnation: j.issued}
	j.Watch(j.holders[r])
}

// expect lets time pass, in which each worker reports the neighbours that it has
// no route to, and checks which ranks lose their workers.
func (j *job) expect(d time.Duration, noRoute func(from, to wire.Peer) bool, want string) {
	j.t.Helper()
	var got []string
	for end := j.now + d; j.now < end; {
		j.SetClock(j.now + control.HeartbeatInterval)
		for _, from := range j.holders {
			routes := j.report(from)
			for _, to := range j.holders {
				if to != from && j.topology.Shared(from.Rank, to.Rank) != route.Apart && noRoute(from, to) {
					routes.Missing, routes.Unreachable = routes.Missing+1, append(routes.Unreachable, to)
				}
			}
			j.Heard(from.Rank)
			j.Routes(from.Rank, true, routes)
		}
		for _, f := range j.Judge().Failures {
			got = append(got, fmt.Sprint(f.Rank))
			j.admit(f.Rank)
		}
	}
	if strings.Join(got, " ") != want {
		j.t.Fatalf("the ranks replaced by %v are %v, not [%s]", j.now, got, want)
	}
}

func cutOff(victims ...wire.Peer) func(from, to wire.Peer) bool {
	return func(from, to wire.Peer) bool { return slices.Contains(victims, from) || slices.Contains(victims, to) }
}

func TestOnlyTheWorkersThatAreCutOffAreReplaced(t *testing.T) {
	j := newJob(t, 9, true)
	j.expect(time.Minute, cutOff(j.holders[6]), "6")
	j.expect(time.Minute, cutOff(j.holders[7], j.holders[8]), "7 8")
}

func TestAPairThatHealsWithinALeaseCostsNobody(t *testing.T) {
	j := newJob(t, 4, false)
	for range 10 {
		j.expect(minLease-control.HeartbeatInterval, cutOff(j.holders[1]), "")
		j.expect(control.HeartbeatInterval, cutOff(), "")
	}
}

func TestOfTwoEndsThatLookAlikeEachIsReplacedOnce(t *testing.T) {
	j := newJob(t, 2, false)
	j.expect(time.Minute, cutOff(j.holders[1]), "0 1")
}

func TestAHealthyWorkerBetweenTwoThatAreCutOffIsReplacedOnce(t *testing.T) {
	j := newJob(t, 3, true)
	j.expect(time.Minute, cutOff(j.holders[1], j.holders[2]), "0 1 2")
}

func TestAReplacementThatIsCutOffTooCostsNoNeighbour(t *testing.T) {
	j := newJob(t, 100, true)
	j.expect(4*time.Second, cutOff(j.holders[42]), "42")
	j.expect(time.Minute, cutOff(j.holders[42]), "42")
}

func TestARouteThatLeadsOneWayCostsTheEndThatHasNone(t *testing.T) {
	j := newJob(t, 8, false)
	lost := j.holders[5]
	oneWay := func(from, to wire.Peer) bool { return from == lost && to.Rank == 2 }
	j.expect(oneSidedLeases*minLease, oneWay, "")
	j.expect(time.Minute, oneWay, "5")
}

func TestLoadGivesABrokenPairLonger(t *testing.T) {
	j := newJob(t, 4, false)
	for range 5 {
		j.SetClock(j.now + control.HeartbeatInterval)
	}
	j.expect(7*time.Second, cutOff(j.holders[1]), "")
	j.expect(time.Minute, cutOff(j.holders[1]), "1")
}

func TestTheCoordinatorsOwnPauseIsNobodysSilence(t *testing.T) {
	j := newJob(t, 2, false)
	j.SetClock(time.Minute)
	if verdict := j.Judge(); verdict.Isolated || len(verdict.Failures) > 0 {
		t.Fatalf("the verdict is %+v", verdict)
	}
}

func TestReportsFromBeforeAWorkerWasAdoptedDoNotCountAgainstIt(t *testing.T) {
	j := newJob(t, 2, false)
	survivor := j.holders[1]
	j.Forget(survivor.Rank)
	j.expect(time.Minute, cutOff(survivor), "")
	j.Watch(survivor)
	if verdict := j.Judge(); len(verdict.Failures) > 0 {
		t.Fatalf("before its first heartbeat, the verdict is %+v", verdict)
	}
}

func TestAWorkerThatFrozeBeforeItRegisteredIsNotCalledCutOff(t *testing.T) {
	j := newJob(t, 4, false)
	for j.now < time.Minute {
		j.SetClock(j.now + control.HeartbeatInterval)
		for r := range wire.Rank(2) {
			j.Probed(2+r, j.now, 0) // Two are silent, which doubles their lease.
			j.Heard(r)
			j.Routes(r, true, route.Report{Missing: 1, Unreachable: j.holders[3:]})
		}
		for _, f := range j.Judge().Failures {
			if f.Reason != Frozen {
				t.Errorf("rank %d is replaced because %s", f.Rank, f.Reason)
			}
		}
	}
}

// firstFailure returns when a worker is first found failed, if each reports what routes gives it.
func (j *job) firstFailure(routes func(wire.Rank) (registered bool, _ route.Report)) time.Duration {
	for j.now < time.Hour && len(j.Judge().Failures) == 0 {
		j.SetClock(j.now + control.HeartbeatInterval)
		for _, p := range j.holders {
			registered, report := routes(p.Rank)
			j.Heard(p.Rank)
			j.Routes(p.Rank, registered, report)
		}
	}
	return j.now
}

func TestAWorkerThatHasNotRegisteredIsSparedWhileTheRendezvousIsDown(t *testing.T) {
	for _, outage := range []time.Duration{20 * time.Second, time.Hour} {
		j := newJob(t, 4, false)
		at := j.firstFailure(func(r wire.Rank) (bool, route.Report) {
			if r == 3 {
				return false, route.Report{}
			}
			return true, route.Report{Missing: 1, Unreachable: j.holders[3:], NoRendezvous: j.now < outage}
		})
		if least := min(outage+rejoinTime, longestOutage); at < least || at > least+2*minLease {
			t.Errorf("with an outage of %v, it is replaced after %v", outage, at)
		}
	}
}

func TestAWorkerIsSparedUntilItStopsGainingLinks(t *testing.T) {
	const linking = 100 * time.Second
	j := newJob(t, 200, false)
	at := j.firstFailure(func(r wire.Rank) (bool, route.Report) {
		if r == 0 {
			return true, route.Report{Missing: 199 - int(min(j.now, linking).Seconds())}
		}
		return true, route.Report{Missing: 1, Unreachable: j.holders[:1]}
	})
	if at < linking || at > linking+(oneSidedLeases+1)*minLease {
		t.Errorf("it is replaced after %v", at)
	}
}

func TestOfTwoWorkersTheOneThatIsCutOffFromTheRelayTooIsReplaced(t *testing.T) {
	j := newJob(t, 2, false)
	j.probing(lossOf(j.holders[1], 1, 0)).expect(time.Minute, cutOff(j.holders[1]), "1")
}

// lapse has some ranks' kernels leave the coordinator unanswered, each for its time, and returns the failures.
func (j *job) lapse(by ...time.Duration) (failed []Failure) {
	for began := j.now; j.now <= began+slices.Max(by); {
		j.SetClock(j.now + control.HeartbeatInterval)
		for r := range wire.Rank(len(j.holders)) {
			if silent := j.now - began; int(r) < len(by) && silent <= by[r] {
				j.Probed(r, silent, silent)
			} else {
				j.Heard(r)
			}
		}
		failed = append(failed, j.Judge().Failures...)
	}
	return failed
}

func TestAnswersThatWaitBehindDataCostNoWorker(t *testing.T) {
	const second = time.Second
	j := newJob(t, 4, false)
	if failed := j.lapse(3*second, 3*second, 4*second, 5*second); failed != nil {
		t.Errorf("the last to come back of four were replaced: %v", failed)
	}
	j.expect(time.Minute, cutOff(), "")
	if failed := j.lapse(5 * second); failed != nil {
		t.Errorf("one that had been so late before was replaced: %v", failed)
	}
	j.admit(0)
	j.expect(time.Minute, cutOff(), "")
	if failed := j.lapse(3 * second); !slices.Equal(failed, []Failure{{0, Gone}}) {
		t.Errorf("of a worker that was never late, the verdict is %v", failed)
	}
}

func TestAnOutageDoesNotDelayTheFindingOfDeathsForGood(t *testing.T) {
	const second = time.Second
	j := newJob(t, 4, false)
	if failed := j.lapse(4*second, 4*second, 4*second); failed != nil {
		t.Fatalf("the outage cost %v", failed)
	}
	j.expect(2*time.Minute, cutOff(), "")
	if failed := j.lapse(3 * second); !slices.Equal(failed, []Failure{{0, Gone}}) {
		t.Errorf("the verdict is %v", failed)
	}
}

func TestAWorkerIsNotSilentForAGapThatManyHaveComeBackFrom(t *testing.T) {
	const ranks, gap = 100, 2 * time.Second
	for delayed, want := range map[wire.Rank][]wire.Rank{1: {98, 99}, 10: {99}} {
		d := newJob(t, ranks, true).Detector
		for now := control.HeartbeatInterval; now <= 2*gap; now += control.HeartbeatInterval {
			d.SetClock(now)
			for r := range wire.Rank(ranks) {
				if r < delayed && now < gap || r >= 98 && now > gap {
					continue
				}
				d.Heard(r)
			}
		}
		d.Probed(98, gap, 0)
		d.Probed(99, gap, gap) // Its kernel is silent too, which no load explains.
		if got := d.Silent(); !slices.Equal(got, want) {
			t.Errorf("after %d were delayed, %v are silent", delayed, got)
		}
	}
}

func TestTheMoreWorkersAreLateTheLongerItTakesToBeSilent(t *testing.T) {
	for _, test := range []struct{ late, afterSeconds, silent int }{{8, 1, 8}, {16, 1, 0}, {16, 2, 16}} {
		d := newJob(t, 100, true).Detector
		for second := range test.afterSeconds {
			d.SetClock(time.Duration(second+1) * time.Second)
			for r := test.late; r < 100; r++ {
				d.Watch(wire.Peer{Rank: wire.Rank(r), Incarnation: 1})
			}
		}
		if got := d.Silent(); len(got) != test.silent {
			t.Errorf("%+v: %v are silent", test, got)
		}
	}
}
