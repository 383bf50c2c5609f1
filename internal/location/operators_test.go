package location_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/joblog"
	"lockstep/internal/location"
	"lockstep/internal/proto/wire"
	"lockstep/internal/report"
	"lockstep/store"
)

// These tests do to a real directory what operators and their machines do: they restore it, link it, purge it and unmount it.

func openDirectory(t *testing.T, dir string) store.Store {
	s, err := store.Open(t.Context(), dir)
	noError(t, err)
	return s
}

func noError(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

// runIn runs a command to its end. It returns no job if it has only reported one.
func runIn(t *testing.T, s store.Store, sub location.Submission) (wire.Job, error) {
	p := &process{Store: s, name: sub.Program}
	err := p.submit(t.Context(), sub)
	return p.job, err
}

func finishIn(t *testing.T, s store.Store, name string, overwrite bool) wire.Job {
	t.Helper()
	job, err := runIn(t, s, submission(name, overwrite))
	noError(t, err)
	return job
}

func requireOutputOf(t *testing.T, s store.Store, job wire.Job) {
	t.Helper()
	status, err := location.ReadStatus(t.Context(), s)
	if noError(t, err); status.Job != job || status.Status != report.Succeeded {
		t.Fatalf("the location has job %s, which is %s (%s), and not the output of %s", status.Job, status.Status, status.Reason, job)
	}
}

// beforeSuccess calls first just before _SUCCESS is published, and fails if that does.
type beforeSuccess struct {
	store.Store
	first func() error
}

func (s beforeSuccess) Publish(ctx context.Context, staged store.Staged) error {
	if staged.Key == location.SuccessKey {
		if err := s.first(); err != nil {
			return err
		}
	}
	return s.Store.Publish(ctx, staged)
}

func firstFileIn(s store.Store) string {
	files, _ := filepath.Glob(s.URL("part-*"))
	return files[0]
}

func TestAnOverwriteThatNeverBeganLetsNoPlainCommandReplaceAnOutput(t *testing.T) {
	for _, name := range []string{"job", "other"} {
		s := openDirectory(t, t.TempDir())
		monday := finishIn(t, s, "job", false)
		found, err := location.Submit(t.Context(), s, submission(name, true))
		noError(t, err)
		noError(t, found.Begin(t.Context(), noPlan))

		plain := submission(name, false)
		plain.Inputs = func() ([]joblog.Input, error) { return []joblog.Input{{Name: "tuesday"}}, nil }
		if _, err := runIn(t, s, plain); !strings.Contains(fmt.Sprint(err), "give --overwrite") {
			t.Errorf("%s without --overwrite has ended with %v", name, err)
		}
		requireOutputOf(t, s, monday)
		requireOutputOf(t, s, finishIn(t, s, name, true))
	}
}

func TestAnOverwriteReplacesOnlyWhatWasThereWhenItWasGiven(t *testing.T) {
	backup := openDirectory(t, t.TempDir())
	saved := finishIn(t, backup, "saved", false)
	for name, meanwhile := range map[string]func(*testing.T, store.Store){
		"a later job finished": func(t *testing.T, s store.Store) { finishIn(t, s, "later", true) },
		"a later job saved a round": func(t *testing.T, s store.Store) {
			_, _ = runIn(t, beforeSuccess{s, func() error { return context.Canceled }}, submission("later", false))
		},
		"files were restored without their log": func(t *testing.T, s store.Store) {
			noError(t, os.CopyFS(s.URL(""), os.DirFS(backup.URL(""))), os.RemoveAll(s.URL(joblog.JobPrefix(saved))))
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, old := openDirectory(t, t.TempDir()), submission("old", true)
			old.Given = time.Now().Add(-time.Hour)
			meanwhile(t, s)
			before, _ := s.List(t.Context(), "")
			begin := func() error {
				found, err := location.Submit(t.Context(), s, old)
				noError(t, err)
				return found.Begin(t.Context(), noPlan)
			}
			if err := begin(); !strings.Contains(fmt.Sprint(err), "after this command began") {
				t.Errorf("the command has ended with %v", err)
			}
			before = slices.DeleteFunc(before, func(o store.Object) bool { return joblog.JobOf(o.Key) == 0 })
			if after, _ := s.List(t.Context(), ""); slices.ContainsFunc(before, func(o store.Object) bool { return !slices.Contains(after, o) }) {
				t.Errorf("it has turned %v into %v", before, after)
			}
			old.Given = time.Now()
			noError(t, begin())
			requireOutputOf(t, s, finishIn(t, s, "old", true))
		})
	}
}

