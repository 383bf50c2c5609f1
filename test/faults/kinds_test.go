package faults

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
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
		return []string{j.kill(1, "began"), j.kill(2, "shuffled"), j.kill(3, "stepped"), j.kill(4, "finished"), on("sealed", round, killSelf)}
	}
	return map[string]scenario{
		"full-join-workers-killed-in-the-last-round":             {how: "full", faults: atEveryEvent(lastRound)},
		"right-join-workers-killed-in-the-last-round-by-shuffle": {how: "right", flags: byShuffle, faults: atEveryEvent(lastRound)},
		"left-join-of-the-smaller-table-workers-killed-in-one-round": {
			how: "left", repeatedKeys: true, flags: []string{"--rounds", "0", "--plan", "shuffle"}, faults: atEveryEvent(2),
		},
		// Their rows count, but the flags that they had set are lost. Later their successors also lack the flags of earlier rounds.
		"right-join-sealed-ranks-die-in-a-probe-round":      sealedRanksDieIn(3, "right"),
		"full-join-sealed-ranks-die-in-a-later-probe-round": sealedRanksDieIn(5, "full"),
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

func sealedRanksDieIn(round int, how string) scenario {
	return scenario{how: how, s3: true, faults: []string{killSealedRanks(round)}, script: func(s *harness) { s.succeedWithSealsOfTheDead(round) }}
}

// killSealedRanks kills two ranks that have sealed their shares of a round, and one that succeedWithSealsOfTheDead keeps from it.
func killSealedRanks(round int) string {
	return onNth("sealed", round, workers/2, `"do": "kill", "ranks": [1, 2, 5]`)
}

// succeedWithSealsOfTheDead stalls the output of half of the ranks, and all that is dealt, until the successors have begun and all faults are injected.
// In a shuffle a successor seals the same buckets again, and the later seal would count. So there its files never arrive.
func (s *harness) succeedWithSealsOfTheDead(round int) trial.Result {
	passes, released := regexp.MustCompile(fmt.Sprintf("part-0000[0-3]-%04d-0-", round)), make(chan struct{})
	ofSuccessors := regexp.MustCompile(fmt.Sprintf("part-0000[12]-%04d-[1-9]", round))
	s.Proxy.SetRule(func(r s3proxy.Record) s3proxy.Fault {
		if r.Op == "part" && slices.Contains(s.flags, "shuffle") && ofSuccessors.MatchString(r.Key) {
			return s3proxy.Stall
		}
		if f, _ := strings.CutPrefix(filepath.Base(withoutPosition(r.Key)), "part-"); r.Op == "part" && strings.Contains(f, fmt.Sprintf("-%04d-", round)) && !passes.MatchString("part-"+f) {
			<-released
		}
		return s3proxy.None
	})
	r := s.start()
	err := r.Until(func() bool {
		began := s.count(func(e promises.Event) bool { return e.Kind == "began" && e.Round == round })
		return began >= workers+3 && trial.Distinct(s.injections()) >= len(s.faults)
	})
	close(released)
	s.check(err)
	result := s.succeed(r)
	s.requireSealOfTheDead()
	return result
}

func (s *harness) requireSealOfTheDead() {
	verdict, err := s.Judge()
	if s.check(err); len(verdict.Outlived) == 0 {
		s.Error("no seal of a dead worker counts")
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
