package faults

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"lockstep/test/promises"
	"lockstep/test/s3proxy"
	"lockstep/test/trial"
)

// kindFaults fall around the last probe round, which also writes the build rows that
// found no partner, and on the match flags that it needs from the rounds before.
func kindFaults() map[string]scenario {
	byShuffle := []string{"--plan", "shuffle"}
	atEveryEvent := func(round int) []string {
		j := oneRound{round: round}
		return []string{j.kill(1, "began"), j.kill(2, "shuffled"), j.kill(3, "stepped"), j.kill(4, "finished")}
	}
	return map[string]scenario{
		"full-join-workers-killed-in-the-last-round":             {how: "full", faults: atEveryEvent(lastRound)},
		"right-join-workers-killed-in-the-last-round-by-shuffle": {how: "right", flags: byShuffle, faults: atEveryEvent(lastRound)},
		"left-join-of-the-smaller-table-workers-killed-in-one-round": {
			how: "left", repeatedKeys: true, flags: []string{"--rounds", "0", "--plan", "shuffle"}, faults: atEveryEvent(2),
		},
		// Their replacements only replay the round, and so set no flags in it. Later they also lack the flags of earlier rounds.
		"right-join-finished-ranks-replay-a-probe-round":      replayingIn(3, "right"),
		"full-join-finished-ranks-replay-a-later-probe-round": replayingIn(5, "full"),
		"full-join-unmatched-rows-are-lost-by-the-store": {how: "full", s3: true, flags: byShuffle, script: func(s *harness) {
			s.Proxy.SetRule(s.loseUploads("part-00003-0007-1-" + firstAttempt))
			s.succeed(s.start())
			s.requireRollbacks(1)
			s.requireTidy()
		}},
		"full-join-resumes-without-its-match-flags": func() scenario {
			sc := damaged(false, (*harness).matchFlags, os.Remove)
			sc.how = "full"
			return sc
		}(),
	}
}

func replayingIn(round int, how string) scenario {
	return scenario{how: how, s3: true, faults: []string{killFinishedRanks(round)}, script: func(s *harness) { s.succeedWithAReplay(round) }}
}

// killFinishedRanks kills two ranks that have finished a round, and one that succeedWithAReplay keeps from it.
func killFinishedRanks(round int) string {
	return onNth("accepted", round, workers/2, `"do": "kill", "ranks": [1, 2, 5]`)
}

// succeedWithAReplay stalls the output of half of the ranks, until a rank replays and all faults are
// injected. If they were fewer, they would leave their rows, and the round could end without a replay.
func (s *harness) succeedWithAReplay(round int) trial.Result {
	held, released := regexp.MustCompile(fmt.Sprintf("part-0000[4-7]-%04d-", round)), make(chan struct{})
	s.Proxy.SetRule(func(r s3proxy.Record) s3proxy.Fault {
		if r.Op == "part" && held.MatchString(withoutPosition(r.Key)) {
			<-released
		}
		return s3proxy.None
	})
	r := s.start()
	_, err := r.Await(isReplay)
	if err == nil {
		err = r.Until(func() bool { return trial.Distinct(s.injections()) == len(s.faults) })
	}
	close(released)
	s.check(err)
	return s.succeed(r)
}

func isReplay(e promises.Event) bool { return e.Kind == "began" && e.Reason == "replay" }

func (s *harness) requireReplay() {
	if s.count(isReplay) == 0 {
		s.Error("no rank replayed")
	}
}

// matchFlags returns what round 4 saved. A probe round saves nothing else.
func (s *harness) matchFlags() (paths []string) {
	for _, path := range s.state() {
		if strings.HasPrefix(filepath.Base(path), "4.") {
			paths = append(paths, path)
		}
	}
	return paths
}
