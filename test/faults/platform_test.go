package faults

import (
	"maps"
	"slices"
	"strconv"
	"testing"

	"lockstep/test/command"
	"lockstep/test/promises"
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
	return all
}

// goOnWithoutTheFrozen requires that a join waits neither for a worker to wake, nor for its place in the quota.
func goOnWithoutTheFrozen(s *harness) {
	s.succeedLocally(s.start())
	s.requireClosed()
	s.requireLaunches(workers + 2*len(s.injections()))
}

// requireClosed requires that the job has done without each rank whose worker was frozen, and without no other.
func (s *harness) requireClosed() {
	s.Helper()
	frozen, closed := map[int]bool{}, map[int]bool{}
	for _, e := range s.events() {
		switch e.Kind {
		case "fault":
			frozen[e.Rank] = e.Reason == "freeze"
		case "closed":
			closed[e.Rank] = true
		}
	}
	if !maps.Equal(frozen, closed) {
		s.Errorf("frozen to the end: %v; closed: %v", frozen, closed)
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
