package faults

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"lockstep/test/promises"
	"lockstep/test/s3proxy"
	"lockstep/test/trial"
)

func coordinatorFaults() map[string]scenario {
	all := map[string]scenario{
		"coordinator-wakes-after-the-clean-up":       wakeAfterCleanUp(false, on("accepted", 3, freezeSelf)),
		"coordinator-wakes-after-the-clean-up-on-s3": wakeAfterCleanUp(true, on("accepted", 3, freezeSelf)),
		"coordinator-and-workers-killed-together": {faults: []string{
			on("shuffled", 3, `"do": "kill", "count": 2`), on("evicted", 0, killSelf),
			on("shuffled", 5, killSelf), on("finished", 5, killSelf),
			fmt.Sprintf(`{"on": {"event": "admitted", "nth": %d}, %s}`, workers+3, killSelf), // The first successor of those two, in whichever round.
			on("shuffled", 6, `"do": "freeze", "self": true, "for": "5s"`), on("shuffled", 6, `"do": "kill", "role": "coordinator"`),
		}},
		"coordinators-die-before-they-tell": {faults: []string{
			unsent(on("admitted", 0, killSelf)), unsent(on("opened", 2, killSelf)), unsent(on("saved", 4, killSelf)), unsent(on("committed", 0, killSelf)),
		}},
		"a-replaced-worker-finds-the-next-coordinator-first": {script: replacedWorkerComesFirst, faults: []string{
			on("opened", 4, `"do": "cut-off", "ranks": [3], "from": ["rendezvous"]`),
			on("shuffled", 4, `"do": "cut-off", "ranks": [3], "from": ["coordinator"], "for": "4s"`),
		}},
		"coordinator-cut-off-one-way": {slow: true, faults: []string{
			on("opened", 3, `"do": "cut-off", "self": true, "direction": "in"`), on("opened", 6, `"do": "cut-off", "self": true, "direction": "out"`),
		}},
		"coordinator-cut-off-from-the-store": {slow: true, s3: true, faults: []string{on("opened", 4, `"do": "cut-off", "self": true, "from": ["store"]`)}},
	}
	for name, fault := range map[string]string{
		"killed":          killSelf,
		"killed-silently": vanishSelf,
		"frozen":          freezeSelf + `, "for": "5s"`,
		"cut-off":         `"do": "cut-off", "self": true, "for": "8s"`,
	} {
		all["coordinator-"+name+"-at-the-start"] = scenario{faults: []string{on("admitted", 0, fault)}}
		all["coordinator-"+name+"-in-rounds"] = scenario{calm: name != "cut-off", slow: name == "cut-off",
			faults: []string{on("opened", 2, fault), on("accepted", 4, fault), on("sealed", 5, strings.Replace(fault, `"self": true`, `"role": "coordinator"`, 1)), on("saved", 6, fault)}}
		all["coordinator-"+name+"-publishing"] = scenario{s3: true, faults: []string{on("committed", 0, `"at": "100ms", `+fault)},
			script: func(s *harness) {
				// Some files are published before the fault is injected, and some are not.
				s.Proxy.SetRule(func(r s3proxy.Record) s3proxy.Fault {
					if r.Op == "complete" && filepath.Base(withoutPosition(r.Key)) > "part-00003" {
						time.Sleep(2 * time.Second)
					}
					return s3proxy.None
				})
				s.succeed(s.start())
			}}
	}
	return all
}

// replacedWorkerComesFirst has a worker finish a round while cut off from the coordinator, and be replaced.
// The next coordinator then hears from it before anyone who knows of that.
func replacedWorkerComesFirst(s *harness) {
	r, _ := s.startHeld(hold{event: "opened", round: lastRound, spare: 1})
	s.await(r, "fencing", 0)
	replaced := s.injections()[0].Pid
	others := slices.DeleteFunc(r.Processes("worker"), func(p *os.Process) bool { return p.Pid == replaced })
	others.Signal(syscall.SIGSTOP)
	r.Processes("coordinator").Signal(syscall.SIGKILL)
	s.await(r, "took_over", 0)
	time.Sleep(2500 * time.Millisecond)
	others.Signal(syscall.SIGCONT)
	s.release(r)
	s.succeed(r)
}

