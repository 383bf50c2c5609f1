package location_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"lockstep/internal/joblog"
	"lockstep/internal/location"
	"lockstep/internal/proto/control"
	"lockstep/internal/report"
	"lockstep/store"
)

// unavailableFor is a store that is down for one method.
type unavailableFor struct {
	store.Store
	method string
}

func (s unavailableFor) List(ctx context.Context, prefix string) ([]store.Object, error) {
	if s.method == "List" {
		return nil, store.ErrUnavailable
	}
	return s.Store.List(ctx, prefix)
}

func (s unavailableFor) Put(ctx context.Context, key string, parts ...[]byte) error {
	if s.method == "Put" {
		return store.ErrUnavailable
	}
	return s.Store.Put(ctx, key, parts...)
}

func (s unavailableFor) Create(ctx context.Context, key string, data []byte) error {
	if s.method == "Create" && strings.HasSuffix(key, "create-once") {
		return store.ErrUnavailable
	}
	return s.Store.Create(ctx, key, data)
}

func TestAnOutageOfTheLocationIsNoRefusal(t *testing.T) {
	for _, method := range []string{"List", "Put", "Create"} {
		s, _ := realDirectory(t)
		found, err := location.Submit(t.Context(), unavailableFor{s, method}, submission("job", false))
		if err == nil {
			err = found.Begin(t.Context(), func(context.Context) error { return nil })
		}
		if err == nil || control.FailureOf(err, control.Refuse).Recovery != control.Fail {
			t.Errorf("%s: got %v", method, err)
		}
	}
}

func TestAnOutageIsNotTakenForALocationWithoutAJob(t *testing.T) {
	if _, err := location.EarlierClaim(t.Context(), unavailableFor{newBucket(), "List"}, submission("job", false)); err == nil {
		t.Error("the job would choose its ranks anew, and be refused by its own log")
	}
}

func TestStatusNamesWhatIsGoneFromAFinishedJobsLog(t *testing.T) {
	for _, from := range []int{0, -1} {
		simulate(t, modelOfS3, 0, func(w *world) {
			w.finish("job", false)
			entries := slices.DeleteFunc(w.keys(""), func(key string) bool { return !strings.Contains(key, "/log/") })
			slices.Sort(entries)
			w.dropEntries(entries[(from+len(entries))%len(entries)])
			if status, err := location.ReadStatus(w.Context(), w.store); !strings.Contains(fmt.Sprint(err), "is gone") {
				w.violate("got %+v and %v", status, err)
			}
		})
	}
}

func TestWhatIsKeptBesideALogIsNoGapInIt(t *testing.T) {
	simulate(t, modelOfS3, 0, func(w *world) {
		job := w.finish("job", false).job
		for _, name := range []string{"log.tgz", "log.bak/00000099.json", "log-copy/notes", "log/00000099.json~"} {
			_ = w.store.Put(w.Context(), joblog.JobPrefix(job)+name)
		}
		if _, err := location.ReadStatus(w.Context(), w.store); err != nil {
			w.violate("got %v", err)
		}
	})
}

func TestALostFirstEntryIsNamedAndTheJobGoesOnOnceItIsBack(t *testing.T) {
	simulate(t, modelOfS3, 0, func(w *world) {
		p := w.untilCommit("job", true)
		for len(w.keys("part-")) == 0 {
			p.steps = 1
			w.run()
		}
		key := joblog.Key(p.job, 1)
		entry, _ := w.store.Get(w.Context(), key)
		w.dropEntries(key)
		_, takeover := location.Continue(w.Context(), w.store, p.job)
		_, again := location.Submit(w.Context(), w.store, submission("job", true))
		for _, err := range []error{takeover, again} {
			if errors.Is(err, location.ErrLost) || !strings.Contains(fmt.Sprint(err), key+" is gone") {
				w.violate("got %v", err)
			}
		}
		_ = w.store.Put(w.Context(), key, entry)
		if w.finish("job", true).job != p.job {
			w.violate("the job was begun again")
		}
	})
}

