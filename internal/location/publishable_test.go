package location_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lockstep/internal/joblog"
	"lockstep/internal/location"
	"lockstep/internal/proto/control"
	"lockstep/internal/report"
	"lockstep/store"
)

// commitIn returns a job that has committed a file in each of two partitions, and published none.
func commitIn(t *testing.T, s store.Store, overwrite bool, first, second string) *location.Found {
	ctx := t.Context()
	found, err := location.Submit(ctx, s, submission("job", overwrite))
	noError(t, err)
	noError(t, found.Begin(ctx, noPlan))
	write := func(e joblog.Entry) {
		e.Number, e.Job = found.Log.Next(), found.Job
		noError(t, joblog.Write(ctx, s, e), found.Log.Apply(e))
	}
	write(joblog.Entry{Takeover: &joblog.Takeover{Spec: joblog.Spec{Ranks: ranks}}, Next: &joblog.Plan{}})
	p := &process{Store: s, job: found.Job, partitions: [ranks]string{first, second}}
	checkpoints, err := p.runRound(ctx, found.Log.Attempt)
	noError(t, err)
	write(joblog.Entry{Save: &joblog.Save{Attempt: found.Log.Attempt, Checkpoints: checkpoints}, Next: &joblog.Plan{Commit: true}})
	return found
}

func TestWhatCannotBePublishedIsFoundBeforeAnyFileComesOrGoes(t *testing.T) {
	for says, harm := range map[string]func(store.Store) error{
		"symbolic link":         func(s store.Store) error { return os.Symlink(t.TempDir(), s.URL("p=a")) },
		"upper case from lower": func(s store.Store) error { return os.Mkdir(s.URL("_LOCKSTEP"), 0o755) }, // as such a file system shows it
		"is gone":               func(s store.Store) error { return store.DiscardUnder(t.Context(), s, "p=a/") },
	} {
		for _, overwrite := range []bool{false, true} {
			s := openDirectory(t, t.TempDir())
			if overwrite {
				finishIn(t, s, "earlier", false)
			}
			found := commitIn(t, s, overwrite, "p=A", "p=a")
			w := &world{T: t, store: s}
			visible := func() string { return fmt.Sprint(w.keys("p"), w.keys(location.SuccessKey)) }
			before := visible()
			noError(t, harm(s))
			if err := found.Publish(t.Context(), found.Log); !strings.Contains(fmt.Sprint(err), says) || visible() != before {
				t.Errorf("%s: it turns %s into %s, and ends with %v", says, before, visible(), err)
			}
		}
	}
}

func TestALinkedPartitionRefusesAJobUnlessItGoesWithTheEarlierOutput(t *testing.T) {
	s, disk := openDirectory(t, t.TempDir()), t.TempDir()
	noError(t, os.Mkdir(s.URL("p=1"), 0o755), os.Symlink(disk, s.URL("p=1/q=1")))
	if _, err := location.Submit(t.Context(), s, submission("job", true)); err == nil || control.FailureOf(err, control.Fail).Recovery != control.Refuse {
		t.Errorf("the command ends with %v", err)
	}
	noError(t, os.Remove(s.URL("p=1/q=1")))
	_, err := runInPartitions(t, s, "earlier", "p=1/q=1", "p=2/q=1")
	noError(t, err, os.Rename(s.URL("p=1"), disk+"/moved"), os.Symlink(disk+"/moved", s.URL("p=1")))
	job, err := runInPartitions(t, s, "next", "p=1/q=1", "p=2/q=1")
	noError(t, err)
	requireOutputOf(t, s, job)
}

func TestStatusNamesAnotherNightsFileInABackup(t *testing.T) {
	s := openDirectory(t, t.TempDir())
	finishIn(t, s, "monday", false)
	old, _ := filepath.Glob(s.URL("part-*"))
	job := finishIn(t, s, "tuesday", true)
	noError(t, os.WriteFile(s.URL("notes.txt"), nil, 0o644))
	requireOutputOf(t, s, job)
	for _, suffix := range []string{".parquet", ".txt", ".csv.gz", ""} {
		name := strings.TrimSuffix(old[0], ".parquet") + suffix
		noError(t, os.WriteFile(name, nil, 0o644))
		status, err := location.ReadStatus(t.Context(), s)
		if noError(t, err, os.Remove(name)); status.Status != report.Failed || !strings.Contains(status.Reason, name) {
			t.Errorf("beside %s, the job has %s: %s", name, status.Status, status.Reason)
		}
	}
	own, _ := filepath.Glob(s.URL("part-*"))
	noError(t, os.WriteFile(own[0]+".md5", nil, 0o644))
	if status, err := location.ReadStatus(t.Context(), s); err != nil || status.Status != report.Succeeded {
		t.Errorf("with a checksum beside its file, the status is %+v: %v", status, err)
	}
}

func TestPartitionsThatDifferOnlyInFormArePublishedOnlyWhereTheyStayApart(t *testing.T) {
	for _, ignoresForm := range []bool{false, true} {
		s := openDirectory(t, t.TempDir())
		found := commitIn(t, s, false, "p=\u00e9", "p=e\u0301")
		if ignoresForm { // as such a file system shows it
			noError(t, os.Mkdir(s.URL("_lockstep/_lockstep-temp-e\u0301"), 0o755))
		}
		err := found.Publish(t.Context(), found.Log)
		if visible := (&world{T: t, store: s}).keys("p="); strings.Contains(fmt.Sprint(err), "Unicode form") != ignoresForm || (len(visible) == 0) != ignoresForm {
			t.Errorf("%q is visible, and it ends with %v", visible, err)
		}
	}
}
