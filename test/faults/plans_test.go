package faults

import (
	"flag"
	"fmt"
	"maps"
	"slices"

	"lockstep/test/promises"
	"lockstep/test/trial"
)

// shuffle is off for its time; `make more-faults` turns it on. No gain measured; it made finding 15 of journal/independent-review.md.
var plan = flag.String("plan", "lookup", "the plan of every scenario that names none")

// planFaults repeat some faults with the shuffle plan, and in jobs that build and probe in one round.
func planFaults() map[string]scenario {
	all := map[string]scenario{}
	for _, name := range []string{
		"nothing-goes-wrong", "workers-killed-in-every-phase", "workers-die-before-they-tell", "workers-killed-silently", "workers-killed-on-the-grid",
		"workers-killed-exchanging-through-the-store", "workers-killed-redoing-the-round", "deaths-during-recovery", "all-workers-killed",
	} {
		all[name+"-by-shuffle"] = workerFaults[name].with("--plan", "shuffle")
	}
	for _, name := range []string{"cut-off-one-way", "cut-off-from-peers", "lossy-and-slow-links", "links-too-slow-to-answer-on", "mappings-flushed", "mixed-gateways"} {
		all[name+"-by-shuffle"] = networkFaults[name].with("--plan", "shuffle")
	}
	for _, job := range []oneRound{
		{name: "by-default", round: 1, flags: []string{"--plan", "auto"}},
		{name: "by-shuffle", round: 2, flags: []string{"--plan", "shuffle"}},
		{name: "by-lookup-of-repeated-keys", round: 2, flags: []string{"--plan", "lookup", "--compress", "on"}, repeatedKeys: true},
	} {
		maps.Copy(all, job.scenarios())
	}
	return all
}

func (sc scenario) with(flags ...string) scenario {
	sc.flags = slices.Concat(sc.flags, flags)
	return sc
}

// oneRound is a job that joins in one round, which is its second if it samples the keys first.
type oneRound struct {
	name         string
	round        int
	flags        []string
	repeatedKeys bool
	// flushedEarly says that the gateways may be flushed before all workers have come. That is a fault of those that have not.
	flushedEarly bool
}

func (j oneRound) scenarios() map[string]scenario {
	at := func(kind, what string) string { return on(kind, j.round, what) }
	all := map[string]scenario{}
	for name, sc := range map[string]scenario{
		"workers-killed-at-every-event": {faults: []string{
			j.kill(1, "began"), j.kill(2, "shuffled"), j.kill(3, "stepped"), j.kill(4, "finished"), at("sealed", killSelf),
		}},
		// The links are slow enough for most deaths to fall in the middle of a stream.
		"workers-killed-one-after-another": {flags: []string{"--link-rate", "20mbit"}, faults: []string{
			at("shuffled", `"at": "300ms", "every": "1100ms", "times": 8, "do": "kill"`),
		}},
		"workers-vanish-and-the-coordinator-is-killed": {flags: []string{"--topology", "grid"}, faults: []string{
			at("shuffled", `"do": "kill-silently", "count": 2`), at("evicted", killSelf),
		}},
		"links-are-cut-lossy-and-flushed": {faults: []string{
			at("began", `"do": "lose", "loss": 0.05, "count": 3, "for": "8s"`),
			// By then all have come. One that is flushed as it comes is a second late, as in mappings-flushed-as-workers-start.
			onNth("shuffled", j.round, workers, `"do": "flush"`),
			at("shuffled", `"do": "cut-off", "self": true, "direction": "out"`),
		}},
		"links-are-cut-lossy-and-flushed-early": {script: j.succeedAfterAnEarlyFlush, faults: []string{
			at("began", `"do": "lose", "loss": 0.05, "count": 3, "for": "8s"`), at("shuffled", `"do": "flush"`),
			at("shuffled", `"do": "cut-off", "self": true, "direction": "out"`),
		}},
		"sealed-ranks-die": {s3: true, script: j.sealedRanksDie, faults: []string{
			killSealedRanks(j.round), onNth("began", j.round, workers+1, `"at": "150ms", `+killSelf),
		}},
	} {
		if sc.script == nil {
			sc.script = j.succeed
		}
		sc.repeatedKeys, sc.needsCores = j.repeatedKeys, true
		all[name+"-in-one-round-"+j.name] = sc.with("--rounds", "0").with(j.flags...)
	}
	return all
}

