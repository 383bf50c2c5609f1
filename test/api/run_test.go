package api_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lockstep"
	"lockstep/internal/proto/identity"
	"lockstep/lab"
)

// TestMain lets the test binary be the processes of its own jobs.
func TestMain(m *testing.M) {
	lab.Serve(printing, processIDs)
	os.Exit(m.Run())
}

// processIDs writes how many different processes its ranks are. Its argument is
// a directory, which rank 1's first worker creates before it crashes.
var processIDs = lockstep.Program{Name: "process-ids", Step: func(ctx context.Context, r *lockstep.Round) error {
	if r.Rank() == 1 {
		if err := os.Mkdir(string(r.Args()), 0o777); err == nil {
			os.Exit(1)
		}
	}
	return writeProcessCount(ctx, r)
}}

func writeProcessCount(ctx context.Context, r *lockstep.Round) error {
	ids, err := lockstep.Gather(ctx, r, 0, os.Getpid())
	if err != nil || r.Rank() != 0 {
		return err
	}
	different := map[int]bool{}
	for _, id := range ids {
		different[id] = true
	}
	f, err := r.Output(ctx, ".txt")
	if err != nil {
		return err
	}
	fmt.Fprint(f, len(different))
	return f.Commit(1)
}

func TestRunStartsALabOfRealProcesses(t *testing.T) {
	t.Parallel()
	job := lockstep.Job{
		Program: processIDs, Args: []byte(filepath.Join(t.TempDir(), "crashed")), Out: t.TempDir(), Workers: 3, Progress: t.Output(),
		Platform: lab.Local{NAT: "symmetric"}, // so that the relays are needed too
		Memory:   1 << 30,                     // a larger worker asks for huge pages, which takes seconds under the race detector
	}
	result, err := lockstep.Run(t.Context(), job)
	if err != nil || result.Replacements == 0 {
		t.Fatalf("got %v after %d replacements", err, result.Replacements)
	}
	checkHolds(t, job.Out, "3")
}

// printing ends no line that it prints, and has a logger whose lines begin as events do.
var (
	printingLog = slog.New(slog.NewJSONHandler(os.Stdout, nil))
	printing    = lockstep.Program{
		Name: "printing",
		Plan: func(_ context.Context, s *lockstep.Saved) (*lockstep.Plan, error) {
			fmt.Print(".")
			return &lockstep.Plan{Commit: s.Round == 3}, nil
		},
		Step: func(context.Context, *lockstep.Round) error {
			printingLog.Info("no event")
			fmt.Print("working ")
			return nil
		},
	}
)

func TestWhatAProgramPrintsIsNoPartOfTheEvents(t *testing.T) {
	t.Parallel()
	var recorded strings.Builder
	job := lockstep.Job{Program: printing, Out: t.TempDir(), Workers: 2, Memory: 1 << 30, Platform: lab.Local{}, Events: &recorded}
	if _, err := lockstep.Run(t.Context(), job); err != nil {
		t.Fatal(err)
	}
	count := func(text string) int { return strings.Count(recorded.String(), text) }
	if count(`"event":"saved"`) != 3 || count(`"event":"stepped"`) < 6 || count("no event") > 0 {
		t.Errorf("three rounds on two ranks left these events:\n%s", &recorded)
	}
}

func TestAJobThatMakesNoSenseIsRefused(t *testing.T) {
	for reason, job := range map[string]lockstep.Job{
		"no Platform":     {Workers: 1},
		"no Forecast":     {Platform: lab.Local{}},
		"no topology":     {Workers: 1, Topology: "ring", Platform: lab.Local{}},
		"funnel":          {Workers: 1, Platform: lab.Local{NAT: "funnel"}},
		"an s3:// URL":    {Workers: 1, Platform: lockstep.Lambda{Function: "f"}},
		"no lab host":     {Workers: 1, Platform: lab.Hosts{}},
		"at least 64 MiB": {Workers: 1, Memory: 1, Platform: lab.Local{}},
	} {
		job.Program, job.Out = processIDs, t.TempDir()
		result, err := lockstep.Run(t.Context(), job)
		if !errors.Is(err, lockstep.ErrRefused) || result.Status != lockstep.Refused || !strings.Contains(result.Reason, reason) {
			t.Errorf("the job %s with %v, where it should be refused for %q", result.Status, err, reason)
		}
	}
}

