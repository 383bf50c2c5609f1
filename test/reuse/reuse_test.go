// Package reuse empties a job's output location while the job is paused, runs
// another job there, and wakes the first. All processes and stores are real.
// A failure here is a bug in the system; its record is kept under build/faults.
package reuse

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"lockstep/internal/proc"
	"lockstep/test/cores"
	"lockstep/test/promises"
	"lockstep/test/s3proxy"
	"lockstep/test/trial"
)

var (
	binary = flag.String("binary", "", "the lockstep to test (default: build it)")
	// Tries more combinations. Off for its time; `make reuse` turns it on.
	all = flag.Bool("all", false, "run every combination, not only those of inCI")
)

// hangTimeout catches a hang, and is no goal for speed.
const hangTimeout = 3 * time.Minute

// A jobRounds is a job's rounds. Each that probes writes a file for each of three workers.
type jobRounds struct {
	name, rounds     string
	lastRound, files int32
}

var (
	// fourRounds are sampling, a build with a checkpoint, and two that probe.
	fourRounds = jobRounds{"four-rounds", "2", 4, 6}
	// A job of one round stages output as soon as its first worker has come.
	oneRound = jobRounds{"one-round", "0", 1, 3}
	shapes   = []jobRounds{fourRounds, oneRound}
)

// A pausePoint is where the old job is paused: on S3 at its nth request of a kind,
// which is held until the job wakes, and on a directory after an event.
type pausePoint struct {
	op, key string
	nth     int32
	// eachKey counts and holds the requests for each key apart, as a sweep lists several at once.
	eachKey bool
	event   string
	round   int
}

func (sh jobRounds) steps() map[string]pausePoint {
	last := int(sh.lastRound)
	steps := map[string]pausePoint{
		"s3/claim":             {op: "put", key: "/claims/"},
		"s3/sweep":             {op: "list-uploads", nth: 2, eachKey: true},
		"s3/first-entry":       {op: "put", key: "/log/"},
		"s3/stage-file":        {op: "begin", key: "/part-"},
		"s3/upload-file":       {op: "part", key: "/part-"},
		"s3/commit":            {op: "put", key: "/log/", nth: sh.lastRound + 1},
		"s3/stage-success":     {op: "begin", key: "_SUCCESS"},
		"s3/upload-success":    {op: "part", key: "_SUCCESS"},
		"s3/publish-file":      {op: "complete", key: "/part-"},
		"s3/publish-last-file": {op: "complete", key: "/part-", nth: sh.files},
		"s3/publish-success":   {op: "complete", key: "_SUCCESS"},
		"s3/report":            {op: "put", key: "report.json"},
		"s3/tidy":              {op: "list-uploads", nth: 3, eachKey: true},

		"directory/began":     {event: "took_over"},
		"directory/finished":  {event: "finished", round: min(2, last)},
		"directory/saved":     {event: "saved", round: min(2, last)},
		"directory/shuffled":  {event: "shuffled", round: last},
		"directory/accepted":  {event: "accepted", round: last},
		"directory/committed": {event: "committed"},
		"directory/published": {event: "published"},
	}
	if last > 1 {
		steps["s3/checkpoint"] = pausePoint{op: "put", key: "/state/"}
		steps["s3/save"] = pausePoint{op: "put", key: "/log/", nth: 3}
		steps["s3/delete-state"] = pausePoint{op: "delete-many"}
	}
	return steps
}

// Who is paused. The others carry on. A successor is a coordinator that has
// taken over, as a standby does, and it is paused with everyone else.
var victims = []string{"everyone", "submitter", "coordinator", "worker", "successor"}

// When the old job wakes, in the life of the new one.
var wakings = []string{"as-it-claims", "in-mid-job", "after-it"}

var inCI = []string{
	"four-rounds/s3/save/everyone/in-mid-job", "four-rounds/s3/commit/coordinator/in-mid-job", "four-rounds/s3/upload-file/worker/after-it",
	"four-rounds/s3/publish-file/everyone/in-mid-job", "four-rounds/s3/publish-last-file/successor/after-it", "four-rounds/s3/publish-success/everyone/as-it-claims",
	"four-rounds/s3/publish-success/everyone/in-mid-job", "four-rounds/s3/tidy/everyone/in-mid-job",
	"four-rounds/directory/saved/everyone/in-mid-job", "four-rounds/directory/committed/everyone/after-it",
	"one-round/s3/first-entry/everyone/in-mid-job", "one-round/s3/publish-file/everyone/in-mid-job", "one-round/directory/committed/everyone/after-it",
}