// isRefusedAfterMove gives an overwrite, and then moves a directory into place that has an output at a path below it.
func isRefusedAfterMove(t *testing.T, below string) bool {
	dir := t.TempDir()
	finishIn(t, openDirectory(t, dir+"/backup"+below), "saved", false)
	old := submission("old", true)
	old.Given = time.Now()
	if below != "" {
		old.GivenDirectory = location.GivenDirectory(t.Context(), dir+"/out"+below)
	}
	time.Sleep(2 * time.Second) // The command's start is known only to within the time that its mark takes to write.
	noError(t, os.Rename(dir+"/backup", dir+"/out"))
	found, err := location.Submit(t.Context(), openDirectory(t, dir+"/out"+below), old)
	noError(t, err)
	return strings.Contains(fmt.Sprint(found.Begin(t.Context(), noPlan)), "after this command began")
}

func TestAnOverwriteKeepsAnOutputThatWasMovedInAfterItWasGiven(t *testing.T) {
	if !isRefusedAfterMove(t, "") {
		t.Error("the command was not refused")
	}
}

// This known issue is expected to fail.
func TestAnOverwriteKeepsAnOutputWhoseParentWasMovedIn(t *testing.T) {
	if !isRefusedAfterMove(t, "/night") {
		t.Error("the command has not been refused")
	}
}

func TestAJobOutlastsTheExpiryOfTheClaimsBeforeIt(t *testing.T) {
	for _, stop := range []error{nil, context.Canceled} {
		s := openDirectory(t, t.TempDir())
		finishIn(t, s, "first", false)
		finishIn(t, s, "second", true)
		old, _ := s.List(t.Context(), "")
		job, _ := runIn(t, beforeSuccess{s, func() error { return stop }}, submission("third", true))
		for _, o := range old {
			noError(t, s.Remove(t.Context(), []string{o.Key}))
		}
		finishIn(t, s, "third", false)
		requireOutputOf(t, s, job)
		requireOutputOf(t, s, finishIn(t, s, "fourth", true))
	}
}

func TestAJobOutlastsAnExpiryThatLeavesAnOlderClaim(t *testing.T) {
	s := openDirectory(t, t.TempDir())
	finishIn(t, s, "first", false)
	finishIn(t, s, "second", true)
	job, _ := runIn(t, beforeSuccess{s, func() error { return context.Canceled }}, submission("third", true))
	noError(t, s.Delete(t.Context(), "_lockstep/claims/00000002"))
	finishIn(t, s, "third", true)
	requireOutputOf(t, s, job)
}

// inWholeSeconds dates its objects as S3 does, all in the same second.
type inWholeSeconds struct {
	store.Store
	second time.Time
	// ahead is by how much the earlier job's objects are dated later.
	ahead time.Duration
}

func (s inWholeSeconds) WrittenBetween(_ context.Context, key string) (from, to time.Time, _ error) {
	if !strings.Contains(key, "in-use") {
		s.second = s.second.Add(s.ahead)
	}
	return s.second, s.second.Add(time.Second), nil
}

func TestAnOverwriteIsRefusedIfOnlyAnotherMachinesClockCallsItTheLater(t *testing.T) {
	for _, c := range []struct {
		isElsewhere bool
		ahead       time.Duration
		isRefused   bool
	}{{false, 0, false}, {true, 0, true}, {true, time.Hour, false}} {
		s, other, own := inWholeSeconds{newBucket(), time.Now(), c.ahead}, submission("other", false), submission("own", true)
		other.Given = time.Now().Add(-time.Minute)
		found, err := location.Submit(t.Context(), s, other)
		if noError(t, err); c.isElsewhere {
			found.Clock = "a slow one"
		}
		noError(t, found.Begin(t.Context(), noPlan))
		finishIn(t, s, "other", false)
		own.Given = time.Now()
		found, err = location.Submit(t.Context(), s, own)
		noError(t, err)
		if err := found.Begin(t.Context(), noPlan); (err != nil) != c.isRefused || c.isRefused && !strings.Contains(err.Error(), "run the command again") {
			t.Errorf("with %+v, it ends with %v", c, err)
		}
	}
}

