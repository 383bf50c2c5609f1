package faults

import (
	"slices"
	"strings"
	"sync"
	"syscall"

	"lockstep/test/s3proxy"
)

const (
	lightVariants = `SELECT i AS sample_id, repeat(md5(i::VARCHAR), 2) AS v FROM range(2000000) t(i)`
	heavySamples  = `SELECT if(i % 2000 = 0, 7, i + 10) AS sample_id,
		if(i % 2000 = 0, repeat(md5(i::VARCHAR), 12000), 'small') AS s FROM range(400000) t(i)`
)

// combinedFaults make one way of recovering happen in the middle of another.
func combinedFaults() map[string]scenario {
	grid, oneRound := []string{"--topology", "grid"}, []string{"--rounds", "0", "--plan", "auto"}
	small := []string{"--memory", "128MiB", "--link-rate", "400mbit", "--rounds", "0"}
	return map[string]scenario{
		"combined-a-straggler-in-a-build-that-is-given-up": {heavyKey: true, flags: small, script: giveUpABuild, faults: []string{
			on("began", 2, `"do": "throttle", "cores": 0.01, "ranks": [2]`),
		}},
		"combined-deaths-in-a-build-that-is-given-up": {heavyKey: true, s3: true, flags: slices.Concat(small, grid), script: giveUpABuild, faults: []string{
			on("began", 2, killSelf), on("finished", 2, killSelf), on("saved", 2, killSelf), on("began", 3, vanishSelf),
		}},
		"combined-deaths-on-the-grid-in-the-cloud": {s3: true, slow: true, flags: slices.Concat(cloud, grid), faults: []string{
			on("started", 0, vanishSelf), on("shuffled", 2, `"do": "kill", "count": 3`), on("began", 4, `"do": "slow", "rate": "2mbit", "self": true`),
			on("began", 5, vanishSelf),
		}, script: func(s *harness) { killCoordinatorAtTheEviction(s, 5) }},
		"combined-a-finished-rank-vanishes-on-the-grid-in-the-cloud": {s3: true, slow: true, flags: slices.Concat(cloud, grid), faults: []string{
			on("started", 0, vanishSelf), on("shuffled", 2, `"do": "kill", "count": 3`), on("finished", 3, vanishSelf),
		}, script: func(s *harness) { killCoordinatorAtTheEviction(s, 3) }},
		"combined-deaths-while-round-1-opens-in-the-cloud": {s3: true, slow: true, flags: slices.Concat(cloud, grid, oneRound), faults: []string{
			on("began", 1, killSelf), `{"on": {"event": "admitted", "nth": 5}, ` + killSelf + `}`, on("shuffled", 1, vanishSelf), on("finished", 1, killSelf),
		}},
		"combined-deaths-in-a-rollback-of-the-only-round": {s3: true, flags: slices.Concat(grid, oneRound), faults: []string{
			on("rolled_back", 0, `"do": "kill-silently", "count": 2`), on("rolled_back", 0, `"at": "200ms", `+killSelf),
		}, script: func(s *harness) {
			s.Proxy.SetRule(s.loseUploads("part-00003-0001-0-" + firstAttempt))
			s.succeed(s.start())
			s.requireRollbacks(1)
			s.requireTidy()
		}},
		"combined-a-rollback-over-a-round-that-was-planned-again": {s3: true, slow: true, needsCores: true, flags: []string{"--lifetime", "9s"},
			faults: []string{on("redone", 0, killSelf)}, script: rollBackOverAReplan},
		"combined-an-input-changes-before-a-rollback": {s3: true, ownData: true, script: changeInputBeforeARollback},
	}
}

// giveUpABuild also requires that the faults were felt: a worker was replaced, or others did the work of the slow rank 2.
func giveUpABuild(s *harness) {
	result := s.succeed(s.start())
	slow := s.injections()[0].Do == "throttle"
	helped := slow && (won(result, 0, 2, "") > 0 || s.hasLeft(0, 2))
	if result.Notes.BuildsGivenUp == 0 || result.Replacements == 0 && !helped {
		s.Errorf("%d builds were given up and %d workers replaced; second copies: %+v", result.Notes.BuildsGivenUp, result.Replacements, result.Notes.SecondCopies)
	}
}

// killCoordinatorAtTheEviction kills the coordinator as it evicts the worker that
// vanished in a round. That may be in the next round, so no schedule can aim at it.
func killCoordinatorAtTheEviction(s *harness, round int) {
	r, _ := s.startHeld(hold{event: "opened", round: lastRound})
	vanished := s.await(r, "fault", round).Holder
	for s.await(r, "evicted", 0).Holder != vanished {
	}
	r.Processes("coordinator").Signal(syscall.SIGKILL)
	s.await(r, "took_over", 0)
	s.release(r)
	s.succeed(r)
}

// changeInputBeforeARollback leaves the job no way to compute a lost file again.
func changeInputBeforeARollback(s *harness) {
	swap, err := s.data.Substitute(s.ctx, 5)
	s.check(err)
	swap = sync.OnceValue(swap)
	lose := s.loseUploads("part-00003-0005-0-" + firstAttempt)
	s.Proxy.SetRule(func(r s3proxy.Record) s3proxy.Fault {
		if r.Op == "complete" && !strings.HasSuffix(r.Key, "/create-once") {
			_ = swap() // It is checked below.
		}
		return lose(r)
	})
	s.fail(s.start(), "changed")
	s.check(swap())
	s.requireRollbacks(1)
	s.end(s.start(), 2)
}
