package location_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"lockstep/internal/joblog"
	"lockstep/internal/proto/wire"
)

// These tests show what journal/details-location.md leaves open. Each is expected to fail.
func expectGap(w *world, shows bool, what string) {
	if !shows {
		w.violate("this gap has closed, so make a promise of it: %s", what)
	}
	w.Log("expected failure:", what)
}

func TestGapThreeEmptyingsCanLeaveALocationRefusedOnMinIO(t *testing.T) {
	simulate(t, modelOfMinIO, 0, func(w *world) {
		w.submit("old", false, forever).slow = "publish part"
		w.run()
		w.empty()
		w.submit("second", false, forever).slow = "get _lockstep/publishing"
		w.run()
		w.empty()
		w.submit("third", false, forever).slow = "discard part"
		w.run()
		w.empty()
		last := w.submit("last", false, forever)
		w.run()
		expectGap(w, strings.Contains(fmt.Sprint(last.err), "the list of them was deleted"), "an empty location is refused")
	})
}

func TestGapACoordinatorThatDiesAsItRemovesAnInventoryLeavesUploadsBehind(t *testing.T) {
	simulate(t, modelOfMinIO, 0, func(w *world) {
		w.submit("job", false, forever).slow = "discard _lockstep/publishing-"
		w.run()
		w.finish("job", false)
		w.finish("next", true)
		expectGap(w, len(w.store.(*bucket).uploads) > 0, "uploads outlive the same command and the next job")
	})
}

func TestGapAWorkerThatWakesLateLeavesWorkingFilesBehind(t *testing.T) {
	simulate(t, modelOfS3, 0, func(w *world) {
		job := w.finish("job", false).job
		w.start("replaced worker", forever, func(p *process, ctx context.Context) error {
			_, err := p.work(ctx, job, 0, wire.Attempt{Round: 1})
			return err
		})
		w.run()
		isLittered := func() bool { return len(w.keys(joblog.StatePrefix(job)))+len(w.store.(*bucket).uploads) > 0 }
		expectGap(w, isLittered(), "a checkpoint and an upload outlive the commit")
		again := w.submit("job", false, forever)
		if w.run(); again.err != nil || isLittered() {
			w.violate("the same command has not removed them: %v", again.err)
		}
	})
}
