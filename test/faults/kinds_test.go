package faults

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"lockstep/test/promises"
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
		"right-join-finished-ranks-replay-a-probe-round": {how: "right", s3: true, script: replayTheFirstProbe, faults: []string{
			fmt.Sprintf(`{"on": {"event": "accepted", "round": 3, "nth": %d}, "do": "kill", "ranks": [1, 2, 5]}`, workers-1),
		}},
		"full-join-finished-ranks-replay-a-later-probe-round": {how: "full", s3: true, script: replayRound5, faults: []string{
			fmt.Sprintf(`{"on": {"event": "accepted", "round": 5, "nth": %d}, "do": "kill", "ranks": [1, 2, 5]}`, workers-1),
		}},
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

// replayTheFirstProbe holds rank 5 in round 3 until it is killed with two ranks that
// have finished. Their replacements only replay the round, and so set no flags in it.
func replayTheFirstProbe(s *harness) {
	defer s.holdUploadsOfRank5("")()
	s.succeedWithAReplay()
}

// replayRound5 does the same later, when the replacements also lack the flags of earlier rounds.
func replayRound5(s *harness) {
	defer s.holdUploadsOfRank5("0005-")()
	s.succeedWithAReplay()
}

func (s *harness) succeedWithAReplay() {
	s.succeed(s.start())
	s.requireReplay()
}

func (s *harness) requireReplay() {
	if s.count(func(e promises.Event) bool { return e.Kind == "began" && e.Reason == "replay" }) == 0 {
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
