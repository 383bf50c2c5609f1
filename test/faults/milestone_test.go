package faults

import (
	"encoding/json"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"lockstep/test/promises"
	"lockstep/test/trial"
)

// In a milestoneStory workers die once every rank has saved some state in mid-round. The round cannot end until all faults are injected, and so many successors have come.
type milestoneStory struct {
	faults, flags []string
	successors    int
	// redone is a part of the reason for which a program's round must be redone. Without one, it must not be.
	redone string
	// damage is what has become of rank 1's state when it is first read: it is "corrupt" or "gone".
	damage string
	// With replay, rank 1 may finish once all have passed the milestone.
	replay bool
}

// milestoneStories know a successor by an event, of which the first workers have written so many.
func milestoneStories(round int, event string, before int) map[string]milestoneStory {
	at := func(kind string, nth int, what string) string { return onNth(kind, round, nth, what) }
	successor := func(nth int, what string) string { return at(event, before+nth, what) }
	kill := func(ranks string) string { return `"do": "kill", "ranks": [` + ranks + `]` }
	death, takeover := at("passed", workers, kill("1")), successor(1, `"do": "kill", "role": "coordinator"`)
	// The next coordinator never hears of rank 2's milestone, so its replacement needs what rank 1's has skipped.
	forgotten, viaStore := []string{death, takeover, successor(1, kill("2"))}, []string{"--exchange", "store"}
	return map[string]milestoneStory{
		"a-death-and-its-replacements":  {successors: 3, faults: []string{death, successor(1, killSelf), successor(2, vanishSelf)}},
		"several-deaths":                {successors: 3, faults: []string{at("passed", workers, kill("0, 4, 7"))}},
		"all-workers-killed":            {successors: workers, faults: []string{at("passed", workers, `"do": "kill", "share": 1`)}},
		"deaths-through-the-store":      {successors: 2, faults: []string{at("passed", workers, kill("1, 6"))}, flags: viaStore},
		"before-it-has-registered":      {successors: 1, faults: []string{at("passed", workers, `"do": "freeze", "role": "rendezvous", "for": "3s"`), death}},
		"corrupt":                       {successors: 1, faults: []string{death}, damage: "corrupt", redone: "is corrupt"},
		"gone":                          {successors: 1, faults: []string{death}, damage: "gone", redone: "is gone"},
		"known-after-a-takeover":        {successors: 2, faults: []string{death, takeover, at("passed", 2*workers, kill("2"))}},
		"forgotten-in-a-takeover":       {successors: 1, faults: forgotten, redone: "began at a milestone"},
		"forgotten-through-the-store":   {successors: 1, faults: forgotten, redone: "began at a milestone", flags: viaStore},
		"a-finished-rank-replays-later": {successors: 2, faults: []string{at("accepted", 1, kill("1, 5"))}, replay: true},
		"silent-deaths-of-all":          {successors: workers, faults: []string{at("passed", workers, `"do": "kill-silently", "share": 1`)}},
		// A kernel resets a connection that has unread data, where it would close any other.
		"unread-messages-as-all-are-killed": {successors: workers, faults: []string{
			at("passed", workers, `"do": "freeze", "share": 1`), at("passed", workers, `"at": "700ms", "do": "kill", "share": 1`),
		}},
	}
}

func TestAProgramsReplacementsBeginAtItsMilestone(t *testing.T) {
	t.Parallel()
	for name, m := range milestoneStories(1, "resumed", 0) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			count := func(events []promises.Event, kind, reason string) int {
				return len(slices.DeleteFunc(slices.Clone(events), func(e promises.Event) bool { return e.Kind != kind || !strings.Contains(e.Reason, reason) }))
			}
			all := onceSeen(t, dir, "resumed", func(events []promises.Event) bool {
				return count(events, "resumed", "") >= m.successors && trial.Distinct(trial.Injections(events)) >= len(m.faults)
			})
			rank1 := all
			if m.replay {
				rank1 = onceSeen(t, dir, "passed", func(events []promises.Event) bool { return count(events, "passed", "") >= workers })
			}
			args, _ := json.Marshal(map[string]string{"All": all, "Rank1": rank1, "Damage": m.damage, "Out": filepath.Join(dir, "out")})
			flags := []string{"--args", string(args), "--workers", strconv.Itoa(workers), "--link-rate", "8mbit", "--memory", "1GiB"}
			out, events := runAndJudgeIn(t, dir, nil, m.faults, "testdata/milestone", append(flags, m.flags...)...)
			if right := len(textsIn(out)); right != workers {
				t.Errorf("%d ranks had the right result", right)
			}
			if want := min(len(m.redone), 1); count(events, "redone", "") != want || count(events, "redone", m.redone) != want {
				t.Errorf("%d rounds were redone, and %d of them for %q", count(events, "redone", ""), count(events, "redone", m.redone), m.redone)
			}
			if m.replay && count(events, "began", "replay") == 0 {
				t.Error("no rank replayed")
			}
			requireInjected(t, m.faults, events)
		})
	}
}