var neverLasts = scenario{slow: true, flags: []string{"--round-timeout", "20s"},
	faults: []string{on("shuffled", 3, `"do": "kill", "ranks": [5], "every": "20ms"`)},
	script: func(s *harness) { s.succeedLocally(s.start()) }}

var wholeJobFaults = map[string]scenario{
	"everything-killed":       {script: killEverythingTwice},
	"everything-killed-on-s3": {script: killEverythingTwice, s3: true},

	"interrupted": {script: func(s *harness) {
		r, _ := s.startUntilShuffled(4)
		r.Signal(syscall.SIGINT)
		s.fail(r, "interrupt")
		s.succeed(s.start())
	}},

	"two-commands-at-once": {s3: true, script: func(s *harness) {
		first, release := s.startUntilShuffled(3)
		release()
		s.succeed(s.start())
		_, err := first.Wait()
		s.check(err)
	}},

	"an-output-in-use": {script: func(s *harness) {
		r, _ := s.startUntilShuffled(3)
		r.Signal(syscall.SIGINT)
		s.end(r, 1)
		s.end(s.start("--right", filepath.Join(s.data.Dir, "variants")), 2)
		foreign := filepath.Join(s.Out, "foreign.parquet")
		s.check(os.WriteFile(foreign, []byte("PAR1"), 0o666))
		s.end(s.start(), 2)
		s.check(os.Remove(foreign))
		s.succeed(s.start())
	}},

	"a-rank-never-lasts":                           neverLasts,
	"a-rank-never-lasts-through-the-store":         neverLasts.with("--exchange", "store"),
	"everything-killed-and-resumed-on-other-sizes": {how: "full", s3: true, script: resumeOnOtherSizes},
	"the-rendezvous-never-answers": {slow: true, flags: []string{"--round-timeout", "10s"},
		faults: []string{`{"do": "cut-off", "role": "rendezvous"}`},
		script: func(s *harness) {
			s.fail(s.start(), "rendezvous")
			s.succeed(s.start("--round-timeout", "0"))
		}},
}

// killEverything kills the command and all of its processes in a round.
func (s *harness) killEverything(round int, flags ...string) {
	r, _ := s.startUntilShuffled(round, flags...)
	s.kill(r)
}

// kill kills a command and all of its processes.
func (s *harness) kill(r *trial.Run) {
	all := r.Processes("")
	r.Signal(syscall.SIGKILL)
	all.Signal(syscall.SIGKILL)
	s.end(r, -1)
	for _, p := range all {
		for trial.Running(p) && s.ctx.Err() == nil {
			time.Sleep(time.Millisecond)
		}
	}
}

func killEverythingTwice(s *harness) {
	s.killEverything(3)
	s.killEverything(5)
	s.succeed(s.start())
	s.requireOneBuild()
	s.requireTidy()
}

// resumeOnOtherSizes has buckets and their match flags pass from 8 workers to 3, and then to 13.
func resumeOnOtherSizes(s *harness) {
	s.killEverything(4)
	s.killEverything(6, "--workers", "3", "--concurrency", "3")
	s.requireUnmatchedRows(s.succeed(s.start("--workers", "13", "--topology", "grid")))
	for round, want := range map[int]int{3: workers, 5: 3, lastRound: 13} {
		if n := s.count(func(e promises.Event) bool { return e.Kind == "accepted" && e.Round == round }); n != want {
			s.Errorf("%d ranks finished round %d, and not %d", n, round, want)
		}
	}
	s.requireOneBuild()
	s.requireTidy()
}

func (s *harness) requireOneBuild() {
	s.Helper()
	if n := s.count(func(e promises.Event) bool { return e.Kind == "opened" && e.Round == 2 }); n != 1 {
		s.Errorf("the build round was opened %d times", n)
	}
}