// nights returns the data of two jobs, which have different answers.
func nights(t *testing.T) (old, next *trial.Data) {
	fixture, err := trial.NewFixture(*binary, fmt.Sprintf("../../build/faults/reuse-%d-%s", os.Getpid(), strings.ReplaceAll(t.Name(), "/", ".")))
	must(t, err)
	t.Cleanup(fixture.Close)
	old, err = fixture.Generate(t.Context(), "old", 60_000, 1)
	must(t, err)
	next, err = fixture.Generate(t.Context(), "next", 40_000, 2)
	must(t, err)
	return old, next
}

// coresOfAPair is for two jobs, of which one is mostly paused.
const coresOfAPair = 2

func TestReuse(t *testing.T) {
	t.Parallel()
	oldData, nextData := nights(t)
	for _, sh := range shapes {
		sh.playAll(t, oldData, nextData)
	}
}

func (sh jobRounds) playAll(t *testing.T, oldData, nextData *trial.Data) {
	var running sync.WaitGroup
	for at, step := range sh.steps() {
		for _, victim := range victims {
			for _, waking := range wakings {
				name := sh.name + "/" + at + "/" + victim + "/" + waking
				if !*all && !slices.Contains(inCI, name) {
					continue
				}
				running.Go(func() {
					defer cores.Take(coresOfAPair)()
					t.Run(name, func(t *testing.T) {
						location, onS3 := strings.ReplaceAll(name, "/", "."), step.event == ""
						old, next := sh.newJobAt(t, oldData, location+".old", location, onS3), sh.newJobAt(t, nextData, location+".next", location, onS3)
						sh.play(t, old, next, step, victim, waking)
					})
				})
			}
		}
	}
	running.Wait()
}

func (sh jobRounds) play(t *testing.T, old, next *trial.Job, at pausePoint, victim, waking string) {
	ctx, cancel := context.WithTimeout(t.Context(), hangTimeout)
	defer cancel()
	oldRun, wake := pause(ctx, t, old, at, victim)
	defer wake()
	empty(t, old.Out)
	var result trial.Result
	stopWatching := watchSuccess(t, next.Out)
	defer func() { stopWatching(result.Job) }()

	claiming := hold(next, pausePoint{op: "put", key: "/claims/"})
	defer claiming.release()
	if waking != "as-it-claims" {
		claiming.release()
	}
	nextRun, err := next.Start(ctx, "")
	must(t, err)
	switch waking {
	case "as-it-claims":
		_ = nextRun.Until(func() bool { return next.Proxy == nil || claiming.reached.Load() })
		wake()
		time.Sleep(300 * time.Millisecond)
		claiming.release()
	case "in-mid-job":
		// With its output staged, the new job has the most to lose.
		if _, err := nextRun.Await(func(e promises.Event) bool { return e.Kind == "shuffled" && e.Round == int(sh.lastRound) }); err == nil {
			resume := stop(nextRun.Processes("coordinator"))
			wake()
			time.Sleep(500 * time.Millisecond)
			resume()
		}
	}
	result, err = nextRun.Wait()
	must(t, err)
	wake()
	// Its report may say that it succeeded, which was true before the emptying.
	if _, err := oldRun.Wait(); ctx.Err() != nil {
		t.Error(err)
	}

	// An old job that runs on can put files in the location before it is claimed.
	undisturbed := (victim == "everyone" || victim == "successor") && waking != "as-it-claims"
	if result.Exit == 0 {
		_, err := next.Judge()
		must(t, err)
	} else if undisturbed {
		t.Errorf("the new job has ended with status %d:\n%s", result.Exit, result.Messages)
	}
	t.Logf("the new job %s %s", result.Status, result.Reason)
}

// pause starts a job, and stops the victim at a step.
func pause(ctx context.Context, t *testing.T, job *trial.Job, at pausePoint, victim string) (r *trial.Run, wake func()) {
	var faults string
	if victim == "successor" {
		faults = `{"seed": 1, "faults": [{"on": {"event": "opened"}, "do": "kill", "self": true}]}`
	}
	held := hold(job, at)
	t.Cleanup(held.release)
	r, err := job.Start(ctx, faults)
	must(t, err)
	if at.event == "" {
		err = r.Until(held.reached.Load)
	} else {
		_, err = r.Await(func(e promises.Event) bool { return e.Kind == at.event && (at.round == 0 || e.Round == at.round) })
	}
	must(t, err)
	var victims proc.Held
	switch victim {
	case "submitter":
		victims = r.Command()
	case "coordinator", "worker":
		victims = r.Processes(victim)
	default:
		victims = append(r.Command(), r.Processes("")...)
		held.everything.Store(true) // also what has been sent and has yet to arrive
	}
	resume := stop(victims)
	// What the victims have begun, in the kernel or at the store, must end before the location is emptied.
	// The lab writes nothing there, and cannot stop while it waits for a child that has been stopped.
	lab := r.Processes("lab")
	running := func(p *os.Process) bool {
		return !trial.Stopped(p.Pid) && !slices.ContainsFunc(lab, func(l *os.Process) bool { return l.Pid == p.Pid })
	}
	for slices.ContainsFunc(victims, running) || held.everything.Load() && held.inFlight(job) {
		if ctx.Err() != nil {
			resume()
			t.Fatal("the old job did not come to rest")
		}
		time.Sleep(time.Millisecond)
	}
	return r, sync.OnceFunc(func() {
		held.release()
		resume()
	})
}

