package faults

import (
	"fmt"
	"strings"
	"testing"

	"lockstep/test/promises"
	"lockstep/test/trial"
)

// Nine ranks stand in three rows, so rank 8's frames for rank 0 are forwarded
// by rank 6. Rank 6 is cut off once it has finished, when no rank waits for it.
func TestACornerThatIsCutOffCostsNoHealthyWorker(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		late     string
		replaced bool
	}{
		"frames take the other corner":   {late: "2s"},
		"it is replaced if time is left": {late: "25s", replaced: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			evicted := false
			for _, e := range cutOffACorner(t, c.late) {
				if e.Kind != "evicted" {
					continue
				}
				evicted = true
				if e.Rank != 6 {
					t.Errorf("%v was healthy, and was replaced because %s", e.Holder, e.Reason)
				}
			}
			if c.replaced && !evicted {
				t.Error("rank 6 was not replaced")
			}
		})
	}
}

// cutOffACorner runs the job, checks its answer and its record, and returns its events.
func cutOffACorner(t *testing.T, late string) []promises.Event {
	fault := `{"on": {"event": "finished", "rank": 6}, "do": "cut-off", "self": true, "from": ["peers"]}`
	sums, events := runProgram(t, []string{fault}, "./corner", "--args", late, "--workers", "9", "--topology", "grid")
	if got := strings.Join(sums, " "); got != fmt.Sprint(8*9/2) {
		t.Errorf("the sum of the ranks is %q", got)
	}
	if len(trial.Injections(events)) != 1 {
		t.Error("the fault was not injected")
	}
	return events
}
