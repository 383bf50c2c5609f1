package location_test

import (
	"testing"

	"lockstep/internal/joblog"
	"lockstep/internal/location"
	"lockstep/internal/proto/wire"
)

func TestTheSealOfACoordinatorThatMayNotAbortAndDiesIsRemoved(t *testing.T) {
	simulate(t, modelOfMinIO, 0, func(w *world) {
		s := unaborting{w.store.(*bucket)}
		s.idFormat, w.store = "00000000-0000-0000-0000-%012d", s // as on versitygw
		first := w.submit("job", false, forever)
		first.slow = "remove _lockstep/publishing-"
		w.run()
		w.store = s.bucket
		again := w.submit("job", false, forever) // The inventory has outlasted _SUCCESS, so this only reports the job.
		if w.run(); !again.done || again.err != nil || !w.succeeded(first) {
			w.violate("the same command has not succeeded: %v", again.err)
		}
		if left := w.keys("_lockstep/publishing-"); len(left) > 0 {
			w.violate("%q is left", left)
		}
	})
}

func TestABucketLosesTheCopyOfADirectorysStagedFile(t *testing.T) {
	simulate(t, modelOfS3, 0, func(w *world) {
		_ = w.store.Put(w.Context(), "_lockstep/staged/part-00000-0001-0-0000000000000001.parquet.ABCDEF")
		if w.finish("job", false); len(w.keys("_lockstep/staged/")) > 0 {
			w.violate("it is still there")
		}
	})
}

func TestAnOverwriteLeavesAFolderThatIsNamedLikeAChecks(t *testing.T) {
	simulate(t, modelOfS3, 0, func(w *world) {
		w.finish("job", false)
		_ = w.store.Put(w.Context(), "_verify-20270109/signed-off.txt")
		if w.finish("next", true); len(w.keys("_verify-")) == 0 {
			w.violate("a user's file has gone")
		}
	})
}

func TestAResumeFreesTheReserveBeforeItsEntry(t *testing.T) {
	ctx, s := t.Context(), openDirectory(t, t.TempDir())
	found, err := location.Submit(ctx, s, submission("job", false))
	noError(t, err)
	noError(t, found.KeepRoom(ctx, joblog.Entry{Takeover: &joblog.Takeover{}}))
	before, _ := s.List(ctx, "")
	_, err = found.ListUnsaved(ctx)
	if after, _ := s.List(ctx, ""); err != nil || len(before) != 1 || len(after) > 0 {
		t.Errorf("%v has become %v: %v", before, after, err)
	}
}

func TestAResumeFreesWhatEarlierWorkersHaveExchanged(t *testing.T) {
	ctx, s := t.Context(), openDirectory(t, t.TempDir())
	found, err := location.Submit(ctx, s, submission("job", false))
	noError(t, err)
	found.Log.Attempt.Round = 2
	saved := joblog.StateKey(found.Job, 1, wire.Peer{}, wire.Attempt{Round: 1}, 1)
	noError(t, s.Put(ctx, saved), s.Put(ctx, joblog.ExchangeKey(found.Job, 1, wire.Peer{}, 1)))
	unsaved, err := found.ListUnsaved(ctx)
	noError(t, err, unsaved.Remove(ctx))
	if left, _ := s.List(ctx, ""); len(left) != 1 || left[0].Key != saved {
		t.Errorf("%v is left", left)
	}
}
