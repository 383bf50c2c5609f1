// Package faults is the fixed set of fault runs: real processes behind NAT,
// each run compared with DuckDB and judged against the promises. A failure
// here is a bug in the system, and its record is kept under build/faults.
package faults

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"lockstep/test/cores"
	"lockstep/test/promises"
	"lockstep/test/trial"
)

// The job has seven rounds: sampling, the build, and five that probe. Its links
// are capped, so that they are full and a round lasts on any machine.
const (
	workers   = 8
	variants  = 1_000_000
	lastRound = 7
	// hangTimeout catches a hang, and is no goal for speed.
	hangTimeout = 3 * time.Minute
)

var jobFlags = []string{"--workers", strconv.Itoa(workers), "--rounds", "5", "--link-rate", "80mbit", "--memory", "1GiB"}

var (
	binary = flag.String("binary", "", "the lockstep to test (default: build it)")
	// Off, since records take disk. Turn it on to study a run that passes.
	keep = flag.Bool("keep", false, "keep the records of runs that pass too")
)

// A scenario is one job. Without a script, its command must succeed.
type scenario struct {
	s3     bool
	flags  []string
	faults []string // each must be injected
	script func(*harness)
	// calm says that no worker may be replaced.
	calm bool
	// seed, if set, takes the place of usualSeed.
	seed uint64
	// slow ones mostly wait, so they take fewer cores.
	slow bool
	// needsCores says that a lack of CPU would be one more fault, and one that the scenario does not allow for:
	// its workers live for seconds, no healthy rank may be late, or it computes for long. Such ones run before all others.
	needsCores bool
	// computes says that it would take over a third of hangTimeout on the usual cores.
	computes bool
	// ownData is set if it changes its input.
	ownData bool
	// repeatedKeys makes the variants the smaller table, so that most build keys have several rows.
	repeatedKeys bool
	// heavyKey gives one build key more bytes than a worker of 128 MiB has room for.
	heavyKey bool
	// longer is added to hangTimeout, for tables beyond the usual size.
	longer time.Duration
	// how is the kind of join, if not inner.
	how string
	// tables, if set, makes tables for this scenario alone.
	tables func(f *trial.Fixture, name string) (*trial.Data, error)
}

func TestFaults(t *testing.T) {
	fixture, err := trial.NewFixture(*binary, fmt.Sprintf("../../build/faults/fixed-%d", os.Getpid()))
	if err != nil {
		t.Fatal(err)
	}
	defer fixture.Close()
	generate := func(name string) (*trial.Data, error) {
		return fixture.Generate(t.Context(), name, variants, 4, "--file-rows", "25000")
	}
	shared := sync.OnceValues(func() (*trial.Data, error) { return generate("shared") })
	repeated := sync.OnceValues(func() (*trial.Data, error) {
		return fixture.Generate(t.Context(), "repeated", variants/2, 4, "--file-rows", "25000", "--samples", strconv.Itoa(variants), "--keys", "medium")
	})
	heavy := sync.OnceValues(func() (*trial.Data, error) { return fixture.FromSQL("heavy", lightVariants, heavySamples, largeGroups) })

	play := func(name string, s scenario, own []int) {
		t.Run(name, func(t *testing.T) {
			var data *trial.Data
			var err error
			switch {
			case s.ownData:
				data, err = generate(name)
			case s.tables != nil:
				data, err = s.tables(fixture, name)
				defer os.RemoveAll(data.Dir)
			case s.repeatedKeys:
				data, err = repeated()
			case s.heavyKey:
				data, err = heavy()
			default:
				data, err = shared()
			}
			if err == nil && s.how != "" {
				data, err = data.As(s.how)
			}
			if err != nil {
				t.Fatal(err)
			}
			s.play(t, name, data, own)
		})
	}
	playAll(play, func(s scenario) bool { return s.needsCores })
	t.Parallel() // The package's other tests have waited until now.
	// These spend most of their time waiting for a timeout or a link. The slow ones have a queue
	// of their own, so that none of them starts last.
	var queues sync.WaitGroup
	queues.Go(func() { playAll(play, func(s scenario) bool { return !s.needsCores && s.slow }) })
	queues.Go(func() { playAll(play, func(s scenario) bool { return !s.needsCores && !s.slow }) })
	queues.Wait()
}

