package faults

import (
	"fmt"
	"slices"
	"syscall"
	"time"

	"lockstep/test/promises"
	"lockstep/test/trial"
)

const (
	killSelf   = `"do": "kill", "self": true`
	vanishSelf = `"do": "kill-silently", "self": true`
	freezeSelf = `"do": "freeze", "self": true`
)

var workerFaults = map[string]scenario{
	"nothing-goes-wrong": {s3: true, calm: true, needsCores: true, script: func(s *harness) {
		s.requireUnmatchedRows(s.succeed(s.start()))
		if n := s.count(func(e promises.Event) bool { return e.Kind == "restored" }); n > 0 {
			s.Errorf("a clean run read %d checkpoints back", n)
		}
		verdict, err := s.Judge()
		s.check(err)
		// If the system's records change shape, a rule could pass by seeing nothing.
		for _, rule := range promises.Rules {
			if verdict.Checked[rule] == 0 {
				s.Errorf("the rule %q found nothing to check", rule)
			}
		}
		s.requireTidy()
	}},

	"workers-killed-in-every-phase": {s3: true, faults: []string{
		on("started", 0, killSelf), on("meshed", 0, killSelf), on("shuffled", 2, killSelf), on("stepped", 3, killSelf),
		on("finished", 4, killSelf), on("began", 5, killSelf), on("saved", 5, `"do": "kill"`), on("sealed", 6, killSelf), on("shuffled", lastRound, killSelf),
	}},
	"workers-die-before-they-tell": {s3: true, faults: []string{
		unsent(on("finished", 2, killSelf)), unsent(on("sealed", 3, killSelf)), unsent(on("finished", 4, vanishSelf)),
		unsent(on("sealed", lastRound, vanishSelf)), unsent(on("finished", lastRound, killSelf)),
	}, script: func(s *harness) {
		s.succeed(s.start())
		for _, f := range s.events() {
			if f.Kind == "fault" && s.count(func(e promises.Event) bool { return e.Kind == "accepted" && e.Holder == f.Holder && e.Round == f.Round }) > 0 {
				s.Errorf("%v had told of the end of round %d before its fault", f.Holder, f.Round)
			}
		}
	}},
	"workers-killed-silently": {faults: []string{
		on("started", 0, vanishSelf), on("finished", 2, vanishSelf), on("shuffled", 4, `"do": "kill-silently", "count": 2`), on("sealed", 6, vanishSelf),
	}},
	"workers-killed-on-the-grid": {flags: []string{"--topology", "grid"}, faults: []string{
		on("shuffled", 2, killSelf), on("shuffled", 4, vanishSelf), on("finished", 6, killSelf),
	}},
	"workers-killed-behind-link-local-gateways": {flags: []string{"--nat", "cone+link-local", "--workers-per-nat", "3"}, faults: []string{
		on("shuffled", 2, killSelf), on("shuffled", 4, vanishSelf), on("began", 6, `"do": "flush"`),
	}},
	"workers-killed-exchanging-through-the-store": {s3: true, flags: []string{"--exchange", "store"}, faults: []string{
		on("began", 2, killSelf), on("shuffled", 4, killSelf), on("finished", 6, killSelf),
	}},
	"workers-killed-redoing-the-round": {flags: []string{"--recovery", "round"}, faults: []string{
		on("shuffled", 2, killSelf), on("finished", 4, killSelf),
	}, script: func(s *harness) {
		if s.succeed(s.start()).Redone == 0 {
			s.Error("no round was redone")
		}
	}},
	"deaths-during-recovery": {faults: []string{
		on("shuffled", 4, `"do": "kill", "ranks": [3]`),
		on("fencing", 4, killSelf),
		on("restored", 4, vanishSelf),
	}},
	"all-workers-killed": {s3: true, faults: []string{
		on("shuffled", 3, `"do": "kill", "share": 1`), on("shuffled", 6, `"do": "kill-silently", "share": 1`),
	}},
	"invocations-delivered-twice": {faults: []string{
		on("started", 0, `"do": "duplicate", "share": 1`),
		on("shuffled", 3, `"do": "duplicate", "count": 3`),
		on("shuffled", 5, `"do": "kill", "ranks": [2]`),
		`{"on": {"event": "started", "nth": 9}, "do": "duplicate", "self": true}`,
	}},

	// The lab's own waking is by time, and these must wake just as they are replaced.
	"workers-wake-to-find-themselves-replaced": {s3: true, faults: []string{
		on("shuffled", 2, `"do": "freeze", "ranks": [3]`), on("shuffled", 5, `"do": "freeze", "ranks": [4]`),
	}, script: func(s *harness) {
		r := s.start()
		for i := range s.faults {
			s.await(r, "fault", 0)
			seen := map[string]bool{}
			_, err := r.Await(func(e promises.Event) bool { // Those of two processes can reach the file in either order.
				seen[e.Kind] = true
				return seen["admitted"] && seen["fencing"]
			})
			s.check(err)
			time.Sleep(*lag)
			r.Process(s.injections()[i].Pid).Signal(syscall.SIGCONT)
		}
		s.succeed(r)
	}},
	"workers-wake-after-the-clean-up":       wakeAfterCleanUp(false, on("shuffled", 2, freezeSelf), on("shuffled", 3, freezeSelf)),
	"workers-wake-after-the-clean-up-on-s3": wakeAfterCleanUp(true, on("shuffled", 2, freezeSelf), on("shuffled", 3, freezeSelf)),

	"an-orphan-exits": {slow: true, faults: []string{on("shuffled", 3, `"do": "cut-off", "self": true, "from": ["coordinator", "rendezvous", "peers"]`)},
		script: func(s *harness) {
			r := s.start()
			s.await(r, "fault", 0)
			orphan := r.Process(trial.Injections(s.events())[0].Pid)[0]
			s.await(r, "evicted", 0)
			r.Signal(syscall.SIGSTOP) // or the lab would end, and the orphan with it
			began := time.Now()
			s.check(r.Until(func() bool { return !trial.Running(orphan) || time.Since(began) > time.Minute }))
			if trial.Running(orphan) {
				s.Error("a worker with no coordinator is still running after a minute")
			}
			r.Signal(syscall.SIGCONT)
			s.succeed(r)
		}},

	// The real limits, 300 s and 900 s, divided by 100.
	"a-job-outlives-its-workers": {slow: true, needsCores: true, s3: true,
		flags: []string{"--nat-timeout", "3s", "--lifetime", "9s", "--link-rate", "8mbit", "--rounds", "16"},
		script: func(s *harness) {
			result := s.succeed(s.start())
			if result.Handovers < workers {
				s.Errorf("%d workers handed over in %.0f s", result.Handovers, result.Seconds)
			}
		}},
	"a-round-outlasts-its-workers":    {slow: true, needsCores: true, s3: true, flags: []string{"--lifetime", "9s"}, script: outlastARound},
	"the-sample-outlasts-its-workers": {slow: true, needsCores: true, s3: true, flags: []string{"--lifetime", "9s"}, script: outlastTheSample},
}

