package api_test

import (
	"strings"
	"testing"

	"lockstep"
	"lockstep/locksteptest"
)

func TestAFinishedJobIsReportedOnlyIfItsProgramSaysWhatItReads(t *testing.T) {
	p, o := writing("rows", nil), locksteptest.Options{Ranks: 1, Out: t.TempDir()}
	p.Inputs = nil
	succeed(t, locksteptest.Run(t, p, o))
	if r, _ := locksteptest.Run(t, p, o).Wait(); r.Status != "refused" || !strings.Contains(r.Reason, "lockstep.NoInputs") {
		t.Errorf("run again, the job has %s: %s", r.Status, r.Reason)
	}
	checkHolds(t, o.Out, "rows")

	p.Inputs, o.Out = lockstep.NoInputs, t.TempDir()
	succeed(t, locksteptest.Run(t, p, o))
	if !succeed(t, locksteptest.Run(t, p, o)).AlreadyFinished {
		t.Error("a job that reads nothing was run again")
	}
}