// cores returns how many the scenario's processes have to themselves. The S3 server, its proxies and the judge are not among those.
func (sc scenario) cores() int {
	switch {
	case sc.needsCores:
		return workers
	case sc.computes || sc.heavyKey:
		return 4
	case sc.slow && !sc.calm:
		return 1
	}
	return 2
}

// playAll plays the chosen scenarios, each once it has its cores.
func playAll(play func(name string, s scenario, own []int), chosen func(scenario) bool) {
	all := allScenarios()
	var running sync.WaitGroup
	for _, name := range slices.Sorted(maps.Keys(all)) {
		if chosen(all[name]) {
			own, release := cores.Own(all[name].cores())
			running.Go(func() {
				defer release()
				play(name, all[name], own)
			})
		}
	}
	running.Wait()
}

// harness is a scenario while it runs.
type harness struct {
	*testing.T
	*trial.Job
	scenario
	data *trial.Data
	ctx  context.Context
	runs []*trial.Run
}

func (sc scenario) play(t *testing.T, name string, data *trial.Data, own []int) {
	job, err := data.NewJob(name, sc.s3, slices.Concat(jobFlags, []string{"--plan", *plan}, sc.flags)...)
	if err != nil {
		t.Fatal(err)
	}
	job.Cores = own
	ctx, cancel := context.WithTimeout(t.Context(), hangTimeout+sc.longer)
	s := &harness{T: t, Job: job, scenario: sc, data: data, ctx: ctx}
	defer func() {
		cancel()
		for _, r := range s.runs {
			_, _ = r.Wait()
		}
		if _, err := job.Judge(); err != nil {
			t.Error(err)
		}
		if t.Failed() {
			t.Log("the record is in", job.Record)
		}
		job.Close(t.Failed() || *keep)
	}()
	if sc.s3 {
		s.holdCommit()
	}
	if sc.script != nil {
		sc.script(s)
	} else {
		s.succeed(s.start())
	}
	requireInjected(t, sc.faults, s.events())
}

