package engine_test

import (
	"archive/zip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"strings"
	"testing"

	"lockstep"
	"lockstep/internal/joblog"
	"lockstep/internal/location"
	"lockstep/internal/report/display"
	"lockstep/internal/report/htmlreport"
	"lockstep/join"
	"lockstep/locksteptest"
	"lockstep/store"
)

// Each release wrote an archive in testdata/released. In it, join/ is the output of its `lockstep join`, own/ that of
// own.go on two workers, and unfinished/ the same with `--args fail`. The JSON files are what its `status --json` printed.
// For 08eb69c1, own.go also had Inputs: lockstep.NoInputs.
func eachRelease(t *testing.T, test func(t *testing.T, release, dir string)) {
	inArchives(t, []string{"b816a44", "767092a9", "08eb69c1", "46f0165c"}, test)
}

func inArchives(t *testing.T, releases []string, test func(t *testing.T, release, dir string)) {
	for _, release := range releases {
		t.Run(release, func(t *testing.T) {
			archive, err := zip.OpenReader("testdata/released/" + release + ".zip")
			must(t, err)
			defer archive.Close()
			dir := t.TempDir()
			must(t, os.CopyFS(dir, archive))
			test(t, release, dir)
		})
	}
}

// expectFields compares a report's fields, or all that the release printed, with those in a file.
func expectFields(t *testing.T, report []byte, printed string, fields ...string) {
	t.Helper()
	data, err := os.ReadFile(printed)
	var got, want map[string]any
	must(t, errors.Join(err, json.Unmarshal(data, &want), json.Unmarshal(report, &got)))
	if fields == nil {
		for field := range want {
			fields = append(fields, field)
		}
	}
	for _, field := range fields {
		if !reflect.DeepEqual(got[field], want[field]) || got[field] == nil && field != "incidents" {
			t.Errorf("%s has the %s %v, and now it is %v", filepath.Base(printed), field, want[field], got[field])
		}
	}
}

var fieldsInTheLog = []string{"status", "job", "program", "workers", "rows_out", "bytes_out", "files", "rounds_saved", "rounds", "notes"}

func TestAReleasesOutputHasItsStatusAndItsNotes(t *testing.T) {
	eachRelease(t, func(t *testing.T, _, dir string) {
		for _, out := range []string{dir + "/own", dir + "/join"} {
			s, err := store.Open(t.Context(), out)
			must(t, err)
			for _, fields := range [][]string{nil, fieldsInTheLog} {
				status, err := location.ReadStatus(t.Context(), s)
				must(t, err)
				data, err := json.Marshal(status)
				must(t, errors.Join(err, htmlreport.Write(io.Discard, status.Report)))
				expectFields(t, data, out+".json", fields...)
				must(t, s.Delete(t.Context(), joblog.ReportKey(status.Job))) // Then only the log is left to tell.
			}
		}
	})
}

// own has the name and the version of own.go, and writes nothing.
var own = lockstep.Program{Name: "own", Version: "1", Inputs: lockstep.NoInputs, Step: func(context.Context, *lockstep.Round) error { return nil }}

// runIDInRefusal returns the id that a command is told to give. The releases' logs have none of their own.
func runIDInRefusal(t *testing.T, p lockstep.Program, o locksteptest.Options) string {
	t.Helper()
	_, err := locksteptest.Run(t, p, o).Wait()
	named := regexp.MustCompile(`give Job.RunID (\w+)`).FindStringSubmatch(fmt.Sprint(err))
	if !errors.Is(err, lockstep.ErrRefused) || named == nil {
		t.Fatalf("the job ended with %v", err)
	}
	return named[1]
}

