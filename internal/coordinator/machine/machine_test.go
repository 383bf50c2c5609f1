package machine

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/joblog"
	"lockstep/internal/limits"
	"lockstep/internal/net/route"
	"lockstep/internal/proto/control"
	"lockstep/internal/proto/wire"
	"lockstep/internal/report/event"
)

// harness is a machine whose first round is open. Rank r's worker is on Conn r+1.
type harness struct {
	*Machine
	t testing.TB
}

func newHarness(t *testing.T, ranks int) harness {
	t.Helper()
	s := newEmptyHarness(t, ranks)
	for r := range wire.Rank(ranks) {
		s.arrive(Conn(r+1), r)
	}
	s.Actions = nil
	return s
}

// newEmptyHarness returns a machine that has launched its workers, of which none has come.
func newEmptyHarness(t testing.TB, ranks int) harness {
	t.Helper()
	s := launchHarness(t, ranks, 0)
	s.Actions = nil
	return s
}

// launchHarness returns a new machine, with the actions that it began with.
func launchHarness(t testing.TB, ranks, spares int) harness {
	t.Helper()
	log := &joblog.History{}
	if err := log.Apply(joblog.Entry{Number: 1, Takeover: &joblog.Takeover{Spec: joblog.Spec{Ranks: ranks}}, Next: &joblog.Plan{}}); err != nil {
		t.Fatal(err)
	}
	settings := control.Settings{Ranks: ranks, Limits: limits.Limits{Lifetime: time.Minute, Memory: limits.DefaultMemory}, Exchange: control.Direct, Topology: control.FullMesh}
	return harness{New(Config{Settings: settings, Spares: spares, Recovery: Confined, RoundTimeout: 20 * time.Minute}, log), t}
}

func helloOf(r wire.Rank, i wire.Incarnation, revocations ...control.Revocation) control.Hello {
	return control.Hello{Ticket: control.Ticket{Peer: wire.Peer{Rank: r, Incarnation: i}}, Version: wire.Version, Revocations: revocations}
}

// arrive brings a new worker with the rank's latest ticket. Its key is its Conn.
func (s harness) arrive(c Conn, r wire.Rank) {
	s.Hello(c, helloOf(r, s.ranks[r].ticket), Caller{Key: fmt.Append(nil, c)})
}

// The harness's store takes no time over an entry that only bars workers. A test
// for which that time matters gives its inputs to s.Machine.

func (s harness) Hello(c Conn, hello control.Hello, caller Caller) {
	s.Machine.Hello(c, hello, caller)
	s.storeFloors()
}

func (s harness) Closed(c Conn, orderly bool) {
	s.Machine.Closed(c, orderly)
	s.storeFloors()
}

func (s harness) Tick() {
	s.Machine.Tick()
	s.storeFloors()
}

func (s harness) storeFloors() {
	for i := 0; i < len(s.Actions); i++ {
		if a, ok := s.Actions[i].(Append); ok && a.Entry.OnlyBars() {
			s.Actions = slices.Delete(s.Actions, i, i+1)
			s.Appended(a.Entry)
			i--
		}
	}
}

func (s harness) finish(conns ...Conn) {
	for _, c := range conns {
		s.Message(c, control.Up{Attempt: s.log.Attempt, Done: &joblog.Checkpoint{}})
	}
}

// pass lets time go by, in which some workers speak and others' kernels answer.
func (s harness) pass(d time.Duration, speaking, alive []Conn) {
	s.passAs(control.Heartbeat{Registered: true}, d, speaking, alive)
}

// passAs is pass with another heartbeat.
func (s harness) passAs(heartbeat control.Heartbeat, d time.Duration, speaking, alive []Conn) {
	for end := s.now + d; s.now < end; {
		s.SetClock(s.now + TickInterval)
		for _, c := range speaking {
			s.Message(c, control.Up{Heartbeat: &heartbeat})
		}
		for _, c := range alive {
			s.Probed(c, time.Hour, 0)
		}
		s.Tick()
	}
}

func (s harness) save() {
	s.Planned(&joblog.Plan{})
	s.Appended(s.Actions[len(s.Actions)-1].(Append).Entry)
}