// wakeAfterCleanUp wakes what the faults froze once the job is published and
// tidied. Stopping the command keeps its lab up until then.
func wakeAfterCleanUp(s3 bool, faults ...string) scenario {
	return scenario{s3: s3, faults: faults, script: func(s *harness) {
		r, held := s.startHeld(hold{event: "opened", round: lastRound - 2, spare: len(faults)})
		release := held()
		// The hold may be in place before the faults are felt, and a command that is stopped starts no coordinator.
		s.check(r.Until(func() bool {
			frozen := s.injections()
			takeovers := s.count(func(e promises.Event) bool { return e.Kind == "took_over" })
			return len(frozen) == len(faults) && (frozen[0].Role != "coordinator" || takeovers > 1)
		}))
		r.Signal(syscall.SIGSTOP)
		defer r.Signal(syscall.SIGCONT)
		release()
		s.check(r.Until(func() bool { return s.Published() && len(s.state()) == 0 }))
		for _, l := range s.injections() {
			if !trial.Alive(l.Pid) {
				s.Fatalf("the frozen %s is gone", l.Role)
			}
			r.Process(l.Pid).Signal(syscall.SIGCONT)
		}
		time.Sleep(3 * time.Second)
		r.Signal(syscall.SIGCONT)
		s.succeed(r)
		if !s.succeed(s.start()).Finished {
			s.Error("a finished job is not reported as one")
		}
		s.requireTidy()
	}}
}