func (s *harness) check(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

// start runs the job's command, with the scenario's faults if it is the first.
func (s *harness) start(flags ...string) *trial.Run {
	s.Helper()
	return s.startWith(nil, flags...)
}

func (s *harness) startWith(faults []string, flags ...string) *trial.Run {
	s.Helper()
	if len(s.runs) == 0 {
		faults = slices.Concat(s.faults, faults)
	}
	r, err := s.Start(s.ctx, schedule(cmp.Or(s.seed, usualSeed), faults...), flags...)
	s.check(err)
	s.runs = append(s.runs, r)
	return r
}

func (s *harness) end(r *trial.Run, exit int) trial.Result {
	s.Helper()
	result, err := r.Wait()
	if err != nil || result.Exit != exit {
		s.Fatal(errors.Join(err, fmt.Errorf("exit status %d, where %d is right:\n%s", result.Exit, exit, result.Messages)))
	}
	return result
}

func (s *harness) succeed(r *trial.Run) trial.Result {
	s.Helper()
	result := s.end(r, 0)
	if s.calm && result.Replacements > 0 {
		s.Errorf("%d healthy workers were replaced", result.Replacements)
	}
	return result
}

// succeedLocally requires that the faults cost no worker but their victims, and that no round is redone.
func (s *harness) succeedLocally(r *trial.Run) trial.Result {
	s.Helper()
	result, victims := s.succeed(r), map[promises.Holder]bool{}
	for _, e := range s.events() {
		if e.Kind == "fault" {
			victims[e.Holder] = true
		}
	}
	for _, e := range s.events() {
		if e.Kind == "evicted" && !victims[e.Holder] && !victims[promises.Holder{Rank: e.Rank}] { // The lab may not know its incarnation yet.
			s.Errorf("%v was healthy, and was replaced since %s", e.Holder, e.Reason)
		}
	}
	if result.Redone > 0 {
		s.Errorf("%d rounds were redone", result.Redone)
	}
	return result
}

// fail requires that r fails, with one of some words in its reason.
func (s *harness) fail(r *trial.Run, words ...string) {
	s.Helper()
	reason := s.end(r, 1).Reason
	if s.Published() {
		s.Error("a job that failed has a _SUCCESS")
	}
	if !slices.ContainsFunc(words, func(w string) bool { return strings.Contains(reason, w) }) {
		s.Errorf("the reason %q has none of %q", reason, words)
	}
}

// await waits for an event, in a round unless that is 0.
func (s *harness) await(r *trial.Run, kind string, round int) promises.Event {
	s.Helper()
	e, err := r.Await(func(e promises.Event) bool { return e.Kind == kind && (round == 0 || e.Round == round) })
	s.check(err)
	time.Sleep(*lag)
	return e
}

func (s *harness) events() []promises.Event {
	s.Helper()
	events, err := s.Events()
	s.check(err)
	return events
}

func (s *harness) count(matches func(promises.Event) bool) (n int) {
	for _, e := range s.events() {
		if matches(e) {
			n++
		}
	}
	return n
}

// usualSeed draws the victims, the cold starts and the store's stalls.
const usualSeed = 1

// schedule returns a file of faults, for each of which the writer of its event waits.
func schedule(seed uint64, faults ...string) string {
	return fmt.Sprintf(`{"seed": %d, "pause": true, "faults": [%s]}`, seed, strings.Join(faults, ",\n"))
}

// unsent moves a fault to before the messages that its event announces.
func unsent(fault string) string {
	return strings.Replace(fault, `{"event"`, `{"unsent": true, "event"`, 1)
}

// on returns a fault that is triggered by the first event of a kind, in a round unless
// that is 0. What is the rest of its JSON.
func on(kind string, round int, what string) string {
	if round == 0 {
		return fmt.Sprintf(`{"on": {"event": %q}, %s}`, kind, what)
	}
	return fmt.Sprintf(`{"on": {"event": %q, "round": %d}, %s}`, kind, round, what)
}

// onNth is on for a later event of the round.
func onNth(kind string, round, nth int, what string) string {
	return fmt.Sprintf(`{"on": {"event": %q, "round": %d, "nth": %d}, %s}`, kind, round, nth, what)
}

func allScenarios() map[string]scenario {
	all := map[string]scenario{}
	for _, group := range []map[string]scenario{workerFaults, networkFaults, routeFaults(), coordinatorFaults(), wholeJobFaults, storeFaults, stragglerFaults, platformFaults(), planFaults(), combinedFaults(), lastingFaults(), kindFaults(), fetchFaults(), drawnFaults(), spareFaults(), leftoverFaults(), closedFaults(), prefixFaults(), bucketFaults(), copyFaults(), limitFaults(), queryFaults(), spillFaults(), submitterFaults()} {
		maps.Copy(all, group)
	}
	return all
}

func TestThePromisesNameRunsThatExist(t *testing.T) {
	document, err := os.ReadFile("../PROMISES.md")
	if err != nil {
		t.Fatal(err)
	}
	runs := slices.Collect(maps.Keys(allScenarios()))
	for _, named := range regexp.MustCompile("`([a-z*][a-z0-9*]*-[a-z0-9*-]+)`").FindAllSubmatch(document, -1) {
		pattern := regexp.MustCompile("^" + strings.ReplaceAll(string(named[1]), "*", ".*") + "$")
		if !slices.ContainsFunc(runs, pattern.MatchString) {
			t.Errorf("test/PROMISES.md names %s, and there is no such run", named[0])
		}
	}
}