// expect checks the machine's actions since the last call, leaving
// out heartbeats and routine.
func (s harness) expect(want string) {
	s.t.Helper()
	var got []string
	for _, action := range s.Actions {
		switch a := action.(type) {
		case Send:
			if a.Message.Wait {
				got = append(got, fmt.Sprint("wait on ", a.To))
			}
			if start := a.Message.Start; start != nil {
				got = append(got, fmt.Sprintf("%s %d.%d on %d",
					map[bool]string{false: "start", true: "replay"}[start.Replay], start.Attempt.Round, start.Attempt.Number, a.To))
			}
		case event.Event:
			if slices.Contains([]event.Kind{event.Evicted, event.Rejected, event.Retired, event.Launched}, a.Kind) {
				got = append(got, fmt.Sprint(a.Kind, " ", a.Rank))
			}
		case Append:
			if a.Entry.OnlyBars() {
				got = append(got, "bar")
			} else {
				got = append(got, map[bool]string{false: "save", true: "redo"}[a.Entry.Redo != nil])
			}
		case Plan, End, Resign:
			got = append(got, strings.TrimPrefix(fmt.Sprintf("%T", a), "machine."))
		}
	}
	s.Actions = nil
	if strings.Join(got, ", ") != want {
		s.t.Fatalf("\n got: %s\nwant: %s", strings.Join(got, ", "), want)
	}
}

func TestTheFirstTicketsAreThoseThatAreLaunchedEarly(t *testing.T) {
	var log joblog.History
	log.Apply(joblog.Entry{Number: 1, Takeover: &joblog.Takeover{}, Next: &joblog.Plan{}})
	var got []wire.Peer
	for _, action := range New(Config{Settings: control.Settings{Ranks: 2}, Spares: 1}, &log).Actions {
		if l, ok := action.(Launch); ok {
			got = append(got, wire.Peer(l))
		}
	}
	if want := []wire.Peer{FirstHolder(0), FirstHolder(1), FirstHolder(2)}; !slices.Equal(got, want) {
		t.Errorf("it launches %v, not %v", got, want)
	}
}

func TestTheNextRoundOpensOnlyOnceEveryRankIsInTheLog(t *testing.T) {
	s := newHarness(t, 2)
	s.finish(1, 1)
	s.expect("")
	s.finish(2)
	s.expect("Plan")
	s.Planned(&joblog.Plan{})
	entry := s.Actions[0].(Append).Entry
	s.expect("save")
	s.Appended(entry)
	s.expect("start 2.0 on 1, start 2.0 on 2")
}

func TestARoundThatDoesNotAddUpIsRedoneAndThenFailed(t *testing.T) {
	s := newHarness(t, 1)
	for attempt := 1; ; attempt++ {
		s.Message(1, control.Up{Attempt: s.log.Attempt, Done: &joblog.Checkpoint{Sent: wire.Totals{Digest: 1}}})
		if attempt == maxDiverged {
			break
		}
		s.Appended(s.Actions[len(s.Actions)-1].(Append).Entry)
		s.expect(fmt.Sprintf("redo, start 1.%d on 1", attempt))
	}
	s.expect("End")
}

func TestACheckpointOfAnOlderAttemptOrHolderIsIgnored(t *testing.T) {
	s := newHarness(t, 2)
	s.finish(1)
	s.Message(2, control.Up{Done: &joblog.Checkpoint{}})
	s.Closed(2, true)
	s.finish(2)
	s.expect("evicted 1, launched 1")
	s.Hello(3, helloOf(1, wire.NewIncarnation(1, 2)), Caller{Key: []byte("2"), Certified: true})
	s.finish(3)
	s.expect("rejected 1")
}

func TestAFinishedRankStaysFinishedWhenItDies(t *testing.T) {
	s := newHarness(t, 2)
	s.finish(1)
	s.Closed(1, true)
	s.arrive(3, 0)
	s.finish(2)
	s.expect("evicted 0, launched 0, replay 1.0 on 3, Plan")
}

func TestAnInvocationDeliveredTwiceGetsOneRank(t *testing.T) {
	s := newHarness(t, 1)
	s.arrive(2, 0)
	s.expect("rejected 0")
}

func TestABrokenConnectionIsNotADeath(t *testing.T) {
	s := newHarness(t, 2)
	s.Closed(1, false)
	s.pass(2*time.Second, []Conn{2}, nil)
	s.Hello(3, helloOf(0, wire.NewIncarnation(1, 1)), Caller{Key: []byte("1"), Certified: true})
	s.pass(10*time.Second, []Conn{2, 3}, nil)
	s.expect("launched 0, start 1.0 on 3")
	// The replacement that was launched meanwhile must not cost the worker its rank.
	s.arrive(4, 0)
	s.finish(2, 3)
	s.expect("rejected 0, Plan")
}

