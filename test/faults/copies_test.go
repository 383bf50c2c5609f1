package faults

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"

	"lockstep/test/promises"
	"lockstep/test/s3proxy"
	"lockstep/test/trial"
)

// copyFaults make other ranks do a rank's work. Most leave no place in the quota, so no successor can do it instead.
func copyFaults() map[string]scenario {
	grid := []string{"--topology", "grid"}
	all := map[string]scenario{
		// Ranks 1 and 3 lose both corners between them. Later, 1 and 6 have no way to each other.
		"ranks-are-closed-on-the-grid": {flags: slices.Concat(noSpareQuota, grid), script: goOnWithoutTheFrozen, faults: []string{
			on("shuffled", 2, `"do": "freeze", "ranks": [0, 4]`), on("shuffled", 5, `"do": "freeze", "ranks": [7]`),
		}},
		// No two of the ranks 0, 5 and 7 are neighbours.
		"ranks-are-closed-until-the-grid-falls-apart": {how: "full", flags: slices.Concat(noSpareQuota, grid), script: goOnWithoutTheFrozen, faults: []string{
			on("shuffled", 2, `"do": "freeze", "ranks": [1, 2, 3, 4, 6]`),
		}},
		"a-death-every-second":                    deathEverySecond("kill", "right"),
		"a-death-every-second-in-a-shuffle":       deathEverySecond("kill", "full").with("--plan", "shuffle", "--rounds", "0"),
		"a-silent-death-every-second-on-the-grid": deathEverySecond("kill-silently", "").with(grid...),
	}
	for name, fault := range map[string]string{"slow": `"do": "slow", "rate": "1mbit", "self": true`, "frozen": freezeSelf, "dead": vanishSelf} {
		all["copies-for-a-"+name+"-maker-in-the-build"] = overtaken(2, fault, "rows")
		all["copies-for-a-"+name+"-owner-in-the-build"] = overtaken(1, fault, "answers").with("--rounds", "0", "--plan", "lookup")
	}
	all["right-join-tells-a-shuffles-keys-again"] = leftoverJob{how: "right", topology: "full"}.tellingAShufflesKeys()
	for how, topology := range map[string]string{"right": "full", "full": "grid"} {
		for _, plan := range []string{"lookup", "shuffle"} {
			all[how+"-join-loses-match-flags-by-"+plan] = leftoverJob{how: how, topology: topology}.losingFlags(plan)
		}
	}
	return all
}

// overtaken has a fault hit rank 3 as it begins the round that builds. Others must then be first to give something that was asked of it.
func overtaken(round int, fault, what string) scenario {
	return scenario{
		needsCores: round == 2, // That round is over in a quarter of a second, and the fault must come before.
		flags:      slices.Concat(noSpareQuota, []string{"--link-rate", "40mbit"}),
		faults:     []string{fmt.Sprintf(`{"on": {"event": "began", "round": %d, "rank": 3}, %s}`, round, fault)},
		script: func(s *harness) {
			if result := s.succeedLocally(s.start()); won(result, round, 3, what) == 0 {
				s.Errorf("no other rank gave the %s of rank 3: %+v", what, result.Notes.SecondCopies)
			}
			if fault != vanishSelf && !s.hasLeft(round, 3) { // A successor may catch up.
				s.Error("the round waited for rank 3")
			}
		},
	}
}

// won counts the requests to a rank that another answered first. The round and what was asked for may be left open.
func won(result trial.Result, round, rank int, what string) (n int) {
	for _, c := range result.Notes.SecondCopies.Work {
		if c.Rank == rank && (round == 0 || c.Round == round) && (what == "" || c.What == what) {
			n += c.Won
		}
	}
	return n
}

// hasLeft reports whether a rank left its work to others, in a round unless that is 0.
func (s *harness) hasLeft(round, rank int) bool {
	verdict, err := s.Judge()
	s.check(err)
	return slices.ContainsFunc(verdict.Left, func(l promises.Leaving) bool { return l.Rank == rank && (round == 0 || l.Round == round) })
}

var stateOfRound3 = regexp.MustCompile(`/state/\d+/3\.`)

// losingFlags has the store take no match flags of rank 2 in the first of three probe rounds, after it has answered all
// the others. Rank 6 is frozen for good in the second, and rank 4 killed in the third, so that heirs need their flags.
func (j leftoverJob) losingFlags(plan string) scenario {
	return j.withTables(scenario{
		faults: []string{on("shuffled", 4, `"do": "freeze", "ranks": [6]`), on("shuffled", 5, `"do": "kill", "ranks": [4]`)},
		script: func(s *harness) {
			released := make(chan struct{})
			defer close(released)
			var savedByOthers atomic.Int32
			isNew := firstTime()
			s.Proxy.SetRule(func(r s3proxy.Record) s3proxy.Fault {
				switch {
				case r.Op != "put" || !stateOfRound3.MatchString(r.Key):
				case strings.Contains(r.Key, "/state/2/"):
					<-released
				case isNew(r.Key):
					savedByOthers.Add(1)
				}
				return s3proxy.None
			})
			result := s.succeedLocally(s.start())
			s.requireUnmatchedRows(result)
			verdict, err := s.Judge()
			s.check(err)
			// In a shuffle, others may join its rows once more instead. They then save those flags beside their own.
			stoodIn := plan == "shuffle" && savedByOthers.Load() >= workers
			if !slices.Contains(verdict.Told, 4) && !stoodIn {
				s.Errorf("keys were told again in the rounds %v of %q, after %d saves of flags by others", verdict.Told, verdict.Labels, savedByOthers.Load())
			}
		},
	}).with(noSpareQuota...).with("--plan", plan, "--rounds", "3", "--link-rate", "20mbit")
}

// tellingAShufflesKeys has two ranks, so that rank 1's buckets have one heir. In the first probe round rank 1 is frozen for good as it saves
// its match flags, which never arrive. The heir is killed as it saves them in its place, and no heir is asked twice.
func (j leftoverJob) tellingAShufflesKeys() scenario {
	return j.withTables(scenario{faults: []string{`{"on": {"event": "sealed", "round": 3, "rank": 1}, "at": "200ms", ` + freezeSelf + `}`}, script: func(s *harness) {
		var own firstValue
		var standsIn atomic.Bool
		s.Proxy.SetRule(func(r s3proxy.Record) s3proxy.Fault {
			switch {
			case r.Op != "put" || !stateOfRound3.MatchString(r.Key):
				return s3proxy.None
			case strings.Contains(r.Key, "/state/1/"):
			case own.is(r.Key):
				return s3proxy.None
			default:
				standsIn.Store(true)
			}
			return s3proxy.Stall
		})
		r := s.start()
		s.check(r.Until(standsIn.Load))
		frozen := s.injections()[0].Pid
		slices.DeleteFunc(r.Processes("worker"), func(p *os.Process) bool { return p.Pid == frozen }).Signal(syscall.SIGKILL)
		s.requireUnmatchedRows(s.succeed(r))
		verdict, err := s.Judge()
		if s.check(err); len(verdict.Told) == 0 {
			s.Errorf("no keys were told again in the rounds %q", verdict.Labels)
		}
	}}).with("--workers", "2", "--concurrency", "2", "--plan", "shuffle", "--rounds", "3", "--link-rate", "80mbit")
}

func deathEverySecond(death, how string) scenario {
	return scenario{slow: true, how: how, faults: []string{on("began", 1, fmt.Sprintf(`"every": "1s", "do": %q`, death))},
		script: func(s *harness) { s.requireUnmatchedRows(s.succeedLocally(s.start())) }}
}
