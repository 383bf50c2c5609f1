package faults

import (
	"slices"
	"strconv"
	"testing"

	"lockstep/internal/coordinator/machine"
	"lockstep/test/promises"
)

// These make rank 2's first worker slow for good.
var (
	shortOfCPU = on("shuffled", 2, `"do": "throttle", "cores": 0.01, "ranks": [2]`)
	slowLink   = on("shuffled", 2, `"do": "slow", "rate": "2mbit", "ranks": [2]`)
	// This names all parties, since each then has a pattern of losses to itself. So the rows do not decide how often in a row a heartbeat is lost.
	lossyLink = on("shuffled", 2, `"do": "lose", "loss": 0.2, "ranks": [2], "from": ["peers", "store", "coordinator", "rendezvous"]`)
)

var stragglerFaults = map[string]scenario{
	"a-straggler-short-of-cpu":    worksAround(shortOfCPU),
	"a-straggler-on-a-slow-link":  worksAround(slowLink),
	"a-straggler-on-a-lossy-link": worksAround(lossyLink),
	// So many are late only once they have taken about eight times as long as the healthy ones.
	"half-are-stragglers": {s3: true, calm: true, slow: true, needsCores: true, script: goOnWithoutTheSlowHalf,
		faults: []string{on("shuffled", 2, `"do": "slow", "rate": "2mbit", "ranks": [1, 2, 5, 6]`)}},
	"most-links-are-slow-by-lookup":  mostLinksSlow("full", "lookup"),
	"most-links-are-slow-by-shuffle": mostLinksSlow("", "shuffle"),
	"all-links-lossy-alike": {s3: true, calm: true, slow: true,
		faults: []string{on("shuffled", 3, `"do": "lose", "share": 1, "loss": 0.1, "from": ["peers", "store"], "for": "8s"`)}},
	"all-workers-short-of-cpu-alike": {s3: true, calm: true,
		faults: []string{on("shuffled", 3, `"do": "throttle", "share": 1, "cores": 0.02, "for": "6s"`)}},
}

func evictions(events []promises.Event) []promises.Event {
	return slices.DeleteFunc(events, func(e promises.Event) bool { return e.Kind != "evicted" })
}

// worksAround requires that others do the slow worker's work, both what it serves and its own share, and that nobody is replaced.
func worksAround(fault string) scenario {
	return scenario{s3: true, flags: cloud, faults: []string{fault}, script: func(s *harness) {
		result := s.succeed(s.start())
		if evicted := evictions(s.events()); len(evicted) > 0 {
			s.Errorf("evicted: %+v", evicted)
		}
		if won(result, 0, 2, "") == 0 || !s.hasLeft(0, 2) {
			s.Errorf("second copies: %+v", result.Notes.SecondCopies)
		}
	}}
}

func goOnWithoutTheSlowHalf(s *harness) {
	result := s.succeed(s.start())
	verdict, err := s.Judge()
	s.check(err)
	for _, rank := range []int{1, 2, 5, 6} {
		if !s.hasLeft(0, rank) && !slices.Contains(verdict.Away, rank) {
			s.Errorf("every round waited for rank %d: %+v", rank, result.Notes.SecondCopies)
		}
	}
}

// evenFlags leave no spare place in the quota, so a slow worker has to end before its replacement can start.
// foundByRound is the last round of testdata/even in which a worker that is steadily slow may be replaced.
const foundByRound = 8

var evenFlags = slices.Concat([]string{"--workers", strconv.Itoa(workers), "--link-rate", "80mbit", "--memory", "1GiB"}, noSpareQuota)

func TestAProgramThatAsksForItHasItsSlowWorkerReplaced(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]string{"short of cpu": shortOfCPU, "slow link": slowLink, "lossy link": lossyLink} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, events := runProgram(t, []string{fault}, "./testdata/even", evenFlags...)
			if evicted := evictions(events); len(evicted) != 1 || evicted[0].Rank != 2 || evicted[0].Reason != machine.TooSlow {
				t.Errorf("evicted: %+v", evicted)
			} else if fault != lossyLink && evicted[0].Round > foundByRound { // How much a round loses to drops is chance.
				t.Errorf("it was replaced only in round %d", evicted[0].Round)
			}
		})
	}
}

// Its heartbeats may wait for a call to return, so it may be taken for frozen before it is found to be slow.
func TestAThrottledWorkerThatMakesLongCallsIsReplacedAndNoOther(t *testing.T) {
	t.Parallel()
	_, events := runProgram(t, []string{shortOfCPU}, "./testdata/even", append([]string{"--args", "long-calls"}, evenFlags...)...)
	if evicted := evictions(events); len(evicted) != 1 || evicted[0].Rank != 2 || evicted[0].Round > foundByRound {
		t.Errorf("evicted: %+v", evicted)
	}
}

func TestByDefaultARankWithMoreToComputeKeepsItsWorker(t *testing.T) {
	t.Parallel()
	_, events := runProgram(t, nil, "./testdata/even", append([]string{"--args", "uneven"}, evenFlags...)...)
	if evicted := evictions(events); len(evicted) > 0 {
		t.Errorf("evicted: %+v", evicted)
	}
}