func TestASilentWorkerAndAFrozenOneAreFoundInThreeSeconds(t *testing.T) {
	s := newHarness(t, 9)
	s.pass(3*time.Second+TickInterval, []Conn{3, 4, 5, 6, 7, 8, 9}, []Conn{2})
	s.expect("launched 0, evicted 0, evicted 1, launched 1")
}

func TestASlowMachineLengthensTheLease(t *testing.T) {
	s := newHarness(t, 2)
	all := []Conn{1, 2}
	s.pass(2*time.Second, []Conn{1}, all)
	s.pass(TickInterval, all, nil)
	s.pass(7*time.Second, []Conn{2}, all)
	s.expect("")
}

func TestACoordinatorThatHearsNobodyResigns(t *testing.T) {
	s := newHarness(t, 3)
	s.pass(6*time.Second, nil, nil)
	s.expect("launched 0, Resign")
}

func TestACoordinatorThatANewWorkerReachesReplacesAllWhoAreSilent(t *testing.T) {
	s := newHarness(t, 2)
	s.Closed(1, false)
	s.Closed(2, false)
	s.pass(2*time.Second, nil, nil)
	s.arrive(3, 0)
	s.expect("launched 0, rejected 0")
	s.pass(4*time.Second, nil, nil)
	s.expect("evicted 0, launched 0, evicted 1, launched 1")
}

func TestWorkersThatAreAllPausedOrCutOffGetTimeToComeBack(t *testing.T) {
	for _, kernels := range [][]Conn{{1, 2}, nil} {
		for want, back := range map[string][]Conn{"Plan": {1, 2}, "evicted 1, launched 1": {1}, "evicted 0, launched 0, evicted 1, launched 1": nil} {
			s := newHarness(t, 2)
			s.pass(2*time.Second, nil, kernels)
			s.arrive(3, 0)
			s.pass(7*time.Second, nil, kernels)
			s.expect("launched 0, rejected 0")
			for end := s.now + time.Minute; s.now < end && s.Connected() == 2; {
				s.pass(TickInterval, back, []Conn{1, 2})
			}
			s.expect(want)
		}
	}
}

func TestAWorkerThatCameAsAllFellSilentDoesNotClearTheCoordinator(t *testing.T) {
	s := newHarness(t, 2)
	s.pass(control.HeartbeatInterval, nil, nil)
	s.arrive(3, 0)
	s.pass(5*time.Second, nil, nil)
	s.expect("rejected 0, launched 0, Resign")
}

func TestOldWorkersHandOverTogetherAndAreReplacedOnlyOnceGone(t *testing.T) {
	s := newHarness(t, 3)
	s.pass(15*time.Second, []Conn{1, 2, 3}, nil)
	s.Closed(2, true)
	s.arrive(4, 1)
	s.pass(20*time.Second, []Conn{1, 3, 4}, nil)
	s.Closed(3, true)
	s.arrive(5, 2)
	all := []Conn{1, 4, 5}
	round := func(took time.Duration) {
		s.pass(took, all, nil)
		s.finish(all...)
		s.Actions = nil
		s.Planned(&joblog.Plan{Takes: 8 * time.Second})
		s.Appended(s.Actions[len(s.Actions)-1].(Append).Entry)
	}
	round(5 * time.Second)
	s.expect("save, start 2.0 on 1, start 2.0 on 4, start 2.0 on 5")
	round(8 * time.Second)
	s.expect("save, retired 0, retired 1, start 3.0 on 5")
	s.Closed(1, true)
	s.expect("evicted 0, launched 0")
	s.Closed(4, false) // It has ended with a message unread.
	s.expect("evicted 1, launched 1")
}

func TestARoundThatOutlastsNewWorkersIsPlannedAgainAndThenFailed(t *testing.T) {
	s := newHarness(t, 1)
	for c := Conn(1); c <= maxReplans; c++ {
		s.pass(time.Minute-time.Second/2, []Conn{c}, nil)
		s.expect("Plan")
		s.save()
		s.Closed(c, true)
		s.arrive(c+1, 0)
		s.expect(fmt.Sprintf("redo, retired 0, evicted 0, launched 0, start 1.%d on %d", c, c+1))
	}
	s.pass(time.Minute, []Conn{maxReplans + 1}, nil)
	s.expect("End")
}

