package faults

import (
	"slices"
	"strconv"
	"syscall"

	"lockstep/test/promises"
)

const spares = 3

// The job has as many ranks as in other scenarios, and no place in the quota beyond its spares.
var withSpares = []string{
	"--workers", strconv.Itoa(workers + spares), "--spares", strconv.Itoa(spares),
	"--concurrency", strconv.Itoa(workers + spares),
}

func spareFaults() map[string]scenario {
	coldStarts := []string{"--cloud", "aws"}
	all := map[string]scenario{
		"spares-are-not-needed": {calm: true, flags: coldStarts, script: func(s *harness) {
			s.succeed(s.start())
			s.requireLaunches(workers + spares)
		}},
		// With no cold starts, every spare is waiting by the time of the deaths.
		"spares-take-the-ranks-of-the-dead": {
			faults: []string{on("saved", 4, `"do": "kill", "ranks": [2, 7]`), on("saved", 5, `"do": "kill-silently", "ranks": [2]`)},
			script: func(s *harness) {
				if result := s.succeed(s.start()); result.Replacements != 3 {
					s.Errorf("%d replacements for 3 deaths", result.Replacements)
				}
				if n := s.count(func(e promises.Event) bool { return e.Kind == "launched" && e.Rank >= 0 }); n != workers {
					s.Errorf("%d workers were launched for a rank, though spares were waiting", n)
				}
			}},
		"spares-die-and-freeze-as-they-wait": {flags: coldStarts, faults: []string{
			`{"on": {"event": "waiting"}, "do": "kill-silently", "self": true}`,
			`{"on": {"event": "waiting", "nth": 2}, "do": "kill", "self": true}`,
			`{"on": {"event": "waiting", "nth": 3}, ` + freezeSelf + `, "for": "12s"}`,
			on("saved", 3, `"do": "kill", "count": 4`),
		}},
	}
	for name, sc := range map[string]scenario{
		"workers-killed-in-every-phase": workerFaults["workers-killed-in-every-phase"],
		"invocations-delivered-twice":   workerFaults["invocations-delivered-twice"],
		"coordinator-killed-in-rounds":  coordinatorFaults()["coordinator-killed-in-rounds"],
	} {
		sc.flags = slices.Concat(sc.flags, coldStarts)
		all["spares-and-"+name] = sc
	}
	for name, sc := range all {
		sc.s3, sc.slow, sc.flags = true, true, slices.Concat(sc.flags, withSpares)
		all[name] = sc
	}
	all["spares-need-not-be-named-again"] = scenario{flags: []string{"--workers", strconv.Itoa(workers + 1)}, script: resumeWithoutSpares}
	return all
}

func resumeWithoutSpares(s *harness) {
	r, wait := s.startHeld(hold{event: "shuffled", round: 4, spare: 1}, "--spares", "1")
	wait()
	r.Signal(syscall.SIGINT)
	s.end(r, 1)
	s.killEverything(6) // Its quota is one less than it asks for.
	s.succeed(s.start())
	s.requireOneBuild()
}
