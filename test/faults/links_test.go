package faults

import (
	"fmt"
	"slices"
)

// mostLinksSlow has six of eight links at a fortieth from their start. The job has one round, unless that is ended to go on without them.
func mostLinksSlow(how, plan string) scenario {
	sc := scenario{s3: true, calm: true, slow: true, needsCores: true, how: how, flags: []string{"--link-rate", "40mbit", "--rounds", "0", "--plan", plan}}
	for _, rank := range []int{1, 2, 3, 5, 6, 7} {
		sc.faults = append(sc.faults, fmt.Sprintf(`{"on": {"event": "started", "rank": %d}, "do": "slow", "ranks": [%[1]d], "rate": "1mbit"}`, rank))
	}
	sc.script = func(s *harness) {
		result := s.succeed(s.start())
		s.requireUnmatchedRows(result)
		verdict, err := s.Judge()
		if s.check(err); !slices.ContainsFunc(verdict.Away, func(rank int) bool { return rank%4 > 0 }) {
			s.Errorf("the rounds were %q, and the ranks %v were away", verdict.Labels, verdict.Away)
		}
	}
	return sc
}
