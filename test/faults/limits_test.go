package faults

import (
	"strconv"

	"lockstep/test/promises"
)

// limitFaults require that --max-rows counts each row once, however often it was made and whoever is in charge.
func limitFaults() map[string]scenario {
	faults := []string{on("stepped", 3, killSelf), on("accepted", 5, killSelf), on("opened", lastRound, killSelf)}
	return map[string]scenario{
		"max-rows-is-one-too-few-and-then-just-enough": {how: "full", faults: faults, script: func(s *harness) {
			limit := func(rows int64) []string { return []string{"--max-rows", strconv.FormatInt(rows, 10)} }
			// The heartbeats may show one row too many, and so stop the job, before any step of the last round has returned.
			last := []string{on("stepped", lastRound, vanishSelf)}
			s.fail(s.startWith(last, limit(s.data.Want.Rows-1)...), "--max-rows")
			if s.count(func(e promises.Event) bool { return e.Kind == "stepped" && e.Round == lastRound }) > 0 {
				requireInjected(s.T, last, s.events())
			}
			isEarlier := func(e promises.Event) bool { return e.Kind == "opened" && e.Round < lastRound }
			before := s.count(isEarlier)
			s.succeed(s.startWith([]string{on("stepped", 0, killSelf)}, limit(s.data.Want.Rows)...))
			if n := s.count(isEarlier) - before; n > 0 {
				s.Errorf("the second command opened %d rounds that were saved", n)
			}
		}},
	}
}
