package faults

import (
	"slices"
	"strings"
	"testing"

	"lockstep/test/promises"
)

// partition cuts all gateways off from each other and from the relays, for good.
func partition(kind string, round int) []string {
	return []string{on(kind, round, `"do": "blackhole"`), on(kind, round, `"do": "cut-off", "role": "relay", "count": 2`)}
}

// routeFaults leave the workers no good way to each other but the store.
func routeFaults() map[string]scenario {
	says := func(why string) func(*harness) {
		return func(s *harness) {
			if result := s.succeed(s.start()); !strings.Contains(result.Messages, "The store was used because "+why) {
				s.Errorf("the summary does not say that %s:\n%s", why, result.Messages)
			}
		}
	}
	halves := []string{"--workers-per-nat", "4"}
	return map[string]scenario{
		"partitioned":                {slow: true, calm: true, s3: true, flags: halves, faults: partition("shuffled", 3), script: says("some workers had no route")},
		"partitioned-from-the-start": {slow: true, calm: true, faults: partition("launched", 0), script: says("some workers had no route")},
		"partitioned-on-the-grid":    {slow: true, calm: true, flags: append(halves, "--topology", "grid"), faults: partition("shuffled", 3)},
		"partitioned-while-processes-die": {slow: true, flags: halves, faults: append(partition("shuffled", 2),
			on("shuffled", 4, killSelf), on("shuffled", 5, `"do": "kill", "role": "coordinator"`), on("shuffled", 6, vanishSelf))},
		"symmetric-with-slow-relays": {slow: true, calm: true, flags: []string{"--nat", "symmetric"}, script: says("a relay was too slow"),
			faults: []string{on("opened", 3, `"do": "slow", "role": "relay", "count": 2, "rate": "1mbit"`)}},
		"symmetric-on-the-grid": {calm: true, flags: []string{"--nat", "symmetric", "--topology", "grid"}, script: says("too many workers are behind symmetric NAT")},
	}
}

func TestAnyProgramGoesOnThroughTheStoreAfterAPartition(t *testing.T) {
	t.Parallel()
	texts, events := runProgram(t, partition("saved", 2), "../../internal/programs/exercise", "--args", "1000000", "--workers", "6", "--link-rate", "80mbit", "--memory", "1GiB")
	if slices.ContainsFunc(events, func(e promises.Event) bool { return e.Kind == "evicted" }) || len(texts) == 0 {
		t.Errorf("a healthy worker was replaced, or the output is only %q", texts)
	}
}
