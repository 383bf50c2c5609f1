// Package endtoend runs the lockstep command as a user would, in the lab, and
// holds every output to DuckDB's answer and to lockstep verify.
package endtoend

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lockstep/test/command"
	"lockstep/test/cores"
	"lockstep/test/duck"
	"lockstep/test/s3server"
)

// labCores is how many cores a test's lab gets.
const labCores = 4

// parallel makes t run beside other tests once there are cores for its lab.
func parallel(t *testing.T) {
	t.Parallel()
	t.Cleanup(cores.Take(labCores))
}

// A job is a join of local paths, which may be those of an S3 server's bucket.
type job struct {
	duck.Join
	out    string
	server *s3server.Server
}

// newJob returns a job whose tables are yet to be written.
func newJob(t *testing.T, onS3 bool) job {
	var j job
	dir := t.TempDir()
	if onS3 {
		j.server = s3server.ForTest(t)
		dir = filepath.Join(j.server.Dir, s3server.Bucket)
	}
	j.Left, j.Right, j.out = dir+"/variants", dir+"/samples", dir+"/out"
	return j
}

// nightly returns a job on generated tables. The seed is new each time, and logged.
func nightly(t *testing.T, onS3 bool, variants int, flags ...string) job {
	j := newJob(t, onS3)
	j.On = []string{"sample_id"}
	seed := fmt.Sprint(rand.Uint32())
	t.Log("seed", seed)
	command.Succeed(t, j.env(), append([]string{"gen", "--out", j.url(filepath.Dir(j.Left)), "--seed", seed,
		"--variants", fmt.Sprint(variants), "--samples", fmt.Sprint(variants * 3 / 20)}, flags...)...)
	return j
}

func (j job) url(path string) string {
	if j.server == nil {
		return path
	}
	return "s3:/" + strings.TrimPrefix(path, j.server.Dir)
}

func (j job) env() []string {
	if j.server == nil {
		return nil
	}
	return append(s3server.Env(j.server.Endpoint), "LOCKSTEP_RUN_ID=night") // The tables are written behind its back, and so have no ETags.
}

func (j job) args(verb string, flags ...string) []string {
	return slices.Concat([]string{verb, "--left", j.url(j.Left), "--right", j.url(j.Right), "--out", j.url(j.out)}, j.Flags(), flags)
}

// report has the fields of --report that scripts may rely on.
type report struct {
	Status         string
	Reason         string
	RowsOut        int64 `json:"rows_out"`
	RoundsSaved    int   `json:"rounds_saved"`
	Replacements   int
	Links          int64
	StoreBytesRead int64 `json:"store_bytes_read"`
	BytesDirect    int64 `json:"bytes_direct"`
	BytesForwarded int64 `json:"bytes_forwarded"`
	BytesRelayed   int64 `json:"bytes_relayed"`
	Notes          struct {
		Unmatched struct{ Left, Right int64 } `json:"unmatched_rows"`
	}
	Ranks []struct {
		ReceivedBytes int64 `json:"received_bytes"`
		RowsOut       int64 `json:"rows_out"`
		PeakRSS       int64 `json:"peak_rss_bytes"`
	}
}

// attempt runs the join, however it ends.
func (j job) attempt(t *testing.T, workers int, flags ...string) (command.Result, report) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "report.json")
	result := command.Run(t, j.env(), j.args("join", append([]string{"--workers", fmt.Sprint(workers), "--report", path}, flags...)...)...)
	var r report
	data, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(data, &r)
	}
	if err != nil {
		t.Fatalf("the report: %v\n%s", err, result)
	}
	return result, r
}

// run runs the join, which must succeed with the exact answer.
func (j job) run(t *testing.T, workers int, flags ...string) report {
	t.Helper()
	result, r := j.attempt(t, workers, flags...)
	if result.Status != 0 || r.Status != "succeeded" {
		t.Fatal(result)
	}
	j.check(t)
	output, err := j.Output(j.out)
	must(t, err)
	if rows := value[int64](t, "SELECT count(*) FROM ("+output+")"); rows != r.RowsOut {
		t.Errorf("the report says %d rows, and there are %d", r.RowsOut, rows)
	}
	return r
}

func (j job) check(t *testing.T) {
	t.Helper()
	if err := j.Compare(j.out); err != nil {
		t.Error(err)
	}
	command.Succeed(t, j.env(), j.args("verify")...)
}

// write saves a query's rows as one Parquet file.
func write(t *testing.T, path, query string, options ...string) {
	t.Helper()
	must(t, os.MkdirAll(filepath.Dir(path), 0o755))
	must(t, duck.Exec(copyTo(path, query, options...)))
}

func copyTo(path, query string, options ...string) string {
	return fmt.Sprintf("COPY (%s) TO %s (%s)", query, duck.Quote(path), strings.Join(append(options, "FORMAT parquet"), ", "))
}

func value[T any](t *testing.T, query string) T {
	t.Helper()
	v, err := duck.Value[T](query)
	must(t, err)
	return v
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// faults returns the flags for a schedule of faults.
func faults(t *testing.T, list string) []string {
	path := filepath.Join(t.TempDir(), "faults.json")
	must(t, os.WriteFile(path, []byte(`{"seed": 1, "faults": [`+list+`]}`), 0o644))
	return []string{"--faults", path}
}
