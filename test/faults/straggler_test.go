package faults

import (
	"slices"

	"lockstep/internal/coordinator/straggler"
	"lockstep/test/promises"
)

// stragglerFaults leave no spare place in the quota, so the slow worker has to
// end before its replacement can start.
var stragglerFaults = map[string]scenario{
	"a-straggler-short-of-cpu":    replacesStraggler(`"do": "throttle", "cores": 0.01`),
	"a-straggler-on-a-slow-link":  replacesStraggler(`"do": "slow", "rate": "2mbit"`),
	"a-straggler-on-a-lossy-link": replacesStraggler(`"do": "lose", "loss": 0.2`),
	"all-links-lossy-alike": {s3: true, calm: true, slow: true,
		faults: []string{on("shuffled", 3, `"do": "lose", "share": 1, "loss": 0.1, "from": ["peers", "store"], "for": "8s"`)}},
	"all-workers-short-of-cpu-alike": {s3: true, calm: true,
		faults: []string{on("shuffled", 3, `"do": "throttle", "share": 1, "cores": 0.02, "for": "6s"`)}},
}

func replacesStraggler(fault string) scenario {
	return scenario{s3: true, flags: cloud, faults: []string{on("shuffled", 2, fault+`, "ranks": [2]`)}, script: func(s *harness) {
		s.succeed(s.start())
		evicted := slices.DeleteFunc(s.events(), func(e promises.Event) bool { return e.Kind != "evicted" })
		if len(evicted) != 1 || evicted[0].Rank != 2 || evicted[0].Reason != straggler.Reason {
			s.Errorf("evicted: %+v", evicted)
		}
	}}
}