func TestMoreWorkersThanTheQuotaAllowsAreRefused(t *testing.T) {
	aws := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasSuffix(r.URL.Path, "/concurrency") {
			// It may look whether it is finished, and at the same time whether it lies in another job's output.
			key := r.URL.Path + "/" + r.FormValue("prefix")
			if r.Method != http.MethodGet || !strings.HasPrefix(key, "/bucket/out") && key != "/bucket/_SUCCESS" && key != "/bucket/_lockstep/claims/" {
				t.Errorf("a job that should be refused called %s", r.URL)
			}
			w.WriteHeader(http.StatusForbidden)
		}
		fmt.Fprint(w, `{"ReservedConcurrentExecutions": 2}`)
	}))
	defer aws.Close()
	for name, value := range map[string]string{"ENDPOINT_URL": aws.URL, "REGION": "here", "ACCESS_KEY_ID": "key", "SECRET_ACCESS_KEY": "secret"} {
		t.Setenv("AWS_"+name, value)
	}
	services := lockstep.Services{Advertise: "127.0.0.1", Secret: identity.NewSecret()}
	for _, platform := range []lockstep.Platform{
		lockstep.Lambda{Function: "f", Services: services},
		lockstep.Lambda{Function: "f", Concurrency: 1, Services: services},
		lab.Hosts{Addresses: []string{"127.0.0.1:1"}, Concurrency: 2, Services: services},
		lab.Local{Concurrency: 2},
	} {
		job := needing(3, "s3://bucket/out", 0)
		job.Workers, job.Platform = 3, platform
		for _, do := range []func(context.Context, lockstep.Job) (lockstep.Result, error){lockstep.DryRun, lockstep.Run} {
			if result, err := do(t.Context(), job); !errors.Is(err, lockstep.ErrRefused) || !strings.Contains(result.Reason, "quota") {
				t.Fatalf("on %T the job %s with %v", platform, result.Status, err)
			}
		}
	}
}

// needing returns a job in this process that has three rounds and needs so many
// ranks. Its step fails the job in round failIn.
func needing(ranks int, out string, failIn int) lockstep.Job {
	return lockstep.Job{Out: out, RunID: "night", Platform: new(lockstep.InProcess), Program: lockstep.Program{
		Name: "needing", Inputs: lockstep.NoInputs, Plan: rounds(3),
		Step: func(ctx context.Context, r *lockstep.Round) error {
			if r.Number() == failIn {
				return lockstep.Fatal(errors.New("stopped"))
			}
			return shuffle(ctx, r, 12, 100_000, nil)
		},
		Forecast: func(context.Context, *lockstep.Saved) (lockstep.Forecast, error) {
			return func(n int) (*lockstep.Work, error) {
				if n < ranks {
					return nil, errors.New("too few")
				}
				return &lockstep.Work{Rounds: 3, Phases: []lockstep.Phase{{CPU: time.Millisecond}}}, nil
			}, nil
		},
	}}
}

func TestAResumedJobKeepsItsWorkersUnlessItIsOverwritten(t *testing.T) {
	t.Parallel()
	out := t.TempDir()
	if first, _ := lockstep.Run(t.Context(), needing(2, out, 3)); first.Workers != 2 || first.RoundsSaved != 2 {
		t.Fatalf("the first run had %d workers and saved %d rounds: %s", first.Workers, first.RoundsSaved, first.Reason)
	}
	again := needing(1, out, 0)
	again.Overwrite = true
	if planned, err := lockstep.DryRun(t.Context(), again); err != nil || planned.Workers != 2 || planned.RoundsSaved != 2 {
		t.Errorf("the dry run gave %v, %d workers and %d rounds saved", err, planned.Workers, planned.RoundsSaved)
	}
	for _, want := range []int{2, 1} { // the job is resumed, and then replaced
		if result, err := lockstep.Run(t.Context(), again); err != nil || result.Workers != want {
			t.Errorf("got %v on %d workers, not %d", err, result.Workers, want)
		}
	}
}

