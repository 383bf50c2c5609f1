package faults

import (
	"flag"
	"fmt"
	"math/rand/v2"
)

// Off for its time; `make more-faults` turns it on. No gain measured; it made finding 25 of journal/independent-review.md.
var lastingRuns = flag.Uint64("lasting", 0, "also run this many jobs with random faults that are never undone")

// lastingFaults draws what the lab's own draw does not: faults that never
// end, so that the job finishes only if the system finds the right victim.
func lastingFaults() map[string]scenario {
	all := map[string]scenario{}
	for seed := range *lastingRuns {
		rng := rand.New(rand.NewPCG(seed, 0))
		pick := func(choices ...string) string { return choices[rng.IntN(len(choices))] }
		s := scenario{s3: seed%2 == 0, flags: []string{
			"--topology", pick("full", "grid"), "--nat", pick("cone", "cone=70,symmetric=30", "symmetric"), "--exchange", pick("direct", "direct", "store"),
		}}
		for _, round := range rng.Perm(lastRound - 1)[:3] {
			cut := fmt.Sprintf(`"do": "cut-off", "direction": %q`, pick("", "in", "out"))
			s.faults = append(s.faults, on(pick("began", "finished"), round+1, pick(
				`"do": "freeze"`, `"do": "kill-silently", "count": 2`, cut,
				cut+`, "from": ["peers"]`, cut+`, "from": ["peers"], "count": 2`, cut+`, "from": ["worker"]`,
				cut+`, "from": ["coordinator"]`, cut+`, "from": ["rendezvous"]`,
				cut+`, "role": "coordinator"`, cut+`, "role": "relay"`, `"do": "freeze", "role": "coordinator"`,
				`"do": "lose", "loss": 0.4`,
			)))
		}
		all[fmt.Sprint("lasting-", seed)] = s
	}
	return all
}
