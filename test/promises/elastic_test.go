package promises

import (
	"slices"
	"testing"
	"testing/fstest"
)

// closing returns the record of a job whose first round, saved as entry 3, does without rank 1.
func closing() *fakeRecord {
	s, attempt := &fakeRecord{files: fstest.MapFS{}}, Attempt{Round: 1}
	s.put(claimKey, encode(map[string]any{"number": 1, "job": testJob}))
	s.takeOver(0, "next", map[string]int{"least": 1})
	s.rewrite(1, `"ranks":2`, `"ranks":2,"elastic":true`)
	s.admit(0, 1)
	s.admit(1, 2)
	s.coordinator(Event{Kind: "opened", Attempt: attempt})
	s.worker(0, 1, Event{Kind: "began"})
	s.worker(0, 1, Event{Kind: "finished"})
	s.coordinator(Event{Kind: "accepted", Attempt: attempt, Holder: s.holders[0]})
	s.coordinator(Event{Kind: "evicted", Holder: s.holders[1]})
	floor := Holder{1, s.holders[1].Incarnation + 1}
	s.append("floors", []Holder{floor})
	s.coordinator(Event{Kind: "closed", Attempt: attempt, Holder: floor})
	checkpoints := []map[string]any{{"incarnation": s.holders[0].Incarnation}, {"incarnation": floor.Incarnation, "closed": true}}
	s.append("save", map[string]any{"round": 1, "checkpoints": checkpoints}, "next", map[string]any{})
	s.coordinator(Event{Kind: "saved", Attempt: attempt, Entry: s.entries})
	return s
}

func TestAWrongClosingIsCaught(t *testing.T) {
	resize := func(resumed bool) func(*fakeRecord) {
		return func(s *fakeRecord) { s.append("takeover", map[string]any{"ranks": 5, "resumed": resumed}) }
	}
	restore := func(key string) func(*fakeRecord) {
		return func(s *fakeRecord) {
			s.worker(0, 2, Event{Kind: "restored", Checkpoint: []Object{{Key: statePrefix + key}}})
		}
	}
	for name, c := range map[string]struct {
		rule   Rule
		doctor func(*fakeRecord)
	}{
		"a sound one":                  {"", func(*fakeRecord) {}},
		"a resume with more ranks":     {"", resize(true)},
		"an object of the closed rank": {"", restore("1/1.0-2-1-put")},
		"the state of the closed rank": {Resumption, restore("1/1.0-2-1")},
		"an object of another attempt": {Resumption, restore("1/1.1-2-1-put")},
		"a takeover with more ranks":   {LogOrder, resize(false)},
		"a job that is not elastic":    {EveryRankHere, func(s *fakeRecord) { s.rewrite(1, `"elastic":true`, `"elastic":false`) }},
		"a plan that needs all":        {EveryRankHere, func(s *fakeRecord) { s.rewrite(1, `"least":1`, `"least":0`) }},
		"a plan that needs more":       {EveryRankHere, func(s *fakeRecord) { s.rewrite(1, `"least":1`, `"least":2`) }},
		"some of its work is saved":    {EveryRankHere, func(s *fakeRecord) { s.rewrite(3, `"closed":true`, `"closed":true,"report":"AA=="`) }},
		"it has a holder":              {SingleHolder, func(s *fakeRecord) { s.event("evicted").Kind = "retired" }},
		"the log bars another rank":    {SingleHolder, func(s *fakeRecord) { s.rewrite(2, `ank":1`, `ank":7`) }},
		"the floor is its holder's":    {SingleHolder, func(s *fakeRecord) { s.event("closed").Incarnation-- }},
		"nobody closed it":             {Fence, func(s *fakeRecord) { s.event("closed").Kind = "launched" }},
		"an unsaved file is discarded": {Manifest, func(s *fakeRecord) { s.rewrite(3, `"next":{}`, `"next":{"discard":["x"]}`) }},
	} {
		s := closing()
		c.doctor(s)
		v := judged(t, s.record())
		if c.rule == "" && v.Err() != nil || c.rule != "" && !slices.ContainsFunc(v.Violations, func(b Violation) bool { return b.Rule == c.rule }) {
			t.Errorf("%s: %v", name, v.Err())
		}
	}
}