func stop(victims proc.Held) (resume func()) {
	victims.Signal(syscall.SIGSTOP)
	return func() { victims.Signal(syscall.SIGCONT) }
}

// A gate keeps one of a job's requests from S3 until it is released.
type gate struct {
	reached, everything atomic.Bool
	passed              atomic.Int64 // requests that were not held
	release             func()
}

// inFlight reports whether S3 has yet to finish a request that the gate let pass.
func (g *gate) inFlight(job *trial.Job) bool {
	return job.Proxy != nil && int64(len(job.Proxy.Records())) != g.passed.Load()
}

func hold(job *trial.Job, at pausePoint) *gate {
	released := make(chan struct{})
	g := &gate{release: sync.OnceFunc(func() { close(released) })}
	if job.Proxy == nil {
		return g
	}
	var counts sync.Map
	job.Proxy.SetRule(func(r s3proxy.Record) s3proxy.Fault {
		var key string
		if at.eachKey {
			key = r.Key
		}
		seen, _ := counts.LoadOrStore(key, new(atomic.Int32))
		chosen := r.Op == at.op && strings.Contains(r.Key, at.key) && seen.(*atomic.Int32).Add(1) == max(at.nth, 1)
		if chosen {
			g.reached.Store(true)
		}
		g.passed.Add(1) // first, so that whoever sets everything counts each request that missed it
		if chosen || g.everything.Load() {
			g.passed.Add(-1)
			<-released
		}
		return s3proxy.None
	})
	return g
}

// empty removes a location's objects. The S3 server keeps unfinished uploads
// elsewhere, so they stay, as they do after aws s3 rm.
func empty(t *testing.T, out string) {
	if err := os.Rename(out, out+"-delivered"); !os.IsNotExist(err) {
		must(t, err)
	}
}

// watchSuccess fails the test if, before it is stopped, the location has one
// job's claim and another's _SUCCESS. Only then is the new job's id known.
func watchSuccess(t *testing.T, out string) (stop func(newJob string)) {
	jobIn := func(key string) string {
		var named struct{ Job string }
		data, _ := os.ReadFile(filepath.Join(out, key))
		_ = json.Unmarshal(data, &named)
		return named.Job
	}
	seen := map[sighting]bool{}
	var stopped atomic.Bool
	var watching sync.WaitGroup
	watching.Go(func() {
		for last := false; !last; time.Sleep(time.Millisecond) {
			last = stopped.Load()
			seen[sighting{second: jobIn("_lockstep/claims/00000002.json"), first: jobIn("_lockstep/claims/00000001.json"), succeeded: jobIn("_SUCCESS")}] = true
		}
	})
	return func(newJob string) {
		stopped.Store(true)
		watching.Wait()
		for s := range seen {
			if !s.isRight(newJob) {
				t.Errorf("the claims are of jobs %q and %q, the new job is %q, and _SUCCESS is job %s's", s.first, s.second, newJob, s.succeeded)
			}
		}
	}
}

// A sighting has the jobs that a location's first two claims and its _SUCCESS named at one time.
type sighting struct{ first, second, succeeded string }

func (s sighting) isRight(newJob string) bool {
	agrees := func(claimant string) bool { return claimant == "" || s.succeeded == "" || claimant == s.succeeded }
	// The new job supersedes a claim that the old one made after the emptying, if that has no log yet.
	superseded := s.second != "" && s.second == newJob
	return agrees(s.second) && (superseded || agrees(s.first))
}

func TestOnlyTheNewJobsSecondClaimSupersedesTheFirst(t *testing.T) {
	for s, want := range map[sighting]bool{
		{"new", "", "new"}: true, {"old", "new", "new"}: true, {"old", "new", ""}: true, {"", "", "old"}: true,
		{"new", "", "old"}: false, {"old", "new", "old"}: false, {"new", "old", "old"}: false, {"new", "old", "new"}: false,
	} {
		if s.isRight("new") != want {
			t.Errorf("%+v is right: %t", s, !want)
		}
	}
}

func (sh jobRounds) newJobAt(t *testing.T, data *trial.Data, name, location string, onS3 bool) *trial.Job {
	job, err := data.NewJobAt(name, location, onS3, "--workers", "3", "--rounds", sh.rounds, "--memory", "1GiB")
	must(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			t.Log("a record is in", job.Record)
		}
		job.Close(t.Failed())
	})
	return job
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
