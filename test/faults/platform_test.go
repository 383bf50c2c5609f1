package faults

import (
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lockstep/internal/limits"
	"lockstep/test/command"
	"lockstep/test/promises"
	"lockstep/test/s3proxy"
)

var (
	noSpareQuota = []string{"--concurrency", strconv.Itoa(workers)}
	cloud        = slices.Concat([]string{"--cloud", "aws"}, noSpareQuota)
)

// platformFaults are about the quota, cold starts and processes that are used again.
func platformFaults() map[string]scenario {
	all := map[string]scenario{
		"nothing-goes-wrong-in-the-cloud": {s3: true, calm: true, flags: cloud, script: func(s *harness) {
			s.succeed(s.start())
			s.requireLaunches(workers)
		}},
		"handovers-to-reused-processes-in-the-cloud": {slow: true, s3: true,
			// The first round takes half of the workers' lives, and the others more than the rest.
			flags:  slices.Concat(cloud, []string{"--lifetime", "50s", "--link-rate", "10mbit", "--rounds", "16"}),
			faults: []string{on("meshed", 0, `"do": "cut-off", "share": 1, "from": ["store"], "for": "25s"`)},
			script: func(s *harness) {
				if result := s.succeed(s.start()); result.Handovers == 0 {
					s.Errorf("no worker handed over in %.0f s", result.Seconds)
				}
			}},
	}
	for name, flags := range map[string][]string{"throttled": noSpareQuota, "queued": cloud} {
		// That is longer than a launcher retries, and than an invocation stays queued.
		behind := scenario{slow: true, flags: flags, faults: []string{on("shuffled", 3, freezeSelf+`, "for": "68s"`)}, script: goOnWithoutTheFrozen}
		until := scenario{slow: true, flags: slices.Concat(flags, []string{"--round-timeout", "25s"}),
			faults: []string{on("shuffled", 3, freezeSelf)}, script: goOnWithoutTheFrozen}
		all["a-replacement-is-"+name+"-behind-a-frozen-worker"], all["a-replacement-is-"+name+"-until-the-timeout"] = behind, until
		all["a-replacement-is-"+name+"-behind-a-frozen-worker-through-the-store"] = behind.with("--exchange", "store")
		all["a-replacement-is-"+name+"-until-the-timeout-through-the-store"] = until.with("--exchange", "store")
	}
	for name, sc := range map[string]scenario{
		"workers-killed-in-every-phase": workerFaults["workers-killed-in-every-phase"],
		"workers-killed-silently":       workerFaults["workers-killed-silently"],
		"invocations-delivered-twice":   workerFaults["invocations-delivered-twice"],
		"cut-off-from-peers":            networkFaults["cut-off-from-peers"],
		"coordinator-killed-in-rounds":  coordinatorFaults()["coordinator-killed-in-rounds"],
		"coordinator-killed-publishing": coordinatorFaults()["coordinator-killed-publishing"],
	} {
		sc.s3, sc.slow, sc.flags = true, true, slices.Concat(sc.flags, cloud)
		all[name+"-in-the-cloud"] = sc
	}
	for _, name := range []string{"nothing-goes-wrong-in-the-cloud", "coordinator-killed-in-rounds-in-the-cloud", "a-replacement-is-queued-until-the-timeout"} {
		all[name+"-after-a-slow-start"] = afterASlowStart(all[name])
	}
	for what, request := range map[string]func(s3proxy.Record) bool{
		"a-read":    func(r s3proxy.Record) bool { return r.Op == "get" && strings.Contains(r.Key, "/variants/") },
		"an-upload": func(r s3proxy.Record) bool { return r.Op == "part" && strings.Contains(r.Key, "-0004-") },
		"a-save":    func(r s3proxy.Record) bool { return r.Op == "put" && strings.HasSuffix(r.Key, "/log/00000005.json") },
	} {
		all[what+"-stalls-in-the-cloud"] = stallOnce(request)
	}
	return all
}

// afterASlowStart has a seed by which rank 6's first worker takes 3.9 s to start, and the others at most 1.2 s. So the job begins without it.
func afterASlowStart(sc scenario) scenario {
	const seed, rank, least = 1116, 6, 3900 * time.Millisecond
	play := sc.script
	if play == nil {
		play = func(s *harness) { s.succeed(s.start()) }
	}
	sc.seed, sc.script = seed, func(s *harness) {
		began := time.Now()
		play(s)
		for _, e := range s.events() {
			if e.Kind == "started" && e.Rank == rank && e.Time.Sub(began) < least {
				s.Errorf("rank %d started after only %s", rank, e.Time.Sub(began))
			}
		}
	}
	return sc
}

