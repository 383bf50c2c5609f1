package reuse

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lockstep/test/duck"
	"lockstep/test/trial"
)

func run(t *testing.T, job *trial.Job, exit int, reason string, flags ...string) {
	t.Helper()
	r, err := job.Start(t.Context(), "", flags...)
	must(t, err)
	result, err := r.Wait()
	if err != nil || result.Exit != exit || !strings.Contains(result.Reason, reason) {
		t.Fatalf("exit status %d, where %d with %q is right (%v):\n%s", result.Exit, exit, reason, err, result.Messages)
	}
}

func TestAJobLeavesTheUploadsOfAJobBelowIt(t *testing.T) {
	t.Parallel()
	outerData, innerData := nights(t)
	outer, inner := fourRounds.newJobAt(t, outerData, "outer", "x", true), fourRounds.newJobAt(t, innerData, "inner", "x/_sub", true)
	var runs []*trial.Run
	var gates []*gate
	for _, job := range []*trial.Job{outer, inner} {
		held := hold(job, fourRounds.steps()["s3/commit"])
		defer held.release()
		r, err := job.Start(t.Context(), "")
		must(t, err)
		must(t, r.Until(held.reached.Load))
		runs, gates = append(runs, r), append(gates, held)
		// The request must not be sent again in the meantime.
		held.everything.Store(true)
	}
	for i, r := range runs {
		gates[i].release()
		if result, err := r.Wait(); err != nil || result.Exit != 0 {
			t.Fatal(err, result.Messages)
		}
	}
	_, err := inner.Judge()
	must(t, err)
}

func TestAFileAddedToAnInputIsRefusedUntilOverwriteIsGiven(t *testing.T) {
	t.Parallel()
	for _, onS3 := range []bool{false, true} {
		t.Run(fmt.Sprint("s3=", onS3), func(t *testing.T) {
			t.Parallel()
			data, more := nights(t)
			job := fourRounds.newJobAt(t, data, "job", "out", onS3)
			run(t, job, 0, "")
			rows, err := os.ReadFile(filepath.Join(more.Dir, "variants/part-00000.parquet"))
			must(t, err)
			must(t, os.WriteFile(filepath.Join(data.Dir, "variants/late.parquet"), rows, 0o666))
			run(t, job, 2, "variants/late.parquet was added")
			_, err = job.Judge()
			must(t, err)

			var id []string
			if onS3 { // The late file was put behind the server's back, and has no ETag.
				id = []string{"--run-id", "night"}
			}
			run(t, job, 0, "", append(id, "--overwrite")...)
			run(t, job, 0, "", id...)
			must(t, duck.Join{Left: data.Dir + "/variants", Right: data.Dir + "/samples", On: []string{"sample_id"}}.Compare(job.Out))
		})
	}
}
