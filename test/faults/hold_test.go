package faults

import (
	"bytes"
	"flag"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"

	"lockstep/test/trial"
)

// Off for its time. Set it to check that a scenario holds on a busy machine. No gain measured; see journal/independent-review.md.
var lag = flag.Duration("lag", 0, "act this late on every event, as on a busy machine; no scenario may fail for it")

// holdMark tells a hold from a scenario's own faults.
const holdMark = `1h0m0s"`

// A hold keeps a job from ending before its script has acted, however late that is.
// A join goes on with a single worker, so the lab freezes them all, and those that the quota then has places for.
// A script that is prompt wakes them within milliseconds.
type hold struct {
	event string
	round int
	// spare is the places that the scenario's own faults need.
	spare int
}

func (h hold) faults() []string {
	const freeze = `"do": "freeze", "share": 1, "for": "` + holdMark
	faults := []string{on(h.event, h.round, freeze)}
	for nth := 1; nth <= h.spare+1; nth++ {
		// The round is saved without the frozen workers if one had finished it.
		faults = append(faults, onNth("admitted", h.round, nth, freeze), onNth("admitted", h.round+1, nth, freeze))
	}
	return faults
}

// startHeld is start for a run that stops at h. Wait returns once it has.
func (s *harness) startHeld(h hold, flags ...string) (r *trial.Run, wait func() (release func())) {
	s.Helper()
	before := s.freezings()
	r = s.startWith(h.faults(), slices.Concat([]string{"--concurrency", strconv.Itoa(workers + h.spare)}, flags)...)
	return r, func() func() {
		s.check(r.Until(func() bool { return s.freezings() > before }))
		time.Sleep(*lag)
		return func() { s.release(r) }
	}
}

// freezings counts those of holds.
func (s *harness) freezings() int {
	events, _ := os.ReadFile(filepath.Join(s.Record, "events.jsonl"))
	return bytes.Count(events, []byte(holdMark))
}

// release wakes the workers that a hold has frozen, and any that it freezes later.
func (s *harness) release(r *trial.Run) {
	asleep := map[int]bool{}
	for _, l := range s.injections() {
		asleep[l.Pid] = asleep[l.Pid] || l.Do == "freeze"
	}
	seen := 0
	wake := func() (never bool) {
		if now := s.freezings(); now > seen {
			seen = now
			slices.DeleteFunc(r.Processes("worker"), func(p *os.Process) bool { return asleep[p.Pid] }).Signal(syscall.SIGCONT)
		}
		return false
	}
	wake()
	go func() { _ = r.Until(wake) }() // It ends with the run.
}

// startUntilShuffled returns a run that is held in a round.
func (s *harness) startUntilShuffled(round int, flags ...string) (r *trial.Run, release func()) {
	r, wait := s.startHeld(hold{event: "shuffled", round: round}, flags...)
	return r, wait()
}

func isHold(l trial.Injection) bool { return bytes.Contains(l.Fault, []byte(holdMark)) }

// injections returns those of the scenario's own faults.
func (s *harness) injections() []trial.Injection {
	return slices.DeleteFunc(trial.Injections(s.events()), isHold)
}