var networkFaults = map[string]scenario{
	"cut-off-one-way": {faults: []string{
		on("shuffled", 2, `"do": "cut-off", "self": true, "direction": "in"`),
		on("shuffled", 5, `"do": "cut-off", "self": true, "direction": "out"`),
	}},
	"cut-off-from-peers":         {slow: true, faults: []string{on("shuffled", 3, `"do": "cut-off", "self": true, "from": ["peers"]`)}},
	"cut-off-from-peers-one-way": {slow: true, faults: []string{on("began", 4, `"do": "cut-off", "self": true, "from": ["peers"], "direction": "in"`)}},
	"cut-off-before-the-mesh":    {slow: true, faults: []string{on("started", 0, `"do": "cut-off", "self": true, "from": ["peers"]`)}},
	"cut-off-from-the-rendezvous": {slow: true, faults: []string{
		on("shuffled", 3, `"do": "cut-off", "self": true, "from": ["rendezvous"]`), on("shuffled", 4, `"do": "kill", "count": 4`),
	}},
	"a-survivor-never-hears-of-a-replacement": {slow: true, faults: []string{
		on("shuffled", 3, `"do": "cut-off", "ranks": [1], "from": ["rendezvous"]`), on("shuffled", 4, `"do": "kill", "ranks": [6]`),
	}},
	"cut-off-from-peers-on-the-grid": {slow: true, flags: []string{"--topology", "grid"},
		faults: []string{on("shuffled", 3, `"do": "cut-off", "self": true, "from": ["peers"], "direction": "out"`)}},
	"links-too-slow-to-answer-on": {slow: true, calm: true,
		faults: []string{on("shuffled", 4, `"do": "slow", "share": 1, "rate": "1mbit", "for": "15s"`)}},
	"cut-off-from-the-store": {slow: true, s3: true, faults: []string{on("began", 3, `"do": "cut-off", "self": true, "from": ["store"]`)}},
	"lossy-and-slow-links": {s3: true, faults: []string{
		on("meshed", 0, `"do": "lose", "loss": 0.05, "count": 3, "for": "8s"`),
		on("shuffled", 4, `"do": "slow", "rate": "2mbit", "for": "4s"`),
	}},
	"addresses-reused": {faults: []string{on("shuffled", 3, `"do": "reuse-address"`), on("shuffled", 6, `"do": "reuse-address", "count": 3`)}},
	"mappings-flushed": {s3: true, calm: true, faults: []string{on("shuffled", 2, `"do": "flush"`), on("shuffled", 5, `"do": "flush"`)}},
	// This worker's welcome is sure to be lost, and the others are at any step of their handshakes.
	"mappings-flushed-as-workers-start": {calm: true, faults: []string{unsent(on("admitted", 0, `"do": "flush"`))}, script: func(s *harness) {
		const stallTimeout = 10 * time.Second // A worker that dials again takes one or two seconds, and one that does not takes this.
		s.succeed(s.start())
		events := s.events()
		flush := events[slices.IndexFunc(events, func(e promises.Event) bool { return e.Kind == "admitted" })].Time
		if n := s.count(func(e promises.Event) bool {
			return e.Kind == "started" && e.Time.Sub(flush) > stallTimeout-time.Second
		}); n > 0 {
			s.Errorf("%d workers waited for a welcome that was lost", n)
		}
	}},

	// Workers kept from the store have nothing to say to each other.
	"silent-for-three-nat-timeouts": {s3: true, calm: true, flags: []string{"--nat-timeout", "3s"},
		faults: []string{on("saved", 3, `"do": "cut-off", "share": 1, "from": ["store"], "for": "10s"`)}},

	"rendezvous-killed": {faults: []string{
		on("started", 0, `"do": "kill", "role": "rendezvous"`),
		on("shuffled", 3, `"do": "kill-silently", "role": "rendezvous"`), on("shuffled", 3, killSelf),
		on("shuffled", 5, `"do": "freeze", "role": "rendezvous", "for": "4s"`), on("shuffled", 5, killSelf),
	}},
	"rendezvous-unreachable-at-first": {faults: []string{`{"do": "cut-off", "role": "rendezvous", "for": "6s"}`}},
	// Half of the workers have registered by then, and report the others.
	"rendezvous-cut-off-as-workers-start": {slow: true, calm: true, faults: outageAtTheStart("cut-off")},
	"rendezvous-frozen-as-workers-start":  {slow: true, calm: true, faults: outageAtTheStart("freeze")},
	"relays-killed": {flags: []string{"--nat", "symmetric"}, faults: []string{
		on("shuffled", 2, `"do": "kill", "role": "relay", "share": 1`),
		on("shuffled", 4, `"do": "kill-silently", "role": "relay"`),
		on("shuffled", 6, `"do": "freeze", "role": "relay"`),
	}},
	"mixed-gateways": {flags: []string{"--nat", "cone+reset=40,preserving=30,symmetric=30"}, faults: []string{
		on("shuffled", 2, `"do": "kill", "count": 3`), on("shuffled", 5, `"do": "kill-silently", "count": 2`),
	}},
}

// outageAtTheStart takes the rendezvous away for 20 s, before half of the workers have reached it.
func outageAtTheStart(action string) []string {
	return []string{
		`{"do": "cut-off", "count": 4, "from": ["rendezvous"], "for": "5s"}`,
		on("started", 0, fmt.Sprintf(`"at": "2s", "do": %q, "role": "rendezvous", "for": "20s"`, action)),
	}
}