func TestARoundThatOutlastsUsedWorkersIsPlannedAgainIfItWouldTimeOutOtherwise(t *testing.T) {
	for timeout, want := range map[time.Duration]string{80 * time.Second: "Plan", 2 * time.Minute: ""} {
		s := newHarness(t, 1)
		s.config.RoundTimeout = timeout
		s.pass(20*time.Second, []Conn{1}, nil)
		s.finish(1)
		s.save()
		s.Actions = nil
		s.pass(40*time.Second-time.Second/2, []Conn{1}, nil)
		s.expect(want)
	}
}

func TestAnInterruptDuringPublishingStopsARollback(t *testing.T) {
	s := newHarness(t, 1)
	s.Message(1, control.Up{Attempt: s.log.Attempt, Done: &joblog.Checkpoint{State: map[string]joblog.Blob{"": {Key: "lost"}}}})
	s.Planned(&joblog.Plan{Commit: true})
	s.Appended(s.Actions[len(s.Actions)-1].(Append).Entry)
	s.fail("interrupted")
	s.expect("Plan, save")
	s.FileLost(&control.Failure{Lost: "lost"})
	s.expect("End")
}

func TestAJobThatGetsNowhereEnds(t *testing.T) {
	s := newHarness(t, 1)
	s.config.RoundTimeout = time.Minute / 2 // less than a life, which would have the round planned again
	s.pass(time.Minute/2-time.Second, []Conn{1}, nil)
	s.expect("")
	s.pass(2*time.Second, []Conn{1}, nil)
	s.expect("End")
}

func TestSurvivorsAreNotSuspectedForReplacementsThatFindNoRendezvous(t *testing.T) {
	s := newHarness(t, 2)
	s.Closed(1, true)
	for c := Conn(3); c < 8; c++ {
		s.arrive(c, 0)
		s.Actions = nil
		replacement := wire.Peer{Incarnation: s.ranks[0].incarnation}
		for s.Connected() == 2 {
			s.Message(2, control.Up{Attempt: s.log.Attempt, Heartbeat: &control.Heartbeat{Registered: true, Routes: route.Report{Missing: 1, Unreachable: []wire.Peer{replacement}}}})
			s.passAs(control.Heartbeat{}, TickInterval, []Conn{c}, nil)
		}
		s.expect("evicted 0, launched 0")
	}
}

func TestTheFirstRoundOpensForEachWorkerAsItArrivesAndIsSavedOnlyWithAll(t *testing.T) {
	s := newEmptyHarness(t, 2)
	s.arrive(2, 1)
	s.finish(2)
	s.expect("start 1.0 on 2")
	s.arrive(1, 0)
	s.expect("start 1.0 on 1")
	s.finish(1)
	s.expect("Plan")
}

func TestEveryWorkerIsAskedToProbeWhileALinkIsStuck(t *testing.T) {
	s := newHarness(t, 3)
	askedAfter := func(d time.Duration, stuck ...wire.Peer) (asked []Conn) {
		for end := s.now + d; s.now < end; {
			s.Actions = nil
			s.SetClock(s.now + control.HeartbeatInterval)
			for c, stuck := range [][]wire.Peer{stuck, nil, nil} {
				s.Message(Conn(c+1), control.Up{Heartbeat: &control.Heartbeat{Registered: true, Routes: route.Report{Stuck: stuck}}})
			}
			s.Tick()
		}
		for _, action := range s.Actions {
			if send, ok := action.(Send); ok && send.Message.Probe {
				asked = append(asked, send.To)
			}
		}
		return asked
	}
	if asked := askedAfter(5 * time.Second); asked != nil {
		t.Errorf("with no link stuck, %v are asked", asked)
	}
	if asked := askedAfter(5*time.Second, wire.Peer{Rank: 1, Incarnation: s.ranks[1].incarnation}); !slices.Equal(asked, []Conn{1, 2, 3}) {
		t.Errorf("%v are asked", asked)
	}
	if asked := askedAfter(15 * time.Second); asked != nil {
		t.Errorf("long after the link has recovered, %v are asked", asked)
	}
}