func TestALocationThatIsEmptiedAsATakeoverReadsItIsNotTakenForALostEntry(t *testing.T) {
	simulate(t, modelOfS3, 0, func(w *world) {
		p := w.untilCommit("job", false)
		successor := w.start("successor", forever, func(by *process, ctx context.Context) error { return by.takeOver(ctx, p.job) })
		successor.slow = "/log/"
		w.run()
		w.empty()
		successor.slow = ""
		if w.run(); !errors.Is(successor.err, location.ErrLost) {
			w.violate("got %v", successor.err)
		}
	})
}

func TestStatusDoesWithoutAReportThatIsDamaged(t *testing.T) {
	simulate(t, modelOfS3, 0, func(w *world) {
		_ = w.store.Put(w.Context(), joblog.ReportKey(w.finish("job", false).job), []byte(`{"status": "succ`))
		if status, err := location.ReadStatus(w.Context(), w.store); err != nil || status.Status != report.Succeeded {
			w.violate("got %+v and %v", status, err)
		}
	})
}

func TestStatusCountsARoundThatWasSavedAsItsCoordinatorWasInterrupted(t *testing.T) {
	simulate(t, modelOfS3, 0, func(w *world) {
		job := w.untilCommit("job", true).job
		before, err := location.ReadStatus(w.Context(), w.store)
		if err != nil || before.RoundsSaved == 0 {
			w.Fatalf("got %+v and %v", before, err)
		}
		stale, _ := json.Marshal(report.Report{Job: job, Epoch: before.Epoch, Status: report.Failed, Reason: "interrupted", RoundsSaved: before.RoundsSaved - 1})
		_ = w.store.Put(w.Context(), joblog.ReportKey(job), stale)
		after, err := location.ReadStatus(w.Context(), w.store)
		if err != nil || after.RoundsSaved != before.RoundsSaved || after.Status != report.Failed || after.Reason != "interrupted" {
			w.Errorf("got %+v and %v", after.Report, err)
		}
		w.empty()
	})
}

func TestStatusFindsAnOutputWhoseSuccessorHasOnlyAClaim(t *testing.T) {
	simulate(t, modelOfS3, 0, func(w *world) {
		finished := w.finish("job", false)
		for next := w.submit("next", true, 0); w.claimant() == finished.job; w.run() {
			next.steps = 1
		}
		if status, err := location.ReadStatus(w.Context(), w.store); err != nil || status.Job != finished.job || status.Status != report.Succeeded {
			w.violate("got %+v and %v", status, err)
		}
	})
}

func TestStatusIsNotMisledByALaterJobThatRemovesTheLog(t *testing.T) {
	for steps, done := 0, false; !done; steps++ {
		simulate(t, modelOfS3, 0, func(w *world) {
			w.finish("job", false)
			var status *report.Snapshot
			reader := w.start("status", steps, func(p *process, ctx context.Context) (err error) {
				status, err = location.ReadStatus(ctx, p)
				return err
			})
			w.run()
			done = reader.done
			w.finish("next", true)
			w.wakeAll()
			w.run()
			if reader.err != nil || status.Status != report.Succeeded {
				w.violate("paused after %d requests, it got %+v and %v", steps, status, reader.err)
			}
		})
	}
}

func TestALogWhoseOnlyEntryIsLostIsNoEmptiedLocation(t *testing.T) {
	simulate(t, modelOfS3, 0, func(w *world) {
		w.untilLog("job", false)
		job := w.processes[0].job
		w.drop(joblog.Key(job, 1))
		if _, err := location.Continue(w.Context(), w.store, job); err != nil {
			w.Error(err)
		}
		w.empty()
	})
}

// unanswering gives up so many uploads of _SUCCESS, as a bucket does that may not send a part twice.
type unanswering struct {
	store.Store
	left *int
}

func (s unanswering) Stage(ctx context.Context, key string) (store.Upload, error) {
	if key == location.SuccessKey && *s.left > 0 {
		*s.left--
		return nil, errors.Join(store.ErrSilent, store.ErrNotFound)
	}
	return s.Store.Stage(ctx, key)
}

func TestUploadsOfSuccessThatGoUnansweredAreWaitedOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newBucket()
		requireOutputOf(t, s, finishIn(t, unanswering{s, new(20)}, "job", false))
	})
}