// stallOnce gives the first of some requests the longest stall of the model of S3, after which it is carried out.
func stallOnce(chosen func(s3proxy.Record) bool) scenario {
	const longestStall = 17 * time.Second
	return scenario{s3: true, calm: true, slow: true, flags: cloud, script: func(s *harness) {
		var stalled atomic.Bool
		s.Proxy.SetRule(func(r s3proxy.Record) s3proxy.Fault {
			if chosen(r) && !stalled.Swap(true) {
				time.Sleep(longestStall)
			}
			return s3proxy.None
		})
		if s.succeed(s.start()); !stalled.Load() {
			s.Error("no request stalled")
		}
	}}
}

func (sc scenario) hasColdStarts() bool { return slices.Contains(sc.flags, "--cloud") }

// goOnWithoutTheFrozen requires that a join waits neither for a worker to wake, nor for its place in the quota.
func goOnWithoutTheFrozen(s *harness) {
	s.succeedLocally(s.start())
	s.requireClosed()
	s.requireLaunches(workers + 2*len(s.injections()))
}

// requireClosed requires that the job has done without each rank whose worker was frozen, and without no other.
func (s *harness) requireClosed() {
	s.Helper()
	if frozen, closed := frozenAndClosed(s.events(), s.hasColdStarts()); !maps.Equal(frozen, closed) {
		s.Errorf("frozen to the end: %v; closed: %v", frozen, closed)
	}
}

// usualStart is how long a job waits for its next worker. The model of AWS draws one cold start in fifty that is longer.
const usualStart = time.Duration(limits.UsualStart * float64(time.Second))

// frozenAndClosed returns those ranks. With cold starts it leaves out the rounds that were rightly saved
// without a rank, since its first worker had yet to come, and had taken longer than is usual.
func frozenAndClosed(events []promises.Event, coldStarts bool) (frozen, closed map[int]bool) {
	frozen, closed = map[int]bool{}, map[int]bool{}
	launched, came := map[int]time.Time{}, map[int]bool{}
	for _, e := range events {
		since, wasLaunched := launched[e.Rank]
		switch {
		case e.Kind == "launched" && !wasLaunched:
			launched[e.Rank] = e.Time
		case e.Kind == "admitted":
			came[e.Rank] = true
		case e.Kind == "fault":
			frozen[e.Rank] = e.Reason == "freeze"
		case e.Kind == "closed":
			if isStarting := wasLaunched && !came[e.Rank] && e.Time.Sub(since) > usualStart; !coldStarts || !isStarting {
				closed[e.Rank] = true
			}
		}
	}
	return frozen, closed
}

func TestOnlyASlowColdStartExcusesAClosedRank(t *testing.T) {
	at := func(milliseconds int64, kind string) promises.Event {
		return promises.Event{Time: time.UnixMilli(milliseconds), Kind: kind, Holder: promises.Holder{Rank: 5}}
	}
	slowStart := []promises.Event{at(0, "launched"), at(3100, "closed"), at(3800, "admitted")}
	for name, c := range map[string]struct {
		events              []promises.Event
		coldStarts, excused bool
	}{
		"a slow start":             {slowStart, true, true},
		"no cold starts":           {slowStart, false, false},
		"closed once it has come":  {append(slices.Clone(slowStart), at(5000, "closed")), true, false},
		"not given the usual time": {[]promises.Event{at(0, "launched"), at(1900, "closed")}, true, false},
		"never launched":           {slowStart[1:], true, false},
	} {
		if _, closed := frozenAndClosed(c.events, c.coldStarts); closed[5] == c.excused {
			t.Errorf("%s: closed: %v", name, closed)
		}
	}
}

func (s *harness) requireLaunches(most int) {
	s.Helper()
	if n := s.count(func(e promises.Event) bool { return e.Kind == "launched" }); n > most {
		s.Errorf("%d launches, where %d would do", n, most)
	}
}

func TestAProcessWhoseStepWillNotStopIsNotUsedAgain(t *testing.T) {
	t.Parallel()
	command.Succeed(t, nil, "run", built(t, "testdata/stubborn"), "--args", t.TempDir(), "--out", t.TempDir(),
		"--workers", "2", "--concurrency", "2", "--cloud", "aws", "--recovery", "round")
}
