package location_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"lockstep/internal/joblog"
	"lockstep/internal/location"
	"lockstep/internal/proto/wire"
	"lockstep/store"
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

// expectFailure is expectGap for a check of the right result.
func expectFailure(w *world, holds bool, right string) {
	expectGap(w, !holds, "it is not so that "+right)
}

func TestGapSuccessOfADeadJobCanStandAloneInAnEmptiedBucket(t *testing.T) {
	simulate(t, modelOfS3, 0, func(w *world) {
		old := w.submit("old", false, forever)
		old.slow = "publish _SUCCESS"
		w.run()
		w.empty()
		old.steps, old.slow = 1, ""
		w.run()
		expectFailure(w, len(w.keys(location.SuccessKey)) == 0, "an emptied location has no _SUCCESS")
		if keys := w.keys(""); !w.succeeded(old) || len(keys) != 1 {
			w.violate("the dead job's _SUCCESS does not stand alone: %q", keys)
		}
		next := w.submit("next", false, forever)
		if w.run(); next.err == nil {
			w.violate("the next job has not been refused")
		}
		w.finish("next", true)
	})
}

// blindRemoves ignores the condition and the fence of a removal, as LocalStack does, and MinIO once it has accepted the request.
type blindRemoves struct{ store.Store }

func (s blindRemoves) RemoveVersion(_ context.Context, o store.Object) error {
	return s.Remove(context.Background(), []string{o.Key})
}

func TestGapALateRemovalThatTheStoreAcceptsCanTakeALaterSuccess(t *testing.T) {
	simulate(t, modelOfMinIO, 0, func(w *world) {
		w.finish("earlier", false)
		old := w.submit("old", true, forever)
		old.slow = "remove-version"
		w.run()
		old.Store = blindRemoves{w.store}
		last := w.finish("last", true)
		w.wakeAll()
		w.run()
		expectFailure(w, w.succeeded(last), "a job that has finished keeps its _SUCCESS")
		if again := w.finish("last", false); again.job != last.job {
			w.violate("its command has not put that back")
		}
	})
}

func TestGapOnS3TheEarlierSuccessGoesBeforeTheNewFilesAreReadBack(t *testing.T) {
	simulate(t, modelOfS3, 0, func(w *world) {
		earlier := w.finish("earlier", false)
		p := w.untilCommit("job", true)
		p.misses, p.steps, p.slow = 1, forever, "stage part"
		w.run()
		expectFailure(w, w.succeeded(earlier), "the earlier _SUCCESS stays while a damaged file is made again")
	})
}

func TestGapARemovalThatNoTrialShowsToBeDeniedLeavesAnOverwriteHalfDone(t *testing.T) {
	simulate(t, modelOfS3, 0, func(w *world) {
		w.finish("earlier", false)
		p := w.untilCommit("job", true)
		p.Store = refusing(w.store, "remove", w.keys("part-")[1])
		w.wakeAll()
		w.run()
		if !errors.Is(p.err, errExpired) {
			w.violate("the job has ended with %v", p.err)
		}
		expectFailure(w, len(w.keys(location.SuccessKey)) > 0, "one of the outputs has its _SUCCESS")
		if again := w.finish("job", true); again.job != p.job {
			w.violate("its command has not finished the swap")
		}
	})
}
