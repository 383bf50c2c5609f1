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
	for name, late := range map[string]string{"frames take the other corner": "2s", "it stays however long that lasts": "25s"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, e := range cutOffACorner(t, late) {
				if e.Kind == "evicted" {
					t.Errorf("%v was healthy, and was replaced because %s", e.Holder, e.Reason)
				}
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