func TestNoDamageChangesWhatAReportSays(t *testing.T) {
	o := &location.Owner{Store: newBucket(), Claim: location.Claim{Job: 1}}
	right := &report.Report{Status: report.Succeeded, Epoch: 1, RowsOut: 1000}
	noError(t, o.WriteReport(t.Context(), right))
	if r, err := o.ReadReport(t.Context()); err != nil || r.RowsOut != right.RowsOut {
		t.Fatalf("the sound report is %+v: %v", r, err)
	}
	stored, _ := o.Store.Get(t.Context(), joblog.ReportKey(o.Job))
	for bit := range 8 * len(stored) {
		damaged := bytes.Clone(stored)
		damaged[bit/8] ^= 1 << (bit % 8)
		noError(t, o.Store.Put(t.Context(), joblog.ReportKey(o.Job), damaged))
		if r, err := o.ReadReport(t.Context()); !errors.Is(err, store.ErrNotFound) && fmt.Sprint(r) != fmt.Sprint(right) {
			t.Fatalf("%s was believed", damaged)
		}
	}
}

func TestAFileThatGoesJustBeforeSuccessAppearsFailsTheJobAndIsMadeAgain(t *testing.T) {
	s := openDirectory(t, t.TempDir())
	var file string
	job, err := runIn(t, beforeSuccess{s, func() error {
		file = firstFileIn(s)
		return os.Remove(file)
	}}, submission("job", false))
	if _, gone := s.Get(t.Context(), location.SuccessKey); !strings.Contains(fmt.Sprint(err), file) || gone == nil {
		t.Fatalf("the job has ended with %v, and its _SUCCESS with %v", err, gone)
	}
	finishIn(t, s, "job", false)
	requireOutputOf(t, s, job)
}

func TestAFileThatARestoreCutShortIsMadeAgain(t *testing.T) {
	for _, overwrite := range []bool{false, true} {
		s := openDirectory(t, t.TempDir())
		job := finishIn(t, s, "job", overwrite)
		noError(t, os.Truncate(firstFileIn(s), 3))
		if _, err := runIn(t, s, submission("job", false)); err == nil {
			t.Error("a finished job with a short file was reported")
		}
		noError(t, os.Remove(s.URL(location.SuccessKey)))
		finishIn(t, s, "job", overwrite)
		requireOutputOf(t, s, job)
	}
}

func TestAJobInALinkedCopyLeavesTheOriginalAlone(t *testing.T) {
	night, view := openDirectory(t, t.TempDir()), openDirectory(t, t.TempDir())
	job := finishIn(t, night, "night", false)
	entries, _ := os.ReadDir(night.URL(""))
	for _, e := range entries {
		noError(t, os.Symlink(night.URL(e.Name()), view.URL(e.Name())))
	}
	before, _ := night.List(t.Context(), "")
	_, err := runIn(t, view, submission("other", true))
	if after, _ := night.List(t.Context(), ""); !strings.Contains(fmt.Sprint(err), "symbolic link") || !slices.Equal(before, after) {
		t.Errorf("the job has ended with %v, and has turned %v into %v", err, before, after)
	}
	requireOutputOf(t, night, job)
}

func TestNoEntryCountsThatWasWrittenWhileItsFileSystemWasAway(t *testing.T) {
	dir := t.TempDir()
	s := openDirectory(t, dir+"/mounted/out")
	noError(t, joblog.Write(t.Context(), s, joblog.Entry{Job: 1, Number: 1}), os.Rename(dir+"/mounted", dir+"/away"))
	if err := joblog.Write(t.Context(), s, joblog.Entry{Job: 1, Number: 2}); !strings.Contains(fmt.Sprint(err), "unmounted") {
		t.Errorf("the entry has ended with %v", err)
	}
	noError(t, os.RemoveAll(dir+"/mounted"), os.Rename(dir+"/away", dir+"/mounted"), joblog.Write(t.Context(), s, joblog.Entry{Job: 1, Number: 2}))
}