// kill returns a fault that kills a rank on its own event of a kind.
func (j oneRound) kill(rank int, kind string) string {
	return fmt.Sprintf(`{"on": {"event": %q, "round": %d, "rank": %d}, %s}`, kind, j.round, rank, killSelf)
}

// succeed requires that no rank's death made the others work again. Leftover rounds may follow, for the work and the match flags
// of ranks that a fault has hit: at most one for each hit. It follows the round that felt the hit, or the next if that came too late for its plan.
func (j oneRound) succeed(s *harness) {
	j.requireLocalCost(s, s.succeed(s.start()))
}

func (j oneRound) succeedAfterAnEarlyFlush(s *harness) {
	j.flushedEarly = true
	j.succeed(s)
}

// requireLocalCost is also given the ranks whose uploads the script has stalled in the round. That is a fault too, and may make them late.
func (j oneRound) requireLocalCost(s *harness, result trial.Result, stalled ...int) {
	verdict, err := s.Judge()
	s.check(err)
	if result.Saved < j.round || result.Redone > 0 {
		s.Errorf("%d rounds were saved and %d redone", result.Saved, result.Redone)
	}
	unspent := s.hits()
	s.Logf("rounds %q, left by %v, told in %v, hits %v", verdict.Labels, verdict.Left, verdict.Told, unspent)
	for round := j.round + 1; round <= result.Saved; round++ {
		needed := slices.Contains(verdict.Told, round) || slices.ContainsFunc(verdict.Left, func(l promises.Leaving) bool { return l.Round == round-1 })
		cause := slices.IndexFunc(unspent, func(h hit) bool { return h.from < round && h.to >= round-2 })
		if !needed || cause < 0 {
			s.Fatalf("no fault of its own explains round %d", round)
		}
		unspent = slices.Delete(unspent, cause, cause+1)
	}
	for _, left := range verdict.Left {
		if left.Round == j.round && left.Reason == "late" && slices.Contains(stalled, left.Rank) {
			continue
		}
		if j.flushedEarly && s.wasFlushedAsItCame(left.Rank) {
			continue
		}
		if s.count(func(e promises.Event) bool { return e.Kind == "fault" && e.Rank == left.Rank }) == 0 {
			s.Errorf("a healthy rank left its work: %+v", left)
		}
	}
}

// wasFlushedAsItCame reports whether the gateways forgot their mappings before a rank's first worker had started.
// That worker may have been waiting for the coordinator's answer, which is then lost.
func (s *harness) wasFlushedAsItCame(rank int) bool {
	events := s.events()
	flush := slices.IndexFunc(events, func(e promises.Event) bool { return e.Kind == "fault" && e.Reason == "flush" })
	return flush >= 0 && !slices.ContainsFunc(events, func(e promises.Event) bool {
		return e.Kind == "started" && e.Rank == rank && e.Time.Before(events[flush].Time)
	})
}

// A hit is what one fault did to one process. It is felt from a round, and to that in which the victim was evicted, if it was.
type hit struct{ rank, from, to int }

// hits returns them in the order in which they ended.
func (s *harness) hits() (hits []hit) {
	events := s.events()
	for _, fault := range events {
		if fault.Kind != "fault" {
			continue
		}
		h := hit{fault.Rank, fault.Round, fault.Round}
		if i := slices.IndexFunc(events, func(e promises.Event) bool {
			return e.Kind == "evicted" && e.Rank == fault.Rank && (e.Holder == fault.Holder || fault.Holder == promises.Holder{Rank: e.Rank} && e.Time.After(fault.Time))
		}); i >= 0 {
			h.to = max(h.to, events[i].Round)
		}
		hits = append(hits, h)
	}
	slices.SortStableFunc(hits, func(a, b hit) int { return a.to - b.to })
	return hits
}

func (j oneRound) sealedRanksDie(s *harness) {
	j.requireLocalCost(s, s.succeedWithSealsOfTheDead(j.round), 0, 3, 4, 5, 6, 7)
}