func TestAReleasesFinishedJobIsReportedByItsCommand(t *testing.T) {
	eachRelease(t, func(t *testing.T, _, dir string) {
		o := locksteptest.Options{Ranks: 2, Out: dir + "/own"}
		o.RunID = runIDInRefusal(t, own, o)
		result, err := locksteptest.Run(t, own, o).Wait()
		must(t, err)
		expectFields(t, result.Report, dir+"/own.json", fieldsInTheLog...)

		// A file's version has its change time, which no archive keeps. So the join is told that its inputs are as logged.
		s, err := store.Open(t.Context(), dir+"/join")
		must(t, err)
		status, err := location.ReadStatus(t.Context(), s)
		must(t, err)
		first, err := joblog.Read(t.Context(), s, status.Job, 1)
		must(t, err)
		program := join.Program
		program.Inputs = func(context.Context, []byte) (inputs []lockstep.Input, _ any, _ error) {
			for _, in := range first.Inputs[1:] {
				inputs = append(inputs, lockstep.Input(in))
			}
			return inputs, nil, nil
		}
		result, err = locksteptest.Run(t, program, locksteptest.Options{Ranks: 2, Out: dir + "/join", Args: first.Takeover.Args}).Wait()
		if !errors.Is(err, lockstep.ErrRefused) || !strings.Contains(result.Reason, "another version") { // Each could commit wrong rows.
			t.Errorf("the join ended with %v", err)
		}
	})
}

func TestAReleasesOutputCanBeOverwritten(t *testing.T) {
	eachRelease(t, func(t *testing.T, _, dir string) {
		for _, name := range []string{"own", "join", "unfinished"} {
			c := trial{left: rowsOf(50, unique), right: rowsOf(20, unique), options: locksteptest.Options{Ranks: 2, Out: dir + "/" + name, Overwrite: true}}
			c.check(t, c.start(t, join.Program))
			if left, _ := fs.Glob(os.DirFS(c.options.Out), "*.txt"); len(left) > 0 {
				t.Errorf("%s still has %v", name, left)
			}
		}
	})
}

func TestAReleasesUnfinishedJobIsRefusedUnlessItIsToBeOverwritten(t *testing.T) {
	inArchives(t, []string{"b816a44", "767092a9", "08eb69c1"}, func(t *testing.T, _, dir string) {
		o := locksteptest.Options{Ranks: 2, Out: dir + "/unfinished", Args: []byte("fail")}
		if result, err := locksteptest.Run(t, own, o).Wait(); !errors.Is(err, lockstep.ErrRefused) || !strings.Contains(result.Reason, "unfinished job of another release") {
			t.Errorf("the job ended with %v", err)
		}
		s, err := store.Open(t.Context(), o.Out)
		must(t, err)
		status, err := location.ReadStatus(t.Context(), s)
		must(t, errors.Join(err, s.Delete(t.Context(), joblog.ReportKey(status.Job)))) // as if it had been killed
		status, err = location.ReadStatus(t.Context(), s)
		must(t, err)
		var printed strings.Builder
		if display.Status(&printed, status); !strings.Contains(printed.String(), "finish it with that release") {
			t.Errorf("its status is %s", &printed)
		}
		o.Overwrite = true
		if result, err := locksteptest.Run(t, own, o).Wait(); err != nil || result.RowsOut > 0 {
			t.Errorf("the job ended with %v, and has kept %d rows", err, result.RowsOut)
		}
	})
}

func TestAProgramsJobThatTheLastReleaseLeftUnfinishedIsResumed(t *testing.T) {
	inArchives(t, []string{"46f0165c"}, func(t *testing.T, _, dir string) {
		p, o := own, locksteptest.Options{Ranks: 2, Out: dir + "/unfinished", Args: []byte("fail")}
		p.Plan = func(_ context.Context, s *lockstep.Saved) (*lockstep.Plan, error) {
			return &lockstep.Plan{Commit: s.Round == 2}, nil
		}
		o.RunID = runIDInRefusal(t, p, o)
		if result, err := locksteptest.Run(t, p, o).Wait(); err != nil || result.RoundsSaved != 2 || result.RowsOut != 2 { // Those of its first round.
			t.Errorf("the job ended with %v, and has %d rows", err, result.RowsOut)
		}
	})
}