func TestBytesAndCostCoverEveryRunOfAJob(t *testing.T) {
	type usage struct {
		Bytes       int64   `json:"bytes_direct"`
		Invocations int     `json:"invocations"`
		GBSeconds   float64 `json:"worker_gb_seconds"`
	}
	run := func(job lockstep.Job) (u usage) {
		result, _ := lockstep.Run(t.Context(), job)
		json.Unmarshal(result.Report, &u)
		return u
	}
	whole := run(needing(2, t.TempDir(), 0))
	for name, leavesReport := range map[string]bool{"stopped": true, "killed": false} {
		out := t.TempDir()
		first := run(needing(2, out, 3))
		if !leavesReport {
			damage(t, out, "*/report.json", os.Remove)
		}
		second := needing(2, out, 0)
		second.Memory = 1 << 27 // which must not make the first run cheaper
		if got := run(second); got.Bytes < whole.Bytes || got.Invocations < 4 || got.GBSeconds < first.GBSeconds/2 {
			t.Errorf("a job that was %s used %+v, but %+v in its first run, and %+v in one piece", name, got, first, whole)
		}
	}
}

func TestLimitsThatMakeNoSenseAreRefused(t *testing.T) {
	for reason, job := range map[string]lockstep.Job{
		"Job.Window cannot be negative":       {Window: -1},
		"Job.Window cannot be more":           {Window: 1 << 62},
		"at least 1.0 MiB":                    {Memory: 1},
		"Job.Memory cannot be negative":       {Memory: -1},
		"Job.Lifetime cannot be negative":     {Lifetime: -1},
		"Job.LinkRate cannot be negative":     {LinkRate: -1},
		"Job.RoundTimeout cannot be negative": {RoundTimeout: -1},
		"Job.Relays must be":                  {Relays: -2},
		"no Executable":                       {Executable: "/bin/true"},
	} {
		t.Run(reason, func(t *testing.T) {
			t.Parallel()
			job.Program, job.Out, job.Workers = processIDs, t.TempDir(), 2
			if job.Platform == nil {
				job.Platform = new(lockstep.InProcess)
			}
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			defer cancel()
			if _, err := lockstep.Run(ctx, job); !errors.Is(err, lockstep.ErrRefused) || !strings.Contains(err.Error(), reason) {
				t.Errorf("the job ended with %v", err)
			}
		})
	}
}

func TestOnlyALargeJobWithColdStartsHasSpares(t *testing.T) {
	t.Parallel()
	cloud := lab.Local{ModelAWS: true}
	for _, c := range []struct {
		platform               lockstep.Platform
		workers, asked, spares int
	}{
		{cloud, 1000, lockstep.AutoSpares, 25},
		{cloud, 64, lockstep.AutoSpares, 2},
		{cloud, 63, lockstep.AutoSpares, 0},
		{cloud, 1000, 0, 0},
		{lab.Local{}, 1000, lockstep.AutoSpares, 0},
		{lab.Local{}, 4, 1, 1},
	} {
		job := needing(1, t.TempDir(), 0)
		job.Platform, job.Workers, job.Spares = c.platform, c.workers, c.asked
		if got, err := lockstep.DryRun(t.Context(), job); err != nil || got.Spares != c.spares || got.Workers != c.workers-c.spares {
			t.Errorf("%+v: %d workers and %d spares, %v", c, got.Workers, got.Spares, err)
		}
	}
}

func TestSparesAreAddedToTheRanksThatAJobNeedsOrHas(t *testing.T) {
	t.Parallel()
	out := t.TempDir()
	check := func(needed, quota, want int) {
		t.Helper()
		job := needing(needed, out, 0)
		job.Platform, job.Spares = lab.Local{Concurrency: quota}, 1
		if got, err := lockstep.DryRun(t.Context(), job); (err == nil) != (want > 0) || err == nil && got.Workers != want {
			t.Errorf("with a quota of %d: %d ranks, not %d: %v", quota, got.Workers, want, err)
		}
	}
	check(1, 2, 1)
	check(2, 2, 0)
	_, _ = lockstep.Run(t.Context(), needing(2, out, 3))
	check(1, 3, 2)
	check(1, 2, 0)
}
