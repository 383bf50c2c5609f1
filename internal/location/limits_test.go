package location_test

import (
	"context"
	"errors"
	"testing"

	"lockstep/internal/location"
	"lockstep/store"
)

// These tests show the limits that docs/location.md states, and the way on from each.
func expectLimit(w *world, shows bool, what string) {
	if !shows {
		w.violate("docs/location.md says that %s, which is not so", what)
	}
}

func TestSuccessOfADeadJobCanStandAloneInAnEmptiedBucket(t *testing.T) {
	simulate(t, modelOfS3, 0, func(w *world) {
		old := w.submit("old", false, forever)
		old.slow = "publish _SUCCESS"
		w.run()
		w.empty()
		old.steps, old.slow = 1, ""
		w.run()
		expectLimit(w, w.succeeded(old) && len(w.keys("")) == 1, "_SUCCESS stands over no files")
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

func TestALateRemovalThatTheStoreAcceptsCanTakeALaterSuccess(t *testing.T) {
	simulate(t, modelOfMinIO, 0, func(w *world) {
		w.finish("earlier", false)
		old := w.submit("old", true, forever)
		old.slow = "remove-version"
		w.run()
		old.Store = blindRemoves{w.store}
		last := w.finish("last", true)
		w.wakeAll()
		w.run()
		expectLimit(w, !w.succeeded(last), "a job that has finished has lost its _SUCCESS")
		if again := w.finish("last", false); again.job != last.job {
			w.violate("its command has not put that back")
		}
	})
}

func TestOnS3TheEarlierSuccessGoesBeforeTheNewFilesAreReadBack(t *testing.T) {
	simulate(t, modelOfS3, 0, func(w *world) {
		earlier := w.finish("earlier", false)
		p := w.untilCommit("job", true)
		p.misses, p.steps, p.slow = 1, forever, "stage part"
		w.run()
		expectLimit(w, !w.succeeded(earlier), "there is no _SUCCESS while a damaged file is made again")
	})
}

func TestABucketThatProtectsASingleFileLeavesAnOverwriteHalfDone(t *testing.T) {
	simulate(t, modelOfS3, 0, func(w *world) {
		w.finish("earlier", false)
		p := w.untilCommit("job", true)
		p.Store = refusing(w.store, "remove", w.keys("part-")[1])
		w.wakeAll()
		w.run()
		expectLimit(w, errors.Is(p.err, errExpired) && len(w.keys(location.SuccessKey)) == 0, "neither output has a _SUCCESS")
		if again := w.finish("job", true); again.job != p.job {
			w.violate("its command has not finished the swap")
		}
	})
}
